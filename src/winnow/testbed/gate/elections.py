"""The rules of a scenario that say whose timer fires first, and so decide an election. No I/O.

    {"first": {"state": "store-leader", "replica": 1}, "then": {"timers": "etcd"}, "wait": 0.7}

For 0.7 s the timers of every etcd are delayed. Then replica 1's fire before the others', until
some replica logs "store-leader". With no `first`, the timers are only delayed, so that an outage of
that length passes with no election. pacing/speeds.py says how the clocks bring that about.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from winnow.testbed.gate.barriers import OrderingKey
from winnow.testbed.gate.watching import LiveEvent, has_lapsed
from winnow.testbed.policy import Moment, Orders, TimerOrder
from winnow.trace.scenarios.lines import ALL_PROCESSES, Ordering, Selector

# By default the winner is favoured for all of `grace` on its own clock. If that is hurried, it is
# so much of `grace` on the shared one.
_HURRIED_IN_GRACES = 1 / 8


@dataclass
class _Election:
    order: TimerOrder
    victory: Selector | None  # what the winner is to log or send
    end: Selector  # the same from any replica, if others may win
    due_s: float
    within_s: float | None
    due_since: Moment | None = None


class Elections:
    """Follows the elections whose winner a scenario prescribes, and tells the testbed which
    replicas' timers to delay.

    The scenario's other rules about the order of events end when the network has become quiet.
    These stay in force, since a database may elect its leader while the network is quiet.
    """

    def __init__(self, orders: Orders, grace_s: float) -> None:
        self._orders = orders
        self._grace_s = grace_s
        self.open: dict[OrderingKey, _Election] = {}
        self.binding: set[OrderingKey] = set()
        self.lapsed: list[OrderingKey] = []  # those that another replica won, or nobody

    def begin(self, key: OrderingKey, ordering: Ordering, now_s: float) -> None:
        """Puts in force a rule that delays some timers, or makes one replica's timer fire first.

        The rule must name its replicas by number.
        """
        first, timers, within_s = ordering.first, ordering.then, ordering.within_s
        assert timers and timers.timers
        winner = first and (first.sender if first.replica is None else first.replica)
        assert isinstance(winner, int | None) and isinstance(timers.replica, int | None)
        order = TimerOrder(timers.timers, timers.replica, winner)
        end = first or Selector()
        end = end if order.process == ALL_PROCESSES else replace(end, replica=None, sender=None)
        self.open[key] = _Election(order, first, end, now_s + ordering.wait_s, within_s)
        self.binding.add(key)

    def saw(self, event: LiveEvent) -> None:
        """Ends each election that this message or log line shows to have been won, whether by the
        replica that the scenario wanted or by another.
        """
        for key, election in list(self.open.items()):
            victory = election.victory
            if victory and event.fits(election.end):
                del self.open[key]
                self.lapsed += [] if event.fits(victory) else [key]

    def tick(self, now: Moment) -> None:
        for key, election in list(self.open.items()):
            if now.now_s < election.due_s:
                continue
            election.order = election.order._replace(is_due=True)
            election.due_since = election.due_since or now
            if self._orders.is_starting_up:  # however long that takes, only idle time counts
                election.due_since = Moment(now.now_s, election.due_since.idle_s)
            if not election.victory or has_lapsed(
                self._within_s(election), election.due_since, now
            ):
                del self.open[key]
                self.lapsed += [key] if election.victory else []
        self._orders.timers = [each.order for each in self.open.values()]

    def _within_s(self, election: _Election) -> float:
        if election.within_s is not None:
            return election.within_s
        is_hurried = election.order.process not in self._orders.unhurried
        return self._grace_s * (_HURRIED_IN_GRACES if is_hurried else 1)
