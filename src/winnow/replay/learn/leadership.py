"""Tells from a recording whether one replica leads, and whether it stays the leader.

Some controllers have no leader, and divide the switches among their replicas instead. A replay then
goes by who is master of the switch at which the harm showed.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of, grants_mastership
from winnow.trace.events import Connection, Input, Message, Node, Settle, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS
from winnow.trace.scenarios.lines import Action

_LEADERS_SHARE = 0.75  # a replica leads if it is master of at least this share of the switches


class Reign(NamedTuple):
    """From the record at `position` on, a switch had this master, or none."""

    position: int
    master: int | None


def is_shared(trace: Trace) -> bool:
    """Whether the replicas had divided the switches among them when the start-up ended, or at most
    of the settles. One that starts early may get nearly all at first.
    """
    masters: dict[int, Node] = {}
    was_shared = []
    for record in trace.records:
        if type(record) is Settle:
            most = max(Counter(masters.values()).values(), default=0)
            was_shared.append(most < _LEADERS_SHARE * len(masters))
        elif type(record) is Message and record.source >= 0 and grants_mastership(record.data):
            masters[record.source] = record.dest
    return any(was_shared[:1]) or 2 * sum(was_shared) > len(was_shared)


def hurt_switch(trace: Trace) -> int | None:
    """The switch that has no master, or at which the failing frame went wrong."""
    for witness in trace.summary.violation.witnesses[:1] if trace.summary.violation else ():
        if witness.path:
            return witness.path[-1].switch
        if (number := witness.place.removeprefix("switch ")).isdecimal():
            return int(number)
    return None


def reigns_over(trace: Trace, switch: int | None) -> Iterator[Reign]:
    master: int | None = None
    for position, record in enumerate(trace.records):
        now = master
        if type(record) is Connection and (record.switch, record.replica) == (switch, master):
            now = None
        elif type(record) is Message and record.source == switch:
            if grants_mastership(record.data):
                now = ~record.dest
            elif ~record.dest == master and class_of(record.data) is MessageClass.GRANT:
                now = None
        if now != master:
            master = now
            yield Reign(position, master)


def is_unsettling(action: Action) -> bool:
    """Whether an input of this kind, such as a crash or a partition, may cause a new master."""
    return any(
        KINDS[each].upsets or KINDS[each].delays
        for each in (action, FAILURE_OF.get(action, action))
    )


def has_steady_master(lines: list[Input | Settle], grace_s: float) -> bool:
    """Whether the recording's master only ever changed within `grace_s` of a fault that explains
    it.

    If so, a replay in which the master changes by itself was disturbed, and its outcome is not
    counted.
    """
    disturbed_us = 0
    for before, after in pairwise(lines):
        if is_unsettling(before.line.do):
            disturbed_us = before.time_us
        is_calm = before.time_us - disturbed_us > 1e6 * grace_s or not disturbed_us
        if is_calm and before.master != after.master:
            return False
    return True
