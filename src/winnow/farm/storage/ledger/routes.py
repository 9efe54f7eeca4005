"""Finds out whether a store's NATS server has all its routes to the other stores' servers.

Two servers have two routes between them, one for each of NATS's accounts. If a route is closed in
the midst of its handshake, NATS may register it all the same, and then turns every later one away
as a duplicate until either server is restarted. So each store sends a probe on each account several
times a second. Say that store2 last heard store5 at these times:

    system  100.1      bus  91.3

Then store5 runs, and the bus's route to it is gone. A probe also says whom its sender has heard, so
a store that runs is missed even if both routes to it are gone.
"""

import math
from collections.abc import Collection

from msgspec import Struct

PROBE = "route-probe"
ACCOUNTS = ("system", "bus")
# A route counts as gone once it is this far behind the latest sign that its peer runs.
LAG_S = 1.5
# A peer that nobody has heard for this long has stopped, and no route to it is wanted.
GONE_S = 3.0
# A route that is merely broken is dialled again within a second or two. If it is still gone after
# this long, a server is restarted.
FIRST_PATIENCE_S = 8.0


class Probe(Struct, frozen=True, array_like=True):
    store: str
    silences_s: dict[str, float]  # how long ago it last heard each other store, on any route
    lacking: int  # how many routes it lacks


class Routes:
    """What one store knows of its routes. It does no I/O."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._heard_at_s: dict[tuple[str, str], float] = {}  # by peer and account
        self._ran_at_s: dict[str, float] = {}  # the latest sign of each peer, from anyone
        self._lacking: dict[str, int] = {}  # as each peer has said

    def probe(self, now_s: float) -> Probe:
        silences_s: dict[str, float] = {}
        for (peer, _), at_s in self._heard_at_s.items():
            silences_s[peer] = min(now_s - at_s, silences_s.get(peer, math.inf))
        return Probe(self._name, silences_s, len(self.missing(now_s)))

    def hear(self, account: str, probe: Probe, now_s: float) -> None:
        if probe.store == self._name:
            return
        self._heard_at_s[probe.store, account] = now_s
        self._lacking[probe.store] = probe.lacking
        for peer, silence_s in (probe.silences_s | {probe.store: 0.0}).items():
            if peer != self._name:
                self._ran_at_s[peer] = max(now_s - silence_s, self._ran_at_s.get(peer, -math.inf))

    def missing(self, now_s: float) -> list[tuple[str, str]]:
        """The peer and the account of each route that is gone, though that peer runs."""
        return [
            (peer, account)
            for peer in self.running(now_s)
            for account in ACCOUNTS
            if self._ran_at_s[peer] - self._heard_at_s.get((peer, account), -math.inf) > LAG_S
        ]

    def may_carry_the_bus(self, in_touch: Collection[str], now_s: float) -> bool:
        """Whether coordinators and workers should stay with this store.

        Its server must hear those of most stores that are `in_touch`. Of two stores between which
        the bus is cut, the later one sends its nodes elsewhere. So all the nodes hear each other.
        """
        joined = {self._name, *self.running(now_s)}
        apart = set(in_touch) - joined
        if apart and (len(apart), min(joined)) > (len(joined), min(apart)):
            return False
        missing = self.missing(now_s)
        return not any(peer < self._name for peer, account in missing if account == "bus")

    def is_the_one_to_restart(self, now_s: float) -> bool:
        """Whether this store should restart its server. Only one does so at a time."""
        lacking = {peer: self._lacking.get(peer, 0) for peer in self.running(now_s)}
        lacking[self._name] = len(self.missing(now_s))
        count, name = max((count, name) for name, count in lacking.items())
        return count > 0 and name == self._name

    def running(self, now_s: float) -> list[str]:
        """The other stores that anyone has lately heard."""
        return sorted(peer for peer, at_s in self._ran_at_s.items() if now_s - at_s < GONE_S)
