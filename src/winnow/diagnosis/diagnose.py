"""Reads the controller's mistake off one failing trace, long or minimal. No I/O.

It goes from the harm backwards. Say that frames are sent onto link 7-9, which is down:

    0.00 s   link 7-9 comes up
    0.01 s   link 7-9 goes down       the news that the tables are wrong about
    0.02 s   a FLOW_MOD               the onset: from here on the frame is lost (`route.py`)

The write came before the controller had rested, so it *answered wrongly*, and the circumstance is
that the *same thing was changing*. Had the write come a second later, out of silence, a timer would
have *undone* the repair. Had the frame been lost from the news on, it was *never mended*.

For a user's own invariant there are no tables to read, so the course stays unclear. The news and
the circumstances are still there.
"""

import re
from collections.abc import Collection, Sequence
from itertools import groupby
from typing import NamedTuple, get_args

from winnow.diagnosis.chronicle import Chronicle, Step
from winnow.diagnosis.circumstances import all_effects_in, circumstances_of
from winnow.diagnosis.record import Circumstance, Course, Diagnosis
from winnow.diagnosis.route import onset_of
from winnow.diagnosis.stack import stack_of
from winnow.trace.events import Connection, Fate, Input, StateChange, Trace
from winnow.trace.sameness import manner_of
from winnow.trace.scenarios.kinds import exact_kind_of, touched_by
from winnow.trace.scenarios.openflow_types import full_type_of
from winnow.trace.violation import Witness

_DEAD = ("dead-link", "dead-switch")
_MOST_HISTORY = 16


class _Harm(NamedTuple):
    news: Step | None
    onset: int | None  # the position at which it began
    course: Course
    is_certain: bool


def diagnose(trace: Trace) -> Diagnosis | None:
    """Of the cause of its first witness. None if the trace has no violation."""
    violation = trace.summary.violation
    if violation is None:
        return None
    witness, chronicle = violation.witnesses[0], Chronicle(trace)
    subject = _subject_of(witness)
    history = [step for step in chronicle.changes if _concerns(step, witness, subject)]
    if witness.kind == "no-master":
        history, harm = [], _of_mastership(chronicle, subject)
    elif (onset := onset_of(trace, witness, chronicle.settles)) is not None:
        harm = _of_a_frame(chronicle, witness, history, onset)
    else:
        harm = _Harm(next(reversed(history or chronicle.changes), None), None, "unclear", False)
    news = harm.news
    moments = [step.position for step in (news, *history[-1:]) if step]
    moments.append(len(trace.records) - 1 if harm.onset is None else harm.onset)
    is_crash = violation.invariant == "crash"  # nothing shows which news it came of
    found = circumstances_of(chronicle, moments, None if is_crash else news, history)
    # A write may be a timer's that fell into the answer by chance, unless a race explains it.
    is_race = harm.course == "answered-wrongly" and "same-thing-changing" in found
    last_own = news if news in history else next(reversed(history), None)
    return Diagnosis(
        invariant=violation.invariant,
        harm=manner_of(witness) if subject else witness.place or witness.kind,
        subject=subject,
        news=exact_kind_of(news.line, is_at_master=False) if news else "",
        history=tuple(step.number for step in history[-_MOST_HISTORY:]),
        course=harm.course,
        is_course_certain=harm.is_certain or is_race,
        circumstances=_in_order(found),
        earlier=_in_order(all_effects_in(chronicle) - found),
        repeats=_repeats_of(news, history, chronicle),
        inputs=() if subject else _kinds_in(chronicle),
        said=_said_of(chronicle, subject, last_own.position) if last_own and subject else None,
        stack=tuple(stack_of(trace)),
    )


def _in_order(found: Collection[Circumstance]) -> tuple[Circumstance, ...]:
    return tuple(each for each in get_args(Circumstance) if each in found)


def _repeats_of(news: Step | None, history: Sequence[Step], chronicle: Chronicle) -> int:
    if news is None or news in history:
        return len(history)
    thing = touched_by(news.line)[:1]
    return sum(touched_by(step.line)[:1] == thing for step in chronicle.changes)


def _kinds_in(chronicle: Chronicle) -> tuple[str, ...]:
    """A killed database is another cause than a killed agent, whatever their effects."""
    kinds = {exact_kind_of(step.line, is_at_master=False) for step in chronicle.changes}
    kinds.update(step.line.process for step in chronicle.steps if step.line.process)
    return tuple(sorted(kinds)[:_MOST_HISTORY])


def _subject_of(witness: Witness) -> str:
    """A failed link or switch, or else the host whose frames go wrong. A crash has none."""
    if witness.kind in (*_DEAD, "no-master"):
        return witness.place
    if len(witness.hosts) < 2:
        return ""
    return f"host {witness.hosts[-1 if witness.kind == 'leak' else 1]}"


def _concerns(step: Step, witness: Witness, subject: str) -> bool:
    line = step.line
    if line.name is not None:  # an input of the target's own, with values that the witness names
        values = {line.host, line.to, *(value for _, value in line.arguments or ())}
        return not values.isdisjoint(re.findall(r"[\w-]+", witness.text))
    if line.do in ("switch-down", "switch-up") and witness.kind == "dead-link":
        return str(line.switch) in _parts_of(subject)
    return subject in touched_by(line)


def _of_a_frame(
    chronicle: Chronicle, witness: Witness, history: Sequence[Step], onset: int
) -> _Harm:
    news = _news_behind(chronicle, witness, history, onset)
    is_by_input = isinstance(chronicle.records[onset], Input)
    if news and news.position >= onset:
        # Another thing's change may only have led the frame into harm that was done before.
        return _Harm(news, onset, "never-mended", any(step.position == onset for step in history))
    if chronicle.is_unprompted(onset):
        return _Harm(news, onset, "undone", True)
    if news is None or chronicle.has_rested(news.position, onset):
        return _Harm(news, onset, "unclear", False)
    return _Harm(news, onset, "never-mended" if is_by_input else "answered-wrongly", False)


def _news_behind(
    chronicle: Chronicle, witness: Witness, history: Sequence[Step], onset: int
) -> Step | None:
    """The subject's own last change, unless the harm came in the answer to another change."""
    if witness.kind in _DEAD:
        return next((step for step in history if step.number == witness.made_by), None)
    latest = next((step for step in reversed(chronicle.changes) if step.position <= onset), None)
    if not history or latest is None or manner_of(witness) == "misrouted":
        return history[-1] if history else latest
    own = history[-1]
    is_answer_to_own = own.position >= onset or not chronicle.has_rested(own.position, onset)
    return own if is_answer_to_own or chronicle.has_rested(latest.position, onset) else latest


def _of_mastership(chronicle: Chronicle, subject: str) -> _Harm:
    """What happened last: the switch lost its master, or someone asked in vain to be that."""
    master: int | None = None
    harm = _Harm(None, None, "unclear", False)
    switch = next((int(part) for part in _parts_of(subject) if part.isdecimal()), 0)
    for position, record in chronicle.roles[switch]:
        if isinstance(record, Connection):
            if record.replica == master:
                master, harm = None, _Harm(None, position, "never-mended", True)
        elif full_type_of(record.data) == "ROLE_REQUEST master":
            is_lost = chronicle.outcomes.get(position, record.fate) is not Fate.DELIVERED
            harm = _Harm(None, position, "request-lost" if is_lost else "request-refused", True)
        elif full_type_of(record.data) == "ROLE_REPLY master":
            master = ~record.dest
        elif record.source >= 0 and ~record.dest == master:  # it has given the role up
            master, harm = None, _Harm(None, position, "answered-wrongly", True)
    return harm


def _said_of(chronicle: Chronicle, subject: str, since: int) -> tuple[str, ...] | None:
    said = [(position, state) for position, state in chronicle.states if _names(state, subject)]
    if not said:
        return None
    if said[-1][0] < since:
        return ()
    # Each replica may say the same in its turn.
    distinct = [key for key, _ in groupby((state.name, state.groups) for _, state in said)]
    return tuple(
        " ".join([name, *(value for _, value in groups if value.isalpha())])
        for name, groups in distinct[-2:]
    )


def _names(state: StateChange, subject: str) -> bool:
    """A bare number may be that of a replica or a term, so its group must be called "switch"."""
    kind, _, name = subject.partition(" ")
    return any(
        _parts_of(value) == _parts_of(name) and (kind != "switch" or kind in (group, state.name))
        for group, value in state.groups
    )


def _parts_of(name: str) -> list[str]:
    """The same for "7-9" and "9<->7"."""
    return sorted(re.findall(r"[^\W_]+", name))
