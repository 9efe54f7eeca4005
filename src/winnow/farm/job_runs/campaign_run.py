"""Sees one fuzzing job through, and guards against a worker that only pretends to fuzz.

The job is either one fuzzing run, or one *shift*: a stretch of run after run on one worker, as part
of a night (night_run.py). Only a lost run is replaced by another. The worker has already put any
other run that could not be judged to a control run (worker/control.py), so the job can no longer
pass. If such a run blames the build, other machines must confirm that (blame.py). If the worker was
stopped before its control had ended, the run still counts, and another is made that may blame it.

A failure needs no check, since its trace is replayed elsewhere. But "no violation" would be one
worker's word, and a worker that does no work is always free, so it would get every fuzzing job.

- A single run counts as clean once another machine has checked its trace. If two reject that, the
  run is made again on another worker.
- A shift has many runs, whose traces are too many to keep. It counts only for the time that it
  lasted by the coordinator's clock. So a faulty worker can spoil no more than its own share of a
  night, while the others fuzz the same controller.

No clean run undoes a violation. If the trace has not reached the farm, a campaign waits for it. If
steering or its machine may have caused it, a campaign waits for an unsteered replay that fails.
Without those it ends unjudged. A night does not wait, since it judges its failures at its end.
"""

import logging
import math
from collections.abc import Callable, Collection

from msgspec.structs import replace

from winnow.farm.job_runs.audits import Unchecked
from winnow.farm.job_runs.base import CHORE_LIMIT_S, JobProgress, JobRun
from winnow.farm.job_runs.run_account import RECORD_EVERY_S, RunAccount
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
    complaint_in,
)
from winnow.farm.model.blame import Accusers, joined, weighed
from winnow.farm.model.jobs import HELD_UP, OPEN_STATES, Job, JobVerdict
from winnow.farm.model.pools import voice_of
from winnow.farm.records.catalog import Catalog
from winnow.farm.scheduling.census import MACHINES_TO_CERTIFY, Census
from winnow.farm.scheduling.health.job import STRIKES_TO_FAIL
from winnow.night.pace import shift_length_s, unreported_s
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome, verdict_of
from winnow.trace.words import counted, describe_doubt

logger = logging.getLogger(__name__)

_LEAST_SHARE_OF_A_SHIFT = 0.9
# A shift that is cut short sooner goes on elsewhere. Any worker can say that it had to stop, and
# could otherwise use up a night's shifts faster than they are made.
_SHORTEST_SHIFT_S = 5.0
_MOST_REJECTED_RUNS = _MOST_RUNS_WITHOUT_CONTROL = 3
# A trace that was not handed in may be lost with its worker's disk, so after this it is found anew.
_UNDELIVERED_FOR_S = 3600.0
# A failure that is in doubt stays so if no search has settled that by then.
_IN_DOUBT_FOR_S = 3600.0


class CampaignRun(JobRun):
    """Has one worker fuzz the controller, and checks its claim if it reports no violation.

    It keeps no log. What a later coordinator must know is in the job's record.
    """

    def __init__(
        self,
        job: Job,
        catalog: Catalog,
        census: Census,
        farm_time: Callable[[], float],
        take_trace: Callable[[str], object],
    ) -> None:
        super().__init__(job, census)
        self._take_trace = take_trace  # one with no violation, and so with no job of its own
        self._catalog = catalog
        self._farm_time = farm_time
        night = self._night()
        self._is_one_run = not (night and night.night and night.night.is_timed)
        night_s = night.night.until_unix_s - night.submitted_unix_s if night and night.night else 0
        every_s = unreported_s(math.inf if self._is_one_run else night_s, RECORD_EVERY_S)
        self._account = RunAccount(job, every_s)
        self._maker: Place | None = None
        self._blame = job.blame
        self._accusation = Fuzzed(0)  # the latest answer that has blamed the build
        self._rejected_runs = 0
        self._took_s = 0.0  # by the latest task
        self._answer: Fuzzed | None = None  # the one that ends the job
        self._undelivered: Fuzzed | None = None  # an answer that counts once its trace has a job
        self._unconfirmed: Fuzzed | None = None  # one that waits for a failure's trace or search
        self._has_waited_for_a_trace = False  # in vain
        self._looked_s = -math.inf  # for those jobs
        self._worked_s = math.inf  # when the job's latest task ended
        if self.has_begun:
            self._note_lost_run("its coordinator was replaced")

    @property
    def is_over(self) -> bool:
        return self._answer is not None or self.failure is not None

    @property
    def has_news(self) -> bool:
        return self.is_over  # it may end while it has no task

    @property
    def _has_lost_a_start(self) -> bool:
        return Reason.CONTROL_FAILED in self._account.closed.runs

    def _night(self) -> Job | None:
        return self._catalog.get(self.job.part_of) if self.job.part_of else None

    @property
    def _accusers(self) -> frozenset[str]:
        """The machines that blame the build, for as long as another is to be asked about it."""
        if self._blame is None or self._blame.stands or self._account.closed.count("clean"):
            return frozenset()
        accusers = frozenset(self._blame.machines)
        has_others = self._census.has_others_than(accusers | self._audits.shunned)
        return accusers if has_others else frozenset()

    def _note_blame(self, machines: Collection[str]) -> None:
        needed, voices = MACHINES_TO_CERTIFY, {*map(voice_of, machines)}
        if self._census.trusts_one_machine:
            needed = min(needed, len(voices.union(map(voice_of, self._census.machines))))
        blame = joined([self._blame, Accusers(tuple(voices), needed)])
        self._blame = blame and blame.but_for(self._census.revoked)

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        shunned = self._audits.shunned | self.health.benched | self._accusers
        return self._audits.barred_from_all(()) | shunned, shunned

    @property
    def patience_for_a_check_s(self) -> float | None:
        """Other runs like this one end within the time that it took, so none of them is stopped.

        Other machines must also check a report that the build does not start or is at fault.
        """
        if self._audits.waiting:
            return self._took_s
        is_accused = self._accusers or self.health.strikes
        return 0.0 if is_accused and not self.is_over else None

    @property
    def cores_for_a_check(self) -> int:
        return 1 if self._audits.waiting else self.job.cores

    def _wants(self) -> tuple[int, int]:
        is_busy = self.tasks or self._undelivered or self._unconfirmed
        return int(not is_busy and not self.is_over and self._may_try("plan")), 0

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if self._audits.waiting:
            audit = self._audits.hand_out(place)
            return (audit, CHORE_LIMIT_S) if audit else None
        if place.is_among(self._audits.shunned | self._accusers):
            return None
        campaign, self._maker = self.job.campaign, place
        assert campaign is not None
        self._account.begin_task(self._now_s)
        control = self._catalog.good_builds.control_for(self.job)
        work = Fuzz(campaign, control=control, usual_limits=self._census.health.usual_limits())
        work = replace(work, keeps_failed_start=self.health.strikes + 1 >= STRIKES_TO_FAIL)
        work = replace(work, must_prove_start=self._has_lost_a_start and self._is_one_run)
        # The night is looked up only now, since it may have learned more while this job waited.
        if (night := self._night()) and night.night:
            seconds = _shift_seconds(night, self._farm_time())
            work = replace(
                work, book=night.night.book, seconds=seconds, is_one_run=self._is_one_run
            )
            return work, CHORE_LIMIT_S + seconds
        # A controller with slow timers may make only a few events a second.
        return work, CHORE_LIMIT_S + campaign.events

    def take_report(self, task: Task, runs: OutcomeTally, now_s: float) -> bool:
        if runs.runs.get(Reason.BUILD_AT_FAULT) and self._places:
            self._note_blame([place.machine for place in self._places.values()])
        if self._is_one_run:  # which counts as clean only once its trace has been checked
            others = {reason: n for reason, n in runs.runs.items() if reason.ending != "clean"}
            runs = OutcomeTally(others, runs.examples)
        return self._account.take_report(runs, now_s)

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        self._took_s, self._now_s, self._worked_s = now_s - began_s, now_s, now_s
        is_first = self._is_one_run and not self._has_lost_a_start
        if is_first and isinstance(outcome, Failed) and outcome.is_failed_start:
            self._account.closed.add(RunOutcome(Reason.CONTROL_FAILED, outcome.reason))
        # A worker fails a task only if it has no run to tell of, whatever it has reported before.
        runs = outcome.outcomes if isinstance(outcome, Fuzzed) else OutcomeTally()
        self.take_report(task, runs, now_s)
        super().finish(task, outcome, began_s, now_s)

    def note_vanished(self, task: Task, reason: str) -> None:
        if isinstance(task.work, Fuzz):
            self._note_lost_run(reason)

    def _note_lost_run(self, why: str) -> None:
        self._account.closed.add(RunOutcome(Reason.WORKER_LOST, why))
        self._keep_reported_runs()

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        self._account.end_task()
        if not self._may_lack_a_control:
            self._keep_reported_runs()

    @property
    def _may_lack_a_control(self) -> bool:
        """Asked of a task that was stopped: whether a further run could still blame the build."""
        runs = self._account.closed
        is_open = self._is_one_run and not runs.count("violated")
        return is_open and 0 < runs.count("unknown") < _MOST_RUNS_WITHOUT_CONTROL

    def _keep_reported_runs(self) -> None:
        """The job then asks for a worker again, unless its one run has spoken against the build."""
        self._account.end_task()
        # A violation whose trace went with its worker may come again, and leave one.
        runs = self._account.closed
        may_fail_again = self._may_lack_a_control and Reason.UNCONFIRMED in runs.runs
        if self._is_one_run and complaint_in(runs) and not (self._accusers or may_fail_again):
            self._answer = self._accusation

    def _give_up(self, why: str, last: Failed) -> None:
        if not last.is_failed_start:
            return super()._give_up(why, last)
        self._account.closed.add(RunOutcome(Reason.BUILD_AT_FAULT, why))
        self._note_blame(self.health.struck_on)
        if last.trace:
            self._take_trace(last.trace)
        self._answer = Fuzzed(0, log=last.trace)
        return None

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        if not (isinstance(work, Fuzz) and isinstance(outcome, Fuzzed)):
            return False
        if outcome.is_clean and not work.is_one_run:
            self._take_clean_shift(work, outcome)
            return True
        self._account.end_task()
        if outcome.log:
            self._take_trace(outcome.log)
        assert self._maker is not None
        if outcome.is_undelivered:
            self._undelivered = outcome
        elif self._maker.is_among(self._accusers) and not outcome.receipt:
            self._accusation = outcome
        elif not outcome.is_clean:
            if not (outcome.is_cut_short and self._may_lack_a_control):
                self._end_with(outcome)
        elif outcome.log and self._blame:
            self._end_with(self._accusation)
        elif outcome.log:
            campaign = work.campaign
            # A night's run may end early and has a seed of its own, so less can be checked.
            claim = (
                CleanRun(outcome.events) if work.book else CleanRun(campaign.events, campaign.seed)
            )
            audit = Audit(campaign.plan, outcome.log, clean=claim)
            self._audits.add((work, outcome), audit, self._maker)
        else:
            return outcome.is_cut_short
        return True

    def _take_clean_shift(self, work: Fuzz, answer: Fuzzed) -> None:
        has_lasted = self._took_s >= _LEAST_SHARE_OF_A_SHIFT * work.seconds
        self._account.end_task(is_believed=has_lasted or answer.is_cut_short)
        if has_lasted or (answer.is_cut_short and self._took_s >= _SHORTEST_SHIFT_S):
            self._answer = answer
        elif not answer.is_cut_short:
            self._reject(f"its shift of {work.seconds:.0f} s was over in {self._took_s:.0f} s")

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        if verdict.objection:
            self._reject(verdict.objection)
        elif checked.maker.machine not in self._census.revoked:  # or else the run is made again
            assert isinstance(checked.answer[1], Fuzzed)
            self._account.closed.add(CLEAN)
            self._end_with(checked.answer[1])

    def _reject(self, reason: str) -> None:
        """Discards a worker's doubtful report of no violation, so that another fuzzes again."""
        assert self._maker is not None
        logger.warning("job %s is taken from %s: %s", self.job.job, self._maker.worker, reason)
        self._audits.discredited |= self._audits.names_of(self._maker)
        self._rejected_runs += 1
        if self._rejected_runs >= _MOST_REJECTED_RUNS:
            self.failure = f"no verdict: {reason}"

    def tell_time(self, now_s: float) -> None:
        super().tell_time(now_s)
        if not (self._undelivered or self._unconfirmed) or now_s - self._looked_s < 1:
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
        was_told = Reason.VIOLATION in self._account.closed.runs and not self._findings()
        return not job.part_of and (was_told or self._catalog.lacks_a_finding(job))

    def _findings(self) -> list[Job]:
        """The jobs of its failing traces, newest first."""
        return list(self._catalog.jobs(submitted_by=f"campaign {self.job.job}"))

    def _end_with(self, answer: Fuzzed) -> None:
        """Ends the job, unless that must wait for a trace or a search."""
        self._unconfirmed, receipt = None, answer.receipt
        if self.job.part_of or (receipt and not (answer.is_in_doubt and receipt.job)):
            self._answer = answer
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
        else:
            self._answer = answer

    def _why_it_waits(self) -> str:
        if self._undelivered or (self._unconfirmed and self._lacks_a_finding):
            worker = self._maker.worker if self._undelivered and self._maker else "a worker"
            return (
                f"{HELD_UP}: a failing trace waits on {worker} until the farm takes it"
                " (the stores may be short of room)"
            )
        if self._unconfirmed:
            return f"{HELD_UP}: its failure is in doubt, and is being replayed"
        return super()._why_it_waits()

    def progress(self) -> JobProgress:
        runs, judged_s = self._account.for_the_record()
        progress = replace(
            super().progress(),
            outcomes=runs if self.has_begun else None,
            judged_s=judged_s,
            blame=self._blame,
            clean_runs=runs.count("clean"),
            unjudged_runs=runs.total - runs.count("clean") - runs.runs.get(Reason.VIOLATION, 0),
            lost_reports=runs.runs.get(Reason.WORKER_LOST, 0),
        )
        if progress.state in OPEN_STATES or progress.verdict:
            return progress
        runs = weighed(runs, self._blame)
        if self._findings() or Reason.BUILD_AT_FAULT in runs.runs:
            verdict = verdict_of(Reason.VIOLATION)
        elif progress.state == "failed":
            verdict = verdict_of(Reason.UNEXPLAINED)
        else:
            verdict = runs.verdict(allowed_lost_share=1.0)  # lost runs were made up for
        return replace(progress, verdict=JobVerdict.of(verdict))

    def _progress(self) -> JobProgress:
        if (answer := self._answer) is None:
            return JobProgress(self._open_state(), has_turned_away=bool(self._undelivered) or None)
        ending = self._ending_with_a_failure(answer) or self._ending_without_one(answer)
        return replace(ending, lesson=answer.lesson)

    def _ending_with_a_failure(self, answer: Fuzzed) -> JobProgress | None:
        receipt, when = answer.receipt, f"after {answer.events} events"
        # An earlier worker may have handed a failure in, and died before it could answer.
        must_look = not receipt or (answer.is_in_doubt and not self.job.part_of)
        findings = self._findings() if must_look else []
        if found := min(findings, key=lambda each: bool(each.freeze), default=None):
            if not (answer.is_undelivered or (receipt and receipt.job == found.job)):
                when = "before the job had to be begun again"
            when += f"; {describe_doubt(found.recording_doubt)}" if found.freeze else ""
            ending = JobProgress("done", trace=found.trace, found_job=found.job)
        elif receipt:
            ending = JobProgress("done", trace=receipt.trace, found_job=receipt.job)
        else:
            return None
        invariant = found.invariant if found else answer.invariant
        verdict = verdict_of(Reason.UNCONFIRMED if found and found.freeze else Reason.VIOLATION)
        reason = f"{invariant} was violated {when}"
        return replace(ending, reason=reason, invariant=invariant, verdict=JobVerdict.of(verdict))

    def _ending_without_one(self, answer: Fuzzed) -> JobProgress:
        runs = weighed(self._account.closed, self._blame)
        if complaint := complaint_in(runs):
            what = "the build is at fault" if Reason.BUILD_AT_FAULT in runs.runs else "no verdict"
            return JobProgress(
                "done" if runs.count("clean") else "failed",
                f"{what}: {complaint}",
                trace=answer.log,
            )
        if self._lacks_a_finding:
            return JobProgress(
                "failed", "no verdict: a run failed, but the farm never got its trace"
            )
        lost = runs.count("lost")
        besides = f", besides {counted(lost, 'lost run')}" if lost else ""
        return JobProgress("done", f"no violation in {answer.events} events{besides}")


def _shift_seconds(job: Job, now_unix_s: float) -> float:
    """For how many seconds a worker that starts now may fuzz in this night."""
    assert job.night is not None
    left_s = max(job.night.fuzz_until_unix_s - now_unix_s, 0.0)
    usual_s = shift_length_s(now_unix_s - job.submitted_unix_s, job.night.workers)
    # With a count of runs, each shift is one run, which ends when it has its events.
    return left_s if job.night.most_campaigns else min(usual_s, left_s)
