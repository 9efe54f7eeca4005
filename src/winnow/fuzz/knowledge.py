"""What fuzzing has learned about one controller. No I/O.

Every field is a count or a sum. A run starts from what all earlier runs have learned, and hands
back only what it has added, so the additions of 600 workers can be merged in any order.
"""

import math
from typing import Annotated, TypeVar

from msgspec import Meta, Struct

# These bound the memory that a controller with random words in its messages can fill.
_MOST_SITUATIONS = 40_000
_MOST_OF_ANYTHING_ELSE = 500

ALL_INPUTS = "any input"

# Knowledge comes back from workers, which run other people's code, so every field has its bounds.
Name = Annotated[str, Meta(max_length=500)]
Count = Annotated[int, Meta(ge=0, le=2**48)]
Amount = Annotated[float, Meta(ge=0, le=1e15)]
# What it takes to bring a known mistake about, such as {"link-down", "takeover"}. See steering.py.
Recipe = Annotated[frozenset[Name], Meta(max_length=32)]

Key = TypeVar("Key")


class Reaction(Struct, array_like=True, gc=False, frozen=True):
    """How often, where and how soon one kind of message or state change follows a kind of input."""

    times: Count = 0
    times_local: Count = 0  # at a switch that the input named
    log_delays: Amount = 0.0  # the sum of the logarithms of its delays, in microseconds

    @property
    def delay_s(self) -> float:
        """How soon this reaction usually follows its input.

        It is the geometric mean of the delays, which one stray election does not spoil.
        """
        return math.exp(min(self.log_delays / max(self.times, 1), 20)) / 1e6

    def __add__(self, other: "Reaction") -> "Reaction":
        times, times_local = self.times + other.times, self.times_local + other.times_local
        return Reaction(times, times_local, self.log_delays + other.log_delays)


Total = TypeVar("Total", int, Reaction)


class Knowledge(Struct):
    situations: dict[Name, Count] = {}  # how many bursts reached each. See situations.py
    inputs: dict[Name, Count] = {}  # by kind
    reactions: dict[Name, dict[Name, Reaction]] = {}  # by kind of input, then by what followed
    failures: Count = 0
    # For each recipe: the failures that had it, and the bursts that have had it since the first.
    failures_with: dict[Recipe, Count] = {}
    bursts_with: dict[Recipe, Count] = {}

    @property
    def is_full(self) -> bool:
        """Whether there is no room for another situation, so that new ones go uncounted."""
        return len(self.situations) >= _MOST_SITUATIONS

    def absorb(self, other: "Knowledge") -> None:
        """Adds what another fuzzing run has learned about the controller to these counts."""
        self.failures += other.failures
        _add(self.situations, other.situations, _MOST_SITUATIONS)
        _add(self.inputs, other.inputs)
        _add(self.failures_with, other.failures_with)
        _add(self.bursts_with, other.bursts_with)
        for kind, reactions in other.reactions.items():
            if kind in self.inputs:
                _add(self.reactions.setdefault(kind, {}), reactions)


def _add(
    totals: dict[Key, Total], more: dict[Key, Total], most_keys: int = _MOST_OF_ANYTHING_ELSE
) -> None:
    for key, amount in more.items():
        if key in totals:
            totals[key] += amount
        elif len(totals) < most_keys:
            totals[key] = amount
