"""Whether a controller has one leader, or its replicas share the switches out among them.

With shares, the master of the most switches is no leader, and two backups are not alike: a
replica's role is its share, which nearly always goes by its number.
"""

from collections import Counter
from itertools import pairwise

from winnow.trace.events import Input, Message, Node, Settle, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS
from winnow.trace.scenarios.lines import Action
from winnow.trace.scenarios.openflow_types import full_type_of

_LIONS_SHARE = 0.75


def is_shared(trace: Trace) -> bool:
    """As the start-up left it."""
    masters: dict[int, Node] = {}
    for record in trace.records:
        if isinstance(record, Settle):
            break
        if isinstance(record, Message) and _grants_mastership(record):
            masters[record.source] = record.dest
    return max(Counter(masters.values()).values(), default=0) < _LIONS_SHARE * len(masters)


def _grants_mastership(message: Message) -> bool:
    return message.source >= 0 and full_type_of(message.data) == "ROLE_REPLY master"


def is_unsettling(action: Action) -> bool:
    """After such an input, a new master is no surprise."""
    return any(
        KINDS[each].upsets or KINDS[each].delays
        for each in (action, FAILURE_OF.get(action, action))
    )


def has_steady_master(lines: list[Input | Settle], grace_s: float) -> bool:
    """Whether the master only ever changed when an input had disturbed it."""
    disturbed_us = 0
    for before, after in pairwise(lines):
        if is_unsettling(before.line.do):
            disturbed_us = before.time_us
        is_calm = before.time_us - disturbed_us > 1e6 * grace_s or not disturbed_us
        if is_calm and before.master != after.master:
            return False
    return True
