"""Other ways to get a rare bug out from behind its look-alikes, in simulated time.

The rare one comes in the midst of 1,000 duplicates. A replay takes 3 s, and loading a trace 1.5 s.
It has the same kinds of input as they do, and two more that it needs as well.
A bug with other looks comes with it. That one gives its search no hints, so it can use many slots.
"""

import argparse
import asyncio
import logging
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import Any
from unittest.mock import patch

from bench.farm.standin import Planted
from tests.farm.simulation.flood import COMMON, Kind, planted_as, submit_planted
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.coordinator import tenure
from winnow.farm.coordinator.backlog import Backlog

RARE = Kind(("link-down", "link-up", *COMMON))
INPUTS = 200
DUPLICATES = 1000
ARRIVALS_EACH_S = 20


def _nothing(backlog: Backlog, group: str) -> Iterator[str]:
    return iter(())


def _oldest_first(backlog: Backlog, group: str) -> Iterator[str]:
    return (job for line in backlog._lines.get(group, {}).values() for job in line)


def _newest_first(backlog: Backlog, group: str) -> Iterator[str]:
    return reversed(list(_oldest_first(backlog, group)))


def _by_arrival(order: Callable[[Backlog, str], Iterator[str]]) -> list[Any]:
    ways = {"in_turn": order, "promising": _nothing, "worth_a_probe": _nothing}
    return [patch.object(Backlog, name, way) for name, way in ways.items()]


WAYS: dict[str, Callable[[], list[Any]]] = {
    "oldest-first": lambda: _by_arrival(_oldest_first),
    "newest-first": lambda: _by_arrival(_newest_first),
    "short-turns": lambda: [
        *_by_arrival(_oldest_first),
        patch.multiple(tenure, REPLAYS_IN_A_TURN=10, LEAST_TURN_S=0),
    ],
    "probes": list,
}


async def _wait_s(world: World, planted: Planted, look: str) -> float:
    began_s, job = world.now_s, await submit_planted(world, planted, look)
    while world.job(job).is_open:
        await asyncio.sleep(0.5)
    assert world.job(job).inputs == len(planted.bug.causes[0]), world.job(job)
    return world.now_s - began_s


async def _measure(world: World, workers: int, place: int, rate: float) -> str:
    async def submit(kind: Kind) -> str:
        await asyncio.sleep(1 / ARRIVALS_EACH_S)
        return await submit_planted(world, planted_as(kind, world.chance, INPUTS))

    await world.start(3, workers)
    rare = planted_as(RARE, world.chance, INPUTS)
    hard = Planted(Bug(1000, (frozenset(world.chance.sample(range(2, 1000, 4), 6)),)), 3.0, 1.5)
    idle_s = [await _wait_s(world, planted, "idle") for planted in (rare, hard)]
    flood = [await submit(Kind(rate=rate)) for _ in range(place)]
    alike = asyncio.create_task(_wait_s(world, rare, "flood"))
    other = asyncio.create_task(_wait_s(world, hard, "other"))
    flood += [await submit(Kind(rate=rate)) for _ in range(DUPLICATES - place)]
    waits = f"same looks {await alike:.0f} s (idle {idle_s[0]:.0f}), "
    waits += f"other looks {await other:.0f} s (idle {idle_s[1]:.0f})"
    jobs = [world.job(job) for job in flood]
    lines = [job.ranking.line for job in jobs if job.ranking]
    return (
        f"{waits}; by then {sum(not job.is_open for job in jobs)} duplicates were done, "
        f"{lines.count('duplicate')} known as such and {len(lines) - lines.count('duplicate')} not"
    )


def _run(way: str, arguments: argparse.Namespace) -> str:
    logging.disable(logging.WARNING)
    with ExitStack() as patches:
        for each in WAYS[way]():
            patches.enter_context(each)
        world = World(arguments.seed)
        story = _measure(world, arguments.workers, arguments.place, arguments.rate)
        return f"{way:13} {world.run(story)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=list(WAYS))
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--place", type=int, default=800, help="duplicates before the rare one")
    parser.add_argument("--rate", type=float, default=1.0, help="at which a duplicate reproduces")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(len(arguments.ways)) as pool:
        for line in pool.map(partial(_run, arguments=arguments), arguments.ways):
            print(line, flush=True)


if __name__ == "__main__":
    main()
