"""Whose task stops first when a job lacks a worker: a speculative replay, or a campaign's run.

Failures arrive at a farm that is full of campaigns, with 15 workers to each, in simulated time.
One in four comes only 7 times in 10, and every other one has its cause among 20 suspects.
"""

import argparse
import asyncio
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import mean, median, stdev
from unittest.mock import patch

from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.dispatch.dispatcher import Dispatcher
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.scheduling.claims import Claim, Pick
from winnow.farm.scheduling.victims import ChosenStop, Loss, Victims

WORKERS_TO_A_JOB = 15
CAMPAIGN_S = 60.0
WATCH_S = 240.0
RATES = (1.0, 1.0, 1.0, 0.7)

campaigns_first, _pre_empt = Victims._stop_for, Dispatcher._pre_empt


def replays_first(victims: Victims, taker: Claim, is_urgent: bool) -> ChosenStop | None:
    if victims._guesses:
        return ChosenStop(Pick(victims._guesses.pop(), speculative=True), Loss.GUESS, taker)
    return campaigns_first(victims, taker, is_urgent)


ORDERS = {"replays first": replays_first, "campaigns first": campaigns_first}


async def _minimize(world: World, number: int, planted: Planted, after_s: float) -> float:
    await asyncio.sleep(after_s)
    job = await world.submit(standin_trace(planted, f"look{number}", f"run{number}"), str(number))
    waited_s = await world.until(lambda: not world.job(job).is_open, 10 * WATCH_S)
    assert world.job(job).state == "done", world.job(job).reason
    return waited_s


async def _measure(world: World, seed: int, jobs: int, apart_s: float) -> tuple[float, ...]:
    chance, workers = random.Random(seed), jobs * WORKERS_TO_A_JOB
    world.campaign_s = CAMPAIGN_S
    await world.start(3, workers)
    plan, seeds = CampaignPlan(TARGET, TOPOLOGY), range(int(workers * (WATCH_S / CAMPAIGN_S + 1)))
    campaigns = await world.ask(
        lambda each: each.frontend.start_campaign(plan, seeds, 1000, "key", "bench"), patience_s=60
    )
    await asyncio.sleep(CAMPAIGN_S / 2)
    began_s = world.now_s
    searches = []
    for number in range(jobs):
        suspects = chance.sample(range(200), 20)
        bug = Bug(200, (frozenset(suspects[:3]),), rate=RATES[number % len(RATES)])
        hints = () if number % 2 else tuple(suspects)
        planted = Planted(bug, chance.uniform(2, 5), load_s=1.0, suspects=hints)
        searches.append(_minimize(world, number, planted, number * apart_s))
    waits_s = await asyncio.gather(*searches)
    await asyncio.sleep(began_s + WATCH_S - world.now_s)
    replays = [span for spans in world.spans().values() for span in spans]
    replay_s = sum(end_s - start_s for start_s, end_s in replays) / jobs
    ended = sum(not world.job(job).is_open for job in campaigns)
    return median(waits_s), max(waits_s), replay_s, ended


def _run(order: str, jobs: int, apart_s: float, seed: int) -> tuple[float, ...]:
    with (
        patch.object(Victims, "_stop_for", ORDERS[order]),
        patch.object(Dispatcher, "_pre_empt", autospec=True, side_effect=_pre_empt) as stop,
    ):
        world = World(seed)
        figures = world.run(_measure(world, seed, jobs, apart_s))
    return *figures, sum(call.args[1].speculative for call in stop.call_args_list) / jobs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--apart-s", type=float, nargs="+", default=[0, 10], help="of arrivals")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    print("Mean and standard error of the median wait, the slowest, the replay-seconds of a job,")
    print("the campaigns that ended, and the speculative replays of a job that were pre-empted")
    with ProcessPoolExecutor(arguments.processes) as pool:
        rows = {
            f"{apart_s:.0f} s apart, {order}": pool.map(
                partial(_run, order, arguments.jobs, apart_s), seeds
            )
            for apart_s in arguments.apart_s
            for order in ORDERS
        }
        for name, runs in rows.items():
            columns = zip(*runs, strict=True)
            cells = (f"{mean(each):.1f} ± {stdev(each) / len(each) ** 0.5:.1f}" for each in columns)
            print(f"{name:30}", *(f"{cell:20}" for cell in cells), flush=True)


if __name__ == "__main__":
    main()
