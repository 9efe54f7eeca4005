"""Carries out tasks: moves their bytes between storage and a sandboxed child."""

import asyncio
import time
from collections.abc import Awaitable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.farm.jobs import CampaignPlan
from winnow.farm.messages import (
    Assemble,
    Assembled,
    Audit,
    Audited,
    Failed,
    Fuzz,
    Fuzzed,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
    pack_outline,
)
from winnow.farm.store.interface import (
    MAX_APPEND_BYTES,
    Blobs,
    DamagedError,
    NoSuchBlobError,
    StoreError,
)
from winnow.farm.worker import child_requests
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.child_requests import ChildAnswer, ChildRequest
from winnow.farm.worker.cores import Cores
from winnow.farm.worker.disk import BlobCache, Outbox, ReplayTimesLog
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.node import Permit
from winnow.farm.worker.sandbox import TIGHT, Sandbox
from winnow.farm.worker.spare import Spare
from winnow.fixes.comparable import comparable_build
from winnow.night.book import pack
from winnow.night.shift import MOST_SIDE_BY_SIDE
from winnow.report.shape import MAX_SHAPE_LENGTH
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.targets.build import decode_build
from winnow.trace.targets.target import Target

# A certificate holds several attempts, and must fit in one entry of the ledger.
MAX_ATTEMPT_BYTES = MAX_APPEND_BYTES // 32
MAX_OUTLINE_BYTES = MAX_APPEND_BYTES - 2**12
MAX_EXPLANATION_BYTES = 2**20
MAX_REASON_LENGTH = 2000
SAVE_PATIENCE_S = 20.0
HAND_IN_PATIENCE_S = 3.0
_HIDDEN_FILES_ADVICE = (
    "(Workers show a controller only its own files and the system's. "
    "List others in the target's `files`, or under `readable` in worker.json.)"
)


class SandboxedPerformer:
    """A child serves one job and is then killed, so no job's code can tamper with another's."""

    def __init__(
        self,
        sandbox: Sandbox,
        installer: Installer,
        blobs: Blobs,
        outbox: Outbox,
        folder: Path,
        worker: str,
        meter: Meter,
    ) -> None:
        self._sandbox = sandbox
        self._installer = installer
        self._blobs = blobs
        self._outbox = outbox
        self._meter = meter
        self._cache = BlobCache(folder / "cache", blobs)
        self._log = ReplayTimesLog(folder / "replays.jsonl", worker)
        self._child: ChildHandle | None = None
        self._cores = Cores(folder)
        self._spare = Spare(sandbox)
        self._spare.prepare()
        self._job: str | None = None  # that the child serves
        self._is_loaded = False

    @property
    def warm_job(self) -> str | None:
        return self._job if self._is_loaded and self._child and self._child.is_alive else None

    async def perform(self, task: Task, permit: Permit) -> Outcome:
        with self._cores.busy():
            return await self._perform(task, permit)

    async def _perform(self, task: Task, permit: Permit) -> Outcome:
        self._sandbox.require_room()
        try:
            match task.work:
                case Survey(trace):
                    return await self._survey(task, trace)
                case Replay():
                    return await self._replay(task, task.work, permit)
                case Assemble():
                    return await self._assemble(task, task.work)
                case Audit():
                    return await self._audit(task, task.work)
                case Fuzz():
                    return await self._fuzz(task, task.work)
        except (BadInputError, ChildFailedError) as error:
            self._sandbox.require_room()
            reason = str(error)
            if self._sandbox.kind in TIGHT and "No such file or directory" in reason:
                reason += f"\n{_HIDDEN_FILES_ADVICE}"
            return Failed(reason[-MAX_REASON_LENGTH:], "task")

    async def close(self) -> None:
        child, self._child = self._child, None
        if child is not None:
            await child.close()
        await self._spare.close()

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

    async def _replay(self, task: Task, replay: Replay, permit: Permit) -> Outcome:
        await self._load(task, replay.trace, replay.study, replay.build)
        while True:
            start_by_s = await permit()
            # In this order, a pause between the lines can neither start nor log a replay late.
            unix_s = time.time()
            if time.monotonic() < start_by_s:
                break
        self._log.write("start", task.job, replay, unix_s)
        ending = "lost"
        try:
            subsequence = None if replay.is_whole else replay.subsequence
            request = child_requests.RunAttempt(
                subsequence, replay.keep_log, start_by_s, replay.real_time
            )
            with self._cores.lent_to(self._child.pid if self._child else None):
                answer = await self._ask(task, request)
            attempt = answer.attempt
            if attempt is None:
                return Failed("its permit ran out before it could start", "worker")
            if not attempt.has_run:
                raise ChildFailedError(attempt.reason)
            has_no_witness = attempt.violation is not None and not attempt.violation.witnesses
            is_malformed = has_no_witness or not 0 <= attempt.seconds <= task.limit_s
            if is_malformed or len(msgspec.msgpack.encode(attempt)) > MAX_ATTEMPT_BYTES:
                raise ChildFailedError("its report of the replay is malformed or far too long")
            ending = attempt.outcome
        finally:
            self._log.write("end", task.job, replay, time.time(), outcome=ending)
        return Replayed(attempt, await self._save(answer.file) if answer.file else None)

    async def _assemble(self, task: Task, work: Assemble) -> Outcome:
        with self._meter.during("fetch"):
            fetched = await asyncio.gather(*map(self._blobs.get, work.logs.values()))
        logs = dict(zip(work.logs, fetched, strict=True))
        await self._enter(task)
        answer = await self._ask(task, child_requests.BuildResult(work.certificate, logs))
        if answer.file is None:
            raise ChildFailedError("it gave no result")
        has_explanation = 0 < len(answer.explanation) <= MAX_EXPLANATION_BYTES
        explanation = await self._save(answer.explanation) if has_explanation else ""
        shape = answer.shape[:MAX_SHAPE_LENGTH]
        return Assembled(await self._save(answer.file), shape, explanation)

    async def _audit(self, task: Task, audit: Audit) -> Outcome:
        with self._meter.during("fetch"):
            trace = await self._cache.get(audit.trace)
            try:
                file = await self._blobs.get(audit.file)
            except (DamagedError, NoSuchBlobError) as error:
                return Audited(str(error))  # it can be made again, and may never have been there
            target = await self._build_for(trace, audit.build) if audit.build else None
        await self._enter(task)
        try:
            await self._ask(task, child_requests.CheckFile(audit, trace, file, target))
        except ChildFailedError as error:
            self._sandbox.require_room()
            return Audited(str(error)[-MAX_REASON_LENGTH:] or "it gave no reason")
        return Audited()

    async def _build_for(self, trace: bytes, build: str) -> Target:
        recorded = (await asyncio.to_thread(parse_cover, trace)).header.target
        return comparable_build(recorded, decode_build(await self._cache.get(build)))

    async def _fuzz(self, task: Task, work: Fuzz) -> Outcome:
        campaign = work.campaign
        await self._enter(task)
        plan = msgspec.msgpack.decode(await self._cache.get(campaign.plan), type=CampaignPlan)
        await self._installer.provide(plan.target)
        if work.book is not None:
            return await self._work_shift(task, work, plan)
        answer = await self._ask(
            task, child_requests.RunFuzzer(plan, campaign.seed, campaign.events)
        )
        return await _seen_through(self._hand_in_run(task, answer))

    async def _hand_in_run(self, task: Task, answer: ChildAnswer) -> Fuzzed:
        outcome = await self._hand_in(task, answer.file, answer.events, answer.unjudged)
        return await self._with_log(outcome, answer)

    async def _with_log(self, outcome: Fuzzed, answer: ChildAnswer) -> Fuzzed:
        if not (outcome.is_clean and answer.clean_trace):
            return outcome
        return replace(outcome, log=await self._save(answer.clean_trace))

    async def _work_shift(self, task: Task, work: Fuzz, plan: CampaignPlan) -> Outcome:
        book = None
        with suppress(StoreError):  # then this one shift starts from nothing
            book = await self._blobs.get(work.book or "")
        shift = child_requests.WorkShift(plan, work.campaign, book, work.seconds, work.is_one_run)
        return await _seen_through(self._hand_in_shift(task, work, await self._ask(task, shift)))

    async def _hand_in_shift(self, task: Task, work: Fuzz, answer: ChildAnswer) -> Fuzzed:
        lesson = answer.lesson
        if lesson is None:
            raise ChildFailedError("it did not say what it had done")
        is_whole = lesson.runs and (work.is_one_run or lesson.seconds >= work.seconds)
        unjudged = "" if is_whole else lesson.why_unjudged or "no run ended"
        # The traces first, since they cannot be made again.
        outcomes = await asyncio.gather(
            *(
                self._hand_in(task, trace, lesson.events, unjudged)
                for trace in (answer.file, *answer.more_traces[: MOST_SIDE_BY_SIDE - 1])
            )
        )
        lesson.name = task.job
        outcome = await self._with_log(outcomes[0], answer)
        with suppress(StoreError):
            return replace(outcome, lesson=await self._save(pack(lesson)))
        return outcome

    async def _hand_in(self, task: Task, trace: bytes | None, events: int, unjudged: str) -> Fuzzed:
        if trace is None:
            return Fuzzed(events, unjudged=unjudged[:MAX_REASON_LENGTH])
        violation = (await asyncio.to_thread(parse_cover, trace)).summary.violation
        if violation is None:
            raise ChildFailedError("its failing trace has no violation")
        receipt = await self._outbox.send(task.job, trace)
        return Fuzzed(events, violation.invariant[:MAX_REASON_LENGTH], receipt)

    async def _save(self, data: bytes) -> str:
        """Waits out a failure of storage, since a replay costs more than the wait."""
        give_up_s = time.monotonic() + SAVE_PATIENCE_S
        with self._meter.during("save"):
            while time.monotonic() < give_up_s:
                with suppress(StoreError):
                    return await self._blobs.put(data)
                await asyncio.sleep(0.5)
            return await self._blobs.put(data)

    async def _enter(self, task: Task) -> None:
        if self._job != task.job or self._child is None or not self._child.is_alive:
            child, self._child = self._child, None
            if child is not None:
                await child.close()
            self._job, self._is_loaded = task.job, False
            self._child = await self._spare.take()
            self._spare.prepare()

    async def _load(
        self, task: Task, trace: str, study: str | None, build: str | None = None
    ) -> None:
        await self._enter(task)
        if self._is_loaded:
            return
        with self._meter.during("fetch"):
            data, packed = await asyncio.gather(self._cache.get(trace), self._fetch_study(study))
        with self._meter.during("load"):
            recorded = (await asyncio.to_thread(parse_cover, data)).header.target
            target = await self._build_for(data, build) if build else None
            await self._installer.provide(target or recorded)
            await self._ask(task, child_requests.Load(data, packed, target))
            self._is_loaded = True

    async def _fetch_study(self, study: str | None) -> bytes | None:
        """It only saves time, so a replay goes on without it."""
        with suppress(StoreError):
            return await self._cache.get(study) if study else None
        return None

    async def _ask(self, task: Task, request: ChildRequest) -> ChildAnswer:
        assert self._child is not None
        answer = await self._child.ask(request, task.limit_s)
        self._sandbox.require_room()
        if answer.complaint is not None:
            raise ChildFailedError(answer.complaint)
        return answer


async def _seen_through(handing_in: Awaitable[Fuzzed]) -> Fuzzed:
    """Carries on for a moment if it is cancelled.

    A failure's own job wants workers at once, and may take the one that is still handing it in.
    The campaign would then be run again, and the night would count one failure more than runs.
    """
    finishing = asyncio.ensure_future(handing_in)
    try:
        await asyncio.wait([finishing])
    except asyncio.CancelledError:
        await asyncio.wait([finishing], timeout=HAND_IN_PATIENCE_S)
        if not finishing.done():
            raise
    finally:
        finishing.cancel()
    return finishing.result()
