"""Passes a night on from a coordinator that cannot keep it going. No I/O.

One coordinator looks after each night, and is picked from those that are present. But one can be
present and useless, as when it has the ledger and the bus, and reaches no blobs. So a coordinator
whose looks at a night keep failing gives that night up for a while, and says so in its bulletins.
"""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager

# This is longer than an election, which makes every coordinator's look fail.
PATIENCE_S = 10.0
GIVEN_UP_FOR_S = 300.0


class NightHomes:
    def __init__(self, session: str, now_s: Callable[[], float]) -> None:
        self._session = session
        self._now_s = now_s
        self._failing_since_s: dict[str, float] = {}  # by night
        self._given_up_by: dict[str, Collection[str]] = {}  # nights, by the other coordinators

    @contextmanager
    def attempt(self, night: str) -> Iterator[None]:
        """Notes whether the look at the night in this block succeeds."""
        self._failing_since_s.setdefault(night, self._now_s())
        yield
        self._failing_since_s.pop(night, None)

    def given_up(self) -> list[str]:
        """The nights that this coordinator leaves to the others just now."""
        now_s = self._now_s()
        self._failing_since_s = {
            night: since_s
            for night, since_s in self._failing_since_s.items()
            if now_s - since_s < PATIENCE_S + GIVEN_UP_FOR_S
        }
        failing = self._failing_since_s.items()
        return [night for night, since_s in failing if now_s - since_s > PATIENCE_S]

    def hear(self, session: str, given_up: Collection[str]) -> None:
        self._given_up_by[session] = given_up

    def candidates(self, night: str, present: list[str]) -> list[str]:
        """Those that are present and have not given the night up, or all if all have."""
        given_up_by = {**self._given_up_by, self._session: self.given_up()}
        return [each for each in present if night not in given_up_by.get(each, ())] or present
