"""Gives a candidate its one batch, once its rate has been measured, and reports it if it passes.

A result never grows. So a candidate is reported only when it is dependable, or when it is known
that nothing would make it so.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from winnow.minimize.entries import (
    BATCH_SIZE,
    Certificate,
    Original,
    Rate,
    Reported,
    Uncertified,
    has_missed_by_chance,
)
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.leads import may_have_batch
from winnow.minimize.evidence.rates import DEPENDABLE, is_beyond_luck
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.passes.workbench import Workbench

_MOST_FAILED_BATCHES = 4
_MOST_REPLACED = 15
# What a lead costs from its first hit to its certificate, if it never misses.
REPLAYS_TO_CERTIFY = 8 + BATCH_SIZE
# Results along the way may take about one part in so many of the work.
_WORK_FOR_EACH_INTERIM = 6
_ORDERINGS_TO_SPARE = 8
# With a lead this small, a result along the way would come hardly sooner than the last.
_NEAR_THE_END = 10
_MOST_PASSING_RUNS = 3
_TRIES_FOR_A_LOG = 8


class Certifying:
    def __init__(self, bench: Workbench, ledger: SearchLedger, original: Original) -> None:
        self._bench = bench
        self._ledger = ledger
        self._original = original

    def improves(self, trial: Trial) -> bool:
        best = self._ledger.best
        if best is None:
            return True
        is_smaller = trial.subsequence != best.subsequence
        return is_smaller and self._ledger.may_report(trial.size.inputs, trial.ordering_count)

    def ask_for_batch(self, trial: Trial, agenda: Agenda) -> bool:
        """False if it has its verdict, or can get none."""
        standing, evidence = self._ledger.standings[trial.subsequence], self._bench.evidence
        if trial.verdict is not None:
            return False
        # Whether it may have one depends on the verdict of a batch that is still running.
        running = (each for each in evidence.running.values() if each.inputs == trial.inputs)
        if not trial.has_batch and any(each.has_batch for each in running):
            return True
        may_start = len(evidence.flaky) < _MOST_FAILED_BATCHES and may_have_batch(trial, evidence)
        if not (trial.has_batch or may_start):
            return False
        if sum(not each.attempt.was_starved for each in standing.replaced) >= _MOST_REPLACED:
            return False
        agenda.want_batch(trial, standing.batch_places)
        return True

    def ask_for_passing_runs(self, near: Sequence[Trial], agenda: Agenda) -> bool:
        """Logs of the result less one part, so that a reader can see what should have happened."""
        is_open = [agenda.want_logs(each, 1) for each in near[:_MOST_PASSING_RUNS]]
        return any(is_open)

    def report(
        self, trial: Trial, near: Sequence[Trial] = (), was_steadied: bool = True
    ) -> Reported | None:
        """Only if every remedy has been tried may a low rate be put down to the controller."""
        if trial.verdict != "certified" or not self.improves(trial):
            return None
        standing = self._ledger.standings[trial.subsequence]
        # What is certified is the luckiest of its kin, so its own rate may flatter it.
        pooled = _rate_of(self._near_kin(trial))
        is_shaky = DEPENDABLE.blame(pooled.hits, pooled.replays - pooled.hits) > 0
        is_random = not DEPENDABLE.trusts(trial) or (is_shaky and not is_beyond_luck(trial))
        is_random &= has_missed_by_chance(trial.attempts)
        certificate = Certificate(
            subsequence=trial.subsequence,
            orderings=trial.ordering_count,
            attempts=tuple(standing.batch),
            replaced=tuple(standing.replaced),
            original=self._original,
            rate=pooled if is_random else _rate_of([trial]),
            is_random=is_random and was_steadied,
            passing=tuple(each.logged_pass for each in near if each.logged_pass is not None),
            doubt=self._bench.evidence.guard.doubt(trial.subsequence),
        )
        return Reported(certificate)

    def _near_kin(self, trial: Trial) -> list[Trial]:
        """It, and those with the same faults and switches that enforce all that it does."""
        evidence = self._bench.evidence
        return [
            each
            for each in (*evidence.leads, *evidence.narrowed_trials)
            if each.hits and each.faults == trial.faults
            if each.size.switches == trial.size.switches and each.size.gaps_s >= trial.size.gaps_s
            if each.orderings is None or each.orderings >= trial.binding
        ]

    def interim(self, lead: Trial, spent_s: float) -> Trial | None:
        """A lead to certify along the way, if the search has spent so long since its last batch.

        It has inputs and orderings to spare, and so leaves room for what the lead may yet need.
        """
        least = min(2 * lead.size.inputs + 2, FEW_INPUTS)
        best = self._ledger.best
        large = [each for each in self._bench.evidence.leads if each.size.inputs >= least]
        large = [each for each in large if not DEPENDABLE.rules_out(each) and self.improves(each)]
        if begun := next((each for each in large if each.has_batch), None):
            return begun
        large = [each for each in large if best is None or 3 * each.size.inputs <= best.inputs]
        if not large or lead.size.inputs <= _NEAR_THE_END:
            return None
        # Leads come fast, so stay with one that has been started on.
        begun = next((each for each in large if each.tries + each.running > 3), None)
        trial = self._with_orderings(begun or large[0])
        is_due = spent_s >= _WORK_FOR_EACH_INTERIM * REPLAYS_TO_CERTIFY * self._bench.cost_s(trial)
        has_room = trial.ordering_count >= _ORDERINGS_TO_SPARE or not trial.hits
        return trial if is_due and has_room and not DEPENDABLE.rules_out(trial) else None

    def _with_orderings(self, lead: Trial) -> Trial:
        if lead.size.is_ordered:
            return lead
        return self._bench.trial(replace(lead.subsequence, orderings=None), lead.inputs)

    def ask_for_a_log(self, trial: Trial, agenda: Agenda) -> bool:
        """Of a hit, to hand over in place of a result."""
        return self.uncertified(trial) is None and agenda.want_logs(trial, _TRIES_FOR_A_LOG)

    def uncertified(self, preferred: Trial) -> Uncertified | None:
        for trial in (preferred, *self._bench.evidence.flaky, *self._bench.evidence.leads):
            if trial.logged_hit is not None:
                size = trial.size.inputs, trial.ordering_count
                return Uncertified(trial.logged_hit, *size, _rate_of([trial]))
        return None


def _rate_of(trials: list[Trial]) -> Rate:
    """Without the first hit of each, which is why it was picked."""
    hits = sum(each.hits - 1 for each in trials)
    return Rate(hits, hits + sum(each.missed for each in trials))
