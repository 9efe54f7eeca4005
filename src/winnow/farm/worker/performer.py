"""Carries out a worker's tasks.

It fetches the files that a task needs, has a sandboxed child process do the work, and saves what
comes of it.
"""

import asyncio
import logging
import time
from collections.abc import Mapping
from contextlib import AbstractContextManager, suppress
from functools import partial
from pathlib import Path

from winnow.diagnosis.road import MAX_ROAD_LENGTH
from winnow.farm.messages import (
    MAX_OUTLINE_BYTES,
    Assemble,
    Assembled,
    Audit,
    Audited,
    Failed,
    Fuzz,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
    is_well_formed,
    pack_outline,
)
from winnow.farm.storage.access.interface import (
    Blobs,
    DamagedError,
    NoSuchBlobError,
    StoreError,
)
from winnow.farm.storage.access.slim_traces import save_slim, whole_trace
from winnow.farm.worker import child_requests
from winnow.farm.worker.child_handle import (
    ChildFailedError,
    ChildKilledError,
)
from winnow.farm.worker.child_requests import ChildAnswer, ChildRequest
from winnow.farm.worker.children import Children
from winnow.farm.worker.control import Controls
from winnow.farm.worker.cores import Cores
from winnow.farm.worker.disk import BlobCache, ReplayTimesLog
from winnow.farm.worker.fuzzing import Equipment, Fuzzing
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.node import Permit
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.parking import JobChild, Parking
from winnow.farm.worker.sandbox import Sandbox
from winnow.fixes.comparable import build_to_run
from winnow.replay.attempt import Attempt
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.file import Cover, parse_cover
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import OutcomeTally, Reason
from winnow.trace.targets.build import decode_build
from winnow.trace.targets.target import Target

logger = logging.getLogger(__name__)

MAX_EXPLANATION_BYTES = 2**20
MAX_REASON_LENGTH = 2000
SAVE_PATIENCE_S = 20.0


def _checked_build_to_run(cover: Cover, build: Target) -> Target:
    """The farm has checked whose bundles the trace and the build need, each by itself."""
    target = build_to_run(cover, build)
    if not {*target.bundles} <= {*cover.header.target.bundles, *build.bundles}:
        raise BadInputError(
            "the build's variables lead its judge to a bundle that the farm was not sent "
            "(name {bundle} in the judge's own `env`)"
        )
    return target


class Commons:
    """What all the workers of one agent share."""

    def __init__(self, folder: Path, blobs: Blobs, cores: Mapping[str, int]) -> None:
        """`cores` has the core of each worker that is pinned to one."""
        self.cache = BlobCache(folder / "cache", blobs)
        self.cores = Cores(cores)
        self.parking = Parking(workers=max(len(cores), 1))


class SandboxedPerformer:
    """Carries out tasks in a sandboxed child process."""

    def __init__(
        self,
        sandbox: Sandbox,
        installer: Installer,
        blobs: Blobs,
        outbox: Outbox,
        folder: Path,
        worker: str,
        meter: Meter,
        commons: Commons | None = None,
    ) -> None:
        commons = commons or Commons(folder, blobs, {})
        self._sandbox = sandbox
        self._installer = installer
        self._blobs = blobs
        self._meter = meter
        self._cache = commons.cache
        self._log = ReplayTimesLog(folder / "replays.jsonl", worker)
        self._cores = commons.cores
        self._worker = worker
        self._children = Children(sandbox, commons.parking, lambda: installer.layers)
        self._controls = Controls(self._children, installer)
        self._equipment = Equipment(
            self._children, self._controls, installer, self._cache, outbox, self._save
        )
        self._fuzzing: Fuzzing | None = None

    @property
    def warm_job(self) -> str | None:
        return self._children.warm_job

    @property
    def runs_so_far(self) -> OutcomeTally | None:
        return self._fuzzing.outcomes if self._fuzzing else None

    @property
    def is_healthy(self) -> bool:
        return self._controls.is_healthy

    async def check_health(self) -> None:
        try:
            with self._on_cores():
                await self._controls.require_health()
        except OSError as error:
            logger.error("this worker takes no task, since %s", error)
        self._children.spare.prepare()

    async def perform(self, task: Task, permit: Permit) -> Outcome:
        try:
            with self._on_cores(*task.helpers):
                return await self._perform(task, permit)
        finally:
            self._children.spare.prepare()

    def _on_cores(self, *helpers: str) -> AbstractContextManager[None]:
        own = self._cores.of(self._worker, *helpers)
        self._children.move_to(tuple(own) or self._sandbox.cores)
        return self._cores.busy(own)

    async def _perform(self, task: Task, permit: Permit) -> Outcome:
        self._sandbox.require_room()
        try:
            match task.work:
                case Survey(trace):
                    return await self._survey(task, trace)
                case Replay():
                    return await self._replay_with_control(task, task.work, permit)
                case Assemble():
                    return await self._assemble(task, task.work)
                case Audit():
                    return await self._audit(task, task.work)
                case Fuzz():
                    self._sandbox.require_room(self._sandbox.room_for_fuzzing_bytes())
                    return await self._fuzz(task, task.work)
        except (BadInputError, ChildFailedError) as error:
            if not (isinstance(error, ChildFailedError) and error.outcome):
                self._sandbox.require_room()  # since a full disk may explain the error
            return Failed(self._children.with_advice(str(error))[-MAX_REASON_LENGTH:], "task")

    async def close(self) -> None:
        await self._children.close()

    async def _survey(self, task: Task, trace: str) -> Outcome:
        await self._load(task, trace, study=None)
        answer = await self._ask(task, child_requests.SurveyTrace())
        outline = answer.outline
        if outline is None:
            raise ChildFailedError("it gave no outline")
        packed = pack_outline(outline)
        if len(packed) > MAX_OUTLINE_BYTES:
            raise BadInputError(f"{len(outline.inputs)} inputs are more than a farm can minimize")
        study = None
        if answer.file:
            with self._meter.during("save"), suppress(StoreError):
                study = await self._blobs.put(answer.file)
        return Surveyed(packed, study=study)

    async def _replay_with_control(self, task: Task, replay: Replay, permit: Permit) -> Outcome:
        """Raises OSError if the replay could not be judged and a control run then fails too. A
        search has many such replays and blames no build, so only its failed starts are checked.
        """
        try:
            answer = await self._replay(task, replay, permit)
        except ChildKilledError as error:
            if not replay.is_whole:
                raise
            # The check of a build would take a failed task for a build that does not start.
            return Replayed(Attempt("inconclusive", "", reason=str(error)[-MAX_REASON_LENGTH:]))
        except ChildFailedError as error:
            if error.outcome and error.outcome.ending == "unknown":
                await self._controls.require_health()
            raise
        if replay.is_whole and isinstance(answer, Replayed) and answer.attempt.is_unknown:
            await self._controls.require_health()
        return answer

    async def _replay(self, task: Task, replay: Replay, permit: Permit) -> Outcome:
        await self._load(task, replay.trace, replay.study, replay.build)
        while True:
            start_by_s = await permit()
            # The time is read before the permit is checked. So if the worker is paused between
            # these lines, no replay starts late, and none is logged as late.
            unix_s = time.time()
            if time.monotonic() < start_by_s:
                break
        self._log.write("start", task.job, replay, unix_s)
        ending = "lost"
        try:
            subsequence = None if replay.is_whole else replay.subsequence
            request = child_requests.RunAttempt(
                subsequence,
                replay.keep_log,
                start_by_s,
                replay.real_time,
                replay.has_rival,
                replay.keeps_evidence,
            )
            own_cores = self._cores.of(self._worker, *task.helpers)
            with self._cores.lent_to(own_cores, self._children.pid):
                answer = await self._ask(task, request)
            attempt = answer.attempt
            if attempt is None:
                return Failed("its permit ran out before it could start", "worker")
            if not (attempt.has_run or attempt.cause is Reason.FLOOD):
                raise ChildFailedError(attempt.reason, attempt.cause)
            if not is_well_formed(attempt, task.limit_s):
                raise ChildFailedError("its report of the replay is malformed or far too long")
            if attempt.violation or attempt.outcome != "missed":
                await self._installer.require_undamaged("if-due")
            ending = attempt.outcome
        finally:
            self._log.write("end", task.job, replay, time.time(), outcome=ending)
        save = partial(save_slim, save=self._save) if replay.is_whole else self._save
        return Replayed(attempt, await save(answer.file) if answer.file else None)

    async def _assemble(self, task: Task, work: Assemble) -> Outcome:
        logs = await self._fetch_logs(work.logs)
        await self._children.enter(task.job)
        answer = await self._ask(task, child_requests.BuildResult(work.certificate, logs))
        if answer.file is None:
            raise ChildFailedError("it gave no result")
        has_explanation = 0 < len(answer.explanation) <= MAX_EXPLANATION_BYTES
        files = [answer.file, answer.explanation] if has_explanation else [answer.file]
        with self._meter.during("save"):
            result, *explanation = await asyncio.gather(*map(self._put, files))
        return Assembled(result, answer.shape[:MAX_ROAD_LENGTH], "".join(explanation))

    async def _fetch_logs(self, logs: Mapping[int, str]) -> dict[int, bytes]:
        with self._meter.during("fetch"):
            fetched = await asyncio.gather(*map(self._blobs.get, logs.values()))
        return dict(zip(logs, fetched, strict=True))

    async def _audit(self, task: Task, audit: Audit) -> Outcome:
        with self._meter.during("fetch"):
            # A trace whose diagnosis is checked is the file itself, and a log's is loaded below.
            needs_trace = not (audit.first_guess or audit.replayed)
            trace = await self._cache.get(audit.trace) if needs_trace else b""
            try:
                if await self._blobs.size_bytes(audit.file) > MAX_FILE_BYTES:
                    return Audited("its file is larger than any trace")
                file = await whole_trace(
                    await self._blobs.get(audit.file), self._blobs, self._cache.get
                )
            except (DamagedError, NoSuchBlobError) as error:
                # The file can be made again, and the other worker may never have saved it.
                return Audited(str(error))
        logs = await self._fetch_logs(audit.logs)
        if audit.replayed:
            await self._load(task, audit.trace, audit.study, audit.build, is_to_run=False)
        else:
            await self._children.enter(task.job)
        try:
            answer = await self._ask(task, child_requests.CheckFile(audit, trace, file, logs))
        except ChildKilledError:
            raise  # that says nothing about the file, so it is checked again
        except ChildFailedError as error:
            self._sandbox.require_room()
            return Audited(str(error)[-MAX_REASON_LENGTH:] or "it gave no reason")
        is_same_page = audit.explanation in ("", blob_id(answer.explanation))
        is_same_shape = audit.shape in ("", answer.shape[:MAX_ROAD_LENGTH])
        return Audited(doubts_explanation=not (is_same_page and is_same_shape))

    async def _fuzz(self, task: Task, work: Fuzz) -> Outcome:
        self._fuzzing = Fuzzing(task, work, self._equipment)
        try:
            return await self._fuzzing.run()
        finally:
            self._fuzzing = None

    async def _save(self, data: bytes) -> str:
        with self._meter.during("save"):
            return await self._put(data)

    async def _put(self, data: bytes) -> str:
        """Saves these bytes on the stores, and returns their id.

        It keeps trying through a short outage, since to make them again would cost a new replay.
        """
        give_up_s = time.monotonic() + SAVE_PATIENCE_S
        while time.monotonic() < give_up_s:
            with suppress(StoreError):
                return await self._blobs.put(data)
            await asyncio.sleep(0.5)
        return await self._blobs.put(data)

    async def _load(
        self,
        task: Task,
        trace: str,
        study: str | None,
        build: str | None = None,
        is_to_run: bool = True,
    ) -> None:
        child = await self._children.enter(task.job, (trace, build))
        if child.loaded and is_to_run:  # each time, since a sandbox cannot check its own build
            child = await self._provide(child.loaded)
        if not child.loaded:
            with self._meter.during("fetch"):
                files = await asyncio.gather(self._cache.get(trace), self._fetch_study(study))
            with self._meter.during("load"):
                cover = await asyncio.to_thread(parse_cover, files[0])
                other = decode_build(await self._cache.get(build)) if build else None
                target = _checked_build_to_run(cover, other) if other else None
            if is_to_run:
                child = await self._provide(target or cover.header.target)
            with self._meter.during("load"):
                await self._ask(task, child_requests.Load(*files, target))
                child.loaded = target or cover.header.target

    async def _provide(self, target: Target) -> JobChild:
        """Gets the build onto this machine, and gives a child of the current job that sees it."""
        await self._installer.provide(target)
        return await self._children.show_build()

    async def _fetch_study(self, study: str | None) -> bytes | None:
        """Fetches the saved analysis of the job's trace, or gives None if that cannot be had.

        It only saves time, since the child process can work out the same from the trace.
        """
        with suppress(StoreError):
            return await self._cache.get(study) if study else None
        return None

    async def _ask(self, task: Task, request: ChildRequest) -> ChildAnswer:
        return await self._children.ask(request, task.limit_s)
