"""Which live replica stands for which recorded one. No I/O.

Elections are random. If replica 0 was master in the recording and replica 2 is now, a fault that
was aimed at 0 hits 2. A replica that an input has touched keeps its role if it can, so a recovery
reaches the replica that failed. The others take theirs in the order of their numbers. Where
there is no leader, `live_master` gives None, and each replica stands for itself.
"""

from collections.abc import Callable, Hashable

from msgspec.structs import replace

from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF, subject_of
from winnow.trace.scenarios.lines import Line, ReplicaName
from winnow.trace.scenarios.selecting import renamed_line


class Roles:
    def __init__(self, replicas: int, live_master: Callable[[], int | None]) -> None:
        self._live_master = live_master
        self._live = list(range(replicas))  # by recorded number
        self._touched: list[int] = []  # recorded numbers, the latest last
        self._failures: dict[Hashable, Line] = {}  # in force, by recorded subject, as they went in

    def number_of(self, name: ReplicaName) -> int:
        """A machine that is no replica, and so has a higher number, is always itself."""
        assert isinstance(name, int)
        return self._live[name] if name < len(self._live) else name

    @property
    def cast(self) -> tuple[int, ...]:
        """The live number of each recorded replica."""
        return tuple(self._live)

    def look_around(self, cue: Cue) -> None:
        self._follow_master(cue.master)

    def take(self, cue: Cue) -> Line:
        self._follow_master(cue.master)
        recorded = cue.line
        line = renamed_line(replace(recorded, orderings=()), self.number_of)
        if not isinstance(recorded.replica, int) or recorded.replica >= len(self._live):
            return line
        if recorded.do in FAILURE_OF:
            failure = self._failures.pop(subject_of(recorded), line)
            line = replace(line, replica=failure.replica, peer=failure.peer)
        elif recorded.do in RECOVERY_OF:
            self._failures[subject_of(recorded)] = line
        others = [each for each in self._touched if each != recorded.replica]
        self._touched = [*others, recorded.replica]
        return line

    def _follow_master(self, recorded: int | None) -> None:
        live = self._live_master()
        if recorded is None or live is None or self._live[recorded] == live:
            return
        out = {each.replica for each in self._failures.values() if KINDS[each.do].cuts_off}
        # A master that is cut off is about to be replaced, in one run or the other.
        if live in out or self._live[recorded] in out:
            return
        cast = {recorded: live}
        latest_first = self._touched[::-1]
        for each in sorted(latest_first, key=lambda each: self._live[each] not in out):
            if each not in cast and self._live[each] not in cast.values():
                cast[each] = self._live[each]
        numbers = range(len(self._live))
        free = iter(sorted(set(numbers) - set(cast.values())))
        self._live = [cast[each] if each in cast else next(free) for each in numbers]
