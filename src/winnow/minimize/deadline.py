"""Works out how long a certificate takes, and what can be certified in the time that is left."""

import math
from statistics import fmean, linear_regression

from winnow.minimize.certifying import Certifying
from winnow.minimize.entries import BATCH_SIZE, HITS_TO_CERTIFY
from winnow.minimize.evidence.rates import DEPENDABLE, rate_of
from winnow.minimize.evidence.repeating import rounds_to_hit
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.workbench import Workbench

# With no time to measure it, a trace with less chance than this to be sure is repeated.
_SURE_ENOUGH = 0.9
_HARDLY_SLOWER = 1.4
_TOO_FEW_TO_LEND = 2  # slots


class Deadline:
    def __init__(
        self, bench: Workbench, ledger: SearchLedger, certifying: Certifying, overlaps: bool
    ) -> None:
        self._overlaps = overlaps
        self._bench, self._ledger, self._certifying = bench, ledger, certifying

    def in_a_hurry(self, slots: int, left_s: float = math.inf) -> Trial | None:
        """Picks the shortened trace to certify when the search is running out of time.

        That is the simplest one that mostly reproduces the bug, and whose batch can end within
        `left_s` seconds. A trace that is hardly quicker does not take a simpler one's place, since
        such estimates rest on one or two replays.
        """
        certifying, lead = self._certifying, self._bench.lead
        # Those that are simpler than the lead were passed over because they miss too often.
        leads = sorted(self._bench.evidence.leads, key=lambda each: each.size < lead.size)
        has_seen_chance = any(each.has_missed_cleanly for each in self._bench.first_rounds.leads)
        forms = (self._safest_form(each) if has_seen_chance else each for each in leads)
        hopeful = [it for it in forms if certifying.improves(it) and certifying.may_have_batch(it)]
        sound = [each for each in hopeful if each.has_batch or rate_of([each]) >= DEPENDABLE.bad]
        times_s = {each: self.batch_time_s(each, slots) for each in sound or hopeful}
        if self._ledger.best is None and times_s:
            # A batch that may end too late is still better than none.
            possible = [each for each in times_s if self._bench.lengths_s(each)[1] <= left_s]
            quickest_s = min(map(times_s.__getitem__, possible), default=math.inf)
            if quickest_s <= 2 * left_s:
                sound, left_s = sound or possible, max(left_s, _HARDLY_SLOWER * quickest_s)
        fitting = (each for each in sound if certifying.has_begun(each) or times_s[each] <= left_s)
        return next(fitting, None)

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

        It allows for a batch to fail once, unless the trace can be made safe by repeating it. Where
        starts are dear, that would leave no time to shrink it, so there is only room for one.
        """
        if not self._bench.lead.hits:
            return 0.0
        trial = self.in_a_hurry(slots) or self._bench.lead
        if self._bench.effort.are_starts_dear:
            return self.ample_batch_time_s(trial, slots)
        may_fail = self._bench.most_rounds(trial.subsequence) == 1
        second_batch_s = self.batch_time_s(trial, slots) if may_fail else 0.0
        return 1.2 * self.time_to_certify_s(trial, slots) + second_batch_s

    def time_to_certify_s(self, trial: Trial, slots: int) -> float:
        """Estimates the seconds for the replays that come before a batch, and for the batch."""
        turns = math.ceil(self._certifying.tries_before_batch(trial) / slots)
        return turns * self._bench.lengths_s(trial)[0] + self.batch_time_s(trial, slots)

    def batch_time_s(self, trial: Trial, slots: int) -> float:
        """Estimates how many seconds the five replays that certify a shortened trace will take.

        If some must first run alone, the replays that are already running must end before those.
        The rest may overlap even on one core, as in real time they mostly sleep (`sleepers.py`).
        With a few more cores, the next starts as soon as one is idle (`cores.py`).
        """
        cost_s, real_time_s = self._bench.lengths_s(trial)
        before, within, _ = self._certifying.lone_replays(trial)
        later_turns = math.ceil((BATCH_SIZE - within) / slots) - 1
        awake_s = min(max(real_time_s - self._bench.outline.grace_s, cost_s), 3 * cost_s)
        awake_s = awake_s if slots <= _TOO_FEW_TO_LEND else cost_s
        overlapping_s = later_turns * min(real_time_s, awake_s if self._overlaps else math.inf)
        lone_s = before * cost_s + within * real_time_s
        usual_s = lone_s + cost_s * bool(lone_s) + real_time_s + overlapping_s
        # Only a trace that has hit as it stands, with all of its rounds, may have a batch.
        standing = self._ledger.standings.get(trial.as_result)
        usual_s += cost_s * (trial.repeats and not (before or (standing and standing.hits)))
        return usual_s + self._lag_of_the_slowest_s(trial)

    def _lag_of_the_slowest_s(self, trial: Trial) -> float:
        """A replay that repeats goes on until it hits. So the slowest of a batch takes this much
        longer than the hits so far did on average. Where starts are dear, it counts only on those
        that the batch needs to pass, since the others can be cut short.
        """
        if not trial.repeats:
            return 0.0
        rate = self._bench.acceptance.rate_of_a_round(trial)
        most_rounds = rounds_to_hit(rate) / (2 if self._bench.effort.are_starts_dear else 1)
        most_rounds = min(most_rounds, trial.rounds)
        rounds = [each.rounds for each in trial.attempts if each.outcome == "reproduced"] or [1]
        return max(0.0, most_rounds - fmean(rounds)) * self._round_s(trial)

    def _round_s(self, trial: Trial) -> float:
        """How much longer a further round of these inputs has made a replay, in real time."""
        bench, grace_s = self._bench, self._bench.outline.grace_s
        lengths = [
            (each.rounds, each.seconds + each.skipped_s - grace_s * bool(each.violation))
            for kin in bench.all_rounds.kin(trial)
            for each in kin.attempts
        ]
        if len({rounds for rounds, _ in lengths}) > 1:
            return max(0.0, linear_regression(*zip(*lengths, strict=True)).slope)
        if lengths and (rounds := lengths[0][0]) > 1:
            return max(0.0, lengths[0][1] - bench.outline.startup_s) / rounds
        return trial.size.gaps_s + bench.pacing.input_cost_s * trial.size.inputs

    def to_cut_short(self, left_s: float) -> list[int]:
        """Returns the running replays that must begin no further round, since a batch that has
        already passed would otherwise lack their logs when the time is up. They count as misses.
        """
        grace_s = self._bench.outline.grace_s
        return [
            number
            for number, trial in self._bench.all_rounds.running.items()
            if self._ledger.running[number].batch_hits >= HITS_TO_CERTIFY
            if left_s <= 1.2 * grace_s + 3 * self._round_s(trial) + 2
        ]

    def ample_batch_time_s(self, trial: Trial, slots: int) -> float:
        """The same with a margin, which is half of the time that is not spent asleep. A sleep takes
        no longer than it was thought to.
        """
        cost_s, real_time_s = self._bench.lengths_s(trial)
        within = self._certifying.lone_replays(trial).within
        turns = within + (1 if self._overlaps else math.ceil((BATCH_SIZE - within) / slots))
        asleep_s = turns * (real_time_s - cost_s)
        return 1.5 * self.batch_time_s(trial, slots) - asleep_s / 2
