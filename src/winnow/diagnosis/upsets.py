"""Reads from a target's declared states what its replicas went through near the harm.

Two bugs with one symptom are often told apart by that alone: one needs a session to be lost, and
the other a watch to break, or two replicas to disagree.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator
from itertools import takewhile

from winnow.diagnosis.chronicle import Chronicle
from winnow.diagnosis.route import is_done_by
from winnow.trace.events import Message, StateChange, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF, subject_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.shapes import body_of, words_of
from winnow.trace.violation import Witness

# A replica that has lost a connection is silent, and may not be back when the next burst begins.
_UPSETS_LAST_IN_GRACES = 0.125
_MOST_UPSETS = 16
_MOST_WORDS, _LONGEST_WORD = 64, 24


def upsets_since(trace: Trace, chronicle: Chronicle, moment: int) -> tuple[str, ...]:
    """Names the states that the controller logged about itself, from shortly before a record on.

    Those of its ordinary work are among them whenever they came, since their absence proves
    nothing. A state with a number in it is about a switch, a host or a term, and is left out.
    """
    lasts_us = 1e6 * _UPSETS_LAST_IN_GRACES * trace.header.target.check.grace_s
    since_us = trace.records[chronicle.burst_around(moment).start].time_us - lasts_us
    said = {
        (state.name, *(value for _, value in state.groups))
        for state, upset_us in _with_the_last_upset(trace, chronicle)
        if state.time_us >= min(since_us, upset_us + lasts_us)
    }
    upsets = (" ".join(words) for words in said if not any(map(str.isdigit, "".join(words[1:]))))
    return tuple(sorted(upsets)[:_MOST_UPSETS])


def _with_the_last_upset(trace: Trace, chronicle: Chronicle) -> Iterator[tuple[StateChange, float]]:
    """Yields each state change after the start-up, with the time at which a fault of a replica had
    last been in force.
    """
    started, upset_us = min(chronicle.settles, default=0), -math.inf
    faults = (it for it in chronicle.steps if not it.is_change and it.line.switch is None)
    in_force: set[Hashable] = set()
    events: dict[int, StateChange | Line] = {it.position: it.line for it in faults}
    for position, event in sorted((events | dict(chronicle.states)).items()):
        if not isinstance(event, StateChange):
            upset_us = trace.records[position].time_us
            if event.do in FAILURE_OF:
                in_force.discard(subject_of(event))
            elif event.do in RECOVERY_OF and KINDS[event.do].upsets:
                in_force.add(subject_of(event))
        elif position > started:
            yield event, event.time_us if in_force else upset_us


def disputed_state(trace: Trace, chronicle: Chronicle, witness: Witness) -> str:
    """Names the state about which equal replicas disagree, if that is what did the harm.

    It is if the replicas began with one value and ended with several, and the writes of those with
    any one value would not have done that harm by themselves.
    """
    if not witness.path or any(step.master is not None for step in chronicle.steps):
        return ""
    started = min(chronicle.settles, default=0)
    first: dict[str, set[Hashable]] = defaultdict(set)
    last: dict[str, dict[int, Hashable]] = defaultdict(dict)
    for position, state in chronicle.states:
        last[state.name][state.replica] = state.groups
        if position < started:
            first[state.name].add(state.groups)
    for name, values in last.items():
        camps = {frozenset(it for it in values if values[it] == value) for value in values.values()}
        is_split = len(first[name]) == 1 < len(camps)
        if is_split and not any(is_done_by(trace, witness, camp) for camp in camps):
            return name
    return ""


def last_talk(trace: Trace) -> tuple[str, ...] | None:
    """Returns the words that peers kept saying to each other while the violation stood, or None if
    those are too many. Two deadlocks with one complaint mostly retry different requests.
    """
    since_us = trace.records[-1].time_us - 1e6 * trace.header.target.check.grace_s / 2
    last = takewhile(lambda each: each.time_us > since_us, reversed(trace.records))
    sent = ((it.route, it.data) for it in last if type(it) is Message and it.route)
    bodies = (body_of(data) for route, data in sent if route.sender == route.receiver)
    counts = Counter(word for body in bodies for word in set(words_of(body)[0]))
    # A word of nothing but hexadecimal digits is likely to be a part of a random id.
    words = sorted(it for it, count in counts.items() if count > 2 and it.strip(b"abcdef"))
    kept = tuple(each[:_LONGEST_WORD].decode(errors="replace") for each in words)
    return kept if len(kept) <= _MOST_WORDS else None
