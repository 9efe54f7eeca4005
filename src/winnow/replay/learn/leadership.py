"""Tells from a recording whether one replica leads, and whether it stays the leader.

Some controllers have no leader, and divide the switches among their replicas instead. A replay then
aims each fault at the recorded replica number, since the same number nearly always gets the same
switches.
"""

from collections import Counter
from itertools import pairwise

from winnow.protocols.southbound import grants_mastership
from winnow.trace.events import Input, Message, Node, Settle, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS
from winnow.trace.scenarios.lines import Action

_LEADERS_SHARE = 0.75  # a replica leads if it is master of at least this share of the switches


def is_shared(trace: Trace) -> bool:
    """Whether the replicas had divided the switches among them when the start-up ended."""
    masters: dict[int, Node] = {}
    for record in trace.records:
        if isinstance(record, Settle):
            break
        if isinstance(record, Message) and _grants_mastership(record):
            masters[record.source] = record.dest
    return max(Counter(masters.values()).values(), default=0) < _LEADERS_SHARE * len(masters)


def _grants_mastership(message: Message) -> bool:
    return message.source >= 0 and grants_mastership(message.data)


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
