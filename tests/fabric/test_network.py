import pickle
from math import inf
from struct import unpack
from typing import Any, cast

import pytest
from msgspec.structs import replace

from tests.fabric import messages as of
from tests.fabric.messages import apply, flow_mod, match, output
from tests.fabric.rig import EDGE, IPV4, LIMITS, MACS, SPARE, TOPOLOGY, Rig
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.network import MAX_STORM_COPIES, MAX_WARNINGS, Network
from winnow.fabric.storms import MAX_PASSES, STORM_WARNING
from winnow.fabric.switches.switch import Switch
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import EdgePort
from winnow.trace.topologies.topology_file import load_topology

TO_CONTROLLER = flow_mod(instructions=apply(output(of.CONTROLLER)), priority=0)


@pytest.fixture
def rig() -> Rig:
    return Rig()


def test_both_ends_report_a_link_and_only_when_it_changes(rig: Rig) -> None:
    assert rig.network.set_link(1, 2, False, 0.0)
    assert not rig.network.set_link(2, 1, False, 0.0)
    assert not rig.network.set_link(1, 4, False, 0.0)
    assert rig.heard() == ["1: PORT_STATUS port 2 down", "2: PORT_STATUS port 1 down"]


def test_a_link_that_failed_during_a_reboot_stays_down_after_it(rig: Rig) -> None:
    rig.network.set_switch(1, False, 0.0)
    assert rig.heard() == ["2: PORT_STATUS port 1 down", "3: PORT_STATUS port 1 down"]
    rig.network.set_link(1, 2, False, 0.0)
    rig.network.set_switch(1, True, 0.0)
    assert rig.heard() == ["3: PORT_STATUS port 1 up"]
    rig.connect(1)
    rig.network.set_link(1, 2, True, 0.0)
    assert rig.heard() == ["1: PORT_STATUS port 2 up", "2: PORT_STATUS port 1 up"]


def test_a_reboot_forgets_connections_tables_and_the_generation_id(rig: Rig) -> None:
    rig.send(of.role_request(of.MASTER, 7), flow_mod(hard_s=5))
    rig.network.set_switch(1, False, 0.0)
    assert (rig.network.master_of(1), rig.network.next_expiry_s) == (None, inf)
    rig.network.set_switch(1, True, 0.0)
    assert rig.ask(of.BARRIER) == []
    rig.connect(1)
    rig.send(of.role_request(of.MASTER, 2))
    assert rig.heard() == ["1: ROLE_REPLY master generation=2"]
    assert rig.view.tables(1) == []


def test_a_packet_out_crosses_a_link_only_while_it_is_up(rig: Rig) -> None:
    rig.send(TO_CONTROLLER, switch=2)
    rig.send(of.packet_out(of.LLDP, output(2)))
    (packet_in,) = rig.heard()
    assert packet_in.startswith("2: PACKET_IN no-match table=0 in_port=1 [LLDP")
    rig.network.set_link(1, 2, False, 0.0)
    rig.heard()
    rig.send(of.packet_out(of.LLDP, output(2)))
    assert rig.heard() == []


def test_a_moved_host_announces_itself_and_no_port_changes(rig: Rig) -> None:
    rig.send(TO_CONTROLLER, switch=4)
    assert not rig.network.move_host("red1", 2, EDGE, 0.0)
    assert not rig.network.move_host("red1", 4, 3, 0.0)
    assert rig.network.move_host("red1", 4, SPARE, 0.0)
    assert rig.heard() == ["4: PACKET_IN no-match table=0 in_port=8 [ARP 10.0.0.1 > 10.0.0.1]"]


def test_a_host_on_a_port_that_was_not_there_adds_the_port(rig: Rig) -> None:
    rig.network.move_host("red1", 4, 20, 0.0)
    assert rig.heard() == ["4: PORT_STATUS port 20 added"]


@pytest.mark.parametrize(("wanted", "answered"), [("0a000001", True), ("0a000002", False)])
def test_a_host_answers_arp_for_its_own_address(rig: Rig, wanted: str, answered: bool) -> None:
    request = bytes.fromhex(f"0001 0800 0604 0001 0e0000000001 0a0000fe 000000000000 {wanted}")
    probe = of.ethernet(0x0806, request, to=0xFFFFFFFFFFFF)
    rig.send(TO_CONTROLLER, of.packet_out(probe, output(EDGE)))
    answer = "1: PACKET_IN no-match table=0 in_port=9 [ARP 10.0.0.1 > 10.0.0.254]"
    assert rig.heard() == [answer] * answered


def test_a_broadcast_storm_ends_after_every_port_has_seen_it(rig: Rig) -> None:
    for switch in TOPOLOGY.switches:
        rig.send(flow_mod(instructions=apply(output(of.FLOOD))), switch=switch)
    rig.network.host_send("red1", "red2", 0.0)
    assert rig.network.frames_received == {"red1": 2, "red2": 2, "blue3": 2}


def test_a_storm_through_the_controller_ends_with_a_warning(rig: Rig) -> None:
    for switch in TOPOLOGY.switches:
        rig.send(TO_CONTROLLER, switch=switch)
    rig.network.host_send("red1", "red2", 0.0)
    frame = rig.network.outbox[0][2][-60:]
    heard = []
    for _ in range(2 * MAX_PASSES):
        rig.network.outbox.clear()
        rig.send(of.packet_out(frame, output(2)))
        heard += rig.heard()
    assert len(heard) == MAX_PASSES
    assert list(rig.network.warnings) == [STORM_WARNING]


def test_a_late_port_is_added_when_a_host_first_moves_to_it() -> None:
    rig = Rig(replace(TOPOLOGY, spare_ports=(EdgePort(2, SPARE, late=True),)))
    assert SPARE not in rig.network.wiring.port_states(2)
    rig.network.move_host("red1", 2, SPARE, 0.0)
    assert rig.heard()[0].startswith(f"2: PORT_STATUS port {SPARE} add")


def test_flow_timeouts_follow_the_callers_clock() -> None:
    network = Network(TOPOLOGY, 1, LIMITS)
    network.connect(1, 0)
    network.receive(1, 0, of.HELLO, 5.0)
    network.receive(1, 0, flow_mod(hard_s=20), 5.0)
    assert network.next_expiry_s == 25.0
    network.expire(25.0)
    assert not network.switches[1].rules()


def test_a_storm_whose_headers_keep_changing_ends_too() -> None:
    topology = load_topology("mesh:40")
    rig = Rig(topology)
    storm = apply(of.DEC_TTL, output(of.FLOOD), output(of.CONTROLLER))
    for switch in topology.switches:
        rig.send(flow_mod(match(eth_type=IPV4), storm), switch=switch)
    rig.network.host_send(topology.hosts[0].name, topology.hosts[1].name, 0.0)
    assert 0 < len(rig.network.outbox) < MAX_STORM_COPIES / 10


def test_only_real_changes_are_counted(rig: Rig) -> None:
    routes = flow_mod(match(eth_dst=1), apply(output(2)))
    group = of.group_mod(1, of.GROUP_ALL, of.bucket(output(2)))
    rig.send(routes, group, of.role_request(of.MASTER, 1))
    assert rig.network.changes == 3
    rig.send(
        flow_mod(match(eth_dst=1), apply(output(2)), cookie=99),
        flow_mod(match(eth_dst=1), apply(output(2)), command=of.MODIFY),
        flow_mod(match(eth_dst=2), command=of.DELETE),
        of.group_mod(1, of.GROUP_ALL, of.bucket(output(2)), command=of.MODIFY),
        of.delete_group(2),
        of.role_request(of.MASTER, 2),
        of.packet_out(of.LLDP, output(2)),
        *of.REQUESTS,
    )
    rig.network.set_link(1, 2, False, 0.0)
    assert rig.network.changes == 3


def test_the_leading_replica_masters_the_most_switches(rig: Rig) -> None:
    leaders = [rig.network.leading_replica()]
    for switch, replica in ((1, 1), (2, 0), (3, 1), (3, 0)):
        rig.send(of.role_request(of.MASTER), switch=switch, replica=replica)
        leaders.append(rig.network.leading_replica())
    assert leaders == [None, 1, 0, 1, 0]


def test_traffic_postpones_an_idle_timeout_but_not_a_hard_one(rig: Rig) -> None:
    rig.send(flow_mod(idle_s=5, flags=of.SEND_FLOW_REMOVED), now_s=100.0)
    rig.send(flow_mod(idle_s=5, hard_s=6, flags=of.SEND_FLOW_REMOVED), switch=2, now_s=100.0)
    rig.network.host_send("red1", "red2", 104.0)
    rig.network.host_send("red2", "red1", 104.0)
    removals = []
    while (now_s := rig.network.next_expiry_s) < inf:
        rig.network.expire(now_s)
        removals += [(now_s, line) for line in rig.heard()]
    assert removals == [
        (106.0, "2: FLOW_REMOVED hard-timeout table=0 priority=10 match=any"),
        (109.0, "1: FLOW_REMOVED idle-timeout table=0 priority=10 match=any"),
    ]


def test_warnings_are_kept_once_each_and_bounded(rig: Rig) -> None:
    for switch in (1, 2):
        rig.send(of.meter_mod(0, 1), switch=switch)
    assert list(rig.network.warnings) == [
        "METER_MOD got METER_OUT_OF_BANDS: a meter has 1 to 8 bands"
    ]
    rig.send(*(of.multipart(part) for part in range(100, 1000)))
    assert len(rig.network.warnings) == MAX_WARNINGS


class PicklingProxy:
    def __init__(self, switch: Switch) -> None:
        self._switch = switch

    def __getattr__(self, name: str) -> Any:
        assert name in vars(Switch)

        def call(*arguments: object) -> object:
            result = getattr(self._switch, name)(*pickle.loads(pickle.dumps(arguments)))
            return pickle.loads(pickle.dumps(result))

        return call


def test_a_switch_works_behind_a_proxy_that_pickles_every_call(rig: Rig) -> None:
    def make_switch(number: int, ports: dict[int, bool], limits: Switches) -> Switch:
        return cast(Switch, PicklingProxy(Switch(number, ports, limits)))

    rig.network = Network(TOPOLOGY, 2, LIMITS, make_switch)
    rig.checker = Checker(rig.network, ["blackhole"], {})
    for switch in TOPOLOGY.switches:
        rig.connect(switch)
    rig.join_the_red_hosts()
    rig.network.host_send("red1", "red2", 0.0)
    assert rig.network.frames_received == {"red2": 1}
    assert rig.faults() == []
    rig.send(flow_mod(match(eth_dst=MACS["red2"]), command=of.DELETE))
    assert rig.faults() == [("blackhole", "no-entry", "switch 1")]


def test_a_meter_drops_real_frames_above_its_rate_and_no_imagined_ones(rig: Rig) -> None:
    rig.join_the_red_hosts()
    rig.send(of.meter_mod(0, 1, of.drop_band(10, 2), flags=of.PKTPS | of.BURST))
    rig.send(flow_mod(of.match(in_port=EDGE), of.meter(1) + apply(output(2)), priority=20))
    for now_s in (0.0, 0.0, 0.0, 0.05, 0.11):
        rig.network.host_send("red1", "red2", now_s)
    assert (rig.network.frames_received["red2"], rig.faults()) == (3, [])
    (statistics,) = rig.ask(of.multipart(9, of.EVERY_METER.to_bytes(4) + bytes(4)))
    assert unpack("!I8xIQQ8xQQ", statistics[16:]) == (1, 1, 5, 300, 2, 120)


def test_the_controllers_meter_limits_packet_ins(rig: Rig) -> None:
    rig.send(of.meter_mod(0, of.CONTROLLER_METER, of.drop_band(2), flags=of.PKTPS))
    rig.send(flow_mod(instructions=apply(output(of.CONTROLLER))))
    for _ in range(5):
        rig.network.host_send("red1", "red2", 0.0)
    assert len(rig.heard()) == 2
