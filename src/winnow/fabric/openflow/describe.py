"""One readable line for any OpenFlow message."""

import struct
from collections.abc import Callable, Sequence

from winnow.fabric.frame import parse_frame
from winnow.fabric.openflow import fields, wire
from winnow.fabric.openflow.actions import (
    PORT_NAMES,
    parse_instructions,
    parse_packet_out_actions,
    show_actions,
)
from winnow.fabric.openflow.match import read_match
from winnow.fabric.openflow.wire import HEADER, Error, RefusalError, Type
from winnow.fabric.switches import meters, tables
from winnow.fabric.switches.channels import ROLE
from winnow.fabric.switches.commands import PACKET_OUT, PORT_MOD
from winnow.fabric.switches.datapath import FLOW_REMOVED, PACKET_IN, PORT_STATUS
from winnow.fabric.switches.groups import GROUP_DELETE, GROUP_MOD, parse_buckets
from winnow.fabric.switches.multipart import MORE, MULTIPART, Part
from winnow.fabric.switches.ports import PORT, STATE_LIVE
from winnow.fabric.switches.switch import FEATURES
from winnow.trace.scenarios.openflow_types import type_name

_LONGEST_LINE = 400
_ERROR_NAMES = {error.value: error.name for error in Error}
_PART_NAMES = {part.value: part.name for part in Part}
_ETHERTYPE_LLDP = 0x88CC


def describe_message(data: bytes) -> str:
    """Never raises, whatever the bytes."""
    if len(data) < HEADER.size:
        return f"{len(data)} bytes, too few for a message"
    name = type_name(data[1])
    if data[0] != wire.VERSION:
        return f"{name} of version {data[0]}, {len(data)} bytes"
    if data[1] not in _DETAILS:
        return name
    try:
        line = f"{name} {_DETAILS[data[1]](data)}"
    except RefusalError as refusal:
        return f"{name}, {len(data)} bytes: {refusal}"
    except struct.error:
        return f"{name}, cut short at {len(data)} bytes"
    return line if len(line) <= _LONGEST_LINE else line[: _LONGEST_LINE - 3] + "..."


def _word(words: Sequence[str], number: int) -> str:
    return words[number] if number < len(words) else str(number)


def _port(number: int) -> str:
    return PORT_NAMES.get(number, str(number))


def _frame(data: bytes) -> str:
    frame = parse_frame(data)

    def shown(field: fields.Field) -> str:
        return field.show(field.read(frame.headers))

    ethertype = fields.ETH_TYPE.read(frame.headers)
    if ethertype == fields.ETHERTYPE_IPV4:
        text = f"IPv4 {shown(fields.IPV4_SRC)} > {shown(fields.IPV4_DST)}"
    elif ethertype == fields.ETHERTYPE_ARP:
        text = f"ARP {shown(fields.ARP_SPA)} > {shown(fields.ARP_TPA)}"
    else:
        kind = "LLDP" if ethertype == _ETHERTYPE_LLDP else f"type {ethertype:#06x}"
        text = f"{kind} {shown(fields.ETH_SRC)} > {shown(fields.ETH_DST)}"
    vlan = f" vlan {fields.VLAN_VID.read(frame.headers) & 0xFFF}" if frame.is_tagged else ""
    return f"[{text}{vlan}]"


def _error(data: bytes) -> str:
    error_type, code = wire.TYPE_AND_LENGTH.unpack_from(data, HEADER.size)
    name = _ERROR_NAMES.get((error_type, code), f"type={error_type} code={code}")
    quotes_a_message = error_type and len(data) >= 12 + HEADER.size
    return f"{name} for {type_name(data[13])}" if quotes_a_message else name


def _features(data: bytes) -> str:
    switch, _, table_count, *_ = FEATURES.unpack_from(data, HEADER.size)
    return f"switch={switch} tables={table_count}"


def _flow_mod(data: bytes) -> str:
    cookie, mask, table, command, *rest = tables.FLOW_MOD.unpack_from(data)
    idle_s, hard_s, priority, _, out_port, out_group, _ = rest
    match, end = read_match(data, tables.FLOW_MOD.size)
    words = [
        _word(("add", "modify", "modify-strict", "delete", "delete-strict"), command),
        f"table={'all' if table == wire.ALL_TABLES else table}",
    ]
    if command not in (tables.MODIFY, tables.DELETE):
        words.append(f"priority={priority}")
    words.append(f"match={match}")
    if command < tables.DELETE:
        words.append(f"actions={parse_instructions(data[end:])}")
    elif out_port != wire.PORT_ANY:
        words.append(f"out_port={_port(out_port)}")
    if command >= tables.DELETE and out_group != wire.GROUP_ANY:
        words.append(f"out_group={out_group}")
    if command != tables.ADD and mask:
        words.append(f"cookie={cookie:#x}/{mask:#x}")
    timeouts = {"idle_timeout": idle_s, "hard_timeout": hard_s}
    words += [f"{name}={seconds}" for name, seconds in timeouts.items() if seconds]
    return " ".join(words)


def _flow_removed(data: bytes) -> str:
    _, priority, reason, table, *_ = FLOW_REMOVED.unpack_from(data, HEADER.size)
    match, _ = read_match(data, HEADER.size + FLOW_REMOVED.size)
    why = _word(("idle-timeout", "hard-timeout", "delete", "group-delete"), reason)
    return f"{why} table={table} priority={priority} match={match}"


def _group_mod(data: bytes) -> str:
    command, group_type, group = GROUP_MOD.unpack_from(data)
    verb = _word(("add", "modify", "delete"), command)
    start = f"{verb} group={'all' if group == wire.GROUP_ALL else group}"
    if command == GROUP_DELETE:
        return start
    kind = _word(("all", "select", "indirect", "fast-failover"), group_type)
    buckets = parse_buckets(data[GROUP_MOD.size :])
    return " ".join([start, kind, *(f"[{show_actions(bucket.actions)}]" for bucket in buckets)])


def _meter_mod(data: bytes) -> str:
    command, flags, meter_id = meters.METER_MOD.unpack_from(data)
    verb = _word(("add", "modify", "delete"), command)
    names = {meters.METER_ALL: "all", meters.METER_CONTROLLER: "controller"}
    start = f"{verb} meter={names.get(meter_id, meter_id)}"
    if command == meters.METER_DELETE:
        return start
    unit = "packets/s" if flags & meters.PKTPS else "kb/s"
    bands = meters.parse_meter(data, now_s=0.0).bands
    return " ".join([start, *(f"[drop above {band.rate} {unit}]" for band in bands)])


def _packet_in(data: bytes) -> str:
    _, _, reason, table, _ = PACKET_IN.unpack_from(data, HEADER.size)
    match, end = read_match(data, HEADER.size + PACKET_IN.size)
    why = _word(("no-match", "action", "invalid-ttl"), reason)
    return f"{why} table={table} {match} {_frame(data[end + 2 :])}"


def _packet_out(data: bytes) -> str:
    _, in_port, actions_bytes = PACKET_OUT.unpack_from(data)
    end = PACKET_OUT.size + actions_bytes
    actions = parse_packet_out_actions(data[PACKET_OUT.size : end])
    return f"in_port={_port(in_port)} actions={show_actions(actions)} {_frame(data[end:])}"


def _port_status(data: bytes) -> str:
    (reason,) = PORT_STATUS.unpack_from(data, HEADER.size)
    number, _, _, _, state, *_ = PORT.unpack_from(data, HEADER.size + PORT_STATUS.size)
    news = _word(("added", "deleted", "up" if state & STATE_LIVE else "down"), reason)
    return f"port {_port(number)} {news}"


def _port_mod(data: bytes) -> str:
    number, _, config, mask, _ = PORT_MOD.unpack_from(data)
    return f"port {_port(number)} config={config:#x}/{mask:#x}"


def _multipart(data: bytes) -> str:
    part, flags = MULTIPART.unpack_from(data, HEADER.size)
    return _PART_NAMES.get(part, f"type {part}") + (" (more follows)" if flags & MORE else "")


def _role(data: bytes) -> str:
    role, generation_id = ROLE.unpack_from(data, HEADER.size)
    generation = "none" if generation_id == wire.ALL_ONES_64 else generation_id
    return f"{_word(('no-change', 'equal', 'master', 'slave'), role)} generation={generation}"


_DETAILS: dict[int, Callable[[bytes], str]] = {
    Type.ERROR: _error,
    Type.FEATURES_REPLY: _features,
    Type.FLOW_MOD: _flow_mod,
    Type.FLOW_REMOVED: _flow_removed,
    Type.GROUP_MOD: _group_mod,
    Type.METER_MOD: _meter_mod,
    Type.PACKET_IN: _packet_in,
    Type.PACKET_OUT: _packet_out,
    Type.PORT_STATUS: _port_status,
    Type.PORT_MOD: _port_mod,
    Type.MULTIPART_REQUEST: _multipart,
    Type.MULTIPART_REPLY: _multipart,
    Type.ROLE_REQUEST: _role,
    Type.ROLE_REPLY: _role,
}
