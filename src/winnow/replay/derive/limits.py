"""How long a replay waits for a recorded event, or holds a message, before it goes on regardless.

A limit costs nothing while a replay follows its recording. It is the time that a replay loses,
once, for an event that does not come. Only the time in which the controller is idle counts.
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
    """How long an input waits for an event that took `came_after_s` to come in the recording.

    A timer may be slower next time, so the event gets up to twice as long. But an input that waits
    in vain goes in late, so there is no such allowance if the event's cause may have been left out
    (`is_sure` is False).
    """
    jitter_s = min(came_after_s, _JITTER_IN_GRACES * habits.grace_s) if is_sure else 0.0
    return came_after_s + jitter_s + max(min(_BATCHING_S, habits.quiet_s), _SHORTEST_S)


def to_hold(span_s: float, habits: Habits) -> float:
    """How long a message may be held back for an input that, in the recording, came `span_s` later.

    It is longer than the input may wait for any event, so that the input goes in before the message
    is let go.
    """
    return min(to_await(span_s, True, habits) + 2 * habits.quiet_s, longest_hold_s(habits))


def longest_hold_s(habits: Habits) -> float:
    return max(_HOLD_IN_GRACES * habits.grace_s, habits.quiet_s)


def is_timers_work(silence_s: float, habits: Habits) -> bool:
    """Whether a silence before an input was too long to be the controller's batching delay.

    A shorter silence is not kept in a replay. The controller may end its batch sooner next time,
    and an input that fell within the batch would then miss it.
    """
    return silence_s >= min(habits.quiet_s, 0.02)


def is_long_wait(seconds: float, habits: Habits) -> bool:
    """Whether a recorded wait before an input is so long that it must be there to let one of the
    controller's timers fire, and not to decide a race between messages.
    """
    return seconds >= min(3 * habits.quiet_s, 0.1)


def to_finish_s(habits: Habits) -> float:
    """How long to hold a message back, so that the controller first does all that it can without
    it.
    """
    return max(longest_hold_s(habits) / 2, 2 * habits.quiet_s)
