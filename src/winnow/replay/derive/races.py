"""The rules that order messages among themselves, where the order is known to decide something.

The order in which messages reach a replica is not kept, unless the scenario decided it. A recording
shows the order in which they were written to its sockets, and the replica may have read them the
other way round. Where that order matters, the search finds it (late.py). late.py also decides which
of several replicas writes last to an entry of a switch.
"""

from collections.abc import Iterator
from itertools import pairwise

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND
from winnow.replay.derive import limits
from winnow.replay.derive.cuts import edge_to
from winnow.replay.derive.pruning import Window
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.trace.scenarios.lines import Selector

_MOST_REPORTERS = 32
_FRAME_IN = SOUTHBOUND.type_for(MessageClass.FRAME_IN)


def as_written(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Yields the constraints on the order of two messages that the recorded scenario itself spelled
    out, with its `order` key, so that a replay keeps them.

    The other rules would miss one that held a switch's answer or report, which they do not look at.
    """
    for index, window in enumerate(windows):
        for race in window.opener.races:
            since = max(index - race.since, 0)
            seconds = habits.grace_s if race.within_s is None else race.within_s
            if windows[since].opener.number is not None:
                yield edge_to(
                    "race", windows, since, since, seconds, first=race.first, then=race.then
                )


def among_reports(windows: list[Window], habits: Habits) -> Iterator[Edge]:
    """Yields constraints that deliver the packet-ins of one frame, from several switches, in the
    order in which the controller answered them in the recording.
    """
    seconds = limits.to_await(0.0, False, habits)
    for index, window in enumerate(windows):
        reporters = window.opener.reporters
        if len(reporters) <= _MOST_REPORTERS:
            reports = [Selector(switch, "to-controller", _FRAME_IN) for switch in reporters]
            for first, then in pairwise(reports):
                yield edge_to("race", windows, index, index, seconds, first=first, then=then)
