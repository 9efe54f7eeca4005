"""Tells a sick worker or machine from a job that cannot be run anywhere. No I/O.

A task can come to nothing: it fails, its replay is inconclusive, or its file is rejected. The
worker that had it cannot know whose doing that was, since a controller that never starts looks just
like a machine that lacks a library. Only a comparison with other workers shows it.

Say that the controller drops its switches on machine A alone. A is free sooner than the others and
has the trace loaded, so it would get each replay again, until the search gave up. So after three
setbacks in a row A is a *suspect*. Its further setbacks do not count against the job, and after
each it is *benched*: it gets none of the job's tasks for a while. One success clears it.

The machines of a pool are mostly alike, and may be hundreds. So a whole pool is a suspect once
three of its machines have been tried, if the latest task of each has come to nothing.

If the job is at fault, every machine soon has setbacks in half of its latest tasks. Then none is a
suspect, and all setbacks count again.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from typing import Literal

from winnow.farm.messages import Place, machine_of

IN_A_ROW = 3
# The farm must bear the faults of any two machines, so it takes a third to show a job's own fault.
MOST_SICK_MACHINES = 2
# A job may need just this machine for its certificate, and must resume within 30 s of a fault.
BENCHED_FOR_S = 15.0

# A machine that cannot run a controller may well check files, so each kind has its own count.
Kind = Literal["survey", "replay", "assemble", "audit", "fuzz", "file"]


class _RecentTasks:
    """How the latest tasks of one kind have ended, for each machine or for each worker."""

    def __init__(self) -> None:
        self._latest: dict[str, deque[bool]] = {}  # True for a setback
        self.failing: set[str] = set()  # with IN_A_ROW setbacks in a row
        self.troubled: set[str] = set()  # with as many among twice as many tasks

    def note(self, name: str, is_setback: bool) -> None:
        latest = self._latest.setdefault(name, deque(maxlen=2 * IN_A_ROW))
        latest.append(is_setback)
        self.failing.discard(name)
        self.troubled.discard(name)
        if sum(latest) >= IN_A_ROW:
            self.troubled.add(name)
        if sum(list(latest)[-IN_A_ROW:]) == IN_A_ROW:
            self.failing.add(name)


class _Pools:
    """How the latest task of one kind has ended on each machine of each pool."""

    def __init__(self) -> None:
        self._latest: defaultdict[str, dict[str, bool]] = defaultdict(dict)  # True for a setback
        self.failing: set[str] = set()
        self.troubled = self.failing

    def note(self, place: Place, is_setback: bool) -> None:
        latest = self._latest[place.voice]
        latest[place.machine] = is_setback
        self.failing.discard(place.voice)
        if len(latest) >= IN_A_ROW and all(latest.values()):
            self.failing.add(place.voice)


class Setbacks:
    """Counts one job's setbacks by machine, since a machine can call under any number of workers'
    names, and by worker too, since one may be sick on a sound machine.
    """

    def __init__(self, has_others_than: Callable[[frozenset[str]], bool]) -> None:
        """`has_others_than` says whether the job has a worker left without those that are named."""
        self._has_others_than = has_others_than
        self._by_machine: defaultdict[Kind, _RecentTasks] = defaultdict(_RecentTasks)
        self._by_worker: defaultdict[Kind, _RecentTasks] = defaultdict(_RecentTasks)
        self._by_pool: defaultdict[Kind, _Pools] = defaultdict(_Pools)
        self._latest_s: dict[str, float] = {}  # by the name of a pool, a machine or a worker

    def note_setback(self, kind: Kind, place: Place, now_s: float) -> None:
        self._by_machine[kind].note(place.machine, is_setback=True)
        self._by_worker[kind].note(place.worker, is_setback=True)
        self._by_pool[kind].note(place, is_setback=True)
        self._latest_s |= dict.fromkeys([place.voice, place.machine, place.worker], now_s)

    def note_success(self, kind: Kind, place: Place) -> None:
        self._by_pool[kind].note(place, is_setback=False)
        if kind in self._by_machine:
            self._by_machine[kind].note(place.machine, is_setback=False)
            self._by_worker[kind].note(place.worker, is_setback=False)

    def suspects(self) -> frozenset[str]:
        """The machines and workers whose tasks keep coming to nothing, while others are left."""
        return frozenset().union(*map(self._suspects_of, self._by_machine))

    def is_suspect(self, kind: Kind, place: Place) -> bool:
        return kind in self._by_machine and place.is_among(self._suspects_of(kind))

    def benched(self, now_s: float) -> frozenset[str]:
        suspects = self.suspects()
        recent = frozenset(it for it in suspects if now_s - self._latest_s[it] < BENCHED_FOR_S)
        # Many suspects that were benched in turns would always have one free, and the task would
        # never wait long enough to reach a healthy worker that calls another coordinator.
        are_many = len(set(map(machine_of, suspects))) > MOST_SICK_MACHINES
        return suspects if recent and are_many else recent

    def _suspects_of(self, kind: Kind) -> frozenset[str]:
        machines, workers = self._by_machine[kind], self._by_worker[kind]
        # On a farm of one pool, only its machines can be compared, and of one machine its workers.
        for records in ((self._by_pool[kind], machines, workers), (machines, workers), (workers,)):
            failing = frozenset().union(*(each.failing for each in records))
            if failing and self._has_others_than(failing.union(*(it.troubled for it in records))):
                return failing
        return frozenset()
