"""The faults that the fuzzer draws for replicas of several processes."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.fuzz.test_fuzzer import TARGET, lines_of, run
from winnow.fuzz.signs import selector_for, sign_of
from winnow.trace.events import NO_CAUSE, Fate, Message, MessageRoute
from winnow.trace.scenarios.kinds import FAULT_KINDS, KINDS, undo_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.scenario import format_line, load_scenario
from winnow.trace.scenarios.selecting import selects
from winnow.trace.targets.processes import ChannelSpec, ProcessSpec
from winnow.trace.targets.upgrades import upgraded_from
from winnow.trace.topologies.generators import generate
from winnow.trace.topologies.topology import Link, Topology

RING = replace(generate("ring:4"), links=(*generate("ring:4").links, Link(1, 9, 2, 9)))
STORE = ProcessSpec(
    "store", ("store",), ports={"rpc": ChannelSpec("http2")}, spared=("controller-wipe",)
)
STACK = replace(
    TARGET,
    processes=(STORE, ProcessSpec("agent", ("agent",), on="chassis")),
    machines={"chassis": 2},
    # At their defaults some forms of these come twice in a run, and a new kind may crowd them out.
    fuzz_weights={"controller-wipe": 2, "channel-reset": 3, "channel-slow": 3}
    | dict.fromkeys(("link-silent", "link-lossy", "link-move", "controller-stop", "disk-full"), 2),
)


@pytest.mark.parametrize("replicas", [1, 3])
@pytest.mark.parametrize("topology", [RING, Topology(())], ids=["ring", "none"])
def test_every_way_to_narrow_a_fault_is_drawn_and_valid(
    tmp_path: Path, replicas: int, topology: Topology
) -> None:
    target = replace(STACK, replicas=replicas)
    target = upgraded_from(target, target)
    lines = lines_of(run(1, topology, target))
    (tmp_path / "inputs").write_text("\n".join(map(format_line, lines)))
    assert load_scenario(tmp_path / "inputs", topology, replicas, ["leader"], target) == lines
    for name in set(KINDS) - {"apply", "undo", "invoke"}:  # those are the target's own
        kind = KINDS[name]
        of_switches = {*kind.optional} if kind.rewires else {"switch"}
        for field in set(kind.optional) - (set() if topology.switches else of_switches):
            assert {getattr(line, field) is None for line in lines if line.do == name} == {
                True,
                False,
            }
    assert {line.process for line in lines} == {None, "controller", "store"}
    assert any(line.replica == replicas + 1 for line in lines)  # the second chassis


def test_a_spared_process_is_not_wiped_and_a_wipe_never_meets_another_outage() -> None:
    bursts = run(1, RING, replace(STACK, machines={}, processes=(STORE,)))
    for burst in bursts:
        kinds = [line.do for line in burst]
        if "controller-wipe" in kinds:
            at = kinds.index("controller-wipe")
            assert burst[at].process == "controller"
            assert not any(KINDS[kind].cuts_off for kind in kinds[at + 1 :])
    assert any(line.do == "controller-wipe" for line in lines_of(bursts))
    assert all(line.do != "controller-wipe" for line in lines_of(run(1, RING)))


@pytest.mark.parametrize("is_asked_for", [False, True])
def test_a_partial_partition_outlasts_its_burst_only_if_asked_for(is_asked_for: bool) -> None:
    outlasts = False
    for burst in run(1, RING, replace(TARGET, fuzz_lasting_partial_partitions=is_asked_for)):
        heals = [replace(each, wait_s=0.0, after=None, within_s=None) for each in burst]
        partial = (each for each in burst if each.do == "partition" and (each.way or each.peer))
        outlasts |= any(undo_of(each) not in heals for each in partial)
    assert outlasts == is_asked_for


def test_a_call_is_aimed_at_by_its_label_and_its_port() -> None:
    def call(label: str, channel: str = "rpc") -> Message:
        route = MessageRoute(channel, "controller", "store", 0, False)
        return Message(0, ~0, ~0, b"\0\1", NO_CAUSE, Fate.DELIVERED, route, label)

    aim = selector_for(sign_of(call("PUT /v3/lease/*")) or "")
    assert selects(aim, call("PUT /v3/lease/*"))
    assert not selects(aim, call("PUT /v3/kv")) and not selects(
        aim, call("PUT /v3/lease/*", "raft")
    )
    assert sign_of(call("PING")) is None


def test_a_chassis_that_is_down_does_not_use_up_the_replicas_allowance() -> None:
    weights = dict.fromkeys(FAULT_KINDS, 0.0) | {"controller-pause": 1.0}
    paused: list[Line] = []
    most = 0
    for burst in run(1, RING, replace(STACK, fuzz_weights=weights)):
        paused += [line for line in burst if line.do == "controller-pause"]
        resumed = {line.replica for line in burst if line.do == "controller-resume"}
        paused = [line for line in paused if line.alias not in resumed]
        assert sum(line.replica not in (3, 4) for line in paused) <= 1
        most = max(most, len(paused))
    assert most > 1
