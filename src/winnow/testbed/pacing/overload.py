"""Slows every clock while a large network keeps the controller busy for long.

A real controller has a machine for each replica, and its switches have processors of their own.
Here they may all share one core. Say that setting up 400 switches then takes 5 s, and that the
controller asks again if a switch has not answered within 0.5 s. It asks all of them ten times,
which takes longer still, and on a slow machine it never catches up.

So once the controller has been at work for a while without a rest, and has exchanged many messages
in that time, all clocks go at an eighth until it rests. Winnow's own clock does too, so every wait
of a scenario keeps its length. To the controller that is a faster processor. Shorter spells of
work, in which its races are decided, keep their pace.

It changes what a controller's timeouts see, so only a search's replays use it, and none of those
that certify a result. journal/what-a-replay-waits-for.md has the figures.
"""

from winnow.testbed.deployment import Deployment

SLOW_SPEED = 0.12  # the timekeeper counts in whole percents
_LONG_SPELL_S, _MANY_EVENTS = 0.1, 500


class OverloadRelief:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._rested_at_s, self._events_then = 0.0, 0

    def look(self, is_still: bool) -> None:
        deployment = self._deployment
        poller, events = deployment.poller, deployment.recording.events
        if is_still:
            self._rested_at_s, self._events_then = poller.now_s, events
        spell_s = poller.now_s - self._rested_at_s
        # A controller that never rests must still come to the end of its `grace`.
        is_long = _LONG_SPELL_S <= spell_s < deployment.target.check.grace_s
        is_overloaded = is_long and events - self._events_then >= _MANY_EVENTS
        is_steered = deployment.policy.orders.timers or deployment.clock.speeds
        deployment.clock.set_common_speed(SLOW_SPEED if is_overloaded and not is_steered else 1)
