"""Sees one fuzzing job through, and guards against a worker that only pretends to fuzz.

The job is either one fuzzing run, or one *shift*: a stretch of run after run on one worker, as part
of a night of fuzzing. A failure needs no check here, since its trace is replayed elsewhere. But "no
violation" would be one worker's word, and a worker that does no work is always free, so it would
get every fuzzing job.

- A single run counts as clean once another machine has checked its trace. If two reject that, the
  run is made again on another worker.
- A shift has many runs, whose traces are too many to keep. It counts as clean only if it lasted
  its time by the coordinator's clock, and is otherwise made again too. So a faulty worker can
  spoil no more than its own share of a night, while the others fuzz the same controller.

A single run that has no verdict even before its first input may have met a sick machine. To make it
again until it passes would hide a build that fails now and then. So its answer is *held*, as in
replay_run.py, and the same worker is retried. The answer is dropped only if each retry ends in the
same way, and a run on another machine then does not. Two machines may be excused so. Held answers
are in the job's record, so that the next coordinator knows of them. So it is with a run whose
controller floods, or takes more than its machine has or allows.

A pause or an overload of its machine can make a sound controller fail. If a trace says so, it is
kept and searched as ever, but its campaign waits for a replay that fails. If the search blames the
pause, the run is made again. A night does not wait, since it judges its failures at its end.

A failing trace that the farm did not take waits on its worker, and the job's record says so. No
clean run undoes that failure. The campaign waits for the trace, and has no verdict without it.
"""

import logging
import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from winnow.farm.coordinator.audits import Unchecked
from winnow.farm.coordinator.census import Census
from winnow.farm.coordinator.job_runs.base import CHORE_LIMIT_S, JobProgress, JobRun
from winnow.farm.coordinator.job_runs.replay_run import RETRY_WITHIN_S
from winnow.farm.coordinator.setbacks import IN_A_ROW, MOST_SICK_MACHINES
from winnow.farm.jobs import HELD_UP, HeldRun, Job
from winnow.farm.messages import (
    Audit,
    Audited,
    CleanRun,
    Failed,
    Fuzz,
    Fuzzed,
    Outcome,
    Place,
    Task,
    Work,
    shortened,
)
from winnow.farm.nights import shift_seconds
from winnow.farm.records.catalog import Catalog
from winnow.trace.words import describe_doubt

logger = logging.getLogger(__name__)

_LEAST_SHARE_OF_A_SHIFT = 0.9
_MOST_REJECTED_RUNS = 3
# A campaign pre-empts nobody, so it waits this long for a machine that is there but has other work.
_BUSY_FOR_S = 3600.0
# A trace that was not handed in may be lost with its worker's disk, so after this it is found anew.
_UNDELIVERED_FOR_S = 3600.0
# A failure that is in doubt counts if no search has settled that by then, or if it keeps recurring.
_IN_DOUBT_FOR_S, _MOST_BLAMED_PAUSES = 3600.0, 2


class CampaignRun(JobRun):
    """Has one worker fuzz the controller, and checks its claim if it reports no violation.

    It keeps no log. If its worker or coordinator is lost, the fuzzing starts again from its seed.
    """

    def __init__(
        self,
        job: Job,
        catalog: Catalog,
        census: Census,
        farm_time: Callable[[], float],
    ) -> None:
        super().__init__(job, census)
        self.clean_traces: list[str] = []
        self._catalog = catalog
        self._lost_reports = job.tenure - 1 if self.has_begun else 0
        self._farm_time = farm_time
        self._maker: Place | None = None
        self._rejected_runs = 0
        self._took_s = 0.0  # by the latest task
        self._outcome: Fuzzed | None = None
        self._ended_early: Fuzzed | None = None  # stands for a task that its controller has failed
        self._undelivered: Fuzzed | None = None  # an answer that counts once its trace has a job
        self._unconfirmed: Fuzzed | None = None  # one that waits for a failure's trace or search
        self._has_waited_for_a_trace = False  # in vain
        self._looked_s = -math.inf  # for those jobs
        self._held = {run.machine: run for run in job.held_runs}
        # When the job last had a task, and when the machine that it waits for was last there.
        self._worked_s = self._seen_s = math.inf
        self._unable_since_s = math.inf  # since when that machine could not make a retry

    @property
    def is_over(self) -> bool:
        return self._outcome is not None or self.failure is not None

    @property
    def has_news(self) -> bool:
        return self.is_over  # it may end while it has no task

    @property
    def _retrial(self) -> HeldRun | None:
        """The held run whose machine is being retried. The others' machines are sick."""
        return next((each for each in self._held.values() if each.retries < IN_A_ROW), None)

    def is_for_others(self, place: Place) -> bool:
        """A machine is retried until it is found to be sick, and is then avoided."""
        if self._audits.waiting:
            return False
        retrial = self._retrial
        if retrial is None:
            return place.machine in self._held
        if self._census.is_calling(retrial.worker):
            return place.worker != retrial.worker
        return place.machine != retrial.machine

    @property
    def retries_a_worker(self) -> bool:
        return self._retrial is not None

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        shunned = self._audits.shunned | self._benched
        sick = frozenset() if self._retrial else frozenset(self._held)
        bars = [] if self._audits.waiting else [sick]
        return self._audits.barred_from_all(bars) | shunned, shunned

    def _wants(self) -> tuple[int, int]:
        is_busy = self.tasks or self._undelivered or self._unconfirmed
        return int(not is_busy and not self.is_over and self._may_try("plan")), 0

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if self._audits.waiting:
            audit = self._audits.hand_out(place)
            return (audit, CHORE_LIMIT_S) if audit else None
        if place.is_among(self._audits.shunned) or self.is_for_others(place):
            return None
        campaign, self._maker = self.job.campaign, place
        assert campaign is not None
        # The night is looked up only now, since it may have learned more while this job waited.
        night = self._catalog.get(self.job.part_of) if self.job.part_of else None
        if night and night.night:
            seconds = shift_seconds(night, self._farm_time())
            is_one_run = night.night.most_campaigns is not None
            return Fuzz(campaign, night.night.book, seconds, is_one_run), CHORE_LIMIT_S + seconds
        # A controller with slow timers may make only a few events a second.
        return Fuzz(campaign), CHORE_LIMIT_S + campaign.events

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        # A shift that we stopped ourselves has lasted as long as it could.
        self._took_s = math.inf if task.id == self.stopped_task else now_s - began_s
        work = task.work
        if task.id == self.left_task and isinstance(work, Fuzz) and isinstance(outcome, Fuzzed):
            outcome = self._of_a_worker_that_leaves(work, outcome)
        self._now_s = self._worked_s = self._seen_s = now_s
        if isinstance(work, Fuzz) and isinstance(outcome, Failed) and outcome.may_be_a_bug:
            outcome = self._ended_early = Fuzzed(0, unjudged=outcome.reason, unjudged_runs=1)
        if self._retrial and isinstance(outcome, Failed):
            self._note_failed_retry(self._retrial, outcome)
        super().finish(task, outcome, began_s, now_s)

    def _note_failed_retry(self, held: HeldRun, failure: Failed) -> None:
        """A full disk or an outage of the stores says nothing of how the controller fares there.

        If only that is heard for long, the machine is as good as gone.
        """
        if failure.blame == "task":
            self._count_retry(held)
        elif failure.blame == "worker":
            self._unable_since_s = min(self._unable_since_s, self._now_s)
            if self._now_s - self._unable_since_s > RETRY_WITHIN_S:
                self._count(held)

    def _of_a_worker_that_leaves(self, work: Fuzz, answer: Fuzzed) -> Outcome:
        """A worker ends its shift early if it is shut down, or cut off from the stores.

        That is no sign of a fault. But any worker could say so, so the shift is made again as if
        it had been lost, unless it has a run that may speak against the controller.
        """
        if work.is_one_run or self._took_s >= _LEAST_SHARE_OF_A_SHIFT * work.seconds:
            return answer
        if answer.is_clean and not answer.unjudged_runs:
            return Failed("its worker had to stop it", "worker")
        self._took_s = math.inf
        return answer

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Fuzz(), Fuzzed(is_undelivered=True):
                self._undelivered = outcome
            case Fuzz(), Fuzzed() if outcome is self._ended_early:
                self._hold(outcome)
            case Fuzz(book=None) | Fuzz(is_one_run=True), Fuzzed(receipt=None) if (
                outcome.unjudged.startswith("at the start")
            ):
                self._hold(outcome)
            case Fuzz(), Fuzzed(is_clean=True) if self._retrial:
                self._count(self._retrial)
            case Fuzz(), Fuzzed(is_clean=False):
                self._end_with(outcome)
            case Fuzz(is_one_run=False, seconds=seconds), Fuzzed():
                if self._took_s >= _LEAST_SHARE_OF_A_SHIFT * seconds:
                    self._outcome = outcome
                else:
                    self._reject(f"its shift of {seconds:.0f} s was over in {self._took_s:.0f} s")
            case Fuzz(campaign), Fuzzed(events, log=str() as log):
                assert self._maker is not None
                self.clean_traces.append(log)
                # A night's run may end early and has a seed of its own, so less can be checked.
                claim = CleanRun(events) if work.book else CleanRun(campaign.events, campaign.seed)
                self._audits.add(
                    (work, outcome), Audit(campaign.plan, log, clean=claim), self._maker
                )
            case _:
                return False
        return True

    def _hold(self, answer: Fuzzed) -> None:
        assert self._maker is not None
        machine = self._maker.machine
        has_others = self._census.has_others_than({machine, *self._held})
        if machine in self._held:
            logger.warning("job %s: no verdict again on %s", self.job.job, machine)
            self._count_retry(self._held[machine])
        elif has_others and len(self._held) < MOST_SICK_MACHINES:
            why = shortened(answer.unjudged)
            held = HeldRun(machine, why, answer.events, answer.lesson, answer.unjudged_runs)
            self._held[machine] = replace(held, worker=self._maker.worker)
        else:
            self._outcome = answer

    def _count_retry(self, held: HeldRun) -> None:
        self._held[held.machine] = replace(held, retries=held.retries + 1)
        self._unable_since_s = math.inf

    def _count(self, held: HeldRun) -> None:
        answer = Fuzzed(held.events, lesson=held.lesson, unjudged=held.why)
        self._outcome = replace(answer, unjudged_runs=held.unjudged_runs)

    def tell_time(self, now_s: float) -> None:
        super().tell_time(now_s)
        if self._undelivered or self._unconfirmed:
            self._look_for_the_finding(now_s)
        elif self._held and not self.is_over:
            self._wait_for_machines(now_s)

    def _look_for_the_finding(self, now_s: float) -> None:
        if now_s - self._looked_s < 1:
            return
        self._looked_s = now_s
        if self._unconfirmed:
            self._end_with(self._unconfirmed)
        elif self._undelivered and self._findings():
            answer, self._undelivered = self._undelivered, None
            self._end_with(answer)
        elif now_s - self._worked_s > _UNDELIVERED_FOR_S:
            self._undelivered, self._has_waited_for_a_trace = None, True

    @property
    def _lacks_a_finding(self) -> bool:
        """A night looks after those of its own jobs."""
        job = self._catalog.get(self.job.job) or self.job
        return not job.part_of and self._catalog.lacks_a_finding(job)

    def _findings(self) -> list[Job]:
        """The jobs of its failing traces, newest first, but for those that a pause has caused."""
        found = list(self._catalog.jobs(submitted_by=f"campaign {self.job.job}"))
        blamed = sum(each.freeze == "blamed" for each in found)
        if self.job.part_of or blamed > _MOST_BLAMED_PAUSES:
            return found
        return [each for each in found if each.freeze != "blamed"]

    def _end_with(self, answer: Fuzzed) -> None:
        """Ends the job, unless that must wait for a trace or a search, or the run must be made
        again.
        """
        self._unconfirmed, receipt = None, answer.receipt
        if self.job.part_of or (receipt and not (answer.is_in_doubt and receipt.job)):
            self._outcome = answer
            return
        findings = self._findings()
        is_unseen = receipt and receipt.job and self._catalog.get(receipt.job) is None
        is_pending = findings and all(each.is_open and each.freeze for each in findings)
        is_owed = not (findings or self._has_waited_for_a_trace) and self._lacks_a_finding
        waited_s = self._now_s - self._worked_s
        if ((is_unseen or is_pending) and waited_s < _IN_DOUBT_FOR_S) or (
            is_owed and waited_s < _UNDELIVERED_FOR_S
        ):
            self._unconfirmed = answer
        elif findings or is_unseen or not (receipt or answer.is_undelivered):
            self._outcome = answer

    def _why_it_waits(self) -> str:
        if self._undelivered or (self._unconfirmed and self._lacks_a_finding):
            worker = self._maker.worker if self._undelivered and self._maker else "a worker"
            return (
                f"{HELD_UP}: a failing trace waits on {worker} until the farm takes it"
                " (the stores may be short of room)"
            )
        if self._unconfirmed:
            return f"{HELD_UP}: its machine may have caused its failure, which is being replayed"
        return super()._why_it_waits()

    def _wait_for_machines(self, now_s: float) -> None:
        """A held answer counts once the machines that could refute it have stayed away too long."""
        self._worked_s = now_s if self.tasks else min(self._worked_s, now_s)
        if retrial := self._retrial:
            is_patient = now_s - self._worked_s < _BUSY_FOR_S
            is_there = is_patient and self._census.is_calling(retrial.machine)
        else:
            is_there = self._census.has_others_than(self._held)
        self._seen_s = now_s if is_there or self.tasks else min(self._seen_s, now_s)
        if now_s - self._seen_s > RETRY_WITHIN_S:
            self._count(retrial or next(iter(self._held.values())))

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        if verdict.objection:
            self._reject(verdict.objection)
        else:
            assert isinstance(checked.answer[1], Fuzzed)
            self._end_with(checked.answer[1])

    def _reject(self, reason: str) -> None:
        """Discards a worker's doubtful report of no violation, so that another worker
        fuzzes again.
        """
        assert self._maker is not None
        logger.warning("job %s is taken from %s: %s", self.job.job, self._maker.worker, reason)
        self._audits.discredited |= {self._maker.worker}
        self._rejected_runs += 1
        if self._rejected_runs >= _MOST_REJECTED_RUNS:
            self.failure = f"no verdict: {reason}"

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        """Only counts it, since a fuzzing job with no outcome asks for a worker anyway."""
        self._lost_reports += 1

    def _progress(self) -> JobProgress:
        outcome = self._outcome
        if outcome is None:
            return JobProgress(
                self._open_state(),
                held_runs=tuple(self._held.values()),
                has_turned_away=True if self._undelivered else None,
            )
        ended = partial(
            JobProgress,
            lesson=outcome.lesson,
            clean_runs=outcome.clean_runs,
            unjudged_runs=outcome.unjudged_runs,
            lost_reports=self._lost_reports,
            held_runs=tuple(self._held.values()),
            fuzzed_on=self._maker.machine if self._maker and not self._held else None,
        )
        # An earlier worker may have handed a failure in, and died before it could answer.
        is_in_doubt = outcome.is_in_doubt and not self.job.part_of
        findings = self._findings() if is_in_doubt or not outcome.receipt else []
        if found := min(findings, key=lambda each: bool(each.freeze), default=None):
            is_latest = outcome.receipt and outcome.receipt.job == found.job
            when = (
                f"after {outcome.events} events"
                if outcome.is_undelivered or is_latest
                else "before the job had to be begun again"
            )
            doubt = f"; {describe_doubt(found.recording_doubt)}" if found.freeze else ""
            reason = f"{found.invariant} was violated {when}{doubt}"
            return ended(
                "done", reason, trace=found.trace, invariant=found.invariant, found_job=found.job
            )
        if outcome.receipt is None and outcome.unjudged:
            return ended("failed", f"no verdict: {outcome.unjudged}")
        if outcome.receipt is None and self._lacks_a_finding:
            return ended("failed", "no verdict: a run failed, but the farm never got its trace")
        if outcome.receipt is None:
            return ended("done", f"no violation in {outcome.events} events")
        return ended(
            "done",
            f"{outcome.invariant} was violated after {outcome.events} events",
            trace=outcome.receipt.trace,
            invariant=outcome.invariant,
            found_job=outcome.receipt.job,
        )
