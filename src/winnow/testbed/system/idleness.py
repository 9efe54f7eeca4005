"""Finds out from outside whether a controller's processes have any work to do. It is used when the
run is in real time; otherwise the clock that skips idle time knows.

A process tree is idle if none of its threads is runnable, and its CPU clocks stood still while the
threads were being examined. Without the clocks, a thread that was examined early could be woken by
one that was examined late. Pending timers cannot be seen this way, and quiet.py allows for them.

If a controller has a thread for each switch, examining them all takes so long that some timer
always moves the clocks in the meantime. Such a *crowd* of threads counts as idle if it uses little
CPU, and the threads that were lately seen at work are asleep. All of them are examined only after
the controller has been sent something, and otherwise now and then.
"""

import os
import time
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

_BUSY_STATES = b"RD"
# The timekeeper stops a thread for a moment at many system calls. A traced process that has been
# sent SIGSTOP shows the same state, but its CPU clock stands still.
_BUSY_STATES_AFTER_WORK = b"RDt"
_LONGEST_TRACING_STOP_NS = 20_000_000  # two looks can fall within one such stop
_STAT_BYTES = 512
_THREAD_COUNT_FIELD = 17  # of /proc/PID/stat, counted from the state
_CPU_FIELDS = slice(11, 15)

_CROWD_THREADS = 96
_RESTLESS_THREADS = 16
_BUSY_SHARE = 0.25
# The share of Winnow's time that may go into examining all of a crowd's threads.
_CENSUS_SHARE = 0.1


class _Thread:
    """The files in /proc that describe one thread. They stay open, since opening them is slow."""

    def __init__(self, folder: str) -> None:
        self._stat = os.open(f"{folder}/stat", os.O_RDONLY)
        self._folder = folder
        self._schedstat: int | None = None
        self._children: int | None = None
        with suppress(OSError):
            self._children = os.open(f"{folder}/children", os.O_RDONLY)

    def is_runnable(self, has_run: bool) -> bool:
        """`has_run` says that its process tree has lately used some CPU."""
        stat = os.pread(self._stat, _STAT_BYTES, 0)
        return stat[stat.rindex(b")") + 2] in (_BUSY_STATES_AFTER_WORK if has_run else _BUSY_STATES)

    def threads_in_its_process(self) -> int:
        stat = os.pread(self._stat, _STAT_BYTES, 0)
        fields = stat[stat.rindex(b")") + 2 :].split(None, _THREAD_COUNT_FIELD + 1)
        return int(fields[_THREAD_COUNT_FIELD])

    def children(self) -> list[int]:
        listing = b"" if self._children is None else os.pread(self._children, 4096, 0)
        return [int(pid) for pid in listing.split()]

    def cpu_wait_s(self) -> float:
        if self._schedstat is None:
            self._schedstat = os.open(f"{self._folder}/schedstat", os.O_RDONLY)
        return _cpu_wait_s(os.pread(self._schedstat, _STAT_BYTES, 0))

    def close(self) -> None:
        for descriptor in (self._stat, self._children, self._schedstat):
            if descriptor is not None:
                os.close(descriptor)


class IdleProbe:
    """Says whether a process and all its descendants are idle."""

    def __init__(self, root_pid: int) -> None:
        self._root_pid = root_pid
        self._threads: dict[int, _Thread] = {}
        self._counts: dict[int, int] = {}  # how many threads each process has
        self._cpu_when_whole_ns = -1
        self._restless: deque[int] = deque(maxlen=_RESTLESS_THREADS)
        self._last_look_ns = self.cpu_at_last_look_ns = self._ran_at_ns = 0
        self._census_due_ns = self._heard_at_census = 0
        self._look_again()

    def is_idle(self, heard: int = 0) -> bool:
        """Whether the processes have nothing to do. `heard` is any number that changes whenever
        they are sent a message.
        """
        try:
            is_a_crowd = len(self._threads) > _CROWD_THREADS
            return self._is_crowd_idle(heard) if is_a_crowd else self._is_idle()
        except (OSError, ValueError, IndexError, KeyError):
            # A thread or a process has ended, which is work too.
            self._look_again()
            return False

    @property
    def last_found(self) -> list[int]:
        return list(self._counts)[1:]

    def descendants(self) -> list[int]:
        """The processes below the root, found from the open files. None are, once it is closed."""
        with suppress(OSError, ValueError, IndexError, KeyError):
            threads = {number for pid in self._counts for number in _threads_of(pid)}
            if threads == self._threads.keys() and not self._has_grown(threads):
                return self.last_found
        self._look_again()
        return self.last_found

    def cpu_waits_s(self) -> dict[int, float]:
        """For each thread that was last found, the seconds that it has waited for a core."""
        waits_s, has_any_ended = {}, False
        for number, thread in self._threads.items():
            try:
                waits_s[number] = thread.cpu_wait_s()
            except (OSError, IndexError):
                has_any_ended = True
        if has_any_ended:  # another may have taken its place, which leaves the count as it was
            self._look_again()
        return waits_s

    def _is_idle(self) -> bool:
        before_ns = self._cpu_ns()
        if before_ns != self.cpu_at_last_look_ns:
            self.cpu_at_last_look_ns, self._ran_at_ns = before_ns, time.monotonic_ns()
        has_run = time.monotonic_ns() - self._ran_at_ns < _LONGEST_TRACING_STOP_NS
        if any(thread.is_runnable(has_run) for thread in self._threads.values()):
            return False
        # Only a process that has run can have made a thread or a child.
        if before_ns != self._cpu_when_whole_ns:
            if self._has_grown(self._threads):
                self._look_again()
                return False
            self._cpu_when_whole_ns = before_ns
        return self._cpu_ns() == before_ns

    def _is_crowd_idle(self, heard: int) -> bool:
        now_ns, cpu_ns = time.monotonic_ns(), self._cpu_ns()
        has_run = cpu_ns != self.cpu_at_last_look_ns
        has_worked = cpu_ns - self.cpu_at_last_look_ns > _BUSY_SHARE * (now_ns - self._last_look_ns)
        self._last_look_ns, self.cpu_at_last_look_ns = now_ns, cpu_ns
        suspects = {*self._counts, *self._restless}
        if has_worked or any(self._threads[each].is_runnable(has_run) for each in suspects):
            return False
        if self._has_grown(suspects):
            self._look_again()
            return False
        if heard == self._heard_at_census and now_ns < self._census_due_ns:
            return True
        for number, thread in self._threads.items():
            if thread.is_runnable(has_run):
                self._restless.append(number)
                return False
        if now_ns >= self._census_due_ns:
            if self._has_grown(self._threads):
                self._look_again()
                return False
            self._census_due_ns = now_ns + int((time.monotonic_ns() - now_ns) / _CENSUS_SHARE)
        self._heard_at_census = heard
        return True

    def _cpu_ns(self) -> int:
        return sum([time.clock_gettime_ns(_cpu_clock_of(pid)) for pid in self._counts])

    def _has_grown(self, parents: Iterable[int]) -> bool:
        return any(
            self._threads[pid].threads_in_its_process() != count
            for pid, count in self._counts.items()
        ) or any(
            child not in self._counts
            for parent in parents
            for child in self._threads[parent].children()
        )

    def _look_again(self) -> None:
        known, self._threads, self._counts = self._threads, {}, {}
        pids = [self._root_pid]
        for pid in pids:
            for number in _threads_of(pid):
                with suppress(OSError):
                    thread = known.pop(number, None) or _Thread(f"/proc/{pid}/task/{number}")
                    self._threads[number] = thread
                    self._counts[pid] = self._counts.get(pid, 0) + 1
                    pids += thread.children()
        for thread in known.values():
            thread.close()
        alive = (each for each in self._restless if each in self._threads)
        self._restless = deque(alive, maxlen=_RESTLESS_THREADS)
        self._cpu_when_whole_ns, self._census_due_ns = -1, 0

    def close(self) -> None:
        for thread in self._threads.values():
            thread.close()
        self._threads, self._counts = {}, {}


def _cpu_clock_of(pid: int) -> int:
    return (~pid << 3) | 2  # as clock_getcpuclockid(3) makes it


def own_cpu_s(pids: list[int]) -> dict[int, float]:
    """The exact CPU time of each of these processes that still exists, without its children's."""
    times_s = {}
    for pid in pids:
        with suppress(OSError):
            times_s[pid] = time.clock_gettime(_cpu_clock_of(pid))
    return times_s


def _threads_of(pid: int) -> list[int]:
    try:
        return [int(name) for name in os.listdir(f"/proc/{pid}/task")]  # noqa: PTH208 (for speed)
    except OSError:
        return []


def is_stopped_by_its_tracer(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].startswith(b"t")
    return False


def are_stopped(pids: list[int]) -> bool:
    """Whether every thread of these processes has been stopped by a signal, or has ended."""
    for pid in pids:
        with suppress(OSError):
            stats = (each.read_bytes() for each in Path(f"/proc/{pid}/task").glob("*/stat"))
            if any(stat.rpartition(b") ")[2][:1] not in b"tTZ" for stat in stats):
                return False
    return True


def cpu_waits_s(processes: Iterable[int | IdleProbe]) -> dict[int, float]:
    """For each thread of these processes, the seconds that it has spent waiting for a free core.

    A probe stands for all its processes, and answers ten times as fast.
    """
    waits: dict[int, float] = {}
    for process in processes:
        if isinstance(process, IdleProbe):
            waits |= process.cpu_waits_s()
            continue
        with suppress(OSError, IndexError):
            for thread in Path(f"/proc/{process}/task").iterdir():
                waits[int(thread.name)] = _cpu_wait_s((thread / "schedstat").read_bytes())
    return waits


def _cpu_wait_s(schedstat: bytes) -> float:
    return int(schedstat.split()[1]) / 1e9


def count_awake(pids: list[int]) -> int:
    """How many threads of these processes are at work, or wait for a core or the timekeeper."""
    return sum(state in (b"R", b"D", b"t") for state in _states_of(pids))


def waits_for_the_disk(pids: list[int]) -> bool:
    return b"D" in _states_of(pids)


def _states_of(pids: list[int]) -> Iterator[bytes]:
    for pid in pids:
        for thread in _threads_of(pid):
            yield from _fields_of(f"/proc/{pid}/task/{thread}/stat")[:1]


def count_cores(pids: list[int]) -> int:
    """On how many different cores these processes may run."""
    cores: set[int] = set()
    for pid in pids:
        with suppress(OSError):
            cores |= os.sched_getaffinity(pid)
    return len(cores)


def used_cpu_s(pids: list[int]) -> float:
    """The CPU time of these processes, and of all their children that have ended."""
    ticks = (each for pid in pids for each in _fields_of(f"/proc/{pid}/stat")[_CPU_FIELDS])
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def _fields_of(stat: str) -> list[bytes]:
    try:
        return Path(stat).read_bytes().rpartition(b") ")[2].split()
    except OSError:
        return []


def own_cpu_wait_s() -> float:
    return max(cpu_waits_s([os.getpid()]).values(), default=0.0)
