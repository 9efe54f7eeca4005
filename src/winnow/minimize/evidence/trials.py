"""Counts, for each shortened trace that a search has tried, how often the bug came back.

A replay that was *spoilt*, by the machine or by a controller that did not start, says nothing about
its trace. But some traces spoil every replay, and must not hold the search up. So a spoilt replay
is *charged* to its trace if some other replay has been judged since that trace was last charged.
In an outage nothing is judged, and so no trace is given up. And all charges are dropped when the
machine spoils a trace that it has judged before, or one with no inputs.
"""

from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from math import fsum

from msgspec.structs import replace

from winnow.minimize.candidates import Candidates, Faults, Size
from winnow.minimize.entries import ALONE, Ended, Entry, Lost, Sealed, Started, Verdict
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.graph import END, Edge

# Up to this many inputs, a reader can take a candidate in, and every way to improve it is tried.
FEW_INPUTS = 12
MANY_SWITCHES = 64  # a network with more is slow to start, and too large to draw
FEW_ORDERINGS = 4  # hardly any race needs more
# No candidate is replayed more often than this, apart from the five replays of a certificate.
MOST_TRIES = 24
# A subsequence that is always inconclusive must not hold the search up for ever.
_INCONCLUSIVE_AS_ONE_MISS = 3
# The rounds of a replay share whatever the controller chose as it started. So this many later
# rounds that miss tell as much as one more replay that does.
ROUNDS_AS_ONE_MISS = 2


@dataclass(eq=False)
class Trial:
    """One shortened version of the trace being minimized, and what its replays have shown."""

    subsequence: Subsequence
    size: Size
    faults: Faults
    rank: int = 0  # among the trials, by when it was first started
    rounds: int = 1  # that it would have as a result
    are_rounds_fixed: bool = False  # they are once its certificate has been begun
    kind: str = ""  # the name of the pass that first asked for it
    attempts: list[Attempt] = field(default_factory=list)  # the conclusive ones
    hits: int = 0
    # Unless it repeats: the replays that hit only in a later round, and later rounds that missed.
    later_hits: int = 0
    later_misses: int = 0
    inconclusive: int = 0  # by the controller's doing, before its first hit. Later ones are misses
    charges: int = 0
    judged_at_last_charge: int = 0
    # Those that have started and are not counted yet, by number, with any answers. A miss ends
    # sooner than a hit, so to count answers as they come would make every rate look low at first.
    pending: dict[int, Attempt | None] = field(default_factory=dict)
    started: int = 0
    lost: int = 0
    is_unsound: bool = False  # its network fails before any input
    has_batch: bool = False  # begun or ended
    verdict: Verdict | None = None
    # These five are known from the first hit on.
    first_hit_rank: int = 0  # how many replays of the search had been judged by then
    tries_to_first_hit: int = 0
    ordering_count: int = 0
    orderings: frozenset[Edge] | None = None  # None if they are too many to list
    binding: frozenset[Edge] = frozenset()  # those that made something wait in some hit
    logged: dict[int, Attempt] = field(default_factory=dict)  # those whose logs are kept, by number
    hit_numbers: list[int] = field(default_factory=list)

    @cached_property
    def inputs(self) -> frozenset[int]:
        return frozenset(self.subsequence.inputs)

    @property
    def repeats(self) -> bool:
        """Whether a hit in any round of a replay counts, and not only one in the first."""
        return self.rounds > 1

    @property
    def as_result(self) -> Subsequence:
        """What is replayed to certify it."""
        candidate = self.subsequence
        return replace(candidate, repeat=self.rounds) if self.repeats else candidate

    @property
    def waits_s(self) -> float:
        """The sum of its plain waits. Those that it does not list are known once it has hit."""
        candidate = self.subsequence
        edges = self.orderings or (*(candidate.orderings or ()), *candidate.added)
        return self.size.gaps_s + fsum(it.seconds for it in edges if not (it.first or it.then))

    @property
    def events(self) -> int:
        return self.size.inputs + self.ordering_count

    @property
    def misses(self) -> int:
        """How many replays did not reproduce the bug.

        Until it has hit, three inconclusive or charged replays count as one of those, and so do two
        later rounds. That only guides what is tried next.
        """
        return self.tries - self.hits

    @property
    def has_missed_cleanly(self) -> bool:
        """Whether a replay of it has missed with no other violation to explain that."""
        return any(each.outcome == "missed" and not each.violation for each in self.attempts)

    @property
    def tries(self) -> int:
        if self.hits:
            return len(self.attempts)
        unanswered = (self.inconclusive + self.charges) // _INCONCLUSIVE_AS_ONE_MISS
        return len(self.attempts) + unanswered + self.later_tries

    @property
    def later_tries(self) -> int:
        """For how many replays its later rounds count, as long as none of its rounds has hit."""
        return 0 if self.later_hits else self.later_misses // ROUNDS_AS_ONE_MISS

    @property
    def missed_rounds(self) -> int:
        """Its misses, as so many replays of one round. This is for a trace that has never hit."""
        later = sum(each.rounds - 1 for each in self.attempts) if self.repeats else 0
        return self.misses + later // ROUNDS_AS_ONE_MISS

    @property
    def first_hit(self) -> Attempt:
        return next(each for each in self.attempts if each.outcome == "reproduced")

    @property
    def logged_hit(self) -> int | None:
        """The number of a replay that reproduced the bug and whose log was kept, or None."""
        return next((at for at, each in self.logged.items() if each.outcome == "reproduced"), None)

    @property
    def running(self) -> int:
        return len(self.pending)

    @property
    def could_not_be_judged(self) -> bool:
        """Whether spoilt replays stand in for the misses that it takes to give a trace up."""
        has_its_misses = len(self.attempts) + self.inconclusive // _INCONCLUSIVE_AS_ONE_MISS > 1
        return self.charges >= _INCONCLUSIVE_AS_ONE_MISS and not (self.hits or has_its_misses)

    @property
    def is_spent(self) -> bool:
        return self.verdict is not None or self.is_unsound or self.tries >= MOST_TRIES

    def has_setting_of(self, other: "Trial") -> bool:
        """Whether this shortened trace has all the switches, timing constraints and seeds of the
        other.

        If so, and it did not reproduce the bug, that is due to the inputs or the time that it
        lacked, or to chance.
        """
        ours, theirs = self.subsequence, other.subsequence
        added = (edge for edge in theirs.added if edge.line == END or edge.line in ours.inputs)
        return (
            self.size.switches >= other.size.switches
            and ours.orderings in (None, theirs.orderings)
            and (ours.style, ours.variant) == (theirs.style, theirs.variant)
            and ours.overlaps <= theirs.overlaps
            and theirs.seeds in ((), ours.seeds)
            and all(edge in ours.added for edge in added)
            and all(it in ours.extras for it in theirs.extras if it.beside in ours.inputs)
        )

    def covers(self, other: "Trial") -> bool:
        """Whether this trace has no less of anything than another one with the same faults, so that
        the other will not reproduce the bug if this one does not.
        """
        ours, theirs = self.subsequence, other.subsequence
        if self.size.switches < other.size.switches or theirs.seeds not in ((), ours.seeds):
            return False
        if (ours.style, ours.variant, ours.extras) != (theirs.style, theirs.variant, theirs.extras):
            return False
        gaps_s = {gap.before: gap.seconds for gap in ours.gaps}
        return (
            self.size.unlisted >= other.size.unlisted
            and ours.overlaps <= theirs.overlaps
            and ours.added == theirs.added  # one that is not in the recording may spoil the race
            and (ours.orderings is None or set(theirs.orderings or ()) <= set(ours.orderings))
            and all(gaps_s.get(gap.before, 0.0) >= gap.seconds for gap in theirs.gaps)
        )


class Evidence:
    """All the replays of a search, counted in one of the two ways that workbench.py describes."""

    def __init__(
        self,
        candidates: Candidates,
        guard: SlipGuard,
        rounds_of: Callable[[Subsequence], int] | None = None,
    ) -> None:
        """If later rounds are to count, `rounds_of` says how many a result would have."""
        self.counts_later_rounds = rounds_of is not None
        self._rounds_of = rounds_of
        self.trials: dict[Subsequence, Trial] = {}  # in the order in which they were first started
        self.leads: list[Trial] = []  # those that have hit, from the simplest up
        self.seeded: list[Trial] = []  # former leads that name seeds, from the simplest up
        self.with_batches: list[Trial] = []
        self.flaky: list[Trial] = []  # those that failed the five replays of a certificate
        self.running: dict[int, Trial] = {}
        self.outcomes: list[tuple[Trial, bool]] = []  # each judged replay, and whether it hit
        self.played: dict[int, Subsequence] = {}  # by those that are running, with their rounds
        self.started_by: Counter[str] = Counter()  # replays, by the pass that asked for them
        self.spent_s = 0.0
        # A clock that follows from the log: no replay ends before its start plus its length.
        self._now_s = 0.0
        self._began: dict[int, tuple[float, int]] = {}  # by that clock, and by `judged`
        self.unsound_switches = 0  # of the largest small network that failed before any input
        self.strayed_after: set[int] = set()  # inputs after which another violation came
        self.last_inconclusive: Attempt | None = None
        self.inconclusive_in_a_row = 0
        self.spoilt_in_a_row: list[Trial] = []  # the trace of each
        self.by_the_controller = 0  # inconclusive replays that were its doing, failed starts too
        self.judged = 0  # replays that were not spoilt
        self.guard = guard
        self._candidates = candidates
        self._by_faults: dict[Faults, list[Trial]] = defaultdict(list)
        self._by_identity: dict[str, Trial] = {}
        self._kinds: dict[int, str] = {}
        self._logged: set[int] = set()
        self._in_batches: set[int] = set()
        # Hits that came after another violation count until they have led to a batch that has one.
        self._counts_second_violations = True

    def trial(self, candidate: Subsequence) -> Trial:
        """Returns the record of a shortened trace's replays, which is empty if it has had none."""
        if trial := self.trials.get(candidate):
            return trial
        size, faults = self._candidates.size_of(candidate), self._candidates.faults_of(candidate)
        rounds = self._rounds_of(candidate) if self._rounds_of else 1
        return Trial(candidate, size, faults, len(self.trials), rounds)

    @property
    def whole(self) -> Trial:
        return self.trial(self._candidates.whole)

    def running_for(self, kind: str) -> list[int]:
        """The numbers of the running replays that one pass has asked for."""
        return [number for number in self.running if self._kinds[number] == kind]

    def since_start_of(self, number: int) -> tuple[float, list[Trial]]:
        """For how long this replay has been running at least, and which traces have had their first
        hit meanwhile.
        """
        began_s, judged = self._began[number]
        return self._now_s - began_s, [it for it in self.leads if it.first_hit_rank > judged]

    def kin(self, trial: Trial) -> list[Trial]:
        """Returns all the traces tried that have the same inputs as this one, whatever their
        switches and their constraints on the order of events.
        """
        return self._by_faults.get(trial.faults, [])

    def a_little_larger(self, lead: Trial) -> Iterator[Trial]:
        """Yields the traces that never reproduced the bug, although they had all the inputs of
        `lead` and fewer than twice as many.
        """
        inputs = set(lead.subsequence.inputs)
        for each in self.trials.values():
            is_of_a_size = lead.size.inputs <= each.size.inputs < 2 * lead.size.inputs
            if is_of_a_size and not each.hits and inputs.issubset(each.subsequence.inputs):
                yield each

    def record(self, entry: Entry) -> None:
        if isinstance(entry, Started) and entry.in_batch:
            self._in_batches.add(entry.number)
        elif isinstance(entry, Ended) and entry.number in self._in_batches:
            self._learn_from_batch(entry.attempt)
        match entry:
            case Started() if entry.subsequence.repeat > 1 or not self.counts_later_rounds:
                self._start(entry)
            case Lost(number) if number in self.running:
                trial, _ = self.running.pop(number), self.played.pop(number)
                del trial.pending[number]
                trial.lost += 1
                self._count_in_order(trial)
            case Ended(number, attempt) if number in self.running:
                trial = self.running.pop(number)
                self._now_s = max(self._now_s, self._began[number][0] + attempt.seconds)
                if self.played.pop(number) == trial.as_result:
                    self._by_identity[attempt.subsequence] = trial
                trial.pending[number] = attempt
                self._note_ending(trial, attempt)
                self._count_in_order(trial)
            case Sealed(identity, verdict) if identity in self._by_identity:
                trial = self._by_identity[identity]
                trial.verdict = verdict
                if verdict == "flaky":
                    self.flaky.append(trial)

    def set_seeded_aside(self) -> None:
        """Stops building on the traces that name seeds, and pooling their hits with others'."""
        for trial in [each for each in self.leads if each.size.seeds]:
            self.leads.remove(trial)
            self._by_faults[trial.faults].remove(trial)
            insort(self.seeded, trial, key=lambda each: each.size)

    def revise_rounds(self, replayed: Trial) -> None:
        """Sets the rounds of the traces with these faults anew, now that their rate has changed."""
        for each in self.kin(replayed):
            if self._rounds_of and not each.are_rounds_fixed:
                each.rounds = self._rounds_of(each.subsequence)

    def _learn_from_batch(self, attempt: Attempt) -> None:
        if attempt.is_tainted and self._counts_second_violations:
            self._counts_second_violations = False
            for trial in list(self.leads):
                if all(it.is_tainted for it in trial.attempts if it.outcome == "reproduced"):
                    self._take_hits_back(trial)

    def _start(self, started: Started) -> None:
        played = self.played[started.number] = started.subsequence
        candidate = replace(played, repeat=1) if played.repeat > 1 else played
        trial = self.running[started.number] = self.trial(candidate)
        if candidate not in self.trials:
            self.trials[candidate], trial.kind = trial, started.kind
            self._by_faults[trial.faults].append(trial)
        trial.pending[started.number] = None
        trial.started += 1
        self.started_by[started.kind] += 1
        self._kinds[started.number] = started.kind
        self._began[started.number] = self._now_s, self.judged
        if trial.repeats and (started.in_batch or started.kind == ALONE):
            trial.rounds, trial.are_rounds_fixed = played.repeat, True
        if played == trial.as_result:
            if started.in_batch and not trial.has_batch:
                trial.has_batch = True
                self.with_batches.append(trial)
            if started.keep_log:
                self._logged.add(started.number)

    def forgive(self) -> None:
        """Forgets the inconclusive replays so far, since their cause may have been mended."""
        self.inconclusive_in_a_row, self.by_the_controller, self.spoilt_in_a_row = 0, 0, []
        for trial in self.trials.values():
            trial.inconclusive = trial.charges = 0

    def _note_ending(self, trial: Trial, attempt: Attempt) -> None:
        if attempt.outcome == "inconclusive":
            self.last_inconclusive = attempt
            self.inconclusive_in_a_row += 1
            self.by_the_controller += attempt.is_unknown and not attempt.has_run_short
        else:
            self.inconclusive_in_a_row = 0
        if not attempt.is_spoilt:
            self.judged += 1
            self.spoilt_in_a_row = []
            return
        self.spoilt_in_a_row.append(trial)
        if trial.attempts or not trial.subsequence.inputs:
            for each in self.trials.values():
                each.charges = 0
        # A crowded machine says nothing about the candidate, however often it happens.
        elif self.judged > trial.judged_at_last_charge and not attempt.was_starved:
            trial.charges += 1
            trial.judged_at_last_charge = self.judged

    def _count_in_order(self, trial: Trial) -> None:
        version = self.guard.version
        # The replays of a certificate take far longer, so the others do not wait for them.
        held_up: set[bool] = set()
        for number, attempt in list(trial.pending.items()):
            if attempt is None or (number in self._in_batches) in held_up:
                held_up.add(number in self._in_batches)
                continue
            del trial.pending[number]
            if attempt.is_tainted and not self._counts_second_violations:
                attempt = replace(attempt, outcome="missed", violation=None)
            if attempt.rounds > 1 and attempt.outcome != "inconclusive" and not trial.repeats:
                attempt = _first_round_of(trial, attempt)
            if number in self._logged:
                trial.logged[number] = attempt
            if not attempt.is_spoilt:
                self.guard.record(trial.subsequence, attempt)
            hits = trial.hits
            self._count(trial, attempt)
            if trial.hits > hits:
                trial.hit_numbers.append(number)
            if not attempt.is_spoilt:
                self.outcomes.append((trial, trial.hits > hits))
        for each in [trial] if self.guard.version == version else list(self.leads):
            self._take_slips_back(each)

    def _take_slips_back(self, trial: Trial) -> None:
        """Stops counting a trace's replays as successes if they turn out to have shown another bug.

        A trace whose certifying replays have begun is left as it is.
        """
        is_open = trial.hits and not trial.has_batch and trial not in self.seeded
        if is_open and self.guard.is_another_bug(trial.first_hit):
            self._take_hits_back(trial)

    def _take_hits_back(self, trial: Trial) -> None:
        trial.attempts = [replace(each, outcome="missed") for each in trial.attempts]
        trial.logged = {n: replace(each, outcome="missed") for n, each in trial.logged.items()}
        trial.hits, trial.hit_numbers = 0, []
        self.leads.remove(trial)

    def _count(self, trial: Trial, attempt: Attempt) -> None:
        self.spent_s += attempt.seconds
        candidate, violation = trial.subsequence, attempt.violation
        is_at_start_up = violation and violation.after_input is None and not attempt.is_spoilt
        if (candidate.switches or candidate.starts) and is_at_start_up:
            # Whatever it looks like, that is the changed network's doing and not the bug's.
            trial.is_unsound = True
            self.unsound_switches = max(self.unsound_switches, len(candidate.switches or ()))
        elif attempt.is_spoilt:
            return
        elif attempt.outcome == "inconclusive" and not trial.hits:
            trial.inconclusive += 1
        elif attempt.outcome == "inconclusive":
            trial.attempts.append(replace(attempt, outcome="missed"))
        elif attempt.outcome == "reproduced":
            self._count_hit(trial, attempt)
        else:
            trial.attempts.append(attempt)
            if violation is not None and violation.after_input is not None:
                self.strayed_after.add(violation.after_input)

    def _count_hit(self, trial: Trial, hit: Attempt) -> None:
        trial.attempts.append(hit)
        trial.hits += 1
        trial.ordering_count = max(trial.ordering_count, hit.orderings)
        if hit.edges is not None:
            trial.orderings = frozenset(hit.edges)
            trial.binding |= {hit.edges[at] for at in hit.binding if at < len(hit.edges)}
        if trial.hits == 1:
            trial.tries_to_first_hit, trial.first_hit_rank = len(trial.attempts), self.judged
            insort(self.leads, trial, key=lambda lead: lead.size)


def _first_round_of(trial: Trial, attempt: Attempt) -> Attempt:
    """Notes what the later rounds of a replay showed, and returns the miss of its first."""
    trial.later_hits += attempt.outcome == "reproduced"
    trial.later_misses += attempt.rounds - 1 - bool(attempt.violation)
    return replace(attempt, outcome="missed", violation=None, diagnosis=None)
