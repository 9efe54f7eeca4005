"""Estimates how long a shortened trace takes to replay, and adds waits for the controller's timers.

A replay does not sit out the time that the inputs that were left out took. So if a bug needs a
timer to fire, inputs that do nothing but pass the time would stay in the result. A *gap* is a plain
wait that takes their place.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache

from msgspec.structs import replace

from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Gap, Subsequence
from winnow.replay.graph import END, Edge

_SHORTEST_GAP_S = 0.05
# On a busier machine, inputs take longer than they did in the recording. So a gap that replaces
# them is this many times as long, and is shortened later.
_SLACK = 2.0
_LONG_FAULTS = 2
# Replays of fewer inputs than this say little of what an input costs.
_INPUTS_TO_TIME = 16
# A trace whose inputs took this long repays a second of planning, and further workers.
LONG_TRACE_S = 8.0


class Pacing:
    def __init__(self, outline: Outline) -> None:
        self.inputs = {each.number: each for each in outline.inputs}
        # The scale of the controller's timers. A crash is judged with no grace, so it gets 2 s.
        self.last_timer_s = outline.grace_s or 2.0
        self.end_s = max(0.0, outline.end_s - outline.grace_s)
        began_s: dict[int, float] = {}
        for each in outline.inputs:
            began_s.setdefault(each.burst, each.at_s - each.wait_s)
        self._settled_s = dict(zip(began_s, [*began_s.values(), self.end_s][1:], strict=True))
        self.empty_cost_s = outline.startup_s + outline.grace_s / 2 + 0.25
        # Until replays tell better, an input is taken to cost half of what a burst of them did.
        self._timed_inputs = _INPUTS_TO_TIME
        self._timed_s = self._timed_inputs * self.end_s / max(1, len(began_s)) / 2
        self._long_ends = {
            each.number: each
            for each in outline.inputs
            if each.failure in self.inputs
            if each.at_s - self.inputs[each.failure].at_s >= self.last_timer_s / 2
        }
        self._steps_of = lru_cache(maxsize=4)(self._find_steps)

    @property
    def input_cost_s(self) -> float:
        return self._timed_s / self._timed_inputs

    def learn(self, subsequence: Subsequence, attempt: Attempt) -> None:
        if len(subsequence.inputs) >= _INPUTS_TO_TIME and not subsequence.gaps:
            self._timed_inputs += len(subsequence.inputs)
            self._timed_s += max(0.0, attempt.seconds + attempt.skipped_s - self.empty_cost_s)

    def cost_s(self, subsequence: Subsequence) -> float:
        """Estimates the seconds that a replay of this shortened trace takes.

        The waits that stand in for removed inputs are not counted, since idle time is skipped.
        """
        return self.empty_cost_s + min(self.input_cost_s * len(subsequence.inputs), self.end_s)

    def is_long(self, subsequence: Subsequence) -> bool:
        """Whether this is a part of a long trace whose inputs take longer than a replay's start."""
        return self.end_s >= LONG_TRACE_S and self.cost_s(subsequence) > 2 * self.empty_cost_s

    def limit_s(self, subsequence: Subsequence) -> float:
        """The seconds after which a replay of this shortened trace is taken to have hung."""
        length_s = self.cost_s(subsequence) + sum(gap.seconds for gap in subsequence.gaps)
        return 120 + 10 * length_s + 2 * self.end_s

    def gaps_at_same_pace(
        self, lead: Subsequence, kept: Sequence[int], total_s: float
    ) -> tuple[Gap, ...]:
        """Returns waits that keep the `kept` inputs as far apart as they were among the inputs of
        `lead`.

        There is `total_s` for the last waits, since most timers that matter are still running
        shortly before the end. The others run while a fault is in force, so there is as much again
        for the waits within each of a few long faults.
        """
        old_gaps_s, ends = {gap.before: gap.seconds for gap in lead.gaps}, {*kept, END}
        wanted_s, last_kept, old_s, elapsed_s = {}, None, 0.0, 0.0
        for previous, number, busy_s in self._steps_of(lead):
            old_s += old_gaps_s.get(number, 0.0)
            elapsed_s += max(old_gaps_s.get(number, 0.0), _SLACK * busy_s)
            if number in ends:
                recorded_s = 1.2 * (self._at_s(number) - self._at_s(last_kept))
                filler_s = min(elapsed_s, recorded_s) if previous != last_kept else 0.0
                wanted_s[number] = max(old_s, filler_s)
                last_kept, old_s, elapsed_s = number, 0.0, 0.0
        granted_s = _latest_first(wanted_s, total_s)
        for failure, recovery in self._long_faults(kept):
            during_s = {at: it for at, it in wanted_s.items() if failure < at <= recovery}
            for number, seconds in _latest_first(during_s, total_s).items():
                granted_s[number] = max(granted_s.get(number, 0.0), seconds)
        return tuple(Gap(*each) for each in sorted(granted_s.items()))

    def _long_faults(self, kept: Sequence[int]) -> list[tuple[int, int]]:
        """The most suspect faults that lasted long enough for a timer, with their recoveries."""
        ends = [each for each in map(self._long_ends.get, kept) if each and each.failure in kept]
        ends.sort(key=lambda each: each.suspicion, reverse=True)
        return [(it.failure, it.number) for it in ends[:_LONG_FAULTS] if it.failure is not None]

    @staticmethod
    def own_gaps(lead: Subsequence, kept: Sequence[int]) -> tuple[Gap, ...]:
        """Returns the waits of `lead`, each moved on to the next input that is kept."""
        seconds: dict[int, float] = defaultdict(float)
        for gap in lead.gaps:
            later = (each for each in kept if gap.before != END and each >= gap.before)
            seconds[next(later, END)] += gap.seconds
        return tuple(Gap(before, round(seconds[before], 2)) for before in sorted(seconds))

    def gaps_in_place_of(
        self, lead: Subsequence, gone: int, orderings: Iterable[Edge]
    ) -> tuple[Gap, ...] | None:
        """Returns waits with which the neighbours of the input `gone` stay just as far apart, or
        None if `own_gaps` nearly does that.

        Each step from one input to the next lasts as long as its wait, or else as long as the
        network took to settle. A bug may need all of that time, and yet not bear much more.
        """
        at, gaps_s = lead.inputs.index(gone), {gap.before: gap.seconds for gap in lead.gaps}
        waits_s = {edge.line: edge.seconds for edge in orderings if edge.rule == "wait"}
        steps = self._steps_of(lead)[at : at + 2]
        own_s = sum(gaps_s.get(it, 0.0) for _, it, _ in steps)
        total_s = sum(
            max(gaps_s.pop(it, 0.0), waits_s.get(it, 0.0), busy_s - self.inputs[it].wait_s)
            for _, it, busy_s in steps
        )
        if total_s < own_s + _SHORTEST_GAP_S:
            return None
        gaps_s[steps[-1][1]] = math.ceil(100 * total_s) / 100
        return tuple(Gap(*each) for each in sorted(gaps_s.items()))

    def _find_steps(self, lead: Subsequence) -> list[tuple[int | None, int, float]]:
        """Lists each input of a trace with the next, and with the seconds between them."""
        pairs = zip((None, *lead.inputs), (*lead.inputs, END), strict=True)
        return [(previous, number, self._busy_s(previous, number)) for previous, number in pairs]

    def _at_s(self, number: int | None) -> float:
        if number is None:
            return 0.0
        return self.end_s if number == END else self.inputs[number].at_s

    def _busy_s(self, previous: int | None, number: int) -> float:
        """Estimates the seconds from one input to the next in a replay that adds no wait between
        them.
        """
        wait_s = 0.0 if number == END else self.inputs[number].wait_s
        if previous is None:
            return wait_s
        until_s = min(self._at_s(number), self._settled_s[self.inputs[previous].burst] + wait_s)
        return max(0.0, until_s - self._at_s(previous))


def _latest_first(wanted_s: dict[int, float], total_s: float) -> dict[int, float]:
    granted_s = {}
    for number, seconds in reversed(wanted_s.items()):
        if min(seconds, total_s) >= _SHORTEST_GAP_S:
            granted_s[number] = round(min(seconds, total_s), 2)
            total_s -= seconds
    return granted_s


def with_time_at_the_end(subsequence: Subsequence, seconds: float) -> Subsequence:
    """Returns the shortened trace with a wait of at least `seconds` after its last input."""
    gaps_s = {gap.before: gap.seconds for gap in subsequence.gaps}
    gaps_s[END] = max(seconds, gaps_s.get(END, 0.0))
    return replace(subsequence, gaps=tuple(Gap(*each) for each in sorted(gaps_s.items())))
