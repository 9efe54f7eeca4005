"""Delivers raced messages in their recorded order.

A message waits for the one that reached its receiver before it. That one is ruled out when the
whole controller has gone still without sending it, or, if a timer sent it in the recording, has
been idle for its batching delay.
"""

from dataclasses import dataclass

from winnow.replay.attempt import Tally
from winnow.replay.plan import Race
from winnow.testbed.policy import Moment
from winnow.testbed.queues import Queues
from winnow.trace.events import Node

Arrival = tuple[Node, Node, str]  # a receiver, a sender and a type, with recorded numbers

# A controller that is never idle stops the idle clock, so real time sets a bound too.
BUSY_IN_DELAYS = 10


@dataclass(slots=True)
class _Loser:
    race: Race
    since_s: float
    since_idle_s: float


class Races:
    def __init__(self, queues: Queues, quiet_s: float, tally: Tally) -> None:
        self._queues = queues
        self._quiet_s = quiet_s
        self._tally = tally
        self._races: dict[Arrival, Race] = {}
        self._awaited: set[Arrival] = set()
        self._sent: set[Arrival] = set()
        self._delivered: set[Arrival] = set()
        self._under_way: dict[int, Arrival] = {}
        self._losers: dict[int, _Loser] = {}
        self.is_on = False
        self.binding_ids: set[int] = set()

    def begin(self, races: tuple[Race, ...]) -> None:
        """Starts afresh: whatever still waits goes on, in its recorded order."""
        for race_id in sorted(self._losers):
            self._let_go(race_id)
        self._races = {(race.dest, race.source, race.type): race for race in reversed(races)}
        self._awaited = {_first(race) for race in races}
        self._sent, self._delivered, self._under_way = set(), set(), {}
        self.is_on = bool(races)

    def sent(self, position: int, arrival: Arrival, moment: Moment) -> Race | None:
        """The race for which this message must wait, if any."""
        if arrival in self._sent:
            return None
        self._sent.add(arrival)
        if arrival in self._awaited:
            self._under_way[position] = arrival
        race = self._races.get(arrival)
        if race is None:
            return None
        if _first(race) in self._delivered:
            self._tally.by_type += 1
            return None
        self._losers[race.id] = _Loser(race, moment.now_s, moment.idle_s)
        self.binding_ids.add(race.id)
        return race

    def went(self, position: int) -> None:
        arrival = self._under_way.pop(position, None)
        if arrival is None:
            return
        self._delivered.add(arrival)
        for race_id in [at for at, loser in self._losers.items() if _first(loser.race) == arrival]:
            self._tally.by_type += 1
            self._let_go(race_id)

    def tick(self, moment: Moment) -> None:
        """Lets one go at a time, since what it causes may be what the next one waits for."""
        for race_id in sorted(self._losers):
            loser = self._losers[race_id]
            is_overdue = (
                moment.idle_s - loser.since_idle_s >= self._quiet_s
                or moment.now_s - loser.since_s >= BUSY_IN_DELAYS * self._quiet_s
            )
            may_yet_come = loser.race.is_timed or _first(loser.race) in self._sent
            if is_overdue or (moment.is_still and not may_yet_come):
                self._tally.skipped += 1
                self._let_go(race_id)
                return

    def _let_go(self, race_id: int) -> None:
        loser = self._losers.pop(race_id, None)
        if loser:
            self._queues.lift(loser.race)


def _first(race: Race) -> Arrival:
    return race.dest, race.first_source, race.first_type
