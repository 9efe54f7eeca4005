"""Replays on the sample controller, through the commands."""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from itertools import groupby
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from bench.corpus import Case, kestrel, make_case
from bench.corpus.trials import with_the_handshake_held
from tests.testbed.toys import LINK_DOWN, toy
from winnow import api
from winnow.minimize.certificate import audit_log
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.study import pack_study, unpack_study
from winnow.testbed.pacing.overload import OverloadRelief
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Input, Settle
from winnow.trace.file import read_trace, skim_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology

KESTREL = Path(__file__).parents[2] / "targets" / "kestrel"


def winnow(*arguments: object) -> tuple[int, str]:
    command = [str(Path(sys.executable).with_name("winnow")), *map(str, arguments)]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    return done.returncode, done.stdout


def as_json(*arguments: object) -> tuple[int, dict[str, Any]]:
    status, output = winnow(*arguments, "--json")
    return status, json.loads(output)


@pytest.fixture(scope="module")
def case(tmp_path_factory: pytest.TempPathFactory) -> Case:
    return make_case("assumed-master", 1, "small", tmp_path_factory.mktemp("corpus"))


def test_a_recorded_bug_comes_back_and_its_log_is_a_trace(case: Case, tmp_path: Path) -> None:
    status, result = as_json("replay", case.path, "--times", 3, "--logs", tmp_path)
    assert (status, result["replays"]) == (1, 3)
    assert result["reproduced"] >= 2
    log = read_trace(tmp_path / "replay-1.trace")
    attempt = msgspec.msgpack.decode(log.attachments[ATTEMPT], type=Attempt)
    assert attempt.run_id == log.header.run_id
    assert attempt.tally.matched > 0


def test_a_recorded_bug_does_not_come_back_on_a_mended_build(case: Case) -> None:
    status, result = as_json("replay", case.path, "--target", KESTREL / "target.toml")
    assert (status, result["reproduced"]) == (0, 0)
    assert result["attempts"][0]["reason"]


def test_the_bare_cause_reproduces_but_not_less_one_input(case: Case) -> None:
    replayer = Replayer(read_trace(case.path))
    assert "reproduced" in {replayer.attempt(Subsequence(case.cause)).outcome for _ in range(2)}
    for gone in case.cause:
        rest = tuple(number for number in case.cause if number != gone)
        assert replayer.attempt(Subsequence(rest)).outcome != "reproduced"


def sure_trigger(bug: str, topology: Topology) -> list[Line]:
    lines = load_scenario(KESTREL / "triggers" / f"{bug}.jsonl", topology, 3)
    return with_the_handshake_held(lines) if bug == "half-handshake" else lines


def unspoilt(
    replayer: Replayer, subsequence: Subsequence | None = None, log: Path | None = None
) -> Attempt:
    """Replaces a replay that a shortage of CPU has kept from a verdict, as a search does."""
    for _ in range(10):
        attempt = replayer.attempt(subsequence, log)
        if not (attempt.is_spoilt and attempt.was_starved):
            return attempt
    pytest.fail(f"ten replays in a row were spoilt, such as: {attempt.reason}")


def test_a_long_replay_wins_a_race_of_a_few_milliseconds(tmp_path: Path) -> None:
    """On a busy machine nearly half of all runs lose it, so the recording and the replay may each
    be tried again.
    """
    topology, path, target = load_topology("leaf-spine:16"), tmp_path / "trace", ["half-handshake"]
    race = load_scenario(KESTREL / "triggers" / "half-handshake.jsonl", topology, 3)
    lines = [*[Line("host-send", host="h1", to="h3")] * 32, SETTLE, *race]
    assert any(record(kestrel(target), topology, lines, path).violation for _ in range(12))
    replayer = Replayer(read_trace(path))
    assert any(replayer.attempt().outcome == "reproduced" for _ in range(12))


def test_a_long_replay_carries_on_past_another_violation_and_never_hides_it(tmp_path: Path) -> None:
    topology = load_topology("leaf-spine:16")
    other, own = (sure_trigger(bug, topology) for bug in ("assumed-master", "half-handshake"))
    mending = [Line("switch-down", switch=16), SETTLE, Line("switch-up", switch=16), SETTLE]
    filler = [Line("host-send", host="h1", to="h3")] * 32
    path = tmp_path / "trace"
    record(kestrel(["half-handshake"]), topology, [*other, *mending, *filler, SETTLE, *own], path)
    trace = read_trace(path)

    both = Replayer(trace, kestrel(["assumed-master", "half-handshake"]))
    hit = unspoilt(both)
    assert hit.outcome == "reproduced"
    assert "another violation came: one-master" in hit.reason
    own_inputs = sum(line.do != "settle" for line in own)
    short = unspoilt(both, Subsequence((*range(5), *both.planner.numbers[-own_inputs:])))
    mended = unspoilt(Replayer(trace, kestrel(["assumed-master"])))
    for miss in (short, mended):
        assert (miss.outcome, miss.violation and miss.violation.invariant) == (
            "missed",
            "one-master",
        )
    assert short.finding and short.finding.harm == "no-master" and not short.diagnosis


@pytest.mark.parametrize(
    ("other", "own"), [("half-handshake", "assumed-master"), ("assumed-master", "half-handshake")]
)
def test_a_long_replay_carries_on_past_a_crash_or_a_violation_that_nothing_mends(
    other: str, own: str, tmp_path: Path
) -> None:
    topology = load_topology("leaf-spine:16")
    first, last = (sure_trigger(bug, topology) for bug in (other, own))
    filler = [Line("host-send", host="h1", to="h3")] * 4
    lines = [*first, Line("settle", wait_s=1.0), *[*filler, SETTLE] * 8, *last]
    record(kestrel([own]), topology, lines, tmp_path / "trace")
    hit = unspoilt(Replayer(read_trace(tmp_path / "trace"), kestrel([other, own])))
    assert hit.outcome == "reproduced"
    assert "another violation came" in hit.reason


def frozen_once(case: Case, is_due: Callable[[Testbed], bool]) -> Attempt:
    run_once, is_spent = Testbed.run_once, False

    def freezing(testbed: Testbed, *arguments: float) -> None:
        nonlocal is_spent
        if not is_spent and is_due(testbed):
            is_spent = True
            time.sleep(0.3)
        run_once(testbed, *arguments)

    with patch.object(Testbed, "run_once", freezing):
        return Replayer(read_trace(case.path)).attempt(Subsequence(case.cause))


def test_a_freeze_spoils_a_replay_only_once_the_controller_has_touched_a_switch(case: Case) -> None:
    assert frozen_once(case, lambda testbed: testbed.network.changes > 0).outcome == "inconclusive"
    assert any(frozen_once(case, lambda _: True).outcome == "reproduced" for _ in range(3))


def test_a_study_that_was_sent_gives_the_same_plans(case: Case) -> None:
    own = Replayer(read_trace(case.path))
    study = unpack_study(pack_study(own.study))
    assert study is not None
    sent = Replayer(skim_trace(case.path.read_bytes()), study=study)
    numbers = own.planner.numbers
    for kept in map(Subsequence, (numbers, numbers[::3], case.cause, ())):
        assert sent.planner.plan(kept) == own.planner.plan(kept)


def test_a_controller_that_does_not_start_is_no_miss(case: Case) -> None:
    trace = read_trace(case.path)
    attempt = Replayer(trace, replace(trace.header.target, command=("false",))).attempt()
    assert (attempt.outcome, attempt.has_run) == ("inconclusive", False)


def test_an_exported_scenario_names_parts_keeps_ids_and_triggers_the_bug(tmp_path: Path) -> None:
    trigger = tmp_path / "trigger.jsonl"
    failover = [
        {"do": "controller-crash", "replica": "master", "as": "old"},
        {"do": "settle"},
        {"do": "controller-start", "replica": "old"},
        {"do": "settle"},
    ]
    cause = (KESTREL / "triggers" / "assumed-master.jsonl").read_text()
    trigger.write_text("".join(json.dumps(line) + "\n" for line in failover) + cause)
    recording = ("record", KESTREL, "--env", "KESTREL_BUGS=assumed-master", "-t", "leaf-spine:16")
    assert winnow(*recording, "-s", trigger, "-o", tmp_path / "first.trace")[0] == 1

    _, exported = winnow("export", tmp_path / "first.trace", "--format", "scenario")
    lines = [json.loads(line) for line in exported.splitlines()]
    assert [line["id"] for line in lines if "id" in line] == ["cause-1", "cause-2", "cause-3"]
    named = [line["replica"] for line in lines if "replica" in line]
    assert named == ["master", lines[0]["as"], "master"]
    trigger.write_text(exported)
    assert as_json(*recording, "-s", trigger)[1]["violation"]["invariant"] == "one-master"

    _, numbered = winnow("export", tmp_path / "first.trace", "--format", "scenario", "--numbered")
    assert json.loads(numbered.splitlines()[0])["replica"] in range(3)


def test_an_export_settles_for_as_long_as_its_replay_did(case: Case, tmp_path: Path) -> None:
    trace = read_trace(case.path)
    trace = replace(trace, summary=replace(trace.summary, quiet_s=0.5))
    replayer = Replayer(trace)
    first, last = replayer.planner.numbers[0], replayer.planner.numbers[-1]
    replayer.attempt(Subsequence((first, last), orderings=()), tmp_path / "log")
    scenario = tmp_path / "scenario.jsonl"
    winnow("export", tmp_path / "log", "--format", "scenario", "-o", scenario)
    lines = load_scenario(scenario, trace.header.topology, 3)
    record(trace.header.target, trace.header.topology, lines, tmp_path / "again")
    records = read_trace(tmp_path / "again").records
    settle = [each for each in records if isinstance(each, Settle)][1]
    assert settle.time_us - settle.began_us >= 500_000


def test_replicas_with_shares_of_their_own_are_never_swapped(tmp_path: Path) -> None:
    """With replica 1 gone, another has the most switches. In the replay, 1 is never gone."""
    lines = [Line("controller-crash", replica=1), Line("settle", wait_s=1.0)]
    lines += [Line("channel-down", switch=1, replica="master")]
    heron = load_target(KESTREL.parent / "heron" / "heron.toml")
    record(heron, load_topology("ring:4"), lines, tmp_path / "trace")
    trace = read_trace(tmp_path / "trace")
    Replayer(trace).attempt(Subsequence((1,), orderings=()), tmp_path / "log")
    recorded, replayed = (
        [each for each in run.records if isinstance(each, Input)][-1]
        for run in (trace, read_trace(tmp_path / "log"))
    )
    assert replayed.line.replica == recorded.line.replica == recorded.master != replayed.master


def test_a_violation_before_the_first_input_is_no_hit_of_the_inputs() -> None:
    trace = api.record(toy(MODE="resign"), "ring:4", [LINK_DOWN])
    attempt = Replayer(trace, toy(MODE="masterless")).attempt()
    assert attempt.outcome == "inconclusive"


def test_an_overlapped_replay_hits_only_once_its_layers_are_in(tmp_path: Path) -> None:
    topology, path, log = load_topology("leaf-spine:16"), tmp_path / "bug", tmp_path / "log"
    cause = sure_trigger("assumed-master", topology)
    rebooted = {line.switch for line in cause}
    links = [it for it in topology.links if rebooted.isdisjoint((it.a, it.b))][:4]
    flaps = [Line(do, a=it.a, b=it.b) for it in links for do in ("link-down", "link-up")]
    noise = [each for line in flaps for each in (line, SETTLE)]
    rest = replace(SETTLE, wait_s=3.0)
    record(kestrel(["assumed-master"]), topology, [*noise, rest, *cause], path)
    trace = read_trace(path)
    replayer = Replayer(trace)
    whole = Subsequence(replayer.planner.numbers, overlaps=True)

    assert any(cue.is_moved for cue in replayer.planner.plan(whole).cues)
    may_slow: list[bool] = []
    with patch.object(OverloadRelief, "look", lambda it, *_: may_slow.append(it.is_amid_layers)):
        hit = unspoilt(replayer, whole, log)
    assert hit.outcome == "reproduced"
    assert [each for each, _ in groupby(may_slow)][-3:] == [False, True, False]
    audit_log(trace, whole, hit, log.read_bytes())

    plan = replayer.planner.plan(whole)
    all_moved = replace(plan, cues=tuple(replace(cue, is_moved=True) for cue in plan.cues))
    with patch.object(replayer.planner, "plan", return_value=all_moved):
        astray = unspoilt(replayer, whole)
    assert (astray.outcome, astray.violation is None) == ("missed", False)
