"""The rules that order messages among themselves, wherever two of them meet.

Between two inputs a run can still go several ways, since each replica has its own timers:

    at the master:   ack from a backup,  port description of switch 7    (or the other way round)
    at switch 7:     flow-mods of replica 0,  flow-mods of replica 1     (the last writer wins)

Each wave is tied to the one before it at the same place. The rest follows.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from itertools import pairwise

from winnow.replay.derive import limits
from winnow.replay.derive.cuts import edge_to
from winnow.replay.derive.pruning import Expected, Window, at_any_switch
from winnow.replay.graph import Edge
from winnow.replay.history import Habits, Wave
from winnow.trace.lines import Selector

_CHANGES = ("FLOW_MOD", "GROUP_MOD")
_MOST_REPORTERS = 32


def at_replicas(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """What reaches a replica waits for what it had last heard from, or said to, someone else."""
    for index, waves in _deliveries(windows):
        seen: set[Selector] = set()
        latest: dict[Hashable, tuple[Expected, Hashable]] = {}  # at each replica, and with whom
        for each in waves:
            fingerprint, whole = each.fingerprint, each.wave.fingerprint
            is_new = fingerprint not in seen
            seen.add(fingerprint)
            for replica, other, is_incoming in _places_of(whole, fingerprint):
                first, first_other = latest.get(replica, (each, other))
                latest[replica] = (each, other) if is_new else (each, None)
                # What a replica says in one go, it says in that order every time.
                is_one_go = whole.type and first.wave.sent_us == each.wave.sent_us
                if is_new and is_incoming and first_other not in (None, other) and not is_one_go:
                    earlier = [one.wave for one in waves if one.wave.sent_us <= first.wave.sent_us]
                    yield _race(
                        windows,
                        index,
                        at_any_switch(first.fingerprint),
                        fingerprint,
                        habits,
                        earlier,
                    )


def _places_of(whole: Selector, fingerprint: Selector) -> list[tuple[Hashable, Hashable, bool]]:
    """The replicas that a wave touches, each with the other end, and whether it is told something.

    A request to a switch counts as its answer, which comes at once.
    """
    if whole.state:
        return []
    if whole.type:
        is_answered = whole.type.endswith("_REQUEST") and fingerprint.switch is not None
        return [(whole.replica, ("switch", fingerprint.switch), is_answered)]
    return [
        (whole.receiver, ("peer", fingerprint.sender, whole.channel), True),
        (whole.sender, ("peer", fingerprint.receiver, whole.channel), False),
    ]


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
            if each.wave.delivered_us is not None:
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
    on_the_way: Iterable[Wave] = (),
) -> Edge:
    seconds = limits.to_await(0.0, False, habits, on_the_way)
    return edge_to("race", windows, index, index, seconds, first=first, then=then)
