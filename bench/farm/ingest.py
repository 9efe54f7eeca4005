"""Traces arrive at a set rate while jobs run: how long each waits for its acknowledgement.

python -m bench.farm.ingest 2:180 6:60
python -m bench.farm.ingest 40:10 --config CONFIG_FOLDER --processes 6

The wait counts from when a trace was due to be sent, so a farm that falls behind cannot hide it. A
rate that the farm cannot hold shows what it can. Every trace is fetched back afterwards.
"""

import argparse
import multiprocessing
import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from bench.farm.rig import Rig, local_farm, machine, memory_mib, percentile, running_farm
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.operate.local import LocalFarm
from winnow.trace.hashing import blob_id

MEDIAN_BYTES = 3 * 10**6
SENDERS = 64
READERS = 4  # in one process
STANDINS = 100
GET_READY_S = 5.0

Item = TypeVar("Item")
Result = TypeVar("Result")


class Arrival(NamedTuple):
    due_unix_s: float
    seed: int
    size_bytes: int


class Sent(NamedTuple):
    trace: str
    due_unix_s: float
    wait_s: float


def _trace(seed: int, size_bytes: int) -> bytes:
    chance = random.Random(seed)
    bug = Bug(200, (frozenset(chance.sample(range(200), 3)),))
    look = f"look{int(chance.paretovariate(1)) % 10}"
    return standin_trace(Planted(bug, 2.0), look, f"run{seed}", chance.randbytes(size_bytes))


def _arrivals(gb_a_minute: float, seconds: float, began_unix_s: float) -> list[Arrival]:
    chance = random.Random()
    arrivals, due_s = [], 0.0
    while due_s < seconds:
        size_bytes = int(min(chance.lognormvariate(0, 0.7), 12) * MEDIAN_BYTES)
        arrivals.append(Arrival(began_unix_s + due_s, chance.getrandbits(60), size_bytes))
        due_s += chance.expovariate(1) * size_bytes / (gb_a_minute * 10**9 / 60)
    return arrivals


def _send(folder: Path, senders: int, arrivals: Sequence[Arrival]) -> list[Sent]:
    rig = Rig(LocalFarm(folder))
    clients = [rig.new_client() for _ in range(senders)]

    def send(arrival: Arrival) -> Sent:
        trace = _trace(arrival.seed, arrival.size_bytes)
        time.sleep(max(arrival.due_unix_s - time.time(), 0))
        receipt = clients[arrival.seed % senders].submit(trace)
        wait_s = time.time() - arrival.due_unix_s
        assert receipt.trace == blob_id(trace)
        return Sent(receipt.trace, arrival.due_unix_s, wait_s)

    with ThreadPoolExecutor(senders) as pool:
        return list(pool.map(send, arrivals))


def _fetch_back(folder: Path, traces: Sequence[str]) -> list[int]:
    """Gives their sizes."""
    client = Rig(LocalFarm(folder)).client

    def fetch(trace: str) -> int:
        data = client.fetch(trace)
        assert blob_id(data) == trace
        return len(data)

    with ThreadPoolExecutor(READERS) as pool:
        return list(pool.map(fetch, traces))


def _shared_out(
    work: Callable[[Sequence[Item]], list[Result]], items: Sequence[Item], processes: int
) -> list[Result]:
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        shares = pool.map(work, [items[number::processes] for number in range(processes)])
        return [result for share in shares for result in share]


def _hold(rig: Rig, gb_a_minute: float, seconds: float, processes: int) -> list[str]:
    began_unix_s = time.time() + GET_READY_S
    arrivals = _arrivals(gb_a_minute, seconds, began_unix_s)
    sent = _shared_out(partial(_send, rig.farm.folder, SENDERS // processes), arrivals, processes)
    ended_unix_s = max(each.due_unix_s + each.wait_s for each in sent)
    took_s = ended_unix_s - began_unix_s
    replays = sum(began_unix_s < each.at_s < ended_unix_s for each in rig.sightings()) // 2
    traces = [each.trace for each in sent]
    total_gb = sum(_shared_out(partial(_fetch_back, rig.farm.folder), traces, processes)) / 10**9
    waits_s = [each.wait_s for each in sent]
    print(
        f"{len(sent)} traces, {total_gb / took_s * 60:.2f} GB a minute for {took_s:.0f} s: "
        f"acknowledged in {percentile(waits_s, 0.5):.2f} s at the median, "
        f"{percentile(waits_s, 0.99):.2f} s at the 99th percentile, {max(waits_s):.2f} s at worst; "
        f"{replays} replays meanwhile; all fetched back; {machine()}",
        flush=True,
    )
    if peaks := [memory_mib(node.pid, "VmHWM") for node in rig.nodes("coordinator")]:
        print(f"  coordinators' peaks {peaks} MiB")
    return traces


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="*", default=["2:180", "6:60"], help="GB_A_MINUTE:SECONDS")
    parser.add_argument("--config", type=Path, help="the folder of a farm that is running")
    parser.add_argument("--processes", type=int, default=2, help="that send")
    parser.add_argument("--ids", type=Path, help="a file to which the traces' ids are added")
    options = parser.parse_args()
    for phase in options.phases:
        gb_a_minute, seconds = map(float, phase.split(":"))
        # On one machine, five copies of each phase take 30 GB, so each has a farm of its own.
        farm = running_farm(options.config) if options.config else local_farm(0)
        with farm as rig, rig.standins(STANDINS):
            traces = _hold(rig, gb_a_minute, seconds, options.processes)
        if options.ids:
            with options.ids.open("a") as record:
                record.writelines(f"{trace}\n" for trace in traces)


if __name__ == "__main__":
    main()
