"""Limits how many messages one workers' machine may send to a coordinator.

NATS cannot limit a sender's rate. So each coordinator counts what it hears from each machine, and
drops what is too much. It also names the machine to the stores, which keep it off the bus for a
while (see storage/machines/gatekeeper.py), since even to read and drop a flood would hold up the
others.
"""

import time

SUBJECT = "flooding"
BARRED_S = 60.0
# An agent sends a heartbeat each second, and one more whenever some of its workers have news.
MESSAGES_PER_S = 1000
LONGEST_BURST_S = 10.0
BYTES_OF_A_MESSAGE = 2**16  # a larger one counts as several


class MessageBudgets:
    def __init__(self) -> None:
        self._spent_until_s: dict[str, float] = {}
        self._heard_s = time.monotonic()
        self._backlog_since_s = self._backlog_until_s = 0.0

    def note_any_message(self) -> None:
        """A store's beacons come all the time, so a silence means that this node was held up.

        All that the machines have sent meanwhile then comes at once, and is no flood.
        """
        now_s = time.monotonic()
        if now_s - self._heard_s > LONGEST_BURST_S:
            self._backlog_since_s, self._backlog_until_s = self._heard_s, now_s + BARRED_S
        self._heard_s = now_s

    def allows(self, machine: str, size_bytes: int) -> bool:
        self.note_any_message()
        now_s = self._heard_s
        since_s = self._backlog_since_s if now_s < self._backlog_until_s else now_s
        spent_s = max(self._spent_until_s.get(machine, 0.0), since_s - LONGEST_BURST_S)
        if spent_s > now_s:
            return False
        spent_s += (1 + size_bytes // BYTES_OF_A_MESSAGE) / MESSAGES_PER_S
        # One that has used up its budget is not heard for a while, in which the stores can act.
        self._spent_until_s[machine] = spent_s + (LONGEST_BURST_S if spent_s > now_s else 0.0)
        return True
