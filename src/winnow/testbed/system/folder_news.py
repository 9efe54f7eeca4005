"""Hears of the files that are opened, renamed or removed in some folders. See inotify(7)."""

import ctypes
import os
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

OPENED = 0x20
_MOVED_OUT, _MOVED_IN, _DELETED = 0x40, 0x80, 0x200
_EVENT = struct.Struct("=iI4xI")  # the number of its folder, its kind, and the length of its name


class FolderNews:
    def __init__(self, folders: Iterable[Path]) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        self.descriptor: int = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self.descriptor < 0:
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
        kinds = OPENED | _MOVED_OUT | _MOVED_IN | _DELETED
        self._folders = {
            libc.inotify_add_watch(self.descriptor, bytes(each), kinds): each for each in folders
        }

    def read(self) -> Iterator[tuple[Path, int]]:
        """Yields each path with what has happened to it, in order."""
        events, at = b"", 0
        with suppress(BlockingIOError):
            events = os.read(self.descriptor, 1 << 16)
        while at < len(events):
            number, kind, length = _EVENT.unpack_from(events, at)
            at += _EVENT.size + length
            if name := events[at - length : at].rstrip(b"\0"):
                yield self._folders[number] / os.fsdecode(name), kind

    def close(self) -> None:
        os.close(self.descriptor)
