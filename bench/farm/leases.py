"""How many machines fetch each job's trace, and how many logs are checked, in simulated time.

Failures arrive at once at a farm that is full of campaigns. Each machine has one agent.
"""

import argparse
import asyncio
import random
from collections import Counter, defaultdict
from statistics import fmean, median
from unittest.mock import patch

from bench.farm.standin import TARGET, TOPOLOGY, Planted, StandinPerformer, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.messages import Audit, Outcome, Replay, Task
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.model.teams import Commission
from winnow.farm.worker.node import Permit


async def _minimize(world: World, number: int, planted: Planted, teams: int) -> tuple[str, float]:
    trace = standin_trace(planted, f"look{number}", f"run{number}")
    commission = Commission(f"team{number % teams}")
    receipt = await world.ask(
        lambda it: it.frontend.submit(trace, str(number), True, "me", commission=commission)
    )
    job = str(receipt.job)
    waited_s = await world.until(lambda: not world.job(job).is_open, 1000)
    assert world.job(job).state == "done", world.job(job).reason
    return job, waited_s


def measure(machines: int, cores: int, jobs: int, seed: int, teams: int = 1) -> dict[str, float]:
    world, chance, perform = World(seed), random.Random(seed), StandinPerformer.perform
    tasks: defaultdict[str, list[tuple[object, object, type]]] = defaultdict(list)

    async def noted(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        tasks[task.job].append((current_machine(), self, type(task.work)))
        return await perform(self, task, permit)

    def plant() -> Planted:
        suspects = chance.sample(range(100), 12)
        bug = Bug(100, (frozenset(suspects[:3]),))
        return Planted(bug, chance.uniform(1, 3), load_s=0.1, suspects=tuple(suspects))

    async def story() -> tuple[float, dict[str, float]]:
        world.campaign_s = 1000
        world.workers += [world.new_worker(f"host{it}", cores) for it in range(machines)]
        await world.start(coordinators=3, workers=0)
        plan, seeds = CampaignPlan(TARGET, TOPOLOGY), range(machines * cores)
        await world.ask(lambda it: it.frontend.start_campaign(plan, seeds, 10**4, "key", "me"), 60)
        await asyncio.sleep(5)
        searches = (_minimize(world, number, plant(), teams) for number in range(jobs))
        return world.now_s, dict(await asyncio.gather(*searches))

    with patch.object(StandinPerformer, "perform", noted):
        began_s, waits_s = world.run(story())
    kinds = Counter(kind for job in waits_s for _, _, kind in tasks[job])
    first_s = {each.job: each.at_s - began_s for each in reversed(world.sightings)}
    return {
        "machines a job": fmean(len({each[0] for each in tasks[job]}) for job in waits_s),
        "workers a job": fmean(len({each[1] for each in tasks[job]}) for job in waits_s),
        "replays a job": kinds[Replay] / jobs,
        "checks a replay": kinds[Audit] / kinds[Replay],
        "latest first replay, s": max(first_s.values()),
        "median wait, s": median(waits_s.values()),
        "slowest, s": max(waits_s.values()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=75)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--jobs", type=int, default=40)
    parser.add_argument("--teams", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    figures = measure(**vars(parser.parse_args()))
    print("; ".join(f"{name} {value:.2f}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
