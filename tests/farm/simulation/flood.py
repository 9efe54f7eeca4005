"""Stand-in traces of a few bugs that look alike, and that only a probe can tell apart."""

import random
from dataclasses import dataclass

from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug

COMMON = ("link-down", "link-up", "link-down")


@dataclass(frozen=True)
class Kind:
    """Every trace of a kind has its cause in other inputs."""

    suspects: tuple[str, ...] = COMMON
    needless: int = 0  # so many of the first suspects are no part of the cause
    rate: float = 1.0


def planted_as(
    kind: Kind, chance: random.Random, inputs: int = 24, replay_s: float = 3.0, load_s: float = 1.5
) -> Planted:
    # These numbers are neither failures nor recoveries, which a search would keep together.
    numbers = sorted(chance.sample(range(2, inputs, 4), len(kind.suspects)))
    bug = Bug(
        inputs, (frozenset(numbers[kind.needless :]),), rate=kind.rate, orderings_of_each_input=1
    )
    return Planted(bug, replay_s, load_s, dict(zip(numbers, kind.suspects, strict=True)))


async def submit_planted(world: World, planted: Planted, look: str = "flood") -> str:
    run_id = f"{world.chance.getrandbits(64):x}"
    return await world.submit(standin_trace(planted, look, run_id), run_id)
