"""Gives a candidate its one batch, once its rate has been measured, and reports it if it passes.

A result never grows. So a candidate is reported only when it is dependable, or when it is known
that nothing would make it so.
"""

from collections.abc import Sequence

from winnow.minimize.entries import BATCH_SIZE, Certificate, Original, Rate, Reported, Uncertified
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.leads import may_have_batch
from winnow.minimize.evidence.rates import DEPENDABLE, is_beyond_luck, measured_rate
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.ledger import Ledger
from winnow.minimize.passes.workbench import Workbench

# Every further batch is one more go at passing by luck. One at 30% passes one time in six.
_LEAST_RATE_FOR_A_BATCH, _LEAST_RATE_FOR_ANOTHER = 0.3, 0.5
_MOST_FAILED_BATCHES = 4
_MOST_REPLACED = 15
# What a lead costs from its first hit to its certificate, if it never misses.
REPLAYS_TO_CERTIFY = 8 + BATCH_SIZE
# Results along the way may take about one part in so many of the work.
_WORK_FOR_EACH_INTERIM = 6
_MOST_PASSING_RUNS = 3
_TRIES_FOR_A_LOG = 8


class Certifying:
    def __init__(self, bench: Workbench, ledger: Ledger, original: Original) -> None:
        self._bench = bench
        self._ledger = ledger
        self._original = original

    def improves(self, trial: Trial) -> bool:
        best = self._ledger.best
        if best is None:
            return True
        is_smaller = trial.subsequence != best.subsequence
        return is_smaller and self._ledger.may_report(trial.size.inputs, trial.ordering_count)

    def has_batch(self, trial: Trial) -> bool:
        standing = self._ledger.standings.get(trial.subsequence)
        return standing is not None and standing.batch_places < BATCH_SIZE

    def ask_for_batch(self, trial: Trial, agenda: Agenda) -> bool:
        """False if it has its verdict, or can get none."""
        standing, evidence = self._ledger.standings[trial.subsequence], self._bench.evidence
        if trial.verdict is not None:
            return False
        if not self.has_batch(trial):
            least = _LEAST_RATE_FOR_ANOTHER if evidence.flaky else _LEAST_RATE_FOR_A_BATCH
            if len(evidence.flaky) >= _MOST_FAILED_BATCHES or measured_rate([trial]) < least:
                return False
            if not may_have_batch(trial, evidence):
                return False
        if sum(not each.attempt.was_starved for each in standing.replaced) >= _MOST_REPLACED:
            return False
        agenda.want_batch(trial, standing.batch_places)
        return True

    def ask_for_passing_runs(self, near: Sequence[Trial], agenda: Agenda) -> bool:
        """Logs of the result less one part, so that a reader can see what should have happened."""
        is_open = [agenda.want_logs(each, 1) for each in near[:_MOST_PASSING_RUNS]]
        return any(is_open)

    def report(self, trial: Trial, near: Sequence[Trial] = ()) -> Reported | None:
        if trial.verdict != "certified" or not self.improves(trial):
            return None
        standing = self._ledger.standings[trial.subsequence]
        # What is certified is the luckiest of its kin, so its own rate may flatter it.
        pooled = _rate_of(self._near_kin(trial))
        is_shaky = DEPENDABLE.blame(pooled.hits, pooled.replays - pooled.hits) > 0
        is_random = not DEPENDABLE.trusts(trial) or (is_shaky and not is_beyond_luck(trial))
        certificate = Certificate(
            subsequence=trial.subsequence,
            orderings=trial.ordering_count,
            attempts=tuple(standing.batch),
            replaced=tuple(standing.replaced),
            original=self._original,
            rate=pooled if is_random else _rate_of([trial]),
            is_random=is_random,
            passing=tuple(each.logged_pass for each in near if each.logged_pass is not None),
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

        It is well above the lead in inputs, and so leaves room for whatever that may yet need.
        """
        least = min(2 * lead.size.inputs + 2, FEW_INPUTS)
        best = self._ledger.best
        leads = [
            each
            for each in self._bench.evidence.leads
            if each.size.inputs >= least and not DEPENDABLE.rules_out(each) and self.improves(each)
        ]
        if begun := next(filter(self.has_batch, leads), None):
            return begun
        leads = [each for each in leads if best is None or 3 * each.size.inputs <= best.inputs]
        # Leads come fast, so stay with one that has been started on.
        chosen = next((each for each in leads if each.tries + each.running > 3), None)
        for each in [chosen] if chosen else leads[:1]:
            cost_s = REPLAYS_TO_CERTIFY * self._bench.cost_s(each)
            return each if spent_s >= _WORK_FOR_EACH_INTERIM * cost_s else None
        return None

    def ask_for_a_log(self, trial: Trial, agenda: Agenda) -> bool:
        """Of a hit, to hand over in place of a result."""
        return self.uncertified(trial) is None and agenda.want_logs(trial, _TRIES_FOR_A_LOG)

    def uncertified(self, preferred: Trial) -> Uncertified | None:
        for trial in (preferred, *self._bench.evidence.flaky, *self._bench.evidence.leads):
            if trial.logged_hit is not None:
                size = trial.size.inputs, trial.ordering_count
                return Uncertified(
                    trial.logged_hit, *size, _rate_of([trial]), trial.subsequence.inputs
                )
        return None


def _rate_of(trials: list[Trial]) -> Rate:
    """Without the first hit of each, which is why it was picked."""
    hits = sum(each.hits - 1 for each in trials)
    return Rate(hits, hits + sum(each.missed for each in trials))
