"""Proves that a shortened trace reproduces the bug, by five fresh replays, and reports it.

Those five replays are called its *batch*. A later result may never be larger than an earlier one,
so nothing can be added back once a trace is reported. It is therefore reported only when it
reproduces nearly every time, when it is known that nothing would make it do so, or when the search
has no time left to find out.
"""

import math
from collections.abc import Iterable, Sequence
from statistics import fmean

from msgspec.structs import replace

from winnow.minimize.entries import BATCH_SIZE, Certificate, Rate, Reported, has_missed_by_chance
from winnow.minimize.evidence.acceptance import LEAST_RATE, REPLAYS_TO_CERTIFY
from winnow.minimize.evidence.rates import DEPENDABLE, counts_of, rate_of
from winnow.minimize.evidence.trials import FEW_INPUTS, MOST_TRIES, Trial
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.passes.orderings import keeping, orderings_of
from winnow.minimize.scheduler import ReplayScheduler
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import Reason

# Every batch is one more chance to pass by luck, so a search may fail only so many.
_MOST_FAILED_BATCHES = 6
# A certificate lists so many of its batch's inconclusive replays, and a batch is given up once so
# many have flooded.
_MOST_REPLACED = 15
# On one machine, so many replays of a batch run with no other beside them.
LONE_REPLAYS = 2


class Certifying:
    def __init__(self, bench: Workbench, ledger: SearchLedger, lone_replays: int) -> None:
        self._lone_replays = lone_replays
        self._bench = bench
        self._evidence = bench.evidence
        self._ledger = ledger

    def improves(self, trial: Trial) -> bool:
        """Whether this shortened trace may be reported in place of the last result.

        It must be strictly simpler, or two of the same size would replace each other for ever.
        """
        best = self._ledger.best
        is_simpler = best is None or trial.size < self._evidence.trial(best.subsequence).size
        return is_simpler and self._ledger.may_report(trial.size.inputs, trial.ordering_count)

    def may_have_batch(self, trial: Trial) -> bool:
        """Whether this shortened trace may be given the five fresh replays that would certify it.

        One that fails only now and then gets them only while its faults reproduce the bug often
        enough to be worth it. That rate is taken over all replays with those faults, including
        earlier tries at a certificate that failed.
        """
        standing, acceptance = self._ledger.standings[trial.subsequence], self._bench.acceptance
        if sum(each.attempt.cause is Reason.FLOOD for each in standing.replaced) >= _MOST_REPLACED:
            return False
        if trial.has_batch:
            return trial.verdict != "flaky"
        is_worth_it = DEPENDABLE.trusts(trial) or (
            rate_of(self._evidence.kin(trial)) >= LEAST_RATE and not acceptance.is_hopeless
        )
        has_turn = len(self._evidence.flaky) < _MOST_FAILED_BATCHES
        return has_turn and is_worth_it and not acceptance.is_barred(trial)

    def ask_for_batch(self, trial: Trial, scheduler: ReplayScheduler) -> None:
        # Whether it may have one depends on the verdict of a batch that is still running.
        others = (each for each in self._evidence.running.values() if each.has_batch)
        must_wait = any(each.subsequence.inputs == trial.subsequence.inputs for each in others)
        is_asked = any(ask.in_batch for ask in scheduler.asks)
        if trial.verdict is None and not is_asked and (trial.has_batch or not must_wait):
            places = self._ledger.standings[trial.subsequence].batch_places
            scheduler.add(trial, places, in_batch=True, keep_log=True)

    def near_misses(self, trial: Trial) -> list[Trial]:
        """Returns variants of a minimized trace that each lack one input or one timing constraint.

        They are expected to pass, so their logs show a reader what the controller should have done.
        """
        orderings, candidate = orderings_of(trial), trial.subsequence
        near = [keeping(trial, set(orderings) - {each}) for each in orderings[:2]]
        if candidate.inputs:
            # It keeps the last input, and so shows how the controller should have answered that.
            less = replace(candidate, inputs=candidate.inputs[1:])
            near.append(self._bench.candidates.tidied(less))
        return [self._evidence.trial(each) for each in near]

    def report(self, trial: Trial, near: Sequence[Trial] = (), is_final: bool = False) -> Reported:
        """Makes the log entry that reports a certified trace, with how often it reproduces the bug.

        A low rate is put down to randomness in the controller only if `is_final`, which says that
        the search has tried every way to raise it.
        """
        standing, kin = self._ledger.standings[trial.subsequence], self._near_kin(trial)
        hits, tries = counts_of(kin)
        is_shaky = DEPENDABLE.blame(hits, tries - hits) > 0 or not DEPENDABLE.trusts(trial)
        is_random = is_shaky and has_missed_by_chance(trial.attempts)
        # What is certified of a random bug is the luckiest of several, so its own rate flatters it.
        measured = kin if is_random else [trial]
        passing = ([at for at, it in each.logged.items() if _has_passed(it)] for each in near)
        replaced = sorted(standing.replaced, key=lambda each: each.attempt.is_spoilt)
        certificate = Certificate(
            subsequence=trial.subsequence,
            orderings=trial.ordering_count,
            attempts=tuple(standing.batch),
            replaced=tuple(replaced[:_MOST_REPLACED]),
            more_replaced=len(replaced[_MOST_REPLACED:]),
            original=self._bench.outline.original,
            rate=_rate_on_one_clock(measured, is_skipping=False),
            skipping_rate=_rate_on_one_clock(measured, is_skipping=True),
            is_random=is_random and is_final,
            kinds=tuple(self._bench.candidates.inputs[at].kind for at in trial.subsequence.inputs),
            is_early=not is_final,
            passing=tuple(numbers[0] for numbers in passing if numbers),
            doubt=self._evidence.guard.doubt(trial.subsequence),
        )
        return Reported(certificate)

    def _near_kin(self, trial: Trial) -> list[Trial]:
        """Returns this shortened trace and those so like it that their replays can be pooled with
        its own.

        They have the same faults and as many switches, and enforce at least the same order of
        events. Those that got as far as the five replays of a certificate count too, since they
        were thought to be as good.
        """
        return [
            each
            for each in self._evidence.kin(trial)
            if each.size.switches == trial.size.switches and each.size.gaps_s >= trial.size.gaps_s
            if trial.subsequence.seeds in ((), each.subsequence.seeds)
            if each.has_batch or each.orderings is None or each.orderings >= trial.binding
        ]

    def interim(self, lead: Trial, spent_s: float) -> Trial | None:
        """Picks a shortened trace to certify while a long search goes on, or None if none is due.

        Such early results may take a sixth of the search's work. The trace keeps all its recorded
        constraints on the order of events, because a later result may never have more than it.
        """
        best = self._ledger.best
        most_inputs = best.inputs // 3 if best else math.inf
        for each in self._evidence.leads:
            is_of_a_size = max(FEW_INPUTS, lead.size.inputs - 1) < each.size.inputs <= most_inputs
            if not (is_of_a_size and each.size.has_recorded_orderings and self.improves(each)):
                continue
            if each.has_batch and (each.verdict is None or not each.misses):
                return each
            # Leads come fast, so it stays with one that it has started on.
            is_chosen = each is lead or each.tries + each.running > BATCH_SIZE
            is_due = spent_s >= 6 * REPLAYS_TO_CERTIFY * _lengths_s(each)[1]
            is_sure = not (each.misses or self._evidence.guard.experiment(each.subsequence))
            if is_chosen and is_due and is_sure:
                return each
        return None

    def in_a_hurry(self, slots: int, left_s: float = math.inf) -> Trial | None:
        """Picks the shortened trace to certify when the search is running out of time.

        That is the simplest one that mostly reproduces the bug and can be certified in `left_s`
        seconds. If there is no time to measure any, it is the one that has reproduced most often.
        """
        hopeful = [
            it for it in self._evidence.leads if self.improves(it) and self.may_have_batch(it)
        ]
        sound = [each for each in hopeful if each.has_batch or rate_of([each]) >= DEPENDABLE.bad]
        for trial in sound:
            if trial.has_batch or self.time_to_certify_s(trial, slots) <= left_s:
                return trial
        if self._ledger.best is not None:
            return None
        quick = (
            each for each in sound or hopeful if self.batch_time_s(each, slots) <= 1.5 * left_s
        )
        return max(quick, key=lambda each: each.hits - each.misses, default=None)

    def time_to_certify_s(self, trial: Trial, slots: int) -> float:
        """Estimates the seconds needed to certify a shortened trace, with `slots` replays at a
        time.

        Its rate of reproduction is measured first, and then it gets five fresh replays in real
        time.
        """
        rounds = math.ceil(tries_before_batch(trial) / slots)
        return rounds * _lengths_s(trial)[0] + self.batch_time_s(trial, slots)

    def batch_time_s(self, trial: Trial, slots: int) -> float:
        """Estimates how many seconds the five replays that certify a shortened trace will take.

        The replays that are already running must end first, and then some may have to run alone.
        The rest overlap even on one core, since in real time they mostly sleep (`sleepers.py`).
        """
        cost_s, real_time_s = _lengths_s(trial)
        later_rounds = math.ceil((BATCH_SIZE - self._lone_replays) / slots) - 1
        whole_rounds = self._lone_replays + 1
        return cost_s + whole_rounds * real_time_s + later_rounds * min(real_time_s, 3 * cost_s)

    def ample_batch_time_s(self, trial: Trial, slots: int) -> float:
        """The same with a margin, which is half of the time that is not spent asleep in the replays
        that run alone. A sleep takes no longer than it was thought to.
        """
        cost_s, real_time_s = _lengths_s(trial)
        batch_s = self.batch_time_s(trial, slots)
        return batch_s + (batch_s - self._lone_replays * (real_time_s - cost_s)) / 2


def _has_passed(attempt: Attempt) -> bool:
    return attempt.outcome == "missed" and attempt.violation is None


def _lengths_s(trial: Trial) -> tuple[float, float]:
    """Returns the mean length of this trace's replays that reproduced the bug, as two figures: as
    the search ran them, and as they would take with no idle time skipped.
    """
    hits = [each for each in trial.attempts if each.outcome == "reproduced"]
    return fmean(it.seconds for it in hits), fmean(it.seconds + it.skipped_s for it in hits)


def _rate_on_one_clock(trials: Iterable[Trial], is_skipping: bool) -> Rate:
    later = (it for each in trials if each.hits for it in each.attempts[each.tries_to_first_hit :])
    # A starved replay that misses is thrown away, so one that hits must not count either.
    fair = (each for each in later if not each.was_starved)
    outcomes = [each.outcome for each in fair if bool(each.skipped_s) == is_skipping]
    return Rate(outcomes.count("reproduced"), len(outcomes))


def tries_before_batch(trial: Trial) -> int:
    """How many more replays this shortened trace needs before it may be certified.

    They are to show that it reproduces the bug nearly every time, and the count assumes that they
    all do.
    """
    if trial.has_batch or DEPENDABLE.rules_out(trial):
        return 0
    return min(DEPENDABLE.tries_to_trust(trial), MOST_TRIES) - trial.tries
