"""Tells when a replay in real time is only sleeping, so that another can start on its core.

Say that a trace reproduced the bug in 0.7 s with 2.2 s of idle time skipped, of which 2 s were the
final wait for the controller to mend things (`grace`). In real time its last input is in after 0.9
s, and then it needs next to no CPU. So the next replay can start, and the five that certify a
result take 6.5 s on one core, and not 14.5 s.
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
        """Learns for how long a trace keeps the CPU busy, from a replay of it that reproduced the
        bug.

        Once a replay in real time has been short of CPU, no more are made to overlap.
        """
        self._has_starved |= attempt.was_starved and not attempt.skipped_s
        if attempt.outcome == "reproduced" and attempt.skipped_s:
            # Its race may not be decided until the violation shows, some time after the last input.
            until_last_input_s = attempt.seconds + max(attempt.skipped_s - self._grace_s, 0)
            until_harm_s = until_last_input_s + 1.5 * (attempt.late_s or 0.0)
            most_s = _ROOM_FOR_ITS_WORK * attempt.seconds
            self._awake_for_s[attempt.subsequence] = min(until_harm_s, most_s)

    def note_start(self, number: int, subsequence: Subsequence, now_s: float) -> None:
        """Notes that a replay in real time has started, to predict when it will go idle."""
        if awake_for_s := self._awake_for_s.get(subsequence.identity()):
            self._asleep_from_s[number] = now_s + awake_for_s

    def asleep(self, running: Collection[int], now_s: float) -> list[int]:
        """Those that lend their slots, and that a lone replay need not wait for."""
        numbers = [each for each in running if self._asleep_from_s.get(each, now_s) < now_s]
        return [] if self._has_starved else numbers[:BATCH_SIZE]
