"""Notices that a thread of Python's may have died, where the log alone does not prove it.

The main thread dies with a bare traceback, and other threads may keep its process alive. Another
thread's death is announced, but `sys.tracebacklimit` can cut off the frame that bears that out.
A program may log the very same lines of an error that it has caught. So Winnow asks the process
(native/main_thread.c). Where that cannot answer, such lines leave the run with no verdict.
"""

import os
import re
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from winnow.testbed.processes.member import Member
from winnow.testbed.processes.output import without_colours

_TOP = "Traceback (most recent call last):"
_FRAME = re.compile(r'  File "(?P<file>.+)", line \d{1,9}, in (?P<function>.+)')
_ANNOUNCEMENT = re.compile(
    r"(?:^Exception in thread .{1,200}|Exception in thread Thread-\d.{0,200}|^Process \w+-[\d:]+):$"
)
_CHAINED = "During handling of the above exception", "The above exception was the direct"
_OPTIONS_WITH_VALUES = ("-W", "-X")
_WATCHED, _DIED, _CUT = "python-is-watched", "main-thread-died", "tracebacks-are-cut"
_WATCH = re.compile(rf"^(\w+)-(\w+) .*/memfd:winnow-{_WATCHED}", re.MULTILINE)
_WHOLE_WATCH_BYTES = 8192


@dataclass
class _Reading:
    """What one process has logged so far."""

    unproven: list[str] = field(default_factory=list)  # announcements of deaths
    last_line: str = ""
    announcement: str = ""  # that of the latest traceback
    first_frame: re.Match[str] | None = None  # of a traceback that has yet to end


class TracebackWatch:
    def __init__(self) -> None:
        self._readings: defaultdict[Member, _Reading] = defaultdict(_Reading)
        self._headless: set[int] = set()  # the unwatched processes whose main threads may have died
        self._watches: dict[int, Path] = {}  # each is a link while its mapping is whole

    def saw(self, member: Member, line: str) -> None:
        reading, line = self._readings[member], without_colours(line)
        if line.endswith(":") and _ANNOUNCEMENT.search(line):
            reading.unproven.append(line)
        elif line == _TOP and reading.last_line.startswith(_CHAINED):
            if reading.announcement and reading.announcement not in reading.unproven:
                reading.unproven.append(reading.announcement)
        elif line == _TOP:
            is_announced = reading.unproven[-1:] == [reading.last_line]
            reading.announcement = reading.last_line if is_announced else ""
        elif reading.last_line == _TOP:
            reading.first_frame = _FRAME.fullmatch(line)
        elif (frame := reading.first_frame) and not line.startswith(" "):
            reading.first_frame = None
            self._judge(member, frame)
        reading.last_line = line or reading.last_line

    def _judge(self, member: Member, frame: re.Match[str]) -> None:
        reading = self._readings[member]
        if reading.announcement:
            # Unless it was cut, the traceback of a death begins in the runtime (logs/uncaught.py).
            signs = set().union(*map(_signs_in, member.pids()))
            if _WATCHED in signs and _CUT not in signs:
                del reading.unproven[-1:]
        elif frame["function"] in ("<module>", "_run_module_as_main"):
            begun = (pid for pid in member.pids() if _begins_at(pid, frame))
            self._headless.update(pid for pid in begun if _WATCHED not in _signs_in(pid))

    def forget(self, member: Member) -> None:
        """Call it once a death has been reported, or excused."""
        self._readings[member] = _Reading()

    @property
    def doubt(self) -> str:
        for member, reading in self._readings.items():
            if reading.unproven:
                return (
                    f'{member} logged "{reading.unproven[0][-200:]}" with no traceback that shows '
                    "whether it was caught (unset `sys.tracebacklimit`, or reword that line)"
                )
            # This is asked after each settle, and a controller may have a thread for each switch.
            for pid in member.process.probe.descendants() if member.process else ():
                if _count_threads(pid) < 2:
                    continue
                if self._has_died(pid):
                    return f"the main thread of {member} has died of an exception"
                if pid in self._headless:
                    return f"the main thread of {member} may have died, by a traceback in its log"
        return ""

    def _has_died(self, pid: int) -> bool:
        with suppress(OSError, KeyError):
            if _WATCHED in self._watches[pid].readlink().name:
                return False
        maps = _maps_of(pid)
        watch = _WATCH.search(maps)
        if watch and int(watch[2], 16) - int(watch[1], 16) == _WHOLE_WATCH_BYTES:
            self._watches[pid] = Path(f"/proc/{pid}/map_files/{watch[1]}-{watch[2]}")
        return f"/memfd:winnow-{_DIED}" in maps


def _count_threads(pid: int) -> int:
    with suppress(OSError):
        return Path(f"/proc/{pid}/task").stat().st_nlink - 2
    return 0


def _maps_of(pid: int) -> str:
    with suppress(OSError):
        return os.fsdecode(Path(f"/proc/{pid}/maps").read_bytes())
    return ""


def _signs_in(pid: int) -> set[str]:
    return {*re.findall(r"/memfd:winnow-([a-z-]+)", _maps_of(pid))}


def _begins_at(pid: int, frame: re.Match[str]) -> bool:
    """Whether this is the frame with which the process's main thread began."""
    words: list[str] = []
    with suppress(OSError):
        words = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
    for before, word in pairwise(words):
        if word == "-m":
            return frame["function"] != "<module>"
        if not (word.startswith("-") or before in _OPTIONS_WITH_VALUES):
            return Path(word).name == Path(frame["file"]).name
    return False
