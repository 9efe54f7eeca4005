"""Finds the replays that take far longer on one machine than the like of them on others. No I/O.

Say that a controller hangs as it starts, on one worker alone. Four of a certificate's replays end
after 2 s, and the fifth would wait out the target's `startup`, while its search stands still. After
15 s it is a *straggler*: it is stopped and made again elsewhere, and the job avoids that machine.

The controller may just as well hang now and then on any machine. So a straggler counts against its
certificate, as one more replay that did not show the bug. To stop it can then pass no batch that
would have failed. Nor can it fail a dependable bug, since five hits of eight are enough.

A fourth would be too many, and is waited for. So only one machine gets two replays of a certificate
at a time, and two sick ones can hold only three.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from winnow.farm.messages import Outcome, Place, Replay, Replayed, Work
from winnow.farm.scheduling.health.setbacks import MOST_SICK_MACHINES
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.outcome import Reason

LEAST_PATIENCE_S = 15.0
TIMES_THE_SLOWEST = 3
LEAST_TO_COMPARE = 3
# With fewer to compare, one of them must be a hit, since a hit may take far longer than a miss.
TIMES_THE_SLOWEST_OF_FEW = 10
MOST_OF_ONE_TRACE = 3


class _Judged(NamedTuple):
    inputs: int
    switches: float
    gaps_s: float
    round_s: float
    is_hit: bool


def _size_of(kept: Subsequence) -> tuple[int, float, float]:
    switches = math.inf if kept.switches is None else len(kept.switches)
    return len(kept.inputs), switches, sum(gap.seconds for gap in kept.gaps)


def holding_enough(running: Sequence[Place], stopped: Sequence[Place]) -> frozenset[str]:
    """The machines that should get no further replay of a certificate until theirs have ended.
    It is told where that certificate's replays are running, and where any were stragglers.
    """
    voices = [each.voice for each in (*running, *stopped)]
    has_one_had_two = len(set(voices)) < len(voices)
    return frozenset(each.voice for each in running if has_one_had_two)


class Stragglers:
    """Watches one search's replays in real time. The others skip the wait for a controller."""

    def __init__(self) -> None:
        self.places: set[Place] = set()  # where one was stopped
        self._judged: list[_Judged] = []
        self._stopped = defaultdict[str, set[int]](set)  # attempts, by their trace's identity

    def note_stop(self, identity: str, number: int, place: Place) -> None:
        """Is told of each straggler again from the job's log, also by a later coordinator."""
        self.places.add(place)
        self._stopped[identity].add(number)

    def note_answer(self, work: Work, outcome: Outcome) -> None:
        if isinstance(work, Replay) and isinstance(outcome, Replayed):
            attempt = outcome.attempt
            if work.real_time and not work.is_whole and attempt.outcome != "inconclusive":
                round_s = attempt.seconds / max(attempt.rounds, 1)
                is_hit = attempt.outcome == "reproduced"
                self._judged.append(_Judged(*_size_of(work.subsequence), round_s, is_hit))

    def give_up_on(self, work: Work, place: Place, ran_s: float) -> Outcome | None:
        """If this task is a straggler, gives the answer that stands for it once it has stopped."""
        if ran_s < LEAST_PATIENCE_S or not (isinstance(work, Replay) and work.real_time):
            return None
        kept, voices = work.subsequence, {each.voice for each in (*self.places, place)}
        if len(voices) > MOST_SICK_MACHINES:
            return None
        inputs, switches, gaps_s = _size_of(kept)
        others = [
            each
            for each in self._judged
            if each.inputs >= inputs and each.switches >= switches and each.gaps_s >= gaps_s
        ]
        are_few = len(others) < LEAST_TO_COMPARE
        if are_few and not any(each.is_hit for each in others):
            return None
        slowest_s = max(each.round_s for each in others) * kept.repeat
        if ran_s < (TIMES_THE_SLOWEST_OF_FEW if are_few else TIMES_THE_SLOWEST) * slowest_s:
            return None
        if len(self._stopped[identity := kept.identity()]) >= MOST_OF_ONE_TRACE:
            return None
        self.note_stop(identity, work.number, place)
        why = f"it was stopped after {ran_s:.0f} s, since others took {slowest_s:.1f} s at most"
        stand_in = Attempt(
            "inconclusive", identity, reason=why, has_run=False, cause=Reason.OVERDUE
        )
        return Replayed(stand_in)
