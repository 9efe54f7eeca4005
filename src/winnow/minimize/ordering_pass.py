"""Shrinks a lead's orderings, its gaps among them, to those that the race needs.

Without an ordering that it needs, a race is left to chance, and still hits now and then. So a hit
proves little here, and a candidate is trusted only after a run of them.
"""

from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from winnow.minimize.agenda import Agenda
from winnow.minimize.cutting import cutting_one_by_one
from winnow.minimize.evidence import Evidence, Standard, Trial, measured_rate
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import Edge, Rule, sorted_edges

Ordering = Edge | Gap

# How many orderings are expected to be needed, by whether they were aimed and ever made any wait.
_EXPECTED = {(True, True): 1.5, (True, False): 0.2, (False, True): 1.0, (False, False): 0.2}
# After so many replays, an ordering that is at all in doubt stays. After so many, all do.
_REPLAYS_TO_SETTLE, _MOST_REPLAYS = 200, 280
_IN_DOUBT_AT = 0.1
_DEPENDABLE_RATE = 0.8


class OrderingPass:
    """One look at the evidence, for a lead whose inputs are settled."""

    def __init__(self, full: Trial, evidence: Evidence) -> None:
        self._full = full
        self._evidence = evidence
        self._all = _orderings_of(full.subsequence)
        self._standard = Standard(_rate_of(full, evidence), strict=True)
        self._trials = [
            (kept, trial)
            for trial in evidence.narrowed_trials
            if trial.subsequence.switches is None and trial.inputs == full.inputs
            if (kept := _orderings_of(trial.subsequence)) <= self._all
        ]
        trusted = [pair for pair in self._trials if self._standard.trusts(pair[1])]
        self._kept, self.lead = min(
            trusted, key=lambda pair: len(pair[0]), default=(self._all, full)
        )
        self._fenced = self._with_fences()
        self._is_final = bool(self._fenced and self._standard.trusts(self._fenced))
        if self._fenced and self._is_final:
            self._kept, self.lead = _orderings_of(self._fenced.subsequence), self._fenced

    @property
    def has_a_hope(self) -> bool:
        """Whether a candidate with fewer orderings is trusted, or has yet to miss."""
        is_unbeaten = not self._trials or any(not trial.misses for _, trial in self._trials)
        return is_unbeaten or self.lead is not self._full

    def ask(self, agenda: Agenda) -> bool:
        """False once there is nothing more to try."""
        replays = sum(trial.tries for _, trial in self._trials)
        # In a lead that seldom hits, no loss of an ordering could be seen.
        if self._is_final or self._full.is_feeble or replays >= _MOST_REPLAYS:
            return False
        if self._fenced and agenda.want(self._fenced, self._standard.tries_to_trust(self._fenced)):
            return True
        if self._ask_for_guesses(agenda):
            return True
        if not self._kept:
            return False
        cutting = cutting_one_by_one(self._priors(), self._trials, self._standard, self._trial_of)
        if replays >= _REPLAYS_TO_SETTLE:
            return cutting.ask_to_trust(agenda, _IN_DOUBT_AT)
        return cutting.ask(agenda)

    def _with_fences(self) -> Trial | None:
        """A lead that misses now and then may be winning its race by being quick. If it never
        misses with its fences, which are few, then they stay."""
        if not self.lead.misses or self._standard.rate < _DEPENDABLE_RATE:
            return None
        fences = {each for each in self._all if _rule_of(each) == "before"}
        if fences <= self._kept:
            return None
        fenced = self._trial_of(self._kept | fences)
        return None if fenced.misses else fenced

    def _ask_for_guesses(self, agenda: Agenda) -> bool:
        """Many bugs are no race at all, and most others need only what the inputs aimed at."""
        guesses = dict.fromkeys([frozenset(), frozenset(filter(_is_aimed, self._kept))])
        trials = [self._trial_of(guess) for guess in guesses if guess != self._kept]
        trials = [trial for trial in trials if not self._standard.rules_out(trial)]
        is_open = False
        for trial in trials:
            if trial.hits and agenda.want(trial, self._standard.tries_to_trust(trial)):
                return True
            is_open |= agenda.want(trial, self._standard.tries_to_rule_out(trial))
        if trials and not trials[-1].tries:  # the safer guess is likely to hit
            agenda.want(trials[-1], self._standard.tries_to_trust(trials[-1]), speculative=True)
        return is_open

    def _priors(self) -> dict[Ordering, float]:
        def clue(ordering: Ordering) -> tuple[bool, bool]:
            return _is_aimed(ordering), isinstance(ordering, Gap) or ordering in self._full.binding

        counts = Counter(map(clue, self._kept))
        return {
            each: min(0.5, _EXPECTED[clue(each)] / counts[clue(each)])
            for each in sorted(self._kept, key=_position)
        }

    def neighbours(self) -> Iterator[Trial]:
        """The lead with one of its dropped orderings back, the likeliest to help first."""
        dropped = sorted(self._all - self._kept, key=_position, reverse=True)
        for ordering in sorted(dropped, key=lambda each: each not in self._full.binding):
            yield self._trial_of(self._kept | {ordering})

    def _trial_of(self, kept: frozenset[Ordering]) -> Trial:
        full = self._full.subsequence
        ids = sorted_edges(each for each in kept if isinstance(each, Edge))
        gaps = tuple(gap for gap in full.gaps if gap in kept)
        return self._evidence.trial(replace(full, orderings=ids, gaps=gaps), self._full.inputs)


def _rate_of(full: Trial, evidence: Evidence) -> float:
    """A lead that has ever missed may be a flaky bug's luckiest, so its near kin count too."""
    most = 3 * len(full.inputs) + 6
    kin = [
        trial
        for trial in (evidence.input_trials if full.misses else [full])
        if len(trial.subsequence.inputs) <= most and full.inputs <= trial.inputs
        if trial.gaps_s >= full.gaps_s
    ]
    return measured_rate(kin, least=0.4, most=0.96)


def _is_aimed(ordering: Ordering) -> bool:
    """Whether it is a line's own `wait` or `after`, or a gap, and not derived from the run."""
    return _rule_of(ordering) in ("aim", "wait", "gap", "ending")


def _rule_of(ordering: Ordering) -> Rule:
    return "gap" if isinstance(ordering, Gap) else ordering.rule


def _orderings_of(subsequence: Subsequence) -> frozenset[Ordering]:
    return frozenset((*(subsequence.orderings or ()), *subsequence.gaps))


def _position(ordering: Ordering) -> tuple[bool, int, str]:
    is_gap = isinstance(ordering, Gap)
    return is_gap, ordering.before if isinstance(ordering, Gap) else ordering.line, repr(ordering)
