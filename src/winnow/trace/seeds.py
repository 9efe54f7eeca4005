"""The random seeds that a controller takes from its environment, such as PYTHONHASHSEED.

Python draws a hash seed at each start, which decides the order in which it iterates over a set. A
bug may strike under one seed and never under another. So Winnow draws the seeds itself and records
them. A search may keep a recorded seed while it shrinks a trace. But five replays with one seed are
one sample, so those of a certificate each draw theirs afresh (minimize/certificate.py).

One seed is Winnow's own. A run that has it is *steered*: it decides the order of deliveries
(testbed/wire/turns.py) and seeds Python's generators (testbed/clock/native/entropy.c). It is never
drawn afresh, so a replay that does not name it is not steered at all. A failure counts against a
build only once it has come without that seed too (testbed/recorder.py, replay/driver.py).
"""

import random
from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta, Struct

RUNTIMES_SEEDS = ("PYTHONHASHSEED",)
STEERING = "WINNOW_STEERING"

VariableName = Annotated[str, Meta(pattern=r"^[A-Za-z_]\w*$")]
_SEEDS = range(1, 2**31)  # fits a signed 32-bit integer; to some runtimes 0 means "no seed"


class Seed(Struct, frozen=True, forbid_unknown_fields=True):
    """An environment variable that seeds the controller's randomness, such as PYTHONHASHSEED, with
    its value for each replica in turn. If there is only one value, all replicas get it.
    """

    name: VariableName
    values: Annotated[tuple[int, ...], Meta(min_length=1)]

    def value_for(self, machine: int) -> str:
        return str(self.values[machine % len(self.values)])

    def __str__(self) -> str:
        if len(self.values) == 1:
            return f"{self.name}={self.values[0]}"
        return f"{self.name}={', '.join(map(str, self.values))} in the replicas' order"


def with_the_rest_drawn(
    named: Iterable[Seed], names: Iterable[str], count: int, chance: random.Random
) -> tuple[Seed, ...]:
    """Returns a random seed for each of the environment variables in `names`.

    One that is given in `named` is kept, and each other gets `count` newly drawn values. A seed for
    steering is kept too.
    """
    given = {seed.name: seed for seed in named}
    return tuple(
        given.get(name) or Seed(name, tuple(chance.choices(_SEEDS, k=count)))
        for name in dict.fromkeys((*names, *given.keys() & {STEERING}))
    )


def steering_seed_in(seeds: Iterable[Seed]) -> int | None:
    return next((seed.values[0] for seed in seeds if seed.name == STEERING), None)


def without_steering(seeds: Iterable[Seed]) -> tuple[Seed, ...]:
    return tuple(seed for seed in seeds if seed.name != STEERING)
