"""Stand-in traces of a few bugs with one witness, which differ only in what they need."""

import random
from dataclasses import dataclass

from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.diagnosis.record import Circumstance, Diagnosis

BY_CHANCE: tuple[Circumstance, ...] = ("write-lost", "reconnection")


@dataclass(frozen=True)
class Kind:
    """Every trace of a kind has its cause in other inputs."""

    needs: tuple[Circumstance, ...] = ("same-thing-changing",)
    inputs: int = 3


def planted_as(
    kind: Kind, chance: random.Random, inputs: int = 24, replay_s: float = 3.0, load_s: float = 1.5
) -> Planted:
    # These numbers are neither failures nor recoveries, which a search would keep together.
    cause = frozenset(chance.sample(range(2, inputs, 4), kind.inputs))
    noise = [each for each in BY_CHANCE if chance.random() < 0.3]
    return Planted(
        Bug(inputs, (cause,), orderings_of_each_input=1),
        replay_s,
        load_s,
        suspects=tuple(cause),
        mistake=Diagnosis("loop", "dead", "link 1-2", circumstances=kind.needs),
        first_guess=Diagnosis("loop", "dead", "link 1-2", circumstances=(*kind.needs, *noise)),
    )


async def submit_planted(world: World, planted: Planted, look: str = "flood") -> str:
    run_id = f"{world.chance.getrandbits(64):x}"
    return await world.submit(standin_trace(planted, look, run_id), run_id)
