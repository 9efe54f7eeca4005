"""The order of requests in real time."""

import time
from collections.abc import Callable, Iterator
from typing import Generic, NamedTuple, TypeVar

from chaos.history import Call

Value = TypeVar("Value")


class Sighting(NamedTuple, Generic[Value]):
    call: Call
    value: Value


def after_the_furthest(
    sightings: list[Sighting[Value]], progress: Callable[[Value], float]
) -> Iterator[tuple[Sighting[Value], Sighting[Value]]]:
    """Pairs each answer with the most advanced answer that had come before it was asked for."""
    answered = sorted(sightings, key=lambda each: each.call.answered_s, reverse=True)
    furthest = None
    for sighting in sorted(sightings, key=lambda each: each.call.sent_s):
        while answered and answered[-1].call.answered_s < sighting.call.sent_s:
            earlier = answered.pop()
            if furthest is None or progress(earlier.value) >= progress(furthest.value):
                furthest = earlier
        if furthest is not None:
            yield furthest, sighting


def clock(at_s: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(at_s)) + f".{int(at_s % 1 * 1000):03}"


def told(call: Call) -> str:
    return f"{call.client} at {call.coordinator}, {clock(call.sent_s)} to {clock(call.answered_s)}"
