"""Takes one frame through the flow tables, meters and groups of one switch.

The same code serves two kinds of frame. A real frame, which a host or a controller sent, is counted
and metered, and its copies leave the switch. An imagined frame, which the invariants use to find
out where traffic would go, changes nothing.
"""

from collections.abc import Iterable, Sequence
from struct import Struct as Layout

from msgspec import Struct, field

from winnow.fabric.frame import MAX_VLAN_TAGS, Frame
from winnow.fabric.openflow import actions, fields, wire
from winnow.fabric.openflow.actions import Action, as_action_set
from winnow.fabric.openflow.fields import IP_TTL, METADATA
from winnow.fabric.switches import ports
from winnow.fabric.switches.datapath import Datapath
from winnow.fabric.switches.groups import MAX_CHAIN, SELECT, Bucket
from winnow.fabric.switches.meters import METER_CONTROLLER
from winnow.fabric.switches.tables import Rule

PACKET_IN = Layout("!IHBBQ")
NO_MATCH, BY_ACTION, INVALID_TTL = range(3)  # the reasons for a packet-in
# Past so many ways through one switch, each bucket is still tried, but no more combinations are.
_MOST_COMBINATIONS = 64


class Forwarding(Struct, gc=False):
    """What a switch does with one frame, and which parts of the switch decided that."""

    exits: list[tuple[int, Frame]] = []  # each port that a copy is sent to, even if it is down
    to_controller: bool = False
    dropped: str = ""  # why a copy got no further, such as "no-entry"; empty if none was dropped
    rule: Rule | None = None  # the last flow entry that the frame matched
    lookups: list[tuple[int, int]] = []  # each table that it visited, with its headers there
    # The frame was flooded or given to a group, so a change to any port could alter the result.
    floods_or_groups: bool = False
    # Its destination was hashed or rewritten, so a frame for another host could fare differently
    # even if it matched the same entries.
    hashes_or_readdresses: bool = False
    sets_ttl: bool = False
    # What it does with such a frame if its flow hashes to other buckets or next hops.
    other_ways: "tuple[Forwarding, ...]" = ()


class _Pick(Struct, frozen=True, gc=False):
    """The bucket that a frame has taken in a select group, by its place among the live ones."""

    group: int
    taken: int
    live: int


def forwarding_of(switch: Datapath, in_port: int, frame: Frame) -> Forwarding:
    """What a switch would do with an imagined frame, whichever buckets its flow hashes to."""
    first = Passage(switch, in_port, None)
    result = first.enter(frame)
    if not first.picks:
        return result
    passages, tried = [(first, 0)], set(first.picks)
    for passage, imposed in passages:
        for at, pick in enumerate(passage.picks[imposed:], imposed):
            for other in (_Pick(pick.group, it, pick.live) for it in range(pick.live)):
                if other != pick and (other not in tried or len(passages) < _MOST_COMBINATIONS):
                    varied = Passage(switch, in_port, None, picks=(*passage.picks[:at], other))
                    varied.enter(frame)
                    passages.append((varied, at + 1))
                    tried.update(varied.picks)
    result.other_ways = tuple(passage.result for passage, _ in passages[1:])
    return result


class Passage(Struct, gc=False):
    """The state of one frame while it is inside one switch."""

    switch: Datapath
    in_port: int
    size_bytes: int | None  # of a real frame, for the counters; None for an imagined frame
    result: Forwarding = field(default_factory=Forwarding)
    metadata: int = 0
    cookie: int = wire.ALL_ONES_64  # for a packet-in: that of the entry whose actions are running
    actions_left: int = 10_000  # a limit, because chained groups can multiply a frame without end
    picks: tuple[_Pick, ...] = ()  # any that it is given at first stand in for the hash

    def enter(self, frame: Frame) -> Forwarding:
        """Handles a frame that arrives over a link or from a host, starting at table 0."""
        result = self.result
        if self.switch.ports[self.in_port].config & (ports.CONFIG_PORT_DOWN | ports.CONFIG_NO_RECV):
            result.dropped = "disabled-port"
            return result
        self._run_tables(frame)
        if not (result.exits or result.to_controller or result.dropped):
            result.dropped = "drop-entry"
        return result

    def apply(self, to_do: Iterable[Action], frame: Frame, depth: int = 0) -> Frame | None:
        """Carries out actions in order. Returns the rewritten frame, or None if one dropped it."""
        for action in to_do:
            self.actions_left -= 1
            if self.actions_left < 0:
                self.result.dropped = "switch-limit"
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
            headers = frame.headers | self.in_port | self.metadata << METADATA.shift
            self.result.lookups.append((table_id, headers))
            table = self.switch.tables.by_id[table_id]
            entry = table.lookup(headers)
            if self.size_bytes is not None:
                table.count_lookup(entry, self.size_bytes, self.switch.now_s)
            if entry is None:
                self.result.dropped = self.result.dropped or "no-entry"
                return
            self.result.rule, self.cookie = entry.rule, entry.cookie
            instructions = entry.rule.instructions
            if instructions.meter is not None and self._exceeds(instructions.meter, frame):
                return
            if (changed := self.apply(instructions.apply, frame)) is None:
                return
            frame = changed
            action_set = (
                instructions.write if instructions.clear else action_set + instructions.write
            )
            if instructions.metadata is not None:
                value, mask = instructions.metadata
                self.metadata = self.metadata & ~mask | value
            table_id = instructions.goto
        if action_set:
            cookie, self.cookie = self.cookie, wire.ALL_ONES_64  # no one entry owns an action set
            self.apply(as_action_set(action_set), frame)
            self.cookie = cookie

    def _exceeds(self, meter_id: int, frame: Frame) -> bool:
        """Whether the meter drops this frame for exceeding its rate.

        It never drops a frame that is only being traced to check the invariants.
        """
        meter = self.switch.meters.by_id.get(meter_id)
        if meter is None or self.size_bytes is None:
            return False
        return not meter.admits(frame.size_bytes, self.switch.now_s)

    def _rewrite(self, action: Action, frame: Frame) -> Frame | None:
        match action.type:
            case actions.SET_FIELD:
                changed = fields.FIELD_BY_NUMBER[action.field_number]
                self.result.hashes_or_readdresses |= bool(changed.mask & fields.DESTINATION_MASK)
                if changed is fields.VLAN_VID and not frame.is_tagged:
                    frame = frame.in_vlan(0)
                return frame.with_field(changed, action.argument)
            case actions.POP_VLAN:
                return frame.with_tag_popped()
            case actions.PUSH_VLAN:
                if len(frame.inner_tags) // 4 + 1 >= MAX_VLAN_TAGS:
                    self.result.dropped = "switch-limit"
                    return None
                return frame.with_tag_pushed(action.argument)
            case actions.SET_NW_TTL:
                self.result.sets_ttl = True
                return frame.with_field(IP_TTL, action.argument)
            case actions.DEC_NW_TTL if IP_TTL.exists_in(frame.headers):
                if (ttl := IP_TTL.read(frame.headers)) > 1:
                    return frame.with_field(IP_TTL, ttl - 1)
                self.result.dropped = "ttl-expired"
                self._send_to_controllers(frame, INVALID_TTL)
                return None
        return frame  # set-queue changes nothing, since every port has only its default queue

    def _output(self, port: int, frame: Frame) -> None:
        if port <= wire.PORT_MAX or port == wire.PORT_LOCAL:
            if port == self.in_port:
                self.result.dropped = "ingress-port"
            else:
                self._leave(port, frame)
        elif port == wire.PORT_CONTROLLER:
            rule = self.result.rule
            is_table_miss = rule is not None and not rule.priority and not rule.match.mask
            self._send_to_controllers(frame, NO_MATCH if is_table_miss else BY_ACTION)
        elif port == wire.PORT_IN_PORT:
            self._leave(self.in_port, frame)
        elif port == wire.PORT_TABLE:
            self._run_tables(frame)
            self.metadata = 0
        else:  # FLOOD or ALL
            self.result.floods_or_groups = True
            self.actions_left -= len(self.switch.ports)
            for number, each in self.switch.ports.items():
                if number != self.in_port and each.link_up and each.may_send:
                    self._leave(number, frame)

    def _leave(self, number: int, frame: Frame) -> None:
        port = self.switch.ports.get(number)
        if port is not None and not port.may_send:
            self.result.dropped = "disabled-port"
            return
        self.result.exits.append((number, frame))
        if self.size_bytes is not None and port is not None and port.link_up:
            port.sent.count(frame.size_bytes)
            self.switch.effects.frames.append((number, frame))

    def _send_to_controllers(self, frame: Frame, reason: int) -> None:
        port = self.switch.ports.get(self.in_port)
        if port is not None and port.config & ports.CONFIG_NO_PACKET_IN:
            self.result.dropped = "disabled-port"
            return
        self.result.to_controller |= reason != INVALID_TTL
        if self.size_bytes is None or self._exceeds(METER_CONTROLLER, frame):
            return
        # The switch has no buffers, so it sends the whole frame, whatever length was asked for.
        data, table = frame.to_bytes(), self.result.rule.table if self.result.rule else 0
        start = PACKET_IN.pack(wire.NO_BUFFER, min(len(data), 0xFFFF), reason, table, self.cookie)
        oxm = fields.IN_PORT.oxm(self.in_port)
        oxm += METADATA.oxm(self.metadata) if self.metadata else b""
        body = start + wire.element(wire.OXM_MATCH, oxm) + bytes(2) + data
        self.switch.announce("PACKET_IN", reason, body)

    def _run_group(self, group_id: int, frame: Frame, depth: int) -> None:
        self.result.floods_or_groups = True
        if depth >= MAX_CHAIN:
            self.result.dropped = "switch-limit"
            return
        group = self.switch.groups.by_id[group_id]
        buckets = self.switch.groups.buckets_for(group)
        if group.type == SELECT and len(buckets) > 1:
            buckets = (buckets[self._pick(group_id, buckets, frame)],)
        self.actions_left -= len(group.buckets)
        if self.size_bytes is not None:
            for counted in (group, *buckets):
                counted.count(self.size_bytes)
        if not buckets:
            self.result.dropped = "dead-group"
        for bucket in buckets:
            self.apply(bucket.actions, frame, depth + 1)

    def _pick(self, group_id: int, buckets: Sequence[Bucket], frame: Frame) -> int:
        self.result.hashes_or_readdresses = True
        if self.size_bytes is None:
            for pick in self.picks:
                if pick.group == group_id:
                    return pick.taken
        taken = self.switch.groups.hashed_to(buckets, frame.headers)
        self.picks += (_Pick(group_id, taken, len(buckets)),)
        return taken
