"""No replay moves a host sooner after a fault of the controller than a correct one can bear."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.replay.stage import link_down, plan_of, recording
from tests.testbed.test_unheard import HERON, MOVE
from winnow import api
from winnow.fixes.neighbourhood import neighbours_of
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.plan import ReplayPlan, as_played
from winnow.trace.events import Input, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target import Check
from winnow.trace.violation import Violation, Witness

CRASH = Line("controller-crash", replica=1)
LOST_MOVE = Witness("empty-port", "port 1:3", "", hosts=("h3", "h1"))


def move(wait_s: float = 0.0, host: str = "h1") -> Line:
    return Line("host-move", host=host, switch=3, port=9, wait_s=wait_s)


def failure(*lines: Line, harm: Witness = LOST_MOVE) -> Trace:
    trace = recording(lines, lambda *_: [])
    header = replace(trace.header, target=replace(trace.header.target, check=Check(grace_s=3)))
    summary = replace(trace.summary, violation=Violation("blackhole", (harm,)))
    return replace(trace, header=header, summary=summary)


def waits_s(plan: ReplayPlan) -> list[float]:
    return [round(cue.line.wait_s, 1) for cue in plan.cues[:-2]]


@pytest.mark.parametrize(
    ("lines", "kept_s"),
    [
        ((CRASH, SETTLE, move(3)), [0, 0, 1]),
        ((CRASH, move(3)), [0, 1]),
        ((CRASH, replace(SETTLE, wait_s=3), move()), [0, 1, 0]),
        ((CRASH, SETTLE, link_down(1, wait_s=3), move(0.3)), [0, 0, 0.7, 0.3]),
        ((CRASH, SETTLE, move(0.4)), [0, 0, 0.4]),
    ],
    ids=["after a settle", "in one burst", "before a settle", "in two parts", "a shorter one"],
)
def test_a_cut_with_no_orderings_keeps_the_recorded_calm_where_it_was(
    lines: tuple[Line, ...], kept_s: list[float]
) -> None:
    assert waits_s(plan_of(failure(*lines), orderings=())) == kept_s


def test_the_time_of_inputs_that_are_left_out_counts_as_calm() -> None:
    trace = failure(CRASH, SETTLE, link_down(1, wait_s=3), SETTLE, move())
    assert waits_s(plan_of(trace, [0, 2], orderings=())) == [0, 0, 1]


@pytest.mark.parametrize(
    "trace",
    [
        failure(CRASH, SETTLE, move()),
        failure(link_down(1), SETTLE, move(3)),
        failure(Line("drop", selector=Selector(type="FLOW_MOD")), SETTLE, move(3)),
    ],
    ids=["none was recorded", "a link's fault", "a drop"],
)
def test_a_cut_gets_no_wait_unless_it_could_lose_a_move(trace: Trace) -> None:
    assert not any(waits_s(plan_of(trace, orderings=())))


@pytest.mark.parametrize("kind", ["empty-port", "loop", "custom", "forbidden-line", "status 1"])
def test_the_calm_is_kept_whichever_host_moves_and_whatever_the_harm(kind: str) -> None:
    trace = failure(CRASH, SETTLE, move(3, host="h2"), harm=replace(LOST_MOVE, kind=kind))
    assert waits_s(plan_of(trace, orderings=())) == [0, 0, 1]


def test_only_the_first_move_after_a_fault_waits() -> None:
    trace = failure(CRASH, SETTLE, move(3), SETTLE, move(3, host="h2"))
    assert waits_s(plan_of(trace, orderings=())) == [0, 0, 1, 0, 0]


def test_a_variant_with_shorter_waits_is_exported_with_the_whole_calm() -> None:
    plan = plan_of(failure(CRASH, SETTLE, move(3)), orderings=(), variant=3)
    assert waits_s(as_played(plan)) == [0, 0, 1]


def test_a_check_that_shortens_a_results_waits_still_plays_the_whole_calm(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    reset = {"do": "channel-reset", "replica": 0}
    trace = api.record(HERON, "ring:4", [reset, {"do": "settle"}, MOVE | {"wait": 3}])
    violation = Violation("blackhole", (LOST_MOVE,))
    replayer = Replayer(replace(trace, summary=replace(trace.summary, violation=violation)))
    plan = replayer.planner.plan(Subsequence((0, 1), orderings=()))
    hurried = neighbours_of(plan)["with its waits 0.25 times as long"].plan
    monkeypatch.setattr(replayer, "_plan_for", lambda _: hurried)
    replayer.attempt(log=tmp_path / "log")
    first, last = (it for it in read_trace(tmp_path / "log").records if type(it) is Input)
    assert last.time_us - first.time_us >= 1e6 * plan.habits.grace_s / 3
