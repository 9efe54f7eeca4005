"""A thousand stand-in workers and a long queue: attempts a second, and what coordinators spend."""

import argparse
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from statistics import fmean

from bench.farm.fairness import spans_of, time_within
from bench.farm.fleet import Sighting
from bench.farm.rig import cpu_s, local_farm, machine, memory_mib, percentile
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.client import Client
from winnow.farm.model.jobs import Job

WARM_UP_S = 20


def _bug(inputs: int) -> Bug:
    cause = frozenset(random.sample(range(inputs), random.randint(2, 6)))
    return Bug(inputs, (cause,), rate=0.9)


def _trace(number: int, bug: Bug, replay_s: float) -> bytes:
    look = f"look{int(random.paretovariate(0.7)) % 30}"
    return standin_trace(Planted(bug, replay_s), look, f"run{number}")


def _keep_reading(client: Client, jobs: list[str], until_s: float) -> list[float]:
    waits_s = []
    while time.time() < until_s:
        began_s = time.monotonic()
        client.status(random.choice(jobs))
        waits_s.append(time.monotonic() - began_s)
        time.sleep(1)
    return waits_s


def describe_gaps(sightings: list[Sighting], from_s: float, to_s: float) -> str:
    """From the end of a worker's replay to the start of its next."""
    by_worker = defaultdict(list)
    for each in sightings:
        by_worker[each.worker].append(each)
    gaps = [
        (start.at_s - end.at_s, start.job != end.job)
        for own in by_worker.values()
        for end, start in pairwise(own)
        if start.event == "start" and from_s <= start.at_s < to_s
    ]
    gaps_s = [gap_s for gap_s, _ in gaps]
    return (
        f"between a worker's replays: {1000 * percentile(gaps_s, 0.5):.0f} ms at the median,"
        f" {1000 * percentile(gaps_s, 0.99):.0f} ms at the 99th percentile;"
        f" {fmean(has_changed for _, has_changed in gaps):.1%} were of another job"
    )


def _describe_results(jobs: list[Job], bugs: dict[str, Bug]) -> str:
    ended = [job for job in jobs if not job.is_open]
    if not ended:
        return "no job has ended"
    exact = sum(job.inputs == len(bugs[job.job].causes[0]) for job in ended)
    replays = fmean(job.replays for job in ended)
    return (
        f"{exact} of {len(ended)} results have the size of their cause; {replays:.0f} replays each"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=5800)
    parser.add_argument("--inputs", type=int, default=2000, help="in each trace")
    parser.add_argument("--replay-s", type=float, default=0.45)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    farm = local_farm(0, coordinators=arguments.coordinators)
    with farm as rig, ThreadPoolExecutor(50) as pool:
        bugs = [_bug(arguments.inputs) for _ in range(arguments.jobs)]
        traces = [_trace(number, bug, arguments.replay_s) for number, bug in enumerate(bugs)]
        jobs = [str(receipt.job) for receipt in pool.map(rig.client.submit, traces)]
        pids = [node.pid for node in rig.nodes("coordinator")]
        with rig.standins(arguments.workers):
            time.sleep(WARM_UP_S)
            from_s, cpu_before_s = time.time(), [cpu_s(pid) for pid in pids]
            until_s = from_s + arguments.seconds
            readers = [
                pool.submit(_keep_reading, rig.new_client(), jobs, until_s) for _ in range(50)
            ]
            memory = []
            for _ in range(5):
                time.sleep(arguments.seconds / 5)
                memory.append(max(memory_mib(pid) for pid in pids))
            waits_s = [wait_s for reader in readers for wait_s in reader.result()]
            to_s, cpu_after_s = time.time(), [cpu_s(pid) for pid in pids]
            view = rig.client.farm()
            listed = list(rig.client.jobs())
            listing_s = time.time() - to_s
        seconds, sightings = to_s - from_s, rig.sightings()
        spans = [span for each in spans_of(sightings, to_s).values() for span in each]
        attempts = sum(from_s <= start_s < to_s for start_s, _ in spans)
        busy = time_within(spans, from_s, to_s) / seconds / arguments.workers
        loads = [(b - a) / seconds for a, b in zip(cpu_before_s, cpu_after_s, strict=True)]
        print(
            f"{attempts / seconds:.0f} attempts a second, of"
            f" {arguments.workers / arguments.replay_s:.0f} on offer;"
            f" workers in replays {busy:.1%} of the time"
        )
        print(describe_gaps(sightings, from_s, to_s))
        print(f"jobs by state: {view.jobs}")
        print(_describe_results(listed, dict(zip(jobs, bugs, strict=True))))
        print(
            f"coordinators: {', '.join(f'{load:.0%}' for load in loads)} of a core;"
            f" {1000 * sum(loads) * seconds / attempts:.2f} ms an attempt"
        )
        print(f"the largest held {memory} MiB, after each fifth of the time")
        print(f"50 readers: status in {percentile(waits_s, 0.99):.2f} s at the 99th percentile")
        print(f"{len(listed)} jobs listed in {listing_s:.2f} s; {machine()}")


if __name__ == "__main__":
    main()
