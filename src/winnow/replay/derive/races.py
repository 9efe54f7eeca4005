"""The rules that order messages among themselves, where the order is known to decide something.

    at switch 7:     flow-mods of replica 0,  flow-mods of replica 1     (the last writer wins)

The order in which messages reach a replica is not kept, unless a line decided it. A recording shows
the order in which they were written to its sockets, and the replica may have read them the other
way round. Where that order matters, the search finds it (proposals.py and late.py).
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from itertools import pairwise

from winnow.replay.derive import limits
from winnow.replay.derive.cuts import edge_to
from winnow.replay.derive.pruning import Expected, Window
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
) -> Edge:
    seconds = limits.to_await(0.0, False, habits)
    return edge_to("race", windows, index, index, seconds, first=first, then=then)
