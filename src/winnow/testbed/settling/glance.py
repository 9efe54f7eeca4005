"""Ends the watch over a quiet network early, where all of `grace` would be dear.

A controller on etcd has 200 heartbeats a second, so to skip through a `grace` of 60 s takes 10 real
ones. A *glance* looks only at the first 3 s. It takes a network that is sound until then for sound,
and the sought violation for lasting if it has stood for as long. That proves less than a whole
watch, so a run tells of each glance (see fixes/pairs.py). Where time passes cheaply there is none.
"""

from collections.abc import Callable
from dataclasses import dataclass

from winnow.testbed.system.poller import Poller
from winnow.trace.violation import Violation

_GLANCE_S = 3.0
LONG_GRACE_S = 2 * _GLANCE_S  # a shorter one is always watched in full
_LEAST_REAL_S = 0.4


@dataclass
class Glance:
    poller: Poller
    is_sought: Callable[[Violation], bool]

    def __post_init__(self) -> None:
        self._real_until_s = self.poller.real_s + _LEAST_REAL_S
        self.has_cut = False  # whether it has ended a watch

    def has_seen_enough(self, watched_s: float, violation: Violation | None = None) -> bool:
        """`watched_s` is for how long the network has been sound, or has had this violation."""
        is_over = watched_s >= _GLANCE_S and self.poller.real_s >= self._real_until_s
        is_enough = is_over and (violation is None or self.is_sought(violation))
        self.has_cut |= is_enough
        return is_enough
