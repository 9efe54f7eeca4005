"""A *door* is a socket on which Winnow listens in one process's network, for a port of another.

A call to a closed port must be refused, but the kernel accepts every call to a listening door, and
the real port may close at any moment. So a filter keeps the first packet of each call from the
door. A raw socket, the *bell*, shows that packet to Winnow, which looks at the real port:

    the port is closed      Winnow sends the reset that the kernel would have sent
    it is open              Winnow sends the packet again, with a mark that the filter lets pass
"""

import ctypes
import socket
import struct
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal, NamedTuple

from winnow.testbed.errors import ControllerError
from winnow.testbed.system.addresses import Endpoint, ProcessId
from winnow.testbed.system.netlink import LOOPBACK_INDEX, Address
from winnow.testbed.system.poller import Poller
from winnow.testbed.system.stacks import OWN_MARK, PrivateStack, Stack
from winnow.trace.outcome import Reason

# A door is shut while the port's process is down. It has no filter while calls may wait for it.
DoorState = Literal["shut", "guarded", "open"]
RECEIVE_BUFFER_BYTES = 4 << 20

_BACKLOG = 2000
_ATTACH_FILTER, _DETACH_FILTER = 26, 27
_SYN, _RESET, _ACK = 0x02, 0x04, 0x10
_FLAGS_AT, _CHECKSUM_AT = 13, 16  # in a TCP header
# Classic BPF, as in linux/filter.h.
_LOAD_WORD, _LOAD_BYTE, _LOAD_BYTE_AFTER, _FIND_HEADERS_END = 0x20, 0x30, 0x50, 0xB1
_AND, _IF_EQUAL, _KEEP_BYTES = 0x54, 0x15, 0x06
_PACKETS_INTERFACE, _PACKETS_MARK, _ALL = 0xFFFFF008, 0xFFFFF014, 0xFFFFFFFF
# A TCP socket's filter sees a packet from its TCP header on, and a raw one's from its IP header.
_ALL_BUT_UNMARKED_CALLS = (
    (_LOAD_BYTE, 0, 0, _FLAGS_AT),
    (_AND, 0, 0, _SYN | _ACK),
    (_IF_EQUAL, 0, 2, _SYN),
    (_LOAD_WORD, 0, 0, _PACKETS_MARK),
    (_IF_EQUAL, 0, 1, OWN_MARK),
    (_KEEP_BYTES, 0, 0, _ALL),
    (_KEEP_BYTES, 0, 0, 0),
)
_CALLS_OF_THE_PROCESS = (
    (_FIND_HEADERS_END, 0, 0, 0),
    (_LOAD_BYTE_AFTER, 0, 0, _FLAGS_AT),
    (_AND, 0, 0, _SYN | _ACK),
    (_IF_EQUAL, 0, 3, _SYN),
    (_LOAD_WORD, 0, 0, _PACKETS_MARK),
    (_IF_EQUAL, 1, 0, OWN_MARK),
    (_KEEP_BYTES, 0, 0, _ALL),
    (_KEEP_BYTES, 0, 0, 0),
)
# A packet loses its mark on the cable, and only Winnow sends over that to a process's inside.
_NONE_FROM_THE_CABLE = (
    (_LOAD_WORD, 0, 0, _PACKETS_INTERFACE),
    (_IF_EQUAL, 1, 0, LOOPBACK_INDEX),
    (_KEEP_BYTES, 0, 0, 0),
)


class AcceptedCall(NamedTuple):
    """A connection that a door has accepted."""

    connection: socket.socket
    source: Address
    called_host: str


@dataclass(eq=False)
class Door:
    endpoint: Endpoint
    caller: ProcessId | None  # whose network it is in; None where all share one
    stack: Stack
    host: str
    far_stack: Stack  # from which Winnow calls the real port
    poller: Poller
    on_call: Callable[["Door", AcceptedCall], None]
    state: DoorState = "shut"

    def __post_init__(self) -> None:
        self._socket = self.stack.make_socket()
        try:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self._socket.bind((self.host, self.endpoint.front_port))
        except OSError:
            self._socket.close()
            raise

    def set_state(self, state: DoorState) -> None:
        if state == self.state:
            return
        if state == "guarded":
            attach_filter(self._socket, _ALL_BUT_UNMARKED_CALLS)
        if self.state == "shut":
            self._listen()
            self.poller.watch(self._socket.fileno(), self.accept)
        elif state == "shut":
            self.poller.forget(self._socket.fileno())
            self._socket.shutdown(socket.SHUT_RD)  # it listens no more, but keeps its port
        if self.state == "guarded":
            self._socket.setsockopt(socket.SOL_SOCKET, _DETACH_FILTER, 0)
        self.state = state

    def _listen(self) -> None:
        try:
            self._socket.listen(_BACKLOG)
        except OSError as error:
            endpoint = self.endpoint
            if not endpoint.channel:
                raise
            taker = f'"{self.caller.name}"' if self.caller else "another program"
            raise ControllerError(
                f'{taker} listens on port {endpoint.front_port}, which is "{endpoint.channel}" of '
                f'"{endpoint.owner.name}" (list each port under the process that listens on it)',
                Reason.FAILED_START if self.caller else Reason.PORT_TAKEN,
            ) from error

    def accept(self) -> None:
        """Takes all the calls that have come."""
        for _ in range(_BACKLOG):
            try:
                accepted, source = self._socket.accept()
            except OSError:
                return
            connection = self.stack.adopt(accepted.detach())
            self.on_call(self, AcceptedCall(connection, source, connection.getsockname()[0]))
            self.poller.keep_up()

    def close(self) -> None:
        self.poller.forget(self._socket.fileno())
        self._socket.close()


class Ring(NamedTuple):
    """The first packet of a call that a process has made."""

    source: Address
    called: Address
    segment: bytes


class Bell:
    """Hears every call that a process makes in one stack.

    It must hear none of Winnow's own. A refused one is made again whenever Winnow's loop wakes, so
    it would keep waking that loop, and the controller would never count as idle.
    """

    def __init__(self, stack: PrivateStack, *, is_inside: bool = False) -> None:
        self._socket = stack.make_special(socket.AF_INET, socket.IPPROTO_TCP)
        first = _NONE_FROM_THE_CABLE if is_inside else ()
        attach_filter(self._socket, (*first, *_CALLS_OF_THE_PROCESS))
        self._socket.setsockopt(socket.IPPROTO_IP, socket.IP_HDRINCL, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, OWN_MARK)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)

    def fileno(self) -> int:
        return self._socket.fileno()

    def rings(self) -> Iterator[Ring]:
        with suppress(OSError):
            for _ in range(_BACKLOG):
                packet = self._socket.recv(1 << 16)
                segment = packet[4 * (packet[0] & 0xF) :]
                hosts = map(socket.inet_ntoa, (packet[12:16], packet[16:20]))
                source, called = zip(hosts, struct.unpack_from(">HH", segment), strict=True)
                yield Ring(source, called, segment)

    def repeat(self, ring: Ring) -> None:
        """TCP ignores the copy if the packet had got through after all."""
        self._send(ring.source[0], ring.called[0], ring.segment)

    def refuse(self, ring: Ring) -> None:
        expected = (int.from_bytes(ring.segment[4:8]) + 1) % 2**32
        ports, words = (ring.called[1], ring.source[1]), 5
        reset = struct.pack(">HH4xIBB6x", *ports, expected, words << 4, _RESET | _ACK)
        self._send(ring.called[0], ring.source[0], reset)

    def _send(self, source: str, dest: str, segment: bytes) -> None:
        hosts = socket.inet_aton(source) + socket.inet_aton(dest)
        before, after = segment[:_CHECKSUM_AT], segment[_CHECKSUM_AT + 2 :]
        summed = hosts + struct.pack(">HH", socket.IPPROTO_TCP, len(segment)) + before + after
        checksum = -int.from_bytes(summed + bytes(len(summed) % 2)) % 0xFFFF  # as in RFC 1071
        # The kernel fills in the length and the checksum of the IP header.
        header = struct.pack(">B7xBB2x", 0x45, 255, socket.IPPROTO_TCP) + hosts
        with suppress(OSError):  # then the caller's TCP tries again
            self._socket.sendto(header + before + checksum.to_bytes(2) + after, (dest, 0))

    def close(self) -> None:
        self._socket.close()


def attach_filter(filtered: socket.socket, program: Sequence[tuple[int, int, int, int]]) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    where = struct.pack("HP", len(program), ctypes.addressof(code))
    filtered.setsockopt(socket.SOL_SOCKET, _ATTACH_FILTER, where)
