"""How a store's replicas compare with the others'. No I/O.

A leader that is cut off goes on taking writes for ten seconds or more, and so does the follower
that is cut off with it. These are never acknowledged, and must be undone when the two return. NATS
undoes them one at a time, a second or two for each, and until then the replica is in no quorum.

So the launcher drops such a *dead end*, all at once, while the server is down. That may take some
entries with it that were committed. It is safe if another store has applied an entry of a later
term than any in this log. For then three others held that entry, and with it all that was ever
committed of this log. Any election includes one of the three, and the one who tells us is up.
"""

import math
from collections.abc import Mapping, Sequence

from winnow.farm.config import QUORUM
from winnow.farm.launcher.server import RaftState
from winnow.farm.store.roll_call import Report

# A replica is current if it has all that the others had this long ago.
CURRENT_S = 3.0
# NATS undoes this many entries in about the time that a restart takes.
SHORT_END = 2
# A replica that others are ahead of, and that has not moved for this long, is stuck.
STUCK_S = 30.0
# In a swamped server, the ledger's messages wait half a minute or so behind those of the refill.
SWAMPED_S = 300.0


def is_superseded(stream: str, last_term: int, others: Sequence[Report]) -> bool:
    return any(
        other.applied_terms.get(stream, 0) > last_term and stream not in other.damaged
        for other in others
    )


def is_dead_end(stream: str, last_term: int, uncommitted: int, others: Sequence[Report]) -> bool:
    return uncommitted > SHORT_END and is_superseded(stream, last_term, others)


class DeadEnds:
    """Watches the logs of a running server."""

    def __init__(self) -> None:
        self._states: Mapping[str, RaftState] = {}
        self._fed_in_term: dict[str, int] = {}
        self._since_s: dict[str, float] = {}

    def ages_s(
        self, states: Mapping[str, RaftState], others: Sequence[Report], now_s: float
    ) -> dict[str, float]:
        """For how long each log that is a dead end has been one."""
        since_s = {}
        for stream, state in states.items():
            before = self._states.get(stream, state)
            if state.last_index > before.last_index:
                self._fed_in_term[stream] = before.term
            # A log that is catching up ends in old entries too, but the new leader sent those.
            term = max(state.last_term, self._fed_in_term.get(stream, 0))
            if is_dead_end(stream, term, state.last_index - state.committed, others):
                since_s[stream] = self._since_s.get(stream, now_s)
        self._states, self._since_s = states, since_s
        return {stream: now_s - at_s for stream, at_s in since_s.items()}


def is_only_swamped(stream: str, unmoved_s: float, unwritten_s: Mapping[str, float]) -> bool:
    """Whether a server that does not say how far it is may be at work, going by its blocks' ages.

    A refill that comes faster than the disk can take it holds up every answer, for as long as it
    lasts. A restart would only make it longer.
    """
    is_writing = min(unwritten_s.values()) < STUCK_S
    return is_writing and min(unmoved_s, unwritten_s[stream]) < SWAMPED_S


class Pace:
    """Which replicas keep up. It takes proof: one that could not be compared is not current."""

    def __init__(self, streams: Sequence[str]) -> None:
        self._current_at_s = dict.fromkeys(streams, -math.inf)
        self._marks: dict[str, tuple[int, float]] = {}  # where the others were, and when

    def compare(self, positions: Mapping[str, int], others: Sequence[Report], now_s: float) -> None:
        for stream, position in positions.items():
            self._pass_mark(stream, position)
            theirs = [other.positions[stream] for other in others if stream in other.positions]
            if stream not in self._marks and len(theirs) >= QUORUM - 1:
                self._marks[stream] = (max(theirs), now_s)
                self._pass_mark(stream, position)

    def behind(self, now_s: float) -> set[str]:
        return {name for name, at_s in self._current_at_s.items() if now_s - at_s > CURRENT_S}

    def _pass_mark(self, stream: str, position: int) -> None:
        if stream in self._marks and position >= self._marks[stream][0]:
            _, self._current_at_s[stream] = self._marks.pop(stream)
