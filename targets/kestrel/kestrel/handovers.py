"""When a host moves, frames that are already on their way chase it from its old switch.

A handover lasts for one round. The next comes once the new routes are in, or other news does.
"""

from functools import partial
from typing import NamedTuple

from kestrel.bugs import Bug, Bugs
from kestrel.routing import Route
from kestrel.store import Store


class Handover(NamedTuple):
    origin: int
    path: Route


class Handovers:
    def __init__(self, bugs: Bugs) -> None:
        self._bugs = bugs
        self._active: dict[str, Handover] = {}

    def paths(self) -> dict[str, Route]:
        return {host: handover.path for host, handover in self._active.items()}

    def advance(self, store: Store, started: dict[str, Handover]) -> None:
        """Starts this round's handovers, and ends those of the hosts that have arrived."""
        earlier, self._active = self._active, dict(started)
        if Bug.STUCK_HANDOVER not in self._bugs:
            return
        for host, handover in earlier.items():
            has_left = store.location(host).switch != handover.origin
            if host in started:
                # The host has moved on again, so its frames have one more leg to go.
                self._active[host] = handover._replace(path=handover.path | started[host].path)
                if not has_left:
                    self._bugs.suspect(Bug.STUCK_HANDOVER, host, partial(self._is_active, host))
            elif not has_left:
                self._active[host] = handover

    def _is_active(self, host: str) -> bool:
        return host in self._active
