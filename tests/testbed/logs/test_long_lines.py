"""What a controller says far into one line of its log counts like the rest."""

import json
import random
import re
import time
from itertools import product
from pathlib import Path

import pytest
from msgspec.structs import astuple, replace

from tests.testbed.toys import LINK_DOWN, run, toy
from winnow.testbed.logs.log_files import LinePattern, LineReader
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.crashes import with_crash_read_anew
from winnow.trace.events import Summary
from winnow.trace.sameness import same_violation
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.target import StatePattern, Target, TargetFile
from winnow.trace.violation import LastWords, Violation

ROUTES = "10.0.0.0/8 " * 1000


def printing(target: Target, script: str, *lines: str) -> Target:
    """Starts the toy by a script, in which $LINES is a file with the replica's one line."""
    files = (TargetFile(f"line-{at}", f"{line}\n".encode()) for at, line in enumerate(lines))
    env = target.env | {"LINES": "{here}/line-{replica}"}
    command = ("sh", "-c", script, "sh", *target.command)
    return replace(target, command=command, env=env, files=(*target.files, *files))


def compared(folder: Path, pattern: str, *lines: str) -> Summary:
    target = printing(toy(2, grace_s=0.5), 'cat "$LINES"; exec "$@"', *lines)
    check = replace(target.check, declared=(DeclaredInvariant("agreed", state="table"),))
    target = replace(target, states=(StatePattern("table", pattern),), check=check)
    return run(folder, target, LINK_DOWN).summary


@pytest.mark.parametrize("pattern", [r"table (?P<routes>.*)", r"table (?P<routes>.*) end"])
def test_replicas_that_disagree_only_at_the_end_of_a_long_line_disagree(
    tmp_path: Path, pattern: str
) -> None:
    violation = compared(
        tmp_path, pattern, f"table {ROUTES}a end", f"table {ROUTES}b end"
    ).violation
    assert violation and violation.invariant == "agreed"


def test_replicas_whose_long_lines_differ_only_in_the_time_agree(tmp_path: Path) -> None:
    lines = (f"{time_s} table {ROUTES}" for time_s in ("9.5", "10.5"))
    summary = compared(tmp_path, r"table (?P<routes>.*)", *lines)
    assert not (summary.violation or summary.unjudged or summary.idle_invariants)


def test_a_line_that_is_too_long_even_so_blames_nobody_and_is_warned_of(tmp_path: Path) -> None:
    lines = (f"{time_s} table {ROUTES * 10}" for time_s in ("9.5", "10.5"))
    summary = compared(tmp_path, r"table (?P<routes>.*)", *lines)
    assert not summary.violation and summary.idle_invariants == ("agreed",)
    assert any("64 KiB" in warning for warning in summary.warnings)


@pytest.mark.parametrize(
    "line",
    [f"table {ROUTES * 10}", f"{ROUTES * 10}table ", f"{ROUTES * 200}table "],
    ids=["its value", "all of it", "far beyond"],
)
def test_a_run_is_not_called_clean_if_a_state_lies_past_64_kib(tmp_path: Path, line: str) -> None:
    summary = compared(tmp_path, r"table (?P<routes>.*)", *(f"table 0\n{line}{it}" for it in "ab"))
    assert summary.violation is None and "over 64 KiB" in summary.unjudged


def test_a_replica_is_not_held_to_what_it_said_before_a_line_that_was_cut(tmp_path: Path) -> None:
    lines = ("table new", f"table old\n{ROUTES * 10}table new")
    assert compared(tmp_path, r"table (?P<routes>.*)", *lines).violation is None


def test_a_long_line_about_something_else_costs_no_verdict(tmp_path: Path) -> None:
    summary = compared(tmp_path, r"table (?P<routes>.*)", *[f"table 0\ndump {ROUTES * 10}"] * 2)
    assert not (summary.violation or summary.unjudged)


@pytest.mark.parametrize(
    "pattern",
    [r"(?i)TABLE (?P<v>\d)", r"(?P<v>table \d)", r"(?P<v>table|chair) (?P<n>\d)", r"(?:table )+"],
)
def test_a_state_in_the_lost_end_of_a_line_is_noticed(pattern: str) -> None:
    lines: list[str] = []
    LineReader(lines.append).feed(f"dump {ROUTES * 10}\n{ROUTES * 10}table 1\n".encode())
    assert list(map(LinePattern(pattern).may_be_in_the_end_of, lines)) == [False, True]


def test_a_long_line_costs_no_verdict_if_the_pattern_has_no_plain_text(tmp_path: Path) -> None:
    summary = compared(tmp_path, r"^(?P<term>\d+)$", *[f"7\ndump {ROUTES * 10}"] * 2)
    assert not (summary.violation or summary.unjudged)


def test_a_piece_of_a_value_is_no_state_even_if_it_fits_the_pattern(tmp_path: Path) -> None:
    lines = (f"{name} table [{'[1, 2], ' * 10_000}]" for name in ("a", "a longer name"))
    summary = compared(tmp_path, r"table (?P<routes>\[.*\])", *lines)
    assert summary.violation is None and "over 64 KiB" in summary.unjudged


def test_a_whole_value_at_the_start_of_a_cut_line_is_a_state(tmp_path: Path) -> None:
    lines = (f"table {it} {ROUTES * 10}" for it in "ab")
    assert compared(tmp_path, r"table (?P<routes>\w+)", *lines).violation


def test_long_lines_that_are_no_state_cost_a_loose_pattern_little() -> None:
    pattern, began_s = LinePattern(r".*leader is (?P<leader>\d+)"), time.process_time()
    assert not any(pattern.search("x" * 60_000) for _ in range(20))
    assert time.process_time() - began_s < 1


@pytest.mark.parametrize("pattern", ["(?i)LEADER is", "nobody|leader", "leaders? is", "(?i:L)ead"])
def test_a_pattern_is_found_at_the_end_of_a_long_line(pattern: str) -> None:
    assert LinePattern(pattern).search(f"{ROUTES} leader is 2")


def test_two_crashes_are_told_apart_by_the_end_of_a_deep_stack_in_one_line(tmp_path: Path) -> None:
    def crash_in(function: str, time_s: float) -> Summary:
        frames = (f'  File "/app/main.py", line 7, in {it}' for it in [*["call"] * 200, function])
        stack = "\n".join(["Traceback (most recent call last):", *frames, "KeyError: 7"])
        line = json.dumps({"time": time_s, "level": "fatal", "msg": "stop", "exc_info": stack})
        target = printing(toy(MODE="crash"), '"$@" 2>/dev/null; cat "$LINES"; exit 3', line)
        (folder := tmp_path / f"{function}-{time_s}").mkdir()
        return run(folder, target, LINK_DOWN).summary

    first, again, other = (
        crash_in(*each).violation for each in (("renew", 1), ("renew", 20.5), ("withdraw", 1))
    )
    assert first and again and other
    assert same_violation(first, again) and not same_violation(first, other)


def test_a_crash_whose_line_an_earlier_version_cut_still_comes_back() -> None:
    frames = ['  File "/app/main.py", line 7, in call'] * 200
    stack = "\n".join(["Traceback (most recent call last):", *frames, "KeyError: 7"])
    line = json.dumps({"level": "fatal", "event": "cannot renew", "exc_info": stack})
    (cut,) = crash_violation(0, 3, [line[:4096]]).witnesses
    assert cut.last_words and cut.last_words.folded
    then = replace(cut, last_words=LastWords(*astuple(cut.last_words.folded)))
    summary = Summary(0, 0, 0, 0, 0, Violation("crash", (then,)), log_tails=(line[:4096],))
    recorded = with_crash_read_anew(replace(summary, crash_rules=1)).violation
    assert recorded and same_violation(recorded, crash_violation(0, 3, [line]))


@pytest.mark.parametrize(
    ("pattern", "line"),
    [
        (r"(?P<k>.*) is (?P<v>\d+)", "aa:bb " * 10_000 + " is up"),
        (r"(?P<k>\w+) (?P<v>\d+)", "deadbeef" * 7500 + " x"),
        (r"(?i).*leader is (?P<v>\d+)", "aa:bb " * 10_000),
    ],
    ids=["its text is there", "its text is a blank", "any case"],
)
def test_a_long_line_that_nearly_matches_costs_a_pattern_little(pattern: str, line: str) -> None:
    began_s = time.process_time()
    assert LinePattern(pattern).search(line) is None
    assert time.process_time() - began_s < 0.5


def test_a_pattern_finds_just_what_python_finds() -> None:
    chance = random.Random(1)
    starts = [
        r".*",
        r"a+",
        r"\w+?",
        r"[^b]*",
        r"(?P<k>.+)",
        r"(?i:A+)",
        r"(a+|b)",
        r"(?:ab)+",
        r"a{2,}",
        r"a{1,2}",
        r"(a+)b\1",
        r"a++",
    ]
    for start, rest in product(starts, ["", "b", r"\b b", "(?<=a)b$", "a|b", "(b*) "]):
        ours, pythons = LinePattern(start + rest), re.compile(start + rest)
        for _ in range(200):
            line = "".join(chance.choices("aab A", k=chance.randrange(9)))
            found, wanted = ours.search(line), pythons.search(line)
            assert (found and found.regs) == (wanted and wanted.regs), (start + rest, line)


@pytest.mark.parametrize(
    "pattern",
    [r"is (?P<v>\w+)", r"(?<=is )(?P<v>\w+)", r"(?P<v>(\d)\2)", r"(?P<v>7{,2})$", r"(?P<v>x)?is"],
)
@pytest.mark.parametrize("ending", ["leader is n77", "leader is né77"])
def test_a_long_line_gives_the_groups_that_python_finds(pattern: str, ending: str) -> None:
    found, wanted = (
        LinePattern(pattern).search(ROUTES + ending),
        re.search(pattern, ROUTES + ending),
    )
    assert found and wanted and found.groupdict("") == wanted.groupdict("")


@pytest.mark.parametrize("pattern", [r"^(?P<term>\d+)$", r"(?<!old )table (?P<v>\d)", r".*table"])
def test_a_cut_line_that_is_not_ascii_is_searched_to_its_end(pattern: str) -> None:
    lines: list[str] = []
    LineReader(lines.append).feed(f"dumpé {ROUTES * 10}\n".encode())
    assert not LinePattern(pattern).may_be_in_the_end_of(lines[0])
