"""Delays one kind of message until all else is done, so that a replay wins a narrow race.

A replica that is given two messages at once reads them in an order that no recording shows:

    delivered:   flow table of switch 3,  news of a failed link
    read:        news of a failed link,   and it crashes, since it has no table yet

Either order fits the records, so the recording gives no rule for which must go first. But with the
table held until the controller has dealt with the latest inputs, whatever races with it wins, at
whichever replica and however it is named.

Two things in a recording say which messages to hold:

    unanswered     a replica crashed after it was given an answer and other news at once
    last_writers   equal replicas wrote different things to one entry, and one of them wrote last

Where neither does, the search tries the kinds of message in turn (`late_edges`).
"""

from collections import defaultdict
from collections.abc import Container, Hashable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import ENTRY_WRITES, SOUTHBOUND, class_named, full_type_of, type_of
from winnow.replay.derive import limits
from winnow.replay.derive.absent import IN_PORT
from winnow.replay.derive.reading import Mark
from winnow.replay.graph import Edge
from winnow.replay.history import Burst, Habits, History, Wave
from winnow.trace.events import Connection, Fate, Message, Node, Outcome, Trace
from winnow.trace.scenarios.lines import WAVE_S, Selector
from winnow.trace.violation import Witness

# A replica may be taking several switches over at once, and any of them may be the one.
_MOST_UNANSWERED = 3


def unanswered(trace: Trace, burst: list[Mark], habits: Habits) -> tuple[Edge, ...]:
    """Returns rules that hold back the last requests of a replica that crashed just as a peer's
    message reached it.

    It probably read that message before the answers to its requests, and holding them repeats that.
    """
    violation, inputs = trace.summary.violation, burst[:-1]
    if not (violation and violation.invariant == "crash" and inputs):
        return ()
    # What came before the last input had been read by then, or the input would have waited.
    last, records = inputs[-1], trace.records[inputs[-1].position :]
    closings = [each for each in records if isinstance(each, Connection) and not each.is_open]
    if not closings:
        return ()
    crash = closings[-1]
    messages = [each for each in records if isinstance(each, Message)]
    asked = [
        each
        for each in messages
        if each.source == ~crash.replica and each.dest >= 0 and _is_a_question(type_of(each.data))
    ]
    news = [each for each in messages if each.dest == ~crash.replica and each.source < 0]
    edges: dict[int, Edge] = {}  # by switch
    for request in reversed(asked):
        if _came_together(request, asked[-1]) and any(_came_together(request, one) for one in news):
            kind, _, subtype = full_type_of(request.data).partition(" ")
            selector = Selector(request.dest, "to-switch", kind, subtype=subtype or None)
            after_s = (crash.time_us - last.time_us) / 1e6
            edges.setdefault(
                request.dest, _late(selector, last.number, last.number, after_s, habits)
            )
    return tuple(edges.values())[:_MOST_UNANSWERED]


def _came_together(one: Message, other: Message) -> bool:
    return abs(one.time_us - other.time_us) <= 1e6 * WAVE_S


def _is_a_question(kind: str) -> bool:
    return class_named(kind) in (MessageClass.QUERY, MessageClass.BARRIER, MessageClass.CLAIM)


def last_writers(trace: Trace, bursts: list[list[Mark]], habits: Habits) -> tuple[Edge, ...]:
    """Returns rules that let the same replica write last to a flow entry as in the recording.

    They are for controllers with no master, whose replicas may write different things to one entry.
    For each switch on the path of the frame that went wrong, the last such race is repeated by
    delaying the winner's flow-mods.
    """
    violation = trace.summary.violation
    if not violation or any(mark.record.master is not None for burst in bursts for mark in burst):
        return ()  # a switch obeys only its master
    witness = violation.witnesses[0]
    edges: dict[int, Edge] = {}
    decided: set[Hashable] = set()  # the entries that a later burst wrote to
    for *inputs, settle in reversed(bursts[1:]):
        writes: dict[Hashable, dict[Node, _Write]] = defaultdict(dict)  # each replica's last
        for write in _writes_in(trace, inputs[0].position, settle.position) if inputs else ():
            if write.entry in decided or write.switch in edges or not _may_fit(write, witness):
                continue
            writes[write.entry].setdefault(write.writer, write)
            last = next(iter(writes[write.entry].values()))
            if writes[write.entry][write.writer].content != last.content:
                since = next(mark for mark in reversed(inputs) if mark.position < write.position)
                entry_write = trace.header.target.protocol.entry_write
                flow_mods = Selector(write.switch, "to-switch", entry_write, ~last.writer)
                after_s = (trace.records[last.position].time_us - inputs[-1].time_us) / 1e6
                edges[write.switch] = _late(
                    flow_mods, since.number, inputs[-1].number, after_s, habits
                )
        decided.update(writes)
    return tuple(edges.values())


class _Write(NamedTuple):
    position: int  # of its delivery
    switch: int
    writer: Node
    entry: tuple[int, int, int, bytes]  # the switch, the table, the priority and the match
    content: bytes


def _may_fit(write: _Write, witness: Witness) -> bool:
    """Whether a flow-mod may have affected the frame that shows the violation.

    It must be for a switch and an ingress port on that frame's path. If some entry is known to be
    at fault, it must also be for that entry's table.
    """
    switch, table, _, match = write.entry
    if witness.entry and not witness.entry.startswith(f"table={table} "):
        return False
    fields = (IN_PORT + hop.in_port.to_bytes(4) for hop in witness.path if hop.switch == switch)
    return any(field in match or IN_PORT not in match for field in fields)


def _writes_in(trace: Trace, start: int, end: int) -> Iterator[_Write]:
    """Yields the flow-mods delivered between two records of the trace, the latest first."""
    for position in reversed(range(start, end)):
        record = trace.records[position]
        if not isinstance(record, Message | Outcome) or record.fate is not Fate.DELIVERED:
            continue
        message = trace.records[record.message] if isinstance(record, Outcome) else record
        if not (isinstance(message, Message) and message.dest >= 0):
            continue
        if written := SOUTHBOUND.entry_of(message.data):
            entry = message.dest, written.table, written.priority, written.match
            yield _Write(position, message.dest, message.source, entry, written.content)


def late_edges(histories: Sequence[History]) -> list[Edge]:
    """For each kind of message in these runs, returns a rule that holds it back until the
    controller has done all else in answer to the inputs around it.

    The rules for the last inputs come first, since those are nearest to the failure.
    """
    edges: dict[tuple[int, Selector | None], Edge] = {}
    for history in histories:
        for burst in reversed(history.bursts):
            for edge in _late_edges_in(burst, history.habits):
                edges.setdefault((edge.line, edge.then), edge)
    return sorted(edges.values(), key=lambda edge: -edge.line)


def _late_edges_in(burst: Burst, habits: Habits) -> Iterator[Edge]:
    last = burst[-2]
    writers = defaultdict(set)
    for each in (wave.fingerprint for step in burst for wave in step.waves):
        if each.type in ENTRY_WRITES and each.switch is not None:
            writers[each.switch].add(each.replica)
    contested = {switch for switch, replicas in writers.items() if len(replicas) > 1}
    since: dict[Selector, int | None] = {}
    after_s: dict[Selector, float] = {}
    for step in burst:
        for wave in step.waves:
            if kind := _class_of(wave, contested):
                since.setdefault(kind, last.number if step.number is None else step.number)
                after_s[kind] = (wave.sent_us - last.time_us) / 1e6
    for kind in reversed(since):
        yield _late(kind, since[kind], last.number, after_s[kind], habits)


def _class_of(wave: Wave, contested: Container[int | None]) -> Selector | None:
    """Describes all messages of the same kind as these, so that a replay can hold them back.
    Returns None if holding them would decide no race.

    The description names no replica, since who takes part in a race is often chance, unless several
    replicas write to the same switch.
    """
    whole = wave.fingerprint
    if whole.type in ENTRY_WRITES and whole.switch in contested:
        return replace(whole, subtype=None)
    is_heard = _is_a_question(whole.type) if whole.type else not whole.state
    kind = replace(whole, switch=None, replica=None, sender=None, receiver=None)
    return kind if is_heard and kind != Selector() else None


def _late(
    kind: Selector, since: int | None, last: int | None, after_s: float, habits: Habits
) -> Edge:
    """Returns a rule that holds messages of this kind back, from input `since` until after input
    `last`.

    In the recording they came `after_s` seconds after that input. They are held for longer than
    that, by the time that the controller needs to do all else.
    """
    assert last is not None
    seconds = max(after_s, 0.0) + limits.to_finish_s(habits)
    return Edge("late", last, since, then=kind, seconds=seconds, is_at_settle=True)
