"""Proves that a shortened trace reproduces the bug, by five fresh replays, and reports it.

Those five replays are called its *batch*. A later result may never be larger than an earlier one,
so nothing can be added back once a trace is reported. It is therefore reported only when it
reproduces nearly every time, when it is known that nothing would make it do so, or when the search
has no time left to find out. Its batch need not wait for that: it runs beside the last questions.

A trace that stays unreliable is certified in a form that repeats, if its inputs can be undone.
"""

import math
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

from winnow.minimize.entries import (
    ALONE,
    BATCH_SIZE,
    HITS_TO_CERTIFY,
    Certificate,
    Reported,
    Started,
)
from winnow.minimize.evidence.acceptance import (
    LEAST_RATE,
    LEAST_RATE_OF_A_ROUND,
    PROBABLY,
    REPLAYS_TO_CERTIFY,
)
from winnow.minimize.evidence.rates import rate_of
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.ledger import SearchLedger, Standing
from winnow.minimize.passes.measuring import rounds_to_measure
from winnow.minimize.reporting import MOST_REPLACED, report_of
from winnow.minimize.scheduler import FEW_TRIES, Ask, ReplayScheduler
from winnow.minimize.workbench import FEW_EVENTS_TO_REPEAT, Workbench
from winnow.trace.outcome import Reason

# Every batch is one more chance to pass by luck, so a search may fail only so many.
_MOST_FAILED_BATCHES = 6
# The load of a search's own replays can bring a race about that a user's replay never meets. So on
# one machine, so many replays must hit alone. One miss takes a further hit to make up for it.
# If as many miss, only a batch that runs wholly alone can certify the trace.
LONE_REPLAYS = 2
# A trace gets its batch once it is probably sure, and is reported at this chance of being so.
_SURENESS_TO_REPORT = 0.95
_HITS_BEFORE_A_BATCH = 3
_MOST_MISSES_TO_EARN_A_BATCH = 48


class LoneReplays(NamedTuple):
    """How many more replays of a trace must run alone, by when they run."""

    before: int = 0  # its batch, if skipping idle time makes them much shorter
    within: int = 0  # as the first of its batch
    beside: int = 0  # while its batch sleeps, if that is long enough


class Certifying:
    def __init__(
        self, bench: Workbench, ledger: SearchLedger, lone_replays: int, overlaps: bool
    ) -> None:
        self._lone_replays, self._overlaps = lone_replays, overlaps
        self._bench = bench
        self._ledger = ledger

    def finalist(self, lead: Trial) -> Trial:
        """Returns the form in which the best trace so far is to be certified.

        That is a trace which hardly differs from it, if that has a batch already. It is the same
        trace repeated, if it misses too often and later rounds make up for that.
        """
        acceptance = self._bench.acceptance
        if lead.events > FEW_INPUTS and (short := self._short_and_repeated()):
            return short
        if not acceptance.is_shaky:
            begun = (it for it in acceptance.family if it.has_batch and _hardly_differs(lead, it))
            for each in (*begun, lead):
                is_weak = acceptance.is_unreliable(each) or self.may_need_the_load(each)
                if not is_weak and self.may_have_batch(each):
                    return each
        larger = (each for each in self._bench.evidence.leads if each.size > lead.size)
        forms = [*filter(self.may_have_batch, map(self.repeated, acceptance.family))]
        if forms and not forms[0].repeats:
            # A failed batch bars all forms with fewer orderings, so those have their turn first.
            forms.sort(key=lambda each: each.size)
        # The search stays with a short form that has its batch, unless that should be repeated.
        brief = (each for each in forms if each.events <= max(lead.events, FEW_EVENTS_TO_REPEAT))
        begun = (each for each in brief if each.has_batch and each.repeats >= forms[0].repeats)
        return next(chain(begun, forms, filter(self.may_have_batch, larger)), lead)

    def _short_and_repeated(self) -> Trial | None:
        """The smallest failing trace in the form that repeats, if that would be a good result."""
        acceptance = self._bench.acceptance
        repeated = self.repeated(acceptance.smallest)
        is_frequent = acceptance.rate_of_a_round(repeated) >= 2 * LEAST_RATE_OF_A_ROUND
        is_good = repeated.repeats and repeated.events <= FEW_EVENTS_TO_REPEAT and is_frequent
        return repeated if is_good and self.may_have_batch(repeated) else None

    def repeated(self, trial: Trial) -> Trial:
        """Returns the trace in the form that repeats, or unchanged if that is of no use."""
        if trial.repeats or self._bench.most_rounds(trial.subsequence) == 1:
            return trial
        repeated = self._bench.all_rounds.trial(trial.subsequence)
        is_of_use = repeated.misses <= max(1, trial.later_hits) and not repeated.is_unsound
        # Another violation ends a replay, so further rounds do not make up for that.
        is_of_use &= trial.has_missed_cleanly or not trial.misses or self.may_need_the_load(trial)
        is_of_use &= self._bench.has_had_a_second_round or not self._bench.replays_cut_short
        # If all the rounds of two replays that ran alone have missed, the bug needs the load.
        standings = (it for it in self._ledger.standings.values() if it.subsequence.repeat > 1)
        alone = [each.outcome for standing in standings for each in standing.alone]
        is_of_use &= len(alone) < LONE_REPLAYS or "reproduced" in alone
        return repeated if is_of_use and self.may_have_batch(repeated) else trial

    def improves(self, trial: Trial) -> bool:
        """Whether this shortened trace may be reported in place of the last result.

        It must be strictly simpler, or two of the same size would replace each other for ever.
        """
        if trial.size.seeds or self._has_passed_by_load(trial):
            return False
        if (best := self._ledger.best) is None:
            return True
        reported = self._bench.candidates.size_of(best.subsequence), best.subsequence.repeat > 1
        is_simpler = (trial.size, trial.repeats) < reported and not self._is_weaker(trial, best)
        return is_simpler and self._ledger.may_report(trial.size.inputs, trial.ordering_count)

    def _is_weaker(self, trial: Trial, best: Certificate) -> bool:
        """Whether it misses too often to replace a short result that has not missed. Where starts
        are dear, there are too few replays left to find out what it lacks.
        """
        is_good = best.reproduced == BATCH_SIZE and best.events <= FEW_INPUTS
        if not (is_good and self._bench.effort.are_starts_dear):
            return False
        if trial.repeats:
            return best.subsequence.repeat == 1 or bool(trial.misses)
        return self._bench.acceptance_of(trial).is_unreliable(trial)

    def unreported(self) -> list[Trial]:
        """Returns the traces that have passed their batch, and would improve on the last result."""
        leads = (*self._bench.first_rounds.leads, *self._bench.all_rounds.leads)
        return [each for each in leads if each.verdict == "certified" and self.improves(each)]

    def may_have_batch(self, trial: Trial) -> bool:
        """Whether this shortened trace may be given the five fresh replays that would certify it.

        One that fails only now and then gets them only while its faults reproduce the bug often
        enough to be worth it. That rate is taken over all replays with those faults, including
        earlier tries at a certificate that failed. One that names a seed never gets them.
        """
        evidence, acceptance = self._bench.evidence_of(trial), self._bench.acceptance_of(trial)
        if trial.size.seeds or self._has_passed_by_load(trial):
            return False
        if trial.has_batch:
            replaced = self._standing_of(trial).replaced
            floods = sum(each.attempt.cause is Reason.FLOOD for each in replaced)
            return floods < MOST_REPLACED and trial.verdict != "flaky"
        rate = rate_of(evidence.kin(trial)) if trial.repeats else acceptance.rate_of_a_round(trial)
        is_longer = trial.size.inputs > acceptance.smallest.size.inputs
        if is_longer and not trial.repeats and acceptance.is_left_to_chance(trial):
            # Among many such traces one is always lucky, so all their replays count against each.
            rate = min(rate, rate_of(evidence.kin(trial)), rate_of(evidence.leads))
        is_worth_it = rate >= LEAST_RATE and not acceptance.is_too_rare(trial)
        is_worth_it &= trial.misses < _MOST_MISSES_TO_EARN_A_BATCH or not self._hits_owed(trial)
        failed = self._failed_batches()
        is_more = trial.repeats and self._bench.has_had_a_second_round
        is_a_second_go = any(_adds_nothing_to(it, trial) and is_more <= it.repeats for it in failed)
        is_barred = is_a_second_go or acceptance.is_unfit(trial)
        return len(failed) < _MOST_FAILED_BATCHES and is_worth_it and not is_barred

    def _hits_owed(self, trial: Trial) -> int:
        """How many more hits it takes until 35% of all replays with this trace's inputs have hit.

        The more forms of them were tried, the likelier it is that the best was only lucky. So it
        must make up for the misses of all others, and for their replays that may still miss.
        """
        inputs, hits, tries = trial.subsequence.inputs, 0, 0
        seeds_of = self._bench.candidates.seeds_of
        for each in self._ledger.standings.values():
            if each.subsequence.inputs == inputs and not seeds_of(each.subsequence):
                hits += each.hits
                tries += each.hits + each.misses + (0 if each.hits else len(each.running))
        return max(0, math.ceil((LEAST_RATE * tries - hits) / (1 - LEAST_RATE)))

    def _failed_batches(self) -> list[Trial]:
        """A batch that has missed counts as failed until it has passed. Otherwise the search could
        leave one that goes badly unfinished, and try its luck again.
        """

        def is_failing(standing: Standing) -> bool:
            return standing.batch_hits < min(len(standing.batch), HITS_TO_CERTIFY)

        trials = (*self._bench.first_rounds.with_batches, *self._bench.all_rounds.with_batches)
        return [it for it in trials if it.verdict == "flaky" or is_failing(self._standing_of(it))]

    def finish_failing_batches(self, scheduler: ReplayScheduler) -> None:
        """Asks for the rest of each batch that has gone badly, so that it gets its verdict."""
        for each in (*self._bench.first_rounds.with_batches, *self._bench.all_rounds.with_batches):
            if each.misses and len(self._standing_of(each).replaced) < 3 * MOST_REPLACED:
                self.ask_for_batch(each, scheduler)

    def finish_a_first_batch(self, scheduler: ReplayScheduler) -> None:
        """Asks for the lone replays of a batch that the search has left behind, while it has no
        other to fall back on.
        """
        trials = (*self._bench.first_rounds.with_batches, *self._bench.all_rounds.with_batches)
        for each in () if self._ledger.best or self.unreported() else trials:
            standing = self._standing_of(each)
            is_started = standing.has_crowded_batch and not standing.batch_places
            if is_started and not each.verdict and self.owes_lone_replays(standing):
                return self.ask_for_batch(each, scheduler)
        return None

    def owes_a_verdict(self, scheduler: ReplayScheduler) -> bool:
        """Whether the rest of a batch that has had a miss is running, or about to start."""
        asked = [ask.subsequence for ask in scheduler.asks if ask.in_batch]
        return any(
            each.subsequence in asked or any(replay.in_batch for replay in each.running.values())
            for each in self._ledger.standings.values()
            if len(each.batch) > each.batch_hits
        )

    def _standing_of(self, trial: Trial) -> Standing:
        candidate = trial.as_result
        return self._ledger.standings.get(candidate) or Standing(candidate, "")

    def tries_before_batch(self, trial: Trial) -> int:
        """How many more replays this shortened trace needs before it may have its batch.

        They are to show that the batch will probably not be wasted, and the count assumes that they
        all reproduce the bug.
        """
        if trial.has_batch:
            return 0
        acceptance, count = self._bench.acceptance_of(trial), 0
        if trial.repeats and not trial.misses:
            count = _HITS_BEFORE_A_BATCH - 1 - trial.hits
        elif not acceptance.is_unreliable(trial):
            is_in_doubt = acceptance.sureness_of(trial) < PROBABLY
            count = max(_HITS_BEFORE_A_BATCH - trial.hits, FEW_TRIES * is_in_doubt)
        return max(count, int(not self._standing_of(trial).hits), self._hits_owed(trial))

    def tries_before_report(self, trial: Trial) -> int:
        """How many more replays it takes to know that this shortened trace is dependable, beside
        those of a batch that is yet to start. It is 0 if there is nothing better to fall back on.
        """
        acceptance = self._bench.acceptance_of(trial)
        if trial.is_spent or trial.repeats or acceptance.is_unreliable(trial):
            return 0
        is_in_doubt = acceptance.sureness_of(trial) < _SURENESS_TO_REPORT
        lacking = max(REPLAYS_TO_CERTIFY - trial.hits, FEW_TRIES * is_in_doubt)
        return max(0, lacking - self._standing_of(trial).batch_places)

    def ask_for_proof(self, trial: Trial, scheduler: ReplayScheduler, is_hurried: bool) -> None:
        """Asks for the replays that measure a trace, and for its batch as soon as that is due."""
        count, rounds = self.tries_before_batch(trial), trial.as_result.repeat
        if self._standing_of(trial).hits:
            rounds = max(rounds, rounds_to_measure(self._bench, trial))
        # Replays that run alone hold up all others, so those go first.
        is_measured = is_hurried or not (self._lone_replays and self.tries_before_report(trial))
        if not count and (is_measured or trial.has_batch):
            self.ask_for_batch(trial, scheduler)
        if not (is_hurried or count):
            count = self.tries_before_report(trial) + sum(ask.in_batch for ask in scheduler.asks)
        scheduler.want(trial, count, "measurement", rounds)

    def ask_for_batch(self, trial: Trial, scheduler: ReplayScheduler) -> None:
        standing, evidence = self._standing_of(trial), self._bench.evidence_of(trial)
        # Whether it may have one depends on the verdict of a batch that is still running.
        others = (each for each in evidence.running.values() if each.has_batch and not each.verdict)
        must_wait = any(each.subsequence.inputs == trial.subsequence.inputs for each in others)
        if trial.verdict or trial.size.seeds or any(ask.in_batch for ask in scheduler.asks):
            return
        before, within, beside = self.lone_replays(trial)
        if owed := 0 if trial.has_batch else self._hits_owed(trial):
            scheduler.want(trial, owed, "measurement", trial.as_result.repeat)
        elif before or (beside and not standing.batch_places):
            under_way: tuple[Started | Ask, ...] = (*standing.running.values(), *scheduler.asks)
            is_under_way = any(each.kind == ALONE for each in under_way)
            scheduler.add(trial, trial.as_result, int(not is_under_way), ALONE)
        elif not standing.hits:
            scheduler.want(trial, 1, "measurement", trial.as_result.repeat)
        elif trial.has_batch or not must_wait:
            kind = ALONE if within or self.may_need_the_load(trial) else ""
            places = standing.batch_places
            scheduler.add(trial, trial.as_result, places, kind, in_batch=True, keep_log=True)

    def owes_lone_replays(self, standing: Standing) -> int:
        misses = _lone_misses(standing)
        surplus = sum(each.outcome == "reproduced" for each in standing.alone) - misses
        return 0 if misses >= LONE_REPLAYS else max(0, self._lone_replays - surplus)

    def lone_replays(self, trial: Trial) -> LoneReplays:
        standing = self._standing_of(trial)
        count = self.owes_lone_replays(standing)
        cost_s, real_time_s = self._bench.lengths_s(trial)
        if trial.has_batch:
            return LoneReplays(**{"beside" if standing.has_crowded_batch else "within": count})
        # Lone misses waste a batch that has begun, so a trace that has missed does not risk that.
        if self._overlaps and (count + 2) * cost_s < real_time_s and not trial.has_missed_cleanly:
            return LoneReplays(beside=count)
        go_before = trial.repeats or cost_s < real_time_s / 2
        return LoneReplays(before=count) if go_before else LoneReplays(within=count)

    def _has_passed_by_load(self, trial: Trial) -> bool:
        """Whether its batch proves nothing, since it then failed to hit alone."""
        return self.may_need_the_load(trial) and self._standing_of(trial).has_crowded_batch

    def may_need_the_load(self, trial: Trial) -> bool:
        """Whether this trace has missed too often while no other replay ran beside it."""
        return _lone_misses(self._standing_of(trial)) >= LONE_REPLAYS

    def has_begun(self, trial: Trial) -> bool:
        """Whether this trace has its batch, or the replays that run alone before that."""
        standing = self._standing_of(trial)
        is_running_alone = any(each.kind == ALONE for each in standing.running.values())
        return trial.has_batch or bool(standing.alone) or is_running_alone

    def report(self, trial: Trial, near: Sequence[Trial] = (), is_final: bool = False) -> Reported:
        return report_of(self._bench, trial, self._standing_of(trial), near, is_final)

    def first_result(self, lead: Trial) -> Trial | None:
        """Picks a short trace to certify at once, if there is no result yet and the controller is
        so slow to start that the remaining questions will take minutes.

        No trace that has missed will do: a result never grows, so no remedy could be added later.
        Leads come fast, so it stays with one that it has started on.
        """
        bench = self._bench
        if self._ledger.best is not None or not bench.effort.are_starts_dear:
            return None
        short = [it for it in bench.first_rounds.leads if it.events <= FEW_INPUTS and not it.misses]
        measured = (each for each in short if each.tries + each.running >= _HITS_BEFORE_A_BATCH)
        trial = next(chain(filter(self.has_begun, short), measured), lead)
        if trial not in short or bench.evidence.guard.experiment(trial.subsequence):
            return None
        is_sure = self.has_begun(trial) or not bench.acceptance.is_shaky
        return trial if is_sure and self.may_have_batch(trial) else None

    def was_reported_early(self, trial: Trial) -> bool:
        best = self._ledger.best
        return best is not None and best.is_early and best.subsequence == trial.as_result

    def interim(self, lead: Trial, spent_s: float) -> Trial | None:
        """Picks a shortened trace to certify while a long search goes on, or None if none is due.

        Such early results may take a sixth of the search's work. The trace keeps all its recorded
        constraints on the order of events, because a later result may never have more than it.
        """
        best = self._ledger.best
        most_inputs = best.inputs // 3 if best else math.inf
        for each in self._bench.evidence.leads:
            is_of_a_size = max(FEW_INPUTS, lead.size.inputs - 1) < each.size.inputs <= most_inputs
            has_them_all = each.size.has_recorded_orderings and not each.subsequence.overlaps
            if not (is_of_a_size and has_them_all and self.improves(each)):
                continue
            if each.has_batch and (each.verdict is None or not each.misses):
                return each
            # Leads come fast, so it stays with one that it has started on.
            if each is not lead and each.tries + each.running < _HITS_BEFORE_A_BATCH:
                continue
            is_due = spent_s >= 6 * REPLAYS_TO_CERTIFY * self._bench.lengths_s(each)[1]
            is_sure = not (each.misses or self._bench.evidence.guard.experiment(each.subsequence))
            if is_due and is_sure and not self._bench.acceptance.is_unreliable(each):
                return each
        return None


def _lone_misses(standing: Standing) -> int:
    """One that another violation has ended may never have got to its race, and counts half."""
    missed = [each for each in standing.alone if each.outcome != "reproduced"]
    return sum(1 if each.violation else 2 for each in missed) // 2


def _hardly_differs(simpler: Trial, other: Trial) -> bool:
    """Whether a reader would gain next to nothing from the simpler of two forms of one trace."""
    return (
        simpler.ordering_count >= other.ordering_count
        and 2 * simpler.size.switches > other.size.switches
        and simpler.size.gaps_s >= 0.6 * other.size.gaps_s
        and simpler.size.complexity == other.size.complexity
    )


def _adds_nothing_to(failed: Trial, trial: Trial) -> bool:
    """Whether a trace has nothing that could make it do better than one that has failed its batch.

    Such a trace gets no batch. Otherwise the same inputs could have another go at passing by luck,
    with other switches, a simpler fault, or a timing constraint that never makes anything wait.
    """
    old, new = failed.subsequence, trial.subsequence
    return (
        (new.inputs, new.variant) == (old.inputs, old.variant)
        and trial.size.gaps_s <= failed.size.gaps_s
        and trial.size.complexity <= failed.size.complexity
        and set(new.extras) <= set(old.extras)
        and (failed.orderings is None or trial.binding <= failed.orderings)
    )
