"""Hours of fuzzing and minimizing without a farm, as `winnow fuzz --keep-going` runs them.

One coordinator and its workers run in this process, with their storage in a folder. They are the
same coordinator and workers as on 600 machines, so there is only one scheduler to understand.
Controllers run in the workers' child processes, as on a farm, but without a sandbox.

    DIR/ledger.sqlite, DIR/blobs/   the jobs, and what the fuzzer has learned
    DIR/failures/JOB.trace          each failing run, as a link to its blob
    DIR/results/JOB.trace           the certified result of each failure that was minimized
    DIR/unjudged/ID.trace           each run that saw a violation, and yet got no verdict
    DIR/reported                    the failures whose outcomes a command has printed

A later session in the same folder finishes the jobs that this one leaves open. It lists only
the failures of its own build, since those of another say nothing about this one.
"""

import asyncio
import fcntl
import math
import os
import sqlite3
import sys
import tempfile
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug
from winnow.farm.config import JobLimits
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.shapes import NightReport, NightRequest
from winnow.farm.model.jobs import Job
from winnow.farm.operate.folder_storage import FolderStorage
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.worker.__main__ import work
from winnow.farm.worker.sandbox import Sandbox
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError
from winnow.trace.file import is_trace_file, parse_cover
from winnow.trace.own_folders import make_output_folder
from winnow.trace.removal import remove_folder
from winnow.trace.saving import save
from winnow.trace.targets.build import build_of
from winnow.trace.words import counted

_LINK_TO_WORKERS = ".winnow-workers"  # to their temporary folder, while the command runs
POLL_S = 0.25
_OUTBOXES_WITHIN_S = 120.0
_REPORTS_WITHIN_S = 5.0


class NoSandbox(Sandbox):
    """Runs controllers with the user's own environment and no limits, as `winnow fuzz` does.

    It does keep each worker to its own cores. A run's processes wake each other thousands of times
    a second, and that is 1.4 times as fast on one core as when they roam among busy ones.
    """

    @classmethod
    def in_new(cls, folder: Path, cores: Sequence[int]) -> Sandbox:
        folder.mkdir()
        return cls("none", (), folder, limits=JobLimits(*[sys.maxsize] * 4), cores=tuple(cores))

    def environment(self, scratch: Path) -> dict[str, str]:
        return os.environ | {"TMPDIR": str(scratch)}


class OneProcessNight:
    def __init__(self, folder: Path, on_failure: Callable[[Job], None]) -> None:
        """`on_failure` gets a failure's job when it is found, and again when the job has ended."""
        try:
            make_output_folder(folder)
            for name in ("failures", "results", "unjudged"):
                (folder / name).mkdir(parents=True, exist_ok=True)
            self._lock = (folder / "lock").open("w")
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._storage = FolderStorage(folder)
        except BlockingIOError:
            raise BadInputError(f"{folder}: another night is using this folder") from None
        except (OSError, sqlite3.Error) as error:
            raise BadInputError(f"{folder}: cannot keep a night there: {error}") from error
        self._folder = folder
        self._on_failure = on_failure
        # The name never changes, so this coordinator takes up an earlier night's jobs at once.
        self.coordinator = Coordinator("local", self._storage, 0.0, Limits(), True)
        self.coordinator.packs.failures_before_packs = math.inf  # each gets a file in the folder
        # Those of this build that were found tonight, or that an earlier night left unreported.
        self.failures: dict[str, Job] = {}
        self.first_failure: bytes | None = None  # the trace of a run that came before the workers'
        self._digests: set[str] = set()  # of this build, and of any that it is upgraded from
        self._reported: set[str] = set()
        self._open: set[str] = set()  # the failures of any build whose jobs have not ended

    def file_of(self, job: str) -> Path:
        """The path of a job's minimized trace, or of its original failing trace if it has none."""
        result = self._folder / "results" / f"{job}.trace"
        return result if result.exists() else self.original_of(job)

    def original_of(self, job: str) -> Path:
        return self._folder / "failures" / f"{job}.trace"

    def unjudged(self, since_unix_s: float) -> list[Path]:
        """Links and lists the traces of this session's runs whose violations got no verdict."""
        links = []
        for blob in (self._folder / "blobs").iterdir():
            with suppress(OSError, BadInputError):
                if blob.stat().st_mtime < since_unix_s or not is_trace_file(blob):
                    continue
                cover = parse_cover(blob.read_bytes())
                is_unjudged = cover.summary.violation and cover.summary.is_excused
                if is_unjudged and cover.header.made_by == "fuzz":
                    link = self._folder / "unjudged" / f"{blob.name[:16]}.trace"
                    link.unlink(missing_ok=True)
                    link.symlink_to(Path("..", "blobs", blob.name))
                    links.append(link)
        return sorted(links)

    def bugs(self, since_unix_s: float) -> list[Bug]:
        """The bugs that this session's failures belong to.

        Those first seen after `since_unix_s` are `new`.
        """
        sorter = self.coordinator.triage.sorter
        ids = set(map(sorter.bug_of, self.failures))
        return [bug for bug in sorter.bugs(since_unix_s) if bug.bug in ids]

    def mark_reported(self) -> None:
        """To be called once the user has been told. Until then, each later session tells again."""
        self._reported |= {job.job for job in self.failures.values() if not job.is_open}
        with suppress(OSError, BadInputError):  # it does no harm to tell of them once more
            save(self._folder / "reported", "\n".join(sorted(self._reported)).encode())

    def _read_reported(self) -> set[str]:
        """If the list is missing, as in an earlier version's folder, no failure is on it."""
        try:
            return set((self._folder / "reported").read_text(errors="replace").split())
        except OSError:
            return set()

    def _is_of_this_build(self, job: Job) -> bool:
        return job.build is not None and job.build.digest in self._digests

    async def run(
        self,
        request: NightRequest,
        workers: int,
        should_stop: Callable[[Job], bool],
        sandbox_in: Callable[[Path, Sequence[int]], Sandbox] = NoSandbox.in_new,
    ) -> NightReport:
        """Fuzzes and minimizes with `workers` workers in this process, and returns a report.

        It goes on until the request's time is up, or until `should_stop`, which is called regularly
        with the job's record, returns True.
        """
        catalog = self.coordinator.catalog
        await catalog.refresh()
        builds = filter(None, (request.target, request.target.old_build))
        self._digests = {build_of(each).digest for each in builds}
        self._reported = self._read_reported()
        for job in catalog.jobs(kind="minimize"):
            self._link_files(job)  # in case the earlier command was killed before it could
            self._open.update([job.job] if job.is_open else [])
            if self._is_of_this_build(job) and (job.is_open or job.job not in self._reported):
                self.failures[job.job] = job
        catalog.on_read.append(self._take_job)
        report = None
        with (
            self._lock,
            closing(self._storage.ledger.database),
            _workers_folder() as scratch,
        ):
            async with asyncio.TaskGroup() as tasks:
                nodes = [tasks.create_task(self.coordinator.serve())]
                cores = sorted(os.sched_getaffinity(0))
                for number in range(workers):
                    name, own_cores = str(number), cores[number % len(cores) :: workers]
                    sandbox = sandbox_in(Path(scratch, name), own_cores)
                    nodes.append(
                        tasks.create_task(work(self._storage, sandbox, name, "local", True))
                    )
                with suppress(StoreError):
                    await self._take_over_outboxes(Path(scratch))
                    job = await self._follow(request, should_stop, nodes[1:])
                    await self._wait_for_outboxes(Path(scratch))
                    # A worker may still find a failure, so the coordinator must outlast them all.
                    _dismiss(nodes[1:])
                    await asyncio.gather(*nodes[1:], return_exceptions=True)
                    await self._take_what_is_left(Path(scratch))
                    await self.coordinator.triage.refresh()
                    report = await self.coordinator.nights.report(job)
                for node in nodes:
                    node.cancel()
            with suppress(OSError):
                (self._folder / _LINK_TO_WORKERS).unlink()
            if report is None:
                problem = (
                    f"{self._folder}: cannot keep a night there: {self._storage.trouble} "
                    "(mend that, and the same command carries on)"
                )
                raise BadInputError("\n".join([problem, *self._rescue_failures(Path(scratch))]))
        return report

    def _rescue_failures(self, scratch: Path) -> list[str]:
        """Saves the failing traces that the folder could not take, and says where they all are."""
        lines = []
        if self.failures:
            lines.append(f"It has {counted(len(self.failures), 'failure')} of this build so far.")
        unsaved = [path for path in scratch.glob("*/outbox/*") if path.suffix != ".draft"]
        if self.first_failure:
            try:
                save(scratch / "first", self.first_failure)
                unsaved.append(scratch / "first")
            except (OSError, BadInputError) as error:
                lines.append(f"The first run failed, and its trace is lost: {error}")
        for number, path in enumerate(unsaved):
            kept = Path(f"{scratch}-{number}.trace")  # beside it, since a renaming needs no room
            try:
                lines.append(f"A failing trace that it could not take is in {path.rename(kept)}")
            except OSError as error:
                lines.append(f"A failing trace that it could not take is lost: {error}")
        return lines

    async def _follow(
        self,
        request: NightRequest,
        should_stop: Callable[[Job], bool],
        workers: list[asyncio.Task[None]],
    ) -> Job:
        catalog, nights = self.coordinator.catalog, self.coordinator.nights
        for killed in list(nights.open):  # its command did not live to end it
            await catalog.update(killed, _out_of_time)
        now_unix_s = self._storage.ledger.unix_s()
        job = await nights.start(request, uuid.uuid4().hex, "this machine", now_unix_s)
        if self.first_failure:
            trace = await self._storage.blobs.put(self.first_failure)
            await self.coordinator.frontend.take_finding(job.job, trace)
            self.first_failure = None
        while job.is_open:
            await asyncio.sleep(POLL_S)
            await self._storage.require_writable()
            job = await self.coordinator.frontend.status(job.job)
            if job.is_open and should_stop(job):
                if not any(each.cancelling() for each in workers):
                    await self._count_the_shifts(job, workers)
                await catalog.update(job.job, _out_of_time)
        return job

    async def _count_the_shifts(self, job: Job, workers: list[asyncio.Task[None]]) -> None:
        """Stops the workers, and waits until the night has heard of the runs that they made."""
        now_unix_s = self._storage.ledger.unix_s()
        await self.coordinator.catalog.update(
            job.job, lambda latest: latest.with_night(fuzz_until_unix_s=now_unix_s)
        )
        _dismiss(workers)
        for _ in range(int(_REPORTS_WITHIN_S / POLL_S)):
            night = (await self.coordinator.frontend.status(job.job)).night
            if night and all(each.is_closed for each in night.leases.values()):
                return
            await asyncio.sleep(POLL_S)

    async def _wait_for_outboxes(self, scratch: Path) -> None:
        """A failing trace that a worker has not yet handed in would go with its folder."""
        for _ in range(int(_OUTBOXES_WITHIN_S / POLL_S)):
            if all(path.suffix in (".refused", ".damaged") for path in scratch.glob("*/outbox/*")):
                return
            await asyncio.sleep(POLL_S)
            await self._storage.require_writable()

    async def _take_over_outboxes(self, scratch: Path) -> None:
        """Takes what a killed command's workers have left, and notes where ours will leave it."""
        link = self._folder / _LINK_TO_WORKERS
        await self._take_what_is_left(link)
        with self._storage.writing():
            link.unlink(missing_ok=True)
            link.symlink_to(scratch)

    async def _take_what_is_left(self, scratch: Path) -> None:
        """Takes the failing traces that the workers had no time to hand in as they stopped."""
        for path in [*scratch.glob("*/outbox/*.trace"), *scratch.glob("*/outbox/*.unchecked")]:
            if night := self.coordinator.catalog.get(path.name.partition(".")[0]):
                trace = await self._storage.blobs.put(path)
                await self.coordinator.frontend.take_finding(night.job, trace)
                path.unlink()

    def _take_job(self, job: Job) -> None:
        if job.kind != "minimize":
            return
        if self._is_of_this_build(job):
            self.failures[job.job] = job
        self._link_files(job)
        if job.is_open != (job.job in self._open):
            self._open ^= {job.job}
            self._on_failure(job)

    def _link_files(self, job: Job) -> None:
        for name, blob in (("failures", job.trace), ("results", job.result)):
            if blob is not None:
                link = self._folder / name / f"{job.job}.trace"
                # The storage remembers an error, and `_follow` then ends the night.
                with suppress(StoreError), self._storage.writing():
                    link.unlink(missing_ok=True)
                    link.symlink_to(Path("..", "blobs", blob))


def _dismiss(workers: list[asyncio.Task[None]]) -> None:
    """A second cancellation would keep a worker from handing in what it has."""
    for worker in workers:
        if not worker.cancelling():
            worker.cancel()


@contextmanager
def _workers_folder() -> Iterator[str]:
    """A temporary folder. It stays, for the next command, if it still holds a failing trace."""
    scratch = Path(tempfile.mkdtemp(prefix="winnow-"))
    try:
        yield str(scratch)
    finally:
        if not any(scratch.glob("*/outbox/*")):
            remove_folder(scratch)


def _out_of_time(job: Job) -> Job:
    """Returns an overnight fuzzing job with its deadline moved into the past, so that it ends now.

    Unlike cancelling the job, this lets it save what the fuzzer has learned.
    """
    assert job.night is not None
    night = replace(job.night, fuzz_until_unix_s=0.0, until_unix_s=0.0)
    return replace(job, night=night) if job.is_open else job
