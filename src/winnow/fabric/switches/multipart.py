"""Answers a controller's multipart requests, which ask a switch for descriptions and statistics.

Each kind of request has a function here, with the name that the specification gives it. The
function takes the request's body, and yields the records of the reply.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from struct import Struct as Layout
from struct import pack

from winnow.fabric.openflow import wire
from winnow.fabric.openflow.actions import ACTION_TYPES, GOTO_TABLE, INSTRUCTION_TYPES
from winnow.fabric.openflow.fields import FIELD_BY_NUMBER
from winnow.fabric.openflow.match import read_match
from winnow.fabric.openflow.wire import ONE_NUMBER, TYPE_AND_LENGTH, Error, RefusalError
from winnow.fabric.switches import meters
from winnow.fabric.switches.channels import ControllerConnection
from winnow.fabric.switches.datapath import Datapath
from winnow.fabric.switches.groups import MAX_GROUPS
from winnow.fabric.switches.tables import FlowEntry, Selection

MULTIPART = Layout("!HH4x")
MORE = 1  # a flag: another message of the same request or reply follows

_MAX_RECORDS_BYTES = wire.MAX_BODY_BYTES - MULTIPART.size
_FLOW_REQUEST = Layout("!B3xII4xQQ")
_FLOW_STATS = Layout("!HBx8sHHHH4xQQQ")
_TABLE_FEATURES = Layout("!HB5x32sQQII")


def answer_multipart(switch: Datapath, channel: ControllerConnection, body: bytes) -> list[bytes]:
    """Returns the body of each reply. Records that do not fit in one message go in the next."""
    part, flags = MULTIPART.unpack_from(body)
    request = body[MULTIPART.size :]
    if part not in PARTS:
        error = Error.BAD_EXPERIMENTER if part == wire.EXPERIMENTER else Error.BAD_MULTIPART
        raise RefusalError(error, f"multipart type {part} is not supported")
    if request and PARTS[part] is table_features:
        channel.require_write_access()
        _name_tables(switch, request)
        if flags & MORE:
            return []
    records = list(PARTS[part](switch, request))
    bodies = [b"".join(records)]
    if len(bodies[0]) > _MAX_RECORDS_BYTES:
        bodies = [b""]
        for record in records:
            if len(bodies[-1]) + len(record) > _MAX_RECORDS_BYTES:
                bodies.append(b"")
            bodies[-1] += record
    earlier = [MULTIPART.pack(part, MORE) + each for each in bodies[:-1]]
    return [*earlier, MULTIPART.pack(part, 0) + bodies[-1]]


def desc(switch: Datapath, request: bytes) -> Iterator[bytes]:
    serial = b"%d" % switch.number
    texts = (b"Winnow", b"Emulated switch", b"OpenFlow 1.3", serial, b"s" + serial)
    yield pack("256s256s256s32s256s", *texts)


def flow(switch: Datapath, request: bytes) -> Iterator[bytes]:
    # Controllers poll for this often, so each record is packed in one call.
    for entry in _selected_entries(switch, request):
        rule = entry.rule
        rest = rule.match.wire + rule.instructions.wire
        start = _FLOW_STATS.pack(
            _FLOW_STATS.size + len(rest),
            rule.table,
            switch.age(entry.added_s),
            rule.priority,
            entry.idle_timeout_s,
            entry.hard_timeout_s,
            entry.flags,
            entry.cookie,
            entry.packet_count,
            entry.byte_count,
        )
        yield start + rest


def aggregate(switch: Datapath, request: bytes) -> Iterator[bytes]:
    entries = _selected_entries(switch, request)
    packet_count = sum(entry.packet_count for entry in entries)
    yield pack("!QQI4x", packet_count, sum(entry.byte_count for entry in entries), len(entries))


def table(switch: Datapath, request: bytes) -> Iterator[bytes]:
    for number in range(switch.tables.count):
        used = switch.tables.by_id.get(number)
        counts = (0, 0, 0) if used is None else (used.size, used.lookup_count, used.matched_count)
        yield pack("!B3xIQQ", number, *counts)


def port_stats(switch: Datapath, request: bytes) -> Iterator[bytes]:
    (wanted,) = ONE_NUMBER.unpack(request)
    if wanted != wire.PORT_ANY and wanted not in switch.ports:
        raise RefusalError(Error.BAD_PORT, "it asks about a port that the switch lacks")
    age = switch.age(switch.booted_s)
    for port in switch.ports.values() if wanted == wire.PORT_ANY else [switch.ports[wanted]]:
        packet_counts = (port.received.packet_count, port.sent.packet_count)
        byte_counts = (port.received.byte_count, port.sent.byte_count)
        yield pack("!I4xQQQQ64x", port.number, *packet_counts, *byte_counts) + age


def queue(switch: Datapath, request: bytes) -> Iterable[bytes]:
    return ()


def group(switch: Datapath, request: bytes) -> Iterator[bytes]:
    (wanted,) = ONE_NUMBER.unpack(request)
    groups = switch.groups.by_id.values()
    users = Counter(number for each in groups for number in each.forwards_to())
    for entry in switch.tables:
        users.update(set(entry.rule.instructions.out_groups))
    for each in groups:
        if wanted in (wire.GROUP_ALL, each.id):
            start = pack("!2xII4x", each.id, users[each.id]) + each.packed_counts()
            buckets = b"".join(bucket.packed_counts() for bucket in each.buckets)
            yield _with_length(start + switch.age(each.added_s) + buckets)


def group_desc(switch: Datapath, request: bytes) -> Iterator[bytes]:
    for each in switch.groups.by_id.values():
        yield _with_length(pack("!BxI", each.type, each.id) + each.wire)


def group_features(switch: Datapath, request: bytes) -> Iterator[bytes]:
    every_type = weights_liveness_and_checked_chains = 0b1111
    actions = sum(1 << action_type for action_type in ACTION_TYPES)
    limits = [MAX_GROUPS] * 4 + [actions] * 4
    yield pack("!10I", every_type, weights_liveness_and_checked_chains, *limits)


def meter(switch: Datapath, request: bytes) -> Iterator[bytes]:
    users = Counter(entry.rule.instructions.meter for entry in switch.tables)
    for each in switch.meters.select(*ONE_NUMBER.unpack(request)):
        bands = b"".join(band.packed_counts() for band in each.bands)
        rest = pack("!I", users[each.id]) + each.packed_counts() + switch.age(each.added_s) + bands
        yield pack("!IH6x", each.id, 12 + len(rest)) + rest


def meter_config(switch: Datapath, request: bytes) -> Iterator[bytes]:
    for each in switch.meters.select(*ONE_NUMBER.unpack(request)):
        yield _with_length(pack("!HI", each.flags, each.id) + each.wire)


def meter_features(switch: Datapath, request: bytes) -> Iterator[bytes]:
    flags = meters.KBPS | meters.PKTPS | meters.BURST | meters.STATS
    yield pack("!IIIB3x", meters.MAX_METERS, 1 << meters.DROP_BAND, flags, meters.MAX_BANDS)


def table_features(switch: Datapath, request: bytes) -> Iterator[bytes]:
    tables, metadata = switch.tables, (wire.ALL_ONES_64, wire.ALL_ONES_64)
    for number in range(tables.count):
        properties = _table_properties(number, tables.count)
        length = _TABLE_FEATURES.size + len(properties)
        name = tables.names.get(number, b"table%d" % number)
        yield _TABLE_FEATURES.pack(length, number, name, *metadata, 0, tables.size) + properties


def port_desc(switch: Datapath, request: bytes) -> Iterable[bytes]:
    if switch.port_descriptions is None:
        switch.port_descriptions = [port.encode() for port in switch.ports.values()]
    return switch.port_descriptions


PARTS: dict[int, Callable[[Datapath, bytes], Iterable[bytes]]] = {
    0: desc,
    1: flow,
    2: aggregate,
    3: table,
    4: port_stats,
    5: queue,
    6: group,
    7: group_desc,
    8: group_features,
    9: meter,
    10: meter_config,
    11: meter_features,
    12: table_features,
    13: port_desc,
}


def _with_length(record: bytes) -> bytes:
    """Puts the two-byte length field in front of a record. The length counts that field too."""
    return (2 + len(record)).to_bytes(2) + record


def _selected_entries(switch: Datapath, request: bytes) -> list[FlowEntry]:
    number, out_port, out_group, cookie, cookie_mask = _FLOW_REQUEST.unpack_from(request)
    match, _ = read_match(request, _FLOW_REQUEST.size)
    if switch.tables.count <= number != wire.ALL_TABLES:
        raise RefusalError(Error.BAD_TABLE_ID, f"there is no table {number}")
    selection = Selection(number, match, None, cookie, cookie_mask, out_port, out_group)
    return switch.tables.select(selection)


def _name_tables(switch: Datapath, request: bytes) -> None:
    """Handles a request to configure the tables. Only their names are taken from it, because every
    table already supports all that the switch can do.
    """
    names = {}
    while request:
        length, number, name, *_ = _TABLE_FEATURES.unpack_from(request)
        if not _TABLE_FEATURES.size <= length <= len(request):
            raise RefusalError(Error.TABLE_FEATURES_BAD_LEN, "a table has an impossible length")
        if number >= switch.tables.count:
            raise RefusalError(Error.TABLE_FEATURES_BAD_TABLE, f"there is no table {number}")
        names[number], request = name[:31], request[length:]
    switch.tables.names.update(names)


@cache
def _table_properties(number: int, table_count: int) -> bytes:
    """Lists the instructions, actions and fields that a table supports. The properties of
    table-miss entries are left out, which in OpenFlow means that they are the same as the others.
    """

    def listed(types: Iterable[int]) -> bytes:
        return b"".join(TYPE_AND_LENGTH.pack(each, 4) for each in sorted(types))

    later_tables = bytes(range(number + 1, table_count))
    fields = FIELD_BY_NUMBER.values()
    settable = b"".join(field.oxm_header() for field in fields if field.settable)
    properties = {
        0: listed(kind for kind in INSTRUCTION_TYPES if later_tables or kind != GOTO_TABLE),
        2: later_tables,
        4: listed(ACTION_TYPES),  # in write-actions
        6: listed(ACTION_TYPES),  # in apply-actions
        8: b"".join(field.oxm_header(masked=field.maskable) for field in fields),
        10: b"".join(field.oxm_header() for field in fields),  # fields that may be wildcarded
        12: settable,  # in write-actions
        14: settable,  # in apply-actions
    }
    return b"".join(wire.element(kind, content) for kind, content in properties.items())
