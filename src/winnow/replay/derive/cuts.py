"""The rules that put each input back where it fell among the controller's messages.

An input cuts the stream of events in two. Here it fell between an update and its ack:

    link-up ---- update ---- link-down ---- ack ---- flow-mods

The rule `after` makes link-down wait for the update. The rule `before` holds the ack and the
flow-mods until link-down is in. If the recorded input itself waited for the update, by an `after`
of its own, the rule `aim` makes it wait for that alone.

Each event is ordered only against the input before it and the input after it. Inputs keep their own
order, so the rest follows.
"""

from collections import Counter
from collections.abc import Hashable, Iterator
from math import inf

from msgspec.structs import replace

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_named
from winnow.replay.derive import limits
from winnow.replay.derive.pruning import Expected, Window, at_any_switch, by_role
from winnow.replay.graph import Edge, Rule
from winnow.replay.history import Habits, PlayedLine, Wave
from winnow.trace.scenarios.lines import WAVE_S, Selector
from winnow.trace.scenarios.selecting import contradict

# An ordering may name the second or third message of a kind. Beyond that, two runs seldom agree.
_MOST_WAVES = 3
# Enough to keep a line from going in with the one before, so that the controller reads that first.
_A_MOMENT_S = 0.0001


def edge_to(
    rule: Rule,
    windows: list[Window],
    index: int,
    since: int | None,
    seconds: float,
    *,
    first: Selector | None = None,
    then: Selector | None = None,
) -> Edge:
    """Makes a timing constraint for the input that begins `windows[index]`.

    A window is the stretch of the recording from one kept input to the next. The constraint counts
    its events and its time from the input that begins `windows[since]`, or from the step just
    before if `since` is None.
    """
    numbers = [each.opener.number for each in windows[: index + 1]]
    line = next(number for number in reversed(numbers) if number is not None)
    counted_from = None if since is None else numbers[since]
    return Edge(rule, line, counted_from, first, then, seconds, numbers[index] is None)


def kept_wait_s(windows: list[Window], index: int, habits: Habits) -> float:
    """How many seconds a replay waits before an input, once the input before it has gone in.

    The recorded pause is kept if it was long enough for a timer to matter. A shorter one gives 0,
    and the input then goes in as soon as the events before it have come.
    """
    window, step = windows[index], windows[index].opener
    before = windows[index - 1] if index and windows[index - 1].has_cause else None
    seconds = sum(_meant_wait_s(each, habits) for each in (window.merged if before else [step]))
    if before is None or step.aim:
        return seconds
    last_us = max([before.opener.done_us, *(each.wave.sent_us for each in before.expected)])
    if seconds or limits.is_timers_work((step.time_us - last_us) / 1e6, habits):
        return (step.time_us - before.opener.done_us) / 1e6
    has_waited = any(each.line.wait_s or each.line.after for each in window.merged)
    return _A_MOMENT_S if has_waited and not before.expected else 0.0


def _meant_wait_s(step: PlayedLine, habits: Habits) -> float:
    """The part of the recorded wait before an input that was there to let time pass, and so must be
    kept in a replay.

    If the input waited for an event that never came, all of that time counts.
    """
    seconds = step.line.wait_s if step.aim else step.waited_us / 1e6
    is_in_vain = not step.aim and step.line.after and seconds >= (step.line.within_s or inf)
    is_written = habits.is_scripted and (step.line.wait_s or is_in_vain)
    is_meant = is_written or limits.is_long_wait(seconds, habits)
    return seconds if is_meant else 0.0


def aim(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Yields constraints that make each input which was timed to an event in the recording wait for
    that event again, and go in the moment it comes.
    """
    for index, window in enumerate(windows):
        target, before = window.opener.aim, windows[index - 1] if index else None
        if target is None:
            continue
        # If only pruned inputs came before the event in its burst, it will not come again. If no
        # input at all came before it, a timer sent it, and will do so again.
        if not (target.is_chatter or window.is_sure or (before and before.has_cause)):
            continue
        fingerprint = by_role(target.fingerprint, before or window, habits)
        if target.is_chatter:
            seconds = window.opener.line.wait_s + (window.opener.line.within_s or habits.grace_s)
        else:
            began_us = window.opener.time_us - sum(each.waited_us for each in window.merged)
            came_after_s = max(target.sent_us - began_us, 0) / 1e6
            seconds = limits.to_await(came_after_s, window.is_sure, habits)
            alike = (
                [each for each in before.expected if each.fingerprint == fingerprint]
                if before
                else []
            )
            if len(window.merged) > 1 and not fingerprint.nth:
                fingerprint = _nth(fingerprint, _count(fingerprint, alike))
        yield edge_to("aim", windows, index, None, seconds, first=fingerprint)


def after(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Yields constraints that make each input wait for the last message that each pair of nodes
    exchanged before it in the recording.
    """
    present = _present_in(windows)
    for index in range(1, len(windows)):
        before, target = windows[index - 1], windows[index].opener.aim
        # To wait for anything else would make an aimed line late for its instant. But a heartbeat
        # comes again and again, so a line that was aimed at one needs the other events too.
        if target and not target.is_chatter:
            continue
        wait_s = kept_wait_s(windows, index, habits)
        latest = {
            _conversation_of(each): each
            for each in before.expected
            # Any heartbeat of any member of a store would be mistaken for such a message.
            if not (each.wave.is_anonymous and each.wave.is_like_chatter)
        }
        for last in latest.values():
            fingerprint = at_any_switch(last.fingerprint)
            came_after_s = max(last.wave.sent_us - before.opener.done_us, 0) / 1e6
            seconds = limits.to_await(came_after_s, last.is_sure, habits)
            if seconds < wait_s:
                continue  # it came so early in the line's wait that it cannot be late
            # A wait keeps its length, since a longer outage is noticed by more of the replicas. But
            # if the recording's was noticed, the election that followed is given its time.
            if limits.is_long_wait(wait_s, habits) and before.is_led:
                seconds = limits.to_await(came_after_s, False, habits)
            alike = [
                each for each in present[index - 1] if _takes_in(fingerprint, each.fingerprint)
            ]
            first = _nth(fingerprint, _count(fingerprint, alike))
            yield edge_to("after", windows, index, index - 1, seconds, first=first)


def _conversation_of(wave: Expected) -> Hashable:
    """Returns a key that is equal for all the messages between the same two ends, of any kind.

    A client and its server take turns, so both directions of their connection share a key.
    """
    if wave.wave.route and not wave.wave.is_anonymous:
        return wave.wave.route.connection
    fingerprint = at_any_switch(wave.fingerprint)
    return replace(fingerprint, type=None, subtype=None, contains=None, hex=None, offset=None)


def before(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Yields constraints that hold a message back until an input has gone in, if the recording
    delivered that message soon after that input.
    """
    present = _present_in(windows)
    done: set[tuple[Hashable, int]] = set()
    waves = [each for window in windows for each in window.expected]
    # Those that name no switch come first, since holding them holds those at each switch too.
    for each in sorted(waves, key=lambda each: each.fingerprint.switch is not None):
        fingerprint, index = each.fingerprint, each.delivered_in
        start = min(each.sent_in, index - 1)
        # What follows on a client's connection waits behind the first message that is held there.
        connection = _conversation_of(each) if each.wave.route else fingerprint
        covered = {(fingerprint, index), (connection, index)}
        is_done = {*covered, (replace(fingerprint, switch=None), index)} & done
        if is_done or not _can_be_held(each.wave) or start < 0 or not windows[start].has_cause:
            continue
        earlier = [
            other
            for other in present[start]
            if _takes_in(fingerprint, other.fingerprint) and other.delivered_in < index
        ]
        if not _can_be_told_apart(each, earlier, _is_long(windows, start, habits)):
            continue
        done |= covered
        line_us = windows[index].opener.time_us
        seconds = limits.to_hold((line_us - windows[start].opener.time_us) / 1e6, habits)
        # A message that came long after the line was in no race with it, and is not held.
        if each.wave.sent_us - line_us <= 1e6 * seconds:
            then = _nth(fingerprint, _count(fingerprint, earlier) + 1)
            yield edge_to("before", windows, index, start, seconds, then=then)


def _can_be_held(wave: Wave) -> bool:
    """Whether a replay may hold events like these back.

    A log line cannot be held. A packet-in could be the switch's report of the input itself. And to
    hold one kind of message at every member of a store would stop that store, so that is done only
    if the recording kept that message waiting too.
    """
    fingerprint = wave.fingerprint
    was_kept_waiting = (wave.delivered_us or 0) - wave.sent_us > 1e6 * WAVE_S
    is_a_guess = wave.is_anonymous and not (was_kept_waiting and wave.held_by is None)
    is_a_frame = class_named(fingerprint.type) is MessageClass.FRAME_IN
    return not (fingerprint.state or is_a_frame or is_a_guess)


def _can_be_told_apart(wave: Expected, earlier: list[Expected], is_long: bool) -> bool:
    """Whether a rule that holds this kind of message back would catch the very message that is
    meant, and not a heartbeat or an earlier message of the same kind.
    """
    is_broad = _is_broad(wave.fingerprint)
    if wave.wave.is_like_chatter:
        return not (earlier or is_broad or is_long)
    return not earlier or (_count(wave.fingerprint, earlier) < _MOST_WAVES and not is_broad)


def _present_in(windows: list[Window]) -> list[list[Expected]]:
    """Lists, for each input, the events that were sent after it or were still held when it went in.

    These are the ones that a replay will count when it is to wait for the second or the third
    message of some kind.
    """
    present: list[list[Expected]] = [[] for _ in windows]
    for window in windows:
        for each in window.expected:
            last = each.delivered_in if each.wave.held_by is None else each.sent_in
            for index in range(each.sent_in, last + 1):
                present[index].append(each)
    return present


def _takes_in(fingerprint: Selector, other: Selector) -> bool:
    """Whether every event that matches the description `other` also matches `fingerprint`."""
    is_same_kind = (fingerprint.type, fingerprint.state) == (other.type, other.state)
    is_at_its_switch = fingerprint.switch in (None, other.switch)
    return is_same_kind and is_at_its_switch and not contradict(fingerprint, other)


def _is_long(windows: list[Window], index: int, habits: Habits) -> bool:
    length_s = (windows[index + 1].opener.time_us - windows[index].opener.time_us) / 1e6
    return length_s > limits.longest_hold_s(habits)


def _count(fingerprint: Selector, waves: list[Expected]) -> int:
    """How often events that match `fingerprint` came among these, counting a run of them without a
    pause as one. Each channel is counted by itself, as it is during a replay.
    """
    if _is_broad(fingerprint) or any(
        each.wave.is_like_chatter or each.wave.is_anonymous for each in waves
    ):
        return min(len(waves), 1)
    counts = Counter(each.wave.fingerprint for each in waves)
    return min(max(counts.values(), default=0), _MOST_WAVES)


def _is_broad(fingerprint: Selector) -> bool:
    """Whether a description of messages matches a type of OpenFlow message at any switch, and not
    only at one.
    """
    return fingerprint.type is not None and fingerprint.switch is None


def _nth(fingerprint: Selector, count: int) -> Selector:
    return replace(fingerprint, nth=count) if count > 1 else fingerprint
