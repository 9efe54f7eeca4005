"""Rules, tagged hosts, routed frames and broadcasts."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.fabric import messages as of
from tests.fabric.checking.test_paths import NAMES, disturb, verdicts_from_scratch
from tests.fabric.messages import apply, flow_mod, match, output
from tests.fabric.rig import EDGE, IPV4, MACS, TOPOLOGY, Rig
from winnow.fabric.checking import paths
from winnow.fabric.checking.invariants import Checker
from winnow.trace.targets.reach import ReachRule
from winnow.trace.topologies.topology import Subnet

RED1, RED2, BLUE3 = TOPOLOGY.hosts
GATEWAY = 0x0E0000000001
EVERYONE = 0xFFFFFFFFFFFF
TAGGED = replace(TOPOLOGY, hosts=(replace(RED1, vlan=7), RED2, BLUE3))
ROUTED = replace(
    TOPOLOGY,
    hosts=(RED1, RED2, replace(BLUE3, ip="10.0.1.3")),
    subnets=(Subnet("10.0.0.0/24", "0e:00:00:00:00:01"),),
    reach=(ReachRule(sender="red1", to="blue", expect="reach"),),
)
NO_TELNET = ReachRule(sender="red1", to="red2", traffic="tcp:23", expect="block")


def text_of(rig: Rig) -> str:
    violation = rig.checker.check()
    return violation.witnesses[0].text if violation else ""


def test_a_deny_is_a_blackhole_unless_a_rule_asks_for_it() -> None:
    rig = Rig()
    rig.join_the_red_hosts()
    rig.route("red2", 1)
    assert rig.faults() == [("blackhole", "drop-entry", "switch 1")]
    rig.network.expect([ReachRule(to="red2", expect="block")], ["udp:9"])
    assert rig.faults() == []
    rig.route("red2", 1, output(2))
    assert rig.faults() == [("isolation", "forbidden", "port 2:9")]
    rig.network.expect([ReachRule(to="red2", expect="either")], ["udp:9"])
    assert rig.faults() == []


def test_a_rule_for_one_kind_of_traffic_has_that_kind_followed() -> None:
    rig = Rig(replace(TOPOLOGY, reach=(NO_TELNET,)))
    rig.join_the_red_hosts()
    assert text_of(rig) == (
        "A frame (tcp:23) from red1 to red2 reaches red2 at port 2:9, which a rule forbids."
    )
    telnet = {"eth_type": 0x800, "ip_proto": 6, "tcp_dst": 23}
    rig.send(flow_mod(match(in_port=EDGE, **telnet), priority=20))
    assert rig.faults() == []
    rig.send(flow_mod(match(**telnet), priority=20))  # the other way too, which nobody asked for
    assert text_of(rig).startswith("A frame (tcp:23) from red2 to red1 is dropped")


def test_the_first_rule_that_matches_decides_and_the_topologys_come_last() -> None:
    rig = Rig(replace(TOPOLOGY, reach=(ReachRule(expect="block"),)))
    rules = [NO_TELNET, ReachRule(sender="red1", expect="reach")]
    rig.network.expect(rules, ["udp:9"])
    expected = rig.network.reachability.expected
    assert expected("red1", "red2", "tcp:23") == "block"
    assert expected("red1", "blue3", "tcp:23") == "reach"
    assert expected("red2", "red1", "udp:9") == "block"


def test_a_rule_that_names_nobody_is_a_warning() -> None:
    rig = Rig()
    rig.network.expect([ReachRule(to="rde", expect="block")], ["udp:9"])
    assert ['"rde"' in warning for warning in rig.network.warnings] == [True]


def test_where_hosts_have_tags_a_frame_must_arrive_with_its_addressees() -> None:
    rig = Rig(TAGGED)
    rig.join_the_red_hosts()
    assert set(rig.faults()) == {("blackhole", "wrong-tag", f"port {at}:9") for at in (1, 2)}
    rig.route("red2", 1, of.POP_VLAN, output(2), vlan_vid=(0x1000, 0x1000))
    rig.route("red1", 1, of.PUSH_VLAN, of.set_field("vlan_vid", 0x1008), output(EDGE))
    assert rig.faults() == [("blackhole", "wrong-tag", "port 1:9")]
    rig.route("red1", 1, of.PUSH_VLAN, of.set_field("vlan_vid", 0x1007), output(EDGE))
    assert rig.faults() == []


@pytest.mark.parametrize(("vlan", "answers"), [(7, 1), (8, 0), (None, 0)])
def test_a_tagged_host_answers_arp_in_its_own_vlan(vlan: int | None, answers: int) -> None:
    rig = Rig(TAGGED)
    rig.send(flow_mod(match(vlan_vid=0x1007), apply(output(of.CONTROLLER))))
    request = bytes.fromhex("0001080006040001 0e0000000001 00000000 000000000000 0a000001")
    frame = of.ethernet(0x806, request, to=EVERYONE)
    rig.send(of.packet_out(of.tagged(frame, vlan) if vlan else frame, output(EDGE)))
    assert len(rig.heard()) == answers


def test_a_routed_frame_goes_to_the_gateway_and_must_be_readdressed() -> None:
    rig = Rig(ROUTED)
    rig.join_the_red_hosts()
    rig.route("blue3", 1, output(3))
    rig.send(flow_mod(match(in_port=1), apply(output(EDGE))), switch=3)
    assert text_of(rig) == "A frame from red1 to blue3 matches no entry at switch 1."
    rig.send(flow_mod(match(eth_dst=GATEWAY), apply(output(3))))
    assert rig.faults() == [("blackhole", "wrong-address", "port 3:9")]
    readdress = of.set_field("eth_dst", MACS["blue3"])
    rig.send(
        flow_mod(match(eth_dst=GATEWAY, eth_type=IPV4), apply(readdress, of.DEC_TTL, output(3)))
    )
    assert rig.faults() == []
    rig.send(flow_mod(match(eth_dst=GATEWAY), apply(output(1))), switch=2)
    assert text_of(rig).startswith("A frame from red2 to blue3 reaches blue3, of another tenant")


def test_a_broadcast_must_reach_its_tenant_and_stay_in_its_subnet() -> None:
    rig = Rig(ROUTED)
    rig.join_the_red_hosts()
    rig.network.expect([ReachRule(sender="red1", to="blue", expect="either")], ["broadcast"])
    assert text_of(rig).startswith("A broadcast from red1, which red2 should hear, matches no")
    for switch, neighbour in ((1, 2), (2, 1)):
        both_ways = apply(output(EDGE), output(neighbour))
        rig.send(flow_mod(match(eth_dst=EVERYONE), both_ways), switch=switch)
    assert rig.faults() == []
    rig.send(flow_mod(match(eth_dst=EVERYONE), apply(output(of.FLOOD))))
    rig.send(flow_mod(match(eth_dst=EVERYONE), apply(output(EDGE))), switch=3)
    assert text_of(rig).startswith("A broadcast from red1 reaches blue3, of another tenant")
    for switch in (2, 3):
        rig.send(flow_mod(match(eth_dst=EVERYONE), apply(output(of.FLOOD))), switch=switch)
    assert rig.faults()[0] == ("loop", "loop", "switches 1, 2, 3")


def test_a_host_sends_a_frame_of_each_kind_that_is_followed() -> None:
    rig = Rig()
    rig.send(flow_mod(instructions=apply(output(of.CONTROLLER))))
    rig.network.expect([NO_TELNET], ["icmp", "broadcast"])
    rig.network.host_send("red1", "red2", 0.0)
    assert len({data for _, replica, data in rig.network.outbox if replica == 0}) == 3


@pytest.mark.parametrize("seed", range(2))
def test_sharing_walks_changes_no_verdict(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(paths, "_MIN_STEPS_TO_LEAD", 1)
    hosts = (replace(RED1, vlan=7), *ROUTED.hosts[1:])
    rig, random = Rig(replace(ROUTED, hosts=hosts)), Random(seed)
    rig.network.expect([NO_TELNET], ["udp:9", "broadcast"])
    checkers = [Checker(rig.network, [name], {}) for name in NAMES]
    kinds = set()
    for now_s in range(2000):
        disturb(rig, random, now_s)
        verdicts = [checker.check() for checker in checkers]
        assert verdicts == verdicts_from_scratch(rig.network)
        kinds |= {each.kind for verdict in verdicts if verdict for each in verdict.witnesses}
    assert kinds >= {"wrong-tag", "leak", "loop"}
