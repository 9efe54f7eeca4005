"""Finds out from the kernel at which offset a log file is being written.

A program that opens its old log without emptying it or appending to it writes over the old lines.
The file cannot show a line that has landed on the very same text, but the writer's offset does.
"""

import os
import re
import time
from contextlib import suppress
from pathlib import Path

from winnow.testbed.system.reaper import descendants

_FDINFO = re.compile(r"pos:\s*(\d+)\nflags:\s*([0-7]+)")
_TICK_NS = 10_000_000  # the most by which the kernel rounds the time of a write down


class RewriteWatch:
    """Follows the writers of one file that do not append to it."""

    def __init__(self) -> None:
        # Whether a writer has got past the old text between two looks, and left it as it was. It
        # may have skipped that text, or written all of it again.
        self.is_in_doubt = False
        self._unsure_bytes = 0
        self._offsets: dict[Path, int] = {}  # at the last look
        self._knows_the_writers = False
        self._rewritten_to: int | None = None
        self._modified_ns: int | None = None
        self._looked_ns = 0

    def look(self, file: os.stat_result, old_bytes: int, has_changed: bool) -> range | None:
        """Says which of the `old_bytes` that had been read have been written over since the last
        look. `has_changed` says that some of them are known to differ.
        """
        is_modified = file.st_mtime_ns != self._modified_ns
        may_be_written = is_modified or file.st_mtime_ns >= self._looked_ns - _TICK_NS
        before, now = self._offsets, _offsets_in(file, list(self._offsets))
        self._knows_the_writers &= len(now) == len(before)
        is_odd = has_changed or (is_modified and file.st_size == old_bytes)
        if (is_odd and now == before) or (is_modified and not self._knows_the_writers):
            found = _offsets_in(file)
            # A child that has inherited a descriptor shares its offset, and is no new writer.
            starts = {offset: before[writer] for writer, offset in found.items() if writer in now}
            before = {writer: starts.get(offset, 0) for writer, offset in found.items()}
            now, self._knows_the_writers = found, bool(found) or file.st_size > old_bytes > 0
        self._offsets, self._modified_ns, self._looked_ns = now, file.st_mtime_ns, time.time_ns()
        for writer, offset in now.items() if may_be_written else ():
            start = before[writer] if before[writer] <= offset else 0
            begins = start == 0 and (max(offset, file.st_size) <= old_bytes or has_changed)
            if start == 0 < old_bytes < offset and not begins:
                self.is_in_doubt, self._unsure_bytes = True, old_bytes
            if (begins or start == self._rewritten_to) and start < min(offset, old_bytes):
                self._rewritten_to = min(offset, old_bytes)
                return range(start, self._rewritten_to)
        return None

    def note_new_time(self, descriptor: int, file: os.stat_result) -> None:
        """Call it if the file's time has changed and its text has not.

        `touch` sets the time of access too, and a writer that appends sets the time before it adds
        its text. If it was neither, a writer that has gone may have written the same text again.
        """
        is_touched = file.st_atime_ns == file.st_mtime_ns
        is_explained = is_touched or _offsets_in(file, appends=True)
        if not is_explained and os.fstat(descriptor).st_size == file.st_size > 0:
            self.is_in_doubt, self._unsure_bytes = True, file.st_size

    def take_unsure_bytes(self) -> int:
        """How much of the file's start has come into doubt since the last call."""
        unsure_bytes, self._unsure_bytes = self._unsure_bytes, 0
        return unsure_bytes


def is_open_for_writing(file: os.stat_result) -> bool:
    return bool(_offsets_in(file, appends=True) or _offsets_in(file))


def _offsets_in(
    file: os.stat_result, among: list[Path] | None = None, *, appends: bool = False
) -> dict[Path, int]:
    """The offset of each descriptor that can write over this file, or else that `appends` to it,
    by its path under /proc.

    Without `among`, it searches all the processes of the run, which takes a few milliseconds.
    """
    offsets = {}
    for descriptor in _all_descriptors() if among is None else among:
        with suppress(OSError):  # it may have been closed
            if os.path.samestat(descriptor.stat(), file):
                info = descriptor.parent.with_name("fdinfo") / descriptor.name
                found = _FDINFO.match(info.read_text())
                flags = int(found[2], 8) if found else os.O_RDONLY
                is_writer = flags & os.O_ACCMODE != os.O_RDONLY
                if found and is_writer and bool(flags & os.O_APPEND) == appends:
                    offsets[descriptor] = int(found[1])
    return offsets


def _all_descriptors() -> list[Path]:
    descriptors: list[Path] = []
    for pid in (os.getpid(), *descendants(os.getpid())):
        with suppress(OSError):
            descriptors += Path(f"/proc/{pid}/fd").iterdir()
    return descriptors
