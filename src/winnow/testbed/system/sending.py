"""Writes to many sockets in one system call.

A write wakes the controller, which on a shared core takes that core at once, answers one switch,
and begins its next timed wait. That costs six switches between processes for each socket. But the
kernel hands the core over only when a call returns. So after one call for all the sockets, the
controller wakes once and finds every message, as it would with a core of its own.

The call is Linux's `io_submit`. Despite its name, it has finished with a non-blocking socket by the
time that it returns. journal/the-last-costs-of-a-replay.md has the figures.
"""

import ctypes
import errno
import os
import socket
import struct
import threading
from collections.abc import Sequence
from contextlib import suppress
from functools import cache

MOST_AT_ONCE = 256  # all programs of a machine share 65,536 such places

# The numbers of io_setup, io_submit and io_getevents.
_CALLS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}
_REQUEST = struct.Struct("=Q8xH2xIQQ24x")  # a tag, the operation, a descriptor, an address, a size
_RESULT = struct.Struct("=Q8xq8x")  # the tag, and what `write` would have returned
_WRITE = 1


class _Queue:
    """The kernel's queue of requests. It is kept, since to end one takes many milliseconds."""

    def __init__(self) -> None:
        self._libc, self._lock = ctypes.CDLL(None, use_errno=True), threading.Lock()
        self._requests = ctypes.create_string_buffer(MOST_AT_ONCE * _REQUEST.size)
        self._results = ctypes.create_string_buffer(MOST_AT_ONCE * _RESULT.size)
        first = ctypes.addressof(self._requests)
        addresses = range(first, first + len(self._requests), _REQUEST.size)
        self._addresses = (ctypes.c_ulong * MOST_AT_ONCE)(*addresses)
        self._id = ctypes.c_ulong()
        set_up, self._submit, self._collect = _CALLS[os.uname().machine]
        self._call(set_up, MOST_AT_ONCE, ctypes.addressof(self._id))

    def _call(self, *arguments: int) -> int:
        while (result := int(self._libc.syscall(*map(ctypes.c_long, arguments)))) < 0:
            if (code := ctypes.get_errno()) != errno.EINTR:
                raise OSError(code, os.strerror(code))
        return result

    def write(self, descriptors: Sequence[int], contents: Sequence[bytearray]) -> list[int]:
        joined, taken = b"".join(contents), 0
        address = ctypes.cast(ctypes.c_char_p(joined), ctypes.c_void_p).value or 0
        with self._lock:
            self._take_results(0)  # Ctrl-C may have left an earlier call's behind
            for at, (descriptor, content) in enumerate(zip(descriptors, contents, strict=True)):
                request = at, _WRITE, descriptor, address, len(content)
                _REQUEST.pack_into(self._requests, at * _REQUEST.size, *request)
                address += len(content)
            with suppress(OSError):
                requests = len(contents), ctypes.addressof(self._addresses)
                taken = self._call(self._submit, self._id.value, *requests)
            results: dict[int, int] = {}
            while len(results) < taken:
                results |= self._take_results(1)
        return [results[at] for at in range(taken)]

    def _take_results(self, least: int) -> dict[int, int]:
        place = ctypes.addressof(self._results)
        count = self._call(self._collect, self._id.value, least, MOST_AT_ONCE, place, 0)
        return dict(_RESULT.iter_unpack(ctypes.string_at(place, count * _RESULT.size)))


@cache
def _own_queue() -> _Queue | None:
    """It is tried out first, since a system that does not do this for sockets would make every
    connection seem broken.
    """
    near, far = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with near, far, suppress(OSError, KeyError):
        queue = _Queue()
        if queue.write([near.fileno()], [bytearray(b"?")]) == [1] and far.recv(2) == b"?":
            return queue
    return None


os.register_at_fork(after_in_child=_own_queue.cache_clear)  # the kernel gives a child no queue


def write_together(descriptors: Sequence[int], contents: Sequence[bytearray]) -> list[int]:
    """Writes to up to `MOST_AT_ONCE` non-blocking sockets, in their order. It gives for each how
    many bytes went, or else minus the error's number.

    The list ends early where the kernel has taken no more requests, and is empty on a system that
    lacks the call. The other sockets have then not been written to.
    """
    queue = _own_queue()
    return queue.write(descriptors, contents) if queue else []
