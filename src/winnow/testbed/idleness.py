"""Tells from outside whether a black box has work to do.

A process tree is idle if no thread of it is runnable, and its CPU clocks stood still while the
threads were being looked at. Without the clocks, a thread that was looked at early could be woken
by one that was looked at late. Timers cannot be seen this way; quiet.py allows for them.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from winnow.testbed.keeper import descendants

_BUSY_STATES = b"RD"
_STAT_BYTES = 512
_THREAD_COUNT_FIELD = 17  # of /proc/PID/stat, counted from the state


class _Process:
    """The files that describe one process, kept open because opening costs more than reading."""

    def __init__(self, pid: int) -> None:
        self.clock = (~pid << 3) | 2  # as clock_getcpuclockid(3) makes it
        self._stats: list[int] = []
        self._child_lists: list[int] = []
        with suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                self._stats.append(os.open(thread / "stat", os.O_RDONLY))
                with suppress(FileNotFoundError):
                    self._child_lists.append(os.open(thread / "children", os.O_RDONLY))

    def is_runnable(self) -> bool:
        for descriptor in self._stats:
            stat = os.pread(descriptor, _STAT_BYTES, 0)
            if stat[stat.rindex(b")") + 2] in _BUSY_STATES:
                return True
        return False

    def has_new_threads(self) -> bool:
        stat = os.pread(self._stats[0], _STAT_BYTES, 0)
        count = stat[stat.rindex(b")") + 2 :].split(None, _THREAD_COUNT_FIELD + 1)
        return int(count[_THREAD_COUNT_FIELD]) != len(self._stats)

    def children(self) -> list[int]:
        listings = (os.pread(descriptor, 4096, 0) for descriptor in self._child_lists)
        return [int(pid) for listing in listings for pid in listing.split()]

    def close(self) -> None:
        for descriptor in self._stats + self._child_lists:
            os.close(descriptor)


class IdleProbe:
    """Watches a process and all its descendants."""

    def __init__(self, root_pid: int) -> None:
        self._root_pid = root_pid
        self._processes: dict[int, _Process] = {}
        self._cpu_when_whole_ns = -1
        self._look_again()

    def is_idle(self) -> bool:
        try:
            return self._is_idle()
        except (OSError, ValueError, IndexError):
            # A thread or a process has ended, which is work too.
            self._look_again()
            return False

    def _is_idle(self) -> bool:
        before_ns = self._cpu_ns()
        for process in self._processes.values():
            if process.is_runnable():
                return False
        # Only a process that has run can have made a thread or a child.
        if before_ns != self._cpu_when_whole_ns:
            if self._has_grown():
                self._look_again()
                return False
            self._cpu_when_whole_ns = before_ns
        return self._cpu_ns() == before_ns

    def _cpu_ns(self) -> int:
        return sum([time.clock_gettime_ns(each.clock) for each in self._processes.values()])

    def _has_grown(self) -> bool:
        return any(
            process.has_new_threads()
            or any(child not in self._processes for child in process.children())
            for process in self._processes.values()
        )

    def _look_again(self) -> None:
        self.close()
        pids = [self._root_pid, *descendants(self._root_pid)]
        self._processes = {pid: _Process(pid) for pid in pids}

    def close(self) -> None:
        for process in self._processes.values():
            process.close()
        self._processes = {}


def cpu_waits_s(pids: list[int]) -> dict[str, float]:
    """For each thread of these processes, how long it has been runnable but without a core."""
    waits = {}
    for pid in pids:
        with suppress(OSError, IndexError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                waits[thread.name] = int((thread / "schedstat").read_bytes().split()[1]) / 1e9
    return waits


def own_cpu_wait_s() -> float:
    return max(cpu_waits_s([os.getpid()]).values(), default=0.0)
