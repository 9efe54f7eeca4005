"""Works out how often each shortened trace reproduces the bug, and what would make it do so more.

One trace's own replays say little: eight hits in a row are convincing if no other trace has ever
missed, and are to be expected of the best of thirty that all miss one time in four. So all the
replays that had the inputs of the smallest failing trace are judged together. An *explanation* of
them is that all traces hit at one rate, or that those with a *cure* hit at a higher one. A cure is
one or two ingredients (ingredients.py). Bayes' rule weighs every explanation at every rate:

    trace                      hits      what is likely then
    the smallest               3 of 6    the controller tosses a coin, or something was left out
    that, with inputs 4 to 9   5 of 5    one of these six is a cure
    that, with inputs 4 to 6   0 of 1    it is 7, 8 or 9

While a search cuts, a hit proves that all that was left out is needless. Here it is the other way
round: a miss all but proves that nothing in the trace is a cure. So one replay can rule out many.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from winnow.minimize.cutting.belief import Floats, Indices
from winnow.minimize.cutting.causes import Mask
from winnow.minimize.evidence.ingredients import IngredientKind, Ingredients
from winnow.minimize.evidence.trials import ROUNDS_AS_ONE_MISS, Trial
from winnow.replay.attempt import Subsequence
from winnow.replay.graph import Edge, sorted_edges

# The rates that are told apart. A trace with the last is *sure*.
RATES = np.array([0.02, 0.08, 0.17, 0.3, 0.5, 0.65, 0.76, 0.86, 0.985])
_SURE = len(RATES) - 1
# The shares of bugs that come at each of those rates, whatever a trace has beside its inputs.
_WITH_NO_CURE = np.array([0.002, 0.008, 0.02, 0.035, 0.045, 0.04, 0.035, 0.02, 1.4])
_BY_CHANCE = _WITH_NO_CURE[:_SURE].sum()
_SHARE_OF_RECORDED_ORDERINGS = 0.14
_MOST_IN_PAIRS = 22  # so many ingredients are considered as one half of a cure
# A trace may be a law to itself, and have any rate. This is the chance of that, for each rate.
_OWN_RATES = np.array([0.003] * _SURE + [0.012])
# The chance that something in a trace hides the bug: more of what was recorded, further inputs, or
# a change that is no cure.
_HIDDEN_BY_THE_SETTING, _HIDDEN_BY_INPUTS, _HIDDEN_BY_A_CHANGE = 0.02, 0.07, 0.12


def _is_one_of(*kinds: IngredientKind) -> Mask:
    return np.array([kind in kinds for kind in IngredientKind])


_ALTERNATIVES = IngredientKind.SEEDS, IngredientKind.VARIANT, IngredientKind.STYLE
_CAN_BE_NEEDED = ~_is_one_of(
    *_ALTERNATIVES, IngredientKind.FEW_INPUTS, IngredientKind.ONLY_LISTED_ORDERINGS
)
_IS_A_CHANGE = _is_one_of(
    IngredientKind.VARIANT,
    IngredientKind.STYLE,
    IngredientKind.ORDERING,
    IngredientKind.WAIT,
    IngredientKind.LAST_WAIT,
    IngredientKind.ADDED_LINE,
)


def _effects() -> tuple[Indices, Floats]:
    """Lists what a cure may do, as places in RATES: with none of it, with one half of two, and with
    all. It makes a trace sure or nearly doubles its rate. Also returns the chance of each effect.
    """
    places, chances = [], []
    for low in range(_SURE):
        better = [high for high in range(_SURE) if RATES[high] >= 1.7 * RATES[low]]
        for high in (*better, _SURE):
            half = np.abs(np.log(RATES**2 / (RATES[low] * RATES[high]))).argmin()
            places.append((low, half, high))
            share = (4 if high == _SURE else 1) / (4 + len(better))
            chances.append(share * _WITH_NO_CURE[low] / _BY_CHANCE)
    return np.array(places).T, np.array(chances)


_EFFECTS, _CHANCES_OF_EFFECTS = _effects()
_PARTS = np.arange(3)
_RATE_IN_EFFECT = np.eye(len(RATES))[_EFFECTS]


class TrackRecord(NamedTuple):
    """How often one trace has reproduced the bug, and how often not."""

    trial: Trial
    hits: float
    misses: float


def record_of(trial: Trial, smallest: Trial) -> TrackRecord:
    """Counts a trace's first rounds, and its later ones too if they count for the smallest trace.

    A replay that further inputs have led into another violation says nothing about this one.
    """
    hits, misses = trial.hits, len(trial.attempts) - trial.hits
    if misses and trial.size.inputs > smallest.size.inputs:
        misses = sum(it.outcome == "missed" and not it.violation for it in trial.attempts)
    later = trial.later_hits + trial.later_misses
    if not (smallest.repeats and later):
        return TrackRecord(trial, hits, misses)
    weight = (hits + misses + later / ROUNDS_AS_ONE_MISS) / (hits + misses + later)
    return TrackRecord(
        trial, weight * (hits + trial.later_hits), weight * (misses + trial.later_misses)
    )


class RateExplanations:
    def __init__(self, ingredients: Ingredients, records: Sequence[TrackRecord]) -> None:
        """The first record is that of the smallest failing trace."""
        self.records = records
        self._ingredients = ingredients
        smallest = records[0].trial
        self.recorded_orderings = _recorded_orderings([each.trial for each in records])
        self._unlisted = {
            style: ingredients.of_orderings(edges)
            for style, edges in self.recorded_orderings.items()
        }
        for each in records:
            ingredients.of(each.trial.subsequence)  # all must have their numbers before any row
        self._shares = ingredients.shares(smallest.subsequence)
        recorded = self._unlisted.get(smallest.subsequence.style, [])
        self._shares[recorded] = _SHARE_OF_RECORDED_ORDERINGS / (len(recorded) + 1)
        self._helps_by_absence: Mask = ingredients.kinds == IngredientKind.SIMPLER_FAULT.value
        self._tabulate(records, recorded)
        self._weigh_cures(recorded)
        self._rates: dict[Subsequence, Floats] = {}
        self._against: dict[Subsequence, tuple[list[float], Floats]] = {}

    def rates_of(self, candidate: Subsequence) -> Floats:
        """The chance that this trace reproduces the bug at each of RATES, if it does so at all."""
        if candidate not in self._rates:
            parts = self._parts_of_cures(candidate)
            chances = np.einsum("pc,pcr->pr", 1.0 * (parts == _PARTS[:, None]), self._by_rate)
            chances[0] += self._no_cure
            rates = chances.sum(axis=0)
            if (row := self._row_numbers.get(candidate)) is not None:
                chances /= self._likelihoods[:, row]
                rates = (chances * self._usual[row]).sum(axis=0) + chances.sum() * self._own[row]
            self._rates[candidate] = rates / rates.sum()
        return self._rates[candidate]

    def chance_to_beat(self, candidate: Subsequence, other: Subsequence) -> float:
        """The chance that one trace reproduces the bug clearly more often than the other."""
        if other not in self._against:
            self._against[other] = self._chances_to_beat(other)
        of_rows, of_cures = self._against[other]
        if (row := self._row_numbers.get(candidate)) is not None:
            return of_rows[row]
        # No explanation names a change that has not been tried. It may cure what seems a coin.
        numbers, is_tried = self._ingredients.of(candidate).tolist(), self._is_tried
        untried = [each for each in numbers if each >= len(is_tried) or not is_tried[each]]
        odds = self._ingredients.share_of(untried) * self._no_cure[:_SURE].sum() / _BY_CHANCE
        return float((of_cures[self._parts_of_cures(candidate) == 2].sum() + odds) / (1 + odds))

    def _chances_to_beat(self, other: Subsequence) -> tuple[list[float], Floats]:
        """Returns that chance for each trace that has been replayed, and the chance of each cure
        that `other` lacks.
        """
        if_cured = self._by_rate[2] * (self._parts_of_cures(other) < 2)[:, None]
        has_cures = self._has.T[self._cures].all(axis=1)
        by_a_cure = (_sums(has_cures, if_cured) * self._usual / self._likelihoods[2]).sum(axis=1)
        if_not = self._no_cure + _sums(~has_cures, self._by_rate[0])
        by_itself = (if_not / self._likelihoods[0]).sum(axis=1) * self._own[:, _SURE]
        chances = by_a_cure + by_itself * (1 - self.rates_of(other)[_SURE])
        return chances.tolist(), if_cured.sum(axis=1)

    def chance_to_lack_a_cure(self, candidate: Subsequence) -> float:
        return float(self._chances[self._parts_of_cures(candidate) < 2].sum())

    def suspicions(self, numbers: Sequence[int]) -> Floats:
        """For each of these ingredients, the chance that it is a cure, or one half of one."""
        chances = np.repeat(self._chances, 2)
        chances[: 2 * self._singles] /= 2
        count = len(self._ingredients.kinds)
        of_all = np.bincount(self._cures.ravel(), chances, count).astype(float)
        return of_all[np.array(numbers, dtype=np.intp)]

    def chances_with(self, candidate: Subsequence, parts: Sequence[Sequence[int]]) -> Floats:
        """Adds these sets of ingredients to a trace, one after another. Returns for each step the
        chance that a cure has been added by then.
        """
        steps = np.full(len(self._ingredients.kinds), len(parts) + 1)
        for step, numbers in enumerate(parts, 1):
            steps[numbers] = step
        steps[np.flatnonzero(self._row_of(candidate))] = 0
        complete_at, chances = steps[self._cures].max(axis=1), self._chances
        return np.cumsum(np.bincount(complete_at, chances, len(parts) + 2)[1:-1], dtype=float)

    def _parts_of_cures(self, candidate: Subsequence) -> Indices:
        """For each cure, whether a trace has none of it (0), one half (1) or all (2)."""
        has = self._row_of(candidate).astype(np.intp)
        parts: Indices = has[self._cures[:, 0]] + has[self._cures[:, 1]]
        return parts

    def _row_of(self, candidate: Subsequence) -> Mask:
        numbers, has = self._ingredients.of(candidate), np.zeros(len(self._shares), dtype=bool)
        has[numbers[numbers < len(has)]] = True
        if candidate.orderings is None:
            has[self._unlisted.get(candidate.style, [])] = True
        return has ^ self._helps_by_absence

    def _tabulate(self, records: Sequence[TrackRecord], recorded: list[int]) -> None:
        """Notes each trace's ingredients, and the chance of its outcomes at each rate."""
        kinds = self._ingredients.kinds
        has = np.array([self._row_of(each.trial.subsequence) for each in records])
        hits, misses = np.array([each[1:] for each in records], dtype=float).T
        # One that lacks something may have missed for that. So only its first hit lets it in.
        is_lacking = (has[0] & _CAN_BE_NEEDED[kinds] & ~has).any(axis=1)
        counts = ~is_lacking | (hits > 0)
        first_misses = np.array([each.trial.tries_to_first_hit - 1 for each in records])
        hits = np.maximum(hits - is_lacking, 0)
        misses = np.maximum(misses - is_lacking * np.maximum(first_misses, 0), 0)
        is_a_change, more = _IS_A_CHANGE[kinds], has & ~has[0]
        is_a_change[recorded] = False
        has_more_inputs = (more & (kinds == IngredientKind.INPUT.value)).any(axis=1)
        if_cured = np.where(has_more_inputs, _HIDDEN_BY_INPUTS, _HIDDEN_BY_THE_SETTING)
        if_not = np.where((more & is_a_change).any(axis=1), _HIDDEN_BY_A_CHANGE, if_cured)
        hidden = np.array([if_not, if_not, if_cured]) * ~is_lacking
        hidden[:, 0] = 0
        at_rates = RATES ** hits[:, None] * (1 - RATES) ** misses[:, None]
        self._usual = at_rates[counts]
        self._own = (at_rates * _OWN_RATES)[counts]
        self._own[0, :_SURE] = 0  # if the smallest does worse than the others, it lacks something
        otherwise = (hidden * (hits == 0))[:, counts] + self._own.sum(axis=1)
        # The first index is how much of a cure the trace has: none, half or all.
        self._likelihoods = self._usual + otherwise[:, :, None] + 1e-300
        self._has, self._is_tried = has[counts], np.asarray(has.any(axis=0))
        counted = (each for each, does in zip(records, counts, strict=True) if does)
        self._row_numbers = {each.trial.subsequence: at for at, each in enumerate(counted)}

    def _weigh_cures(self, recorded: list[int]) -> None:
        has, shares, logs = self._has, self._shares, np.log(self._likelihoods)
        none, half, full = (logs[part][:, _EFFECTS[part]] for part in range(3))

        def log_weights(priors: Floats, has_all: Mask) -> Floats:
            before = np.log(priors)[:, None] + np.log(_CHANCES_OF_EFFECTS) + none.sum(axis=0)
            weights: Floats = before + _sums(has_all, full - none)
            return weights

        is_an_input = self._ingredients.kinds == IngredientKind.INPUT.value
        singles = np.flatnonzero((has.any(axis=0) | is_an_input) & ~has.all(axis=0))
        of_singles = log_weights(shares[singles], has[:, singles])
        # A race often needs two of the recorded orderings, though neither helps much by itself.
        promise = of_singles.max(axis=1).round(6) + 3 * np.isin(singles, recorded)
        bar = np.sort(promise)[-_MOST_IN_PAIRS - 1] if len(promise) > _MOST_IN_PAIRS else -np.inf
        halves = singles[(promise > bar) & any(each.misses for each in self.records)]
        one, other = (halves[each] for each in np.nonzero(halves[:, None] < halves))
        of_pairs = log_weights(5 * shares[one] * shares[other], has[:, one] & has[:, other])
        of_pairs += _sums(has[:, one] ^ has[:, other], half - none)
        of_cures = np.concatenate([of_singles, of_pairs])
        of_no_cure = np.log(_WITH_NO_CURE) + logs[0].sum(axis=0)
        most = of_cures.max(initial=of_no_cure.max())
        weights, no_cure = np.exp(of_cures - most), np.exp(of_no_cure - most)
        total = weights.sum() + no_cure.sum()
        self._chances, self._no_cure = weights.sum(axis=1) / total, no_cure / total
        # For none, half and all of each cure: the chance of that cure, and of each rate with it.
        self._by_rate = np.einsum("ce,per->pcr", weights / total, _RATE_IN_EFFECT)
        self._singles = len(singles)
        self._cures = np.array([np.append(singles, one), np.append(singles, other)]).T


def _sums(choices: Mask, rows: Floats) -> Floats:
    """Adds up the rows that each column of `choices` picks. A product of matrices would do the
    same on every core of the machine, and so disturb the replays.
    """
    sums: Floats = np.einsum("rc,re->ec", choices.astype(float, order="C"), rows).T
    return sums


def _recorded_orderings(trials: list[Trial]) -> dict[str, tuple[Edge, ...]]:
    """For each style, the orderings that the recording gives the fewest inputs that have hit."""
    orderings: dict[str, tuple[Edge, ...]] = {}
    known = (it for it in trials if it.subsequence.orderings is None and it.orderings is not None)
    for trial in sorted(known, key=lambda each: (each.size.inputs, each.first_hit_rank)):
        candidate = trial.subsequence
        if candidate.style not in orderings:
            edges = (each for each in trial.orderings or () if each not in candidate.added)
            orderings[candidate.style] = sorted_edges(edges)
    return orderings
