"""Workers' time outside replays when writes to the ledger are slow, in simulated time."""

import argparse
import asyncio
from collections.abc import Sequence
from unittest.mock import patch

from bench.farm.delays import describe_causes
from bench.farm.fleet import Sighting
from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryLedger
from tests.minimize.planted import Bug

WORKERS, JOBS, INPUTS = 100, 40, 100
REPLAY_S, LOAD_S = 3.5, 0.17
FROM_S, TO_S = 20, 140


async def _story(world: World) -> list[Sighting]:
    await world.start(coordinators=3, workers=WORKERS)
    for number in range(JOBS):
        cause = frozenset(world.chance.sample(range(INPUTS), world.chance.randint(2, 6)))
        planted = Planted(Bug(INPUTS, (cause,)), REPLAY_S, LOAD_S)
        await world.submit(standin_trace(planted, f"look{number % 10}", f"{number}"), f"{number}")
    await asyncio.sleep(TO_S - world.now_s)
    return [
        Sighting(each.event, each.at_s, each.worker, each.job, each.replay.number)
        for each in world.sightings
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write-s", type=float, default=0.12)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    append = MemoryLedger.append

    async def append_slowly(
        ledger: MemoryLedger,
        log: str,
        entries: Sequence[bytes],
        after: int,
        write_id: str | None = None,
        keep_up_to: int | None = None,
    ) -> int:
        await asyncio.sleep(arguments.write_s)
        return await append(ledger, log, entries, after, write_id, keep_up_to)

    world = World(arguments.seed)
    with patch.object(MemoryLedger, "append", append_slowly):
        print(describe_causes(world.run(_story(world)), LOAD_S, FROM_S, TO_S))


if __name__ == "__main__":
    main()
