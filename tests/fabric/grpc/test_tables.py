"""The pipeline's configuration, Write and Read, and what the entries do with frames."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fabric.grpc.client import (
    DEVICE,
    L2,
    Fields,
    P4Client,
    acl,
    action,
    codes,
    heard,
    ipv4,
    l2,
    update,
)
from winnow.fabric.by_protocol import describe_message
from winnow.fabric.frame import gratuitous_arp, ipv4_frame
from winnow.fabric.grpc.status import Code
from winnow.fabric.openflow.fields import ETH_DST, ETH_SRC, IP_TTL
from winnow.protocols.grpc_calls import P4RUNTIME, CallMessage, decode
from winnow.protocols.grpc_definitions import p4
from winnow.protocols.southbound import SOUTHBOUND

TO_MAC_2 = ipv4_frame((1).to_bytes(6), bytes((10, 0, 0, 1)), (2).to_bytes(6), bytes((10, 0, 0, 2)))
ARP = gratuitous_arp((1).to_bytes(6), bytes((10, 0, 0, 1)))
TEN = bytes((10, 0, 0, 0))
IN_PORT_FIELD, ETH_TYPE_FIELD = 1, 4


def ports_taken(client: P4Client, in_port: int = 1) -> list[int]:
    return [port for port, _ in client.switch.probe(in_port, TO_MAC_2).exits]


@pytest.mark.parametrize(
    ("how", "ports"),
    [
        ("VERIFY", [2]),
        ("VERIFY_AND_SAVE", [2]),
        ("RECONCILE_AND_COMMIT", [2]),
        ("VERIFY_AND_COMMIT", []),
    ],
)
def test_only_a_plain_commit_clears_the_tables(how: str, ports: list[int]) -> None:
    client = P4Client().ready()
    client.insert(l2(2, "forward", 2))
    assert codes(client.set_pipeline(how)) == [Code.OK]
    assert ports_taken(client) == ports


def test_writes_to_a_saved_pipeline_take_effect_at_its_commit() -> None:
    client = P4Client().ready()
    assert codes(client.set_pipeline("COMMIT")) == [Code.NOT_FOUND]
    client.set_pipeline("VERIFY_AND_SAVE")
    client.insert(l2(2, "forward", 3))
    assert ports_taken(client) == []
    client.set_pipeline("COMMIT")
    assert ports_taken(client) == [3]


@pytest.mark.parametrize("is_preloaded", [False, True])
def test_a_switch_boots_with_the_pipeline_only_if_it_is_preloaded(is_preloaded: bool) -> None:
    client = P4Client(is_preloaded=is_preloaded)
    ((_, reply),) = client.call("/GetForwardingPipelineConfig", device_id=DEVICE).messages
    response = p4.GetForwardingPipelineConfigResponse.FromString(decode(reply).body)
    assert response.HasField("config") == is_preloaded
    client.arbitrate(0, 1)
    assert ("`preloaded`" in client.insert(l2(2, "drop")).warning) != is_preloaded


def test_a_batch_goes_on_past_an_error_and_reports_each_update() -> None:
    client = P4Client(table_size=2).ready()
    inserts = (update("INSERT", l2(mac, "forward", 2)) for mac in (1, 1, 2, 3))
    effects = client.write(*inserts, update("MODIFY", l2(4, "drop")), update("DELETE", l2(1)))
    assert [code.name for code in codes(effects)] == [
        "UNKNOWN", "OK", "ALREADY_EXISTS", "OK", "RESOURCE_EXHAUSTED", "NOT_FOUND", "OK",
    ]  # fmt: skip
    assert (len(client.read()), ports_taken(client), effects.changed) == (1, [2], True)


@pytest.mark.parametrize("atomicity", ["ROLLBACK_ON_ERROR", "DATAPLANE_ATOMIC"])
def test_an_atomic_batch_that_fails_changes_nothing(atomicity: str) -> None:
    client = P4Client().ready()
    client.insert(l2(2, "forward", 2))
    batch = update("DELETE", l2(2)), update("INSERT", l2(5, "drop")), update("DELETE", l2(6))
    effects = client.write(*batch, atomicity=atomicity)
    assert codes(effects) == [Code.UNKNOWN, Code.ABORTED, Code.ABORTED, Code.NOT_FOUND]
    assert (len(client.read()), ports_taken(client), effects.changed) == (1, [2], False)


@pytest.mark.parametrize(
    ("entry", "code"),
    [
        (l2(1, "drop") | {"table_id": 5}, Code.NOT_FOUND),
        (l2(1, "drop") | {"priority": 1}, Code.INVALID_ARGUMENT),
        (l2(1, "drop") | {"match": []}, Code.INVALID_ARGUMENT),
        (l2(1, "drop") | {"match": l2(1)["match"] * 2}, Code.INVALID_ARGUMENT),
        (l2(1, "drop") | {"idle_timeout_ns": 5}, Code.INVALID_ARGUMENT),
        (l2(1), Code.INVALID_ARGUMENT),
        (l2(1, "forward"), Code.INVALID_ARGUMENT),
        (l2(1, "forward", 2**32), Code.OUT_OF_RANGE),
        (ipv4(TEN, 8, "drop") | {"table_id": L2}, Code.INVALID_ARGUMENT),
        (ipv4(TEN, 2, "drop"), Code.INVALID_ARGUMENT),
        (ipv4(TEN, 33, "drop"), Code.INVALID_ARGUMENT),
        (ipv4(b"", 8, "drop"), Code.OUT_OF_RANGE),
        (acl(0, IN_PORT_FIELD, b"\1", b"\1", "drop"), Code.INVALID_ARGUMENT),
        (acl(1, IN_PORT_FIELD, b"\0", b"\0", "drop"), Code.INVALID_ARGUMENT),
        ({"table_id": L2, "is_default_action": True}, Code.INVALID_ARGUMENT),
    ],
)
def test_a_malformed_entry_is_refused_with_a_warning(entry: Fields, code: Code) -> None:
    effects = P4Client().ready().insert(entry)
    assert (codes(effects), effects.changed) == ([Code.UNKNOWN, code], False)
    assert code.name in effects.warning


def test_a_read_returns_what_was_written_in_its_shortest_bytes() -> None:
    client = P4Client().ready()
    client.insert(l2(2, "forward", 3) | {"metadata": b"mine"}, l2(4, "drop"), ipv4(TEN, 8, "drop"))
    assert [len(client.read()), len(client.read(table_id=L2)), len(client.read(**l2(9)))] == [
        3,
        2,
        0,
    ]
    (entry,) = client.read(**l2(2))
    values = entry.match[0].exact.value, entry.action.action.params[0].value, entry.metadata
    assert values == (b"\2", b"\3", b"mine")


def test_a_long_read_comes_in_parts() -> None:
    client = P4Client().ready()
    client.insert(*(l2(mac, "drop") for mac in range(2500)))
    effects = client.call("/Read", device_id=DEVICE, entities=[{"table_entry": {}}])
    assert heard(effects) == [(0, "READ_REPLY part"), (0, "READ_REPLY")]
    assert len(client.read()) == 2500


def test_a_default_entry_can_be_changed_and_reset() -> None:
    client, default = P4Client().ready(), {"table_id": L2, "is_default_action": True}
    assert client.write(update("MODIFY", default | {"action": action("forward", 3)})).edited_rules
    assert (ports_taken(client), client.read(), len(client.read(**default))) == ([3], [], 1)
    client.write(update("MODIFY", default))
    assert client.switch.probe(1, TO_MAC_2).dropped == "no-entry"


def test_acl_goes_before_the_longest_prefix_and_that_before_l2() -> None:
    client = P4Client().ready()
    for entry, port in (
        (l2(2, "forward", 2), 2),
        (ipv4(TEN, 24, "forward", 3), 3),
        (ipv4(TEN, 8, "forward", 4), 3),
        (acl(1, IN_PORT_FIELD, b"\1", b"\xff", "forward", 5), 5),
        (acl(2, ETH_TYPE_FIELD, b"\x08\0", b"\xff\xff", "NoAction"), 3),
    ):
        client.insert(entry)
        assert ports_taken(client) == [port]
    assert ports_taken(client, in_port=3) == [3]


def test_a_route_rewrites_the_addresses_and_counts_the_ttl_down() -> None:
    client = P4Client().ready()
    client.insert(ipv4(TEN, 8, "route", 2, 0xA, 0xB) | {"match": []})
    ((_, frame),) = client.switch.probe(1, TO_MAC_2.with_field(IP_TTL, 2)).exits
    assert [each.read(frame.headers) for each in (ETH_SRC, ETH_DST, IP_TTL)] == [0xA, 0xB, 1]
    assert client.switch.probe(1, frame).dropped == "ttl-expired"
    assert client.switch.probe(1, ARP).dropped == "no-entry"


def test_a_copy_goes_to_the_primary_and_a_group_skips_the_ingress_and_dead_ports() -> None:
    client = P4Client().ready()
    client.arbitrate(1, 0)
    replicas = [{"egress_port": 1}, {"port": b"\2"}, {"port": b"\3"}]
    copy = acl(1, ETH_TYPE_FIELD, b"\x08\x06", b"\xff\xff", "copy_to_cpu")
    client.insert(
        {"multicast_group_id": 4, "replicas": replicas}, l2(2**48 - 1, "multicast", 4), copy
    )
    client.switch.set_port(3, False)
    effects = client.switch.take_frame(1, ARP, 0.0)
    assert (heard(effects), effects.frames) == ([(0, "PACKET_IN arp")], [(2, ARP)])
    assert (
        describe_message(effects.messages[0][1])
        == "PACKET_IN ingress_port=1 [ARP 10.0.0.1 > 10.0.0.1]"
    )


def test_a_write_is_told_in_the_words_of_the_entry_that_it_makes() -> None:
    client = P4Client().ready()
    client.write(update("INSERT", l2(2, "forward", 3)), update("DELETE", l2(9)))
    assert describe_message(client.latest) == (
        f"WRITE_REQUEST insert {client.switch.probe(1, TO_MAC_2).rule}; "
        "delete table=l2 match=eth_dst=00:00:00:00:00:09; election_id=1"
    )


def test_only_a_write_of_one_entry_is_known_by_that_entrys_bytes() -> None:
    client = P4Client().ready()
    client.insert(l2(1, "drop"), l2(2, "drop"))
    assert SOUTHBOUND.entry_of(batch := client.latest) is None
    client.insert(l2(3, "drop"))
    entry = SOUTHBOUND.entry_of(client.latest)
    assert entry and entry.match in client.latest and entry.match not in batch


@settings(max_examples=500, deadline=None, derandomize=True)
@given(st.sampled_from(sorted(P4RUNTIME.classes)), st.integers(0, 80), st.binary(max_size=3))
def test_damaged_bytes_get_an_answer_and_a_description(name: str, at: int, damage: bytes) -> None:
    client = P4Client().ready()
    client.insert(acl(1, IN_PORT_FIELD, b"\1", b"\xff", "route", 1, 2, 3))
    body = decode(client.latest).body
    for number, kind in enumerate((name, "WRITE_REQUEST"), 100):
        message = CallMessage(kind, number, body[:at] + damage + body[at + len(damage) :]).encode()
        assert client.switch.receive(0, message, 0.0).messages
        assert describe_message(message).startswith(kind)
