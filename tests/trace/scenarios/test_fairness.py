"""What a target claims to survive binds the fuzzer, the search, and the judge of a replay."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import make_target, winnow
from winnow.fuzz.drawing import usable_weights
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace
from winnow.trace.scenarios.fairness import excesses_of, fair_faults
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

THREE = Target(replicas=3, processes=(ProcessSpec("controller", ("serve",)),))
SPARED = ("channel-reset", "channel-slow", "controller-pause")
CONTROLLER = ProcessSpec("controller", ("serve", "{openflow_port}"), spared=SPARED)
DEAF, HEAL = Line("partition", replica=0, way="in"), Line("heal", replica=0)
KILLS = [Line("controller-crash", replica=each) for each in (0, 1)]


def test_a_spared_process_is_hit_neither_by_name_nor_with_its_machine_nor_by_a_variety() -> None:
    fair = fair_faults(replace(THREE, processes=(CONTROLLER, ProcessSpec("store", ("store",)))))
    pause = Line("controller-pause", replica="master")
    assert fair.allows(replace(pause, process="store"))
    assert not any(map(fair.allows, (pause, replace(pause, process="controller"))))
    assert not fair.allows(Line("clock-jump", replica=1, by_s=1.0))


def test_the_fuzzer_has_no_use_for_a_kind_that_the_only_process_is_spared() -> None:
    weights = usable_weights(Target(replicas=1, processes=(CONTROLLER,)), load_topology("ring:4"))
    assert weights.keys().isdisjoint((*SPARED, "clock-jump"))


@pytest.mark.parametrize(
    ("faults", "recovery"), [([DEAF], HEAL), (KILLS, Line("controller-start", replica=1))]
)
def test_a_run_may_not_end_in_a_partial_partition_or_without_a_majority(
    faults: list[Line], recovery: Line
) -> None:
    assert excesses_of(faults, THREE)
    assert not excesses_of([*faults, recovery], THREE)


def test_a_target_may_claim_to_survive_a_lasting_partial_partition() -> None:
    assert not excesses_of([DEAF], replace(THREE, fuzz_lasting_partial_partitions=True))


def recorded(folder: Path, code: str, lines: list[dict[str, object]], fuzz: str = "") -> Path:
    target = make_target(folder / "toy", code, top="replicas = 3") / "target.toml"
    target.write_text(f"{target.read_text()}[fuzz]\n{fuzz}\n")
    scenario, trace = folder / "faults.jsonl", folder / "failure.trace"
    scenario.write_text("\n".join(map(json.dumps, [*lines, {"do": "link-down", "a": 1, "b": 2}])))
    status, _, errors = winnow("record", target, "-t", "ring:4", "-s", scenario, "-o", trace)
    assert status == 1, errors
    return trace


def test_a_cut_counts_no_violation_under_more_than_the_target_or_the_recording_allows(
    tmp_path: Path,
) -> None:
    cut: dict[str, object] = {"do": "partition", "replica": 0, "way": "in"}
    code, weights = "def react(switch): sys.exit('no route')", "weights = { controller-pause = 0 }"
    replayer = Replayer(read_trace(recorded(tmp_path, code, [cut, cut | {"do": "heal"}], weights)))
    assert replayer.attempt(Subsequence((2,))).outcome == "reproduced"
    paused = Subsequence((0, 2), rewrites=((0, Line("controller-pause", replica=0)),))
    for unfair in (Subsequence((0, 2)), paused):
        attempt = replayer.attempt(unfair)
        assert (attempt.outcome, attempt.violation) == ("missed", None)
        assert "does not claim to survive" in attempt.reason
    as_written = Replayer(read_trace(recorded(tmp_path, code, [cut])))
    assert as_written.attempt(Subsequence((0, 1))).outcome == "reproduced"
