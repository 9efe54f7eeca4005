"""One packet socket at the far ends of all the routers' ports. It reads each frame that a router
sends, and sends the frames that a router is to receive.

An ordinary user may give a socket room for only some hundred frames, so they are read from a ring
that is shared with the kernel. See packet(7).
"""

import mmap
import select
import socket
import struct
from collections.abc import Iterator
from contextlib import suppress
from itertools import count

from winnow.fabric.wiring import Place
from winnow.testbed.system.netlink import LOOPBACK_INDEX, FarEnd
from winnow.testbed.system.stacks import PrivateStack

_ANY_ETHERTYPE = 3
_FIRST_INDEX = 1000  # some kernels put tunnels at the first indexes
_SOL_PACKET, _RING, _STATISTICS, _QUEUE_LONG_FRAMES, _RING_VERSION = 263, 5, 6, 7, 10
_SECOND_VERSION = 1
_SLOT_BYTES, _SLOTS_FOR_A_PORT, _FEWEST_SLOTS, _MOST_SLOTS = 2048, 64, 2048, 32768
_BLOCK_BYTES, _QUEUE_BYTES = 1 << 16, 4 << 20
# A slot's status, the frame's whole and kept lengths, its place, its VLAN tag, its interface, and
# whom it is for.
_SLOT = struct.Struct("=IIIH10xHH8xi2xB")
_IS_FULL, _IS_QUEUED, _LACKS_CHECKSUM, _HAS_TAG = 0x1, 0x2, 0x8, 0x10
_FENCE = bytes(12) + b"\x88\xb5" + bytes(46)
_FENCE_PATIENCE_MS = 10_000


class Tap:
    def __init__(self, outside: PrivateStack, ports: int) -> None:
        self.outside = outside
        self._socket = outside.make_special(socket.AF_PACKET, socket.htons(_ANY_ETHERTYPE))
        self._slots = min(max(ports * _SLOTS_FOR_A_PORT, _FEWEST_SLOTS), _MOST_SLOTS)
        size_bytes = self._slots * _SLOT_BYTES
        shape = _BLOCK_BYTES, size_bytes // _BLOCK_BYTES, _SLOT_BYTES, self._slots
        try:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _QUEUE_BYTES)
            self._socket.setsockopt(_SOL_PACKET, _RING_VERSION, _SECOND_VERSION)
            self._socket.setsockopt(_SOL_PACKET, _QUEUE_LONG_FRAMES, 1)
            self._socket.setsockopt(_SOL_PACKET, _RING, struct.pack("=4I", *shape))
            self._ring = mmap.mmap(self._socket.fileno(), size_bytes)
        except OSError:
            self._socket.close()
            raise
        self._far_ends: dict[Place, FarEnd] = {}
        self._places: dict[int, Place] = {}  # by the index of each far end
        self._indexes = count(_FIRST_INDEX)
        self._next_slot = 0
        self._is_fenced = False
        self._has_lost_frames = False

    def fileno(self) -> int:
        return self._socket.fileno()

    def new_far_end(self, place: Place) -> FarEnd:
        """Names the far end of a port. One from before a reboot is ignored from now on, and goes
        with its router's old namespace. To delete it would hold Winnow up.
        """
        if earlier := self._far_ends.get(place):
            del self._places[earlier.interface]
        self._places[index := next(self._indexes)] = place
        self._far_ends[place] = FarEnd(index, f"far{index}")
        return self._far_ends[place]

    def frames(self) -> Iterator[tuple[Place, bytes]]:
        """Yields the frames that have come, each with the port that it has left by."""
        ring = self._ring
        for _ in range(self._slots):
            at = self._next_slot * _SLOT_BYTES
            if not ring[at] & _IS_FULL:
                return
            status, size, kept, start, tag, tag_kind, index, whose = _SLOT.unpack_from(ring, at)
            is_queued = status & _IS_QUEUED
            frame = self._socket.recv(size) if is_queued else ring[at + start : at + start + kept]
            ring[at : at + 4] = bytes(4)
            self._next_slot = (self._next_slot + 1) % self._slots
            if index == LOOPBACK_INDEX:
                self._is_fenced = True
            elif len(frame) < size or status & _LACKS_CHECKSUM:
                self._has_lost_frames = True
            elif whose != socket.PACKET_OUTGOING and index in self._places:
                if status & _HAS_TAG:
                    frame = frame[:12] + struct.pack("!HH", tag_kind, tag) + frame[12:]
                yield self._places[index], frame

    def frames_under_way(self) -> Iterator[tuple[Place, bytes]]:
        """Also waits for those that the kernel has yet to deal with, as a busy one may put off. A
        frame of Winnow's own goes behind them, once into the router and once out of it.
        """
        ready = select.poll()
        ready.register(self._socket, select.POLLIN)
        for _ in range(2):
            self._is_fenced = False
            self._socket.sendto(_FENCE, ("lo", 0))
            yield from self.frames()
            while not self._is_fenced and not self.has_lost_frames:
                self._has_lost_frames = not ready.poll(_FENCE_PATIENCE_MS)
                yield from self.frames()

    def send(self, place: Place, frame: bytes) -> None:
        with suppress(OSError):  # the port has no carrier, or the frame is too long for it
            self._socket.sendto(frame, (self._far_ends[place].name, 0))

    @property
    def has_lost_frames(self) -> bool:
        _, dropped = struct.unpack("=II", self._socket.getsockopt(_SOL_PACKET, _STATISTICS, 8))
        self._has_lost_frames |= bool(dropped)
        return self._has_lost_frames

    def close(self) -> None:
        self._ring.close()
        self._socket.close()
