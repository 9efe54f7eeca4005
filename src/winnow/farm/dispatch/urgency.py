"""Decides which jobs go first whatever their shares: those that starve, and those that the loss of
a machine has held up. No I/O.
"""

import math
from collections.abc import Mapping

from winnow.farm.dispatch.assignments import CROWDED_ROUND_S, LONG_OVERDUE_S, HeldJob
from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.scheduling.claims import HeadCount
from winnow.farm.scheduling.scheduler import Scheduler

# A job that is due a whole worker, or has lost one, pre-empts another job after this long without.
STARVING_S = 5.0
# For this long after any machine has failed, jobs that have waited long go first, whatever their
# shares. That cannot hold at all times, or a flood of jobs would get a turn for each of them.
RECOVERY_S = 60.0
# A farm that has had fewer workers for this long is taken to have become smaller for good.
MISSED_FOR_S = 3600.0


class Urgency:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._recovering_until_s = self._loss_seen_s = -math.inf
        self._most_workers = (0, -math.inf)  # that the farm has had lately, and when it last had
        self._misses_workers = self._is_crowded = False
        self._has_hurried = False  # whether any job has gone first for that

    def note_loss(self, now_s: float, is_hearsay: bool = False) -> None:
        """Notes that a machine has failed in some way, which may have held up any job.

        For the next RECOVERY_S seconds, the jobs that have waited longest get workers first. The
        other coordinators are told too, unless we heard it from one of them (`is_hearsay`).
        """
        self._loss_seen_s = self._loss_seen_s if is_hearsay else now_s
        self._recovering_until_s = now_s + RECOVERY_S

    def has_just_seen_a_loss(self, now_s: float) -> bool:
        return now_s - self._loss_seen_s < 1

    def reckon(self, own: HeadCount, held_jobs: Mapping[str, HeldJob], now_s: float) -> None:
        """Works out each job's share of the workers anew, and marks as urgent those that have
        waited too long for one. An urgent job may stop another job's task.
        """
        if -math.inf < self._recovering_until_s <= now_s:
            # Jobs have had turns beyond their shares, and would now stand still to pay for them.
            self._scheduler.forget_debts()
            self._recovering_until_s = -math.inf
        self._scheduler.reckon(own, now_s)
        self._count_missing_workers(now_s)
        # After a loss the jobs with large shares are owed much. They may not stop tasks for that,
        # or they would take nearly all workers from those that have had no replay since the loss.
        is_any_overdue = any(each.overdue_s and each.waiting for each in self._scheduler.claims)
        for claim in self._scheduler.own.values():
            is_due_a_task = claim.share >= (claim.cores if claim.group == CAMPAIGNS else 1)
            is_starving = is_due_a_task and claim.owed_s > STARVING_S * claim.share
            if is_starving and claim.waiting and not (claim.running or is_any_overdue):
                claim.urgent = max(claim.urgent, 1)
            is_campaign = claim.group == CAMPAIGNS
            if claim.priority == "urgent" and (is_campaign or held_jobs[claim.key].is_urgent):
                # Only for whole tasks, or those that are due less would stop each other in turn.
                due = int(claim.share // claim.cores) * claim.cores
                claim.urgent = max(claim.urgent, min(claim.waiting, due - claim.running))
            # A night's share may have gone to its claim at another coordinator. No worker would
            # then come to this one, however many tasks were stopped for it.
            if claim.urgent and (claim.share or is_campaign):
                claim.urgent = min(claim.urgent, max(math.ceil(claim.share) - claim.running, 0))
            if claim.is_resuming and claim.waiting:
                interrupted_s = held_jobs[claim.key].interrupted_s
                if interrupted_s is not None and now_s - interrupted_s > STARVING_S:
                    claim.urgent = max(claim.urgent, 1)

    def _count_missing_workers(self, now_s: float) -> None:
        workers, (most, had_s) = self._scheduler.count_by_name(), self._most_workers
        are_gone = workers < most and now_s - had_s < MISSED_FOR_S
        if not are_gone:
            self._most_workers = workers, now_s
        misses_workers = are_gone or self._scheduler.has_sick_workers
        if misses_workers:
            jobs = (it for it in self._scheduler.claims if it.demand and it.group != CAMPAIGNS)
            # Only a search knows what its replays cost. Any other job may need a whole worker.
            round_s = sum(each.cost_s or CROWDED_ROUND_S for each in jobs)
            self._is_crowded = round_s > CROWDED_ROUND_S * self._scheduler.workers
        else:
            if self._misses_workers and self._has_hurried:
                self._scheduler.forget_debts()
            self._has_hurried = False
        self._misses_workers = misses_workers

    def overdue_s(self, held_job: HeldJob, now_s: float) -> float:
        """For how long a job has started no replay, if a loss makes it go first for that."""
        if now_s < self._recovering_until_s:
            return held_job.overdue_s(now_s)
        if not self._misses_workers or self._is_crowded:
            return 0
        overdue_s = held_job.overdue_s(now_s)
        self._has_hurried |= overdue_s > LONG_OVERDUE_S
        return overdue_s if overdue_s > LONG_OVERDUE_S else 0
