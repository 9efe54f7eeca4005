"""Recognizes a controller whose replicas share the switches out among them.

There, the master of the most switches is no leader, and two backups are not alike: a replica's
part is its share.
"""

from collections import Counter

from winnow.replay.fields import openflow_type
from winnow.trace.events import Input, Message, Node, Settle, Trace
from winnow.trace.kinds import FAILURE_OF, RECOVERY_OF
from winnow.trace.lines import Action, ReplicaName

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
    return message.source >= 0 and openflow_type(message.data) == "ROLE_REPLY master"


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
