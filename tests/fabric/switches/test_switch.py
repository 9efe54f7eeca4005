from struct import pack, unpack_from

import pytest

from tests.fabric import messages as of
from tests.fabric.messages import apply, bucket, flow_mod, group_mod, match, output
from tests.fabric.rig import EDGE, LIMITS, Rig
from winnow.fabric.frame import parse_frame
from winnow.fabric.openflow.describe import describe_message
from winnow.fabric.switches.groups import FAST_FAILOVER, MAX_CHAIN
from winnow.fabric.switches.switch import Switch

TO_CONTROLLER = flow_mod(instructions=apply(output(of.CONTROLLER)), priority=0)


@pytest.fixture
def rig() -> Rig:
    return Rig()


def answers(rig: Rig, message: bytes) -> list[str]:
    return [describe_message(reply) for reply in rig.ask(message)]


@pytest.mark.parametrize("request_bytes", of.REQUESTS, ids=describe_message)
def test_a_request_is_answered_with_its_xid(rig: Rig, request_bytes: bytes) -> None:
    (reply,) = rig.ask(request_bytes)
    assert unpack_from("!BBHI", reply) == (4, request_bytes[1] + 1, len(reply), of.XID)
    assert not rig.network.warnings


@pytest.mark.parametrize(
    ("hello", "agreed"),
    [
        ("0400000800000000", True),
        ("0600000800000000", True),
        ("0100000800000000", False),
        ("0600001000000000 0001000800000052", True),
        ("0600001000000000 0001000800000042", False),
    ],
)
def test_a_switch_reports_nothing_until_the_version_is_agreed(
    rig: Rig, hello: str, agreed: bool
) -> None:
    rig.network.connect(1, 0)
    assert answers(rig, bytes.fromhex(hello)) == ([] if agreed else ["ERROR HELLO_INCOMPATIBLE"])
    rig.network.set_link(1, 2, False, 0.0)
    assert ("1: PORT_STATUS port 2 down" in rig.heard()) == agreed


def test_a_new_master_silently_demotes_the_old_one(rig: Rig) -> None:
    rig.send(of.role_request(of.MASTER, 1))
    rig.heard()
    rig.send(of.role_request(of.MASTER, 2), replica=1)
    assert (rig.heard(), rig.network.master_of(1)) == ([], 1)
    assert answers(rig, of.role_request(of.NO_CHANGE)) == ["ROLE_REPLY slave generation=2"]


@pytest.mark.parametrize(
    ("first", "second", "stale"),
    [(5, 4, True), (5, 5, False), (2**64 - 2, 1, False), (1, 2**64 - 2, True)],
)
@pytest.mark.parametrize("role", [of.MASTER, of.SLAVE])
def test_generation_ids_compare_as_a_wrapping_counter(
    rig: Rig, role: int, first: int, second: int, stale: bool
) -> None:
    rig.send(of.role_request(of.MASTER, first), replica=1)
    (answer,) = answers(rig, of.role_request(role, second))
    assert (answer == "ERROR ROLE_STALE for ROLE_REQUEST") == stale
    assert rig.network.master_of(1) == (0 if role == of.MASTER and not stale else 1)


def test_becoming_equal_ignores_the_generation_id_and_gives_up_mastership(rig: Rig) -> None:
    rig.send(of.role_request(of.MASTER, 5))
    assert answers(rig, of.role_request(of.EQUAL, 1)) == ["ROLE_REPLY equal generation=5"]
    assert rig.network.master_of(1) is None


@pytest.mark.parametrize(
    "command",
    [
        flow_mod(),
        group_mod(1, of.GROUP_ALL),
        of.packet_out(of.LLDP, output(2)),
        of.port_mod(2, bytes(6), 1, 1),
        of.meter_mod(2, of.ANY),
        of.table_features(0, b"acl"),
    ],
    ids=describe_message,
)
def test_a_slave_may_change_nothing(rig: Rig, command: bytes) -> None:
    rig.send(of.role_request(of.SLAVE))
    changes = rig.network.changes
    (answer,) = answers(rig, command)
    assert answer.startswith("ERROR IS_SLAVE")
    assert (rig.network.changes, rig.network.warnings) == (changes, {})


def test_a_slave_hears_only_of_ports_until_it_asks_for_more(rig: Rig) -> None:
    def kinds_heard() -> list[str]:
        rig.heard(1)
        rig.send(TO_CONTROLLER, flow_mod(match(in_port=2), flags=of.SEND_FLOW_REMOVED))
        rig.network.host_send("red1", "red2", 0.0)
        rig.send(flow_mod(command=of.DELETE))
        rig.network.set_link(1, 2, (1, 2) in rig.network.wiring.down_links, 0.0)
        return [line.split()[1] for line in rig.heard(1) if line.startswith("1:")]

    assert kinds_heard() == ["PACKET_IN", "FLOW_REMOVED", "PORT_STATUS"]
    rig.send(of.role_request(of.SLAVE), replica=1)
    assert kinds_heard() == ["PORT_STATUS"]
    rig.send(of.set_async(0, 0b1, 0, 0, 0, 0b100), replica=1)
    assert kinds_heard() == ["PACKET_IN", "FLOW_REMOVED"]


def test_a_packet_in_carries_the_table_cookie_metadata_and_rewritten_frame(rig: Rig) -> None:
    tag = apply(of.PUSH_VLAN, of.set_field("vlan_vid", 0x1064))
    rig.send(
        flow_mod(instructions=tag + of.write_metadata(5, 7) + of.goto(3)),
        flow_mod(instructions=apply(output(of.CONTROLLER)), table=3, cookie=0xC0FFEE),
    )
    (packet_in,) = rig.ask(of.packet_out(of.LLDP, output(of.TABLE), in_port=2))
    start = pack("!IHBBQ", of.NO_BUFFER, len(of.LLDP) + 4, 1, 3, 0xC0FFEE)
    assert packet_in[8:] == start + match(in_port=2, metadata=5) + bytes(2) + of.tagged(
        of.LLDP, 100
    )


def test_a_table_miss_drops_the_frame_and_its_action_set(rig: Rig) -> None:
    rig.send(flow_mod(instructions=of.write(output(of.CONTROLLER)) + of.goto(1)))
    assert not rig.view.follow("red1", "red2").to_controller
    rig.send(flow_mod(table=1))
    assert rig.view.follow("red1", "red2").to_controller


def test_a_pushed_tag_starts_as_a_copy_of_the_one_beneath() -> None:
    once = of.tagged(of.LLDP, 0xA064)
    twice = parse_frame(once).with_tag_pushed(0x8100)
    assert twice.to_bytes() == of.tagged(once, 0xA064)
    assert twice.with_tag_popped() == parse_frame(once)


def test_a_full_table_refuses_new_entries_but_takes_replacements(rig: Rig) -> None:
    rig.send(*(flow_mod(match(eth_dst=number)) for number in range(LIMITS.table_size)))
    assert answers(rig, flow_mod()) == ["ERROR FLOW_TABLE_FULL for FLOW_MOD"]
    assert answers(rig, flow_mod(match(eth_dst=1), apply(output(2)))) == []
    assert answers(rig, flow_mod(table=1)) == []


def test_a_long_reply_comes_in_parts_that_lose_nothing(rig: Rig) -> None:
    rig.send(*(flow_mod(match(eth_dst=number)) for number in range(LIMITS.table_size)))
    first, last = rig.ask(of.flow_statistics())
    assert [describe_message(first), describe_message(last)] == [
        "MULTIPART_REPLY FLOW (more follows)",
        "MULTIPART_REPLY FLOW",
    ]
    assert len(first) + len(last) - 32 == 64 * LIMITS.table_size


def test_real_frames_are_counted_and_imagined_ones_are_not(rig: Rig) -> None:
    rig.join_the_red_hosts()
    assert rig.faults() == []
    rig.network.host_send("red1", "red2", 0.0)
    rig.join_the_red_hosts()  # a replaced entry keeps its counts
    (aggregate,) = rig.ask(of.flow_statistics(aggregate=True))
    assert unpack_from("!QQI", aggregate, 16) == (1, 60, 2)
    (port,) = rig.ask(of.multipart(4, pack("!I4x", 2)))
    assert unpack_from("!I4xQQQQ", port, 16) == (2, 0, 1, 0, 60)
    (tables,) = rig.ask(of.multipart(3))
    assert unpack_from("!B3xIQQ", tables, 16) == (0, 2, 1, 1)


def test_table_features_in_several_parts_get_one_answer(rig: Rig) -> None:
    assert rig.ask(of.table_features(0, b"port_acl", more=True)) == []
    (reply,) = rig.ask(of.table_features(1, b"eth_src"))
    assert b"port_acl" in reply
    assert b"eth_src" in reply


def test_a_disabled_port_is_reported_and_passes_nothing(rig: Rig) -> None:
    rig.join_the_red_hosts()
    assert rig.faults() == []
    address = rig.ask(of.multipart(13))[0][24:30]  # of the first port, which leads to switch 2
    assert answers(rig, of.port_mod(2, address, 1, 1)) == ["PORT_STATUS port 2 down"]
    assert rig.faults() == [("blackhole", "disabled-port", "switch 1")]
    rig.send(of.port_mod(2, address, 0, 1))
    assert rig.faults() == []


def test_a_select_group_spreads_flows_by_weight_over_live_buckets() -> None:
    switch = Switch(1, {1: True, 2: True, 3: False, EDGE: True}, LIMITS)
    switch.connect(0)
    buckets = [bucket(output(port), weight=port**2, port=port) for port in (1, 2, 3)]
    switch.receive(0, group_mod(1, of.GROUP_SELECT, *buckets), 0.0)
    switch.receive(0, flow_mod(instructions=apply(of.group(1))), 0.0)
    frames = [parse_frame(of.ethernet(0x88B5, b"", sender=number)) for number in range(1000)]
    ports = [switch.probe(EDGE, frame).exits[0][0] for frame in frames]
    assert ports == [switch.take_frame(EDGE, frame, 0.0).frames[0][0] for frame in frames]
    assert set(ports) == {1, 2}
    assert 150 < ports.count(1) < 250


def test_groups_may_chain_but_not_loop_or_dangle(rig: Rig) -> None:
    rig.send(group_mod(1, of.GROUP_ALL), group_mod(2, of.GROUP_ALL, bucket(of.group(1))))
    closing = group_mod(1, of.GROUP_ALL, bucket(of.group(2)), command=of.MODIFY)
    assert answers(rig, closing) == ["ERROR GROUP_LOOP for GROUP_MOD"]
    assert answers(rig, of.delete_group(1)) == ["ERROR GROUP_CHAINED for GROUP_MOD"]
    assert answers(rig, of.delete_group(of.EVERY_GROUP)) == []


@pytest.mark.parametrize("length", [MAX_CHAIN - 1, 2000])
def test_groups_that_double_a_frame_again_and_again_are_cut_off(rig: Rig, length: int) -> None:
    rig.send(group_mod(0, of.GROUP_ALL, bucket(output(EDGE))))
    for number in range(1, length):
        twice = [bucket(of.group(number - 1))] * 2
        rig.send(group_mod(number, of.GROUP_ALL, *twice))
    rig.join_the_red_hosts()
    rig.route("red2", 1, of.group(length - 1))
    assert rig.faults() == [("blackhole", "switch-limit", "switch 1")]


@pytest.mark.parametrize(
    ("message", "error"),
    [
        (of.message(4, bytes(8)), "BAD_EXPERIMENTER"),
        (of.message(10, bytes(30)), "BAD_TYPE"),
        (b"\x01" + of.BARRIER[1:], "BAD_VERSION"),
        (of.message(9, pack("!HH", 2, 0)), "CONFIG_BAD_FLAGS"),
        (of.meter_mod(0, 1, pack("!HHIIB3x", 2, 16, 1, 1, 1)), "METER_BAD_BAND"),
        (flow_mod(instructions=of.meter(1)), "METER_INVALID"),
        (flow_mod(instructions=apply(output(of.NORMAL))), "ACTION_BAD_OUT_PORT"),
        (flow_mod(instructions=apply(output(of.TABLE))), "ACTION_BAD_OUT_PORT"),
        (flow_mod(instructions=apply(pack("!HHH2x", 19, 8, 0x8847))), "ACTION_BAD_TYPE"),
        (flow_mod(instructions=apply(of.set_field("in_port", 1))), "ACTION_BAD_SET_TYPE"),
        (flow_mod(table=LIMITS.tables), "FLOW_BAD_TABLE_ID"),
        (of.packet_out(b"short", output(2)), "BAD_PACKET"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_what_is_unsupported_gets_an_error_and_a_warning(
    rig: Rig, message: bytes, error: str
) -> None:
    (reply,) = rig.ask(message)
    assert describe_message(reply).startswith(f"ERROR {error} ")
    assert (reply[4:8], reply[12:]) == (message[4:8], message)
    (warning,) = rig.network.warnings
    assert error in warning


def test_an_error_from_the_controller_is_a_warning_and_is_never_answered(rig: Rig) -> None:
    assert rig.ask(of.message(1, bytes(4))) + rig.ask(of.message(1)) == []
    assert len(rig.network.warnings) == 2


@pytest.mark.parametrize(
    ("message", "error"),
    [
        (flow_mod(instructions=apply(of.set_field("vlan_vid", 5))), "ACTION_BAD_SET_ARGUMENT"),
        (flow_mod(match(ip_proto=6, eth_type=0x800)), "MATCH_BAD_PREREQ"),
        (group_mod(1, of.GROUP_ALL, bucket(output(1), weight=1)), "GROUP_INVALID"),
    ],
    ids=["a VLAN id with no bit", "a late prerequisite", "a weight with no use"],
)
def test_what_open_vswitch_refuses_is_refused(rig: Rig, message: bytes, error: str) -> None:
    assert [each.split()[1] for each in answers(rig, message)] == [error]


@pytest.mark.parametrize(("kind", "port"), [(of.GROUP_SELECT, of.ANY), (FAST_FAILOVER, 0)])
def test_no_frame_takes_a_bucket_of_no_weight_or_one_that_watches_port_0(
    kind: int, port: int
) -> None:
    switch = Switch(1, {1: True, EDGE: True}, LIMITS)
    switch.connect(0)
    switch.receive(0, group_mod(1, kind, bucket(output(1), port=port)), 0.0)
    switch.receive(0, flow_mod(instructions=apply(of.group(1))), 0.0)
    assert not switch.probe(EDGE, parse_frame(of.ethernet(0x88B5, b""))).exits
