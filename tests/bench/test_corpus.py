import random
from collections import Counter
from functools import partial
from pathlib import Path

import pytest

from bench.corpus import BUGS, blind, kestrel, make_case, without_bug
from bench.corpus.cast import choose_cast
from bench.corpus.far import PLOTS, CloseMotifs, blind_plot, choose_stage, spread
from bench.corpus.noise import Noise
from winnow.trace.events import Input
from winnow.trace.file import read_trace
from winnow.trace.scenarios.kinds import KINDS, RECOVERY_OF
from winnow.trace.topologies.topology_file import load_topology


def test_a_case_fails_by_its_cause_which_lies_scattered_in_noise(tmp_path: Path) -> None:
    case = make_case("tenth-move", 1, "small", tmp_path, all_bugs=True)
    trace = read_trace(case.path)
    inputs = [record for record in trace.records if isinstance(record, Input)]
    labelled = {each.line.id: each.number for each in inputs if each.line.id}
    assert labelled == {f"cause-{index}": number for index, number in enumerate(case.cause, 1)}
    assert len(case.cause) == 10
    assert case.cause[-1] - case.cause[0] > len(inputs) / 2
    assert trace.summary.violation
    assert trace.summary.violation.invariant == "blackhole"

    recorded = case.path.read_bytes()
    assert make_case("tenth-move", 1, "small", tmp_path, all_bugs=True) == case
    assert case.path.read_bytes() == recorded


@pytest.mark.parametrize("spec", ["leaf-spine:16", "fat-tree:400"])
def test_noise_mends_each_failure_and_leaves_the_cause_alone(spec: str) -> None:
    topology, rng = load_topology(spec), random.Random(1)
    cast = choose_cast(topology, rng)
    noise = Noise(topology, cast, rng)
    lines = [line for _ in range(200) for line in noise.burst(is_heavy=True)]
    lines += noise.mend_all() + noise.failover() + noise.mend_all()

    counts = Counter(line.do for line in lines)
    for recovery in RECOVERY_OF.values():
        failures = [each for each in RECOVERY_OF if RECOVERY_OF[each] == recovery]
        assert sum(counts[each] for each in failures) == counts[recovery]
    # The corpus is a fixed yardstick, so its noise does not take up kinds that were added later.
    plain_kinds = {kind for kind in RECOVERY_OF if not KINDS[kind].variety_of}
    assert set(counts) >= plain_kinds - {"port-down", "channel-slow", "apply"}
    assert not any(cast.home in (line.a, line.b) for line in lines)
    moves = Counter(line.host for line in lines if line.do == "host-move")
    assert cast.host.name not in moves
    assert max(moves.values()) < BUGS["tenth-move"].minimum_inputs


@pytest.mark.parametrize("bug", PLOTS)
def test_close_noise_touches_a_far_causes_host_but_not_its_ports_or_link(bug: str) -> None:
    topology, rng = load_topology("fat-tree:400"), random.Random(1)
    stage = choose_stage(topology, choose_cast(topology, rng), rng)
    noise = Noise(topology, stage.cast, rng, CloseMotifs(topology, stage, bug, rng))
    lines = [line for _ in range(300) for line in noise.burst(is_heavy=True)]

    moves = [line for line in lines if line.do == "host-move"]
    assert any(line.host == stage.cast.host.name for line in moves) == (bug != "tenth-move")
    assert not any(line.switch in (stage.vacant.switch, stage.lodger.switch) for line in moves)
    links = {(line.a, line.b) for line in lines if line.do == "link-down"}
    assert stage.link not in links
    assert any(stage.vacant.switch in link for link in links)

    first, *_, last = spread(len(PLOTS[bug](stage).parts), rng)
    assert last - first > 0.2


def test_only_the_blind_cause_can_overfill_a_bucket() -> None:
    topology, rng = load_topology("fat-tree:400"), random.Random(1)
    stage = choose_stage(topology, choose_cast(topology, rng), rng)
    plot = blind_plot(stage, topology, rng)
    assert isinstance(plot.patch, partial)
    buckets = blind.crowded_buckets(topology, plot.patch.keywords["salt"])

    cause = {(line.a, line.b) for ((line,),) in plot.parts}
    assert [len(cause.intersection(each)) for each in buckets].count(blind.ROOM + 1) == 1
    kept = {*plot.kept.exclusive, stage.link}
    assert cause <= kept
    assert all(len(set(each) - kept) <= blind.ROOM for each in buckets)
    (patched,) = set(plot.patch(kestrel()).files) - set(kestrel().files)
    compile(patched.content, patched.path, "exec")


def test_one_bug_can_be_switched_off_while_the_others_stay_on() -> None:
    target = without_bug(kestrel(["all"]), "tenth-move")
    assert set(target.env["KESTREL_BUGS"].split(",")) == set(BUGS) - {"tenth-move"}
