"""Tells a replica that spins in a loop from one that has much work to do.

Both use all the CPU that they can get. But a replica that polls in a tight loop is never idle, so a
wait for it to finish its work would never end. So a replica that has been busy for a long time in
which nothing changed counts as idle, until it is next seen asleep.

That is safe if it has spun ever since it started. If it begins after an input, it may just as well
be deep in a computation. The run then goes on, but can no longer be reported as free of violations.
"""

from collections.abc import Callable, Hashable, Iterable

# This is longer than the controller may take for any work, and shorter than a settle will wait.
_SPINS_AFTER_GRACES = 2


class SpinWatch:
    def __init__(self, grace_s: float, warn: Callable[[str], None]) -> None:
        self._limit_s = _SPINS_AFTER_GRACES * grace_s
        self._warn = warn
        self._spinning: set[int] = set()
        self.is_habit = False  # whether a replica has spun ever since it started
        self._has_started = False
        self._was_cut_short = False
        self.doubt = ""
        self._busy_since: tuple[float, Hashable] | None = None

    @property
    def spinning(self) -> frozenset[int]:
        return frozenset(self._spinning)

    @property
    def may_have_looped(self) -> bool:
        """Whether a replica began to spin after its start, and has not stopped by itself."""
        return bool(self.doubt) and bool(self._spinning or self._was_cut_short)

    def note_fault(self) -> None:
        """A fault is coming that may end a spin, which has then not passed by itself."""
        self._was_cut_short |= bool(self.doubt and self._spinning)

    def note_started(self) -> None:
        self._has_started, self.is_habit = True, bool(self._spinning)

    def note_asleep(self) -> None:
        self._spinning, self._busy_since = set(), None

    def are_idle(
        self, replicas: Iterable[int], is_idle: Callable[[int], bool], news: Hashable, now_s: float
    ) -> bool:
        """Whether every replica is either idle, or spinning in a loop that does no work.

        `news` is any value that changes with every input and every change to a switch.
        """
        if self._spinning:
            self._spinning = {replica for replica in self._spinning if not is_idle(replica)}
        # This is a generator because examining a replica is slow, and the first busy one is enough.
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
            if self._has_started and not self.is_habit:
                self.doubt = f"replica {first} was busy for {self._limit_s:g} s without a pause"
        return False
