"""Decides which of the shortened traces tried so far (the *candidates*) the search builds on.

That one is the *lead*: the simplest candidate that shows the same bug at no worse a rate than any
other. A *hit* is a replay that reproduces the bug.

    inputs   hits
      26     16 of 16   the *champion*: it has proved the best rate
       4     5 of 5     the lead
       3     6 of 16    *outdone* by the champion: the fourth input makes the difference

Had the 26 inputs hit in 10 of 16, nothing would be outdone, and the three would be the lead.

As a rule, one hit is enough to accept a candidate, since a bug does not come at all without an
input that it needs. That changes once some candidate has been outdone. It also changes for one with
fewer constraints on the order of events, once the same faults have both reproduced the bug and
failed to, since a race can be won by luck. A candidate must then hit until it can be told from a
weaker one.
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
# How many replays a candidate takes from its first hit to its certificate, if it never misses.
REPLAYS_TO_CERTIFY = 8 + BATCH_SIZE
# Differences between two rates, in standard errors. The best rate seen is the luckiest of many, so
# it takes much to believe it.
SEEMS_BETTER, _CLEARLY_BETTER = 2.0, 3.0
# What is left of the rate without a needed input. It is not 0: a trace may hold two causes.
_SHARE_WITHOUT_AN_INPUT = 0.02
_SHARE_WITHOUT_AN_ORDERING = 0.5
# A cut must miss as often as if the rate were this much lower: a needless input stays for good.
_MARGIN = 0.1
_NEARLY_DEPENDABLE = 0.85
# More orderings than this tell a reader less than one more input that does their work.
MANY_ORDERINGS = 24
# Below this rate, no certificate is attempted. A candidate at 30% would pass one time in six by
# luck.
LEAST_RATE = 0.35


class Acceptance:
    """Compares all the shortened traces by their replays, and picks the one to build on (`lead`).

    It is made afresh whenever a replay has ended.
    """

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
            # Once one has proved dependable, the misses of earlier candidates are beside the point.
            since = champion.rank if champion and DEPENDABLE.is_proved_by(champion) else 0
            recent = (each for each in leads if each.rank >= since)
            self.rate = rate_of(
                it for it in recent if it is champion or not self._is_left_to_chance(it)
            )
        self._dependable = [each for each in leads if DEPENDABLE.is_proved_by(each)]
        self._bad_faults = {each.faults for each in self._outdone}
        self._bad_faults -= {each.faults for each in self._dependable}
        accepted = (each for each in leads if self._accepts(each))
        self.lead = next(accepted, None) or max(leads, key=_proven, default=None)

    @property
    def has_outdone_any(self) -> bool:
        return bool(self._outdone)

    @property
    def is_hopeless(self) -> bool:
        """Whether the bug comes back so seldom, in every shortened trace that has shown it at all,
        that none could be certified.
        """
        _, tries = counts_of(self._evidence.leads)
        return tries >= MOST_TRIES and self.rate + 1 / math.sqrt(tries) < LEAST_RATE

    def is_misleading(self, trial: Trial) -> bool:
        """Whether this shortened trace reproduced the bug only by luck, on the search's way to a
        smaller one that proved too unreliable.

        There are dozens of such traces, and their successes would suggest that the very input which
        they all lack is needless.
        """
        if not (self._outdone and trial.hits) or trial.rank >= self._outdone[0].rank:
            return False
        return not (trial in self._outdone or self.standard_for(trial).trusts(trial))

    def standard_for(self, trial: Trial) -> Standard:
        """Returns the statistical test that this shortened trace must pass before the search builds
        on it, in place of a larger one.
        """
        standard = self._standard_for_its_inputs(trial)
        if self._is_left_to_chance(trial):
            # A dependable bug must stay so. In a shaky one, only a large loss can be told apart.
            test = DEPENDABLE if self.rate > _NEARLY_DEPENDABLE else self.without_an_ordering
            return Standard(self.rate, max(standard.bad, test.bad))
        return standard

    @property
    def without_an_ordering(self) -> Standard:
        """A test that tells a trace with all the timing constraints that the bug needs from one
        that lacks one of them, by how often each is expected to reproduce the bug.
        """
        return Standard(self.rate, _SHARE_WITHOUT_AN_ORDERING * self.rate)

    def standard_for_inputs(self, count: int) -> Standard:
        """Returns the statistical test that a trace with `count` inputs must pass to be accepted.

        It is strict once a trace with no more inputs has proved less reliable than a larger one.
        """
        if self._outdone and self._outdone[0].size.inputs <= count:
            # Dozens of cuts will be tried, and all work on one that was only lucky is lost.
            return Standard(self.rate, self._weak_rate, proof=2 * DECIDED)
        rate = max(self.rate - _MARGIN, LEAST_RATE)
        return Standard(rate, _SHARE_WITHOUT_AN_INPUT * rate)

    def _standard_for_its_inputs(self, trial: Trial) -> Standard:
        return self.standard_for_inputs(-1 if self._has_proved_inputs(trial) else trial.size.inputs)

    def _has_proved_inputs(self, trial: Trial) -> bool:
        """Whether a trace with the very same inputs reproduces the bug nearly every time, which
        shows that this one lacks no input that the bug needs.
        """
        return any(each.subsequence.inputs == trial.subsequence.inputs for each in self._dependable)

    def is_barred(self, trial: Trial) -> bool:
        """Whether the search must not build on this shortened trace: another is better, or it
        hardly differs from one that has failed the five replays of a certificate.

        Without the second rule, a trace could be given another go at passing by luck, with other
        switches, a rewritten input, or a timing constraint that never makes anything wait.
        """
        if trial.is_unsound or trial in self._outdone or self._is_swamped(trial):
            return True
        if trial.faults in self._bad_faults and self._has_proved_inputs(trial):
            return True  # a rewrite has done worse than the dependable faults that it would replace
        return trial.verdict != "certified" and any(
            failed.subsequence.inputs == trial.subsequence.inputs
            and trial.subsequence.seeds in ((), failed.subsequence.seeds)
            and trial.size.gaps_s <= failed.size.gaps_s
            and not _enforces_more(trial, failed)
            for failed in self._evidence.flaky
        )

    def _accepts(self, trial: Trial) -> bool:
        standard = self.standard_for(trial)
        # Misses after the first hit count only in the comparison with the best rate.
        is_one_hit_enough = self._standard_for_its_inputs(trial).proof == DECIDED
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
        kin = [each for each in self._evidence.kin(trial) if each is not champion]
        # To go back is dear, so it must make the result nearly dependable, or double its rate.
        is_worth_it = rate_of([champion]) >= min(_NEARLY_DEPENDABLE, 2 * rate_of(kin))
        is_worse = advantage(champion, [trial]) >= SEEMS_BETTER
        return is_worth_it and is_worse and advantage(champion, kin) >= _CLEARLY_BETTER

    def _is_swamped(self, trial: Trial) -> bool:
        """Whether this trace has dozens of timing constraints, while another reproduces the bug
        reliably with a few more inputs in their place. The other is then easier to understand.
        """
        return trial.ordering_count > MANY_ORDERINGS and any(
            each.size.inputs > trial.size.inputs
            and not each.size.has_recorded_orderings
            and each.size.inputs + each.ordering_count < trial.size.inputs + MANY_ORDERINGS
            for each in self._dependable
        )

    def _is_left_to_chance(self, trial: Trial) -> bool:
        """Whether this trace fixes less of the order of events, or fewer random seeds, than an
        earlier one that reproduced the bug with the same faults.

        It is False if a still simpler one was good enough to try for a certificate, since what was
        dropped then does not matter.
        """
        kin = self._evidence.kin(trial)
        earlier = (each for each in kin if each.hits and each.rank < trial.rank)
        if not any(trial.size.leaves_more_to_chance(each.size) for each in earlier):
            return False
        return not any(it.has_batch and it.rank < trial.rank and it.size < trial.size for it in kin)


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
