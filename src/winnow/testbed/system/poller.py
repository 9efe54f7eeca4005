"""Non-blocking sockets, all served by one epoll loop.

One iteration of the loop may read, write or dial a thousand sockets, and each of those wakes a
controller that may share Winnow's core. The heartbeats between replicas cannot wait for the end of
all that. So their connections are marked *urgent*, and are served in the middle of an iteration
too.
"""

import errno
import fcntl
import operator
import select
import socket
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple, Protocol

from winnow.testbed.system.core_waits import CoreWaits
from winnow.testbed.system.owners import far_end
from winnow.testbed.system.sending import MOST_AT_ONCE, write_together

_READ_BYTES = 1 << 16
_FEWEST_AT_ONCE = 16  # sockets, for which one system call costs less than one each
_SELECT_LIMIT = 1024
_MAX_UNSENT_BYTES = 16 << 20
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_SIOCOUTQNSD = 0x894B  # asks how many bytes the kernel has yet to send
_URGENT_EVERY_S = 0.03
_STALL_S = 0.25


class Stalls(NamedTuple):
    """For how long Winnow's own event loop was held up in a run, as by a lack of CPU.

    Only spells of a quarter of a second or more count.
    """

    lagged_s: float = 0.0  # a single iteration of the loop took that long
    frozen_s: float = 0.0  # not even the urgent connections were served for that long
    checked_s: float = 0.0  # one check of the invariants took that long, which is not a lag

    def since(self, earlier: "Stalls") -> "Stalls":
        return Stalls(*map(operator.sub, self, earlier))


class Buffered(Protocol):
    """A socket whose writes wait until the loop flushes them."""

    @property
    def has_unsent(self) -> bool: ...

    def read(self) -> None: ...

    def flush(self) -> None: ...


class Poller:
    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._started_s, self._stopped_s = time.monotonic(), 0.0
        self.now_s = 0.0  # the controller's time since the run began, as of the latest `tick`
        self.skipped_s = 0.0  # how much of that time was skipped, and took no real time
        self.speed = 1.0
        self._lost_s = self._paced_at_s = 0.0  # by lower speeds, until the last change; and when
        self.unflushed: dict[Buffered, None] = {}
        self.unacknowledged: set[Wire] = set()
        self.urgent: dict[Buffered, None] = {}
        self.urgent_jobs: list[Callable[[], None]] = []  # done whenever those are served
        self.stalls = Stalls()
        self._has_carried_heartbeats = False
        self.is_starting_up = False  # no input has gone in yet
        self.core_waits = CoreWaits()
        self._waited_at_s = self._kept_up_at_s = self._ticked_at_s = 0.0

    def tick(self) -> float:
        real_s = (self._stopped_s or time.monotonic()) - self._started_s
        lost_s = self._lost_s + (real_s - self._paced_at_s) * (1 - self.speed)
        self.now_s, self._ticked_at_s = real_s + self.skipped_s - lost_s, real_s
        return self.now_s

    def set_speed(self, speed: float) -> None:
        """Makes `now_s` go on at this speed, as the controller's clocks do."""
        self._lost_s += ((real_s := self.real_s) - self._paced_at_s) * (1 - self.speed)
        self._paced_at_s, self.speed = real_s, speed

    @property
    def real_s(self) -> float:
        """The real seconds since the run began, which leave out any skipped time."""
        return (self._stopped_s or time.monotonic()) - self._started_s

    @contextmanager
    def standing_still(self) -> Iterator[None]:
        """The time in this block is no part of the run, as when a developer looks around."""
        self._stopped_s = time.monotonic()
        yield
        self._started_s += time.monotonic() - self._stopped_s
        self._stopped_s = 0.0

    def fileno(self) -> int:
        return self._epoll.fileno()

    def watch(self, descriptor: int, handler: Callable[[], None]) -> None:
        self._handlers[descriptor] = handler
        self._epoll.register(descriptor, select.EPOLLIN)

    def watch_for(self, descriptor: int, *, data: bool, room: bool) -> None:
        events = (select.EPOLLIN if data else 0) | (select.EPOLLOUT if room else 0)
        self._epoll.modify(descriptor, events)

    def forget(self, descriptor: int) -> None:
        if self._handlers.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def wait(self, timeout_s: float) -> list[tuple[int, int]]:
        """Waits up to `timeout_s` for sockets to become ready, and returns those that are."""
        if timeout_s > 0 and self._epoll.fileno() < _SELECT_LIMIT:
            # epoll rounds its timeout up to a millisecond, and races can be narrower than that.
            is_ready, _, _ = select.select([self._epoll], [], [], timeout_s)
            ready = self._epoll.poll(0) if is_ready else []
        else:
            ready = self._epoll.poll(max(timeout_s, 0))
        self._note_keeping_up()
        iteration_s, self._waited_at_s = self._kept_up_at_s - self._waited_at_s, self._kept_up_at_s
        if iteration_s > _STALL_S:
            self.stalls = self.stalls._replace(lagged_s=self.stalls.lagged_s + iteration_s)
        return ready

    def keep_up(self) -> None:
        """Serves the connections between the controller's processes, so that their heartbeats are
        not late, unless that was done within the last 30 ms.

        Call it between the parts of a long job, at points where a message can safely be handled.
        """
        if time.monotonic() - self._started_s < self._kept_up_at_s + _URGENT_EVERY_S:
            return
        self._note_keeping_up()
        for job in self.urgent_jobs:
            job()
        wires = list(self.urgent)
        for wire in wires:
            wire.read()
        for wire in wires:
            if wire.has_unsent:
                wire.flush()

    def note_check(self, took_s: float) -> None:
        if took_s > _STALL_S:
            self.stalls = self.stalls._replace(checked_s=self.stalls.checked_s + took_s)
            self._waited_at_s += took_s
            self.tick()

    def note_aftermath(self, took_s: float) -> None:
        """A wait that only follows a crash cannot have caused that, and so is no lag."""
        self._waited_at_s += took_s

    def excuse(self, spell_s: float) -> None:
        """Leaves a spell that has just ended out of all stalls. A negative one counts it again."""
        self._waited_at_s += spell_s
        self._kept_up_at_s += spell_s

    def _note_keeping_up(self) -> None:
        self.tick()
        real_s = self._ticked_at_s
        gap_s, self._kept_up_at_s = real_s - self._kept_up_at_s, real_s
        # With no heartbeat to hold up, a wait for the core parts nobody, and is only a lag. So is
        # one during the start-up, since the first input waits until the network has settled.
        self._has_carried_heartbeats |= bool(self.urgent)
        is_harmless = self.is_starting_up or not self._has_carried_heartbeats
        queued_s = self.core_waits.within(real_s - gap_s, real_s) if is_harmless else 0.0
        if (gap_s - queued_s) * self.speed > _STALL_S:  # a heartbeat is late by its own clock
            self.stalls = self.stalls._replace(frozen_s=self.stalls.frozen_s + gap_s)

    def serve(self, ready: list[tuple[int, int]]) -> None:
        for descriptor, _ in ready:
            handler = self._handlers.get(descriptor)
            if handler:
                handler()
                self.keep_up()

    def flush(self) -> None:
        while self.unflushed:
            wires, self.unflushed = list(self.unflushed), {}
            for first in range(0, len(wires), MOST_AT_ONCE):
                batch: Sequence[Buffered] = wires[first : first + MOST_AT_ONCE]
                if len(batch) >= _FEWEST_AT_ONCE:
                    batch = Wire.flush_together(batch)
                    self.keep_up()
                for wire in batch:
                    wire.flush()
                    self.keep_up()

    def acknowledge(self) -> None:
        """Sends the TCP acknowledgements that the kernel would delay.

        A controller that leaves Nagle's algorithm on holds its next message back until then,
        for up to 40 ms, and looks idle all the while.
        """
        while self.unacknowledged:
            self.unacknowledged.pop().acknowledge()

    def close(self) -> None:
        self._epoll.close()


def reset_on_close(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)


class Wire:
    """One non-blocking TCP connection.

    What is written to it is buffered, and sent when the event loop next calls `flush`.
    """

    def __init__(
        self,
        poller: Poller,
        connection: socket.socket,
        on_data: Callable[[bytes], None],
        on_end: Callable[[], None],
        is_urgent: bool = False,
    ) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._poller = poller
        self._socket = connection
        self._on_data = on_data
        self._on_end = on_end
        self._unsent = bytearray()
        self.sent_bytes = self.received_bytes = 0
        self._read_bytes = 0  # the other end is known to have read so many
        self._waits_for_room = False
        self._is_reading = True
        self._is_held_back = False
        self._is_urgent = is_urgent
        self._was_reset = False
        self.was_aborted = False  # a reset came in place of the end of the stream
        self.may_be_cut_short = False  # with TLS: no close_notify has come
        self.is_open = True
        poller.watch(connection.fileno(), self._serve)
        if is_urgent:
            poller.urgent[self] = None

    def write(self, data: bytes) -> None:
        self._unsent += data
        self._poller.unflushed[self] = None

    def flush(self) -> None:
        if not self.is_open:
            return
        try:
            result = self._socket.send(self._unsent)
        except OSError as error:
            result = -(error.errno or errno.EIO)
        self._note_sent(result)
        self._see_to_the_rest()

    @staticmethod
    def flush_together(batch: Sequence[Buffered]) -> list[Buffered]:
        """Flushes the TCP connections among these in one system call. Returns those that are still
        to be flushed.
        """
        wires = [each for each in batch if isinstance(each, Wire) and each.is_open]
        wires = [each for each in wires if len(each._unsent) <= _READ_BYTES]  # as all is copied
        descriptors = [each._socket.fileno() for each in wires]
        results = write_together(descriptors, [each._unsent for each in wires])
        sent = dict(zip(wires, results, strict=False))
        for wire, result in sent.items():
            wire._note_sent(result)
        for wire in sent:  # this may end a connection, whose owner may then flush or close others
            wire._see_to_the_rest()
        return [each for each in batch if each not in sent]

    def _note_sent(self, result: int) -> None:
        """Takes the number of bytes that have gone, or minus the number of an error."""
        if result >= 0:
            del self._unsent[:result]
            self.sent_bytes += result
        elif result != -errno.EAGAIN:
            # `read` reports the broken connection, after the data that did arrive.
            self._unsent.clear()
            self._note_error(-result)
        self._poller.unacknowledged.discard(self)

    def _see_to_the_rest(self) -> None:
        if not (self._unsent or self._waits_for_room) or not self.is_open:
            return
        # Whoever writes to an urgent wire is held back instead. A switch cannot be.
        if self.is_backed_up and not self._is_urgent:
            self._end()
        elif bool(self._unsent) != self._waits_for_room:
            self._waits_for_room = bool(self._unsent)
            self._rewatch()

    def hold_back(self, is_held_back: bool) -> None:
        """Stops reading for now, so that TCP makes the other end wait, or reads again."""
        if is_held_back != self._is_held_back:
            self._is_held_back = is_held_back
            self._rewatch()

    def _rewatch(self) -> None:
        if not (self.is_open and self._is_reading):
            return
        descriptor = self._socket.fileno()
        # epoll reports a reset whatever it is asked for, so an unread socket must leave it.
        self._poller.forget(descriptor)
        if self._waits_for_room or not self._is_held_back:
            self._poller.watch(descriptor, self._serve)
            self._poller.watch_for(
                descriptor, data=not self._is_held_back, room=self._waits_for_room
            )

    def acknowledge(self) -> None:
        if self.is_open:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)

    def _serve(self) -> None:
        if self._waits_for_room:
            self._poller.unflushed[self] = None
        self.read()

    def read(self) -> None:
        if self._is_held_back or not (self.is_open and self._is_reading):
            return
        try:
            data = self._socket.recv(_READ_BYTES)
        except BlockingIOError:
            return
        except OSError as error:
            data = b""
            self._note_error(error.errno)
        if data:
            self.received_bytes += len(data)
            self._poller.unacknowledged.add(self)
            self._on_data(data)
        else:
            self._end()

    def _note_error(self, code: int | None) -> None:
        self._was_reset = True
        # A reset that follows an orderly end is reported as a broken pipe.
        self.was_aborted |= self._is_reading and code == errno.ECONNRESET

    def _end(self) -> None:
        self._is_reading = False
        self._poller.forget(self._socket.fileno())
        self._on_end()

    @property
    def has_unsent(self) -> bool:
        return bool(self._unsent)

    @property
    def is_backed_up(self) -> bool:
        return len(self._unsent) > _MAX_UNSENT_BYTES

    def was_reset(self) -> bool:
        """Whether the other end has aborted, or had closed when it was last written to."""
        if self.is_open and (code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
            self._note_error(code)
        return self._was_reset

    def await_end(self, timeout_s: float) -> bool:
        """Waits for the socket of a killed process to close or abort, and notes which it was.
        Returns False if that is not known yet. One that has unread input is sure to abort.
        """
        ending = select.poll()
        ending.register(self._socket, select.POLLRDHUP)
        if not ending.poll(max(timeout_s, 0) * 1000):
            if not far_end(self._socket).unread_bytes:
                return False
            self._note_error(errno.ECONNRESET)
        self.was_reset()
        return True

    @property
    def would_lose_by_a_reset(self) -> bool:
        """Whether the kernel still holds bytes for which the other end has had no room."""
        with suppress(OSError):
            return not self.was_reset() and any(fcntl.ioctl(self._socket, _SIOCOUTQNSD, bytes(4)))
        return False

    @property
    def keepalive_in_s(self) -> float:
        """How soon the other end's kernel will check that this end is alive. It may be never."""
        return far_end(self._socket).keepalive_in_s

    @property
    def is_unread(self) -> bool:
        """Whether the other end has yet to read some of what was written."""
        return self.has_left_unread(self.sent_bytes)

    def has_left_unread(self, first_bytes: int) -> bool:
        """Whether the other end has yet to read some of the first bytes, up to that number."""
        return self.has_unsent or not self._has_read(first_bytes)

    @property
    def was_never_read(self) -> bool:
        return self.sent_bytes > 0 and not self._has_read(1)

    def _has_read(self, first_bytes: int) -> bool:
        if self._read_bytes < first_bytes:  # to ask the kernel costs as much as a message does
            self.note_read(self.sent_bytes - far_end(self._socket).unread_bytes)
        return self._read_bytes >= first_bytes

    def note_read(self, first_bytes: int) -> None:
        """Notes that the other end has read so many bytes, as an answer to them shows."""
        self._read_bytes = max(self._read_bytes, first_bytes)

    @property
    def written_bytes(self) -> int:
        return self.sent_bytes + len(self._unsent)

    def end_writing(self, *, is_whole: bool = True) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)

    def close(self, *, reset: bool = False) -> None:
        """Closes the connection. A reset leaves no TIME_WAIT behind, which could keep a restarted
        replica from binding its port.
        """
        if not self.is_open:
            return
        self.is_open = False
        self._poller.urgent.pop(self, None)
        with suppress(OSError):
            if reset:
                reset_on_close(self._socket)
            elif self._unsent:
                self._socket.send(self._unsent)
        self._poller.forget(self._socket.fileno())
        self._socket.close()


# Makes a Wire, plain or with TLS. It takes a socket, a function to call with the data that arrives,
# and one to call when the connection ends.
OpenWire = Callable[[socket.socket, Callable[[bytes], None], Callable[[], None]], Wire]
