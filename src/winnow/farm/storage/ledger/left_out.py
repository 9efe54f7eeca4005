"""When four of six voters may acknowledge a write without a fifth. It does no I/O.

Say that A, B, C and D have a write. Then A and B are lost, D restarts with an old disk, and C is
reverted by so little that it cannot notice. C, D, E and F would go on without the write.

So a write waits for all voters but one. If two fall behind, the leader names them in every batch
as *left out*:

    0.0 s   E and F fall silent. Four stores apply the writes, and no caller is answered
    2.8 s   the leader's batches begin to name E and F
    7.8 s   each of the four has known that for longer than any unnoticed revert. Answers resume

A store changes those names only as it applies a batch. So wherever a reverted C finds itself, it
either has the write, or knows that E and F prove nothing about it (see quorum.py).
"""

import math

from winnow.farm.storage.ledger.witnesses import LAPSE_S, SLACK_S

LONGEST_UNNOTICED_REVERT_S = LAPSE_S + 2 * SLACK_S
# A follower is late while it owes its answer to a batch on which a quorum agreed this long ago.
LATE_AFTER_S = 0.25
# It has fallen behind once it has been late for this much longer than it has been on time. A
# shorter stall is waited out, since a farm with two stores left out bears fewer further faults.
PATIENCE_S = 2.5
# It has caught up again once it has made up this much of that.
RECOVERY_S = 1.0


class LeftOut:
    """The voters that the last batch which this store has applied names as left out."""

    def __init__(self) -> None:
        self.names: frozenset[str] = frozenset()
        self._since_s = math.inf

    def learn(self, names: frozenset[str], now_s: float) -> None:
        if names != self.names:
            self.names, self._since_s = names, now_s

    def settled(self, now_s: float) -> frozenset[str]:
        """The names, once no unnoticed revert can make this store forget them."""
        return self.names if now_s - self._since_s > LONGEST_UNNOTICED_REVERT_S else frozenset()


class Lateness:
    """Tells the leader whether one follower has fallen behind. No write's safety rests on that."""

    def __init__(self) -> None:
        self.is_behind = True
        self._late_s: float | None = None  # None until its first answer

    def answered(self) -> None:
        if self._late_s is None:
            self._late_s, self.is_behind = 0.0, False

    def refused(self) -> None:
        """It has stopped, or has left the epoch, so there is no need to wait for its silence."""
        if self._late_s is not None:
            self._late_s, self.is_behind = PATIENCE_S, True

    def count(self, seconds: float, was_late: bool) -> None:
        if self._late_s is None:
            return
        self._late_s = min(max(self._late_s + (seconds if was_late else -seconds), 0), PATIENCE_S)
        self.is_behind = self._late_s >= PATIENCE_S - (RECOVERY_S if self.is_behind else 0)
