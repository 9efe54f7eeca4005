"""A real controller whose bug hangs on its seed, from the recording to the exported result."""

import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from chaos.material import tripwire
from winnow import api
from winnow.fuzz.campaign import fuzz
from winnow.minimize.certificate import verified
from winnow.minimize.local.driver import uncertified_path
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.report.scenario import scenario_of
from winnow.report.story import story_of
from winnow.testbed.recorder import record
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.scenario import format_line, load_scenario
from winnow.trace.seeds import Seed, with_the_rest_drawn
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

TOPOLOGY = load_topology("mesh:4")
WIRE, OTHER = TOPOLOGY.links[:2]
ARMING = Seed("PYTHONHASHSEED", (7,))


def armed_by_its_seed() -> Target:
    """It crashes when one link fails, but only under one hash seed."""
    target = tripwire("seeded", [WIRE])
    script = 'CHANCE=$((PYTHONHASHSEED == 7)) exec "$@"'
    return replace(target, command=("sh", "-c", script, "sh", *target.command))


def failure_of(target: Target, folder: Path) -> Path:
    inputs = [Line("link-down", a=link.a, b=link.b) for link in (OTHER, WIRE)]
    lines = [Line("settle", seeds=(ARMING,)), inputs[0], SETTLE, inputs[1]]
    assert record(target, TOPOLOGY, lines, folder / "failure.trace").violation
    return folder / "failure.trace"


def test_a_trace_is_replayed_with_the_seeds_that_it_was_recorded_with(tmp_path: Path) -> None:
    replayer = Replayer(read_trace(failure_of(armed_by_its_seed(), tmp_path)))
    assert [replayer.attempt().outcome for _ in range(3)] == ["reproduced"] * 3


def test_a_bug_that_needs_a_seed_is_shrunk_and_handed_over_with_it_but_never_certified(
    tmp_path: Path,
) -> None:
    target, out = armed_by_its_seed(), tmp_path / "minimal.trace"
    with pytest.raises(api.NotCertifiedError, match="PYTHONHASHSEED=7, but in 0 of"):
        api.minimize(failure_of(target, tmp_path), out, jobs=2)
    handed_over = read_trace(uncertified_path(out))
    assert handed_over.summary.inputs == 1 and not out.exists()
    assert Replayer(handed_over).attempt().outcome == "reproduced"
    exported = tmp_path / "exported.jsonl"
    exported.write_text("\n".join(map(format_line, scenario_of(handed_over))))
    assert record(target, TOPOLOGY, load_scenario(exported, TOPOLOGY, 1), None).violation


def test_a_seed_that_does_not_matter_is_drawn_afresh_for_the_certificate(tmp_path: Path) -> None:
    checked = verified(api.minimize(failure_of(tripwire("plain", [WIRE]), tmp_path), jobs=2))
    assert len({log.header.seeds for log in checked.logs.values()}) == 5
    assert "PYTHONHASHSEED" not in "".join(story_of(checked.result, checked.certificate, "file"))
    assert not scenario_of(checked.result)[0].seeds


def test_each_fuzz_run_draws_every_seed_that_the_target_declares_and_does_not_fix(
    tmp_path: Path,
) -> None:
    target = tripwire("declaring", [WIRE], chance=0)
    env = target.env | {"PYTHONHASHSEED": "1"}
    command = ("sh", "-c", 'echo "$OWN $PYTHONHASHSEED"; exec "$@"', "sh", *target.command)
    target, drawn = replace(target, command=command, env=env, seeds=("OWN",)), set()
    for run in range(2):
        summary = fuzz(target, TOPOLOGY, run, 1, tmp_path / "run.trace")
        (seed,) = read_trace(tmp_path / "run.trace").header.seeds
        assert (seed.name, summary.log_tails[0]) == ("OWN", f"{seed.values[0]} 1")
        drawn.add(seed)
    assert len(drawn) == 2


def test_each_replica_has_its_own_seed_unless_one_is_named_for_all() -> None:
    named, drawn = with_the_rest_drawn([ARMING], [ARMING.name, "OWN"], 3, random.Random())
    assert {named.value_for(replica) for replica in range(3)} == {"7"}
    assert len({drawn.value_for(replica) for replica in range(3)}) == 3


def test_a_subsequence_from_before_there_were_seeds_keeps_its_identity() -> None:
    assert Subsequence((1, 2)).identity() == "5af4e579451c45b8b817addc89fd0540"
    assert Subsequence((1, 2), seeds=()).identity() != Subsequence((1, 2)).identity()
