"""Answers to multipart requests: descriptions and statistics."""

from collections import Counter
from collections.abc import Callable, Iterable
from enum import IntEnum
from functools import cache
from struct import Struct as Layout
from struct import pack

from winnow.fabric.openflow import wire
from winnow.fabric.openflow.actions import ACTION_TYPES, GOTO_TABLE, INSTRUCTION_TYPES
from winnow.fabric.openflow.fields import FIELD_BY_NUMBER
from winnow.fabric.openflow.match import read_match
from winnow.fabric.openflow.wire import (
    TYPE_AND_LENGTH,
    Error,
    RefusalError,
    Type,
    duration,
    encode,
    padded,
)
from winnow.fabric.switches import meters
from winnow.fabric.switches.channels import SLAVE, ControllerConnection
from winnow.fabric.switches.datapath import Datapath
from winnow.fabric.switches.groups import MAX_GROUPS
from winnow.fabric.switches.tables import FlowEntry, Selection, Table

MULTIPART = Layout("!HH4x")
MORE = 1
_REPLY = Type.MULTIPART_REPLY
_BODY_OFFSET = wire.HEADER.size + MULTIPART.size

_FLOW_REQUEST = Layout("!B3xII4xQQ")
_FLOW_STATS = Layout("!HBxIIHHHH4xQQQ")
_PORT_STATS = Layout("!I4xQQQQ64xII")
_GROUP_STATS = Layout("!H2xII4xQQII")
_METER_STATS = Layout("!IH6xIQQII")
_TABLE_FEATURES = Layout("!HB5x32sQQII")
_ONE_NUMBER = Layout("!I4x")


class Part(IntEnum):
    DESC = 0
    FLOW = 1
    AGGREGATE = 2
    TABLE = 3
    PORT_STATS = 4
    QUEUE = 5
    GROUP = 6
    GROUP_DESC = 7
    GROUP_FEATURES = 8
    METER = 9
    METER_CONFIG = 10
    METER_FEATURES = 11
    TABLE_FEATURES = 12
    PORT_DESC = 13
    EXPERIMENTER = 0xFFFF


def answer_multipart(
    datapath: Datapath, channel: ControllerConnection, message: bytes, now_s: float
) -> list[bytes]:
    part, flags = MULTIPART.unpack_from(message, wire.HEADER.size)
    body = message[_BODY_OFFSET:]
    if body and part == Part.TABLE_FEATURES:
        if channel.role == SLAVE:
            raise RefusalError(Error.IS_SLAVE)
        _name_tables(datapath, body)
        if flags & MORE:
            return []
    answer = _ANSWERS.get(part)
    if answer is None:
        error = Error.BAD_EXPERIMENTER if part == Part.EXPERIMENTER else Error.BAD_MULTIPART
        raise RefusalError(error, f"multipart type {part} is not supported")
    *earlier, last = _fit_into_messages(answer(datapath, body, now_s))
    xid = wire.xid_of(message)
    replies = [encode(_REPLY, xid, MULTIPART.pack(part, MORE) + each) for each in earlier]
    replies.append(encode(_REPLY, xid, MULTIPART.pack(part, 0) + last))
    return replies


def _fit_into_messages(records: list[bytes]) -> list[bytes]:
    room = wire.MAX_MESSAGE_BYTES - _BODY_OFFSET
    whole = b"".join(records)
    if len(whole) <= room:
        return [whole]
    bodies = [bytearray()]
    for record in records:
        if len(bodies[-1]) + len(record) > room:
            bodies.append(bytearray())
        bodies[-1] += record
    return [bytes(body) for body in bodies]


def _description(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    serial = b"%d" % datapath.number
    texts = (b"Winnow", b"Emulated switch", b"OpenFlow 1.3", serial, b"s" + serial)
    return [pack("256s256s256s32s256s", *texts)]


def _selected_entries(datapath: Datapath, body: bytes) -> list[FlowEntry]:
    table, out_port, out_group, cookie, cookie_mask = _FLOW_REQUEST.unpack_from(body)
    match, _ = read_match(body, _FLOW_REQUEST.size)
    if datapath.tables.count <= table != wire.ALL_TABLES:
        raise RefusalError(Error.BAD_TABLE_ID, f"there is no table {table}")
    selection = Selection(table, match, None, cookie, cookie_mask, out_port, out_group)
    return datapath.tables.select(selection)


def _flows(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    records = []
    for entry in _selected_entries(datapath, body):
        rule = entry.rule
        rest = rule.match.wire + rule.instructions.wire
        seconds, nanoseconds = duration(entry.added_s, now_s)
        start = _FLOW_STATS.pack(
            _FLOW_STATS.size + len(rest),
            rule.table,
            seconds,
            nanoseconds,
            rule.priority,
            entry.idle_timeout_s,
            entry.hard_timeout_s,
            entry.flags,
            entry.cookie,
            entry.packet_count,
            entry.byte_count,
        )
        records.append(start + rest)
    return records


def _aggregate(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    entries = _selected_entries(datapath, body)
    packet_count = sum(entry.packet_count for entry in entries)
    byte_count = sum(entry.byte_count for entry in entries)
    return [pack("!QQI4x", packet_count, byte_count, len(entries))]


def _table_statistics(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    unused = Table()
    records = []
    for number in range(datapath.tables.count):
        table = datapath.tables.by_id.get(number, unused)
        records.append(pack("!B3xIQQ", number, table.size, table.lookup_count, table.matched_count))
    return records


def _port_statistics(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    (wanted,) = _ONE_NUMBER.unpack(body)
    if wanted != wire.PORT_ANY and wanted not in datapath.ports:
        raise RefusalError(Error.BAD_PORT, "it asks about a port that the switch lacks")
    seconds, nanoseconds = duration(datapath.booted_s, now_s)
    return [
        _PORT_STATS.pack(
            port.number,
            port.received_packets,
            port.sent_packets,
            port.received_bytes,
            port.sent_bytes,
            seconds,
            nanoseconds,
        )
        for port in datapath.ports.values()
        if wanted in (wire.PORT_ANY, port.number)
    ]


def _port_descriptions(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    return [port.encode() for port in datapath.ports.values()]


def _group_statistics(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    (wanted,) = _ONE_NUMBER.unpack(body)
    groups = datapath.groups.by_id.values()
    references = Counter(
        group_id
        for entry in datapath.tables
        for group_id in set(entry.rule.instructions.out_groups)
    )
    references.update(group_id for group in groups for group_id in group.forwards_to())
    records = []
    for group in groups:
        if wanted in (wire.GROUP_ALL, group.id):
            buckets = b"".join(
                pack("!QQ", bucket.packet_count, bucket.byte_count) for bucket in group.buckets
            )
            start = _GROUP_STATS.pack(
                _GROUP_STATS.size + len(buckets),
                group.id,
                references[group.id],
                group.packet_count,
                group.byte_count,
                *duration(group.added_s, now_s),
            )
            records.append(start + buckets)
    return records


def _group_descriptions(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    return [
        pack("!HBxI", 8 + len(group.wire), group.type, group.id) + group.wire
        for group in datapath.groups.by_id.values()
    ]


def _group_features(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    every_type = 0b1111
    weights_liveness_and_checked_chains = 0b1111
    actions = sum(1 << action_type for action_type in ACTION_TYPES)
    limits = [MAX_GROUPS] * 4 + [actions] * 4
    return [pack("!10I", every_type, weights_liveness_and_checked_chains, *limits)]


def _no_records(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    return []


def _selected_meters(datapath: Datapath, body: bytes) -> list[meters.MeterEntry]:
    (wanted,) = _ONE_NUMBER.unpack(body)
    return [
        each for each in datapath.meters.by_id.values() if wanted in (meters.METER_ALL, each.id)
    ]


def _meter_statistics(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    users = Counter(entry.rule.instructions.meter for entry in datapath.tables)
    records = []
    for meter in _selected_meters(datapath, body):
        bands = b"".join(pack("!QQ", band.packet_count, band.byte_count) for band in meter.bands)
        start = _METER_STATS.pack(
            meter.id,
            _METER_STATS.size + len(bands),
            users[meter.id],
            meter.packet_count,
            meter.byte_count,
            *duration(meter.added_s, now_s),
        )
        records.append(start + bands)
    return records


def _meter_descriptions(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    return [
        pack("!HHI", 8 + len(meter.wire), meter.flags, meter.id) + meter.wire
        for meter in _selected_meters(datapath, body)
    ]


def _meter_features(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    flags = meters.KBPS | meters.PKTPS | meters.BURST | meters.STATS
    return [pack("!IIIB3x", meters.MAX_METERS, 1 << meters.DROP_BAND, flags, meters.MAX_BANDS)]


def _name_tables(datapath: Datapath, body: bytes) -> None:
    """Every table can already do all that the switch can, so only the names are taken."""
    names = {}
    offset = 0
    while offset < len(body):
        length, table, name, *_ = _TABLE_FEATURES.unpack_from(body, offset)
        if length < _TABLE_FEATURES.size or offset + length > len(body):
            raise RefusalError(Error.TABLE_FEATURES_BAD_LEN, "a table has an impossible length")
        if table >= datapath.tables.count:
            raise RefusalError(Error.TABLE_FEATURES_BAD_TABLE, f"there is no table {table}")
        names[table] = name[:31]
        offset += length
    datapath.tables.names.update(names)


def _table_features(datapath: Datapath, body: bytes, now_s: float) -> list[bytes]:
    tables = datapath.tables
    records = []
    for table in range(tables.count):
        properties = _table_properties(table, tables.count)
        name = tables.names.get(table, b"table%d" % table)
        length = _TABLE_FEATURES.size + len(properties)
        metadata = (wire.ALL_ONES_64, wire.ALL_ONES_64)
        size = min(tables.size, 0xFFFFFFFF)
        records.append(_TABLE_FEATURES.pack(length, table, name, *metadata, 0, size) + properties)
    return records


@cache
def _table_properties(table: int, table_count: int) -> bytes:
    """Those for table-miss entries are left out, which means that they are the same."""

    def listed(types: Iterable[int]) -> bytes:
        return b"".join(TYPE_AND_LENGTH.pack(number, 4) for number in sorted(types))

    later_tables = bytes(range(table + 1, table_count))
    instructions = [kind for kind in INSTRUCTION_TYPES if later_tables or kind != GOTO_TABLE]
    fields = FIELD_BY_NUMBER.values()
    settable = b"".join(field.oxm_header() for field in fields if field.settable)
    properties = {
        0: listed(instructions),
        2: later_tables,
        4: listed(ACTION_TYPES),  # in write-actions
        6: listed(ACTION_TYPES),  # in apply-actions
        8: b"".join(field.oxm_header(masked=field.maskable) for field in fields),
        10: b"".join(field.oxm_header() for field in fields),  # those that may be left out
        12: settable,  # in write-actions
        14: settable,  # in apply-actions
    }
    return b"".join(
        padded(TYPE_AND_LENGTH.pack(kind, 4 + len(content)) + content)
        for kind, content in properties.items()
    )


_ANSWERS: dict[int, Callable[[Datapath, bytes, float], list[bytes]]] = {
    Part.DESC: _description,
    Part.FLOW: _flows,
    Part.AGGREGATE: _aggregate,
    Part.TABLE: _table_statistics,
    Part.PORT_STATS: _port_statistics,
    Part.QUEUE: _no_records,
    Part.GROUP: _group_statistics,
    Part.GROUP_DESC: _group_descriptions,
    Part.GROUP_FEATURES: _group_features,
    Part.METER: _meter_statistics,
    Part.METER_CONFIG: _meter_descriptions,
    Part.METER_FEATURES: _meter_features,
    Part.TABLE_FEATURES: _table_features,
    Part.PORT_DESC: _port_descriptions,
}
