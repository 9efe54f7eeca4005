"""What the target maps of a pipeline is judged. The rest is stored, and leaves no verdict."""

from typing import Any

import pytest
from msgspec.structs import replace

from tests.fabric.grpc.client import (
    ACTION_IDS,
    L2,
    SPEC,
    STREAM,
    Fields,
    P4Client,
    acl,
    action,
    codes,
    heard,
    l2,
    numbered,
    preamble,
    update,
)
from tests.fabric.grpc.test_tables import ARP, TO_MAC_2, ports_taken
from winnow.fabric.device import Effects
from winnow.fabric.grpc.status import Code
from winnow.trace.flaws import FlawError
from winnow.trace.targets.devices import P4RuntimeSpec, check_mapping

EXTRA, COLOR_FIELD = 104, 3
IN_THE_EXTRA = l2(1, "drop") | {"table_id": EXTRA}


def with_an_extra_table(client: P4Client, default: str = "NoAction") -> P4Client:
    table = client.p4info.tables.add()
    table.CopyFrom(client.p4info.tables[2])
    table.preamble.id, table.preamble.name, table.preamble.alias = EXTRA, "Egress.extra", "extra"
    table.initial_default_action.action_id = ACTION_IDS[default]
    return client


def change(client: P4Client, verb: str, kind: str, **fields: object) -> Effects:
    return client.write({"type": verb, "entity": {kind: fields}})


def test_an_entry_of_an_unmapped_table_is_read_back_and_ends_the_verdicts() -> None:
    client = with_an_extra_table(P4Client())
    client.arbitrate(0, 1)
    assert not client.set_pipeline().is_unfaithful
    effects = client.insert(IN_THE_EXTRA)
    assert effects.is_unfaithful and 'nothing maps the table "extra"' in effects.warning
    assert (codes(effects), len(client.read(table_id=EXTRA))) == ([Code.OK], 1)


@pytest.mark.parametrize("is_unrelated", [True, False])
def test_an_unmapped_table_keeps_the_verdicts_if_it_is_unrelated_or_forwarding_is_not_judged(
    is_unrelated: bool,
) -> None:
    spec = replace(SPEC, unrelated=("Egress.extra",)) if is_unrelated else SPEC
    client = with_an_extra_table(P4Client(spec=spec, is_judged=is_unrelated), "drop")
    client.arbitrate(0, 1)
    entry = l2(1, "NoAction" if is_unrelated else "drop") | {"table_id": EXTRA}
    effects = client.set_pipeline(), client.insert(entry)
    assert [(each.is_unfaithful, codes(each)) for each in effects] == [(False, [Code.OK])] * 2


def test_a_table_that_drops_frames_cannot_be_called_unrelated() -> None:
    client = with_an_extra_table(P4Client(spec=replace(SPEC, unrelated=("extra",)))).ready()
    effects = client.insert(IN_THE_EXTRA)
    assert effects.is_unfaithful and "is `unrelated`, and yet" in effects.warning


@pytest.mark.parametrize(
    ("tables", "on_miss", "is_doubted"),
    [(("acl", "l2"), (), False), (("l2", "acl"), (), True), (("l2", "acl"), ("acl",), False)],
)
def test_an_acl_that_is_listed_after_a_table_that_it_may_overrule_leaves_no_verdict(
    tables: tuple[str, ...], on_miss: tuple[str, ...], is_doubted: bool
) -> None:
    client = P4Client(spec=replace(SPEC, tables=("ipv4", *tables), on_miss=on_miss)).ready()
    assert not client.insert(acl(1, 1, b"\1", b"\1", "drop")).is_unfaithful
    effects = client.insert(l2(2, "forward", 2))
    assert (effects.is_unfaithful, '"acl" may overrule "l2"' in effects.warning) == (
        is_doubted,
    ) * 2


def test_a_filter_that_is_listed_last_and_drops_by_default_leaves_no_verdict() -> None:
    spec = replace(SPEC, tables=(*SPEC.tables, "extra"))
    client = with_an_extra_table(P4Client(spec=spec), "drop")
    del (allowed := client.p4info.tables[3].action_refs)[:]
    allowed.add(id=ACTION_IDS["drop"])
    assert '"extra" may overrule "l2"' in client.ready().insert(l2(2, "forward", 2)).warning


@pytest.mark.parametrize(
    ("client", "words"),
    [
        (with_an_extra_table(P4Client(), "drop"), 'nothing maps the table "extra"'),
        (P4Client(spec=replace(SPEC, defaults={})), 'the default action of "acl"'),
        (P4Client(spec=replace(SPEC, tables=("nat",))), 'it has no table "nat"'),
        (P4Client(spec=replace(SPEC, actions={"drop": "forward port"})), 'parameter "port"'),
        (P4Client(spec=replace(SPEC, fields={"color": "eth_src"})), "has 8 bits"),
    ],
)
def test_a_pipeline_that_may_forward_otherwise_leaves_no_verdict(
    client: P4Client, words: str
) -> None:
    client.arbitrate(0, 1)
    effects = client.set_pipeline()
    assert effects.is_unfaithful and words in effects.warning


@pytest.mark.parametrize(
    ("entry", "words"),
    [
        (l2(2, "punt"), 'action "punt"'),
        (acl(1, COLOR_FIELD, b"\1", b"\1", "drop"), 'field "color"'),
    ],
)
def test_an_unmapped_action_or_field_costs_the_verdict_even_in_a_batch_that_fails(
    entry: Fields, words: str
) -> None:
    client = P4Client(spec=replace(SPEC, actions={"drop": "drop"})).ready()
    effects = client.insert(entry, l2(3))
    assert effects.is_unfaithful and words in effects.warning
    assert len(client.read()) == 1


def test_one_table_can_set_metadata_that_the_next_matches() -> None:
    actions = SPEC.actions | {"multicast": "set color group"}
    client = P4Client(spec=replace(SPEC, tables=("l2", "ipv4", "acl"), actions=actions)).ready()
    assert not client.insert(acl(1, COLOR_FIELD, b"\5", b"\xff", "forward", 3)).is_unfaithful
    client.insert(l2(2, "multicast", 4))
    assert ports_taken(client) == []
    client.write(update("MODIFY", l2(2, "multicast", 5)))
    assert ports_taken(client) == [3]


def test_arp_can_be_flooded_outside_the_tables_and_reach_the_controller_by_its_port() -> None:
    client = P4Client(spec=replace(SPEC, first={"arp": "multicast 1"}, cpu_port=255)).ready()
    client.insert({"multicast_group_id": 1, "replicas": [{"egress_port": it} for it in (2, 255)]})
    effects = client.switch.take_frame(1, ARP, 0.0)
    assert (heard(effects), effects.frames) == ([(0, "PACKET_IN arp")], [(2, ARP)])
    assert client.switch.probe(1, TO_MAC_2).dropped == "no-entry"


def test_a_flood_takes_every_live_port_but_the_ingress() -> None:
    client = P4Client(spec=replace(SPEC, actions=SPEC.actions | {"punt": "flood"})).ready()
    client.insert(l2(2, "punt"))
    client.switch.set_port(4, False)
    assert ports_taken(client) == [2, 3]


def test_a_packet_out_that_uses_an_unmapped_field_leaves_no_verdict() -> None:
    client = P4Client()
    client.p4info.controller_packet_metadata[1].metadata.add(id=2, name="resubmit", bitwidth=1)
    client.ready()
    for value in (0, 1):
        metadata = [{"metadata_id": 1, "value": b"\2"}, {"metadata_id": 2, "value": bytes([value])}]
        packet = {"payload": bytes(60), "metadata": metadata}
        assert client.call("/StreamChannel", 0, STREAM, packet=packet).is_unfaithful == value


def test_counters_and_meters_are_stored_and_only_a_meter_could_matter() -> None:
    client = P4Client()
    client.p4info.counters.add(preamble=preamble(301, "hits"), size=3)
    client.p4info.meters.add(preamble=preamble(302, "limit"), size=2)
    client.p4info.direct_counters.add(preamble=preamble(303, "bytes"), direct_table_id=L2)
    client.ready().insert(l2(2, "drop"))
    cell = {"counter_id": 301, "index": {"index": 1}, "data": {"packet_count": 9}}
    assert not change(client, "MODIFY", "counter_entry", **cell).is_unfaithful
    assert [each.data.packet_count for each in client.read("counter_entry")] == [0, 9, 0]
    assert codes(change(client, "INSERT", "counter_entry", **cell))[1] is Code.INVALID_ARGUMENT
    change(client, "MODIFY", "direct_counter_entry", table_entry=l2(2), data={"byte_count": 7})
    assert client.read("direct_counter_entry")[0].data.byte_count == 7
    assert not client.read()[0].HasField("counter_data")
    assert change(client, "MODIFY", "meter_entry", meter_id=302, config={"cir": 5}).is_unfaithful
    assert [each.config.cir for each in client.read("meter_entry", meter_id=302)] == [5, 5]


def with_a_profile(spec: P4RuntimeSpec = SPEC) -> P4Client:
    client = P4Client(spec=spec)
    client.p4info.action_profiles.add(preamble=preamble(301, "ecmp"), table_ids=[L2])
    client.p4info.tables[2].implementation_id = 301
    return client.ready()


def all_ways(client: P4Client) -> list[list[int]]:
    first = client.switch.probe(1, TO_MAC_2)
    return sorted([port for port, _ in way.exits] for way in (first, *first.other_ways))


def test_each_live_member_of_a_group_is_a_way_as_it_is_now() -> None:
    client = with_a_profile()

    def member(verb: str, number: int, *what: Any) -> None:
        fields = {"action_profile_id": 301, "member_id": number, **action(*what)}
        assert change(client, verb, "action_profile_member", **fields).edited_otherwise

    for port in (2, 3):
        member("INSERT", port, "forward", port)
    members = [{"member_id": 2, "weight": 1}, {"member_id": 3, "weight": 1, "watch_port": b"\3"}]
    change(
        client, "INSERT", "action_profile_group", action_profile_id=301, group_id=7, members=members
    )
    assert not client.insert(l2(2) | {"action": {"action_profile_group_id": 7}}).is_unfaithful
    assert all_ways(client) == [[2], [3]]
    member("MODIFY", 2, "drop")
    assert all_ways(client) == [[], [3]]
    client.switch.set_port(3, False)
    assert all_ways(client) == [[]]


@pytest.mark.parametrize("is_mapped", [True, False])
def test_an_entrys_own_set_of_actions_is_judged_if_all_are_mapped(is_mapped: bool) -> None:
    client = with_a_profile(SPEC if is_mapped else replace(SPEC, actions={"drop": "drop"}))
    actions = [{**action("forward", port), "weight": 1} for port in (2, 4)]
    own_set = {"action_profile_action_set": {"action_profile_actions": actions}}
    assert client.insert(l2(2) | {"action": own_set}).is_unfaithful != is_mapped
    assert not is_mapped or all_ways(client) == [[2], [4]]


def test_a_member_whose_action_is_not_mapped_ends_the_verdicts() -> None:
    client = with_a_profile(replace(SPEC, actions={"drop": "drop"}))
    member = {"action_profile_id": 301, "member_id": 1, **action("forward", 2)}
    assert change(client, "INSERT", "action_profile_member", **member).is_unfaithful


def test_a_member_of_an_action_profile_must_exist_and_stays_while_it_is_used() -> None:
    client = with_a_profile()
    entry = l2(2) | {"action": {"action_profile_member_id": 1}}
    member = {"action_profile_id": 301, "member_id": 1, **action("forward", 2)}
    assert codes(client.insert(entry))[1] is Code.NOT_FOUND
    change(client, "INSERT", "action_profile_member", **member)
    assert not client.insert(entry).is_unfaithful and ports_taken(client) == [2]
    deletion = change(client, "DELETE", "action_profile_member", **member)
    assert codes(deletion)[1] is Code.FAILED_PRECONDITION
    client.write(update("DELETE", entry))
    change(client, "DELETE", "action_profile_member", **member)
    assert client.read("action_profile_member") == []


def test_entries_that_differ_only_in_a_range_or_a_string_are_kept_apart() -> None:
    client = with_an_extra_table(P4Client())
    (table := client.p4info.tables[3]).ClearField("match_fields")
    table.match_fields.add(**numbered({"length": 16}, match_type="RANGE")[0])
    table.match_fields.add(id=2, name="vrf", match_type="EXACT")
    client.ready()
    for high, vrf in ((b"\5", b"\0red"), (b"\6", b"\0red"), (b"\6", b"red")):
        match = [
            {"field_id": 1, "range": {"low": b"\1", "high": high}},
            {"field_id": 2, "exact": {"value": vrf}},
        ]
        assert codes(client.insert(IN_THE_EXTRA | {"match": match, "priority": 1})) == [Code.OK]
    assert [each.match[1].exact.value for each in client.read()] == [b"\0red", b"\0red", b"red"]


@pytest.mark.parametrize(
    ("spec", "words"),
    [
        (P4RuntimeSpec(actions={"a": "foward port"}), "forward"),
        (P4RuntimeSpec(actions={"a": "forward"}), "takes 1 operands"),
        (P4RuntimeSpec(actions={"a": "drop, flood"}), "only one of"),
        (P4RuntimeSpec(fields={"a": "vlan"}), "no header"),
        (P4RuntimeSpec(first={"arp": "forward port"}), "only a number"),
        (P4RuntimeSpec(tables=("a",), unrelated=("a",)), "twice"),
        (P4RuntimeSpec(preloaded="/etc/p4info"), "none of the target's files"),
    ],
)
def test_a_wrong_mapping_is_refused_with_advice(spec: P4RuntimeSpec, words: str) -> None:
    with pytest.raises(FlawError, match=words):
        check_mapping(spec)
