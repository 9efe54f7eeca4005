"""A replay's violation counts only if it asks no more than the rules or the recording do."""

import pytest
from msgspec.structs import replace

from tests.replay.stage import openflow
from winnow.replay.attempt import Subsequence
from winnow.replay.demands import FairnessJudge, demands_of
from winnow.replay.derive.planner import Planner
from winnow.replay.study import study_of
from winnow.report.scenario import scenario_of
from winnow.trace.events import (
    NO_CAUSE,
    Connection,
    Fate,
    Header,
    Input,
    Message,
    Outcome,
    Record,
    Settle,
    Summary,
    Trace,
)
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import Check, Fingerprints, Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Violation, Witness

TARGET = Target("made-up", ("true",), replicas=3, check=Check(grace_s=3))
DOWN, UP = (Line(do, switch=2, replica=0) for do in ("channel-down", "channel-up"))
CRASH, START = (Line(do, replica=0) for do in ("controller-crash", "controller-start"))
PAUSE, RESET = (Line(do, replica=0) for do in ("controller-pause", "channel-reset"))
MOVE, ONWARD = (Line("host-move", host="h1", switch=each, port=9) for each in (2, 3))
LINK = Line("link-down", a=1, b=2)
WHOLE = Subsequence((0,))

# A line, seconds that pass, or what happens at switch 2.
Step = Line | float | str


def run_of(*steps: Step, target: Target = TARGET) -> Trace:
    """Each move is announced at once, unless "silence" comes before it."""
    records: list[Record] = [Connection(0, 2, 1, True), Connection(0, 3, 1, True)]
    records.append(Settle(0, SETTLE, 0, 0))
    now_us = number = held = 0
    for step in steps:
        if isinstance(step, float):
            now_us += round(1e6 * step)
        elif step == SETTLE:
            records.append(Settle(now_us, SETTLE, now_us, 0))
        elif isinstance(step, Line):
            records.append(Input(now_us, number, step, 0, True))
            number += 1
            if step.host and step.switch and "silence" not in steps:
                records.append(_message(now_us, step.switch, ~0, "PACKET_IN"))
        elif step == "connects":
            records.append(Connection(now_us, 2, 0, True))
        elif step == "answer":
            records.append(_message(now_us, ~0, 2, "FLOW_MOD"))
        elif step in ("held", "peer held"):
            held, dest = len(records), 2 if step == "held" else ~1
            records.append(replace(_message(now_us, ~0, dest, "FEATURES_REQUEST"), fate=Fate.HELD))
        elif step == "released":
            records.append(Outcome(now_us, held, Fate.DELIVERED))
    records.append(_message(now_us, ~1, 3, "ECHO_REQUEST"))
    header = Header("run", "record", 0.0, target, load_topology("ring:4"))
    crash = Violation("crash", (Witness("status 1", "KeyError", ""),))
    return Trace(header, records, Summary(0, number, now_us / 1e6, 0.0, 0.02, violation=crash))


def _message(now_us: int, source: int, dest: int, kind: str) -> Message:
    return Message(now_us, source, dest, openflow(kind), NO_CAUSE, Fate.DELIVERED)


def excess_of(recording: Trace, *steps: Step, unplayed: tuple[Line, ...] = ()) -> str:
    lines = [*(each for each in steps if isinstance(each, Line)), *unplayed]
    return FairnessJudge(recording).excess_of(run_of(*steps), lines)[0]


UNFAIR: list[tuple[str, tuple[Step, ...]]] = [
    ("a channel-down that", (DOWN, SETTLE)),
    ("a channel-down that outlasts", (DOWN, SETTLE, UP, SETTLE)),
    ("a channel-down that lasts so long", (DOWN, 9.0, UP, SETTLE)),
    ("a disk-full", (Line("disk-full", replica=0), SETTLE)),
    ("a channel-slow", (Line("channel-slow", replica=0, delay_s=0.1), SETTLE)),
    ("a switch-power-loss", (Line("switch-power-loss", switch=2), SETTLE)),
    ("a loss of its majority", (CRASH, replace(CRASH, replica=1), SETTLE, START, SETTLE)),
    ("a hold of a message", ("held", LINK, 2.0)),
    ("soon after a fault", (RESET, 0.3, MOVE, SETTLE)),
    ("soon after a fault", (PAUSE, SETTLE, 1.2, MOVE, SETTLE)),
    ("soon after a fault", (CRASH, START, 0.1, "held", 1.0, MOVE, "released", SETTLE)),
    ("only just connected", (CRASH, START, 1.5, "connects", 0.01, MOVE, SETTLE)),
    ("only just connected", (DOWN, UP, MOVE, SETTLE)),
    ("that is cut off", (DOWN, 1.0, MOVE, 0.7, UP, SETTLE)),
    ("after a long hold", ("peer held", LINK, 1.0, "released", MOVE, SETTLE)),
    ("no replica is told", ("silence", MOVE, SETTLE)),
    ("right after a move", (MOVE, RESET, SETTLE)),
    ("right after a move", (MOVE, 0.11, CRASH, SETTLE)),
    ("two moves that race", (MOVE, ONWARD, SETTLE)),
]


@pytest.mark.parametrize(("words", "steps"), UNFAIR)
def test_an_unfair_replay_is_refused_unless_its_recording_was_as_unfair(
    words: str, steps: tuple[Step, ...]
) -> None:
    assert words in excess_of(run_of(LINK, SETTLE), *steps)
    assert not excess_of(run_of(*steps), *steps)


@pytest.mark.parametrize(
    "steps",
    [
        (DOWN, 0.5, UP, SETTLE),
        (CRASH, SETTLE, 1.0, MOVE, SETTLE),
        (CRASH, START, 0.4, "connects", 1.0, MOVE, SETTLE),
        (PAUSE, SETTLE, 3.0, MOVE, SETTLE),
        (DOWN, UP, "connects", SETTLE, MOVE, SETTLE),
        (MOVE, "answer", RESET, SETTLE),
        (MOVE, 0.6, DOWN, UP, SETTLE),
        (MOVE, 0.11, RESET, SETTLE),
        (MOVE, "answer", ONWARD, SETTLE),
        (LINK, MOVE, SETTLE),
    ],
)
def test_what_the_fuzzer_may_do_demands_nothing(steps: tuple[Step, ...]) -> None:
    assert not demands_of(run_of(*steps))


def test_one_liberty_of_a_recording_excuses_no_other() -> None:
    hasty = run_of(RESET, 0.4, MOVE, RESET, SETTLE)
    assert not excess_of(hasty, RESET, 0.38, MOVE, RESET, SETTLE)
    assert excess_of(hasty, RESET, 0.1, MOVE, SETTLE)
    assert excess_of(hasty, DOWN, MOVE, UP, SETTLE)
    assert excess_of(run_of(DOWN, SETTLE, UP, SETTLE), DOWN, SETTLE)


def test_a_crash_that_comes_at_once_does_not_excuse_the_rest_of_the_plan() -> None:
    recording = run_of(DOWN, UP, SETTLE)
    assert excess_of(recording, DOWN, 0.01, unplayed=(SETTLE,))
    assert not excess_of(recording, DOWN, 0.01, unplayed=(UP, SETTLE))


def test_a_controller_that_finds_silent_hosts_needs_no_calm() -> None:
    target = replace(TARGET, fuzz_finds_silent_hosts=True)
    assert not demands_of(run_of(RESET, MOVE, RESET, SETTLE, target=target))


def test_a_brief_fault_that_a_crash_cut_short_is_ended_in_every_plan() -> None:
    recording = run_of(LINK, SETTLE, DOWN, 0.2)
    planner = Planner(recording, study_of(recording, Fingerprints()))
    lines = [cue.line for cue in planner.plan(Subsequence((1,), orderings=())).cues]
    assert lines[:2] == [DOWN, replace(UP, wait_s=1.0)]
    assert not excess_of(recording, DOWN, 0.2, unplayed=(UP, SETTLE))
    assert excess_of(recording, DOWN, 0.2, unplayed=(SETTLE,))
    assert not planner.plan(Subsequence((0,))).extra_inputs


def test_a_fault_that_a_person_has_let_last_may_last_in_every_replay() -> None:
    recording = run_of(DOWN, 2.0)
    assert not Planner(recording, study_of(recording, Fingerprints())).plan(WHOLE).extra_inputs
    assert not excess_of(recording, DOWN, SETTLE, 60.0)


def cut_short(*steps: Step, unplayed: tuple[Line, ...]) -> Trace:
    recording = run_of(*steps)
    return replace(recording, summary=replace(recording.summary, unplayed=unplayed))


@pytest.mark.parametrize("age_s", [0.1, 1.5, 3.9])
def test_a_fault_ends_when_its_scenario_said_however_soon_the_crash_came(age_s: float) -> None:
    up = replace(UP, wait_s=4.0)
    recording = cut_short(DOWN, age_s, unplayed=(up,))
    plan = Planner(recording, study_of(recording, Fingerprints())).plan(WHOLE)
    assert [cue.line for cue in plan.cues][:2] == [DOWN, up]
    assert scenario_of(recording, numbered=True)[:2] == [DOWN, up]
    assert not excess_of(recording, DOWN, 3.9, unplayed=(UP, SETTLE))
    assert excess_of(recording, DOWN, 8.0, unplayed=(UP, SETTLE))
    assert excess_of(recording, DOWN, age_s, unplayed=(SETTLE,))


def test_a_fault_that_its_scenario_did_not_end_gets_no_recovery() -> None:
    recording = cut_short(DOWN, 0.1, unplayed=())
    assert not Planner(recording, study_of(recording, Fingerprints())).plan(WHOLE).extra_inputs
    assert not excess_of(recording, DOWN, SETTLE, 60.0)


@pytest.mark.parametrize(("kind", "excess"), [("custom", "a smaller network"), ("status 1", "")])
def test_a_users_invariant_counts_only_on_the_whole_network(kind: str, excess: str) -> None:
    played = run_of(LINK, SETTLE)
    violation = Violation("crash", (Witness(kind, "", ""),))
    recording = replace(
        played,
        header=replace(played.header, topology=load_topology("ring:8")),
        summary=replace(played.summary, violation=violation),
    )
    assert FairnessJudge(recording).excess_of(played, [LINK, SETTLE])[0] == excess
