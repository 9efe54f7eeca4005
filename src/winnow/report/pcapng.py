"""A trace as a packet capture.

Winnow records messages, not packets, so the TCP around them is made up:

    switch      10.0.0.1 and up, in the topology's order; it dials port 6653
    replica N   172.16.0.(N+1); its peers dial port 47000, and the target's other ports follow.
                BGP has port 179, and HTTP/2 port 80
    Winnow      172.31.0.1. Each input, state change and wait for quiet is a commented syslog packet

A message stands where it was sent. One that was held or lost says so in a comment.
A trace has no HTTP/2 around its switches' gRPC messages, so each is a syslog packet in words.
"""

import struct
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from ipaddress import IPv4Address

from winnow.protocols.link_state import ISIS_HEADER, OSPF_PROTOCOL
from winnow.report.listing import text_of
from winnow.trace.events import Connection, Fate, Message, Node, Outcome, Record, StateChange, Trace
from winnow.trace.targets.layout import Layout, machines_in
from winnow.trace.targets.processes import PEER_PORT as PEER_CHANNEL
from winnow.trace.words import describe_violation

OPENFLOW_PORT = 6653
_BGP_PORT, _BFD_PORT = 179, 3784
_HTTP_PORT = 80  # Wireshark looks for HTTP/2, and so for gRPC, only on the ports of HTTP
PEER_PORT = 47000

_FIRST_SWITCH = int(IPv4Address("10.0.0.1"))
_FIRST_REPLICA = int(IPv4Address("172.16.0.1"))
_WINNOW = int(IPv4Address("172.31.0.1"))
_SYSLOG_PORT = 514
_SYSLOG_NOTICE = b"<133>"
# Wireshark gives these ports to no protocol of its own.
_CLIENT_PORTS = range(50_000, 54_000)
_MOST_SYSLOG_CHARACTERS = 8000
_MOST_PAYLOAD_BYTES = 60_000
_MOST_COMMENT_CHARS = 4000

_SECTION, _INTERFACE, _NAMES, _PACKET = 0x0A0D0D0A, 1, 4, 6
_ETHERNET = 1
_TCP, _UDP = 6, 17
_FIN, _SYN, _PUSH, _ACK = 0x01, 0x02, 0x08, 0x10
# The largest segment, and a window scale, without which a long stream would look stalled.
_SYN_OPTIONS = bytes.fromhex("0204ffff 01 03030e")
_COMMENT = _IPV4_NAME = 1
_END_OF_OPTIONS = bytes(4)


def pcapng_of(trace: Trace) -> Iterator[bytes]:
    """Yields the bytes of the capture file, one pcapng block at a time."""
    header, summary = trace.header, trace.summary
    wire = _Wire(trace)
    verdict = "no verdict" if summary.unjudged else "no violation"
    verdict = describe_violation(summary.violation) if summary.violation else verdict
    title = _option(_COMMENT, f"A run of {header.target.name} under Winnow: {verdict}")
    yield _block(_SECTION, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1) + title + _END_OF_OPTIONS)
    yield _block(_INTERFACE, struct.pack("<HHI", _ETHERNET, 0, 0))
    yield _block(_NAMES, b"".join(wire.names()) + _END_OF_OPTIONS)

    began_us = int(header.started_unix_s * 1e6)
    outcomes = {each.message: each for each in trace.records if type(each) is Outcome}
    for position, record in enumerate(trace.records):
        for frame, comment in wire.frames_of(record, outcomes.get(position)):
            yield _packet(began_us + record.time_us, frame, comment)
    if summary.violation:
        text = f"violation: {verdict}"
        yield _packet(began_us + int(summary.seconds * 1e6), _syslog(_WINNOW, text), text)


@dataclass(slots=True)
class _End:
    address: int
    port: int
    sequence: int = 0


class _Wire:
    """Makes up the Ethernet frames for a trace's records, and keeps each TCP connection's sequence
    numbers.
    """

    def __init__(self, trace: Trace) -> None:
        switches, machines = (
            trace.header.topology.switches,
            machines_in(trace.header.target, trace.header.topology),
        )
        self._addresses = {switch: _FIRST_SWITCH + at for at, switch in enumerate(switches)}
        self._addresses |= {~replica: _FIRST_REPLICA + replica for replica in machines}
        channels = Layout(trace.header.target).channels
        others = [name for name in channels if name != PEER_CHANNEL]
        self._ports = {name: PEER_PORT + at for at, name in enumerate(others, start=1)}
        self._ports |= {name: _BGP_PORT for name, it in channels.items() if it.framing == "bgp"}
        self._has_grpc = bool(trace.header.target.grpc)
        self._ports |= {name: _HTTP_PORT for name, it in channels.items() if it.framing == "http2"}
        self._of_bfd = {name for name, it in channels.items() if it.framing == "bfd"}
        # By client, server, and the number of a connection between processes.
        self._open: dict[tuple[Node, Node, int], tuple[_End, _End]] = {}
        self._dialled: Counter[Node] = Counter()

    def names(self) -> Iterator[bytes]:
        names = {_WINNOW: "winnow"}
        for node, address in self._addresses.items():
            names[address] = f"switch-{node}" if node >= 0 else f"replica-{~node}"
        for address, name in names.items():
            yield _option(_IPV4_NAME, address.to_bytes(4) + name.encode() + b"\0")

    def frames_of(self, record: Record, outcome: Outcome | None) -> Iterator[tuple[bytes, str]]:
        """Yields the frames that stand for one record, each with the comment that Wireshark shows
        on it.
        """
        match record:
            case Message():
                yield from self._message(record, _fate_of(record, outcome))
            case Connection(switch=switch, replica=replica) if not self._has_grpc:
                yield from ((frame, "") for frame in self._close(switch, ~replica))
                if record.is_open:
                    yield from ((frame, "") for frame in self._connect(switch, ~replica))
            case StateChange():
                yield _syslog(self._addresses[~record.replica], text_of(record)), text_of(record)
            case Outcome():
                pass
            case _:
                yield _syslog(_WINNOW, text_of(record)), text_of(record)

    def _message(self, message: Message, comment: str) -> Iterator[tuple[bytes, str]]:
        route = message.route
        if route is None and self._has_grpc:
            text = text_of(message)[:_MOST_SYSLOG_CHARACTERS]
            yield _syslog(self._addresses[message.source], text), comment or text
            return
        if route and route.channel in self._of_bfd:
            source, dest = self._addresses[message.source], self._addresses[message.dest]
            yield _datagram(source, dest, _BFD_PORT, message.data[:_MOST_PAYLOAD_BYTES]), comment
            return
        if route and message.label.startswith(("OSPF ", "IS-IS ")):
            source, dest = self._addresses[message.source], self._addresses[message.dest]
            yield _link_state_frame(source, dest, message), comment
            return
        is_reply = route.is_reply if route else message.source < message.dest
        ends = (message.source, message.dest)
        client, server = reversed(ends) if is_reply else ends
        key = (client, server, route.connection if route else 0)
        if key not in self._open:
            port = self._ports.get(route.channel, PEER_PORT) if route else PEER_PORT
            yield from ((frame, "") for frame in self._connect(*key, port))
        sender, receiver = reversed(self._open[key]) if is_reply else self._open[key]
        for start in range(0, len(message.data), _MOST_PAYLOAD_BYTES):
            payload = message.data[start : start + _MOST_PAYLOAD_BYTES]
            yield _segment(sender, receiver, _PUSH | _ACK, payload), comment

    def _connect(
        self, client: Node, server: Node, number: int = 0, peer_port: int = PEER_PORT
    ) -> Iterator[bytes]:
        port = _CLIENT_PORTS[self._dialled[client] % len(_CLIENT_PORTS)]
        self._dialled[client] += 1
        near = _End(self._addresses[client], port)
        far = _End(self._addresses[server], OPENFLOW_PORT if client >= 0 else peer_port)
        self._open[client, server, number] = (near, far)
        yield _segment(near, far, _SYN)
        yield _segment(far, near, _SYN | _ACK)
        yield _segment(near, far, _ACK)

    def _close(self, client: Node, server: Node) -> Iterator[bytes]:
        if ends := self._open.pop((client, server, 0), None):
            near, far = ends
            yield _segment(near, far, _FIN | _ACK)
            yield _segment(far, near, _FIN | _ACK)


def _fate_of(message: Message, outcome: Outcome | None) -> str:
    if message.fate is Fate.DELIVERED:
        return ""
    if message.fate is Fate.LOST:
        return "lost: it never arrived"
    if outcome is None:
        return "held to the end of the run"
    ending = "lost" if outcome.fate is Fate.LOST else "delivered"
    return f"held for {(outcome.time_us - message.time_us) / 1000:.3f} ms, and then {ending}"


def _segment(sender: _End, receiver: _End, flags: int, payload: bytes = b"") -> bytes:
    acknowledged = receiver.sequence if flags & _ACK else 0
    head = struct.pack(
        ">HHIIBBH", sender.port, receiver.port, sender.sequence, acknowledged, 0x50, flags, 0xFFFF
    )
    if flags & _SYN:
        head, payload = head[:12] + b"\x70" + head[13:], _SYN_OPTIONS
    advance = 1 if flags & (_SYN | _FIN) else len(payload)
    sender.sequence = (sender.sequence + advance) % 2**32
    pseudo = struct.pack(">IIHH", sender.address, receiver.address, _TCP, 20 + len(payload))
    checksum = _checksum(pseudo + head + payload)
    return _frame(sender.address, receiver.address, _TCP, head + checksum + bytes(2) + payload)


def _syslog(source: int, text: str) -> bytes:
    payload = _SYSLOG_NOTICE + text[:_MOST_COMMENT_CHARS].encode("ascii", "backslashreplace")
    return _datagram(source, _WINNOW, _SYSLOG_PORT, payload)


def _datagram(source: int, dest: int, port: int, payload: bytes) -> bytes:
    head = struct.pack(">HHHH", port, port, 8 + len(payload), 0)
    return _frame(source, dest, _UDP, head + payload)


def _link_state_frame(source: int, dest: int, message: Message) -> bytes:
    if message.label.startswith("OSPF"):
        return _frame(source, dest, OSPF_PROTOCOL, message.data)
    body = ISIS_HEADER + message.data
    return struct.pack(">HIHIH", 0x0200, dest, 0x0200, source, len(body)) + body


def _frame(source: int, dest: int, protocol: int, body: bytes) -> bytes:
    start = struct.pack(">BBHHHBB", 0x45, 0, 20 + len(body), 0, 0x4000, 64, protocol)
    addresses = struct.pack(">II", source, dest)
    ethernet = struct.pack(">HIHIH", 0x0200, dest, 0x0200, source, 0x0800)
    return ethernet + start + _checksum(start + addresses) + addresses + body


def _checksum(data: bytes) -> bytes:
    # The ones' complement sum of 16-bit words is the whole number's remainder by 0xFFFF.
    return (-int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF).to_bytes(2)


def _packet(time_us: int, frame: bytes, comment: str) -> bytes:
    high, low = divmod(time_us % 2**64, 2**32)
    options = _option(_COMMENT, comment) + _END_OF_OPTIONS if comment else b""
    head = struct.pack("<IIIII", 0, high, low, len(frame), len(frame))
    return _block(_PACKET, head + _padded(frame) + options)


def _option(code: int, value: bytes | str) -> bytes:
    if isinstance(value, str):
        value = value[:_MOST_COMMENT_CHARS].encode(errors="replace")
    return struct.pack("<HH", code, len(value)) + _padded(value)


def _block(kind: int, body: bytes) -> bytes:
    length = struct.pack("<I", len(body) + 12)
    return struct.pack("<I", kind) + length + body + length


def _padded(data: bytes) -> bytes:
    return data + bytes(-len(data) % 4)
