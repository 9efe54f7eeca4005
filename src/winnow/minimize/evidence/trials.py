"""The attempts so far, counted for each candidate."""

from bisect import insort
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from winnow.minimize.cutting.bits import Bits
from winnow.minimize.entries import Ended, Entry, Lost, Sealed, Started, Verdict
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.graph import Edge

# No question is put to more replays than this.
MOST_TRIES = 24
# Up to this many inputs, a candidate is cheap to replay, and its attempts can be compared.
FEW_INPUTS = 32
# A subsequence that is always inconclusive must not hold the search up for ever.
_INCONCLUSIVE_AS_ONE_MISS = 3
_MOST_UNTRIED = 64
_ANOTHER_BUG = "the violation came, but by another mistake than the recorded one"


class Size(NamedTuple):
    """The one definition of "smaller". Single orderings go last, for the smallest lead alone."""

    inputs: int
    complexity: int  # of its faults, against that of the recorded ones
    switches: int
    gaps_s: float
    is_ordered: bool  # False if it has no orderings at all, and so is the quickest to replay
    added: int
    seeds: int = 0  # the values that it names


@dataclass(eq=False, slots=True)
class Trial:
    """The attempts at one candidate."""

    subsequence: Subsequence
    inputs: Bits
    size: Size
    rank: int = 0  # among the trials, by when it was first started
    hits: int = 0
    missed: int = 0
    inconclusive: int = 0
    running: int = 0
    lost: int = 0
    is_unsound: bool = False  # its small network fails before any input
    has_batch: bool = False  # begun or ended
    verdict: Verdict | None = None
    last_reason: str = ""  # for its latest miss
    spent_s: float = 0.0
    # These four are known from the first hit on.
    ordering_count: int = 0
    orderings: frozenset[Edge] | None = None  # None if they are too many to list
    binding: frozenset[Edge] = frozenset()  # those that made something wait in some hit
    late_s: float = 0.0  # the longest that the violation took to show, after the last input
    attempts: list[Attempt] = field(default_factory=list)  # only if it has few inputs
    # The numbers of attempts whose logs are kept.
    logged_hit: int | None = None
    logged_pass: int | None = None  # a miss with no violation at all
    logged: int = 0  # how many of those have ended

    @property
    def misses(self) -> int:
        """For choosing what to try. A verdict counts true misses only."""
        return self.missed + self.inconclusive // _INCONCLUSIVE_AS_ONE_MISS

    @property
    def tries(self) -> int:
        return self.hits + self.misses

    @property
    def is_spent(self) -> bool:
        return self.verdict is not None or self.is_unsound or self.tries >= MOST_TRIES

    @property
    def faults(self) -> tuple[int, int]:
        """Equal for candidates that do the same things, on whichever switches and in any order."""
        return self.inputs.mask, self.size.complexity


class Evidence:
    def __init__(self, size_of: Callable[[Subsequence], Size], guard: SlipGuard) -> None:
        self.input_trials: list[Trial] = []  # those that keep all recorded orderings, or none
        self.narrowed_trials: list[Trial] = []  # those that keep some
        self.leads: list[Trial] = []  # the input trials that have hit, from the smallest up
        self.flaky: list[Trial] = []  # those that failed their batch
        self.running: dict[int, Trial] = {}
        self.spent_s = 0.0
        self.has_missed = False
        self.unsound_switches = 0  # of the largest small network that failed before any input
        self.strayed_after: set[int] = set()  # inputs after which another violation came
        self.last_inconclusive: Attempt | None = None
        self.guard = guard
        self._size_of = size_of
        self._trials: dict[Subsequence, Trial] = {}
        self._untried: dict[Subsequence, Trial] = {}  # only to save making them again
        self._by_identity: dict[str, Trial] = {}
        self._logged: set[int] = set()

    def trial(self, subsequence: Subsequence, inputs: Bits | None = None) -> Trial:
        """A caller that has its `inputs` at hand saves the making of them."""
        trial = self._trials.get(subsequence) or self._untried.get(subsequence)
        if trial is None:
            if len(self._untried) >= _MOST_UNTRIED:
                self._untried.clear()
            inputs = Bits.of(subsequence.inputs) if inputs is None else inputs
            trial = Trial(subsequence, inputs, self._size_of(subsequence))
            self._untried[subsequence] = trial
        return trial

    def record(self, entry: Entry) -> None:
        match entry:
            case Started(number, subsequence):
                trial = self._trials.get(subsequence) or self._add(subsequence)
                trial.running += 1
                trial.has_batch |= entry.in_batch
                self.running[number] = trial
                if entry.keep_log:
                    self._logged.add(number)
            case Lost(number):
                trial = self.running.pop(number)
                trial.running -= 1
                trial.lost += 1
            case Ended(number, attempt):
                trial = self.running.pop(number)
                trial.running -= 1
                version = self.guard.version
                self.guard.record(trial.subsequence, attempt)
                self._count(trial, attempt)
                self._note_log(trial, number, attempt)
                is_news = self.guard.version != version
                self._take_slips_back(self._trials.values() if is_news else [trial])
            case Sealed(identity, verdict):
                trial = self._by_identity[identity]
                trial.verdict = verdict
                if verdict == "flaky":
                    self.flaky.append(trial)

    def _take_slips_back(self, trials: Iterable[Trial]) -> None:
        """Hits of another bug count as misses. A batch that has begun cannot be taken back."""
        for trial in trials:
            slips = sum(map(self.guard.is_another_bug, trial.attempts))
            if slips and not trial.has_batch:
                trial.hits -= slips
                trial.missed += slips
                trial.logged_hit, trial.last_reason = None, _ANOTHER_BUG
                trial.attempts = [
                    _as_a_miss(each) if self.guard.is_another_bug(each) else each
                    for each in trial.attempts
                ]
                self.leads = [each for each in self.leads if each.hits]

    def _add(self, subsequence: Subsequence) -> Trial:
        trial = self.trial(subsequence)
        del self._untried[subsequence]
        trial.rank = len(self._trials)
        self._trials[subsequence] = trial
        (self.narrowed_trials if _is_narrowed(subsequence) else self.input_trials).append(trial)
        return trial

    def _count(self, trial: Trial, attempt: Attempt) -> None:
        self._by_identity[attempt.subsequence] = trial
        self.spent_s += attempt.seconds
        is_other_network = trial.subsequence.switches or trial.subsequence.starts
        if is_other_network and attempt.violation and attempt.violation.after_input is None:
            # Whatever it looks like, that is the changed network's doing and not the bug's.
            if trial.subsequence.switches:
                self.unsound_switches = max(self.unsound_switches, trial.size.switches)
            trial.is_unsound = True
            return
        if attempt.outcome == "inconclusive":
            # A crowded machine says nothing about the candidate, however often it happens.
            trial.inconclusive += not attempt.was_starved
            self.last_inconclusive = attempt
            return
        trial.spent_s += attempt.seconds
        if trial.size.inputs <= FEW_INPUTS:
            trial.attempts.append(attempt)
        if attempt.outcome == "missed":
            trial.missed += 1
            trial.last_reason = attempt.reason
            self.has_missed = True
            if attempt.violation is not None and attempt.violation.after_input is not None:
                self.strayed_after.add(attempt.violation.after_input)
            return
        trial.hits += 1
        trial.ordering_count = max(trial.ordering_count, attempt.orderings)
        if attempt.edges is not None:
            trial.orderings = frozenset(attempt.edges)
            trial.binding |= {
                attempt.edges[at] for at in attempt.binding if at < len(attempt.edges)
            }
        trial.late_s = max(trial.late_s, attempt.late_s or 0.0)
        if trial.hits == 1 and not _is_narrowed(trial.subsequence):
            insort(self.leads, trial, key=lambda lead: (lead.size, lead.rank))

    def _note_log(self, trial: Trial, number: int, attempt: Attempt) -> None:
        if number not in self._logged:
            return
        trial.logged += 1
        if attempt.outcome == "reproduced":
            trial.logged_hit = number
        elif attempt.outcome == "missed" and attempt.violation is None:
            trial.logged_pass = number


def _as_a_miss(hit: Attempt) -> Attempt:
    return replace(hit, outcome="missed", reason=_ANOTHER_BUG, violation=None)


def _is_narrowed(subsequence: Subsequence) -> bool:
    return bool(subsequence.orderings)
