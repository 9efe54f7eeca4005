"""Where a switch chooses by a hash, every choice is judged."""

import pytest
from msgspec.structs import replace

from tests.fabric import messages as of
from tests.fabric.messages import bucket, group, group_mod, output
from tests.fabric.rig import EDGE, SPARE, TOPOLOGY, Rig
from winnow.trace.targets.reach import ReachRule

RARELY, MOSTLY = 1, 60_000  # weights, so that no two hosts' frames hash to the first


def select(number: int, usual: bytes, *rare: bytes) -> bytes:
    others = (bucket(each, weight=RARELY) for each in rare)
    return group_mod(number, of.GROUP_SELECT, bucket(usual, weight=MOSTLY), *others)


def spread_at_switch_1(rig: Rig | None = None) -> Rig:
    """Nearly all flows from red1 to red2 go straight to switch 2, and the rest to switch 3."""
    rig = rig or Rig()
    rig.join_the_red_hosts()
    rig.send(select(1, output(2), output(3)))
    rig.route("red2", 1, group(1))
    assert rig.view.follow("red1", "red2").switches == (1, 2)
    return rig


@pytest.mark.parametrize(
    ("at_switch_3", "faults"),
    [
        (output(2), []),
        (output(of.CONTROLLER), []),
        (output(4) + output(2), []),
        (b"", [("blackhole", "drop-entry", "switch 3")]),
        (output(4), [("blackhole", "no-entry", "switch 4")]),
        (output(2) + output(EDGE), [("isolation", "leak", f"port 3:{EDGE}")]),
    ],
    ids=["arrives", "controller", "copied", "dropped", "no entry", "leaks"],
)
def test_a_bucket_that_no_frame_hashes_to_is_judged(
    at_switch_3: bytes, faults: list[tuple[str, str, str]]
) -> None:
    rig = spread_at_switch_1()
    assert rig.faults() == [("blackhole", "no-entry", "switch 3")]
    rig.route("red2", 3, at_switch_3)
    assert rig.faults() == faults


def test_a_loop_behind_a_rare_bucket_is_found() -> None:
    rig = spread_at_switch_1()
    rig.route("red2", 3, output(4))
    rig.route("red2", 4, output(of.IN_PORT))
    rig.send(of.flow_mod(of.match(in_port=4), of.apply(output(of.IN_PORT)), priority=50), switch=3)
    assert rig.faults() == [("loop", "loop", "switches 3, 4")]


def test_a_rare_bucket_that_goes_round_an_acl_is_found() -> None:
    rig = spread_at_switch_1()
    rig.route("red2", 3, output(2))
    rig.network.expect([ReachRule(sender="red1", to="red2", expect="block")], ["udp:9"])
    rig.send(of.flow_mod(of.match(in_port=1), priority=99), switch=2)
    assert rig.faults() == [("isolation", "forbidden", f"port 2:{EDGE}")]


@pytest.mark.parametrize("watches", [True, False])
def test_a_bucket_on_a_failed_link_counts_unless_it_watches_its_port(watches: bool) -> None:
    rig = spread_at_switch_1()
    rig.route("red2", 3, output(2))
    rare = bucket(output(3), weight=RARELY, port=3 if watches else of.ANY)
    rig.send(group_mod(1, of.GROUP_SELECT, bucket(output(2), weight=MOSTLY), rare, command=1))
    assert rig.faults() == []
    rig.network.set_link(1, 3, False, 0.0)
    assert rig.faults() == ([] if watches else [("blackhole", "dead-link", "link 1-3")])


def test_a_frame_is_lost_only_if_all_of_its_copies_can_be() -> None:
    rig = spread_at_switch_1()
    rig.route("red2", 1, group(1), output(2))
    assert rig.faults() == []
    rig.send(select(2, output(2), output(3)))
    rig.route("red2", 1, group(1), group(2))
    assert rig.faults() == [("blackhole", "no-entry", "switch 3")]


def test_each_bucket_of_a_chain_of_wide_groups_is_tried() -> None:
    rig = spread_at_switch_1()
    rig.send(select(2, output(2), *[output(2)] * 99, output(3)))
    rig.send(select(3, output(2), *[output(2)] * 99, group(2)))
    rig.route("red2", 1, group(3))
    assert rig.faults() == [("blackhole", "no-entry", "switch 3")]


def test_a_broadcast_must_reach_each_host_whichever_bucket_it_takes() -> None:
    hosts = (*TOPOLOGY.hosts[:2], replace(TOPOLOGY.hosts[2], tenant="red"))
    rig = Rig(replace(TOPOLOGY, hosts=hosts, spare_ports=TOPOLOGY.spare_ports[:1]))
    rules = [ReachRule(sender="red1", expect="reach"), ReachRule(expect="either")]
    rig.network.expect(rules, ["broadcast"])
    rig.send(select(1, output(2), output(3)), of.flow_mod(instructions=of.apply(group(1))))
    for switch, other in ((2, 3), (3, 2)):
        rig.send(of.flow_mod(instructions=of.apply(output(EDGE), output(other))), switch=switch)
    assert rig.faults() == []
    rig.send(of.flow_mod(instructions=of.apply(output(EDGE), output(SPARE))), switch=3)
    violation = rig.checker.check()
    assert violation and [each.addressees for each in violation.witnesses] == [("red2",)]


def test_an_outage_is_excused_by_an_input_on_any_way_and_seen_on_any() -> None:
    rig = spread_at_switch_1()
    rig.route("red2", 3, output(2))
    walk = dict(rig.network.paths.take_renewed())["red1", "red2", "udp:9"]
    assert {hop.switch for hop in walk.reached["red2"][0].hops()} == {1, 2, 3}
    rig.route("red2", 3)
    assert dict(rig.network.paths.take_renewed())["red1", "red2", "udp:9"].loses("red2")
