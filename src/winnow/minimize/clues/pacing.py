"""How long a candidate takes, and the gaps that give a controller's timers their time.

A replay does not sit out the time that pruned inputs took. So a bug that needs a timer keeps noise
alive as filler, unless the noise is traded for gaps.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable

from msgspec.structs import replace

from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Gap, Subsequence
from winnow.replay.graph import END

# Gaps are whole multiples of this, and a shorter one is not worth having.
_GAP_STEP_S = 0.05
# A replay may take longer over the same inputs than the recording did.
_SLACK = 1.2
# A lead keeps only just enough filler for its timer, and on a busier machine the filler took longer
# than the recording says. So a gap that replaces it is generous, and is shortened later.
_FILLER_SLACK = 1.7
_INPUTS_IN_THE_FIRST_ESTIMATE = 16
_LAST_TIMER_OF_A_CRASH_S = 2.0
_LONGEST_TIMER_IN_GRACES = 1.5
_LEAST_LIMIT_S = 120.0


class Pacing:
    def __init__(self, outline: Outline) -> None:
        self.inputs = {each.number: each for each in outline.inputs}
        self.last_timer_s = outline.grace_s or _LAST_TIMER_OF_A_CRASH_S
        self.end_s = max(0.0, outline.end_s - outline.grace_s)
        began_s: dict[int, float] = {}
        for each in outline.inputs:
            began_s.setdefault(each.burst, each.at_s - each.wait_s)
        starts_s = list(began_s.values())
        self._settled_s = dict(zip(began_s, [*starts_s[1:], self.end_s], strict=False))
        self.empty_cost_s = outline.startup_s + outline.grace_s / 2 + 0.25
        # Inputs that are far apart each take a burst's time.
        self._timed_inputs = _INPUTS_IN_THE_FIRST_ESTIMATE
        self._timed_s = self._timed_inputs * self.end_s / max(1, len(began_s)) / 2
        self._awake_share: float | None = None  # of the latest replay that skipped idle time

    @property
    def input_cost_s(self) -> float:
        return self._timed_s / self._timed_inputs

    def learn(self, subsequence: Subsequence, attempt: Attempt) -> None:
        length_s = attempt.seconds + attempt.skipped_s
        if len(subsequence.inputs) >= _INPUTS_IN_THE_FIRST_ESTIMATE:
            self._timed_inputs += len(subsequence.inputs)
            self._timed_s += max(0.0, length_s - _total_s(subsequence) - self.empty_cost_s)
        if attempt.skipped_s and not subsequence.gaps:
            self._awake_share = attempt.seconds / length_s

    def length_s(self, subsequence: Subsequence) -> float:
        """In the controller's seconds, which is what it costs in real time."""
        inputs_s = self.input_cost_s * len(subsequence.inputs)
        return self.empty_cost_s + min(inputs_s + _total_s(subsequence), _SLACK * self.end_s)

    def cost_s(self, subsequence: Subsequence) -> float:
        """Where idle time is skipped, a gap costs next to nothing."""
        if self._awake_share is None:
            return self.length_s(subsequence)
        return self._awake_share * self.length_s(replace(subsequence, gaps=()))

    def limit_s(self, subsequence: Subsequence) -> float:
        """After this long, its replay is taken to hang."""
        length_s = self.length_s(subsequence) + _total_s(subsequence)
        return _LEAST_LIMIT_S + 10 * length_s + 2 * self.end_s

    def gaps_at_same_pace(
        self, lead: Subsequence, kept: tuple[int, ...], total_s: float
    ) -> tuple[Gap, ...]:
        """Gaps of no more than `total_s` in all, that keep some of a lead's inputs as far apart.

        The latest gaps come first: most timers that matter still run shortly before the end.
        """
        lead_gaps_s = {gap.before: gap.seconds for gap in lead.gaps}
        gaps = []
        first = len(lead.inputs) + 1
        for last_kept, number in zip((*reversed(kept), None), (END, *reversed(kept)), strict=True):
            if total_s < _GAP_STEP_S / 2:
                break
            # The lead's inputs from `first` up to `end` lie between the two. Mostly there are none.
            first = end = first - 1
            if not end or lead.inputs[end - 1] != last_kept:
                first = 0 if last_kept is None else bisect_right(lead.inputs, last_kept)
            seconds = lead_gaps_s.get(number, 0.0)
            if first < end:
                pruned = lead.inputs[first:end]
                stretch = zip((last_kept, *pruned), (*pruned, number), strict=True)
                most_s = min(self._at_s(number) - self._at_s(last_kept), total_s)
                seconds = _SLACK * self._elapsed_s(stretch, lead_gaps_s, most_s)
            if seconds >= _GAP_STEP_S:
                steps = math.ceil(round(seconds / _GAP_STEP_S, 6))
                seconds = round(min(steps * _GAP_STEP_S, total_s), 2)
                total_s -= seconds
                if seconds >= _GAP_STEP_S:
                    gaps.append(Gap(number, seconds))
        return tuple(sorted(gaps, key=_position))

    def _elapsed_s(
        self, steps: Iterable[tuple[int | None, int]], gaps_s: dict[int, float], most_s: float
    ) -> float:
        elapsed_s = 0.0
        for previous, number in steps:
            filler_s = _FILLER_SLACK * self._unforced_s(previous, number)
            elapsed_s += max(gaps_s.get(number, 0.0), filler_s)
            if elapsed_s >= most_s:
                return most_s
        return elapsed_s

    def with_its_last_timers(self, subsequence: Subsequence) -> Subsequence:
        """Ends no sooner after any of its latest inputs than the recording did."""
        agos_s = (self.end_s - self._at_s(number) for number in subsequence.inputs)
        ago_s = max((each for each in agos_s if each <= self.last_timer_s), default=0.0)
        seconds = round(_SLACK * ago_s, 1)
        is_longer = all(seconds > gap.seconds for gap in subsequence.gaps if gap.before == END)
        return with_time_at_the_end(subsequence, seconds) if seconds and is_longer else subsequence

    def with_all_time_at_the_end(self, subsequence: Subsequence) -> Subsequence:
        """No gaps between its inputs, and then time enough for most timers."""
        seconds = _LONGEST_TIMER_IN_GRACES * self.last_timer_s
        return with_time_at_the_end(replace(subsequence, gaps=()), seconds)

    def _at_s(self, number: int | None) -> float:
        if number is None:
            return 0.0
        return self.end_s if number == END else self.inputs[number].at_s

    def _unforced_s(self, previous: int | None, number: int) -> float:
        """About how long it is from one input to the next, if no gap lies between them."""
        wait_s = 0.0 if number == END else self.inputs[number].wait_s
        if previous is None:
            return wait_s
        until_s = min(self._at_s(number), self._settled_s[self.inputs[previous].burst] + wait_s)
        return max(0.0, until_s - self._at_s(previous))


def with_time_at_the_end(subsequence: Subsequence, seconds: float) -> Subsequence:
    gaps = [gap for gap in subsequence.gaps if gap.before != END]
    return replace(subsequence, gaps=(Gap(END, seconds), *gaps))


def with_longest_gap_halved(subsequence: Subsequence) -> Subsequence | None:
    """None if no gap is worth shortening. The one at the end costs a hit nothing."""
    between = (gap for gap in subsequence.gaps if gap.before != END)
    longest = max(between, key=lambda gap: gap.seconds, default=None)
    if longest is None or longest.seconds < 10 * _GAP_STEP_S:
        return None
    halved = Gap(longest.before, round(longest.seconds / 2, 2))
    gaps = (halved if gap is longest else gap for gap in subsequence.gaps)
    return replace(subsequence, gaps=tuple(gaps))


def _position(gap: Gap) -> int:
    return gap.before


def _total_s(subsequence: Subsequence) -> float:
    return sum(gap.seconds for gap in subsequence.gaps)
