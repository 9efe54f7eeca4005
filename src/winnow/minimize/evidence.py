"""The attempts so far, as the passes weigh them."""

import math
from bisect import insort
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.bits import Bits
from winnow.minimize.entries import Ended, Entry, Lost, Sealed, Started, Verdict
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.graph import Edge, sorted_edges

# No question is put to more replays than this.
MOST_TRIES = 24
# A subsequence that is always inconclusive must not hold the search up for ever.
_INCONCLUSIVE_AS_ONE_MISS = 3
_MISSES_OF_A_FEEBLE_LEAD = 8
_MOST_UNTRIED = 48
# The odds, as a logarithm, at which a question counts as answered.
_RULED_OUT = math.log(50)
_TRUSTED = math.log(90)


@dataclass(eq=False, slots=True)
class Trial:
    """The attempts at one candidate.

    A candidate that keeps all its orderings has two spellings. The first hit lists the orderings,
    and from then on `subsequence` names them, as a certified one must.
    """

    subsequence: Subsequence
    inputs: Bits
    hits: int = 0
    missed: int = 0
    inconclusive: int = 0
    running: int = 0
    lost: int = 0
    orderings: int = 0  # known from the first hit on
    binding: frozenset[Edge] = frozenset()  # orderings that made something wait in a hit
    verdict: Verdict | None = None
    last_reason: str = ""  # for its latest miss
    # For choosing what to try. A verdict counts true misses only.
    misses: int = 0
    tries: int = 0
    rank: int = 0  # among the trials, by when it was first started
    gaps_s: float = field(init=False)

    def __post_init__(self) -> None:
        self.gaps_s = sum([gap.seconds for gap in self.subsequence.gaps])

    @property
    def size(self) -> tuple[int, float]:
        return len(self.subsequence.inputs), self.gaps_s

    def recount(self) -> None:
        self.misses = self.missed + self.inconclusive // _INCONCLUSIVE_AS_ONE_MISS
        self.tries = self.hits + self.misses

    @property
    def is_feeble(self) -> bool:
        """It is known to hit in no more than a third of its replays."""
        return self.misses >= max(_MISSES_OF_A_FEEBLE_LEAD, 2 * self.hits)

    @property
    def is_spent(self) -> bool:
        return self.verdict is not None or self.tries >= MOST_TRIES


def measured_rate(trials: Iterable[Trial], least: float, most: float) -> float:
    """How often these hit. The first hit is left out, because it is why they were picked."""
    hits = tries = 0
    for trial in trials:
        hits += trial.hits
        tries += trial.tries
    rate = (max(0, hits - 1) + 1.85) / (max(0, tries - 1) + 2)
    return min(most, max(least, rate))


class Standard(Struct, frozen=True):
    """What it takes to believe that a candidate has kept all that matters."""

    rate: float  # at which it hits if it has
    # Whether it may go on hitting without a part that matters, only less often. Then one hit
    # proves little.
    strict: bool

    @property
    def blame_of_each(self) -> tuple[float, float]:
        """Of a hit, and of a miss."""
        return _blame_of_each(self.rate, self.strict)

    def blame(self, hits: int, misses: int) -> float:
        """The log of how much likelier these outcomes are if something that matters is gone."""
        of_hit, of_miss = self.blame_of_each
        return hits * of_hit + misses * of_miss

    def trusts(self, trial: Trial) -> bool:
        if not trial.hits or not self.strict:
            return trial.hits > 0
        return -self.blame(trial.hits, trial.misses) >= (0.0 if trial.is_spent else _TRUSTED)

    def rules_out(self, trial: Trial) -> bool:
        return self.blame(trial.hits, trial.misses) >= _RULED_OUT

    def tries_to_trust(self, trial: Trial) -> int:
        """How many tries it will have had when it is trusted, if the rest all hit."""
        lacking = _TRUSTED + self.blame(trial.hits, trial.misses) if self.strict else 1.0
        return trial.tries + max(0, math.ceil(lacking / -self.blame(1, 0)))

    def tries_to_rule_out(self, trial: Trial) -> int:
        """How many tries it will have had when it is ruled out, if the rest all miss."""
        lacking = _RULED_OUT - self.blame(trial.hits, trial.misses)
        return trial.tries + max(0, math.ceil(lacking / self.blame(0, 1)))


@lru_cache
def _blame_of_each(rate: float, strict: bool) -> tuple[float, float]:
    # The share of its hits that it keeps all the same. Never 0: with two separate causes, one
    # hit does not clear all that it left out. In a flaky bug, only a deep fall can be seen.
    leak = 0.65 * rate**2 if strict else 0.02
    return math.log(leak), math.log((1 - rate * leak) / (1 - rate))


class Evidence:
    def __init__(self) -> None:
        self.input_trials: list[Trial] = []  # with every ordering, on the whole topology
        self.narrowed_trials: list[Trial] = []  # the rest
        self.leads: list[Trial] = []  # the input trials that have hit, from the smallest up
        self.paced_trials: list[Trial] = []  # the input trials that have gaps
        self.input_tries = 0
        self.input_changes = 0  # rises with each entry about an input trial
        self.running: dict[int, Trial] = {}
        self.spent_s = 0.0
        self.has_missed = False
        self.strayed_after: set[int] = set()  # inputs after which another violation came
        self.last_inconclusive: Attempt | None = None
        self._trials: dict[Subsequence, Trial] = {}
        self._untried: dict[Subsequence, Trial] = {}  # only to save making them again
        self._of_inputs: set[Trial] = set()
        self._by_identity: dict[str, Trial] = {}

    def trial(self, subsequence: Subsequence, inputs: Bits | None = None) -> Trial:
        """A caller that has its `inputs` at hand saves the making of them."""
        trial = self._trials.get(subsequence) or self._untried.get(subsequence)
        if trial is None:
            if len(self._untried) >= _MOST_UNTRIED:
                self._untried.clear()
            inputs = Bits.of(subsequence.inputs) if inputs is None else inputs
            trial = self._untried[subsequence] = Trial(subsequence, inputs)
        return trial

    def record(self, entry: Entry) -> None:
        match entry:
            case Started(number, subsequence):
                trial = self._trials.get(subsequence) or self._add(subsequence)
                trial.running += 1
                self.running[number] = trial
            case Lost(number):
                trial = self.running.pop(number)
                trial.running -= 1
                trial.lost += 1
            case Ended(number, attempt):
                trial = self.running.pop(number)
                self._count(trial, attempt)
            case Sealed(identity, verdict):
                trial = self._by_identity[identity]
                trial.verdict = verdict
            case _:
                return
        self.input_changes += trial in self._of_inputs

    def _add(self, subsequence: Subsequence) -> Trial:
        trial = self.trial(subsequence)
        del self._untried[subsequence]
        trial.rank = len(self._trials)
        self._trials[subsequence] = trial
        if subsequence.orderings is None and subsequence.switches is None:
            self.input_trials.append(trial)
            self._of_inputs.add(trial)
            if trial.gaps_s:
                self.paced_trials.append(trial)
        else:
            self.narrowed_trials.append(trial)
        return trial

    def _count(self, trial: Trial, attempt: Attempt) -> None:
        had_hit, tries_before = trial.hits > 0, trial.tries
        self._end(trial, attempt)
        trial.recount()
        if trial in self._of_inputs:
            self.input_tries += trial.tries - tries_before
            if trial.hits and not had_hit:
                insort(self.leads, trial, key=lambda lead: (lead.size, lead.rank))

    def _end(self, trial: Trial, attempt: Attempt) -> None:
        self._by_identity[attempt.subsequence] = trial
        self.spent_s += attempt.seconds
        trial.running -= 1
        if attempt.outcome == "missed":
            trial.missed += 1
            if attempt.violation is not None and attempt.violation.after_input is not None:
                self.strayed_after.add(attempt.violation.after_input)
            trial.last_reason = attempt.reason
            self.has_missed = True
        elif attempt.outcome == "inconclusive":
            # A crowded machine says nothing about the candidate, however often it happens.
            trial.inconclusive += not attempt.was_starved
            self.last_inconclusive = attempt
        else:
            trial.hits += 1
            trial.orderings = max(trial.orderings, attempt.orderings)
            trial.binding = trial.binding.union((attempt.edges or ())[at] for at in attempt.binding)
            if trial.subsequence.orderings is None and attempt.edges is not None:
                self._spell_out(trial, sorted_edges(attempt.edges))

    def _spell_out(self, trial: Trial, edges: tuple[Edge, ...]) -> None:
        trial.subsequence = replace(trial.subsequence, orderings=edges)
        # Rarely, another pass has come to the same spelling first.
        earlier = self._trials.setdefault(trial.subsequence, trial)
        if earlier is not trial:
            trial.hits += earlier.hits
            trial.missed += earlier.missed
            trial.running += earlier.running
            trial.verdict = earlier.verdict
            self._trials[trial.subsequence] = trial
            self.narrowed_trials.remove(earlier)
            self._by_identity[trial.subsequence.identity()] = trial
            self.running |= {key: trial for key, other in self.running.items() if other is earlier}
