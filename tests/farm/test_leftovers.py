"""What becomes of a bug's other failure that ends in another violation on the fixed build."""

from itertools import cycle, islice
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from winnow.farm.bugs.records import StoredBuild
from winnow.farm.rechecks.farm_replays import FarmReplays, Leftovers
from winnow.replay.attempt import Attempt
from winnow.trace.events import Header, Summary, Trace
from winnow.trace.file import encode_trace
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target
from winnow.trace.topologies.generators import generate
from winnow.trace.violation import Violation, Witness

TARGET = Target("toy", ("toy",))
CLEAN = Attempt("missed", "")


def crash(error: str, after_input: int) -> Violation:
    return Violation("crash", (Witness("status 1", error, ""),), after_input, since_input=90)


def crashing(after_input: int) -> Attempt:
    return replace(CLEAN, violation=crash("TypeError", after_input))


def after(attempts: list[Attempt]) -> Leftovers:
    """The replays of one failure end in these ways, in turn."""
    header = Header("abc", "fuzz", 1.5, TARGET, generate("ring:3"))
    summary = Summary(0, 0, 2.0, 0.5, 0.01, crash("KeyError", 95))
    answers = cycle(attempts)
    client: Any = SimpleNamespace(
        start_replays=lambda *_: SimpleNamespace(
            job="replays", state="done", is_open=False, reason=""
        ),
        attempts=lambda _: [*islice(answers, 2)],
        history=lambda _: SimpleNamespace(attempts=[]),
        fetch=lambda _: encode_trace(Trace(header, [], summary)),
    )
    site = FarmReplays(client, stored=[StoredBuild("toy", build_of(TARGET), "b" * 64)])
    return site.still_failing({"job": "a" * 64}, TARGET, 2)


@pytest.mark.parametrize(
    ("attempts", "expected"),
    [
        ([crashing(95)], Leftovers([], ["job"], [], [])),
        ([crashing(90)], Leftovers([], ["job"], [], [])),
        ([crashing(40), CLEAN], Leftovers([], [], [], [])),
        ([crashing(95), crashing(95), CLEAN], Leftovers([], [], [], [])),
        ([replace(crashing(95), is_played_out=True)], Leftovers([], [], [], [])),
    ],
    ids=["there", "in that burst", "earlier once", "there by chance", "played out"],
)
def test_a_failure_that_now_breaks_otherwise_in_the_same_place_has_not_passed(
    attempts: list[Attempt], expected: Leftovers
) -> None:
    assert after(attempts) == expected


def test_a_failure_that_another_bug_always_cuts_short_has_no_verdict() -> None:
    left = after([crashing(40)])
    assert left.unjudged == left.cut_short == ["job"]


def test_a_failure_that_came_back_on_a_troubled_machine_has_not_passed() -> None:
    doubted = Attempt("inconclusive", "", doubted_violation=crash("KeyError", 95))
    assert after([doubted, *[CLEAN] * 9]).unjudged == ["job"]
