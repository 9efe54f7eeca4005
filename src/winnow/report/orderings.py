"""The orderings of a result, in words."""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.replay.driver import stored_plan
from winnow.replay.plan import Await, Plan, Race, Stage
from winnow.trace.events import Caught, Input, Message, Node, Outcome, Settle, Trace
from winnow.trace.lines import Line, ReplicaName, Selector
from winnow.trace.openflow_types import type_of
from winnow.trace.selecting import renamed_selector
from winnow.trace.words import describe_line, describe_node, describe_selector

_SHORTEST_TIMER_S = 0.05


def orderings_in_words(trace: Trace) -> list[str]:
    """One sentence for each. For a trace that is no result, only what its holds did."""
    plan = stored_plan(trace)
    sentences = list(_planned(plan, trace)) if plan else []
    return [*sentences, *_in_flight(trace), *_last_timer(trace)]


def _plainly(line: Line) -> str:
    return describe_line(replace(line, wait_s=0.0, after=None, alias=None))


def _planned(plan: Plan, trace: Trace) -> Iterator[str]:
    lines = {each.number: each.line for each in trace.records if isinstance(each, Input)}
    waiting: list[Stage] = []
    for stage in plan.stages:
        waiting.append(stage)
        if stage.line is None:
            continue
        what = _plainly(stage.line if stage.number is None else lines.get(stage.number, stage.line))
        for each in waiting:
            if each.pause:
                yield f"{what} only after {_duration(each.pause.seconds)}"
            for awaited in each.awaits:
                yield f"{what} {_after(awaited, each.master_before)}"
        if stage.gap_s:
            yield f"{what} no sooner than {_duration(stage.gap_s)} after the input before"
        if stage.fence:
            upcoming = stage.fence.next_up
            held = f"the next {describe_selector(upcoming)}" if upcoming else "anything more"
            yield f"{what} before {held} is delivered"
        for race in stage.races:
            yield f"once {what}, {_race(race, stage.master)}"
        waiting = []


def _after(awaited: Await, master: int | None) -> str:
    def part(replica: ReplicaName) -> ReplicaName:
        return replica if master is None else "master" if replica == master else "backup"

    delay = _duration(awaited.then_s) if awaited.then_s else "just"
    return f"{delay} after the next {describe_selector(renamed_selector(awaited.selector, part))}"


def _race(race: Race, master: int | None) -> str:
    def node(each: Node) -> str:
        if each >= 0 or master is None:
            return describe_node(each)
        return "the master" if ~each == master else f"backup {~each}"

    def message(name: str, source: Node) -> str:
        kind = name.removeprefix("peer ")
        return f"the {kind if kind == name else f'{kind!r} message'} from {node(source)}"

    first, second = message(race.first_type, race.first_source), message(race.type, race.source)
    return f"{node(race.dest)} gets {first} before {second}"


def _in_flight(trace: Trace) -> Iterator[str]:
    """The inputs that went in while a hold was keeping a message back."""
    records = trace.records
    held: dict[int, Message] = {}
    ended = set()
    for record in records:
        if isinstance(record, Outcome):
            ended.add(record.message)
            held.pop(record.message, None)
        elif isinstance(record, Caught) and record.message not in ended:
            message = records[record.message]
            if isinstance(message, Message) and message.fate.name == "HELD":
                held[record.message] = message
        elif isinstance(record, Input) and record.line.selector is None:
            for message in held.values():
                yield f"{_plainly(record.line)} while {_message(message, record.line)} is in flight"


def _message(message: Message, line: Line) -> str:
    is_own = line.replica == ~message.source
    is_openflow = max(message.source, message.dest) >= 0
    noun = type_of(message.data) if is_openflow else describe_selector(Selector())
    owner = "its" if is_own else f"{describe_node(message.source)}'s"
    return f"{owner} {noun} to {describe_node(message.dest)}"


def _last_timer(trace: Trace) -> Iterator[str]:
    last = next((each for each in reversed(trace.records) if isinstance(each, Settle)), None)
    is_found = trace.header.made_by == "replay" and trace.summary.violation
    if is_found and last and last.line.wait_s >= _SHORTEST_TIMER_S:
        yield f"the violation comes by itself, {_duration(last.line.wait_s)} after all is quiet"


def _duration(seconds: float) -> str:
    return f"{seconds:.2g} s" if seconds >= 0.1 else f"{seconds * 1000:.2g} ms"
