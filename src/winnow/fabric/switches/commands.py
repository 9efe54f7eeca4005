"""The messages that change a switch or send frames, which a slave may not send."""

from collections.abc import Callable
from struct import Struct as Layout

from winnow.fabric.frame import ETHERNET_HEADER_BYTES, parse_frame
from winnow.fabric.openflow import wire
from winnow.fabric.openflow.actions import (
    GROUP,
    Instructions,
    arguments_of,
    parse_instructions,
    parse_packet_out_actions,
)
from winnow.fabric.openflow.match import read_match
from winnow.fabric.openflow.wire import Error, RefusalError, Type
from winnow.fabric.switches import groups, meters, tables
from winnow.fabric.switches.datapath import Datapath, Effects
from winnow.fabric.switches.groups import GROUP_MOD, Group, parse_buckets
from winnow.fabric.switches.ports import KNOWN_CONFIG, PORT_MODIFIED
from winnow.fabric.switches.tables import FLOW_MOD, FlowEntry, Rule, Selection

PACKET_OUT = Layout("!8xIIH6x")
PORT_MOD = Layout("!8xI4x6s2xIII4x")
_TABLE_MOD = Layout("!8xB3xI")


def _flow_mod(datapath: Datapath, message: bytes, now_s: float, effects: Effects) -> None:
    (
        cookie,
        cookie_mask,
        table,
        command,
        idle_timeout_s,
        hard_timeout_s,
        priority,
        buffer_id,
        out_port,
        out_group,
        flags,
    ) = FLOW_MOD.unpack_from(message)
    match, end = read_match(message, FLOW_MOD.size)
    if command > tables.DELETE_STRICT:
        raise RefusalError(Error.FLOW_BAD_COMMAND, f"there is no command {command}")
    deletes = command >= tables.DELETE
    if table >= datapath.tables.count and not (deletes and table == wire.ALL_TABLES):
        raise RefusalError(Error.FLOW_BAD_TABLE_ID, _no_such_table(datapath, table))
    if deletes:
        strict = priority if command == tables.DELETE_STRICT else None
        selection = Selection(table, match, strict, cookie, cookie_mask, out_port, out_group)
        _delete(datapath, datapath.tables.select(selection), tables.REMOVED_DELETE, now_s, effects)
        return

    if flags & ~tables.KNOWN_FLAGS:
        raise RefusalError(Error.FLOW_BAD_FLAGS, "it has unknown flags")
    instructions = parse_instructions(message[end:])
    if instructions.goto is not None and not table < instructions.goto < datapath.tables.count:
        warning = f"goto-table must lead to a later table, below {datapath.tables.count}"
        raise RefusalError(Error.INSTRUCTION_BAD_TABLE_ID, warning)
    if command == tables.ADD:
        datapath.meters.require(instructions.meter)
        if instructions.out_groups:
            datapath.groups.require(instructions.out_groups)
        rule = Rule(table, priority, match, instructions)
        entry = FlowEntry(rule, cookie, idle_timeout_s, hard_timeout_s, flags, now_s, now_s)
        _add(datapath, entry, effects)
    else:
        strict = priority if command == tables.MODIFY_STRICT else None
        for entry in datapath.tables.select(Selection(table, match, strict, cookie, cookie_mask)):
            datapath.meters.require(instructions.meter)
            datapath.groups.require(instructions.out_groups)
            _modify(entry, instructions, flags, effects)
    if buffer_id != wire.NO_BUFFER:
        raise _no_buffers()  # the entry stands; only the buffered frame is not found


def _add(datapath: Datapath, entry: FlowEntry, effects: Effects) -> None:
    old = datapath.tables.add(entry)
    if old is None or old.rule.instructions.wire != entry.rule.instructions.wire:
        effects.edited_rules.append(entry.rule)
        effects.changed = True
    elif (old.idle_timeout_s, old.hard_timeout_s) != (entry.idle_timeout_s, entry.hard_timeout_s):
        effects.changed = True


def _modify(entry: FlowEntry, instructions: Instructions, flags: int, effects: Effects) -> None:
    if flags & tables.RESET_COUNTS:
        entry.packet_count = entry.byte_count = 0
    old = entry.rule
    if old.instructions.wire != instructions.wire:
        entry.rule = Rule(old.table, old.priority, old.match, instructions)
        effects.edited_rules.append(entry.rule)
        effects.changed = True


def _delete(
    datapath: Datapath, entries: list[FlowEntry], reason: int, now_s: float, effects: Effects
) -> None:
    for entry in entries:
        datapath.tables.remove(entry)
        datapath.report_removal(entry, reason, now_s, effects)
        effects.changed = True


def _group_mod(datapath: Datapath, message: bytes, now_s: float, effects: Effects) -> None:
    command, group_type, group_id = GROUP_MOD.unpack_from(message)
    if command > groups.GROUP_DELETE:
        raise RefusalError(Error.GROUP_BAD_COMMAND, f"there is no command {command}")
    if command == groups.GROUP_DELETE:
        gone = datapath.groups.delete(group_id)
        if not gone:
            return
        users = [
            entry for entry in datapath.tables if gone & set(entry.rule.instructions.out_groups)
        ]
        _delete(datapath, users, tables.REMOVED_GROUP_DELETE, now_s, effects)
    else:
        buckets = message[GROUP_MOD.size :]
        group = Group(group_id, group_type, parse_buckets(buckets), buckets, now_s)
        if command == groups.GROUP_ADD:
            datapath.groups.add(group)
        elif not datapath.groups.modify(group):
            return
    effects.changed = effects.edited_otherwise = True


def _packet_out(datapath: Datapath, message: bytes, now_s: float, effects: Effects) -> None:
    buffer_id, in_port, actions_bytes = PACKET_OUT.unpack_from(message)
    end = PACKET_OUT.size + actions_bytes
    if end > len(message):
        raise RefusalError(Error.BAD_LEN, "its actions run past its end")
    if wire.PORT_MAX < in_port < wire.PORT_CONTROLLER:
        raise RefusalError(Error.BAD_PORT, "its in_port is a reserved port")
    actions = parse_packet_out_actions(message[PACKET_OUT.size : end])
    datapath.groups.require(arguments_of(actions, GROUP))
    if buffer_id != wire.NO_BUFFER:
        raise _no_buffers()
    if len(message) - end < ETHERNET_HEADER_BYTES:
        raise RefusalError(Error.BAD_PACKET, "its frame is shorter than an Ethernet header")
    passage = datapath.passage(in_port, now_s)
    passage.apply(actions, parse_frame(message[end:]))
    datapath.carry_out(passage, in_port, len(message) - end, now_s, effects)


def _port_mod(datapath: Datapath, message: bytes, now_s: float, effects: Effects) -> None:
    number, address, config, mask, _ = PORT_MOD.unpack(message)
    port = datapath.ports.get(number)
    if port is None:
        raise RefusalError(Error.PORT_MOD_BAD_PORT, "it names a port that the switch lacks")
    if address != port.address:
        raise RefusalError(Error.PORT_MOD_BAD_HW_ADDR, "its address is not the port's")
    if config & mask & ~KNOWN_CONFIG:
        raise RefusalError(Error.PORT_MOD_BAD_CONFIG, "it sets unknown bits")
    config = port.config & ~mask | config & mask
    if config != port.config:
        port.config = config
        effects.changed = effects.edited_otherwise = True
        datapath.report_port(port, PORT_MODIFIED, effects)


def _table_mod(datapath: Datapath, message: bytes, now_s: float, effects: Effects) -> None:
    """OpenFlow 1.3 defines nothing that a table-mod could change."""
    table, _ = _TABLE_MOD.unpack(message)
    if datapath.tables.count <= table != wire.ALL_TABLES:
        raise RefusalError(Error.TABLE_MOD_BAD_TABLE, _no_such_table(datapath, table))


def _meter_mod(datapath: Datapath, message: bytes, now_s: float, effects: Effects) -> None:
    command, _, meter_id = meters.METER_MOD.unpack_from(message)
    if command == meters.METER_ADD:
        datapath.meters.add(meters.parse_meter(message, now_s))
        effects.changed = True
    elif command == meters.METER_MODIFY:
        effects.changed = datapath.meters.modify(meters.parse_meter(message, now_s))
    elif command != meters.METER_DELETE:
        raise RefusalError(Error.METER_BAD_COMMAND, f"there is no command {command}")
    elif gone := datapath.meters.delete(meter_id):
        # With no flow-removed: OpenFlow 1.3 has no reason code for this.
        for entry in [each for each in datapath.tables if each.rule.instructions.meter in gone]:
            datapath.tables.remove(entry)
            effects.edited_rules.append(entry.rule)
        effects.changed = True


def _no_such_table(datapath: Datapath, table: int) -> str:
    return f"there is no table {table} (tables under [switches] is {datapath.tables.count})"


def _no_buffers() -> RefusalError:
    return RefusalError(Error.BUFFER_UNKNOWN, "switches have no buffers; use OFP_NO_BUFFER")


COMMANDS: dict[int, Callable[[Datapath, bytes, float, Effects], None]] = {
    Type.FLOW_MOD: _flow_mod,
    Type.GROUP_MOD: _group_mod,
    Type.PACKET_OUT: _packet_out,
    Type.PORT_MOD: _port_mod,
    Type.TABLE_MOD: _table_mod,
    Type.METER_MOD: _meter_mod,
}
