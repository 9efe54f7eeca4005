"""Reads the controller's mistake off one failing trace, long or minimal. No I/O.

It works from the harm backwards. Say that frames are sent onto link 7-9, which is down:

    0.00 s   link 7-9 comes up
    0.01 s   link 7-9 goes down       the *news*: the change that the flow tables are wrong about
    0.02 s   a FLOW_MOD               the *onset*: from here on the frame is lost (`route.py`)

The write came while the controller was still at work on the change, so it *answered wrongly*, and
the circumstance is that the *same thing was changing*. Had the write come a second later, out of
silence, a timer would have *undone* the repair. Had the frame been lost from the change on, the
harm was *never mended*.

For a user's own invariant there are no tables to read, so that part stays unclear. The diagnosis
still has the complaint, the last change and the circumstances.
"""

import re
from collections.abc import Collection, Sequence
from itertools import groupby
from typing import NamedTuple, get_args

from msgspec import msgpack
from msgspec.structs import replace

from winnow.diagnosis.chronicle import Chronicle, Step
from winnow.diagnosis.circumstances import all_effects_in, circumstances_of, is_a_quick_return
from winnow.diagnosis.record import FIRST_GUESS, Circumstance, Course, Diagnosis
from winnow.diagnosis.route import onset_of
from winnow.diagnosis.stack import stack_of
from winnow.diagnosis.upsets import disputed_state, last_talk, upsets_since
from winnow.protocols.southbound import claims_mastership, grants_mastership
from winnow.trace.events import Connection, Fate, Input, StateChange, Trace
from winnow.trace.sameness import manner_of
from winnow.trace.scenarios.kinds import exact_kind_of, plain_kind_of, touched_by
from winnow.trace.violation import Witness

_DEAD = ("dead-link", "dead-switch")
_MOST_HISTORY = 16


class _Harm(NamedTuple):
    news: Step | None
    onset: int | None  # the position of the record with which the harm began
    course: Course
    is_certain: bool


def diagnose(trace: Trace) -> Diagnosis | None:
    """Diagnoses the violation that the trace ends in, or returns None if it has none.

    A violation may have several pieces of evidence (witnesses), with different causes. This follows
    the first.
    """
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
    # Nothing shows which change caused a crash, or a line in the log.
    is_crash = violation.invariant == "crash" or witness.kind in ("uncaught", "forbidden-line")
    found = circumstances_of(chronicle, moments, None if is_crash else news, history)
    # A write may be a timer's that fell into the answer by chance, unless a race explains it.
    is_race = harm.course == "answered-wrongly" and "same-thing-changing" in found
    last_own = news if news in history else next(reversed(history), None)
    said, is_at_once = _said_of(chronicle, subject, last_own) if subject else (None, None)
    processes = {step.line.process for step in chronicle.steps}
    # A certificate repeats the diagnoses of its logs, so those of older ones must not change.
    may_add = trace.header.follows_real_frames
    return Diagnosis(
        invariant=violation.invariant,
        of_routers=bool(trace.header.target.routers),
        harm=manner_of(witness) if subject else witness.place or witness.kind,
        subject=subject,
        news=exact_kind_of(news.line, is_at_master=False) if news else "",
        history=tuple(step.number for step in history[-_MOST_HISTORY:]),
        course=harm.course,
        is_course_certain=harm.is_certain or is_race,
        circumstances=_in_order(found),
        earlier=_in_order(all_effects_in(chronicle) - found),
        repeats=_repeats_of(news, history, chronicle),
        processes=() if subject else tuple(sorted(filter(None, processes))),
        is_amid_writes=news is not None and chronicle.is_amid_writes(news),
        said=said,
        is_said_at_once=is_at_once,
        stack=tuple(stack_of(trace)),
        is_a_quick_return=bool(news and may_add and is_a_quick_return(chronicle, news)),
        upsets=upsets_since(trace, chronicle, min(moments)) if subject else (),
        news_input=news.number if news else None,
        disputed="" if harm.onset is None else disputed_state(trace, chronicle, witness),
        talk=last_talk(trace) if witness.kind == "command" and trace.records else None,
    )


def with_diagnosis(trace: Trace) -> Trace:
    """The same trace with its diagnosis attached, so that a farm can tell a new bug from a known
    one as the trace arrives, without reading its records."""
    guess = {FIRST_GUESS: msgpack.encode(diagnose(trace))}
    return replace(trace, attachments=trace.attachments | guess)


def _in_order(found: Collection[Circumstance]) -> tuple[Circumstance, ...]:
    return tuple(each for each in get_args(Circumstance) if each in found)


def _repeats_of(news: Step | None, history: Sequence[Step], chronicle: Chronicle) -> int:
    """How many times the link, switch or host that `news` is about has changed in the run."""
    if news is None or news in history:
        return len(history)
    thing = touched_by(news.line)[:1]
    return sum(touched_by(step.line)[:1] == thing for step in chronicle.changes)


def _subject_of(witness: Witness) -> str:
    """Names what a violation is about: a failed link or switch, or else the host whose frames go
    wrong. Returns an empty string for a crash.
    """
    if witness.kind in (*_DEAD, "no-master"):
        return witness.place
    if len(witness.hosts) < 2:
        return ""
    return f"host {witness.hosts[-1 if witness.kind == 'leak' else 1]}"


def _concerns(step: Step, witness: Witness, subject: str) -> bool:
    """Whether this input changed the link, switch or host that is hurt (`subject`).

    A switch's reboot changes its links too.
    """
    line = step.line
    if line.name is not None:  # an input of the target's own, with a name that the witness has
        values = {line.host, line.to, *(value for _, value in line.arguments or ())}
        return not values.isdisjoint(re.findall(r"[^\W\d][\w-]*", witness.text))
    if plain_kind_of(line) in ("switch-down", "switch-up") and witness.kind == "dead-link":
        return str(line.switch) in _parts_of(subject)
    return subject in touched_by(line)


def _of_a_frame(
    chronicle: Chronicle, witness: Witness, history: Sequence[Step], onset: int
) -> _Harm:
    """Classifies the controller's mistake by the moment (`onset`) at which a frame began to go
    wrong.

    It never mended the harm of a change, answered that change wrongly, or undid its repair later on
    a timer. Or else that is unclear.
    """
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
    """Returns the change in the network that the controller got wrong.

    That is the last change to the link or host that is hurt, unless the harm began while it was
    answering some other change.
    """
    if witness.kind in _DEAD:
        return next((step for step in history if step.number == witness.made_by), None)
    latest = next((step for step in reversed(chronicle.changes) if step.position <= onset), None)
    if not history or latest is None or manner_of(witness) == "misrouted":
        return history[-1] if history else latest
    own = history[-1]
    is_answer_to_own = own.position >= onset or not chronicle.has_rested(own.position, onset)
    return own if is_answer_to_own or chronicle.has_rested(latest.position, onset) else latest


def _of_mastership(chronicle: Chronicle, subject: str) -> _Harm:
    """Explains why a switch has no master, by what happened to it last: it lost its master, or a
    replica asked in vain to become that."""
    master: int | None = None
    harm = _Harm(None, None, "unclear", False)
    switch = next((int(part) for part in _parts_of(subject) if part.isdecimal()), 0)
    for position, record in chronicle.roles[switch]:
        if isinstance(record, Connection):
            if record.replica == master:
                master, harm = None, _Harm(None, position, "never-mended", True)
        elif claims_mastership(record.data):
            is_lost = chronicle.outcomes.get(position, record.fate) is not Fate.DELIVERED
            harm = _Harm(None, position, "request-lost" if is_lost else "request-refused", True)
        elif grants_mastership(record.data):
            master = ~record.dest
        elif record.source >= 0 and ~record.dest == master:  # it has given the role up
            master, harm = None, _Harm(None, position, "answered-wrongly", True)
    return harm


def _said_of(
    chronicle: Chronicle, subject: str, change: Step | None
) -> tuple[tuple[str, ...] | None, bool | None]:
    """What the controller last logged about the link, switch or host that is hurt, and how soon
    after `change` it did so.

    These are the fields `said` and `is_said_at_once` of a Diagnosis.
    """
    said = [(position, state) for position, state in chronicle.states if _names(state, subject)]
    if not said or change is None or said[-1][0] < change.position:
        return () if said and change else None, None
    # Each replica may say the same in its turn, and only the first to do so counts.
    runs = groupby(said, key=lambda each: (each[1].name, each[1].groups))
    last_two = [next(run) for _, run in runs][-2:]
    words = tuple(
        " ".join([state.name, *(value for _, value in state.groups if value.isalpha())])
        for _, state in last_two
    )
    position = last_two[-1][0]
    if position > change.position and chronicle.has_rested(change.position, position):
        return words, False
    return words, chronicle.is_answer(change.position, position) or None


def _names(state: StateChange, subject: str) -> bool:
    """Whether a logged state change is about `subject`, such as "link 7-9".

    A bare number may be that of a replica or a term, so it counts as a switch only if its group or
    its state is called "switch".
    """
    kind, _, name = subject.partition(" ")
    parts = _parts_of(name)
    return any(
        _parts_of(value) == parts and (kind != "switch" or kind in (group, state.name))
        for group, value in state.groups
    )


def _parts_of(name: str) -> list[str]:
    """The words and numbers in a name, sorted, so that "7-9" and "9<->7" give the same."""
    return sorted(re.findall(r"[^\W_]+", name))
