"""How long an edge is given before the gate gives it up, and which silences are kept.

A limit costs nothing while the run follows its recording. It is what a run pays, once, for an
event that does not come. All are counted while the controller is idle.
"""

from winnow.replay.history import Habits

# A timer with jitter, such as an election's, may take twice as long next time. For a long wait
# that allowance is cut to this share of `grace`.
_JITTER_IN_GRACES = 0.125
# A message that is held keeps the heartbeats behind it waiting, and must not cause an election.
_HOLD_IN_GRACES = 0.075
# Even a controller that never seems to sleep may do so for a tick of its clock.
_SHORTEST_S = 0.004
# What a controller sends a moment later than it did, because of its batching, is still waited for.
_BATCHING_S = 0.03


def to_await(came_after_s: float, is_sure: bool, habits: Habits) -> float:
    """A line that waits in vain goes in late, and may miss a window that only a timer closes.

    So an event that a pruned input may have caused gets no allowance for jitter.
    """
    jitter_s = min(came_after_s, _JITTER_IN_GRACES * habits.grace_s) if is_sure else 0.0
    return came_after_s + jitter_s + max(min(_BATCHING_S, habits.quiet_s), _SHORTEST_S)


def to_hold(span_s: float, habits: Habits) -> float:
    """Longer than its line may wait for something else, so that the line gives up first."""
    return min(to_await(span_s, True, habits) + 2 * habits.quiet_s, longest_hold_s(habits))


def longest_hold_s(habits: Habits) -> float:
    return max(_HOLD_IN_GRACES * habits.grace_s, habits.quiet_s)


def is_timers_work(silence_s: float, habits: Habits) -> bool:
    """Whether a silence was too long to be the controller's batching delay.

    A shorter one is not kept. The batch may end sooner next time, and an input that came before
    its end would then be late. Nothing can be held to prevent that, so the input goes in at once.
    """
    return silence_s >= min(habits.quiet_s, 0.02)


def is_long_wait(seconds: float, habits: Habits) -> bool:
    """Such a wait is there for a timer, and not for a race."""
    return seconds >= min(3 * habits.quiet_s, 0.1)


def to_finish_s(habits: Habits) -> float:
    """Time for the controller to do all that it can do without a message that is held."""
    return max(longest_hold_s(habits) / 2, 2 * habits.quiet_s)
