"""Runs fewer replays at once when they are starved of CPU, and slowly more again when not."""

import math

_SHRINKING = 0.75
# One more replay may run at a time after so many rounds in which none was starved.
_ROUNDS_FOR_A_SLOT = 3
# If even lone replays keep starving, the load is not ours, and may never end.
_STARVED_ALONE_TO_STOP_WAITING = 40


class Crowding:
    def __init__(self, room: float = math.inf) -> None:
        """`room` is how many replays may run at once at first."""
        self._room = room
        self._starved_alone = 0

    @property
    def is_hopeless(self) -> bool:
        return self._starved_alone >= _STARVED_ALONE_TO_STOP_WAITING

    def slots(self, jobs: int) -> int:
        return int(min(jobs, self._room))

    def learn(self, was_starved: bool, running: int) -> None:
        """Adjusts how many replays may run at once, after one has ended.

        `was_starved` says whether it was short of CPU, and `running` how many were running then.
        """
        if was_starved:
            self._room = max(min(self._room, _SHRINKING * running), 1.0)
            self._starved_alone += running == 1
        else:
            self._room += 1 / (_ROUNDS_FOR_A_SLOT * self._room)
            self._starved_alone = 0
