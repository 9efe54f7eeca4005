"""How quick the web pages are with 10,000 jobs and 50 readers, while the farm is at work.

python -m bench.morning.pages night        # a folder from bench.morning.night, for real pages

Most jobs have ended, and their records are written straight to the ledger. The rest are submitted,
and stand-in workers minimize them meanwhile. Each reader asks for a page, reads all of it, checks
it, and waits for `--think-s`.
"""

import argparse
import asyncio
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import msgspec

from bench.farm.rig import Rig, cpu_s, local_farm, machine, memory_mib, percentile
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.model.jobs import Job, group_of
from winnow.farm.records.catalog import append_settled
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import EMPTY
from winnow.report.page.explanation import explain
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace

# Each kind of page, with words that it must have.
PROOFS = {
    "night": "The night",
    "bug": "Step by step",
    "jobs": "Older jobs",
    "job": "replays",
    "farm": "workers busy",
}


async def _write_ended_jobs(rig: Rig, folder: Path, count: int) -> None:
    async with connect(rig.farm.config().coordinator.access, rig.farm.folder / "bench") as storage:
        await storage.require_writable()
        models = []
        for path in sorted(folder.glob("*.result"))[::3]:
            try:
                told = explain(read_trace(path))
            except BadInputError:
                continue  # from another version
            assert told.violation is not None
            models.append(
                Job(
                    job="",
                    kind="minimize",
                    state="done",
                    target=told.target,
                    group=group_of(told.target, told.violation),
                    invariant=told.violation.invariant,
                    symptom=told.violation.witnesses[0].text,
                    trace=await storage.blobs.put(path.with_suffix(".winnow").read_bytes()),
                    inputs=told.inputs,
                    result=await storage.blobs.put(path.read_bytes()),
                    shape=told.shape,
                    explanation=await storage.blobs.put(msgspec.msgpack.encode(told)),
                    submitted_by="bench",
                    submitted_unix_s=0.0,
                )
            )

        async def write(number: int) -> None:
            at_s = time.time() - random.uniform(0, 7 * 86_400)
            job = msgspec.structs.replace(
                random.choice(models),
                job=f"{number:020x}",
                submitted_unix_s=at_s,
                ended_unix_s=at_s,
            )
            await append_settled(storage.ledger, f"job.{job.job}", msgspec.json.encode(job), EMPTY)

        for start in range(0, count, 64):
            await asyncio.gather(*map(write, range(start, min(start + 64, count))))


def _live_trace(number: int) -> bytes:
    cause = frozenset(random.sample(range(2000), random.randint(2, 6)))
    return standin_trace(
        Planted(Bug(2000, (cause,), rate=0.9), 1.0), f"look{number % 9}", str(number)
    )


def _keep_reading(
    url: str, token: str, paths: dict[str, list[str]], until_s: float, think_s: float
) -> list[tuple[str, float]]:
    waits_s = []
    headers = {"Authorization": f"Bearer {token}"}
    with httpx.Client(base_url=url, headers=headers, timeout=60, verify=False) as http:
        while time.monotonic() < until_s:
            time.sleep(random.uniform(0, 2 * think_s))
            kind, began_s = random.choice(list(paths)), time.monotonic()
            reply = http.get(random.choice(paths[kind]))
            is_right = reply.status_code == 200 and PROOFS[kind] in reply.text
            waits_s.append((kind if is_right else "WRONG", time.monotonic() - began_s))
    return waits_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--jobs", type=int, default=10_000)
    parser.add_argument("--live", type=int, default=1000, help="of those, how many are submitted")
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--readers", type=int, default=50)
    parser.add_argument("--think-s", type=float, nargs="+", default=[1.0, 0.0])
    parser.add_argument("--seconds", type=float, default=40)
    arguments = parser.parse_args()
    with local_farm(0) as rig, ThreadPoolExecutor(arguments.readers) as pool:
        asyncio.run(_write_ended_jobs(rig, arguments.folder, arguments.jobs - arguments.live))
        list(pool.map(rig.client.submit, map(_live_trace, range(arguments.live))))
        with rig.standins(arguments.workers):
            time.sleep(10)
            for think_s in arguments.think_s:
                _measure(rig, pool, arguments.readers, arguments.seconds, think_s)


def _measure(
    rig: Rig, pool: ThreadPoolExecutor, readers: int, seconds: float, think_s: float
) -> None:
    config, jobs = rig.farm.config(), list(rig.client.jobs())
    paths = {
        "night": ["/"],
        "bug": [f"/bugs/{bug.bug}" for bug in rig.client.bugs().bugs if bug.shape],
        "jobs": ["/jobs", "/jobs?state=done", "/jobs?state=queued"],
        # Only these have a history to draw.
        "job": [f"/jobs/{job.job}" for job in jobs if job.started_unix_s],
        "farm": ["/farm"],
    }
    pid = rig.nodes("coordinator")[0].pid
    cpu_before_s, until_s = cpu_s(pid), time.monotonic() + seconds
    # All at one coordinator, as when one link is passed round.
    reading = [
        pool.submit(_keep_reading, config.urls[0], config.token("read"), paths, until_s, think_s)
        for _ in range(readers)
    ]
    by_kind = defaultdict(list)
    for kind, wait_s in (each for reader in reading for each in reader.result()):
        by_kind[kind].append(wait_s)
        by_kind["all"].append(wait_s)
    print(f"{len(jobs):,} jobs, {readers} readers who wait {think_s} s between pages; {machine()}")
    for kind, waits_s in sorted(by_kind.items()):
        median_s, slow_s = percentile(waits_s, 0.5), percentile(waits_s, 0.99)
        print(f"  {kind:6}{len(waits_s):>7} pages: median {median_s:.3f} s, 99th {slow_s:.3f} s")
    load = (cpu_s(pid) - cpu_before_s) / seconds
    print(f"  the coordinator: {load:.0%} of a core, {memory_mib(pid)} MiB", flush=True)


if __name__ == "__main__":
    main()
