"""How soon a coordinator and a store start with many flooded nights behind them, and how soon
the API and the pages answer.

    python -m bench.farm.history --nights 180

One small flood is run in simulated time. Its records are then copied, under new ids and builds, as
often as a night of 300 failures a second would have them, into a real store's copy of the ledger.
The coordinator reads that file directly, so the network is left out.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import islice
from pathlib import Path
from unittest.mock import patch

import httpx
import msgspec
from msgspec.structs import replace

from bench.farm.rig import machine, memory_mib
from tests.farm.simulation.test_night import _jobs
from tests.farm.simulation.test_night_accounts import REQUEST, _ended, _start
from tests.farm.simulation.test_packs import Flood
from tests.farm.simulation.world import World
from winnow.farm.bugs.records import BugEdit, BugFilter
from winnow.farm.config import Token
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.app import make_app
from winnow.farm.model.jobs import Job, job_id_for
from winnow.farm.operate.folder_storage import FolderStorage
from winnow.farm.records.catalog import ARCHIVED
from winnow.farm.records.checkpoint import Checkpointer, load_checkpoint
from winnow.farm.scheduling.backlog import LISTED_SAMPLES, MOST_SAMPLES
from winnow.farm.storage.access.calls import Read, Write
from winnow.farm.storage.access.interface import EMPTY, Append, Page
from winnow.farm.storage.access.ledger import RECORD_FORMAT
from winnow.farm.storage.ledger.copy import Copy
from winnow.minimize.search import Limits
from winnow.trace.hashing import digest
from winnow.trace.targets.build import Build

# A night's first 50 failures, and then one more from each of 250 machines.
FAILURES_ONE_BY_ONE = 300
RESULTS = 3 * LISTED_SAMPLES  # with the spot checks that are listed
PATHS = (
    *("/v1/bugs", "/v1/bugs/{bug}", "/v1/jobs", "/v1/jobs/{night}", "/metrics"),
    *("/", "/bugs/{bug}", "/jobs", "/farm"),
)

Log = tuple[str, list[bytes]]


class _Templates:
    def __init__(self, folder: Path) -> None:
        world = self._world = World(seed=1)

        async def story() -> str:
            await Flood(world, folder).start()
            return (await _ended(world, await _start(world, replace(REQUEST, seconds=200)))).job.job

        with patch("time.time", lambda: world.now_s), patch("os.fsync"):
            self._night = world.run(story())
        by_state = {job.state: job for job in _jobs(world, "minimize")}
        self._kinds = {state: self._records_of(job.job) for state, job in by_state.items()}
        self._mark = self._last_of(f"trace.{by_state['done'].trace}")

    def _records_of(self, job: str) -> list[Job]:
        contents = self._world.contents
        kept = (it for it in contents.logs[f"job.{job}"] if it.version not in contents.dropped)
        return [msgspec.json.decode(each.entries[-1], type=Job) for each in kept]

    def _last_of(self, log: str) -> bytes:
        return self._world.contents.logs[log][-1].entries[-1]

    def logs_of_night(self, day: int) -> Iterator[Log]:
        night, build = job_id_for("night", day), Build(digest(b"%d" % day), f"day {day}")

        def copied(records: list[Job], job_id: str, **changes: object) -> Log:
            def moved(job: Job) -> Job:
                names = "submitted_unix_s", "recorded_unix_s", "started_unix_s", "ended_unix_s"
                times = {it: getattr(job, it) + day * 86_400 for it in names if getattr(job, it)}
                return replace(job, job=job_id, build=build, **times, **changes)

            return f"job.{job_id}", [msgspec.json.encode(moved(job)) for job in records]

        yield copied(self._records_of(self._night), night)
        yield f"counts.{night}", [self._last_of(f"counts.{self._night}")]
        yield (
            f"night.{night}",
            [self._last_of(f"night.{self._night}") * 400],
        )  # only its size counts
        for number in range(FAILURES_ONE_BY_ONE + MOST_SAMPLES):
            job, sample = job_id_for(night, number), number - FAILURES_ONE_BY_ONE
            trace = digest(job.encode())
            yield f"trace.{trace}", [self._mark]
            if sample >= 0:
                yield f"search.{job}", [trace.encode() * 2]  # as long as the pointer to its history
            if sample >= RESULTS:
                yield f"job.{job}", [ARCHIVED + trace.encode()]
            else:
                records = self._kinds["duplicate" if sample < 0 else "done"]
                like = job_id_for(night, FAILURES_ONE_BY_ONE)
                records = [replace(it, duplicate_of=it.duplicate_of and like) for it in records]
                yield copied(records, job, part_of=night, trace=trace, unpacked_from="")


def _storage_over(copy: Copy, folder: Path) -> FolderStorage:
    """Its nights are in the store's copy of the ledger, and all else is in the folder."""
    storage = FolderStorage(folder)
    read_own = storage.ledger.read

    async def read(logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        if not logs.startswith(("job.", "counts.")):
            return await read_own(logs, after, limit)
        appends: list[Append] = []
        while True:
            (answer,) = copy.apply([[Read(logs, after, limit and limit - len(appends))]])[0].answers
            for after, record in answer.found:
                write = msgspec.msgpack.decode(record, type=Write)
                appends.append(Append(write.log, after, write.entries))
            if not answer.has_more:
                return Page(tuple(appends), after)

    storage.ledger.read = read  # type: ignore[method-assign]
    return storage


async def _write_history(folder: Path, templates: _Templates, nights: int) -> None:
    copy, version = Copy(folder / "store" / "ledger.sqlite"), 0
    await copy.open()
    logs = (log for day in range(nights) for log in templates.logs_of_night(day))
    while some := list(islice(logs, 20_000)):
        writes = []
        for log, entries in some:
            for at, entry in enumerate(entries):
                writes.append(
                    Write(log, version if at else EMPTY, "0" * 32, (entry,), RECORD_FORMAT)
                )
                version += 1
        copy.apply([writes])
    print(f"ledger: {version:,} rows, {copy.path.stat().st_size / 1e6:.0f} MB")
    await Checkpointer(_storage_over(copy, folder)).catch_up()
    copy.close()


async def _start_up(folder: Path, *, from_checkpoint: bool) -> None:
    clock, copy = time.perf_counter, Copy(folder / "store" / "ledger.sqlite")
    began_s = clock()
    await copy.open()
    opened_s, storage = clock(), _storage_over(copy, folder)
    farm = Coordinator("bench", storage, 0.1, Limits())
    farm.catalog.load_checkpoint = partial(load_checkpoint, storage) if from_checkpoint else None
    await farm.triage.refresh()
    started_s, jobs = clock(), sum(farm.catalog.count_by_state().values())
    print(
        f"{jobs:,} jobs, {'with' if from_checkpoint else 'without'} a checkpoint: the store opens "
        f"in {opened_s - began_s:.1f} s, the coordinator starts in {started_s - opened_s:.1f} s "
        f"and {memory_mib(os.getpid()):.0f} MiB; {machine()}"
    )
    slowest_s = await _time_the_pages(farm)
    print(", ".join(f"{path} {1000 * wait_s:.0f} ms" for path, wait_s in slowest_s.items()))


async def _time_the_pages(farm: Coordinator) -> dict[str, float]:
    """The slowest of three answers, each after a decision that has every bug summed up anew."""
    app = make_app(farm, [Token("bench", "admin", "secret")], 2**20, "cookie")
    night = next(farm.catalog.nights())
    farm.storage.ledger.unix_s = lambda: night.ended_unix_s or 0.0  # type: ignore[method-assign]
    asked_s = time.perf_counter()
    names = {"bug": farm.triage.bugs(0, BugFilter())[0].bug, "night": night.job}
    slowest_s = defaultdict(float, {"the first list": time.perf_counter() - asked_s})
    headers, transport = {"Authorization": "Bearer secret"}, httpx.ASGITransport(app)
    async with httpx.AsyncClient(transport=transport, headers=headers) as client:
        for path in PATHS * 3:
            began_s = time.perf_counter()
            await farm.triage.edit(names["bug"], BugEdit(title=path), f"{time.time()}", "bench")
            asked_s = time.perf_counter()
            slowest_s["an edit"] = max(slowest_s["an edit"], asked_s - began_s)
            (await client.get(f"http://farm{path.format(**names)}")).raise_for_status()
            slowest_s[path] = max(slowest_s[path], time.perf_counter() - asked_s)
    return slowest_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=180)
    parser.add_argument("--times", type=int, default=3)
    parser.add_argument("--start-in", nargs=2, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if given.start_in:
        folder, way = given.start_in
        asyncio.run(_start_up(Path(folder), from_checkpoint=way == "checkpoint"))
        return
    with tempfile.TemporaryDirectory(prefix="winnow-history-") as folder:
        asyncio.run(_write_history(Path(folder), _Templates(Path(folder)), given.nights))
        for way in ("checkpoint", "ledger") * given.times:
            command = sys.executable, "-m", "bench.farm.history", "--start-in", folder, way
            subprocess.run(command, check=True)


if __name__ == "__main__":
    main()
