"""What a coordinator still holds after hours of searches and campaigns, in simulated time.

    python -m bench.farm.soak --hours 8
    python -m bench.farm.soak --hours 8 --night    one night, in which every run fails

After each hour the farm falls idle, and the objects that one coordinator can reach are counted, by
the attribute that leads to them. A machine is replaced every few minutes.
"""

import argparse
import asyncio
import gc
import logging
import sys
import types
from collections import Counter, deque
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.farm.simulation.test_night_accounts import REQUEST, _start
from tests.farm.simulation.test_packs import Flood
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.jobs import CampaignPlan

ROUND_S, ROUNDS_IN_AN_HOUR = 200, 18
SEARCHES, CAMPAIGNS = 2, 20  # in each round
DEPTH = 4  # of the attributes that name a part

_NOT_ITS_OWN = (type, types.ModuleType, types.FunctionType, asyncio.AbstractEventLoop)


def sizes_bytes(coordinator: Coordinator) -> Counter[str]:
    storage, sizes = coordinator.storage, Counter[str]()
    seen = {*map(id, (coordinator, storage, storage.ledger, storage.blobs, storage.bus))}
    pending = deque[tuple[str, object]]([("", coordinator)])
    while pending:
        path, thing = pending.popleft()
        sizes[path] += sys.getsizeof(thing)
        parts = [(path, part) for part in gc.get_referents(thing)]
        if hasattr(thing, "__dict__") and path.count(".") < DEPTH:
            parts = [(f"{path}.{name}", part) for name, part in vars(thing).items()]
        for its_path, part in parts:
            if id(part) not in seen and not isinstance(part, (*_NOT_ITS_OWN, asyncio.Future)):
                seen.add(id(part))
                pending.append((its_path, part))
    database = coordinator.catalog._database
    (pages,), (page_bytes,) = (
        database.execute(f"PRAGMA {it}").fetchone() for it in ("page_count", "page_size")
    )
    sizes[".catalog._database"] = pages * page_bytes
    return sizes


async def _round(world: World, name: str) -> None:
    plan, seeds = CampaignPlan(TARGET, TOPOLOGY), range(CAMPAIGNS)
    jobs = await world.ask(lambda it: it.frontend.start_campaign(plan, seeds, 100, name, "me"))
    for number in range(SEARCHES):
        planted = Planted(Bug(20, (frozenset(world.chance.sample(range(20), 2)),)), 2.0)
        trace = standin_trace(planted, f"look{world.chance.randrange(10)}", f"{name}-{number}")
        jobs.append(await world.submit(trace, f"{name}-{number}"))
    await asyncio.sleep(ROUND_S)
    await world.until(lambda: not any(world.job(job).is_open for job in jobs), 3600)
    gone = world.workers.pop(0)
    gone.serving.cancel()
    world.workers.append(world.new_worker(cores=2))
    world.sightings.clear()


async def _soak(world: World, hours: int) -> None:
    await world.start(coordinators=1, workers=5, cores=2)
    (coordinator,) = filter(None, (node.coordinator for node in world.coordinators))
    before = sizes_bytes(coordinator)
    for hour in range(1, hours + 1):
        for number in range(ROUNDS_IN_AN_HOUR):
            await _round(world, f"{hour}-{number}")
        jobs = ROUNDS_IN_AN_HOUR * (SEARCHES + CAMPAIGNS)
        before = _tell(f"hour {hour}, {jobs} jobs", coordinator, before)


async def _soak_in_a_night(world: World, hours: int, folder: Path) -> None:
    flood = Flood(world, folder)
    await flood.start(coordinators=1)
    (coordinator,) = filter(None, (node.coordinator for node in world.coordinators))
    await _start(world, replace(REQUEST, seconds=3700 * hours))
    before = sizes_bytes(coordinator)
    for hour in range(1, hours + 1):
        await asyncio.sleep(3600)
        world.sightings.clear()
        before = _tell(f"hour {hour}, {len(flood.found)} failures so far", coordinator, before)


def _tell(when: str, coordinator: Coordinator, before: Counter[str]) -> Counter[str]:
    sizes = sizes_bytes(coordinator)
    grown = (f"{path} {size // 1000}" for path, size in (sizes - before).most_common(8))
    print(f"{when}: {sizes.total() // 1000} kB; grown: {', '.join(grown)}", flush=True)
    return sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=8)
    parser.add_argument("--night", action="store_true")
    logging.disable(logging.WARNING)
    world, wanted = World(seed=1), parser.parse_args()
    if not wanted.night:
        world.run(_soak(world, wanted.hours))
        return
    with TemporaryDirectory() as folder, patch("time.time", lambda: world.now_s), patch("os.fsync"):
        world.run(_soak_in_a_night(world, wanted.hours, Path(folder)))


if __name__ == "__main__":
    main()
