"""Carries out one task of fuzzing: a single run, or a shift of run after run.

Each run is counted in `outcomes` as it ends, and the worker tells its coordinator of those counts
in every call. So a worker that dies loses only the run that was under way. One that is told to stop
answers with what it has.

Once a run has met a violation, no error and no cancellation makes it clean or lost. Its trace is
handed in if there is one, and otherwise it counts as unconfirmed, so that its job cannot pass. The
one exception is proof that the machine had damaged its copy of the build.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from winnow.farm.messages import Failed, Fuzz, Fuzzed, Task, shortened
from winnow.farm.model.jobs import CampaignPlan, doubt_about
from winnow.farm.runtime.vetting import vet
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.worker.child_handle import ChildFailedError
from winnow.farm.worker.child_requests import (
    ChildAnswer,
    ChildRequest,
    NextRun,
    RunFuzzer,
    WorkShift,
)
from winnow.farm.worker.children import Children
from winnow.farm.worker.control import CannotStartError, Controls
from winnow.farm.worker.disk import BlobCache
from winnow.farm.worker.installer import Installer, UnreadBuildError
from winnow.farm.worker.limits import limit_named_in
from winnow.farm.worker.outbox import Outbox
from winnow.night.book import pack
from winnow.night.counts import ShiftCounts
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover, with_summary
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome, Trouble

# A task that is told to stop gets this long for each of the things that it has yet to hand in.
HAND_IN_PATIENCE_S = 3.0

# On a healthy worker, a run that ends so is a finding against the build. The other reasons may lie
# in the target file or in the network's size, so such a run stays unknown.
_FAULTS_OF_A_BUILD = {
    Reason.FAILED_START,
    Reason.NOT_READY,
    Reason.HANG,
    Reason.DISK_FULL,
    Reason.OVER_LIMIT,
}
_ERRORS = (OSError, StoreError, BadInputError, ChildFailedError)


def _unconfirmed(why: str) -> RunOutcome:
    return RunOutcome(Reason.UNCONFIRMED, f"a run met a violation, but {why}")


async def _with_time_to_end(work: Coroutine[None, None, None]) -> None:
    """If this is cancelled, the work gets a moment in which to end, and is only then cancelled."""
    task = asyncio.create_task(work)
    try:
        await asyncio.shield(task)
    except asyncio.CancelledError:
        with suppress(*_ERRORS):  # a TimeoutError is among them
            async with asyncio.timeout(HAND_IN_PATIENCE_S):
                await task
        raise


@dataclass(frozen=True)
class Equipment:
    """The parts of a worker that fuzzing uses."""

    children: Children
    controls: Controls
    installer: Installer
    cache: BlobCache
    outbox: Outbox
    save: Callable[[bytes], Awaitable[str]]


class Fuzzing:
    def __init__(self, task: Task, work: Fuzz, worker: Equipment) -> None:
        self._task = task
        self._work = work
        self._worker = worker
        self._runs: list[RunOutcome] = []
        self._answer = Fuzzed(0)
        self._counts: list[ShiftCounts] = []  # one for each child that has worked on the shift
        self._trace: bytes | None = None  # of a single clean run, or of a run that went wrong
        self._failure = ""  # the id of the latest failing trace
        self._handing_in: asyncio.Task[None] | None = None
        self._has_started = False  # a judged run has shown that the build can start here
        self._awaits_a_run = False
        self._end_s = 0.0

    @property
    def outcomes(self) -> OutcomeTally:
        runs = self._runs
        if self._awaits_a_run and self._worker.children.has_seen_a_violation:
            runs = [*runs, _unconfirmed("its worker was lost before it had the trace")]
        return OutcomeTally.of(runs, self._failure if self._answer.is_undelivered else "")

    @property
    def _has_runs_to_tell(self) -> bool:
        """A single clean run is of no use unless its trace has been saved too."""
        useless = ("lost", "clean") if self._work.is_one_run else ("lost",)
        return any(run.ending not in useless for run in self._runs)

    async def run(self) -> Fuzzed | Failed:
        """An error or a cancellation is passed on only if that can hide no run."""
        try:
            await self._make_runs()
            await self._save_files()
        except asyncio.CancelledError:
            if not self._has_runs_to_tell:
                raise
            self._answer = replace(self._answer, is_cut_short=True)
            if self._handing_in:
                await asyncio.wait([self._handing_in], timeout=HAND_IN_PATIENCE_S)
            await self._save_files_if_quick()
        except _ERRORS as error:
            if not (self._has_runs_to_tell or isinstance(error, CannotStartError)):
                raise
            if not (self._has_runs_to_tell or self._work.keeps_failed_start):
                self._trace = None
            await self._save_files_if_quick()
            if not self._has_runs_to_tell:
                return Failed(str(error), "task", is_failed_start=True, trace=self._answer.log)
            self._answer = replace(self._answer, is_cut_short=True)
        return replace(self._answer, outcomes=self.outcomes)

    async def _make_runs(self) -> None:
        worker, work = self._worker, self._work
        plan, book = await self._plan_at(work.campaign.plan), None
        await worker.installer.provide(plan.target)
        with suppress(StoreError):  # then it fuzzes without what the night has learned
            book = await worker.cache.get(work.book) if work.book else None
        if work.must_prove_start and not await self._always_starts(plan):
            return
        self._end_s = time.monotonic() + work.seconds
        while await self._make_runs_in_one_child(plan, book):
            if work.is_one_run or not self._has_started or time.monotonic() >= self._end_s:
                break
        is_early = work.is_one_run or time.monotonic() < self._end_s
        if is_early and all(run.ending == "lost" for run in self._runs):
            # This counts against the job, which so ends if no machine can bear its controller.
            raise ChildFailedError(f"no verdict: {self._runs[-1].detail}")
        self._answer = replace(self._answer, is_cut_short=is_early and not work.is_one_run)

    async def _always_starts(self, plan: CampaignPlan) -> bool:
        """The first start that goes wrong counts as the task's run."""
        async for started in self._worker.controls.prove_start(plan):
            if started.outcome.ending in ("unknown", "violated"):
                self._counts.append(ShiftCounts())
                await self._take(started, plan)
                return False
            self._has_started |= started.outcome.is_judged
        return True

    async def _make_runs_in_one_child(self, plan: CampaignPlan, book: bytes | None) -> bool:
        """Returns True if a run has cost the child, so that the shift needs another."""
        children = self._worker.children
        await children.enter_afresh(self._task.job)
        children.note_fuzzing()
        request = self._first_request(plan, book)
        self._counts.append(ShiftCounts())
        while True:
            try:
                ran = await self._run_once(request)
            except ChildFailedError as error:
                if error.outcome is None and not self._runs:
                    raise
                outcome = error.outcome or RunOutcome(Reason.UNEXPLAINED, str(error))
                await self._take(ChildAnswer(outcome=outcome), plan)
                return True
            await self._take(ran, plan)
            if ran.outcome.ending == "unknown" and not ran.file:
                return True
            if not ran.has_more_runs or self._answer.is_undelivered:
                return False
            if await children.is_littered():
                return True
            request = NextRun()

    async def _run_once(self, request: ChildRequest) -> ChildAnswer:
        children, self._awaits_a_run = self._worker.children, True
        try:
            ran = await children.ask(request, self._task.limit_s)
        except (ChildFailedError, OSError) as error:
            if not children.has_seen_a_violation:
                raise
            return ChildAnswer(outcome=_unconfirmed(f"left no trace: {error}"))
        finally:
            self._awaits_a_run = False
        if children.has_seen_a_violation and not ran.file:
            return replace(ran, outcome=_unconfirmed(f"did not end well: {ran.outcome.detail}"))
        return ran

    def _first_request(self, plan: CampaignPlan, book: bytes | None) -> ChildRequest:
        work, campaign = self._work, self._work.campaign
        if work.book is None:
            return RunFuzzer(plan, campaign.seed, campaign.events)
        left_s = max(self._end_s - time.monotonic(), 0)
        return WorkShift(
            plan, campaign, book, left_s, work.is_one_run, work.runs_made + len(self._runs)
        )

    async def _take(self, ran: ChildAnswer, plan: CampaignPlan) -> None:
        self._counts[-1] = ran.lesson or self._counts[-1]
        self._answer = replace(self._answer, events=self._answer.events + ran.events)
        self._has_started |= ran.outcome.is_judged or bool(ran.file)
        if ran.file:
            await self._take_failure(ran.file)
        elif ran.outcome.ending == "violated":
            raise ChildFailedError("it gave no trace of its violation")
        elif ran.outcome.ending == "unknown":
            await _with_time_to_end(self._put_to_the_control(self._count(ran), ran, plan))
        else:
            controls = self._worker.controls
            self._runs.append(controls.in_view_of_failed_starts(plan.target, ran.outcome))
            if ran.outcome.ending == "clean" and self._work.is_one_run:
                self._trace = ran.trace

    def _count(self, ran: ChildAnswer) -> RunOutcome:
        """The run counts as unknown from now on, and stays so if this worker is stopped or lost."""
        unknown = replace(
            ran.outcome,
            detail=self._worker.children.with_advice(shortened(ran.outcome.detail)),
            is_at_start=ran.outcome.is_at_start and not self._has_started,
        )
        self._runs.append(unknown)
        return unknown

    async def _put_to_the_control(
        self, unknown: RunOutcome, ran: ChildAnswer, plan: CampaignPlan
    ) -> None:
        trace_before, self._trace = self._trace, self._trace or ran.trace
        try:
            await self._worker.installer.require_undamaged()
            if unknown.reason is Reason.UNCONFIRMED:  # which no control run could explain
                return
            self._require_usual_limits_for(unknown)
            earlier = await self._earlier_build()
            trouble, failure = await self._worker.controls.confirm(unknown, plan, earlier)
        except (OSError, CannotStartError) as error:
            if not isinstance(error, UnreadBuildError):
                self._runs[-1] = RunOutcome(Reason.CONTROL_FAILED, str(error))
            raise
        # A control run cannot see trouble that has passed.
        if unknown.reason in _FAULTS_OF_A_BUILD and not (unknown.trouble or trouble):
            self._runs[-1] = replace(unknown, reason=Reason.BUILD_AT_FAULT)
            self._trace = ran.trace or trace_before
        if failure:
            await self._take_failure(failure)

    def _require_usual_limits_for(self, unknown: RunOutcome) -> None:
        own, usual = self._worker.children.sandbox.limits, self._work.usual_limits
        passed = limit_named_in(unknown.detail) if unknown.reason is Reason.OVER_LIMIT else None
        if passed and usual and getattr(own, passed) < getattr(usual, passed):
            raise OSError(f"its limits are below those of the other workers: {unknown.detail}")

    async def _earlier_build(self) -> CampaignPlan | None:
        with suppress(StoreError):
            return await self._plan_at(self._work.control) if self._work.control else None
        return None

    async def _plan_at(self, blob: str) -> CampaignPlan:
        return msgspec.msgpack.decode(await self._worker.cache.get(blob), type=CampaignPlan)

    async def _take_failure(self, trace: bytes) -> None:
        """A failure cannot be made again, so nothing may stop its trace on the way to the outbox.

        Its new job wants workers at once, and may well stop the very worker that has found it.
        """
        self._runs.append(RunOutcome(Reason.VIOLATION))
        self._failure = blob_id(trace)
        self._answer = replace(self._answer, is_undelivered=True)
        installer = self._worker.installer.as_of_now()
        self._handing_in = asyncio.create_task(self._hand_in(trace, installer))
        self._worker.outbox.expect(self._handing_in)
        await asyncio.shield(self._handing_in)

    def _withdraw_the_failure(self, outcome: RunOutcome) -> None:
        self._runs[-1] = outcome
        self._answer = replace(self._answer, is_undelivered=False)
        self._counts[-1] = ShiftCounts()  # or the night would wait for this failure

    async def _hand_in(self, trace: bytes, installer: Installer) -> None:
        try:
            summary = (await vet(parse_cover, trace)).summary
            if summary.violation is None:
                raise ChildFailedError("its failing trace has no violation")
        except _ERRORS as error:
            self._withdraw_the_failure(_unconfirmed(f"its trace cannot be used: {error}"))
            raise
        invariant = shortened(summary.violation.invariant)

        async def checked() -> bytes:
            nonlocal summary
            try:
                await installer.require_undamaged()
            except UnreadBuildError as error:  # replays on other machines will settle it
                doubt = summary.trouble or Trouble(Reason.UNEXPLAINED, str(error))
                summary = replace(summary, trouble=doubt)
                doubted = await asyncio.to_thread(with_summary, trace, summary)
                self._failure = blob_id(doubted)
                return doubted
            except OSError as error:
                self._withdraw_the_failure(RunOutcome(Reason.TESTBED_FAILED, str(error)))
                raise
            return trace

        receipt = await self._worker.outbox.send(self._task.job, trace, checked)
        self._answer = replace(self._answer, is_undelivered=receipt is None)
        if receipt and not self._answer.receipt:
            self._answer = replace(
                self._answer,
                receipt=receipt,
                invariant=invariant,
                is_in_doubt=bool(doubt_about(summary)),
            )

    async def _save_files(self) -> None:
        if self._trace and not self._answer.log:
            log = await self._worker.save(self._trace)
            self._answer = replace(self._answer, log=log)
        if self._work.book is not None and any(run.ending != "lost" for run in self._runs):
            counts = ShiftCounts(self._task.job)
            for each in self._counts:
                counts.add(each)
            lesson = await self._worker.save(pack(counts))
            self._answer = replace(self._answer, lesson=lesson)

    async def _save_files_if_quick(self) -> None:
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(HAND_IN_PATIENCE_S):
                await self._save_files()
