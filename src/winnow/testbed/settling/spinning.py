"""Tells a replica that spins from one that has much to do. No I/O.

Both use all the CPU that they can get. But one that polls in a tight loop tells nothing by being
busy, and a settle that waited for it would never end. So a replica that has been busy for a long
time *in which nothing changed* counts as idle, until it is next seen to rest.

That is safe for one that has done so from its start. One that takes it up after an input may just
as well be deep in a computation, so the run goes on, but can no longer be called clean.
"""

from collections.abc import Callable, Hashable, Iterable

# Longer than any work that the controller is allowed, and shorter than a settle's patience.
_SPINS_AFTER_GRACES = 2


class SpinWatch:
    def __init__(self, grace_s: float, warn: Callable[[str], None]) -> None:
        self._limit_s = _SPINS_AFTER_GRACES * grace_s
        self._warn = warn
        self._spinning: set[int] = set()
        self._is_habit = False
        self._has_started = False
        self.doubt = ""
        self._busy_since: tuple[float, Hashable] | None = None

    def note_started(self) -> None:
        self._has_started, self._is_habit = True, bool(self._spinning)

    def note_asleep(self) -> None:
        self._spinning, self._busy_since = set(), None

    def are_idle(
        self, replicas: Iterable[int], is_idle: Callable[[int], bool], news: Hashable, now_s: float
    ) -> bool:
        """`news` differs after every input, and every change to a switch."""
        if self._spinning:
            self._spinning = {replica for replica in self._spinning if not is_idle(replica)}
        # Lazily, since looking costs, and nearly always the first that is busy settles it.
        busy = (each for each in replicas if each not in self._spinning and not is_idle(each))
        first = next(busy, None)
        if first is None:
            self._busy_since = None
            return True
        if self._busy_since is None or self._busy_since[1] != news:
            self._busy_since = (now_s, news)
        elif now_s - self._busy_since[0] > self._limit_s:
            for replica in [first, *busy]:
                self._spinning.add(replica)
                self._warn(f"replica {replica} seems to spin, so settles do not wait for it")
            if self._has_started and not self._is_habit:
                self.doubt = (
                    f"replica {first} was busy for {self._limit_s:g} s, with no end in sight"
                )
        return False
