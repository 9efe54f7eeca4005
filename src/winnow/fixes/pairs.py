"""The replays of one trace on the old build and on the new one, and which of them count. No I/O.

checking.py has the rules, and decides on all the traces of a bug.
"""

import math
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from msgspec.structs import replace

from winnow.diagnosis.record import difference
from winnow.fixes import evidence
from winnow.fixes.counts import count
from winnow.fixes.reports import Source
from winnow.replay.attempt import Attempt
from winnow.trace.crash_names import end_in_two_messages
from winnow.trace.sameness import has_only_other_causes, is_similar_crash, may_be_same_crash
from winnow.trace.targets.target import Check
from winnow.trace.violation import Violation

NeighbourKind = Literal["paired", "one-of-many-delays", "longer-ending", "later-start", "real-time"]

# A trace is given up when fewer than about one in so many of its replays tell anything.
PATIENCE = 6
# After two replays that could not even start, a third tells no more.
_MOST_FALSE_STARTS = 2
# When the new build goes wrong in some other way, the old one gets so many replays to do so too.
SECOND_LOOK = 12
# Time is skipped for as long as the old build fails about once in so many replays with it.
_SKIPPING_PATIENCE = 4

# How the replays of a trace treat idle time. "on-trial" skips it unless that seems to hide the bug.
Skipping = Literal["never", "on-trial", "always"]


class Spacing(NamedTuple):
    """How close one of many delays is to the next, and the narrowest race that they are to meet.

    Say that they are 4 ms apart, for a window of 5 ms. While none slips by over 0.5 ms, one of them
    must fall in it. Those that slip further land at random, 1.25 times in the window on average.
    Each must then be made four times, for it to be missed less than once in a hundred checks.
    """

    step_s: float
    window_s: float

    def share_tried_by(self, attempt: Attempt) -> float:
        if attempt.tally.slip_s <= (self.window_s - self.step_s) / 2:
            return 1.0
        return 1 / math.ceil(math.log(100) * self.step_s / self.window_s)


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
    ending_s: float = 0.0  # how much longer than the result it waits at its end
    spacing: Spacing | None = None  # if it is one of many delays
    # It is needed only if the old build passes that other neighbour.
    unless_seen_in: "PairedReplays | None" = None
    is_minimal: bool = False  # it is a certified result, or the neighbour of one
    lacks_steering: bool = False  # the result is steered by a seed, and this is not
    is_original: bool = False  # the result was cut from it, and it may have ended in two bugs
    source: Source = Source()  # noqa: RUF009 (frozen)
    check: Check = Check(())  # noqa: RUF009 (frozen); the judge's
    changed_clients: frozenset[int] = frozenset()  # of the result: see clients.py
    skipping: Skipping = "never"  # a variation of the result always skips, whatever this says
    old: list[Attempt] = field(default_factory=list)
    new: list[Attempt] = field(default_factory=list)
    has_troubled_its_own_judge: bool = False  # even that could not judge a run of the new build

    @property
    def is_measured(self) -> bool:
        """Whether the confidence holds for this trace. The others only vary the result's timing."""
        return self.result is None or self.has_other_seeds

    @property
    def needs_real_time(self) -> bool:
        """Whether its next replays must wait out idle time, on both builds."""
        return self.skipping == "never" or self._may_skipping_hide_the_bug

    @property
    def _may_skipping_hide_the_bug(self) -> bool:
        if self.skipping != "on-trial":
            return False
        skipped = count([each for each in self.old if each.skipped_s])
        return skipped.conclusive >= _SKIPPING_PATIENCE * (skipped.reproduced + 1)

    def _telling(self, attempts: list[Attempt]) -> list[Attempt]:
        """Leaves out the clean replays in skipped time, if that may be why they are clean."""
        if not self._may_skipping_hide_the_bug:
            return attempts
        return [it for it in attempts if not (it.skipped_s and count([it]).clean)]

    @property
    def of_old(self) -> list[Attempt]:
        """Lists the old build's replays as they count.

        Any that was short of CPU is inconclusive, whatever its outcome, since keeping only the
        failing ones would inflate the bug's rate.
        """
        starved = Attempt("inconclusive", "", reason="the machine is overloaded")
        made = self._telling(self.old)
        return [starved if each.was_starved else self._as_counted(each) for each in made]

    @property
    def of_new(self) -> list[Attempt]:
        """Lists the new build's replays as they count."""
        return [*map(self._as_counted, self._telling(self.new))]

    @property
    def hits(self) -> list[Attempt]:
        """Lists the replays in which the new build reproduced the bug."""
        return hits_among(self.of_new)

    @property
    def doubted_hits(self) -> list[Attempt]:
        """Lists those in which it did so while the machine was in trouble."""
        return [each for each in self.new if evidence.is_doubted_hit(each, self.violation)]

    @property
    def needs_old_build(self) -> bool:
        return self.kind == "paired" or count(self.of_new).clean < len(self.new) or bool(self.old)

    @property
    def was_set_up(self) -> bool:
        """Whether the new build sent the messages that set the race up. If one has been renamed, a
        clean replay says nothing. Most of an original's drops have no bearing on its bug.
        """
        hits = hits_among(self.old)
        return evidence.met_as_many(hits, self.new) and (
            self.is_original or evidence.met_each(hits, self.new, self.is_minimal)
        )

    def chances_in(self, attempts: list[Attempt]) -> int:
        """Counts the replays in which the bug had its chance to show."""
        chances = [*filter(self._was_a_chance, attempts)]
        if self.spacing is None:
            return len(chances)
        return int(round(sum(map(self.spacing.share_tried_by, chances)), 6))

    def _was_a_chance(self, attempt: Attempt) -> bool:
        seen = attempt.violation
        if attempt.outcome != "missed" or seen is None or not self.is_measured:
            return attempt.outcome != "inconclusive"
        return attempt.is_played_out or self._is_second_bug(seen)

    def _is_second_bug(self, seen: Violation) -> bool:
        return self.is_original and has_only_other_causes(self.violation, seen)

    @property
    def new_troubles(self) -> list[Attempt]:
        """Lists the replays in which the new build went wrong as the old one never did here, and
        in a way that may be the same bug in another guise.
        """
        # Another bug that comes before this one shows in a miss of the new build, and would stay
        # behind every hit of the old one.
        passed = (each for hit in hits_among(self.of_old) for each in hit.on_the_way)
        ends = (*self.of_old, *(Attempt("missed", "", violation=each) for each in passed))
        old = [each for each in ends if not self._may_be_the_bug(each)]
        suspects = filter(self._is_suspect, self.of_new)
        troubles = [each for each in suspects if not evidence.is_known(each, old)]
        # Among hundreds of replays with odd timing, one may go unjudged by chance. It is replaced.
        is_chance = not self.is_measured and len(troubles) == 1 and not troubles[0].violation
        return [] if is_chance else troubles

    def _may_be_the_bug(self, attempt: Attempt) -> bool:
        """The old build, too, may have had the bug's own crash without some chance remark."""
        return bool(attempt.violation and may_be_same_crash(self.violation, attempt.violation))

    def _is_suspect(self, attempt: Attempt) -> bool:
        seen = attempt.violation
        if attempt.outcome != "missed" or seen is None:
            return attempt.outcome == "inconclusive" and attempt.is_unknown
        if not (self.is_original and self._was_a_chance(attempt)):
            return True
        # A long run passes close to many bugs, of which the old build's hits keep no record.
        is_on_the_way = (seen.after_input or 0) < (self.violation.since_input or 0)
        return not (is_on_the_way or self._is_second_bug(seen))

    @property
    def has_more_troubles(self) -> bool:
        """Whether the new build spoils its replays more often than the old one does."""

        def spoilt_and_all(attempts: list[Attempt]) -> tuple[int, int]:
            own = sum(each.outcome != "inconclusive" or each.is_unknown for each in attempts)
            return own - self.chances_in(attempts), own

        return evidence.is_commoner(*spoilt_and_all(self.of_new), *spoilt_and_all(self.of_old))

    def crashes_in(self, attempts: list[Attempt]) -> tuple[int, int]:
        """Counts the hits together with the crashes that resemble them, and all judged replays."""
        crashes = len(hits_among(attempts)) + len(self._similar_among(attempts))
        return crashes, count(attempts).conclusive

    def _similar_among(self, attempts: list[Attempt]) -> list[Attempt]:
        missed = (each for each in attempts if each.outcome == "missed")
        return [
            it for it in missed if it.violation and is_similar_crash(self.violation, it.violation)
        ]

    def has_crashes_to_count(self, result: "PairedReplays") -> bool:
        """Whether the new build has a crash here that only a count can show to be another. The
        result's count does for all of its own. In other traces, another last message does too.
        """
        recorded = self.violation.witnesses[0]
        return any(
            self is result
            or not (
                evidence.is_known(each, result.of_new)
                or (each.violation and end_in_two_messages(recorded, each.violation.witnesses[0]))
            )
            for each in self._similar_among(self.of_new)
        )

    def is_unlike_the_result(self, attempt: Attempt) -> bool:
        """Says whether this replay, of a minimized trace with its timing varied, shows a mistake
        that no failure of the unvaried trace showed. If so, it may have met another bug.
        """
        return self.result is not None and is_unlike(self.result.old, attempt)

    def _as_counted(self, attempt: Attempt) -> Attempt:
        # A neighbour's hit is put down to another bug only if the old build has that one there too.
        # Otherwise it may be the same bug, showing in a new way.
        if self.is_unlike_the_result(attempt):
            others = [*filter(self.is_unlike_the_result, self.old)]
            if others and not is_unlike(others, attempt):
                return replace(attempt, outcome="missed")
        return evidence.unless_blind(attempt, self.violation.invariant)

    def replays_to_have(self, times: int) -> list[tuple["PairedReplays", bool]]:
        """Lists the replays that are still needed for the bug to have had `times` chances on each
        build. The two builds take turns, so that they meet the same load.
        """
        lacking = {}
        for is_old, made in ((False, self.of_new), (True, self.of_old)):
            false_starts, chances = sum(not each.has_run for each in made), self.chances_in(made)
            if false_starts >= _MOST_FALSE_STARTS or is_futile(len(made), chances):
                return []
            lacking[is_old] = times - chances
        if not self.needs_old_build:
            del lacking[True]
        if self.new_troubles:  # see whether the old build has them too
            lacking[True] = max(lacking[True], SECOND_LOOK - len(self.old))
        turns = range(max(lacking.values()))
        return [(self, side) for turn in turns for side in lacking if turn < lacking[side]]


def hits_among(attempts: list[Attempt]) -> list[Attempt]:
    return [each for each in attempts if each.outcome == "reproduced"]


def is_unlike(hits: list[Attempt], hit: Attempt) -> bool:
    usual, seen = [each.diagnosis for each in hits if each.diagnosis], hit.diagnosis
    return seen is not None and bool(usual) and all(difference(each, seen) for each in usual)


def is_futile(replays: int, telling: int, patience: int = PATIENCE) -> bool:
    return replays >= patience * (telling + 2)
