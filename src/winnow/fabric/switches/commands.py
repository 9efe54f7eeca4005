"""Carries out the OpenFlow messages that change a switch or make it send a frame, such as FLOW_MOD
and PACKET_OUT. A controller in the slave role may send none of them.
"""

from collections.abc import Callable
from struct import Struct as Layout

from winnow.fabric.frame import ETHERNET_HEADER_BYTES, parse_frame
from winnow.fabric.openflow import actions, wire
from winnow.fabric.openflow.match import read_match
from winnow.fabric.openflow.wire import Error, RefusalError
from winnow.fabric.switches import groups, meters, ports, tables
from winnow.fabric.switches.datapath import Datapath
from winnow.fabric.switches.pipeline import Passage
from winnow.fabric.switches.tables import FLOW_MOD, FlowEntry, Rule, Selection

PACKET_OUT = Layout("!8xIIH6x")
PORT_MOD = Layout("!8xI4x6s2xIII4x")
_TABLE_MOD = Layout("!8xB3xI")
_STRICT = (tables.MODIFY_STRICT, tables.DELETE_STRICT)
_NO_BUFFERS = "switches have no buffers; use OFP_NO_BUFFER"


def _flow_mod(switch: Datapath, message: bytes) -> None:
    values = FLOW_MOD.unpack_from(message)
    cookie, cookie_mask, table, command, idle_s, hard_s = values[:6]
    priority, buffer_id, out_port, out_group, flags = values[6:]
    match, end = read_match(message, FLOW_MOD.size)
    if command > tables.DELETE_STRICT:
        raise RefusalError(Error.FLOW_BAD_COMMAND, f"there is no command {command}")
    deletes = command >= tables.DELETE
    if table >= switch.tables.count and not (deletes and table == wire.ALL_TABLES):
        raise RefusalError(Error.FLOW_BAD_TABLE_ID, _no_such_table(switch, table))
    if flags & ~tables.KNOWN_FLAGS:
        raise RefusalError(Error.FLOW_BAD_FLAGS, "it has unknown flags")
    instructions = actions.parse_instructions(message[end:])
    actions.require_headers(match.value, instructions.apply, instructions.write)
    goto = None if table == wire.ALL_TABLES else instructions.goto
    if goto is not None and not table < goto < switch.tables.count:
        warning = f"goto-table must lead to a later table, below {switch.tables.count}"
        raise RefusalError(Error.INSTRUCTION_BAD_TABLE_ID, warning)
    strict = priority if command in _STRICT else None
    if deletes:
        selection = Selection(table, match, strict, cookie, cookie_mask, out_port, out_group)
        for entry in switch.tables.select(selection):
            switch.remove_entry(entry, tables.REMOVED_DELETE)
            switch.effects.changed = True
        return

    if buffer_id != wire.NO_BUFFER:
        raise RefusalError(Error.BUFFER_UNKNOWN, _NO_BUFFERS)
    if command == tables.ADD:
        if instructions.meter is not None or instructions.out_groups:
            _require_meter_and_groups(switch, instructions)
        rule = Rule(table, priority, match, instructions)
        entry = FlowEntry(rule, cookie, idle_s, hard_s, flags, switch.now_s, switch.now_s)
        old = switch.tables.add(entry)
        if old is None or old.rule.instructions.wire != instructions.wire:
            _note_edit(switch, rule)
        elif (old.idle_timeout_s, old.hard_timeout_s) != (idle_s, hard_s):
            switch.effects.changed = True
    else:
        for entry in switch.tables.select(Selection(table, match, strict, cookie, cookie_mask)):
            _require_meter_and_groups(switch, instructions)
            if flags & tables.RESET_COUNTS:
                entry.packet_count = entry.byte_count = 0
            if entry.rule.instructions.wire != instructions.wire:
                entry.rule = Rule(table, entry.rule.priority, entry.rule.match, instructions)
                _note_edit(switch, entry.rule)


def _require_meter_and_groups(switch: Datapath, instructions: actions.Instructions) -> None:
    meter = instructions.meter
    if meter is not None and (meter > meters.METER_MAX or meter not in switch.meters.by_id):
        raise RefusalError(Error.METER_INVALID, "an instruction names a missing meter")
    switch.groups.require(instructions.out_groups)


def _note_edit(switch: Datapath, rule: Rule) -> None:
    switch.effects.edited_rules.append(rule)
    switch.effects.changed = True


def _group_mod(switch: Datapath, message: bytes) -> None:
    command, group_type, group_id = groups.GROUP_MOD.unpack_from(message)
    if command > groups.GROUP_DELETE:
        raise RefusalError(Error.GROUP_BAD_COMMAND, f"there is no command {command}")
    data = message[groups.GROUP_MOD.size :]
    if command == groups.GROUP_DELETE:
        if data:
            raise RefusalError(Error.GROUP_INVALID, "a delete takes no buckets")
        gone = switch.groups.delete(group_id)
        for entry in list(switch.tables) if gone else ():
            if gone.intersection(entry.rule.instructions.out_groups):
                switch.remove_entry(entry, tables.REMOVED_GROUP_DELETE)
        has_changed = bool(gone)
    else:
        group = groups.Group(group_id, group_type, groups.parse_buckets(data), data, switch.now_s)
        has_changed = switch.groups.put(group, is_new=command == groups.GROUP_ADD)
    switch.effects.changed = switch.effects.edited_otherwise = has_changed


def _packet_out(switch: Datapath, message: bytes) -> None:
    buffer_id, in_port, actions_bytes = PACKET_OUT.unpack_from(message)
    end = PACKET_OUT.size + actions_bytes
    if end > len(message):
        raise RefusalError(Error.BAD_LEN, "its actions run past its end")
    if wire.PORT_MAX < in_port < wire.PORT_CONTROLLER:
        raise RefusalError(Error.BAD_PORT, "its in_port is a reserved port")
    to_do = actions.parse_packet_out_actions(message[PACKET_OUT.size : end])
    switch.groups.require(actions.arguments_of(to_do, actions.GROUP))
    if buffer_id != wire.NO_BUFFER:
        raise RefusalError(Error.BUFFER_UNKNOWN, _NO_BUFFERS)
    if len(message) - end < ETHERNET_HEADER_BYTES:
        raise RefusalError(Error.BAD_PACKET, "its frame is shorter than an Ethernet header")
    frame = parse_frame(message[end:])
    actions.require_headers(frame.headers, to_do, inner_tags=len(frame.inner_tags) // 4)
    Passage(switch, in_port, len(message) - end).apply(to_do, frame)


def _port_mod(switch: Datapath, message: bytes) -> None:
    number, address, config, mask, _ = PORT_MOD.unpack(message)
    port = switch.ports.get(number)
    if port is None:
        raise RefusalError(Error.PORT_MOD_BAD_PORT, "it names a port that the switch lacks")
    if address != ports.address_of(switch.number, number):
        raise RefusalError(Error.PORT_MOD_BAD_HW_ADDR, "its address is not the port's")
    if config & mask & ~ports.KNOWN_CONFIG:
        raise RefusalError(Error.PORT_MOD_BAD_CONFIG, "it sets unknown bits")
    config = port.config & ~mask | config & mask
    if config != port.config:
        port.config = config
        switch.effects.changed = switch.effects.edited_otherwise = True
        switch.report_port(port, ports.PORT_MODIFIED)


def _table_mod(switch: Datapath, message: bytes) -> None:
    """Handles a TABLE_MOD.

    It only checks the table's number, since OpenFlow 1.3 defines no setting for that message to
    change.
    """
    table, _ = _TABLE_MOD.unpack(message)
    if switch.tables.count <= table != wire.ALL_TABLES:
        raise RefusalError(Error.TABLE_MOD_BAD_TABLE, _no_such_table(switch, table))


def _meter_mod(switch: Datapath, message: bytes) -> None:
    command, _, meter_id = meters.METER_MOD.unpack_from(message)
    if command > meters.METER_DELETE:
        raise RefusalError(Error.METER_BAD_COMMAND, f"there is no command {command}")
    if command != meters.METER_DELETE:
        meter = meters.parse_meter(message, switch.now_s)
        switch.effects.changed = switch.meters.put(meter, is_new=command == meters.METER_ADD)
    elif gone := {switch.meters.by_id.pop(each.id).id for each in switch.meters.select(meter_id)}:
        for entry in [each for each in switch.tables if each.rule.instructions.meter in gone]:
            switch.remove_entry(entry, None)  # OpenFlow 1.3 has no FLOW_REMOVED reason for this
        switch.effects.changed = True


def _no_such_table(switch: Datapath, table: int) -> str:
    return f"there is no table {table} (tables under [switches] is {switch.tables.count})"


COMMANDS: dict[str, Callable[[Datapath, bytes], None]] = {
    "FLOW_MOD": _flow_mod,
    "GROUP_MOD": _group_mod,
    "PACKET_OUT": _packet_out,
    "PORT_MOD": _port_mod,
    "TABLE_MOD": _table_mod,
    "METER_MOD": _meter_mod,
}
