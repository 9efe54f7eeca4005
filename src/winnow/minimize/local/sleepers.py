"""Tells which replays in real time have done their work, and only sleep from now on. No I/O.

Say that a candidate hit in 0.7 s with 2.2 s skipped, of which 2 s were `grace`. In real time its
last input is in after 0.9 s, and then it needs next to no CPU. So the next replay can have its
slot, and a batch of five takes 6.5 s on one core, and not 14.5 s.
"""

from collections.abc import Collection

from winnow.minimize.entries import BATCH_SIZE
from winnow.replay.attempt import Attempt, Subsequence

# A replay with long waits between its inputs mostly sleeps well before its last. This many times
# its own work is room enough for the next one's start-up to be over before it matters.
_ROOM_FOR_ITS_WORK = 3


class Sleepers:
    def __init__(self, grace_s: float) -> None:
        self._grace_s = grace_s
        self._awake_for_s: dict[str, float] = {}  # by the subsequence's identity
        self._asleep_from_s: dict[int, float] = {}  # by the attempt's number
        self._has_starved = False

    def learn(self, attempt: Attempt) -> None:
        """Once a replay has been short of CPU, none has to share its slot any more."""
        self._has_starved |= attempt.was_starved
        if attempt.outcome == "reproduced" and attempt.skipped_s:
            until_last_input_s = attempt.seconds + max(attempt.skipped_s - self._grace_s, 0)
            most_s = _ROOM_FOR_ITS_WORK * attempt.seconds
            self._awake_for_s[attempt.subsequence] = min(until_last_input_s, most_s)

    def note_start(self, number: int, subsequence: Subsequence, now_s: float) -> None:
        """Of a replay in real time."""
        if awake_for_s := self._awake_for_s.get(subsequence.identity()):
            self._asleep_from_s[number] = now_s + awake_for_s

    def spare_slots(self, running: Collection[int], now_s: float) -> int:
        asleep = sum(self._asleep_from_s.get(number, now_s) < now_s for number in running)
        return 0 if self._has_starved else min(asleep, BATCH_SIZE - 1)
