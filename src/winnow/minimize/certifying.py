"""Gives a lead its one batch, and reports it if it passes.

A result never grows. So a candidate is reported only when it is dependable, when it is known that
nothing would make it so, or when the search has no time left to find out.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from winnow.minimize.entries import (
    BATCH_SIZE,
    Certificate,
    Rate,
    Reported,
    Uncertified,
    has_missed_by_chance,
)
from winnow.minimize.evidence.acceptance import LEAST_RATE, REPLAYS_TO_CERTIFY
from winnow.minimize.evidence.rates import DEPENDABLE, counts_of, rate_of
from winnow.minimize.evidence.trials import MOST_TRIES, Trial
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.passes.orderings import keeping, orderings_of
from winnow.minimize.scheduler import ReplayScheduler
from winnow.minimize.workbench import FEW_INPUTS, Workbench

# Every batch is one more go at passing by luck. So it is given only while all replays with the
# lead's faults, those of failed batches among them, show a rate that is worth certifying.
_MOST_FAILED_BATCHES = 6
_MOST_REPLACED = 15
# Results along the way may take about one part in so many of the work.
_WORK_FOR_EACH_INTERIM = 6


class Certifying:
    def __init__(self, bench: Workbench, ledger: SearchLedger) -> None:
        self._bench = bench
        self._evidence = bench.evidence
        self._ledger = ledger

    def improves(self, trial: Trial) -> bool:
        """Each report is simpler than the last, or two of one size would take turns for ever."""
        best = self._ledger.best
        is_simpler = best is None or trial.size < self._evidence.trial(best.subsequence).size
        return is_simpler and self._ledger.may_report(trial.size.inputs, trial.ordering_count)

    def may_have_batch(self, trial: Trial) -> bool:
        standing = self._ledger.standings[trial.subsequence]
        if sum(not each.attempt.was_starved for each in standing.replaced) >= _MOST_REPLACED:
            return False
        if trial.has_batch:
            return trial.verdict != "flaky"
        acceptance = self._bench.acceptance
        is_worth_it = DEPENDABLE.trusts(trial) or (
            rate_of(self._evidence.kin(trial)) >= LEAST_RATE and not acceptance.is_hopeless
        )
        has_turn = len(self._evidence.flaky) < _MOST_FAILED_BATCHES
        return has_turn and is_worth_it and not acceptance.is_barred(trial)

    def ask_for_batch(self, trial: Trial, scheduler: ReplayScheduler) -> None:
        # Whether it may have one depends on the verdict of a batch that is still running.
        running = (each for each in self._evidence.running.values() if each.inputs == trial.inputs)
        if trial.verdict is None and (trial.has_batch or not any(it.has_batch for it in running)):
            scheduler.want_batch(trial, self._ledger.standings[trial.subsequence].batch_places)

    def near_misses(self, trial: Trial) -> list[Trial]:
        """It less one part. Their logs show a reader what should have happened."""
        orderings, candidate = orderings_of(trial), trial.subsequence
        near = [keeping(trial, set(orderings) - {each}) for each in orderings[:2]]
        if candidate.inputs:
            # It keeps the last input, and so shows how the controller should have answered that.
            less = replace(candidate, inputs=candidate.inputs[1:])
            near.append(self._bench.candidates.tidied(less))
        return [self._evidence.trial(each) for each in near]

    def report(self, trial: Trial, near: Sequence[Trial] = (), is_final: bool = False) -> Reported:
        """Only if every remedy has been tried may a low rate be put down to the controller."""
        standing = self._ledger.standings[trial.subsequence]
        # What is certified is the luckiest of its kin, so its own rate may flatter it.
        hits, tries = counts_of(self._near_kin(trial))
        is_shaky = DEPENDABLE.blame(hits, tries - hits) > 0 or not DEPENDABLE.trusts(trial)
        is_random = is_shaky and has_missed_by_chance(trial.attempts)
        passing = (
            next((number for number, it in each.logged.items() if it.violation is None), None)
            for each in near
        )
        certificate = Certificate(
            subsequence=trial.subsequence,
            orderings=trial.ordering_count,
            attempts=tuple(standing.batch),
            replaced=tuple(standing.replaced),
            original=self._bench.outline.original,
            rate=Rate(hits, tries) if is_random else _own_rate(trial),
            is_random=is_random and is_final,
            passing=tuple(number for number in passing if number is not None),
            doubt=self._evidence.guard.doubt(trial.subsequence),
        )
        return Reported(certificate)

    def _near_kin(self, trial: Trial) -> list[Trial]:
        """It, and those with the same faults and switches that enforce all that it does.

        Those that got as far as a batch count too: they were thought to be as good.
        """
        return [
            each
            for each in self._evidence.kin(trial)
            if each.size.switches == trial.size.switches and each.size.gaps_s >= trial.size.gaps_s
            if trial.subsequence.seeds in ((), each.subsequence.seeds)
            if each.has_batch or each.orderings is None or each.orderings >= trial.binding
        ]

    def interim(self, lead: Trial, spent_s: float) -> Trial | None:
        """A lead to certify along the way, if the search has spent so long since its last batch.

        It has all its recorded orderings, and so leaves room for what a later lead may need.
        """
        best = self._ledger.best
        most_inputs = best.inputs // 3 if best else math.inf
        fit = [
            each
            for each in self._evidence.leads
            if each.size.has_recorded_orderings and self.improves(each)
            if each.has_batch or self._evidence.guard.experiment(each.subsequence) is None
            if not each.misses or (each.has_batch and each.verdict is None)
            if max(FEW_INPUTS, lead.size.inputs - 1) < each.size.inputs <= most_inputs
        ]
        for each in fit:
            cost_s = REPLAYS_TO_CERTIFY * self._bench.cost_s(each, in_batch=True)
            # Leads come fast, so it stays with one that it has started on.
            is_chosen = each is lead or each.tries + each.running > BATCH_SIZE
            if each.has_batch or (is_chosen and spent_s >= _WORK_FOR_EACH_INTERIM * cost_s):
                return each
        return None

    def in_a_hurry(self, slots: int, left_s: float = math.inf) -> Trial | None:
        """The simplest lead that may be certified as it stands, in so long.

        One that is still to be measured must leave time for a batch of one that mostly hits.
        """
        hopeful = [each for each in self._evidence.leads if self.improves(each)]
        hopeful = [each for each in hopeful if self.may_have_batch(each)]
        resort = self._last_resort(hopeful)
        for trial in hopeful:
            is_far_larger = resort and trial.size.inputs > 2 * resort.size.inputs
            is_worth_it = trial.has_batch or not (DEPENDABLE.rules_out(trial) or is_far_larger)
            if is_worth_it and self.has_time_for(trial, slots, left_s):
                return trial
        return resort

    def _last_resort(self, hopeful: list[Trial]) -> Trial | None:
        mostly_hit = (
            each
            for each in hopeful
            if each.has_batch or (each.tries > BATCH_SIZE and rate_of([each]) >= DEPENDABLE.bad)
        )
        return next(mostly_hit, None) if self._ledger.best is None else None

    def time_to_certify_s(self, trial: Trial, slots: int) -> float:
        """The batch cannot start before the rate is known."""
        batch = self._ledger.standings[trial.subsequence].batch
        rounds = math.ceil((BATCH_SIZE - len(batch)) / slots)
        batch_s = rounds * self._bench.cost_s(trial, in_batch=True)
        if measuring := tries_before_batch(trial):
            # Another lead's batch is allowed for, since this one may prove shaky.
            return math.ceil(measuring / slots) * self._bench.cost_s(trial) + 2 * batch_s
        return batch_s

    def has_time_for(self, trial: Trial, slots: int, left_s: float) -> bool:
        """A replay that is running has been counted in full, so one is taken off."""
        return self.time_to_certify_s(trial, slots) - self._bench.cost_s(trial, True) <= left_s

    def uncertified(self, preferred: Trial) -> Uncertified | None:
        """The log of a hit, to hand over in place of a result."""
        for trial in (preferred, *self._evidence.flaky, *self._evidence.leads):
            for number, attempt in trial.logged.items():
                if attempt.outcome == "reproduced":
                    size = trial.size.inputs, trial.ordering_count
                    return Uncertified(number, *size, _own_rate(trial))
        return None


def _own_rate(trial: Trial) -> Rate:
    return Rate(trial.hits - 1, len(trial.attempts) - 1)


def tries_before_batch(trial: Trial) -> int:
    """How many more it takes to know whether it is dependable, if they all hit."""
    if trial.has_batch or DEPENDABLE.rules_out(trial):
        return 0
    return min(DEPENDABLE.tries_to_trust(trial), MOST_TRIES) - trial.tries
