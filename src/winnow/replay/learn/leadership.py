"""Whether a controller has one leader, or its replicas share the switches out among them.

With shares, the master of the most switches is no leader, and two backups are not alike: a
replica's role is its share.
"""

from collections import Counter
from itertools import pairwise

from winnow.trace.events import Input, Message, Node, Settle, Trace
from winnow.trace.kinds import FAILURE_OF, KINDS, RECOVERY_OF
from winnow.trace.lines import Action, ReplicaName
from winnow.trace.openflow_types import full_type_of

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


def home_master(trace: Trace) -> int | None:
    """The first master, if the switches are shared and it is master again after every upset."""
    if not is_shared(trace):
        return None
    first, *steps = (each for each in trace.records if isinstance(each, Input | Settle))
    failures: set[tuple[Action, ReplicaName | None, int | None]] = set()
    upset_us = 0
    for step in steps:
        is_calm = step.time_us - upset_us > 1e6 * trace.header.target.check.grace_s
        if is_calm and not failures and step.master != first.master:
            return None
        line = step.line
        if line.do in RECOVERY_OF and line.do not in ("hold", "link-down"):
            failures.add((line.do, line.replica, line.switch))
        elif line.do in FAILURE_OF and line.do != "link-up":
            failures.discard((FAILURE_OF[line.do], line.replica, line.switch))
            upset_us = step.time_us
    return first.master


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
