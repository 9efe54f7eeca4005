"""Describes in words each rule on the order of events that a minimized trace needs, and finds the
two records of its run that the rule is about.
"""

from collections.abc import Iterator, Sequence

from msgspec import Struct
from msgspec.structs import replace

from winnow.protocols.southbound import type_of
from winnow.replay.plan import PlacedEdge, ReplayPlan, as_played, stored_plan
from winnow.replay.words import describe_duration, describe_edge
from winnow.trace.events import Caught, Fate, Input, Message, Outcome, Record, Settle, Trace
from winnow.trace.scenarios.lines import WAVE_S, Line, Selector
from winnow.trace.scenarios.rounds import start_of_last_round
from winnow.trace.scenarios.selecting import selects
from winnow.trace.words import describe_line, describe_node, describe_selector

_SHORTEST_TIMER_S = 0.05
_NOT_KEPT = " (not so in the run that is shown, which fails all the same)"


class OrderingMark(Struct, frozen=True):
    """A rule that one event comes before another, in words, with the indices of those two events
    among the trace's records.

    An index is None if that event did not occur in this run.
    """

    words: str
    first: int | None
    then: int | None
    is_kept: bool = True  # a replay waits only so long, and then goes on without


def orderings_in_words(trace: Trace) -> list[str]:
    """Returns a sentence for each constraint on order or timing that was placed on this run.

    Those that the run really obeyed come first.
    """
    marks = sorted((*_planned(trace), *_in_flight(trace)), key=lambda each: not each.is_kept)
    return [*(each.words for each in marks), *_last_timer(trace)]


def has_a_burst(trace: Trace) -> bool:
    """Says whether some input follows another without a wait for the network to go quiet in
    between.

    That alone may be the race. An input that sets up a drop or a hold does nothing by itself, so
    the input after it does not count.
    """
    is_busy = False
    for record in trace.records[start_of_last_round(trace.records) :]:
        if isinstance(record, Input) and record.line.selector is None:
            if is_busy:
                return True
            is_busy = True
        elif isinstance(record, Settle):
            is_busy = False
    return False


def marks_of(trace: Trace) -> list[OrderingMark]:
    """Lists the pairs of events whose order was forced in this run: by the plan of a replay, by a
    message that was held back, or by an input that waited for a message.
    """
    return [*_planned(trace), *_in_flight(trace), *_aimed(trace)]


def _aimed(trace: Trace) -> Iterator[OrderingMark]:
    """For each input that waited for a message (by `after`), yields that message and that input.

    It yields nothing for the log of a replay, whose plan already lists such pairs.
    """
    start = 0
    for position, record in enumerate(() if stored_plan(trace) else trace.records):
        if type(record) is Input:
            after = record.line.after
            if after and (trigger := _find(after, trace.records, start, position)) is not None:
                yield OrderingMark(describe_line(record.line), trigger, position)
            start = position


def _planned(trace: Trace) -> list[OrderingMark]:
    stored = stored_plan(trace)
    if stored is None:
        return []
    plan, records = as_played(stored), trace.records
    inputs = {each.number: at for at, each in enumerate(records) if isinstance(each, Input)}
    positions = [None if cue.number is None else inputs.get(cue.number) for cue in plan.cues]
    unlisted = *plan.edges_of_extras(), *plan.edges_of_calm()
    edges = sorted((*plan.edges, *unlisted), key=lambda each: each.cue)
    return [_mark(plan, placed, positions, records) for placed in edges]


def _mark(
    plan: ReplayPlan, placed: PlacedEdge, positions: list[int | None], records: Sequence[Record]
) -> OrderingMark:
    edge, orderings = placed.edge, plan.cues[placed.cue].line.orderings
    since = placed.cue - (orderings[placed.place].since if isinstance(placed.place, int) else 1)
    start = next((at for at in reversed(positions[: since + 1]) if at is not None), None)
    line, words = positions[placed.cue], describe_edge(plan, placed)
    if edge.rule == "election":
        return OrderingMark(words, None, None)
    if not (edge.first or edge.then):
        return OrderingMark(words, start, line)
    if start is None:  # it counts from the end of the start-up, or of the round before
        before = reversed(range(next((at for at in positions if at is not None), 0)))
        start = next((at for at in before if isinstance(records[at], Settle)), 0)
    first = _find(edge.first, records, start) if edge.first else line
    then = _find(edge.then, records, start) if edge.then else line
    if first is None and then is not None:
        # Either it waited in vain for a message, or the rule holds a message back until a settle.
        is_kept = not edge.first and _arrival(then, records) != then
        return OrderingMark(words if is_kept else words + _NOT_KEPT, first, then, is_kept)
    if first is None or then is None:
        return OrderingMark(words, first, then)
    # An input waits only for a message to be sent. Between two messages, their arrival counts.
    is_kept = (_arrival(first, records) if edge.then else first) <= _arrival(then, records)
    return OrderingMark(words if is_kept else words + _NOT_KEPT, first, then, is_kept)


def _arrival(position: int, records: Sequence[Record]) -> int:
    record = records[position]
    if not (isinstance(record, Message) and record.fate is Fate.HELD):
        return position
    outcomes = (
        at
        for at in range(position, len(records))
        if isinstance(each := records[at], Outcome) and each.message == position
    )
    return next(outcomes, len(records))


def _find(
    selector: Selector, records: Sequence[Record], start: int, end: int | None = None
) -> int | None:
    waves, last_us = 0, float("-inf")
    for position in range(start, len(records) if end is None else end):
        record = records[position]
        if selects(selector, record):
            waves += record.time_us - last_us > 1e6 * WAVE_S
            last_us = record.time_us
            if waves >= (selector.nth or 1):
                return position
    return None


def _plainly(line: Line) -> str:
    return describe_line(replace(line, wait_s=0.0, after=None, alias=None))


def _in_flight(trace: Trace) -> Iterator[OrderingMark]:
    """For each input that went in while a message was being held back, yields that pair, with a
    sentence that says so.
    """
    records = trace.records
    held: dict[int, Message] = {}
    ended, start = set(), start_of_last_round(records)
    for position, record in enumerate(records[start:], start):
        if type(record) is Message:
            continue
        if isinstance(record, Outcome):
            ended.add(record.message)
            held.pop(record.message, None)
        elif isinstance(record, Caught) and record.message not in ended:
            message = records[record.message]
            if isinstance(message, Message) and message.fate.name == "HELD":
                held[record.message] = message
        elif isinstance(record, Input) and record.line.selector is None:
            for at, message in held.items():
                what = _message(message, record.line)
                yield OrderingMark(
                    f"{_plainly(record.line)} while {what} is in flight", position, at
                )


def _message(message: Message, line: Line) -> str:
    is_own = line.replica == ~message.source
    is_openflow = max(message.source, message.dest) >= 0
    noun = type_of(message.data) if is_openflow else describe_selector(Selector())
    owner = "its" if is_own else f"{describe_node(message.source)}'s"
    if message.source == message.dest:
        sender, receiver = (
            ("", "") if (route := message.route) is None else (route.sender, route.receiver)
        )
        between = f" from {sender} to {receiver}" if sender else ""
        return f"a {noun}{between} within {describe_node(message.source)}"
    return f"{owner} {noun} to {describe_node(message.dest)}"


def _last_timer(trace: Trace) -> Iterator[str]:
    last = next((each for each in reversed(trace.records) if isinstance(each, Settle)), None)
    violation = trace.summary.violation if trace.header.made_by == "replay" else None
    if violation and last and last.line.wait_s >= _SHORTEST_TIMER_S:
        duration = describe_duration(last.line.wait_s)
        # A command runs only once the wait is over. Other invariants cut it short as they break.
        if violation.witnesses[0].kind == "command":
            duration = f"within {duration}"
        yield f"the violation comes by itself, {duration} after all is quiet"
