"""Thousands of commands each submit a trace at the same moment, while a few ask for a status.

    python -m bench.farm.stampede --tls --traces 5000 --processes 16

Each trace has a real client of its own. Some readers keep their connections, as `status --wait`
does, and others make a new client for each status.
"""

import argparse
import multiprocessing
import os
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path

from bench.disguise import disguised
from bench.farm.burst import TOPOLOGY
from bench.farm.rig import Rig, local_farm, machine, percentile
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.client import FarmError
from winnow.farm.operate.local import LocalFarm

READERS = 3  # of each kind


def _trace(size_bytes: int) -> bytes:
    planted = Planted(Bug(20, (frozenset([0]),)), 1.0)
    return standin_trace(planted, "look", "run", os.urandom(size_bytes), topology=TOPOLOGY)


def _send(folder: Path, began_unix_s: float, size_bytes: int, count: int) -> list[float]:
    rig, trace = Rig(LocalFarm(folder)), _trace(size_bytes)
    prepared = [(rig.new_client(), disguised(trace)) for _ in range(count)]

    def send(number: int) -> float:
        client, data = prepared[number]
        time.sleep(max(began_unix_s - time.time(), 0))
        with suppress(FarmError):
            client.submit(data)
            return time.time() - began_unix_s
        return inf

    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(send, range(count)))


def _read(rig: Rig, job: str, is_over: threading.Event, is_new_each_time: bool) -> list[float]:
    client, waits_s = rig.client, []
    while not is_over.wait(0.25):
        client = rig.new_client() if is_new_each_time else client
        began_s = time.monotonic()
        try:
            client.status(job)
            waits_s.append(time.monotonic() - began_s)
        except FarmError:
            waits_s.append(inf)
    return waits_s


def _report(name: str, waits_s: list[float]) -> None:
    figures = (f"{part:.0%} {percentile(waits_s, part):.2f}" for part in (0.5, 0.9, 0.99, 1))
    print(f"{name}: {len(waits_s)}, {waits_s.count(inf)} failed; {', '.join(figures)} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--traces", type=int, default=5000)
    parser.add_argument("--bytes", type=int, default=500_000, help="of each trace")
    parser.add_argument("--processes", type=int, default=16, help="that send")
    parser.add_argument("--ready-s", type=float, default=10, help="for the senders to get ready")
    options = parser.parse_args()
    spawn, is_over = multiprocessing.get_context("spawn"), threading.Event()
    with (
        local_farm(0, options.tls, options.coordinators) as rig,
        ProcessPoolExecutor(options.processes, spawn) as senders,
        ThreadPoolExecutor(2 * READERS) as readers,
    ):
        job, began_unix_s = str(rig.client.submit(_trace(0)).job), time.time() + options.ready_s
        send = partial(_send, rig.farm.folder, began_unix_s, options.bytes)
        sent = senders.map(send, [options.traces // options.processes] * options.processes)
        own = [Rig(rig.farm) for _ in range(2 * READERS)]
        for each in own:
            each.client.status(job)
        time.sleep(max(began_unix_s - time.time() - 1, 0))
        read = [readers.submit(_read, it, job, is_over, at < READERS) for at, it in enumerate(own)]
        try:
            _report("traces", [wait_s for part in sent for wait_s in part])
        finally:
            is_over.set()
        _report("statuses, from new clients", [it for one in read[:READERS] for it in one.result()])
        _report("statuses, from old ones", [it for one in read[READERS:] for it in one.result()])
        print(machine())


if __name__ == "__main__":
    main()
