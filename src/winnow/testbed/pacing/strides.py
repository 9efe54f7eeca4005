"""Decides how much time may pass before Winnow's loop must run again.

A message always wakes the loop at once. But the loop also has timers of its own, and reads log
files, so it must run now and then though nothing arrives. Each time costs CPU, so the waits begin
short after a piece of work, and grow with the controller's pause:

    the controller has been idle for        10 ms    0.1 s    1 s      10 s
    its clock may move on by                2 ms     12 ms    20 ms    20 ms
    ...or, towards a known deadline, by     2 ms     12 ms    0.12 s   0.25 s
    which may take, in real time            2 ms     6 ms     20 ms    20 ms
"""

from math import inf
from typing import NamedTuple

from winnow.testbed.deployment import Deployment
from winnow.testbed.pacing.speeds import LONGEST_HURRIED_STEP_S

SHORTEST_S = 0.002
_LONGEST_S, _LONGEST_TO_A_DEADLINE_S = 0.02, 0.25
_SHARE_OF_THE_PAUSE, _REAL_SHARE_OF_THE_PAUSE = 1 / 8, 1 / 16
_SHARE_OF_A_LONG_PAUSE = 1 / 256  # which counts after a minute, so that hours cost little too
# The timekeeper ends this wait as soon as the controller falls asleep or opens a port.
_WHILE_BUSY_S = 0.01
_WHILE_DIALLING_S = 0.01  # a caller that was refused tries again within this time


class Stride(NamedTuple):
    length_s: float  # on the controller's clock
    real_s: float


class Strides:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._reads_log_files = any(each.logs for each in deployment.supervisor.members)
        self._listeners, self._dials_until_s = 0, 0.0

    def choose(self, longest_s: float, is_still: bool) -> Stride:
        """A finite `longest_s` is the caller's deadline, before which it only waits for events."""
        deployment = self._deployment
        clock, exchange, now_s = deployment.clock, deployment.exchange, deployment.now_s
        if clock.opened_listeners != self._listeners:
            self._listeners, self._dials_until_s = clock.opened_listeners, now_s + _WHILE_DIALLING_S
        if exchange.holds_any or exchange.conditions.is_slow or now_s < self._dials_until_s:
            length_s = real_s = SHORTEST_S
        elif is_still:
            pause_s = deployment.quiet.pause_s
            length_s = max(_SHARE_OF_THE_PAUSE * pause_s, SHORTEST_S)
            may_be_long = length_s > _LONGEST_S and longest_s < inf and not self._is_polling()
            long_s = max(_LONGEST_TO_A_DEADLINE_S, _SHARE_OF_A_LONG_PAUSE * pause_s)
            length_s = min(length_s, long_s if may_be_long else _LONGEST_S)
            real_s = min(max(_REAL_SHARE_OF_THE_PAUSE * pause_s, SHORTEST_S), _LONGEST_S)
        else:
            length_s = real_s = SHORTEST_S if self._reads_log_files else _WHILE_BUSY_S
        if any(speed > 1 for speed in clock.speeds.values()):
            length_s = min(length_s, LONGEST_HURRIED_STEP_S)
        # Flows that are due a moment apart must expire in that order, and not all at once.
        length_s = min(length_s, longest_s, max(deployment.network.next_expiry_s - now_s, 0.0))
        return Stride(length_s, real_s)

    def _is_polling(self) -> bool:
        """Whether the loop waits for something that will not wake it."""
        deployment = self._deployment
        is_steering = deployment.policy.orders.timers or deployment.clock.speeds
        return bool(self._reads_log_files or is_steering or any(deployment.supervisor.unready()))
