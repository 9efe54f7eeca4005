"""The state of one switch, and all that happens to it other than a controller's message."""

from math import inf
from struct import Struct as Layout

from msgspec import Struct

from winnow.fabric.frame import Frame
from winnow.fabric.openflow import wire
from winnow.fabric.openflow.fields import IN_PORT, METADATA
from winnow.fabric.openflow.match import encode_match
from winnow.fabric.openflow.wire import Type, encode
from winnow.fabric.switches.channels import ControllerConnections
from winnow.fabric.switches.groups import Groups
from winnow.fabric.switches.meters import Meters
from winnow.fabric.switches.pipeline import Passage, Punt
from winnow.fabric.switches.ports import Port
from winnow.fabric.switches.tables import SEND_FLOW_REMOVED, FlowEntry, Rule, Tables
from winnow.trace.targets.target import Switches

PACKET_IN = Layout("!IHBBQ")
FLOW_REMOVED = Layout("!QHBBIIHHQQ")
PORT_STATUS = Layout("!B7x")


class Effects(Struct, gc=False):
    """All that one call made a switch do. It can be pickled."""

    messages: list[tuple[int, bytes]] = []  # each with the replica that it is for
    frames: list[tuple[int, Frame]] = []  # each with the port that it leaves by
    edited_rules: list[Rule] = []  # added, removed, or given other instructions
    edited_otherwise: bool = False  # a group or a port's configuration changed
    changed: bool = False  # a controller really changed something
    warning: str = ""
    # The state after the call, so that the network never needs to ask.
    master: int | None = None
    next_expiry_s: float = inf


class Datapath:
    def __init__(self, number: int, ports: dict[int, bool], limits: Switches, now_s: float) -> None:
        self.number = number
        self.booted_s = now_s
        self.ports = {port: Port(number, port, ports[port]) for port in sorted(ports)}
        self.tables = Tables(limits.tables, limits.table_size)
        self.groups = Groups(number, self.ports)
        self.meters = Meters()
        self.channels = ControllerConnections()

    def imagined_passage(self, in_port: int) -> Passage:
        return Passage(self.tables, self.groups, self.ports, in_port, None)

    def passage(self, in_port: int, now_s: float) -> Passage:
        def admits(meter_id: int, frame: Frame) -> bool:
            return self.meters.admits(meter_id, frame.size_bytes, now_s)

        metering = admits if self.meters.by_id else None
        return Passage(self.tables, self.groups, self.ports, in_port, metering)

    def carry_out(
        self, passage: Passage, in_port: int, size_bytes: int, now_s: float, effects: Effects
    ) -> None:
        """Count a real frame's passage, and send its copies on their way."""
        for table_id, _ in passage.lookups:
            self.tables[table_id].lookup_count += 1
        for entry in passage.entries:
            self.tables[entry.rule.table].matched_count += 1
            entry.used_s = now_s
            entry.packet_count += 1
            entry.byte_count += size_bytes
        for group, buckets in passage.buckets:
            group.packet_count += 1
            group.byte_count += size_bytes
            for bucket in buckets:
                bucket.packet_count += 1
                bucket.byte_count += size_bytes
        for number, frame in passage.exits:
            port = self.ports.get(number)
            if port is not None and port.link_up:
                port.sent_packets += 1
                port.sent_bytes += frame.size_bytes
                effects.frames.append((number, frame))
        for punt in passage.punts:
            self._announce(Type.PACKET_IN, punt.reason, _packet_in(punt, in_port), effects)

    def report_port(self, port: Port, reason: int, effects: Effects) -> None:
        self._announce(Type.PORT_STATUS, reason, PORT_STATUS.pack(reason) + port.encode(), effects)

    def report_removal(self, entry: FlowEntry, reason: int, now_s: float, effects: Effects) -> None:
        rule = entry.rule
        effects.edited_rules.append(rule)
        if entry.flags & SEND_FLOW_REMOVED:
            body = FLOW_REMOVED.pack(
                entry.cookie,
                rule.priority,
                reason,
                rule.table,
                *wire.duration(entry.added_s, now_s),
                entry.idle_timeout_s,
                entry.hard_timeout_s,
                entry.packet_count,
                entry.byte_count,
            )
            self._announce(Type.FLOW_REMOVED, reason, body + rule.match.wire, effects)

    def _announce(self, message_type: Type, reason: int, body: bytes, effects: Effects) -> None:
        message = encode(message_type, 0, body)
        for replica in self.channels.audience(message_type, reason):
            effects.messages.append((replica, message))


def _packet_in(punt: Punt, in_port: int) -> bytes:
    """The switch has no buffers, so the whole frame goes, whatever length was asked for."""
    data = punt.frame.to_bytes()
    table = 0 if punt.entry is None else punt.entry.rule.table
    cookie = wire.ALL_ONES_64 if punt.entry is None or punt.from_action_set else punt.entry.cookie
    oxm = IN_PORT.oxm(in_port) + (METADATA.oxm(punt.metadata) if punt.metadata else b"")
    start = PACKET_IN.pack(wire.NO_BUFFER, min(len(data), 0xFFFF), punt.reason, table, cookie)
    body = start + encode_match(oxm) + bytes(2) + data
    return body[: wire.MAX_MESSAGE_BYTES - wire.HEADER.size]
