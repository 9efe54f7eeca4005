"""Decides whether a build is free of a bug. No I/O.

`fixed`, `regress`, `bisect`, the pytest plugin and a night's rechecks all ask this one question.
One *hit* (a replay that reproduces the bug) proves that it is there. No number of clean replays
proves that it is gone, so every replay on the new build is paired with one on the old build, under
the same conditions and the same load.

First comes the bug's minimized trace, the *result*. If the two builds are alike, each hit is as
likely to fall to the one as to the other. So seven hits on the old build, and none on the new,
happen by luck less than once in a hundred checks, whatever the bug's rate is. That takes 7 pairs of
a result that always comes back, and about 21 of one that comes back a third of the time.

The result was made dependable, so its rate says nothing of the result with fresh seeds, of the
recording that it came from, or of the other minimized traces of the same bug. Each of those is
*measured* by the same rule. If the old build seldom fails in one, it is replayed so often that a
bug which comes once in five replays would show.

The result's *neighbours* are copies with slightly different timing. They search for a bug that has
moved, and each is replayed so often that a bug with the result's rate would show in it. A neighbour
may meet another bug with the very same violation. Its hit is put down to that only if its diagnosis
is unlike the result's, and the old build fails in that other way there too.

Two kinds of neighbour only search for a place to which the bug may have moved, so the old build
replays them only when something has gone wrong on the new one:

- Many delays between the inputs, close to each other, look for a race whose window has moved.
- Ever longer endings look for a timer that fires later. Each is tried if the one before it was
  quick, which it is when the controller is idle and the clock skips that time.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from winnow.diagnosis.record import difference
from winnow.fixes.counts import Counts, count
from winnow.replay.attempt import Attempt
from winnow.trace.errors import BadInputError
from winnow.trace.sameness import has_only_other_causes, same_violation
from winnow.trace.violation import Violation
from winnow.trace.words import counted

Verdict = Literal["fixed", "still-there", "inconclusive"]
NeighbourKind = Literal["paired", "one-of-many-delays", "longer-ending"]

DEFAULT_CONFIDENCE = 0.99
# A trace is given up when fewer than about one in so many of its replays tell anything.
_PATIENCE = 6
# A measured trace in which the old build seldom fails is replayed often enough to show a bug that
# comes once in so many replays. That is one less than the above, since it may also stop earlier.
_RAREST_ONE_IN = _PATIENCE - 1
# After two replays that could not even start, a third tells no more.
_MOST_FALSE_STARTS = 2
# A result must meet all of its few messages. A long trace has hundreds, and some come by chance.
_LEAST_SHARE_MET = 0.85
# A neighbour that only searches gets one in so many of the replays that it takes to see the bug.
# Four of the delays fall in the window of most races, and the longer endings are dear.
_SEARCHERS_SHARE = 4
# A longer ending is tried if each replay of the one before it took fewer real seconds than this.
_QUICK_S = 12


class Assurance(Struct, frozen=True):
    """How much evidence is needed before a build is called free of a bug."""

    confidence: float = DEFAULT_CONFIDENCE  # that a build with the bug as it was does not pass
    least_clean: int = 1  # replays of each measured trace; this can only add to what is needed

    def __post_init__(self) -> None:
        if not 0.5 <= self.confidence < 1:
            raise BadInputError(f"the confidence is {self.confidence:g}; give one such as 0.99")

    @property
    def hits_needed(self) -> int:
        return math.ceil(-math.log2(1 - self.confidence))

    def replays_to_see(self, rate: float) -> int:
        return math.ceil(math.log(1 - self.confidence) / math.log(1 - rate))

    def rate_seen_in(self, replays: int) -> float:
        """The lowest rate of a bug that so many clean replays rule out."""
        return 1 - math.pow(1 - self.confidence, 1 / replays)


class BuildComparison(Struct, frozen=True):
    trace: str
    old: Counts
    new: Counts


class FixReport(Struct, frozen=True):
    verdict: Verdict
    reason: str
    comparisons: list[BuildComparison] = []
    counts: Counts = Counts()  # of all the replays on the new build
    seconds: float = 0.0  # that the replays on both builds took, added up


@dataclass(eq=False)
class PairedReplays:
    """The replays of one trace on the old build and on the new one.

    The caller runs them, and appends each outcome to `old` or `new`.
    """

    name: str
    violation: Violation
    result: "PairedReplays | None" = None  # of a neighbour: the replays of the result itself
    # It lacks the seeds that make the result dependable, so the result's rate says nothing of it.
    has_other_seeds: bool = False
    kind: NeighbourKind = "paired"
    old: list[Attempt] = field(default_factory=list)
    new: list[Attempt] = field(default_factory=list)

    @property
    def is_measured(self) -> bool:
        """Whether the confidence holds for this trace. The others only vary the result's timing."""
        return self.result is None or self.has_other_seeds

    @property
    def on_old(self) -> Counts:
        """Counts the old build's replays.

        Any replay that was short of CPU is left out, whatever its outcome, since keeping only the
        failing ones would inflate the bug's rate.
        """
        starved = Attempt("inconclusive", "", reason="the machine is overloaded")
        return count([starved if each.was_starved else each for each in self.old])

    @property
    def on_new(self) -> Counts:
        return count([*map(self._less_known_bugs, self.new)])

    @property
    def hits(self) -> list[Attempt]:
        """Lists the replays in which the new build reproduced the bug."""
        return [
            each for each in map(self._less_known_bugs, self.new) if each.outcome == "reproduced"
        ]

    @property
    def needs_old_build(self) -> bool:
        return self.kind == "paired" or self.on_new.clean < len(self.new) or bool(self.old)

    @property
    def was_set_up(self) -> bool:
        """Says whether the new build sent the messages that the replay waits for, as the old build
        did whenever it failed.

        If one of them has been renamed, the replay cannot set up the race, and a clean replay then
        says nothing about the bug.
        """
        hits = [each for each in self.old if each.outcome == "reproduced"]
        of_old, of_new = (
            [each.tally.matched + each.tally.caught for each in attempts]
            for attempts in (hits, self.new)
        )
        return bool(hits) and max(of_new, default=-1) >= _LEAST_SHARE_MET * min(of_old)

    def is_unlike_the_result(self, attempt: Attempt) -> bool:
        """Says whether this replay, of a minimized trace with its timing varied, shows a mistake
        that no failure of the unvaried trace showed. If so, it may have met another bug.
        """
        return self.result is not None and _is_unlike(self.result.old, attempt)

    def _less_known_bugs(self, attempt: Attempt) -> Attempt:
        """Counts a replay that ended in another bug as clean, but only if the old build has that
        other bug too. Otherwise it may be the same bug, showing in a new way.
        """
        if self.is_unlike_the_result(attempt):
            others = [*filter(self.is_unlike_the_result, self.old)]
            is_known = others and not _is_unlike(others, attempt)
            return replace(attempt, outcome="missed") if is_known else attempt
        seen = attempt.violation
        if attempt.outcome != "missed" or seen is None or self.result:
            return attempt
        known = (each.violation for each in self.old if each.outcome == "missed")
        if any(each and same_violation(each, seen) for each in known):
            return replace(attempt, violation=None)
        if has_only_other_causes(self.violation, seen):  # the trace ended in two bugs at once
            return replace(attempt, violation=None)
        return attempt

    def replays_to_have(self, times: int) -> list[tuple["PairedReplays", bool]]:
        """Lists the replays that are still needed for each build to have had `times` conclusive
        ones. The two builds take turns, so that they meet the same load.
        """
        lacking = {}
        for is_old, made, counts in ((False, self.new, self.on_new), (True, self.old, self.on_old)):
            false_starts = sum(not each.has_run for each in made)
            if false_starts >= _MOST_FALSE_STARTS or _is_futile(counts.replays, counts.conclusive):
                return []
            lacking[is_old] = times - counts.conclusive
        if not self.needs_old_build:
            del lacking[True]
        return [(self, side) for turn in range(times) for side in lacking if turn < lacking[side]]


def _is_unlike(hits: list[Attempt], hit: Attempt) -> bool:
    usual, seen = [each.diagnosis for each in hits if each.diagnosis], hit.diagnosis
    return seen is not None and bool(usual) and all(difference(each, seen) for each in usual)


def _is_futile(replays: int, telling: int) -> bool:
    return replays >= _PATIENCE * (telling + 2)


class BugCheck:
    """The check of one bug against one build.

    Run the replays that `wanted()` asks for until it asks for none, and then call `report()`.
    """

    def __init__(self, trials: Iterable[PairedReplays], assurance: Assurance) -> None:
        """Each of `trials` collects the replays of one trace of the bug, the minimized trace first.

        The others are read only if the new build does not fail on that one.
        """
        self._untaken = iter(trials)
        self._trials: list[PairedReplays] = []
        self._obstacle = ""
        self._assurance = assurance
        self._take(1)

    def _take(self, most: int | None) -> None:
        try:
            self._trials += islice(self._untaken, most)
        except BadInputError as error:  # a trace cannot be read, or not be compared with the build
            self._obstacle = str(error)

    @property
    def _result(self) -> PairedReplays:
        return self._trials[0]

    @property
    def _others(self) -> list[PairedReplays]:
        return self._trials[1:]

    def wanted(self) -> list[tuple[PairedReplays, bool]]:
        """Lists the replays to run next, the most urgent first.

        Each is a pair: the trace to replay, with its outcomes so far, and True if it is to run on
        the old build.
        """
        hits = ((trial, each) for trial in self._trials for each in trial.hits)
        if not self._trials or any(not trial.is_unlike_the_result(each) for trial, each in hits):
            return []
        result, old = self._result, self._result.on_old
        if not result.new:
            return [(result, False)]  # a bug that is still there mostly needs no more
        if not _is_futile(old.conclusive, old.reproduced):
            times = max(self._pairs_needed(result), self._assurance.least_clean)
            if wanted := result.replays_to_have(times):
                return wanted
        if any(each.has_run for each in result.new):
            self._take(None)
        return [order for each in self._others for order in each.replays_to_have(self._times(each))]

    def report(self) -> FixReport:
        verdict, reason = self._judge()
        made = [each for each in self._trials if each.new]
        compared = [each for each in made if each.needs_old_build]
        return FixReport(
            verdict,
            reason,
            [BuildComparison(each.name, each.on_old, each.on_new) for each in compared],
            count([attempt for each in made for attempt in each.new]),
            round(sum(attempt.seconds for each in made for attempt in (*each.old, *each.new)), 3),
        )

    def _hit(self) -> str:
        for trial in self._trials:
            if hits := trial.hits:
                seen = (hits[0].violation or trial.violation).witnesses[0].text.rstrip(".")
                replays = counted(len(trial.new), "replay")
                return f"the {trial.name} reproduced in {len(hits)} of {replays} ({seen})"
        return ""

    def _pairs_needed(self, trial: PairedReplays) -> int:
        """Says after how many pairs of replays the old build may have failed often enough."""
        old = trial.on_old
        return old.conclusive + max(self._assurance.hits_needed - old.reproduced, 0)

    def _times(self, trial: PairedReplays) -> int:
        """Says how many replays of this trace the new build must pass, before the bug counts as
        gone.

        For a neighbour that follows from how often the old build fails on the minimized trace, or
        on the neighbour if that is less often.
        """
        if trial.hits:  # they are unlike the result's, so see whether the old build has such too
            return 2 * _PATIENCE
        if trial.kind == "longer-ending":
            shorter = self._trials[self._trials.index(trial) - 1]
            if not shorter.on_new.clean or max(each.seconds for each in shorter.new) > _QUICK_S:
                return 0
        result, own = self._result.on_old, trial.on_old
        if trial.is_measured and result.reproduced >= self._assurance.hits_needed:
            most = self._assurance.replays_to_see(1 / _PATIENCE)
            return max(min(self._pairs_needed(trial), most), self._assurance.least_clean)
        measured = [result] if result.reproduced else []
        if 0 < own.reproduced < own.conclusive:
            measured.append(own)
        # Half a miss is added, since a few hits in a row do not show that it never misses.
        rates = [(each.reproduced + 0.5) / (each.conclusive + 1) for each in measured]
        times = self._assurance.replays_to_see(max(min(rates), 1 / _PATIENCE)) if rates else 1
        return times if trial.kind == "paired" else math.ceil(times / _SEARCHERS_SHARE)

    def _judge(self) -> tuple[Verdict, str]:
        if hit := self._hit():
            if all(each.is_unconfirmed for trial in self._trials for each in trial.hits):
                return "inconclusive", f"{hit}, but only on one machine, which may be faulty"
            return "still-there", hit
        if self._obstacle:
            return "inconclusive", self._obstacle
        if self.wanted():
            return "inconclusive", "the time ran out before it had had enough replays"
        for doubt in (self._doubt_about_result(), *map(self._doubt_about_other, self._others)):
            if doubt:
                return "inconclusive", doubt
        old, new = self._result.on_old, self._result.on_new
        telling = sum(each.on_old.reproduced > 0 for each in self._others)
        reason = (
            f"the {self._result.name} reproduced in {old.reproduced} of {old.conclusive} replays "
            f"on the old build, and in none of {new.clean} on the new one, which also survives "
            f"{counted(telling, 'related run')} in which the old one fails "
            f"({100 * self._assurance.confidence:g}% confidence)"
        )
        measured = [each for each in self._trials if each.is_measured]
        rate = self._assurance.rate_seen_in(min(each.on_new.conclusive for each in measured))
        reason += f"; a bug that now comes in under {math.ceil(100 * rate)}% of replays may be left"
        hits_needed = self._assurance.hits_needed
        if rare := [each.name for each in measured if each.on_old.reproduced < hits_needed]:
            reason += (
                f", and so may one that always came less than once in {_RAREST_ONE_IN} replays of "
                f"the {' or the '.join(rare)}"
            )
        longer = [
            each for each in self._others if each.kind == "longer-ending" and each.on_new.clean
        ]
        if longer:
            reason += f"; the longest run that it survives is the {longer[-1].name}"
        if other := next((each for each in self._others if each.on_new.other_violations), None):
            reason += f"; but the {other.name} meets another bug ({other.on_new.complaint})"
        return "fixed", reason

    def _doubt_about_result(self) -> str:
        old, new = self._result.on_old, self._result.on_new
        if new.other_violations:
            return f"the new build breaks in another way ({new.complaint})"
        has_too_few = new.clean < max(old.conclusive, self._assurance.least_clean)
        if new.inconclusive > new.clean and has_too_few:
            return f"only {new.clean} replays on the new build were conclusive ({new.complaint})"
        if old.reproduced < self._assurance.hits_needed or has_too_few:
            why = f" ({old.complaint})" if old.inconclusive > old.conclusive else ""
            return (
                f"the old build reproduced it in only {old.reproduced} of {old.replays} replays"
                f"{why}, so {new.clean} clean ones on the new build may be luck"
            )
        # A slower build may be set up only where it is given longer, and that is as good.
        if not any(each.was_set_up for each in self._trials if each is self._result or each.result):
            return "the new build never sends what the trace needs, so its race was not set up"
        return ""

    def _doubt_about_other(self, trial: PairedReplays) -> str:
        old, new, times = trial.on_old, trial.on_new, self._times(trial)
        if not (old.reproduced or trial.is_measured) and old.conclusive >= times:
            return ""  # it says nothing of this bug
        if new.conclusive < times:
            why = new.complaint or old.complaint
            return f"only {new.conclusive} replays of the {trial.name} were conclusive ({why})"
        if not (new.clean or trial.result) and old.reproduced:
            return f"the {trial.name} never ran clean on the new build ({new.complaint})"
        return ""
