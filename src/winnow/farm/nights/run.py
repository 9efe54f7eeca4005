"""Hands out a night's shifts to the workers of one coordinator, and adds up their runs. No I/O.

A shift is one worker's stretch of fuzzing. It follows a campaign's rules (campaign_run.py): one
that is lost goes to another worker, and one that blames the build goes to other machines. But it is
no job, and lives only in this coordinator's memory. What must outlast the coordinator is in
`account` and `ended`, which night_lease.py writes to the night's log.

A worker that is lost just after its run has failed looks like one that was lost in a clean run. So
that run is *owed* until the shift's next worker has made it again from its seed.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count

from msgspec.structs import replace

from winnow.farm.job_runs.audits import Unchecked
from winnow.farm.job_runs.base import JobProgress, JobRun
from winnow.farm.job_runs.campaign_run import CampaignRun
from winnow.farm.job_runs.run_account import MOST_RUNS
from winnow.farm.messages import (
    CALL_EVERY_S,
    Audited,
    Fuzz,
    Fuzzed,
    Outcome,
    Place,
    Task,
    Work,
    complaint_in,
)
from winnow.farm.model.jobs import CAMPAIGNS, Campaign, Job, LeaseAccount, LostRun
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.night_accounts import account_of, summed, tag_of
from winnow.farm.records.night_log import EndedShift
from winnow.farm.scheduling.census import Census
from winnow.trace.outcome import OutcomeTally, Reason

# A free worker is offered to so many of the shifts that have lost theirs, before it gets a new one.
_OFFERED_TO = 16


@dataclass(eq=False)
class _Shift:
    run: CampaignRun
    started_unix_s: float
    task_began_s: float = 0.0
    task_ends_s: float = math.inf
    account: LeaseAccount = field(default_factory=LeaseAccount)  # as of its latest news
    runs_made: int = 0  # in its earlier tasks
    reported: OutcomeTally = field(default_factory=OutcomeTally)  # of its present task
    run_began_s: float = 0.0
    machine: str = ""  # of its latest task
    owed: LostRun | None = None
    owed_s: float = 0.0  # the part of that run's `seconds` which has yet to be made up for
    is_taken_over: bool = False  # it only makes up for a shift that went with its coordinator

    @property
    def next_run(self) -> int:
        """The number of the first run whose outcome, or whose failing trace, the farm may lack."""
        made = self.reported.total - len(self.reported.unsaved)
        return self.runs_made + (made if 0 < made <= MOST_RUNS else 0)

    def run_lost_at(self, at_s: float) -> LostRun:
        campaign, ran_s = self.run.job.campaign, min(at_s, self.task_ends_s) - self.run_began_s
        assert campaign is not None
        seconds = math.ceil(max(ran_s, 0) + CALL_EVERY_S)
        return LostRun(campaign.topology, campaign.seed, self.next_run, seconds)


class NightRun(JobRun):
    def __init__(
        self,
        night: Job,
        name: str,
        first_seed: int,
        catalog: Catalog,
        census: Census,
        farm_time: Callable[[], float],
    ) -> None:
        super().__init__(night.part(job=name, kind="campaign", group=CAMPAIGNS), census)
        assert night.night is not None
        self.night = night.night  # its latest record
        self.slots = 0  # how many shifts it may have at once
        self.ended: list[EndedShift] = []
        self.clean_traces: list[str] = []
        # Since the last report: a shift has had news, and a run has spoken against the build for a
        # reason that none had before.
        self.has_shifts_news = self.has_bad_news = False
        self._bad_reasons: set[Reason] = set()
        self._first_seed = first_seed
        self._catalog = catalog
        self._farm_time = farm_time
        self._closed = LeaseAccount()  # of the shifts that have ended
        self._at_work: dict[str, _Shift] = {}  # by the id of its task
        self._waiting: dict[_Shift, None] = {}  # those that have had a task, and need another
        self._begun = 0
        self._drawn = count()
        self._owed: dict[LostRun, None] = {}  # those that its own workers have lost
        self._taken_over: dict[LostRun, bool] = {}  # those of others, and whether they were made
        self._announced: deque[LostRun] = deque()  # the first runs of its next shifts
        self._clean_on: Counter[str] = Counter()  # runs, by machine
        self._stranded: tuple[str, ...] = ()  # the unsaved traces of workers that have vanished

    @property
    def is_over(self) -> bool:
        return self.failure is not None

    @property
    def shifts(self) -> int:
        return len(self._at_work) + len(self._waiting)

    def account(self) -> LeaseAccount:
        under_way = (each.account for each in (*self._at_work.values(), *self._waiting))
        besides = LeaseAccount(clean_on=self._clean_on, stranded=self._stranded)
        account = summed([self._closed, *under_way, besides])
        return replace(
            account,
            blame=account.blame and account.blame.but_for(self._census.revoked),
            shifts=self.shifts - sum(each.is_taken_over for each in self._waiting),
            owed=tuple(self._owed),
            taken_over=tuple(run for run, is_made in self._taken_over.items() if is_made),
        )

    def take_over(self, owed: Collection[LostRun]) -> None:
        """Begins a shift for each of these runs, whose own shifts went with their coordinator.

        It drops those that are owed no longer, as when that coordinator was only paused.
        """
        due = {*owed, *self._owed}
        for shift in [it for it in self._waiting if it.is_taken_over and not it.run.has_begun]:
            if shift.owed and shift.owed not in due:
                del self._waiting[shift]
                self._taken_over.pop(shift.owed, None)
        for lost in owed:
            if lost not in self._taken_over:
                self._make_up_for(lost, lost.number, lost.seconds)

    def _make_up_for(self, lost: LostRun, runs_made: int, seconds: float) -> None:
        shift = self._shift_on(lost.topology, lost.seed)
        shift.runs_made, shift.owed, shift.owed_s = runs_made, lost, seconds
        shift.is_taken_over = True
        self._taken_over[lost], self._waiting[shift] = False, None

    def runs_under_way(self, within_s: float) -> Iterator[LostRun]:
        """Yields what each shift would owe if it were lost at some moment in that time."""
        left_s = max(self.night.fuzz_until_unix_s - self._farm_time(), 0)
        for shift in (*self._at_work.values(), *self._waiting):
            if not shift.is_taken_over:
                more_s = min(within_s, left_s) if shift in self._waiting else within_s
                lost = shift.run_lost_at(self._now_s + more_s)
                yield replace(lost, number=lost.number + bool(shift.owed), has_followers=True)

    def next_shifts(self, slots: int, within_s: float, seconds: float) -> list[LostRun]:
        """Decides on the shifts that may begin in that time, and gives their first `seconds`."""
        ending = sum(it.task_ends_s <= self._now_s + within_s for it in self._at_work.values())
        while len(self._announced) < slots - self.shifts + ending:
            self._announced.append(self._draw_a_shift(seconds))
        return [*self._announced] if slots else []

    def _draw_a_shift(self, seconds: float = 0) -> LostRun:
        in_turn, number = self.night.topologies_in_turn, next(self._drawn)
        return LostRun(in_turn[number % len(in_turn)], self._first_seed + number, 0, seconds, True)

    def forget_saved_traces(
        self, unsaved_among: Callable[[Iterable[str]], tuple[str, ...]]
    ) -> None:
        """Makes room in the account for the names of further traces that have no receipt."""
        self._closed.outcomes.unsaved = unsaved_among(self._closed.outcomes.unsaved)
        self._stranded = unsaved_among(self._stranded)

    @property
    def _free_slots(self) -> int:
        """Once the time is up, a new shift would last no time, and any answer would pass for it."""
        return max(self.slots - self.shifts, 0) if self.night.is_fuzzing(self._farm_time()) else 0

    def wants(self) -> tuple[int, int]:
        return self._wants()  # each shift pauses by itself if its workers keep vanishing

    def _wants(self) -> tuple[int, int]:
        return self._free_slots + sum(it.run.wants()[0] for it in self._waiting), 0

    def next_task(self, speculative: bool, place: Place) -> Task | None:
        for shift in [each for each in self._waiting if each.run.wants()[0]][:_OFFERED_TO]:
            del self._waiting[shift]
            if task := self._start(shift, place):
                return task
        return self._start(self._new_shift(), place) if self._free_slots else None

    def _new_shift(self) -> _Shift:
        first = self._announced.popleft() if self._announced else self._draw_a_shift()
        return self._shift_on(first.topology, first.seed)

    def _shift_on(self, topology: str, seed: int) -> _Shift:
        campaign = Campaign(self.night.plans[topology], seed, self.night.events, topology)
        job = replace(self.job, job=f"{self.job.job}-{self._begun}", campaign=campaign)
        self._begun += 1
        run = CampaignRun(
            job, self._catalog, self._census, self._farm_time, self.clean_traces.append
        )
        run.tell_time(self._now_s)
        return _Shift(run, self._farm_time())

    def _start(self, shift: _Shift, place: Place) -> Task | None:
        task = shift.run.next_task(False, place)
        if task is None:
            self._waiting[shift] = None
            return None
        self._at_work[task.id], shift.task_began_s = shift, self._now_s
        self.tasks, self.has_begun = len(self._at_work), True
        shift.run_began_s, shift.machine = self._now_s, place.machine
        if isinstance(work := task.work, Fuzz):
            seconds = max(shift.owed_s, 0 if shift.is_taken_over else work.seconds)
            shift.task_ends_s, limit_s = (
                self._now_s + seconds,
                task.limit_s + seconds - work.seconds,
            )
            work = replace(work, runs_made=shift.runs_made, seconds=seconds)
            task = replace(task, work=work, limit_s=limit_s)
        return replace(task, job=self.job.part_of or "")

    def _note_runs(self, shift: _Shift, runs: OutcomeTally, has_lasted: bool = False) -> None:
        more = runs.count("clean") - shift.reported.count("clean")
        self._clean_on[tag_of(shift.machine)] += max(more, 0)
        if shift.owed and not shift.reported.total and Reason.OVERLOADED in runs.runs:
            self._make_up_for(shift.owed, shift.runs_made, shift.owed_s)  # this try told nothing
            shift.owed, shift.owed_s = None, 0
        run_before, shift.reported = shift.next_run, runs
        if shift.next_run > run_before:
            shift.owed_s -= self._now_s - shift.run_began_s
            shift.run_began_s = self._now_s
        has_more = shift.owed and shift.owed.has_followers and shift.owed_s > 0 and not has_lasted
        if shift.owed and runs.total > runs.count("lost") and not has_more:
            self._owed.pop(shift.owed, None)
            if shift.owed in self._taken_over:
                self._taken_over[shift.owed] = True
            shift.owed, shift.owed_s, self.has_shifts_news = None, 0, True

    def take_report(self, task: Task, runs: OutcomeTally, now_s: float) -> bool:
        shift = self._at_work[task.id]
        self._note_runs(shift, runs)
        if shift.run.take_report(task, runs, now_s):
            shift.account, self.has_shifts_news = account_of(self._record_of(shift)), True
            bad = {reason for reason in runs.runs if reason.ending in ("violated", "unknown")}
            self.has_bad_news |= not bad <= self._bad_reasons
            self._bad_reasons |= bad
        return False

    def note_vanished(self, task: Task, reason: str) -> None:
        shift, work = self._at_work[task.id], task.work
        shift.run.note_vanished(task, reason)
        self._stranded += shift.reported.unsaved
        if isinstance(work, Fuzz) and not shift.owed:
            shift.owed = shift.run_lost_at(self._now_s)
            shift.owed_s, self._owed[shift.owed] = shift.owed.seconds, None

    def note_hang(self, task: Task, began_s: float, now_s: float) -> None:
        self._at_work[task.id].run.note_hang(task, began_s, now_s)

    def finish(self, task: Task, outcome: Outcome, began_s: float, now_s: float) -> None:
        if isinstance(outcome, Fuzzed):  # the night waits for its failing traces, and no shift does
            outcome = replace(outcome, is_undelivered=False)
        shift, self._now_s = self._at_work[task.id], now_s
        shift.task_began_s = began_s
        answer = outcome if isinstance(outcome, Fuzzed) else Fuzzed(0, is_cut_short=True)
        self._note_runs(shift, answer.outcomes, has_lasted=not answer.is_cut_short)
        if Reason.CONTROL_FAILED in answer.outcomes.runs:  # of its last run, which had gone wrong
            seconds = min(now_s, shift.task_ends_s) - began_s
            lost = replace(shift.run_lost_at(now_s), number=shift.next_run - 1, seconds=seconds)
            self._owed[lost] = None
            self._make_up_for(lost, lost.number, seconds)
        shift.run.finish(task, outcome, began_s, now_s)
        self._take_back(task)

    def lose(self, task: Task, reason: str, was_tried: bool = False) -> None:
        self._at_work[task.id].run.lose(task, reason, was_tried)
        self._take_back(task)

    def tell_time(self, now_s: float) -> None:
        super().tell_time(now_s)
        for shift in self._waiting:
            shift.run.tell_time(now_s)
            shift.run_began_s = now_s

    def _take_back(self, task: Task) -> None:
        shift = self._at_work.pop(task.id)
        self.tasks = len(self._at_work)
        shift.run.worker_s += self._now_s - shift.task_began_s
        has_advanced = shift.reported.judged and shift.next_run > shift.runs_made
        shift.runs_made, shift.reported = shift.next_run, OutcomeTally()
        shift.run_began_s, shift.task_ends_s = self._now_s, math.inf
        if not shift.run.is_over:
            self._waiting[shift] = None
            shift.account, self.has_shifts_news = account_of(self._record_of(shift)), True
            return
        if shift.owed and shift.owed.has_followers and has_advanced:  # it was cut short
            self._make_up_for(shift.owed, shift.runs_made, shift.owed_s)
        record = replace(self._record_of(shift), ended_unix_s=self._farm_time())
        self._closed = summed([self._closed, account_of(record)])
        self.ended.append(EndedShift.of(record, name=task.job))
        self.has_bad_news |= bool(record.outcomes and complaint_in(record.outcomes))

    def _record_of(self, shift: _Shift) -> Job:
        """The record that this shift would have if it were a job."""
        run = shift.run
        job = run.progress().applied_to(run.job)
        return replace(job, worker_s=run.worker_s, started_unix_s=shift.started_unix_s)

    def _progress(self) -> JobProgress:
        return JobProgress("running")

    # Its shifts do these four, so they are never called.

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        raise NotImplementedError

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        raise NotImplementedError

    def _take_audit(self, checked: Unchecked, verdict: Audited) -> None:
        raise NotImplementedError

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        raise NotImplementedError
