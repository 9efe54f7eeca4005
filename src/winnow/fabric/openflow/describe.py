"""Describes any OpenFlow message in one line of text, for `winnow show` and the report pages."""

import struct
from collections.abc import Sequence

from winnow.fabric.frame import parse_frame
from winnow.fabric.openflow import actions, fields, wire
from winnow.fabric.openflow.match import read_match
from winnow.fabric.openflow.wire import HEADER, Error, RefusalError
from winnow.fabric.switches import channels, commands, groups, meters, multipart, ports, tables
from winnow.fabric.switches.datapath import FLOW_REMOVED, PORT_STATUS
from winnow.fabric.switches.pipeline import PACKET_IN
from winnow.fabric.switches.switch import FEATURES
from winnow.protocols.openflow import type_name

_LONGEST_LINE = 400
_ERROR_NAMES = {error.value: error.name for error in Error}
_PART_NAMES = {number: answer.__name__.upper() for number, answer in multipart.PARTS.items()}
_PART_NAMES[wire.EXPERIMENTER] = "EXPERIMENTER"
_ETHERTYPE_LLDP = 0x88CC


def describe_message(data: bytes) -> str:
    """Returns the message's type and its main fields. Malformed bytes get a description too."""
    if len(data) < HEADER.size:
        return f"{len(data)} bytes, too few for a message"
    name = type_name(data[1])
    if data[0] != wire.VERSION:
        return f"{name} of version {data[0]}, {len(data)} bytes"
    try:
        line = f"{name} {_details(name, data)}".rstrip()
    except RefusalError as refusal:
        return f"{name}, {len(data)} bytes: {refusal}"
    except struct.error:
        return f"{name}, cut short at {len(data)} bytes"
    return line if len(line) <= _LONGEST_LINE else line[: _LONGEST_LINE - 3] + "..."


def _details(name: str, data: bytes) -> str:
    body = data[HEADER.size :]
    match name:
        case "FLOW_MOD":
            return _flow_mod(data)
        case "GROUP_MOD":
            return _group_mod(data)
        case "METER_MOD":
            return _meter_mod(data)
        case "ERROR":
            error_type, code = wire.TYPE_AND_LENGTH.unpack_from(body)
            error = _ERROR_NAMES.get((error_type, code), f"type={error_type} code={code}")
            quotes_a_message = error_type and len(body) >= 4 + HEADER.size
            return f"{error} for {type_name(body[5])}" if quotes_a_message else error
        case "FEATURES_REPLY":
            switch, _, table_count, *_ = FEATURES.unpack_from(body)
            return f"switch={switch} tables={table_count}"
        case "FLOW_REMOVED":
            _, priority, reason, table, *_ = FLOW_REMOVED.unpack_from(body)
            why = _word(("idle-timeout", "hard-timeout", "delete", "group-delete"), reason)
            match, _ = read_match(body, FLOW_REMOVED.size)
            return f"{why} table={table} priority={priority} match={match}"
        case "PACKET_IN":
            _, _, reason, table, _ = PACKET_IN.unpack_from(body)
            match, end = read_match(body, PACKET_IN.size)
            why = _word(("no-match", "action", "invalid-ttl"), reason)
            return f"{why} table={table} {match} {describe_frame(body[end + 2 :])}"
        case "PACKET_OUT":
            _, in_port, length = commands.PACKET_OUT.unpack_from(data)
            rest = data[commands.PACKET_OUT.size :]
            to_do = actions.show_actions(actions.parse_packet_out_actions(rest[:length]))
            return f"in_port={_port(in_port)} actions={to_do} {describe_frame(rest[length:])}"
        case "PORT_STATUS":
            number, _, _, _, state, *_ = ports.PORT.unpack_from(body, PORT_STATUS.size)
            changes = ("added", "deleted", "up" if state & ports.STATE_LIVE else "down")
            return f"port {_port(number)} {_word(changes, body[0])}"
        case "PORT_MOD":
            number, _, config, mask, _ = commands.PORT_MOD.unpack_from(data)
            return f"port {_port(number)} config={config:#x}/{mask:#x}"
        case "MULTIPART_REQUEST" | "MULTIPART_REPLY":
            part, flags = multipart.MULTIPART.unpack_from(body)
            more = " (more follows)" if flags & multipart.MORE else ""
            return _PART_NAMES.get(part, f"type {part}") + more
        case "ROLE_REQUEST" | "ROLE_REPLY":
            role, generation_id = channels.ROLE.unpack_from(body)
            role_name = _word(("no-change", "equal", "master", "slave"), role)
            generation = "none" if generation_id == wire.ALL_ONES_64 else generation_id
            return f"{role_name} generation={generation}"
    return ""


def _word(words: Sequence[str], number: int) -> str:
    return words[number] if number < len(words) else str(number)


def _port(number: int) -> str:
    return actions.PORT_NAMES.get(number, str(number))


def describe_frame(data: bytes) -> str:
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
        words.append(f"actions={actions.parse_instructions(data[end:])}")
    elif out_port != wire.PORT_ANY:
        words.append(f"out_port={_port(out_port)}")
    if command >= tables.DELETE and out_group != wire.GROUP_ANY:
        words.append(f"out_group={out_group}")
    if command != tables.ADD and mask:
        words.append(f"cookie={cookie:#x}/{mask:#x}")
    timeouts = {"idle_timeout": idle_s, "hard_timeout": hard_s}
    words += [f"{name}={seconds}" for name, seconds in timeouts.items() if seconds]
    return " ".join(words)


def _group_mod(data: bytes) -> str:
    command, group_type, group = groups.GROUP_MOD.unpack_from(data)
    verb = _word(("add", "modify", "delete"), command)
    start = f"{verb} group={'all' if group == wire.GROUP_ALL else group}"
    if command == groups.GROUP_DELETE:
        return start
    kind = _word(("all", "select", "indirect", "fast-failover"), group_type)
    buckets = groups.parse_buckets(data[groups.GROUP_MOD.size :])
    return " ".join(
        [start, kind, *(f"[{actions.show_actions(bucket.actions)}]" for bucket in buckets)]
    )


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
