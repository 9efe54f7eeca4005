"""Notices that someone else has changed a folder, at a cost that does not grow with its files.

A folder's time of change moves whenever a file in it is added, renamed or removed. The store notes
that time after each change of its own. So if it ever finds another time, files may have vanished.
"""

import contextlib
import errno
import threading
from collections.abc import Iterator
from pathlib import Path


class WatchedFolder:
    def __init__(self, path: Path) -> None:
        self.outside_changes = 0
        self.path = path
        self._lock = threading.Lock()
        self._expected = self._stamp()

    @property
    def exists(self) -> bool:
        """Whether it was there at the last look."""
        return isinstance(self._expected, tuple)

    @property
    def is_absent(self) -> bool:
        """Whether it was missing at the last look, with no other error."""
        return self._expected == errno.ENOENT

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        """The store makes its own changes in this block, which should be as short as possible."""
        with self._lock:
            self._compare()
            try:
                yield
            finally:
                self._expected = self._stamp()

    def look(self) -> None:
        # Whoever holds the lock has just looked.
        if self._lock.acquire(blocking=False):
            try:
                self._compare()
            finally:
                self._lock.release()

    def _compare(self) -> None:
        if (stamp := self._stamp()) != self._expected:
            self._expected = stamp
            self.outside_changes += 1

    def _stamp(self) -> object:
        try:
            status = self.path.stat()
        except OSError as error:
            return error.errno
        return status.st_ino, status.st_ctime_ns
