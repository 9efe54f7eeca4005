"""The rules that order messages among themselves, wherever two of them meet.

Between two inputs a run can still go several ways, since each replica has its own timers:

    at the master:   ack from a backup,  port description of switch 7    (or the other way round)
    at switch 7:     flow-mods of replica 0,  flow-mods of replica 1     (the last writer wins)

Each wave is tied to the one before it at the same place. The rest follows.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from itertools import pairwise
from typing import NamedTuple

from winnow.replay.derive import limits
from winnow.replay.derive.cuts import edge_to
from winnow.replay.derive.pruning import Expected, Window, at_any_switch
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.trace.scenarios.lines import Selector

_CHANGES = ("FLOW_MOD", "GROUP_MOD")
_MOST_REPORTERS = 32


def as_written(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """A race that the fuzzer or a scenario decided is decided in the same way again.

    The other rules cannot see it if it held a switch's answer or report, which are in no wave.
    """
    for index, window in enumerate(windows):
        for race in window.opener.races:
            since = max(index - race.since, 0)
            seconds = habits.grace_s if race.within_s is None else race.within_s
            if windows[since].opener.number is not None:
                yield edge_to(
                    "race", windows, since, since, seconds, first=race.first, then=race.then
                )


def at_replicas(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """What reaches a replica waits for what it had last heard from, or said to, someone else."""
    for index, waves in _deliveries(windows):
        # Only a class's first wave can be held, since the gate holds all that a selector fits.
        firsts = {each.fingerprint: each for each in reversed(waves)}
        dealings: dict[Hashable, list[_Dealing]] = defaultdict(list)
        for each in waves:
            for replica, dealing in _dealings_in(each):
                if dealing.is_heard and firsts[each.fingerprint] is each:
                    first = _last_with_another(dealings[replica], dealing, firsts)
                    if first:
                        ends = at_any_switch(first.fingerprint), each.fingerprint
                        yield _race(windows, index, *ends, habits)
                dealings[replica].append(dealing)


class _Dealing(NamedTuple):
    """A wave, as one of the replicas at its ends sees it."""

    wave: Expected
    partner: Hashable
    is_heard: bool  # it tells the replica something, and can be held to do so later


def _last_with_another(
    earlier: list[_Dealing], later: _Dealing, firsts: dict[Selector, Expected]
) -> Expected | None:
    """The wave to tie `later` to. None if its own conversation has been tied to that already."""
    then = later.wave
    for dealing in reversed(earlier):
        wave = dealing.wave
        # What a replica says in one go, it says in that order every time.
        is_one_go = then.fingerprint.type and wave.wave.sent_us == then.wave.sent_us
        if firsts[wave.fingerprint] is not wave:
            continue
        if dealing.partner != later.partner and not is_one_go:
            return wave
        if dealing.partner == later.partner and dealing.is_heard:
            return None
    return None


def _dealings_in(wave: Expected) -> Iterator[tuple[Hashable, _Dealing]]:
    """A request to a switch counts as its answer, which comes at once."""
    whole, loose = wave.wave.fingerprint, wave.fingerprint
    if whole.type:
        is_answered = whole.type.endswith("_REQUEST") and loose.switch is not None
        yield whole.replica, _Dealing(wave, loose.switch, is_answered)
    elif route := wave.wave.route:
        # An answer and a notification come by two connections, which a client reads in any order.
        # The servers of one port share their state, so that calls to any of them meet in one place.
        client = whole.receiver if route.is_reply else whole.sender
        yield client, _Dealing(wave, route.connection, is_heard=route.is_reply)
        yield route.channel, _Dealing(wave, route.connection, is_heard=True)
    elif not whole.state:
        yield whole.receiver, _Dealing(wave, (loose.sender, whole.channel), is_heard=True)
        yield whole.sender, _Dealing(wave, (loose.receiver, whole.channel), is_heard=False)


def at_switches(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Where several replicas write to one switch, they do so in the order in which they ended."""
    for index, waves in _deliveries(windows):
        writers: dict[int | None, dict[Hashable, Selector]] = defaultdict(dict)
        for each in waves:
            fingerprint = each.fingerprint
            if fingerprint.type in _CHANGES:
                writers[fingerprint.switch].pop(fingerprint.replica, None)
                writers[fingerprint.switch][fingerprint.replica] = Selector(
                    fingerprint.switch, "to-switch", fingerprint.type, fingerprint.replica
                )
        for in_order in writers.values():
            for first, then in pairwise(in_order.values()):
                yield _race(windows, index, first, then, habits)


def among_reports(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """A frame that raises packet-ins at several switches has them read as they were answered."""
    for index, window in enumerate(windows):
        reporters = window.opener.reporters
        if len(reporters) <= _MOST_REPORTERS:
            reports = [Selector(switch, "to-controller", "PACKET_IN") for switch in reporters]
            for first, then in pairwise(reports):
                yield _race(windows, index, first, then, habits)


def _deliveries(windows: list[Window]) -> Iterator[tuple[int, list[Expected]]]:
    """For each window, the waves that were delivered in it, in that order."""
    waves: dict[int, list[Expected]] = defaultdict(list)
    for window in windows:
        for each in window.expected:
            if each.wave.delivered_us is not None and not each.wave.is_anonymous:
                waves[each.delivered_in].append(each)
    for index in sorted(waves):
        # In an election nobody's role is known, so no message could be told from another.
        if windows[index].is_led:
            yield index, sorted(waves[index], key=lambda each: each.wave.delivered_us or 0)


def _race(
    windows: list[Window],
    index: int,
    first: Selector,
    then: Selector,
    habits: Habits,
) -> Edge:
    seconds = limits.to_await(0.0, False, habits)
    return edge_to("race", windows, index, index, seconds, first=first, then=then)
