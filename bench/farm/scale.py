"""A thousand stand-in workers and a long queue: attempts a second, and what coordinators spend."""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor

from bench.farm.fairness import spans_of, time_within
from bench.farm.rig import cpu_s, local_farm, machine, memory_mib, percentile
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.client import Client


def _trace(number: int, inputs: int, replay_s: float) -> bytes:
    chance = random.Random()
    cause = frozenset(chance.sample(range(inputs), chance.randint(2, 6)))
    look = f"look{int(chance.paretovariate(0.7)) % 30}"
    return standin_trace(Planted(Bug(inputs, (cause,), rate=0.9), replay_s), look, f"run{number}")


def _keep_reading(client: Client, jobs: list[str], until_s: float) -> list[float]:
    waits_s = []
    while time.time() < until_s:
        began_s = time.monotonic()
        client.status(random.choice(jobs))
        waits_s.append(time.monotonic() - began_s)
        time.sleep(1)
    return waits_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=5400)
    parser.add_argument("--inputs", type=int, default=2000, help="in each trace")
    parser.add_argument("--replay-s", type=float, default=0.45)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    with local_farm(0) as rig, ThreadPoolExecutor(50) as pool:
        traces = [
            _trace(number, arguments.inputs, arguments.replay_s) for number in range(arguments.jobs)
        ]
        jobs = [str(receipt.job) for receipt in pool.map(rig.client.submit, traces)]
        pids = [node.pid for node in rig.nodes("coordinator")]
        with rig.standins(arguments.workers):
            time.sleep(20)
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
            listed = sum(1 for _ in rig.client.jobs())
            listing_s = time.time() - to_s
        seconds = to_s - from_s
        spans = [span for each in spans_of(rig.sightings(), to_s).values() for span in each]
        attempts = sum(from_s <= start_s < to_s for start_s, _ in spans)
        busy = time_within(spans, from_s, to_s) / seconds / arguments.workers
        loads = [(b - a) / seconds for a, b in zip(cpu_before_s, cpu_after_s, strict=True)]
        print(
            f"{attempts / seconds:.0f} attempts a second; workers in replays {busy:.1%} of the time"
        )
        print(f"{len(view.shares)} jobs active; by state: {view.jobs}")
        print(f"coordinators: {', '.join(f'{load:.0%}' for load in loads)} of a core")
        print(f"the largest held {memory} MiB, after each fifth of the time")
        print(f"50 readers: status in {percentile(waits_s, 0.99):.2f} s at the 99th percentile")
        print(f"{listed} jobs listed in {listing_s:.2f} s; {machine()}")


if __name__ == "__main__":
    main()
