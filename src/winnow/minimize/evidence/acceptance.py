"""The one rule that accepts a candidate, and so decides which one the search builds on.

The lead is the simplest candidate that shows the same bug at no worse a rate than any other.

    inputs   hits
      26     16 of 16   the champion: it has proved the best rate
       4     5 of 5     the lead
       3     6 of 16    outdone by the champion: the fourth input makes the difference

Had the 26 inputs hit in 10 of 16, nothing would be outdone, and the three would be the lead.

As a rule, one hit is enough to accept a candidate, since a bug does not come at all without an
input that it needs. That changes once some candidate has been outdone. It also changes for fewer
orderings once the same faults have both hit and missed, since a race can be won by luck. A
candidate must then hit until it can be told from a weaker one.
"""

import math

from winnow.minimize.entries import BATCH_SIZE
from winnow.minimize.evidence.rates import (
    DECIDED,
    DEPENDABLE,
    Standard,
    advantage,
    counts_of,
    measured,
    rate_of,
)
from winnow.minimize.evidence.trials import MOST_TRIES, Evidence, Trial

# A candidate is replayed this often before its rate is compared with another's, or is stated.
TRIES_TO_MEASURE = 16
# What a lead costs from its first hit to its certificate, if it never misses.
REPLAYS_TO_CERTIFY = 8 + BATCH_SIZE
# In standard errors. The champion is the luckiest of many, so it takes much to believe it.
SEEMS_BETTER, _CLEARLY_BETTER = 2.0, 3.0
# What is left of the rate without a needed input. It is not 0: a trace may hold two causes.
_SHARE_WITHOUT_AN_INPUT = 0.02
_SHARE_WITHOUT_AN_ORDERING = 0.5
# A cut must miss as often as if the rate were this much lower: a needless input stays for good.
_MARGIN = 0.1
# More than these say less of a bug than an input that does their work.
MANY_ORDERINGS = 24
# Below this rate, nothing gets a batch. A candidate at 30% would pass one time in six by luck.
LEAST_RATE = 0.35


class Acceptance:
    """Made afresh from the evidence whenever that has changed."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        leads = evidence.leads
        measured_leads = (each for each in leads if each.tries >= REPLAYS_TO_CERTIFY)
        champion = self.champion = max(measured_leads, key=_proven, default=None)
        self._outdone = [each for each in leads if self._is_outdone(each, champion)]
        if champion and self._outdone:
            self.rate = rate_of([champion])
            self._weak_rate = min(rate_of(self._outdone), DEPENDABLE.bad * self.rate)
        else:
            self.rate = rate_of(each for each in leads if not self._is_left_to_chance(each))
        listed = (each for each in leads if not each.size.has_recorded_orderings)
        self._dependable = [each for each in listed if DEPENDABLE.is_proved_by(each)]
        accepted = (each for each in leads if self._accepts(each))
        self.lead = next(accepted, None) or max(leads, key=_proven, default=None)

    @property
    def has_outdone_any(self) -> bool:
        return bool(self._outdone)

    @property
    def is_hopeless(self) -> bool:
        """All that has hit has been replayed often, and comes back far too seldom for a batch."""
        _, tries = counts_of(self._evidence.leads)
        return tries >= 2 * MOST_TRIES and self.rate + 1 / math.sqrt(tries) < LEAST_RATE

    def is_misleading(self, trial: Trial) -> bool:
        """Whether it hit on the way down to a lead that is now outdone, and proved nothing.

        There are dozens of those. Their hits would clear the very input that they all lack.
        """
        if not (self._outdone and trial.hits) or trial.rank >= self._outdone[0].rank:
            return False
        return not (trial in self._outdone or self.standard_for(trial).trusts(trial))

    def standard_for(self, trial: Trial) -> Standard:
        """What it must show to be accepted in the place of a less simple lead."""
        standard = self.standard_for_inputs(trial.size.inputs)
        if self._is_left_to_chance(trial):
            return Standard(self.rate, max(standard.bad, _SHARE_WITHOUT_AN_ORDERING * self.rate))
        return standard

    def standard_for_inputs(self, count: int) -> Standard:
        if self._outdone and self._outdone[0].size.inputs <= count:
            # Dozens of cuts will be tried, and all work on one that was only lucky is lost.
            return Standard(self.rate, self._weak_rate, proof=2 * DECIDED)
        rate = max(self.rate - _MARGIN, LEAST_RATE)
        return Standard(rate, _SHARE_WITHOUT_AN_INPUT * rate)

    def is_barred(self, trial: Trial) -> bool:
        """Whether another is better, or it is only a new name for one that failed its batch.

        Otherwise a candidate could be given another go at passing by luck, with other switches, a
        rewritten input, or an ordering that never makes anything wait.
        """
        if trial.is_unsound or trial in self._outdone or self._is_swamped(trial):
            return True
        return trial.verdict != "certified" and any(
            failed.inputs == trial.inputs
            and trial.subsequence.seeds in ((), failed.subsequence.seeds)
            and trial.size.gaps_s <= failed.size.gaps_s
            and not _enforces_more(trial, failed)
            for failed in self._evidence.flaky
        )

    def _accepts(self, trial: Trial) -> bool:
        standard = self.standard_for(trial)
        # Misses after the first hit are the business of the comparison with the champion.
        is_one_hit_enough = self.standard_for_inputs(trial.size.inputs).proof == DECIDED
        if self._is_left_to_chance(trial):
            is_one_hit_enough &= not any(it.hits and it.misses for it in self._evidence.kin(trial))
        is_proved = is_one_hit_enough or trial.has_batch or standard.trusts(trial)
        return not self.is_barred(trial) and is_proved

    def _is_outdone(self, trial: Trial, champion: Trial | None) -> bool:
        if champion is None or champion is trial or not DEPENDABLE.rules_out(trial):
            return False
        is_dependable = champion.tries >= TRIES_TO_MEASURE and DEPENDABLE.is_proved_by(champion)
        if is_dependable and trial.faults == champion.faults:
            return True  # a dependable result is worth a few more orderings
        # Among many with the same faults, one is apt to be unlucky. So all of them must do worse.
        kin = (each for each in self._evidence.kin(trial) if each is not champion)
        is_worse = advantage(champion, [trial]) >= SEEMS_BETTER
        return is_worse and advantage(champion, kin) >= _CLEARLY_BETTER

    def _is_swamped(self, trial: Trial) -> bool:
        """Whether a dependable candidate with more inputs does without its many orderings."""
        return trial.ordering_count > MANY_ORDERINGS and any(
            each.size.inputs > trial.size.inputs
            and each.size.inputs + each.ordering_count < trial.size.inputs + MANY_ORDERINGS
            for each in self._dependable
        )

    def _is_left_to_chance(self, trial: Trial) -> bool:
        """Whether it has fewer orderings or seeds than an earlier one that hit with its faults.

        One that had fewer still and got as far as a batch has shown that they do not matter.
        """
        kin = [each for each in self._evidence.kin(trial) if each.hits and each.rank < trial.rank]
        if any(each.has_batch and each.size < trial.size for each in kin):
            return False
        return any(trial.size.leaves_more_to_chance(each.size) for each in kin)


def _proven(trial: Trial) -> float:
    rate, error = measured([trial])
    return rate - _CLEARLY_BETTER * error


def _enforces_more(trial: Trial, failed: Trial) -> bool:
    if failed.orderings is None:
        return False
    candidate = trial.subsequence
    if not trial.hits and candidate.orderings is None:
        return True  # only a hit can tell
    enforced = trial.binding if trial.hits else {*(candidate.orderings or ()), *candidate.added}
    return not enforced <= failed.orderings
