"""Forty hungry jobs whose replays cost from 1 to 30: what each gets, over any two minutes.

Then a rare failure arrives behind a thousand look-alikes. The replays are stand-ins.
"""

import argparse
import random
import time
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from bench.farm.fleet import Sighting
from bench.farm.rig import Rig, local_farm, machine, wait_until
from bench.farm.standin import TARGET, TOPOLOGY, hungry_trace
from winnow.farm.intake.shapes import CampaignRequest

JOBS = 40
WINDOW_S = 120.0
WARM_UP_S = 20.0

Spans = dict[str, list[tuple[float, float]]]


def costs_s(cheapest_s: float) -> list[float]:
    return [cheapest_s * 30 ** (number / (JOBS - 1)) for number in range(JOBS)]


def spans_of(sightings: Iterable[Sighting], until_s: float) -> Spans:
    """When each job's replays ran."""
    spans: Spans = defaultdict(list)
    started_s: dict[tuple[str, int], float] = {}
    for each in sightings:
        if each.event == "start":
            started_s[each.job, each.attempt] = each.at_s
        else:
            spans[each.job].append((started_s.pop((each.job, each.attempt)), each.at_s))
    for (job, _), at_s in started_s.items():
        spans[job].append((at_s, until_s))
    return spans


def time_within(spans: list[tuple[float, float]], from_s: float, to_s: float) -> float:
    return sum(max(min(end_s, to_s) - max(start_s, from_s), 0) for start_s, end_s in spans)


def extremes(spans: Spans, jobs: list[str], from_s: float, to_s: float) -> tuple[float, float]:
    """The least and the most that a job got in any window, as parts of an equal share."""
    parts = []
    for offset_s in range(0, int(to_s - from_s - WINDOW_S) + 1, 2):
        start_s = from_s + offset_s
        got_s = [time_within(spans[job], start_s, start_s + WINDOW_S) for job in jobs]
        parts += [each * len(jobs) / sum(got_s) for each in got_s]
    return min(parts), max(parts)


def _share_evenly(rig: Rig, workers: int, cheapest_s: float, groups: int, seconds: float) -> None:
    rig.client.start_campaign(CampaignRequest(TARGET, TOPOLOGY, 0, 1, 1000))
    traces = [
        hungry_trace(cost_s, f"look{number % groups}", random.Random())
        for number, cost_s in enumerate(costs_s(cheapest_s))
    ]
    jobs = [str(rig.client.submit(trace).job) for trace in traces]
    time.sleep(WARM_UP_S)
    from_s = time.time()
    time.sleep(seconds)
    to_s = time.time()
    assert all(rig.client.status(job).is_open for job in jobs), "a job ran out of work"
    spans = spans_of(rig.sightings(), to_s)
    least, most = extremes(spans, jobs, from_s, to_s)
    used = sum(time_within(spans[job], from_s, to_s) for job in jobs) / seconds / workers
    campaigns_s = sum(job.worker_s for job in rig.client.jobs(kind="campaign"))
    print(f"over any {WINDOW_S:.0f} s, a job got {least:.0%} to {most:.0%} of an equal share")
    print(f"replays took {used:.1%} of the workers' time, and campaigns about ", end="")
    print(f"{campaigns_s / (seconds + WARM_UP_S) / workers:.1%}")


def _arrive_late(rig: Rig, cheapest_s: float) -> None:
    flood = [hungry_trace(30 * cheapest_s, "flood", random.Random()) for _ in range(1000)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(rig.client.submit, flood))
    time.sleep(5)
    waits_s = []
    for number in range(10):
        began_s = time.time()
        job = rig.client.submit(hungry_trace(cheapest_s, f"rare{number}", random.Random())).job
        wait_until(lambda: any(each.job == job for each in rig.sightings()), 60)  # noqa: B023
        waits_s.append(min(each.at_s for each in rig.sightings() if each.job == job) - began_s)
    print(f"behind 1,000 look-alikes, a new group's first replay began after {min(waits_s):.2f} to")
    print(f"{max(waits_s):.2f} s (10 groups)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--cheapest-s", type=float, default=0.5)
    parser.add_argument("--groups", type=int, default=JOBS, choices=[1, 2, 4, 5, 8, 10, 20, 40])
    parser.add_argument("--seconds", type=float, default=180)
    arguments = parser.parse_args()
    workers, cheapest_s = arguments.workers, arguments.cheapest_s
    with local_farm(0) as rig, rig.standins(workers):
        _share_evenly(rig, workers, cheapest_s, arguments.groups, arguments.seconds)
        _arrive_late(rig, cheapest_s)
    print(f"{workers} workers; {machine()}")


if __name__ == "__main__":
    main()
