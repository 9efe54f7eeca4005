"""Learns from hits how long a replay need wait at its end for a timer.

A recording cannot tell whether an input started a timer or only came early, so a replay that does
not hit gives it as long as it had then. A hit with fewer inputs can tell, and it speaks for every
candidate that is part of it. A certificate's replays never take this short cut.
"""

from winnow.replay.attempt import Attempt, Subsequence


class Waits:
    def __init__(self) -> None:
        self._inputs: tuple[int, ...] | None = None  # of the smallest hit
        self._ample_s: dict[int, float] = {}

    def learn(self, subsequence: Subsequence, attempt: Attempt) -> None:
        if attempt.outcome != "reproduced" or subsequence.switches is not None:
            return
        if self._inputs is None or len(subsequence.inputs) < len(self._inputs):
            self._inputs, self._ample_s = subsequence.inputs, attempt.ample_waits_s
        elif self._inputs == subsequence.inputs:
            # Timers have jitter, so the slowest hit counts.
            self._ample_s = {
                number: max(seconds, attempt.ample_waits_s[number])
                for number, seconds in self._ample_s.items()
                if number in attempt.ample_waits_s
            }

    def ample_s(self, subsequence: Subsequence, in_batch: bool) -> dict[int, float]:
        """For some of its inputs, the longest that its replay should wait after each."""
        if in_batch or self._inputs is None or not self._ample_s:
            return {}
        return self._ample_s if set(self._inputs).issuperset(subsequence.inputs) else {}
