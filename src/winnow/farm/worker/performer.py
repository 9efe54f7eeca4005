"""Carries out a worker's tasks.

It fetches the files that a task needs, has a sandboxed child process do the work, and saves what
comes of it.
"""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.diagnosis.road import MAX_ROAD_LENGTH
from winnow.farm.jobs import CampaignPlan, doubt_about
from winnow.farm.messages import (
    MAX_OUTLINE_BYTES,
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
    is_well_formed,
    pack_outline,
)
from winnow.farm.store.interface import (
    Blobs,
    DamagedError,
    NoSuchBlobError,
    StoreError,
)
from winnow.farm.store.slim_traces import save_slim, whole_trace
from winnow.farm.vetting import vet
from winnow.farm.worker import child_requests
from winnow.farm.worker.child_handle import (
    ChildFailedError,
    ChildHandle,
    ChildKilledError,
    FailedStartError,
)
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
from winnow.night.shift import ShiftCounts
from winnow.replay.attempt import Attempt
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import Reason
from winnow.trace.targets.build import decode_build
from winnow.trace.targets.target import Target

MAX_EXPLANATION_BYTES = 2**20
MAX_REASON_LENGTH = 2000
SAVE_PATIENCE_S = 20.0
HAND_IN_PATIENCE_S = 3.0
# A worker is taken to be sick if a build fails to start on it once, and then so often again.
_FURTHER_STARTS = 3
# A sandbox goes on showing a folder that has been replaced, so fuzzing begins only in a new one.
_FRESH_FOR_S = 3.0
_UNDELIVERED = "it found a failure, whose trace the farm has not yet taken from its worker"
_HIDDEN_FILES_ADVICE = (
    "(Workers show a controller only its own files and the system's. "
    "List others in the target's `files`, or under `readable` in worker.json.)"
)

_Subject = tuple[str, str | None]  # a trace, and the build that replaces its own


class SandboxedPerformer:
    """Carries out tasks in a sandboxed child process.

    A child serves one job and is then killed, so no job's code can tamper with another's.
    """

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
        self._subject: _Subject | None = None  # that the child may have loaded
        self._loaded: Target | None = None  # the build of the trace that the child has loaded
        # The plans whose controllers have not started here since they failed to in a row.
        self._unstartable: deque[str] = deque(maxlen=256)
        self._last_unstartable: CampaignPlan | None = None  # if nothing has started here since

    @property
    def warm_job(self) -> str | None:
        """The job whose trace the child process has loaded, so that a replay could start
        at once.
        """
        return self._job if self._loaded and self._child and self._child.is_alive else None

    async def perform(self, task: Task, permit: Permit) -> Outcome:
        with self._cores.busy():
            outcome = await self._perform(task, permit)
        self._spare.prepare()
        return outcome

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
                    self._sandbox.require_room(self._sandbox.room_for_fuzzing_bytes())
                    return await self._fuzz_with_a_sound_bundle(task, task.work)
        except (BadInputError, ChildFailedError) as error:
            self._require_room_for(error)
            reason, work = str(error), task.work
            if isinstance(error, ChildKilledError) and isinstance(work, Replay) and work.is_whole:
                # The check of a build would take a failed task for a build that does not start.
                return Replayed(Attempt("inconclusive", "", reason=reason[-MAX_REASON_LENGTH:]))
            if self._sandbox.kind in TIGHT and "No such file or directory" in reason:
                reason += f"\n{_HIDDEN_FILES_ADVICE}"
            may_be_a_bug = isinstance(error, ChildFailedError) and error.may_be_a_bug
            return Failed(reason[-MAX_REASON_LENGTH:], "task", may_be_a_bug)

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
                subsequence, replay.keep_log, start_by_s, replay.real_time, replay.has_rival
            )
            with self._cores.lent_to(self._child.pid if self._child else None):
                answer = await self._ask(task, request)
            attempt = answer.attempt
            if attempt is None:
                return Failed("its permit ran out before it could start", "worker")
            if not (attempt.has_run or attempt.cause is Reason.FLOOD):
                raise ChildFailedError(attempt.reason)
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
        await self._enter(task)
        answer = await self._ask(task, child_requests.BuildResult(work.certificate, logs))
        if answer.file is None:
            raise ChildFailedError("it gave no result")
        has_explanation = 0 < len(answer.explanation) <= MAX_EXPLANATION_BYTES
        explanation = await self._save(answer.explanation) if has_explanation else ""
        shape = answer.shape[:MAX_ROAD_LENGTH]
        return Assembled(await self._save(answer.file), shape, explanation)

    async def _fetch_logs(self, logs: Mapping[int, str]) -> dict[int, bytes]:
        with self._meter.during("fetch"):
            fetched = await asyncio.gather(*map(self._blobs.get, logs.values()))
        return dict(zip(logs, fetched, strict=True))

    async def _audit(self, task: Task, audit: Audit) -> Outcome:
        with self._meter.during("fetch"):
            # A trace whose diagnosis is checked is the file itself, and is not worth caching.
            trace = b"" if audit.first_guess else await self._cache.get(audit.trace)
            try:
                if await self._blobs.size_bytes(audit.file) > MAX_FILE_BYTES:
                    return Audited("its file is larger than any trace")
                file = await whole_trace(
                    await self._blobs.get(audit.file), self._blobs, self._cache.get
                )
            except (DamagedError, NoSuchBlobError) as error:
                # The file can be made again, and the other worker may never have saved it.
                return Audited(str(error))
            target = await self._build_for(trace, audit.build) if audit.build else None
            study = await self._fetch_study(audit.study)
        logs = await self._fetch_logs(audit.logs)
        await self._enter(task, (audit.trace, audit.build) if audit.replayed else None)
        try:
            request = child_requests.CheckFile(audit, trace, file, target, study, logs)
            answer = await self._ask(task, request)
        except ChildKilledError:
            raise  # that says nothing about the file, so it is checked again
        except ChildFailedError as error:
            self._sandbox.require_room()
            return Audited(str(error)[-MAX_REASON_LENGTH:] or "it gave no reason")
        is_same_page = audit.explanation in ("", blob_id(answer.explanation))
        is_same_shape = audit.shape in ("", answer.shape[:MAX_ROAD_LENGTH])
        return Audited(doubts_explanation=not (is_same_page and is_same_shape))

    async def _build_for(self, trace: bytes, build: str) -> Target:
        recorded = (await asyncio.to_thread(parse_cover, trace)).header.target
        return comparable_build(recorded, decode_build(await self._cache.get(build)))

    async def _fuzz_with_a_sound_bundle(self, task: Task, work: Fuzz) -> Outcome:
        """Raises OSError if a run may have lost its verdict because this disk had damaged it."""
        try:
            outcome = await self._fuzz(task, work)
        except ChildFailedError:
            await self._installer.require_undamaged()
            raise
        if isinstance(outcome, Fuzzed) and (outcome.unjudged or outcome.unjudged_runs):
            await self._installer.require_undamaged()
        return outcome

    async def _fuzz(self, task: Task, work: Fuzz) -> Outcome:
        campaign = work.campaign
        await self._enter(task)
        plan = msgspec.msgpack.decode(await self._cache.get(campaign.plan), type=CampaignPlan)
        await self._installer.provide(plan.target)
        if work.book is not None:
            return await self._work_shift(task, work, plan)
        request = child_requests.RunFuzzer(plan, campaign.seed, campaign.events)
        answer = await self._first_run(task, plan, request)
        if answer.is_machines_doing:
            _have_it_made_again(answer.unjudged)
        if not (answer.file or answer.unjudged) and answer.events < campaign.events:
            room = (
                f"its trace had room for only {answer.events:,} of its {campaign.events:,} events"
            )
            return Fuzzed(answer.events, unjudged=f"{room} (ask for fewer, and for more runs)")
        return await _seen_through(self._hand_in_run(task, answer))

    async def _first_run(
        self, task: Task, plan: CampaignPlan, request: ChildRequest
    ) -> ChildAnswer:
        """Makes a task's first fuzzing run, and finds out whose fault it is if that does not start.

        A broken worker must fail its task, so that another makes the run. But that would also pass
        a build which fails to start now and then. So this worker starts the build again at once.
        If that goes well, the worker is sound, and the run has no verdict. If it does not, no
        failed start counts here until the build has started again, since a sick worker may recover.
        """
        assert isinstance(task.work, Fuzz)
        campaign = task.work.campaign
        if self._child and time.monotonic() - self._child.opened_s > _FRESH_FOR_S:
            await self._enter_anew(task)
        try:
            answer = await self._ask(task, request)
        except FailedStartError as error:
            if campaign.plan in self._unstartable:
                raise
            started = await self._start_again(task, plan, campaign.seed)
            if started is None:
                self._unstartable.append(campaign.plan)
                self._last_unstartable = plan
                raise
            if not started.file and await self._has_just_recovered(task):
                raise
            why = f"{error}\n(It then started on the same worker, so it fails only now and then.)"
            counts = replace(ShiftCounts.of_unjudged(1, why), unfinished_at_start=1)
            why = why[-MAX_REASON_LENGTH:]
            return replace(started, unjudged=why, lesson=counts, clean_trace=None)
        self._last_unstartable = None
        with suppress(ValueError):
            self._unstartable.remove(campaign.plan)
        return answer

    async def _has_just_recovered(self, task: Task) -> bool:
        """Whether the last build that did not start here now does, so that this worker was sick."""
        plan, self._last_unstartable = self._last_unstartable, None
        if plan is None:
            return False
        await self._enter_anew(task)
        self._job = None  # this child runs another job's code, and so must serve no job
        with suppress(ChildFailedError):
            answer = await self._ask(task, child_requests.RunFuzzer(plan, seed=0, events=0))
            return not (answer.file or answer.unjudged)
        return False

    async def _start_again(self, task: Task, plan: CampaignPlan, seed: int) -> ChildAnswer | None:
        """The first of a few runs with no input that comes to a verdict, if any does."""
        start = child_requests.RunFuzzer(plan, seed, events=0)
        for _ in range(_FURTHER_STARTS):
            await self._enter_anew(task)  # since the failed start may have spoilt the sandbox
            try:
                answer = await self._ask(task, start)
            except ChildFailedError as error:
                if error.may_be_a_bug:
                    raise
            else:
                if answer.file or not answer.unjudged:
                    return answer
        return None

    async def _hand_in_run(self, task: Task, answer: ChildAnswer) -> Fuzzed:
        outcome = await self._hand_in(task, answer.file, answer.events, answer.unjudged)
        return await self._with_log(outcome, answer)

    async def _with_log(self, outcome: Fuzzed, answer: ChildAnswer) -> Fuzzed:
        if not (outcome.is_clean and answer.clean_trace):
            return outcome
        return replace(outcome, log=await self._save(answer.clean_trace))

    async def _work_shift(self, task: Task, work: Fuzz, plan: CampaignPlan) -> Outcome:
        book = None
        with suppress(StoreError):  # then this campaign fuzzes without what the night has learned
            book = await self._blobs.get(work.book or "")
        shift = child_requests.WorkShift(plan, work.campaign, book, work.seconds, work.is_one_run)
        answer = await self._first_run(task, plan, shift)
        if work.is_one_run and answer.is_machines_doing and answer.lesson:
            _have_it_made_again(answer.lesson.why_unjudged)
        handing_in = self._hand_in_shift(task, work, answer)
        return await (_seen_through(handing_in) if work.is_one_run else handing_in)

    async def _hand_in_shift(self, task: Task, work: Fuzz, answer: ChildAnswer) -> Fuzzed:
        """Drives the child through one fuzzing run after another, and reports the results to the
        farm.

        Each failing trace is uploaded as soon as it is found. The counts of all the runs are saved
        at the end. If the task is cancelled because the worker is wanted elsewhere, the runs that
        it has finished are still reported.
        """
        first_failure, was_stopped = None, False
        try:
            while answer.lesson is not None:
                if answer.file is not None:  # it cannot be made again, so nothing may stop this
                    failure = await asyncio.shield(self._hand_in(task, answer.file, 0, ""))
                    first_failure = first_failure or failure
                    if failure.is_undelivered:
                        break
                if not answer.has_more_runs:
                    break
                answer = await self._next_run(task)
        except asyncio.CancelledError:
            if work.is_one_run or not (answer.lesson and answer.lesson.is_worth_telling):
                raise
            was_stopped = True
        except OSError:
            # The shift is made again, unless that would hide a run such as a hang.
            if not (answer.lesson and answer.lesson.unfinished):
                raise
        except ChildFailedError as error:
            if answer.lesson is not None:  # the run that was under way must not vanish
                is_its_own = not isinstance(error, ChildKilledError)
                answer.lesson.add(ShiftCounts.of_unjudged(1, str(error), is_unfinished=is_its_own))
        counts = answer.lesson
        if counts is None:
            raise ChildFailedError("it did not say what it had done")
        is_whole = work.is_one_run or was_stopped or counts.seconds >= work.seconds
        unjudged = "" if is_whole and counts.runs else counts.why_unjudged or "no run ended"
        counts.name = task.job
        outcome = replace(
            first_failure or Fuzzed(0, unjudged=unjudged),
            events=counts.events,
            clean_runs=max(counts.runs - counts.knowledge.failures, 0),
            unjudged_runs=counts.unjudged,
        )
        outcome = await self._with_log(outcome, answer)
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(HAND_IN_PATIENCE_S if was_stopped else None):
                return replace(outcome, lesson=await self._save(pack(counts)))
        return outcome

    async def _next_run(self, task: Task) -> ChildAnswer:
        try:
            return await self._ask(task, child_requests.NextRun())
        except ChildFailedError as error:
            self._require_room_for(error)
            raise

    def _require_room_for(self, error: Exception) -> None:
        """Raises OSError if a full disk may explain the error.

        It does not explain a controller that took too much, whose files may not yet have gone.
        """
        if not (isinstance(error, ChildFailedError) and error.may_be_a_bug):
            self._sandbox.require_room()

    async def _hand_in(self, task: Task, trace: bytes | None, events: int, unjudged: str) -> Fuzzed:
        if trace is None:
            return Fuzzed(events, unjudged=unjudged[:MAX_REASON_LENGTH])
        summary = (await vet(parse_cover, trace)).summary
        if summary.violation is None:
            raise ChildFailedError("its failing trace has no violation")
        await self._installer.require_undamaged()
        receipt = await self._outbox.send(task.job, trace)
        if receipt is None:
            return Fuzzed(events, unjudged=_UNDELIVERED, is_undelivered=True)
        invariant = summary.violation.invariant[:MAX_REASON_LENGTH]
        return Fuzzed(events, invariant, receipt, is_in_doubt=bool(doubt_about(summary)))

    async def _save(self, data: bytes) -> str:
        """Saves these bytes on the stores, and returns their id.

        It keeps trying through a short outage, since to make them again would cost a new replay.
        """
        give_up_s = time.monotonic() + SAVE_PATIENCE_S
        with self._meter.during("save"):
            while time.monotonic() < give_up_s:
                with suppress(StoreError):
                    return await self._blobs.put(data)
                await asyncio.sleep(0.5)
            return await self._blobs.put(data)

    async def _enter(self, task: Task, subject: _Subject | None = None) -> None:
        """Makes sure that a live child process serves this task's job, and replaces any other
        job's.

        After a restore, a job can have the id of one that was dropped, and another `subject`.
        """
        is_same_job = self._job == task.job and len({self._subject, subject} - {None}) < 2
        if not is_same_job or self._child is None or not self._child.is_usable:
            child, self._child = self._child, None
            if child is not None:
                await child.close()
            self._job, self._subject, self._loaded = task.job, None, None
            self._child = await self._spare.take()
        self._subject = subject or self._subject

    async def _enter_anew(self, task: Task) -> None:
        await self._spare.close()
        self._job = None
        await self._enter(task)

    async def _load(
        self, task: Task, trace: str, study: str | None, build: str | None = None
    ) -> None:
        await self._enter(task, (trace, build))
        if self._loaded:
            # Only a run holds its bundle, and a sandbox cannot mark one as lately used.
            await self._installer.provide(self._loaded)
            return
        with self._meter.during("fetch"):
            data, packed = await asyncio.gather(self._cache.get(trace), self._fetch_study(study))
        with self._meter.during("load"):
            recorded = (await asyncio.to_thread(parse_cover, data)).header.target
            target = await self._build_for(data, build) if build else None
            await self._installer.provide(target or recorded)
            await self._ask(task, child_requests.Load(data, packed, target))
            self._loaded = target or recorded

    async def _fetch_study(self, study: str | None) -> bytes | None:
        """Fetches the saved analysis of the job's trace, or gives None if that cannot be had.

        It only saves time, since the child process can work out the same from the trace.
        """
        with suppress(StoreError):
            return await self._cache.get(study) if study else None
        return None

    async def _ask(self, task: Task, request: ChildRequest) -> ChildAnswer:
        assert self._child is not None
        answer = await self._child.ask(request, task.limit_s)
        self._sandbox.require_room()
        if answer.complaint is not None and answer.is_failed_start:
            raise FailedStartError(answer.complaint)
        if answer.complaint is not None:
            raise ChildFailedError(answer.complaint, may_be_a_bug=answer.may_be_a_bug)
        return answer


def _have_it_made_again(why: str) -> None:
    """Fails the task of a single run that a busy machine has kept from a verdict.

    That counts against the job, which so ends if no machine can bear its controller.
    """
    raise ChildFailedError(f"no verdict: {why}")


async def _seen_through(handing_in: Awaitable[Fuzzed]) -> Fuzzed:
    """Waits for a fuzzing run's outcome to be uploaded, and for a moment longer if cancelled.

    A failing trace becomes a new job, which wants workers at once, and may stop the very worker
    that is still uploading it. Without that moment, the whole run would have to be made again.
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
