"""The rules that give a controller's timers their time in a replay.

A timer leaves no mark in a recording except the time that passed. To keep all of that time would
make every replay as long as the recording, so it is kept only where there is a sign that it
mattered:

    wait     the input came after a silence
    pace     no input was left out between two groups, so they stay as far apart as they were
    ending   the violation came well after the last input that touched the broken link or host

The search finds any other timer by trying longer waits.
"""

from collections.abc import Container, Iterator, Sequence

from msgspec import Struct

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND, class_of
from winnow.replay.derive import limits
from winnow.replay.derive.cuts import edge_to, kept_wait_s
from winnow.replay.derive.pruning import Window
from winnow.replay.derive.reading import Mark
from winnow.replay.graph import END, Edge
from winnow.replay.history import Habits
from winnow.trace.events import Message, Trace
from winnow.trace.scenarios.kinds import touched_by

# If all the long waits of a trace add up to at most this many times `grace`, all are kept.
_WAITS_KEPT_IN_GRACES = 2
# Timers that are longer than this are left to the search.
_LONGEST_IN_GRACES = 3
# A timer may have been started by an input this long before the one that the witness names.
_EARLIER_IN_GRACES = 0.5
_MARGIN = 1.2
_CRASH_MARGIN = 1.5
_EXPIRY_MARGIN = 2  # controllers jitter their timeouts
_JUST_BEFORE_IN_GRACES = 0.25
_PAUSE_IN_DELAYS = 2  # the controller's batching delay is learned without its busy time


def wait(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Yields waits, so that an input that came after a silence in the recording waits as long
    again.
    """
    for index in range(len(windows)):
        if seconds := kept_wait_s(windows, index, habits):
            yield edge_to("wait", windows, index, None, seconds)


def between_bursts(
    bursts: Sequence[list[Mark]], kept: Container[int], habits: Habits
) -> Iterator[Edge]:
    """Yields the waits that keep the time between one burst of inputs and the next.

    A burst is a group of inputs after which the network is left to go quiet. Two bursts with no
    input left out between them stay as far apart as they were. Where inputs were left out, the long
    waits among them are passed on to the next input that is kept.
    """
    long_s = [_long_waits_s(burst, habits) for burst in bursts]
    keeps_all_waits = sum(long_s) <= _WAITS_KEPT_IN_GRACES * habits.grace_s
    last: Mark | None = None  # the first kept input of the last burst that had one
    is_unpruned = True  # since then, or since the start
    left_s = 0.0
    for burst, waits_s in zip(bursts, long_s, strict=True):
        inputs = burst[:-1]
        first = next((mark for mark in inputs if mark.number in kept), None)
        if first is None or first.number is None:
            is_meant = not inputs and (is_unpruned or burst[-1].record.line.id is not None)
            left_s += waits_s if (last or not inputs) and (keeps_all_waits or is_meant) else 0.0
            is_unpruned &= not inputs
            continue
        if last and is_unpruned and first is inputs[0] and not first.record.line.after:
            seconds = (first.time_us - last.time_us) / 1e6
            yield Edge("pace", first.number, last.number, seconds=seconds)
        elif left_s:
            yield Edge("wait", first.number, seconds=left_s + first.record.line.wait_s)
        last, left_s = first, 0.0
        is_unpruned = all(mark.number in kept for mark in inputs)
    if left_s:
        yield Edge("wait", END, seconds=left_s)


def _long_waits_s(burst: list[Mark], habits: Habits) -> float:
    waits_s = (mark.record.line.wait_s for mark in burst)
    return sum(seconds for seconds in waits_s if limits.is_long_wait(seconds, habits))


class Onset(Struct, frozen=True):
    """How long after each input the violation came, and which inputs touched the place
    that broke.
    """

    ago_s: dict[int, float] = {}  # from each input to the violation, the latest first
    named: frozenset[int] = frozenset()  # the last inputs that touched what the witness names
    # A crash, a flow's timeout or another timer came this long after the last input, with a margin.
    # If there was no input, it counts from the end of the start-up.
    after_last_input_s: float = 0.0


def ending(onset: Onset, kept: Sequence[int], habits: Habits) -> Iterator[Edge]:
    """Yields the waits that keep a replay running until a timer has had time to bring the
    violation.

    They do not slow a replay that reproduces the bug, since the wait ends when the violation comes.
    """
    grace_s, is_kept = habits.grace_s, set(kept)
    named_s = [onset.ago_s[number] for number in onset.named & is_kept]
    reach_s = max((each for each in named_s if each <= _LONGEST_IN_GRACES * grace_s), default=0.0)
    if reach_s > _EARLIER_IN_GRACES * grace_s / 4:
        reach_s += _EARLIER_IN_GRACES * grace_s
    earliest, is_unpruned = None, True
    for number, ago_s in onset.ago_s.items():
        # Where nothing was pruned since, the replay may simply have been the quicker run.
        is_unpruned = is_unpruned and number in is_kept
        if number in is_kept and (ago_s <= reach_s or (is_unpruned and ago_s <= grace_s)):
            earliest = number
    if earliest is not None and limits.is_long_wait(onset.ago_s[earliest], habits):
        yield Edge("ending", END, earliest, seconds=_MARGIN * onset.ago_s[earliest])
    if kept and limits.is_long_wait(onset.after_last_input_s, habits):
        yield Edge("ending", END, kept[-1], seconds=onset.after_last_input_s)
    elif not onset.ago_s and limits.is_long_wait(onset.after_last_input_s, habits):
        yield Edge("ending", END, seconds=onset.after_last_input_s)


def find_onset(trace: Trace, marks: list[Mark]) -> Onset:
    """Works out when the trace's violation came, and which inputs last touched what broke.

    `marks` are all the trace's inputs and waits for a quiet network, from the start-up on.
    """
    grace_s, violation = trace.header.target.check.grace_s, trace.summary.violation
    if not (violation and marks):
        return Onset()
    is_crash = violation.came_at_once
    known_s = trace.summary.seconds if is_crash else trace.summary.late_violation_s
    if all(mark.number is None for mark in marks):
        return Onset(
            after_last_input_s=_CRASH_MARGIN * max((known_s or 0) - trace.summary.startup_s, 0)
        )
    end_s = known_s or _onset_s(trace, *marks[-2:])
    inputs = {mark.number: mark for mark in reversed(marks) if mark.number is not None}
    ago_s = {number: end_s - mark.time_us / 1e6 for number, mark in inputs.items()}
    came_after_s = min(ago_s.values(), default=0.0) if known_s else 0.0
    lifetime_s = _expired_lifetime_s(trace, end_s - _JUST_BEFORE_IN_GRACES * grace_s, end_s)
    for_expiry_s = min(_EXPIRY_MARGIN * lifetime_s, _LONGEST_IN_GRACES * grace_s)

    places = {witness.place for witness in violation.witnesses}
    hosts = {f"host {host}" for witness in violation.witnesses for host in witness.hosts}
    latest: dict[str, int] = {}
    for number, mark in inputs.items():
        line = mark.record.line
        for name in () if line.selector or line.replica is not None else touched_by(line):
            if name in places or name in hosts:
                latest.setdefault(name, number)
    # A dead link is the fault itself. A switch may only be where the path happened to end.
    at_the_fault = [number for name, number in latest.items() if name.startswith("link")]
    named = frozenset(at_the_fault or latest.values())
    return Onset(ago_s, named, max(_CRASH_MARGIN * came_after_s, for_expiry_s))


def _onset_s(trace: Trace, since: Mark, last: Mark) -> float:
    """Returns the latest time at which the violation may have begun: that of the controller's last
    write to a switch, during the final wait for the network to go quiet.
    """
    onset_us = last.time_us
    longest_pause_us = 1e6 * _PAUSE_IN_DELAYS * trace.summary.quiet_s
    latest_us = onset_us + 1e6 * _JUST_BEFORE_IN_GRACES * trace.header.target.check.grace_s
    for record in trace.records[since.position : last.position]:
        if record.time_us > min(onset_us + longest_pause_us, latest_us):
            break
        if isinstance(record, Message) and _is_a_write(record):
            onset_us = max(onset_us, record.time_us)
    return onset_us / 1e6


def _is_a_write(message: Message) -> bool:
    return message.dest >= 0 and class_of(message.data) is MessageClass.WRITE


def _expired_lifetime_s(trace: Trace, since_s: float, until_s: float) -> float:
    """The age of the oldest flow entry that timed out between these two times, or 0 if none did."""
    longest_s = 0
    for record in reversed(trace.records):
        if record.time_us < 1e6 * since_s:
            break
        if isinstance(record, Message) and record.source >= 0 and record.time_us <= 1e6 * until_s:
            longest_s = max(longest_s, SOUTHBOUND.age_at_timeout_s(record.data))
    return longest_s
