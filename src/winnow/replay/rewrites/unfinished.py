"""Keeps open the exchange of messages that was unfinished when a replica died.

    recorded    a switch is asked for its table, a link fails before the answer, and a crash follows
    rewritten   every such question is held, and the link fails once one has been asked

The window was a millisecond wide in the recording, and now stays open until the input is in.
"""

from collections.abc import Iterator
from itertools import dropwhile

from msgspec.structs import replace

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of, full_type_of
from winnow.replay.attempt import Extra
from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after
from winnow.trace.events import Message
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.scenarios.lines import SETTLE, Line, Selector

_MOST_FORMS = 2
_QUESTIONS = (MessageClass.QUERY, MessageClass.BARRIER)
_NOT_WORK = (MessageClass.KEEPALIVE, MessageClass.FRAME_OUT)


def unanswered_question(recording: FailedRun) -> Iterator[Rewrite]:
    """Holds the last question that a replica put to a switch before it crashed by itself.

    A reboot of that switch has the question asked again, whichever replica is then its master.
    """
    crashed = recording.crashed_replica
    if crashed is None or not recording.controller:  # with no store, derive/late.py is enough
        return
    sent = (it for it in recording.messages(recording.recent[-1].position) if it.source == ~crashed)
    questions = [it for it in sent if it.dest >= 0 and class_of(it.data) in _QUESTIONS]
    for question in questions[-1:]:
        switch, asked_s = question.dest, question.time_us / 1e6
        changes = [each for each in recording.steps if each.is_change]
        if all(switch in each.switches for each in changes):  # its own news would end the question
            switches = recording.trace.header.topology.switches
            switch = next((each for each in switches if each != switch), switch)
        others = [each for each in changes if switch not in each.switches]
        # The failure of a link or a switch concerns every switch, and a host's move only some.
        others.sort(key=lambda it: (bool(it.line.port), bool(it.failure), abs(it.at_s - asked_s)))
        reboot = Line("switch-down", switch=switch), SETTLE, Line("switch-up", switch=switch)
        kind = replace(_kind_of(question), switch=switch)
        for news in others[:_MOST_FORMS]:
            hold = Line("hold", selector=kind)
            extras = tuple(Extra(news.number, line) for line in (*reboot[:2], hold, reboot[2]))
            edges = (
                Edge("aim", news.number, first=kind, seconds=recording.grace_s / 2),
                Edge("wait", news.number, seconds=recording.moment_s, is_at_settle=True),
            )
            yield Rewrite("unanswered-question", numbers_of((news.failure, news)), extras, edges)


def unfinished_operation(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the last input interrupt an operation that an earlier one began at another replica.

    What that replica sent to the one that crashed is held until the last input is done, and is then
    the first thing to arrive.
    """
    crashed, (last, *earlier) = recording.crashed_replica, recording.recent
    begun = (it for it in earlier if it.line.name and it.line.replica not in (None, crashed))
    operation = next(begun, None)
    if crashed is None or operation is None:
        return
    fingerprinter, sender = recording.fingerprinter, operation.line.replica
    heard = [it for it in recording.messages(operation.position) if it.dest == ~crashed]
    forms = [(~each.source, fingerprinter.form_of(each)) for each in heard]
    work = [
        (by, form.content) for by, form in forms if not fingerprinter.is_like_chatter(form.kind)
    ]
    kinds = dict.fromkeys(kind for by, kind in work if by == sender)
    the_rest = [*dict.fromkeys(kind for _, kind in work if kind not in kinds)][:_MOST_FORMS]
    late = Edge("late", last.number, last.number, seconds=recording.moment_s, is_at_settle=True)
    inputs = numbers_of((operation.failure, operation, last.failure, last))
    for kind in [*kinds][::-1][:_MOST_FORMS]:
        edges = (
            *_held_until(recording, operation, kind, last),
            *(replace(late, then=it) for it in the_rest),
        )
        yield Rewrite("unfinished-operation", inputs, edges=edges)


def unfinished_writing(recording: FailedRun) -> Iterator[Rewrite]:
    """Kills a replica just as far into its work on the switch that is hurt as in the recording.

    What it would have sent next is held, and the kill waits for that.
    """
    kill = next(
        (it for it in recording.recent if plain_kind_of(it.line) == "controller-crash"), None
    )
    if not (kill and recording.witness.path):
        return
    switch, replica = recording.witness.path[-1].switch, kill.line.replica
    # That work was for the last change, or for the replica's own return.
    earlier = [each for each in recording.recent if each.number < kill.number]
    own = [each for each in earlier if each.line.replica == replica]
    causes = *own[:1], *[each for each in earlier if each.is_change][:1]
    sent = [it for it in recording.messages() if (~it.source, it.dest) == (replica, switch)]
    sent = [it for it in sent if class_of(it.data) not in _NOT_WORK]
    last = [it for it in sent if abs(it.time_us / 1e6 - kill.at_s) < recording.UNDER_WAY_S]
    if not last:
        return
    reached = _kind_of(last[-1])
    onward = dropwhile(lambda kind: kind != reached, map(_kind_of, sent))
    if kind := next((each for each in onward if each != reached), None):
        held = replace(kind, switch=switch, replica=replica)
        for cause in causes:
            edges = _held_until(recording, cause, held, kill)
            yield Rewrite(
                "unfinished-writing", numbers_of((cause.failure, cause, kill)), edges=edges
            )


def unfinished_warmup(recording: FailedRun) -> Iterator[Rewrite]:
    """Kills a restarted replica as soon as it has made its first writes, if the recording's was
    killed before its timers had set the network up.
    """
    kill = next(
        (it for it in recording.recent if plain_kind_of(it.line) == "controller-crash"), None
    )
    if kill is None:
        return
    since_s, replica = kill.at_s - recording.target.check.warmup_s, kill.line.replica
    before = (it for it in recording.recent if since_s < it.at_s < kill.at_s)
    starts = (it for it in before if (it.line.do, it.line.replica) == ("controller-start", replica))
    if start := next(starts, None):
        protocol = recording.target.protocol
        write = Selector(None, "to-switch", protocol.entry_write, replica, subtype=protocol.adding)
        frames = [replace(recording.frame, wait_s=0.0)] if recording.frame else []
        extras = (*after(start.number, replace(SETTLE, after=write)), *after(kill.number, *frames))
        yield Rewrite("unfinished-warmup", numbers_of((start.failure, start, kill)), extras)


def _held_until(
    recording: FailedRun, cause: PastInput, kind: Selector, step: PastInput
) -> tuple[Edge, Edge]:
    """From `cause` on, these messages are held. `step` goes in once one of them has been sent."""
    patience_s = recording.grace_s / 2
    return (
        Edge("after", step.number, cause.number, first=kind, seconds=patience_s),
        Edge("before", step.number, cause.number, then=kind, seconds=patience_s),
    )


def _kind_of(message: Message) -> Selector:
    kind, _, subtype = full_type_of(message.data).partition(" ")
    return Selector(direction="to-switch", type=kind, subtype=subtype or None)
