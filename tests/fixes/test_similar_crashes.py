"""A build whose crash has only changed its last lines is not fixed. No controller runs here."""

import random
from collections import Counter
from collections.abc import Mapping
from itertools import cycle

import pytest

from tests.testbed.processes.test_crash import python
from tests.trace.test_stacks import segfault
from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.pairs import PairedReplays
from winnow.replay.attempt import Attempt
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.sameness import same_violation

CAUGHT = python("count", "OSError")
SEGFAULT = -11


def verdicts(
    old: Mapping[str, float], new: Mapping[str, float], status: int = 1, name: str = ""
) -> Counter[str]:
    """Makes 20 checks. A build is the rate of each log with which it crashes, and the recording
    has the old build's first.
    """
    crashes = {
        it: segfault(*it.split()[1:])
        if it.startswith("stack:")
        else crash_violation(0, status, it.splitlines(), pattern=name)
        for it in (*old, *new)
    }
    recorded = crashes[next(iter(old))]
    endings = {
        log: Attempt("reproduced" if same_violation(recorded, it) else "missed", "", violation=it)
        for log, it in crashes.items()
    }

    def replay(build: Mapping[str, float], chance: random.Random) -> Attempt:
        attempts = [*(endings[log] for log in build), Attempt("missed", "")]
        return chance.choices(attempts, [*build.values(), 1 - sum(build.values())])[0]

    def verdict(chance: random.Random) -> str:
        trial = PairedReplays("trace", recorded)
        check = BugCheck([trial], Assurance())
        while wanted := check.wanted():
            for _, is_old in wanted:
                (trial.old if is_old else trial.new).append(replay(old if is_old else new, chance))
        return check.report().verdict

    return Counter(verdict(random.Random(seed)) for seed in range(20))


@pytest.mark.parametrize(
    ("recorded", "other", "status"),
    [
        (f"{CAUGHT}\nno route", "no route", 1),
        ("no route", f"{CAUGHT}\nno route", 1),
        ("no route", f"no route\n{CAUGHT}", 1),
        ("slow peer\nno route", "cold cache\nno route", 1),
        ("ERROR no route\nWARN cancelled\nINFO bye", "ERROR no route\nWARN flushed\nINFO bye", 1),
        (f"{CAUGHT}\nERROR a call was cancelled", f"{CAUGHT}\nERROR the pool is closed", 1),
        (f"no route\n{CAUGHT}", f"no route\n{python('close', 'EOFError')}", 1),
        ("ERROR a peer is slow", "", SEGFAULT),
        ("stack: cost reroute main", "stack: reroute main", SEGFAULT),
    ],
    ids=[
        "it lacks a caught stack",
        "it adds one",
        "it adds one in its shutdown",
        "another remark before the complaint",
        "another remark after it",
        "another error after a stack",
        "another stack in its shutdown",
        "a segfault without an earlier error",
        "a segfault whose function has been inlined",
    ],
)
def test_a_crash_that_keeps_its_rate_and_changes_only_its_remarks_is_not_fixed(
    recorded: str, other: str, status: int
) -> None:
    assert not verdicts({recorded: 0.25, other: 0.35}, {other: 0.6}, status)["fixed"]


@pytest.mark.parametrize(
    ("recorded", "other"),
    [
        (f"{CAUGHT}\nno route", "no route"),
        ("slow peer\nno route", "no route"),
        (f"{CAUGHT}\nERROR a call was cancelled", CAUGHT),
        ("ERROR no route\nERROR a call was cancelled", "ERROR no route"),
    ],
    ids=["a caught stack", "a remark", "a last error after a stack", "or after a complaint"],
)
def test_a_crash_that_only_lacks_some_recorded_words_is_not_fixed_though_it_has_become_rarer(
    recorded: str, other: str
) -> None:
    assert not verdicts({recorded: 0.4, other: 0.6}, {other: 0.7})["fixed"]


@pytest.mark.parametrize(
    ("fixed", "other"),
    [
        (python("reroute", "KeyError: 1"), python("expire", "KeyError: 1")),
        ("ERROR no route\nINFO bye", "ERROR the lease went backwards\nINFO bye"),
        (f"{CAUGHT}\nERROR no route\nINFO bye", f"{CAUGHT}\nERROR a lease is old\nINFO bye"),
    ],
    ids=["another stack", "another complaint", "another complaint after one caught stack"],
)
def test_a_true_fix_passes_beside_another_crash_since_the_two_together_come_less_often(
    fixed: str, other: str
) -> None:
    assert verdicts({fixed: 0.5, other: 0.5}, {other: 0.5})["fixed"] >= 19


def test_the_true_fix_of_a_segfault_passes_beside_one_in_another_function() -> None:
    fixed, other = "stack: reroute main", "stack: account main"
    assert verdicts({fixed: 0.5, other: 0.5}, {other: 0.5}, SEGFAULT)["fixed"] >= 19


def test_the_true_fix_of_a_rare_crash_passes_beside_a_commoner_one_with_its_status() -> None:
    logs = python("reroute", "KeyError: 1"), python("account", "ZeroDivisionError")
    top = 'last):\n  File "a.py", line 9, in <module>\n    main()'  # so nothing has caught it
    fixed, other = (each.replace("last):", top) for each in logs)
    assert verdicts({fixed: 0.25, other: 0.4}, {other: 0.4})["fixed"] >= 19


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two rates are too close")
def test_the_true_fix_of_a_rare_logged_exception_passes_beside_a_commoner_one() -> None:
    fixed, other = python("reroute", "KeyError: 1"), python("account", "ZeroDivisionError")
    assert verdicts({fixed: 0.25, other: 0.4}, {other: 0.4})["fixed"] >= 19


def test_a_declared_name_lets_the_fix_of_a_rare_crash_pass_beside_a_commoner_one() -> None:
    old, new = {"FATAL route": 0.15, "FATAL lease": 0.4}, {"FATAL lease": 0.4}
    assert verdicts(old, new)["fixed"] < verdicts(old, new, name="FATAL .*")["fixed"]


def test_a_crash_that_has_changed_both_its_remark_and_its_seeds_is_not_fixed() -> None:
    recorded, other = (
        crash_violation(0, 1, [it, "no route"]) for it in ("slow peer", "cold cache")
    )
    hit, clean = Attempt("reproduced", "", violation=recorded), Attempt("missed", "")
    crash = Attempt("missed", "", violation=other)
    result = PairedReplays("result", recorded)
    reseeded = PairedReplays("result with other seeds", recorded, result, has_other_seeds=True)
    endings = {
        (result, True): cycle([hit]),
        (result, False): cycle([clean]),
        (reseeded, True): cycle([hit, crash, crash, clean, clean, clean]),
        (reseeded, False): cycle([crash, clean]),
    }
    check = BugCheck([result, reseeded], Assurance())
    while wanted := check.wanted():
        for trial, is_old in wanted:
            (trial.old if is_old else trial.new).append(next(endings[trial, is_old]))
    assert check.report().verdict != "fixed"
