"""One frame's way through one switch.

A `Passage` only reads the switch. Real frames and the invariants' imagined ones take the same
code, and the switch counts the former afterwards. Only meters must be asked on the way.
"""

from collections.abc import Callable, Iterable, Mapping

from msgspec import Struct

from winnow.fabric.frame import MAX_VLAN_TAGS, Frame
from winnow.fabric.openflow import actions, wire
from winnow.fabric.openflow.actions import Action, as_action_set
from winnow.fabric.openflow.fields import DESTINATION_MASK, FIELD_BY_NUMBER, IP_TTL, METADATA
from winnow.fabric.switches.groups import MAX_CHAIN, SELECT, Bucket, Group, Groups
from winnow.fabric.switches.meters import METER_CONTROLLER
from winnow.fabric.switches.ports import (
    CONFIG_NO_FWD,
    CONFIG_NO_PACKET_IN,
    CONFIG_NO_RECV,
    CONFIG_PORT_DOWN,
    Port,
)
from winnow.fabric.switches.tables import FlowEntry, Rule, Tables

NO_MATCH, BY_ACTION, INVALID_TTL = range(3)

# Chained groups can multiply a frame without end.
_MAX_ACTIONS = 10_000

# Says whether the meter with this number lets a frame through.
Metering = Callable[[int, Frame], bool]


class Punt(Struct, frozen=True, gc=False):
    """A copy of the frame for the controllers."""

    frame: Frame
    reason: int
    entry: FlowEntry | None
    metadata: int
    from_action_set: bool


class Forwarding(Struct, frozen=True, gc=False):
    """What a switch would do with a frame, and what that depends on."""

    exits: list[tuple[int, Frame]]  # ports whose link is down too
    to_controller: bool
    dropped: str  # why a copy got no further, such as "no-entry"; empty if none was dropped
    rule: Rule | None  # the last that it hit
    lookups: list[tuple[int, int]]  # each table that it visited, with its headers there
    floods_or_groups: bool  # if so, it may depend on any port and any group
    hashes_or_readdresses: bool  # if so, the destination matters beyond the entries that it hits


class Passage:
    __slots__ = (
        "_actions_left",
        "_from_action_set",
        "_groups",
        "_in_port",
        "_metadata",
        "_metering",
        "_ports",
        "_tables",
        "buckets",
        "dropped",
        "entries",
        "exits",
        "floods_or_groups",
        "hashes_or_readdresses",
        "lookups",
        "punts",
    )

    def __init__(
        self,
        tables: Tables,
        groups: Groups,
        ports: Mapping[int, Port],
        in_port: int,
        metering: Metering | None,
    ) -> None:
        self._tables = tables
        self._groups = groups
        self._ports = ports
        self._in_port = in_port
        self._metering = metering
        self._metadata = 0
        self._from_action_set = False
        self._actions_left = _MAX_ACTIONS
        self.exits: list[tuple[int, Frame]] = []
        self.punts: list[Punt] = []
        self.dropped = ""
        self.lookups: list[tuple[int, int]] = []
        self.entries: list[FlowEntry] = []
        self.buckets: list[tuple[Group, tuple[Bucket, ...]]] = []
        self.floods_or_groups = False
        self.hashes_or_readdresses = False

    def forwarding(self) -> Forwarding:
        to_controller = any(punt.reason != INVALID_TTL for punt in self.punts)
        rule = self.entries[-1].rule if self.entries else None
        return Forwarding(
            self.exits,
            to_controller,
            self.dropped,
            rule,
            self.lookups,
            self.floods_or_groups,
            self.hashes_or_readdresses,
        )

    def enter(self, frame: Frame) -> None:
        """The frame arrives over a link, or from a host."""
        if self._ports[self._in_port].config & (CONFIG_PORT_DOWN | CONFIG_NO_RECV):
            self.dropped = "disabled-port"
            return
        self._run_tables(frame)
        if not (self.exits or self.punts or self.dropped):
            self.dropped = "drop-entry"

    def apply(self, to_do: Iterable[Action], frame: Frame, depth: int = 0) -> Frame | None:
        """Returns the frame as the actions leave it, or None if they ended it."""
        for action in to_do:
            self._actions_left -= 1
            if self._actions_left < 0:
                self.dropped = "switch-limit"
                return None
            if action.type == actions.OUTPUT:
                self._output(action.argument, frame)
            elif action.type == actions.GROUP:
                self._run_group(action.argument, frame, depth)
            elif (changed := self._rewrite(action, frame)) is not None:
                frame = changed
            else:
                return None
        return frame

    def _run_tables(self, frame: Frame) -> None:
        action_set: tuple[Action, ...] = ()
        table_id: int | None = 0
        while table_id is not None:
            headers = frame.headers | self._in_port
            if self._metadata:
                headers |= self._metadata << METADATA.shift
            self.lookups.append((table_id, headers))
            table = self._tables.by_id.get(table_id)
            entry = None if table is None else table.lookup(headers)
            if entry is None:
                self.dropped = self.dropped or "no-entry"
                return
            self.entries.append(entry)
            instructions = entry.rule.instructions
            if instructions.meter is not None and self._exceeds(instructions.meter, frame):
                return
            if instructions.apply:
                changed = self.apply(instructions.apply, frame)
                if changed is None:
                    return
                frame = changed
            if instructions.clear:
                action_set = ()
            action_set += instructions.write
            if instructions.metadata is not None:
                value, mask = instructions.metadata
                self._metadata = self._metadata & ~mask | value
            table_id = instructions.goto
        if action_set:
            self._from_action_set = True
            self.apply(as_action_set(action_set), frame)

    def _exceeds(self, meter_id: int, frame: Frame) -> bool:
        return self._metering is not None and not self._metering(meter_id, frame)

    def _rewrite(self, action: Action, frame: Frame) -> Frame | None:
        match action.type:
            case actions.SET_FIELD:
                field = FIELD_BY_NUMBER[action.field_number]
                self.hashes_or_readdresses |= bool(field.mask & DESTINATION_MASK)
                return frame.with_field(field, action.argument)
            case actions.POP_VLAN:
                return frame.with_tag_popped()
            case actions.PUSH_VLAN:
                if len(frame.inner_tags) // 4 + 1 >= MAX_VLAN_TAGS:
                    self.dropped = "switch-limit"
                    return None
                return frame.with_tag_pushed(action.argument)
            case actions.SET_NW_TTL:
                return frame.with_field(IP_TTL, action.argument)
            case actions.DEC_NW_TTL if IP_TTL.exists_in(frame.headers):
                ttl = IP_TTL.read(frame.headers)
                if ttl > 1:
                    return frame.with_field(IP_TTL, ttl - 1)
                self.dropped = "ttl-expired"
                self._punt(frame, INVALID_TTL)
                return None
        return frame  # set-queue: every port has just its default queue

    def _output(self, port: int, frame: Frame) -> None:
        if port <= wire.PORT_MAX or port == wire.PORT_LOCAL:
            if port == self._in_port:
                self.dropped = "ingress-port"
            else:
                self._leave(port, frame)
        elif port == wire.PORT_CONTROLLER:
            rule = self.entries[-1].rule if self.entries else None
            is_table_miss = rule is not None and not rule.priority and not rule.match.mask
            self._punt(frame, NO_MATCH if is_table_miss else BY_ACTION)
        elif port == wire.PORT_IN_PORT:
            if self._in_port == wire.PORT_CONTROLLER:
                self._punt(frame, BY_ACTION)
            else:
                self._leave(self._in_port, frame)
        elif port == wire.PORT_TABLE:
            self._run_tables(frame)
            self._metadata, self._from_action_set = 0, False
        else:
            self._flood(frame)

    def _flood(self, frame: Frame) -> None:
        self.floods_or_groups = True
        self._actions_left -= len(self._ports)
        self.exits += [
            (number, frame)
            for number, port in self._ports.items()
            if number != self._in_port and port.is_live and not port.config & CONFIG_NO_FWD
        ]

    def _leave(self, number: int, frame: Frame) -> None:
        port = self._ports.get(number)
        if port is not None and port.config & (CONFIG_PORT_DOWN | CONFIG_NO_FWD):
            self.dropped = "disabled-port"
        else:
            self.exits.append((number, frame))

    def _punt(self, frame: Frame, reason: int) -> None:
        port = self._ports.get(self._in_port)
        if port is not None and port.config & CONFIG_NO_PACKET_IN:
            self.dropped = "disabled-port"
            return
        if self._exceeds(METER_CONTROLLER, frame):
            return
        entry = self.entries[-1] if self.entries else None
        self.punts.append(Punt(frame, reason, entry, self._metadata, self._from_action_set))

    def _run_group(self, group_id: int, frame: Frame, depth: int) -> None:
        self.floods_or_groups = True
        if depth >= MAX_CHAIN:
            self.dropped = "switch-limit"
            return
        group = self._groups.by_id[group_id]
        buckets = self._groups.buckets_for(group, frame.headers)
        self.hashes_or_readdresses |= group.type == SELECT
        self._actions_left -= len(group.buckets)
        self.buckets.append((group, buckets))
        if not buckets:
            self.dropped = "dead-group"
        for bucket in buckets:
            self.apply(bucket.actions, frame, depth + 1)
