"""The rules that put each input back where it fell among the controller's messages.

An input cuts the stream of events in two. Here it fell between an update and its ack:

    link-up ---- update ---- link-down ---- ack ---- flow-mods

`after` gives  update -> link-down.  `before` gives  link-down -> ack  and  link-down -> flow-mods.
If the line was aimed at the update, by an `after` of its own, `aim` gives that edge instead.

Each wave is tied only to the line before it and the line after it. Lines keep their order, so the
rest follows.
"""

from collections import Counter
from collections.abc import Hashable, Iterator

from msgspec.structs import replace

from winnow.replay.derive import limits
from winnow.replay.derive.pruning import WRITES, Expected, Window, at_any_switch, by_role
from winnow.replay.graph import Edge, Rule
from winnow.replay.history import Aim, Habits, PlayedLine, Wave
from winnow.trace.scenarios.lines import WAVE_S, Selector
from winnow.trace.scenarios.selecting import contradict

# Later waves than this are not counted: by then two runs hardly ever agree on the count.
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
    """An edge that the opener of one window carries, counted from the opener of another."""
    numbers = [each.opener.number for each in windows[: index + 1]]
    line = next(number for number in reversed(numbers) if number is not None)
    counted_from = None if since is None else numbers[since]
    return Edge(rule, line, counted_from, first, then, seconds, numbers[index] is None)


def kept_wait_s(windows: list[Window], index: int, habits: Habits) -> float:
    """For how long a line waits again, once the line before is done. 0 if only events time it."""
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
    """An `after` that never came was only time passing."""
    seconds = step.line.wait_s if step.aim else step.waited_us / 1e6
    is_meant = limits.is_long_wait(seconds, habits) or (habits.is_scripted and step.line.wait_s)
    return seconds if is_meant else 0.0


def aim(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """A line that waited for an event waits for that event again, and goes the moment it comes."""
    for index, window in enumerate(windows):
        target, before = window.opener.aim, windows[index - 1] if index else None
        if target is None:
            continue
        # With nothing before it in its burst, the event was the work of a timer that was still
        # running. With only pruned inputs before it, it was theirs.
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
            if len(window.merged) > 1:
                fingerprint = _nth(fingerprint, _count(fingerprint, alike))
        yield edge_to("aim", windows, index, None, seconds, first=fingerprint)


def after(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """A line waits for the last thing that was said in each conversation since the line before."""
    present = _present_in(windows)
    for index in range(1, len(windows)):
        before, target = windows[index - 1], windows[index].opener.aim
        wait_s = kept_wait_s(windows, index, habits)
        latest = {
            _conversation_of(each): each
            for each in before.expected
            # Any heartbeat of any member would pass for such a one.
            if not (each.wave.is_anonymous and each.wave.is_like_chatter)
        }
        for last in latest.values():
            fingerprint = at_any_switch(last.fingerprint)
            # A line that is aimed at an instant must not be made late for it by a guess.
            is_a_guess = not last.is_sure or fingerprint.type in WRITES
            if target and (is_a_guess or _comes_with(target, last)):
                continue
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
            since = _earliest_without(fingerprint, present, windows, index - 1, habits)
            first = _nth(fingerprint, _count(fingerprint, alike))
            yield edge_to("after", windows, index, since, seconds, first=first)


def _conversation_of(wave: Expected) -> Hashable:
    """A client and its server take turns, so both directions of their connection are one."""
    if wave.wave.route and not wave.wave.is_anonymous:
        return wave.wave.route.connection
    fingerprint = at_any_switch(wave.fingerprint)
    return replace(fingerprint, type=None, subtype=None, contains=None, hex=None, offset=None)


def _comes_with(target: Aim, wave: Expected) -> bool:
    """Whether it was sent in the same go, by the same replica."""
    one, other = target.fingerprint, wave.wave.fingerprint
    speakers = [each.sender if each.replica is None else each.replica for each in (one, other)]
    is_near = abs(target.sent_us - wave.wave.sent_us) < 1e6 * WAVE_S / 3
    return is_near and speakers[0] == speakers[1] and not target.is_chatter


def before(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """What was delivered after a line is held until that line is in, should it come early."""
    present = _present_in(windows)
    done: set[tuple[Hashable, int]] = set()
    waves = [each for window in windows for each in (*window.expected, *window.due_only)]
    # The broad classes first, since holding one holds its narrow ones too.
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
        if not earlier:
            start = _earliest_without(fingerprint, present, windows, start, habits)
        line_us = windows[index].opener.time_us
        seconds = limits.to_hold((line_us - windows[start].opener.time_us) / 1e6, habits)
        # What came long after the line was in no race with it. To hold its like can only do harm.
        if each.wave.sent_us - line_us <= 1e6 * seconds:
            then = _nth(fingerprint, _count(fingerprint, earlier) + 1)
            yield edge_to("before", windows, index, start, seconds, then=then)


def _can_be_held(wave: Wave) -> bool:
    """A log line cannot be held, and a packet-in could be the very report of an input. To hold a
    kind of message at every member of a store, on a guess, would stop that store."""
    fingerprint = wave.fingerprint
    return not (fingerprint.state or fingerprint.type == "PACKET_IN" or wave.is_anonymous)


def _can_be_told_apart(wave: Expected, earlier: list[Expected], is_long: bool) -> bool:
    """Whether a hold would be sure to meet this wave, and not chatter or an earlier wave."""
    is_broad = _is_broad(wave.fingerprint)
    if wave.wave.is_like_chatter:
        return not (earlier or is_broad or is_long)
    return not earlier or (_count(wave.fingerprint, earlier) < _MOST_WAVES and not is_broad)


def _present_in(windows: list[Window]) -> list[list[Expected]]:
    """What the gate will count from each line on: what is sent then, or is still in flight."""
    present: list[list[Expected]] = [[] for _ in windows]
    for window in windows:
        for each in window.expected:
            last = each.delivered_in if each.wave.held_by is None else each.sent_in
            for index in range(each.sent_in, last + 1):
                present[index].append(each)
    return present


def _earliest_without(
    fingerprint: Selector,
    present: list[list[Expected]],
    windows: list[Window],
    start: int,
    habits: Habits,
) -> int:
    """How far back one may look for an event, which may be early, without finding another."""
    while start and windows[start - 1].has_cause and not _is_long(windows, start - 1, habits):
        if any(_takes_in(fingerprint, other.fingerprint) for other in present[start - 1]):
            break
        start -= 1
    return start


def _takes_in(fingerprint: Selector, other: Selector) -> bool:
    """Whether it names the other's events too, as one that leaves the switch open does."""
    is_same_kind = (fingerprint.type, fingerprint.state) == (other.type, other.state)
    is_at_its_switch = fingerprint.switch in (None, other.switch)
    return is_same_kind and is_at_its_switch and not contradict(fingerprint, other)


def _is_long(windows: list[Window], index: int, habits: Habits) -> bool:
    length_s = (windows[index + 1].opener.time_us - windows[index].opener.time_us) / 1e6
    return length_s > limits.longest_hold_s(habits)


def _count(fingerprint: Selector, waves: list[Expected]) -> int:
    """As the gate counts: on each channel by itself."""
    if _is_broad(fingerprint) or any(
        each.wave.is_like_chatter or each.wave.is_anonymous for each in waves
    ):
        return min(len(waves), 1)
    counts = Counter(each.wave.fingerprint for each in waves)
    return min(max(counts.values(), default=0), _MOST_WAVES)


def _is_broad(fingerprint: Selector) -> bool:
    """It names OpenFlow messages, at whichever switch."""
    return fingerprint.type is not None and fingerprint.switch is None


def _nth(fingerprint: Selector, count: int) -> Selector:
    return replace(fingerprint, nth=count) if count > 1 else fingerprint
