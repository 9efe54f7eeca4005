"""What the farm adds to searches: before the first replay, to each replay, and at the end.

    python -m bench.farm.latency --machines 4 --cores 6 --copies 2 one.trace another.trace
    python -m bench.farm.latency --machines 75 --cores 8 --copies 40

It starts a farm here. Each machine is `winnow worker --each-core` with a key and cores of its own,
and the stores and coordinators get the cores that are left, if any. With no traces, the workers
are stand-ins, whose traces have the size of real ones and whose replays only take time.
"""

import argparse
import os
import random
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import fmean, median

import msgspec

from bench.disguise import disguised
from bench.farm.rig import Rig, local_farm, machine, percentile, wait_until
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.runtime.service import write_private


@contextmanager
def machines_of(rig: Rig, cores_of_each: list[list[int]]) -> Iterator[None]:
    with ExitStack() as stack:
        for number, cores in enumerate(cores_of_each):
            farm, folder = rig.farm.config(), rig.farm.folder / f"machine{number}"
            farm.worker.access = farm.new_worker_access()
            write_private(config := folder.with_suffix(".json"), msgspec.json.encode(farm.worker))
            command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable]
            command += ["-m", "winnow", "worker", "--each-core", "--name", folder.name]
            command += ["--config", str(config), "--dir", str(folder)]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        workers = sum(map(len, cores_of_each))
        wait_until(lambda: (it := rig.client.farm()).workers - it.resting_workers >= workers, 120)
        time.sleep(2)  # until the spare sandboxes have started
        yield


def measure(rig: Rig, traces: list[bytes]) -> None:
    client, began_unix_s = rig.client, time.time()
    with ThreadPoolExecutor(len(traces)) as pool:
        ids = [str(receipt.job) for receipt in pool.map(client.submit, traces)]
    while any(client.status(job).is_open for job in ids):
        time.sleep(0.5)
    times_s: defaultdict[str, list[float]] = defaultdict(list)
    parts_s: defaultdict[str, float] = defaultdict(float)
    for job, history in zip(map(client.status, ids), map(client.history, ids), strict=True):
        assert job.state == "done" and job.ended_unix_s, job.reason
        times_s["wait"].append(job.ended_unix_s - began_unix_s)
        times_s["first replay"].append(history.attempts[0].started_unix_s - began_unix_s)
        times_s["assembly"].append(job.ended_unix_s - history.reports[-1].unix_s)
        for chore in history.chores:
            if chore.timing:
                took_s = chore.timing.ended_unix_s - chore.timing.began_unix_s
                times_s[f"a task to {chore.chore}"].append(took_s)
        for row in history.attempts:
            if row.timing and row.ended_unix_s:
                added_s = row.ended_unix_s - row.started_unix_s - row.seconds
                times_s["added to a replay"].append(added_s)
                for activity in ("fetch", "load", "permit", "save"):
                    parts_s[activity] += row.timing.seconds.get(activity, 0)
    for name, each in times_s.items():
        print(f"{name}: median {median(each):.2f} s, 90% within {percentile(each, 0.9):.2f}")
    added = times_s["added to a replay"]
    means = (f"{name} {1000 * total_s / len(added):.0f}" for name, total_s in parts_s.items())
    print(f"{len(added)} replays, mean ms added {1000 * fmean(added):.0f}: {', '.join(means)}")
    cached = sum(path.stat().st_size for path in rig.farm.folder.glob("machine*/**/cache/*"))
    if cached:
        print(f"the caches hold {cached / sum(map(len, traces)):.1f} times the traces")
    print(machine())


def _standin_of_full_size(number: int) -> bytes:
    suspects = random.sample(range(2000), 12)
    planted = Planted(Bug(2000, (frozenset(suspects[:3]),)), 1.4, suspects=tuple(suspects))
    return standin_trace(planted, f"look{number}", f"run{number}", random.randbytes(2_800_000))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("traces", type=Path, nargs="*")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--cores", type=int, default=6, help="of each machine")
    parser.add_argument("--copies", type=int, default=1, help="jobs to submit for each trace")
    arguments = parser.parse_args()
    if not arguments.traces:
        workers = arguments.machines * arguments.cores
        with local_farm(workers=0) as rig, rig.standins(workers, arguments.machines):
            measure(rig, [*map(_standin_of_full_size, range(arguments.copies))])
        return
    cores, size = sorted(os.sched_getaffinity(0)), arguments.cores
    cores_of_each = [cores[at * size : (at + 1) * size] for at in range(arguments.machines)]
    paths = arguments.traces * arguments.copies
    traces = [disguised(path.read_bytes(), "any") for path in paths]
    os.sched_setaffinity(0, cores[arguments.machines * size :] or cores)
    with local_farm(workers=0) as rig, machines_of(rig, cores_of_each):
        measure(rig, traces)


if __name__ == "__main__":
    main()
