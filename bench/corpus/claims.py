"""Keeps faults that run at the same time off each other's switches, links and hosts."""

from collections import Counter
from collections.abc import Hashable
from typing import NamedTuple


class Claim(NamedTuple):
    exclusive: tuple[Hashable, ...] = ()
    shared: tuple[Hashable, ...] = ()


class Claims:
    def __init__(self) -> None:
        self._exclusive: set[Hashable] = set()
        self._shared: Counter[Hashable] = Counter()

    def take(self, claim: Claim) -> bool:
        if self._exclusive.intersection(claim.exclusive + claim.shared):
            return False
        if any(self._shared[thing] for thing in claim.exclusive):
            return False
        self._exclusive.update(claim.exclusive)
        self._shared.update(claim.shared)
        return True

    def give_back(self, claim: Claim) -> None:
        self._exclusive.difference_update(claim.exclusive)
        self._shared.subtract(claim.shared)
