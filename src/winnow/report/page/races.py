"""Finds a result's orderings among the records of its run, so that a diagram can mark them."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from winnow.replay.driver import stored_plan
from winnow.replay.plan import Await, Stage
from winnow.report.why.happenings import ToldRun
from winnow.trace.events import Fate, Input, Message, Outcome, Record
from winnow.trace.selecting import selects

# Any more races between messages than this are a search that was cut short, and would mark all.
_MOST_MESSAGE_RACES = 3


class Window(Struct, frozen=True):
    """An input that must fall between two records. All three are positions in the trace."""

    input: int
    after: int | None  # had happened
    before: int | None  # had not been delivered


class Marks(Struct, frozen=True):
    windows: list[Window]
    overtakings: list[tuple[int, int]]  # two messages that must arrive in this order


def races_of(run: ToldRun, steps: Mapping[int, int]) -> list[dict[int, str]]:
    """Each race as the positions of its records, with a remark for those that are not inputs."""
    records, plan = run.trace.records, stored_plan(run.trace)
    types = dict.fromkeys(range(run.start, len(records)), "")
    types |= {
        each.position: each.type
        for each in run.happenings
        if each.kind != "log" and not each.is_periodic
    }
    marks = find_marks(records, types, plan.stages if plan else ())
    races = [
        {first: "must arrive first", second: "must arrive second"}
        for first, second in marks.overtakings
    ]
    for window in marks.windows:
        record = records[window.input]
        step = steps.get(record.number, 0) if isinstance(record, Input) else 0
        remarks = {
            window.input: "",
            window.after: f"step {step} comes just after this",
            window.before: f"must not arrive before step {step}",
        }
        races.append({at: remark for at, remark in remarks.items() if at is not None})
    return races


def find_marks(records: Sequence[Record], types: dict[int, str], stages: Iterable[Stage]) -> Marks:
    """`types` has the positions to look at, each with its type, or with none if it is chatter."""
    stage_of: dict[int, Stage] = {}
    awaits: list[Await] = []
    for stage in stages:
        awaits += stage.awaits
        if stage.number is not None:
            stage_of[stage.number] = replace(stage, awaits=tuple(awaits))
        if stage.line is not None:
            awaits = []
    has_few_races = sum(len(stage.races) for stage in stage_of.values()) <= _MOST_MESSAGE_RACES

    marks = Marks([], [])
    since = min(types, default=0)
    in_flight: dict[int, None] = {}
    for position in types:
        record = records[position]
        if isinstance(record, Message) and record.fate is Fate.HELD:
            in_flight[position] = None
        elif isinstance(record, Outcome):
            in_flight.pop(record.message, None)
        elif isinstance(record, Input):
            stage = stage_of.get(record.number, Stage(record.line))
            after = _awaited(records, types, range(since, position), record, stage)
            before = next(iter(in_flight), None) if record.line.do != "release" else None
            if before is None and stage.fence:
                before = _fenced_off(records, types, position, stage)
            if after is not None or before is not None:
                marks.windows.append(Window(position, after, before))
            if has_few_races:
                marks.overtakings.extend(_overtakings(records, types, position, stage))
            since = position
    return marks


def _awaited(
    records: Sequence[Record], types: dict[int, str], span: range, record: Input, stage: Stage
) -> int | None:
    if trigger := record.line.after:
        return next((at for at in span if selects(trigger, records[at])), None)
    wanted = {each.event.sort.type for each in stage.awaits}
    return next((at for at in reversed(span) if types.get(at) in wanted), None)


def _fenced_off(
    records: Sequence[Record], types: dict[int, str], position: int, stage: Stage
) -> int | None:
    """The first work of the controller's that the fence would have held, had it come sooner."""
    assert stage.fence is not None
    passing = {sort.type for sort in stage.fence.passing}
    for at, message in _messages_after(records, types, position):
        if message.source < 0 and types[at] not in passing:
            return at
    return None


def _overtakings(
    records: Sequence[Record], types: dict[int, str], position: int, stage: Stage
) -> Iterator[tuple[int, int]]:
    def find(name: str, source: int, skipped: int | None) -> int | None:
        for at, message in _messages_after(records, types, position):
            # Replicas may have swapped their parts since the recording.
            is_its_sender = message.source == source or max(message.source, source) < 0
            if types[at] == name and is_its_sender and at != skipped:
                return at
        return None

    for race in stage.races:
        first = find(race.first_type, race.first_source, None)
        second = find(race.type, race.source, first)
        if first is not None and second is not None:
            yield first, second


def _messages_after(
    records: Sequence[Record], types: dict[int, str], position: int
) -> Iterator[tuple[int, Message]]:
    for at in range(position + 1, len(records)):
        message = records[at]
        if isinstance(message, Message) and types.get(at):
            yield at, message
