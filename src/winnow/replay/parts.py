"""Keeps track of which live replica plays which recorded one's part. No I/O."""

from collections.abc import Callable

from msgspec.structs import replace

from winnow.trace.events import Node
from winnow.trace.kinds import FAILURE_OF, RECOVERY_OF
from winnow.trace.lines import Action, Line, ReplicaName, Selector
from winnow.trace.selecting import renamed_line, renamed_selector


class Parts:
    """The master plays the master. A replica that an input has touched keeps its part if it can,
    and the others take theirs in the order of their numbers, as "backup" does in a scenario.
    """

    def __init__(self, replicas: int, live_master: Callable[[], int | None]) -> None:
        self._live_master = live_master
        self._live = list(range(replicas))  # by recorded number
        self._recorded = list(range(replicas))
        self._is_fixed = False
        self._touched: list[int] = []  # recorded numbers, the latest last
        # From a failure in force, with its recorded replica and its switch, to the live replica.
        self._failed: dict[tuple[Action, int, int | None], int] = {}

    def recorded_node(self, live: Node) -> Node:
        return live if live >= 0 else ~self._recorded[~live]

    def live_replica(self, recorded: int | None) -> int | None:
        return None if recorded is None else self._live[recorded]

    def live_selector(self, selector: Selector) -> Selector:
        return renamed_selector(selector, self._live_number)

    def follow_master(self, recorded: int | None) -> None:
        live = self._live_master()
        if recorded is not None and live is not None:
            self._cast(recorded, live)

    def fix(self, recorded_master: int) -> None:
        """Casts the parts for good. Who has the most switches later only shows who is down."""
        self.follow_master(recorded_master)
        self._is_fixed = True

    def follow_candidate(self, recorded: int, live: int) -> None:
        """During an election, the replica that speaks up is the best guess at the next master."""
        master = self._live_master()
        if master is None or master in self._out():
            self._cast(recorded, live)

    def take(self, line: Line) -> Line:
        """The line with live numbers. A recovery goes to whichever replica got the failure."""
        if not isinstance(line.replica, int):
            return renamed_line(line, self._live_number)
        recorded = line.replica
        live = self._live[recorded]
        if line.do in FAILURE_OF:
            live = self._failed.pop((FAILURE_OF[line.do], recorded, line.switch), live)
        elif line.do in RECOVERY_OF:
            self._failed[line.do, recorded, line.switch] = live
        self._touched = [*(each for each in self._touched if each != recorded), recorded]
        return replace(renamed_line(line, self._live_number), replica=live)

    def _live_number(self, name: ReplicaName) -> int:
        return self._live[name] if isinstance(name, int) else 0

    def _out(self) -> set[int]:
        return {live for (do, _, _), live in self._failed.items() if do != "channel-down"}

    def _cast(self, recorded: int, live: int) -> None:
        if self._is_fixed or self._live[recorded] == live:
            return
        out = self._out()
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
        self._recorded = [self._live.index(each) for each in numbers]
