"""How many replays this machine has room for, as the replays themselves tell. No I/O."""

import math

from msgspec.structs import replace

from winnow.replay.attempt import Attempt, for_a_batch

_SHRINKING = 0.75
# One slot comes back for so many rounds of sound replays.
_ROUNDS_FOR_A_SLOT = 3
_STARVED_ALONE_TO_STOP_WAITING = 5


class Crowding:
    def __init__(self) -> None:
        self._room = math.inf
        self._starved_alone = 0

    def slots(self, jobs: int) -> int:
        return int(min(jobs, self._room))

    def weigh(self, attempt: Attempt, running: int, in_batch: bool) -> Attempt:
        """Learns from an attempt that ran with so many in all, and gives it as it should count.

        If even lone replays keep starving, then the load is not ours and may never end. Their hits
        then count, and too many of the others make the search give up, so that the command ends.
        """
        if not attempt.was_starved:
            self._room += 1 / (_ROUNDS_FOR_A_SLOT * self._room)
            self._starved_alone -= self._starved_alone > 0
            return attempt
        self._room = max(min(self._room, _SHRINKING * running), 1.0)
        self._starved_alone += running == 1
        if self._starved_alone <= _STARVED_ALONE_TO_STOP_WAITING:
            return for_a_batch(attempt) if in_batch else attempt
        # A hit must stay as its log has it.
        return attempt if attempt.outcome == "reproduced" else replace(attempt, was_starved=False)
