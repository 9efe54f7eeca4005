"""Slows every clock while a start, or a flood of inputs, keeps the controller busy for long.

A real controller has a machine for each replica, and its switches have processors of their own.
Here they may all share one core. Say that setting up 400 switches then takes 5 s, and that the
controller asks again if a switch has not answered within 0.5 s. It asks all of them ten times,
which takes longer still, and on a slow machine it hardly ever catches up.

So once the controller has been at work for a while without a rest, all clocks go at an eighth until
it rests. Winnow's own clock does too, so every wait of a scenario keeps its length. To the
controller that is a faster processor. Shorter spells of work, in which its races are decided, keep
their pace.

It changes what a controller's timeouts see, so only a search's replays use it, and none of those
that certify a result. The bug may be a timeout under the load that an input brings. So it is only
for the start of a large network, and for the layers in which hundreds of far inputs go in at once
(replay/derive/overlap.py), after whose miss a search plays the recorded order.
journal/what-a-replay-costs-at-400-switches.md and the-last-costs-of-a-replay.md have the figures.
"""

from winnow.testbed.deployment import Deployment

SLOW_SPEED = 0.12  # the timekeeper counts in whole percents
_MANY_SWITCHES, _LONG_SPELL_S = 64, 0.05


class OverloadRelief:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        is_large = len(deployment.topology.switches) >= _MANY_SWITCHES
        self._is_on = is_large and deployment.options.slows_when_overloaded
        self.is_amid_layers = False  # the latest input was moved out of its recorded burst

    def look(self, is_still: bool, asleep_at_s: float) -> None:
        """A controller that spins can count as still, though it was last asleep long ago."""
        if not self._is_on:
            return
        deployment, poller = self._deployment, self._deployment.poller
        # A controller that never rests must not be waited for eight times as long.
        may_slow = poller.is_starting_up or self.is_amid_layers
        longest_s = 2 * deployment.target.check.grace_s if may_slow else 0.0
        is_overloaded = not is_still and _LONG_SPELL_S <= poller.now_s - asleep_at_s < longest_s
        is_steered = deployment.policy.orders.timers or deployment.clock.speeds
        deployment.clock.set_common_speed(SLOW_SPEED if is_overloaded and not is_steered else 1)
