"""Traces arrive at a set rate while jobs run: how long each waits for its acknowledgement.

The wait counts from when a trace was due to be sent, so a farm that falls behind cannot hide it.
"""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor

from bench.farm.rig import Rig, local_farm, machine, memory_mib, percentile
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.store.pieces import blob_id

MEDIAN_BYTES = 3 * 10**6
SENDERS = 64
FETCHED_BACK = 50


def _trace(seed: int, size_bytes: int) -> bytes:
    chance = random.Random(seed)
    bug = Bug(200, (frozenset(chance.sample(range(200), 3)),))
    look = f"look{int(chance.paretovariate(1)) % 10}"
    return standin_trace(Planted(bug, 2.0), look, f"run{seed}", chance.randbytes(size_bytes))


def _hold(rig: Rig, gb_a_minute: float, seconds: float) -> None:
    chance = random.Random()
    arrivals, due_s = [], 0.0
    while due_s < seconds:
        size_bytes = int(min(chance.lognormvariate(0, 0.7), 12) * MEDIAN_BYTES)
        arrivals.append((due_s, chance.getrandbits(60), size_bytes))
        due_s += chance.expovariate(1) * size_bytes / (gb_a_minute * 10**9 / 60)
    clients = [rig.new_client() for _ in range(SENDERS)]
    began_s = time.monotonic() + 1

    def send(due_s: float, seed: int, size_bytes: int) -> tuple[float, str]:
        trace = _trace(seed, size_bytes)
        time.sleep(max(began_s + due_s - time.monotonic(), 0))
        receipt = clients[seed % SENDERS].submit(trace)
        wait_s = time.monotonic() - began_s - due_s
        assert receipt.trace == blob_id(trace)
        return wait_s, receipt.trace

    started_before = len(rig.sightings()) // 2
    with ThreadPoolExecutor(SENDERS) as pool:
        sent = list(pool.map(lambda arrival: send(*arrival), arrivals))
    took_s = time.monotonic() - began_s
    waits_s = [wait_s for wait_s, _ in sent]
    replays = len(rig.sightings()) // 2 - started_before
    for index in chance.sample(range(len(sent)), min(FETCHED_BACK, len(sent))):
        assert rig.client.fetch(sent[index][1]) == _trace(*arrivals[index][1:])
    total_gb = sum(size_bytes for _, _, size_bytes in arrivals) / 10**9
    peaks = [memory_mib(node.pid, "VmHWM") for node in rig.nodes("coordinator")]
    print(
        f"{len(sent)} traces, {total_gb / took_s * 60:.2f} GB a minute for {took_s:.0f} s: "
        f"acknowledged in {percentile(waits_s, 0.5):.2f} s at the median, "
        f"{percentile(waits_s, 0.99):.2f} s at the 99th percentile, {max(waits_s):.2f} s at worst; "
        f"{replays} replays meanwhile; coordinators' peaks {peaks} MiB; {machine()}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="*", default=["2:180", "6:60"], help="GB_A_MINUTE:SECONDS")
    phases = [map(float, phase.split(":")) for phase in parser.parse_args().phases]
    for gb_a_minute, seconds in phases:
        # Five copies of each phase take 30 GB, so each has a farm of its own.
        with local_farm(0) as rig, rig.standins(100):
            _hold(rig, gb_a_minute, seconds)


if __name__ == "__main__":
    main()
