"""Works out what else was going on when the controller made its mistake.

Faults are named by their effects, and never by their kinds. A master that is killed, paused or cut
off from its store is a master that changes. A hold or a slow channel is no circumstance at all: it
only arranges the timing, which another run of the same bug gets by luck, or by making one event
wait for another.
"""

from collections.abc import Hashable, Iterator, Sequence

from winnow.diagnosis.chronicle import Chronicle, Step
from winnow.diagnosis.record import Circumstance
from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND, type_of
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, subject_of

_BREAKS_A_CONNECTION = ("switch-down", "switch-up", "channel-down", "channel-reset")
_LOSSES_BY_CLASS: dict[MessageClass, Circumstance] = {
    MessageClass.PORT_REPORT: "report-lost",
    MessageClass.FRAME_IN: "report-lost",
    MessageClass.WRITE: "write-lost",
    MessageClass.CLAIM: "role-lost",
    MessageClass.GRANT: "role-lost",
}
LOSSES = {
    name: loss for each, loss in _LOSSES_BY_CLASS.items() for name in SOUTHBOUND.types_of(each)
}


def circumstances_of(
    chronicle: Chronicle, moments: Sequence[int], news: Step | None, history: Sequence[Step]
) -> frozenset[Circumstance]:
    """Returns what else was going on around the records at these `moments`, such as a takeover or a
    lost message. It looks as far each way as the nearest wait for a quiet network.

    `news` is the change that the controller got wrong, and `history` has all the changes to the
    link or host that is hurt.
    """
    bursts = [chronicle.burst_around(moment) for moment in moments]
    found = {effect for burst in bursts for effect in _effects_in(chronicle, burst)}
    if any(takeover in burst for burst in bursts for takeover in chronicle.takeovers):
        found.add("takeover")
    for step in _changes_beside(chronicle, bursts, news) if news else ():
        found.add("same-thing-changing" if step in history else "other-thing-changing")
    return frozenset(found)


def is_a_quick_return(chronicle: Chronicle, news: Step) -> bool:
    """Whether the only change beside this one is the failure that it ends, as in a reboot."""
    beside = _changes_beside(chronicle, [chronicle.burst_around(news.position)], news)
    changes = [(each.line.do, subject_of(each.line)) for each in beside]
    return changes == [(FAILURE_OF.get(news.line.do), subject_of(news.line))]


def _changes_beside(chronicle: Chronicle, bursts: Sequence[range], news: Step) -> Iterator[Step]:
    for step in chronicle.changes:
        is_near = step is not news and any(step.position in burst for burst in bursts)
        if is_near and not chronicle.has_rested(*sorted((step.position, news.position))):
            yield step


def all_effects_in(chronicle: Chronicle) -> frozenset[Circumstance]:
    """Returns what all the faults in a trace did to the controller, whenever they came: for example
    a takeover, a reconnection or a lost flow-mod.
    """
    found = set(_effects_in(chronicle, range(len(chronicle.records))))
    return frozenset(found | {"takeover"} if chronicle.takeovers else found)


def _effects_in(chronicle: Chronicle, burst: range) -> Iterator[Circumstance]:
    """Yields what the faults did to the controller in this stretch of the trace's records, such as
    a reconnection. Faults that were still in force from before it count too.
    """
    in_force: dict[Hashable, Step] = {}
    for step in chronicle.steps:
        if step.position in burst:
            yield from _effects_of(step)
        elif step.position < burst.start and step.line.do in FAILURE_OF:
            in_force.pop(subject_of(step.line), None)
        elif step.position < burst.start and KINDS[step.line.do].undone_by and not step.caught:
            in_force[subject_of(step.line)] = step
    for step in in_force.values():
        yield from _effects_of(step)


def _effects_of(step: Step) -> Iterator[Circumstance]:
    line, caught = step.line, step.caught
    if hardship := KINDS[FAILURE_OF.get(line.do, line.do)].circumstance:
        yield hardship
    if KINDS[line.do].starts_process:
        yield "replica-restart"
    if line.do == "drop" and caught and max(caught.source, caught.dest) >= 0:
        yield LOSSES.get(type_of(caught.data), "message-lost")
    elif line.do in _BREAKS_A_CONNECTION and line.switch is not None:
        yield "reconnection"
    elif KINDS[FAILURE_OF.get(line.do, line.do)].cuts_off or line.do in ("drop", "channel-reset"):
        yield "replicas-apart"
