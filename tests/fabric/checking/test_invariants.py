from asyncio import CancelledError

import pytest

from tests.fabric import messages as of
from tests.fabric.messages import apply, bucket, flow_mod, group_mod, match, output
from tests.fabric.rig import EDGE, IPV4, MACS, SPARE, Rig
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.view import NetworkView
from winnow.protocols.openflow import type_of
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import INVARIANTS
from winnow.trace.topologies.generators import generate
from winnow.trace.violation import Hop, Witness


@pytest.fixture
def rig() -> Rig:
    """The red hosts reach each other, and the checker has already seen that they do."""
    rig = Rig()
    rig.join_the_red_hosts()
    assert rig.faults() == []
    return rig


def test_a_witness_names_the_hosts_the_path_and_the_entry(rig: Rig) -> None:
    rig.route("red2", 2, output(SPARE))
    violation = rig.checker.check()
    assert violation is not None
    assert violation.witnesses == (
        Witness(
            kind="empty-port",
            place="port 2:8",
            text="A frame from red1 to red2 leaves by port 2:8, where no host is.",
            hosts=("red1", "red2"),
            path=(Hop(1, EDGE), Hop(2, 1)),
            entry="table=0 priority=10 match=eth_dst=02:00:00:00:00:02 actions=output:8",
            addressees=("red2",),
        ),
    )


@pytest.mark.parametrize(
    ("actions", "kind", "place"),
    [
        ((), "drop-entry", "switch 1"),
        ((output(3),), "no-entry", "switch 3"),
        ((output(EDGE),), "ingress-port", "switch 1"),
        ((output(of.IN_PORT),), "wrong-host", "port 1:9"),
        ((output(77),), "no-port", "port 1:77"),
        ((of.set_ttl(1), of.DEC_TTL, output(2)), "ttl-expired", "switch 1"),
        ((of.PUSH_VLAN,) * 9, "switch-limit", "switch 1"),
    ],
)
def test_a_blackhole_is_named_by_its_fault(
    rig: Rig, actions: tuple[bytes, ...], kind: str, place: str
) -> None:
    rig.route("red2", 1, *actions, eth_type=IPV4)
    assert rig.faults() == [("blackhole", kind, place)]


def test_both_directions_over_a_dead_link_are_one_witness(rig: Rig) -> None:
    rig.network.set_link(2, 1, False, 0.0)
    assert rig.faults() == [("blackhole", "dead-link", "link 1-2")]
    rig.network.set_link(1, 2, True, 0.0)
    assert rig.faults() == []


def test_hosts_that_no_live_path_joins_are_no_blackhole(rig: Rig) -> None:
    rig.network.set_link(1, 2, False, 0.0)
    rig.network.set_link(2, 3, False, 0.0)
    assert rig.faults() == []
    rig.network.set_link(2, 3, True, 0.0)  # far from the frames' path
    assert rig.faults() == [("blackhole", "dead-link", "link 1-2")]


def test_a_route_through_a_dead_switch_blames_that_switch(rig: Rig) -> None:
    rig.route("red2", 1, output(3))
    rig.network.set_switch(3, False, 0.0)
    assert rig.faults() == [("blackhole", "dead-switch", "switch 3")]


def test_a_rebooted_edge_switch_is_a_blackhole_only_once_it_is_back(rig: Rig) -> None:
    rig.network.set_switch(2, False, 0.0)
    assert rig.faults() == []
    rig.network.set_switch(2, True, 0.0)
    assert rig.faults() == [("blackhole", "no-entry", "switch 2")]


def test_a_frame_sent_to_a_controller_is_no_blackhole(rig: Rig) -> None:
    rig.route("red2", 2, output(of.CONTROLLER))
    assert rig.faults() == []


def test_a_stale_route_to_a_moved_host_is_a_blackhole(rig: Rig) -> None:
    rig.network.move_host("red2", 2, SPARE, 0.0)
    assert rig.faults() == [("blackhole", "empty-port", "port 2:9")]


def test_a_stale_route_to_another_tenants_new_port_breaks_isolation(rig: Rig) -> None:
    rig.network.move_host("red2", 2, SPARE, 0.0)
    rig.network.move_host("blue3", 2, EDGE, 0.0)
    assert ("isolation", "leak", "port 2:9") in rig.faults()


def test_a_loop_is_reported_before_a_leak_and_named_by_its_cycle(rig: Rig) -> None:
    for switch in (1, 2, 3):
        rig.route("red2", switch, output(of.FLOOD))
    assert rig.faults() == [("loop", "loop", "switches 1, 2, 3")]
    rig.network.set_link(1, 2, False, 0.0)
    assert rig.faults() == [("isolation", "leak", "port 3:9")]


def test_two_copies_that_meet_are_no_loop(rig: Rig) -> None:
    rig.route("red2", 1, output(2), output(3))
    rig.route("red2", 2, output(3), output(EDGE))
    rig.route("red2", 3, output(4))
    assert rig.faults() == []


def test_a_return_with_other_headers_is_no_loop(rig: Rig) -> None:
    to_red2 = MACS["red2"]
    untagged = flow_mod(match(eth_dst=to_red2, vlan_vid=0), apply(output(3)), priority=20)
    rig.send(untagged, switch=2)
    rig.route("red2", 3, of.PUSH_VLAN, output(1))
    assert rig.faults() == []
    assert rig.view.follow("red1", "red2").switches == (1, 2, 3, 1, 2)


def test_a_fast_failover_group_survives_a_dead_link(rig: Rig) -> None:
    def paths_between_the_red_hosts() -> list[tuple[int, ...]]:
        return [rig.view.follow(*pair).switches for pair in (("red1", "red2"), ("red2", "red1"))]

    for switch, host, direct in ((1, "red2", 2), (2, "red1", 1)):
        buckets = (bucket(output(direct), port=direct), bucket(output(3), port=3))
        rig.send(group_mod(1, of.GROUP_FAILOVER, *buckets), switch=switch)
        rig.route(host, switch, of.group(1))
        rig.route(host, 3, output(direct))
    assert rig.faults() == []
    assert paths_between_the_red_hosts() == [(1, 2), (2, 1)]
    rig.network.set_link(1, 2, False, 0.0)
    assert rig.faults() == []
    assert paths_between_the_red_hosts() == [(1, 3, 2), (2, 3, 1)]


def test_an_expired_entry_is_a_blackhole_and_checking_does_not_keep_it_alive(rig: Rig) -> None:
    rig.send(flow_mod(match(eth_dst=MACS["red2"]), apply(output(2)), idle_s=5), now_s=1.0)
    assert rig.faults() == []
    rig.view.follow("red1", "red2")
    rig.network.expire(6.0)
    assert rig.faults() == [("blackhole", "no-entry", "switch 1")]


def test_one_master_comes_first_and_spares_dead_switches(rig: Rig) -> None:
    rig.checker = Checker(rig.network, INVARIANTS[::-1], {})
    rig.route("red2", 1)
    for switch in (1, 2):
        rig.send(of.role_request(of.MASTER), switch=switch)
    rig.network.set_switch(4, False, 0.0)
    assert rig.faults() == [("one-master", "no-master", "switch 3")]
    rig.send(of.role_request(of.MASTER), switch=3)
    assert rig.faults() == [("blackhole", "drop-entry", "switch 1")]
    rig.network.disconnect(2, 0)
    assert rig.faults() == [("one-master", "no-master", "switch 2")]


def test_a_users_invariant_sees_paths_and_tables(rig: Rig) -> None:
    def avoids_switch_3(network: NetworkView) -> str | None:
        if 3 in network.follow("red1", "red2").switches:
            return f"red1 goes through 3, by {network.tables(1)[-1].actions}"
        return None

    rig.checker = Checker(rig.network, [], {"rules.py:avoids": avoids_switch_3})
    assert rig.faults() == []
    rig.route("red2", 1, output(3))
    assert rig.faults() == [("rules.py:avoids", "custom", "red# goes through #, by output:#")]


def test_a_users_invariant_that_raises_is_bad_input(rig: Rig) -> None:
    checker = Checker(rig.network, [], {"rules.py:typo": lambda network: network.hosts["x"].name})
    with pytest.raises(BadInputError, match=r"rules\.py:typo: the invariant raised KeyError"):
        checker.check()


def test_a_users_invariant_whose_task_is_cancelled_is_bad_input(rig: Rig) -> None:
    def cancelled(_network: NetworkView) -> None:
        raise CancelledError

    with pytest.raises(BadInputError, match="the invariant raised CancelledError"):
        Checker(rig.network, [], {"rules.py:asks": cancelled}).check()


def test_a_host_on_a_port_that_is_down_is_owed_nothing_until_it_comes_up(rig: Rig) -> None:
    rig.network.outbox.clear()
    assert rig.network.set_edge_port(2, EDGE, False, 0.0)
    assert [type_of(message) for _, _, message in rig.network.outbox][:1] == ["PORT_STATUS"]
    assert not rig.network.host_send("red2", "red1", 0.0)
    rig.route("red2", 2)
    assert rig.faults() == []
    assert rig.network.set_edge_port(2, EDGE, True, 0.0)
    assert rig.faults() == [("blackhole", "drop-entry", "switch 2")]


def test_an_edge_port_stays_down_through_a_reboot(rig: Rig) -> None:
    rig.network.set_edge_port(2, EDGE, False, 0.0)
    rig.network.set_switch(2, False, 0.0)
    rig.network.set_switch(2, True, 0.0)
    assert rig.network.wiring.port_states(2)[EDGE] is False
    assert rig.faults() == []


def test_a_flood_that_loses_ttl_is_followed_to_every_host_and_through_each_port_about_once() -> (
    None
):
    topology = generate("fat-tree:400")
    rig = Rig(topology)
    for switch in topology.switches:
        rig.send(flow_mod(match(eth_type=IPV4), apply(of.DEC_TTL, output(of.FLOOD))), switch=switch)
    sender, *others = (host.name for host in topology.hosts)
    route = rig.view.follow(sender, others[0])
    assert set(others) <= set(route.reached) and not route.loops
    assert len(route.hops) < 2 * len(topology.links) + 256


@pytest.mark.parametrize(("link_at", "ttl"), [(20, 5), (2, 40)])
def test_a_flood_that_loses_ttl_hides_no_loop_that_sets_it_anew(link_at: int, ttl: int) -> None:
    topology = generate("fat-tree:20")
    rig, link = Rig(topology), topology.links[link_at]
    for switch in topology.switches:
        rig.send(flow_mod(match(eth_type=IPV4), apply(of.DEC_TTL, output(of.FLOOD))), switch=switch)
    renew = apply(of.set_ttl(ttl), output(of.FLOOD))
    rig.send(
        flow_mod(match(in_port=link.a_port, eth_type=IPV4), renew, priority=9999), switch=link.a
    )
    assert rig.view.follow(topology.hosts[0].name, topology.hosts[1].name).loops


def test_a_flood_that_loses_ttl_hides_neither_a_loop_nor_a_lost_frame() -> None:
    topology = generate("fat-tree:20")
    rig, host = Rig(topology), topology.hosts[0]
    for switch in topology.switches:
        rig.send(flow_mod(match(eth_type=IPV4), apply(of.DEC_TTL, output(of.FLOOD))), switch=switch)
    rig.send(flow_mod(match(), priority=60_000), switch=host.switch)
    blackhole = Checker(rig.network, ["blackhole"], {}).check()
    assert blackhole and any(host.name in each.addressees for each in blackhole.witnesses)

    link = topology.links[-1]
    for switch, port in ((link.a, link.a_port), (link.b, link.b_port)):
        rig.send(
            flow_mod(match(), apply(output(port), output(of.IN_PORT)), priority=9999), switch=switch
        )
    assert Checker(rig.network, ["loop"], {}).check()
