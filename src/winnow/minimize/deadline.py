"""Works out how long a certificate takes, and what can be certified in the time that is left."""

import math

from winnow.minimize.certifying import Certifying
from winnow.minimize.entries import BATCH_SIZE
from winnow.minimize.evidence.rates import DEPENDABLE, rate_of
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.workbench import Workbench

# With no time to measure it, a trace with less chance than this to be sure is repeated.
_SURE_ENOUGH = 0.9


class Deadline:
    def __init__(self, bench: Workbench, ledger: SearchLedger, certifying: Certifying) -> None:
        self._bench, self._ledger, self._certifying = bench, ledger, certifying

    def in_a_hurry(self, slots: int, left_s: float = math.inf) -> Trial | None:
        """Picks the shortened trace to certify when the search is running out of time.

        That is the simplest one that mostly reproduces the bug and can be certified in `left_s`
        seconds. If there is no time to measure any, it is the one that has reproduced most often.
        """
        certifying, leads = self._certifying, self._bench.evidence.leads
        has_seen_chance = any(each.misses for each in self._bench.first_rounds.leads)
        forms = (self._safest_form(each) if has_seen_chance else each for each in leads)
        hopeful = [it for it in forms if certifying.improves(it) and certifying.may_have_batch(it)]
        sound = [each for each in hopeful if each.has_batch or rate_of([each]) >= DEPENDABLE.bad]
        for trial in sound:
            if certifying.has_begun(trial) or self.time_to_certify_s(trial, slots) <= left_s:
                return trial
        if self._ledger.best is not None:
            return None
        quick = (it for it in sound or hopeful if self.batch_time_s(it, slots) <= 1.5 * left_s)
        quick = (each for each in quick if self._bench.lengths_s(each)[1] <= left_s)
        return max(quick, key=lambda each: each.hits - each.misses, default=None)

    def _safest_form(self, trial: Trial) -> Trial:
        """Returns the trace repeated, unless it is probably sure or has its batch already."""
        certifying, repeated = self._certifying, self._certifying.repeated(trial)
        is_sure = self._bench.acceptance.sureness_of(trial) >= _SURE_ENOUGH
        is_sure &= not certifying.may_need_the_load(trial)
        has_failed = trial.verdict == "flaky" or (trial.verdict is not None and not is_sure)
        is_plain = (is_sure or trial.has_batch) and not (
            has_failed or certifying.has_begun(repeated)
        )
        return trial if is_plain else repeated

    def time_to_wrap_up_s(self, slots: int) -> float:
        """How many seconds to set aside for proving that the best trace so far reproduces the bug.

        It allows for a batch to fail once, unless the trace can be made safe by repeating it.
        """
        if not self._bench.lead.hits:
            return 0.0
        trial = self.in_a_hurry(slots) or self._bench.lead
        may_fail = self._bench.most_rounds(trial.subsequence) == 1
        second_batch_s = self.batch_time_s(trial, slots) if may_fail else 0.0
        return 1.2 * self.time_to_certify_s(trial, slots) + second_batch_s

    def time_to_certify_s(self, trial: Trial, slots: int) -> float:
        """Estimates the seconds for the replays that come before a batch, and for the batch."""
        turns = math.ceil(self._certifying.tries_before_batch(trial) / slots)
        return turns * self._bench.lengths_s(trial)[0] + self.batch_time_s(trial, slots)

    def batch_time_s(self, trial: Trial, slots: int) -> float:
        """Estimates how many seconds the five replays that certify a shortened trace will take.

        The replays that are already running must end first, and then some may have to run alone.
        The rest overlap even on one core, since in real time they mostly sleep (`sleepers.py`).
        """
        cost_s, real_time_s = self._bench.lengths_s(trial)
        before, within = self._certifying.lone_replays(trial)
        later_turns = math.ceil((BATCH_SIZE - within) / slots) - 1
        overlapping_s = later_turns * min(real_time_s, 3 * cost_s)
        return (1 + before) * cost_s + (1 + within) * real_time_s + overlapping_s

    def ample_batch_time_s(self, trial: Trial, slots: int) -> float:
        """The same with a margin, which is half of the time that is not spent asleep. A sleep takes
        no longer than it was thought to.
        """
        cost_s, real_time_s = self._bench.lengths_s(trial)
        asleep_s = (1 + self._certifying.lone_replays(trial)[1]) * (real_time_s - cost_s)
        return 1.5 * self.batch_time_s(trial, slots) - asleep_s / 2
