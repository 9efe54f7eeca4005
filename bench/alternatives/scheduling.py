"""Other ways to give out a free worker, against the farm's own, in simulated time.

Forty jobs that can always use more, with replays of 0.5 to 15 s and 1 s to load a trace.
"""

import argparse
import asyncio
from collections.abc import Callable
from unittest.mock import patch

from bench.farm import fairness
from bench.farm.standin import Planted, plan_for_ever, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.scheduling import claims
from winnow.farm.scheduling.claims import Claim
from winnow.minimize.search import Search

SECONDS = 300


def by_count(claim: Claim) -> float:
    """The job that is the most workers short of its share, with no memory of the past."""
    return 1000 * (claim.share - claim.running)


def by_debt(claim: Claim) -> float:
    """The job that has had the least, whatever it has running now."""
    return claim.owed_s


half_a_task_ahead: Callable[[Claim], float] = vars(Claim)["behind_s"].fget

WAYS: dict[str, tuple[Callable[[Claim], float], float]] = {
    "by count": (by_count, 2.0),
    "by debt": (by_debt, 2.0),
    "by debt half a task ahead, never staying": (half_a_task_ahead, 0.0),
    "by debt half a task ahead, staying for 2 s": (half_a_task_ahead, 2.0),
    "by debt half a task ahead, staying for 6 s": (half_a_task_ahead, 6.0),
    "by debt half a task ahead, staying for 15 s": (half_a_task_ahead, 15.0),
}


async def _measure(world: World, workers: int) -> str:
    await world.start(3, workers)
    jobs = []
    for cost_s in fairness.costs_s(0.5):
        trace = standin_trace(Planted(Bug(5, ()), cost_s, 1.0), f"look{cost_s}", "run")
        jobs.append(await world.submit(trace, f"{cost_s}"))
    await asyncio.sleep(SECONDS + fairness.WARM_UP_S)
    spans, from_s = world.spans(), world.now_s - SECONDS
    least, most = fairness.extremes(spans, jobs, from_s, world.now_s)
    busy_s = sum(fairness.time_within(spans[job], from_s, world.now_s) for job in jobs)
    return f"{least:4.0%} to {most:4.0%} of a share, {busy_s / SECONDS / workers:.0%} in replays"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[16, 60, 150])
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for workers in arguments.workers:
        for name, (hunger, stay_for_s) in WAYS.items():
            with (
                patch.object(Claim, "behind_s", property(hunger)),
                patch.object(claims, "STAY_FOR_S", stay_for_s),
                patch.object(Search, "plan", plan_for_ever),
            ):
                world = World(arguments.seed)
                print(f"{workers:4} workers  {name:45} {world.run(_measure(world, workers))}")


if __name__ == "__main__":
    main()
