"""Reads the inputs out of a trace: what each one acted on, and which failure it undid."""

from dataclasses import dataclass

from winnow.trace.events import Caught, Input, Settle, Trace
from winnow.trace.lines import RECOVERY_OF, Action, Line, Selector

_FAILURE_OF = {recovery: failure for failure, recovery in RECOVERY_OF.items()}


@dataclass(frozen=True)
class Step:
    number: int
    line: Line
    burst: int
    at_s: float
    had_effect: bool
    failure: int | None  # for a recovery, the number of the input that it undoes
    switches: tuple[int, ...]  # those that it names, and those where its hosts began


def read_steps(trace: Trace) -> list[Step]:
    caught = {record.input_number for record in trace.records if isinstance(record, Caught)}
    home_of = {host.name: host.switch for host in trace.header.topology.hosts}
    in_force: dict[tuple[object, ...], int] = {}
    holds: list[Input] = []
    steps: list[Step] = []
    burst = 0
    for record in trace.records:
        if isinstance(record, Settle):
            burst += bool(steps)
            holds.clear()
        if not isinstance(record, Input):
            continue
        line, failure, had_effect = record.line, None, record.changed
        if line.do in ("hold", "drop"):
            had_effect = record.number in caught
        if line.do == "hold":
            holds.append(record)
        elif line.do == "release":
            ended = [hold for hold in holds if _agree(hold.line.selector, line.selector)]
            holds = [hold for hold in holds if hold not in ended]
            failure = ended[0].number if ended else None
        elif line.do in RECOVERY_OF and record.changed:
            in_force[_subject(line.do, line)] = record.number
        elif line.do in _FAILURE_OF:
            failure = in_force.pop(_subject(_FAILURE_OF[line.do], line), None)
        at_s = max(0.0, record.time_us / 1e6 - trace.summary.startup_s)
        switches = _switches_of(line, home_of)
        steps.append(Step(record.number, line, burst, at_s, had_effect, failure, switches))
    return steps


def _subject(failure: Action, line: Line) -> tuple[object, ...]:
    return failure, frozenset((line.a, line.b)), line.switch, line.replica


def _agree(held: Selector | None, released: Selector | None) -> bool:
    if held is None or released is None:
        return True
    pairs = ((getattr(held, name), getattr(released, name)) for name in held.__struct_fields__)
    return all(ours is None or theirs is None or ours == theirs for ours, theirs in pairs)


def _switches_of(line: Line, home_of: dict[str, int]) -> tuple[int, ...]:
    named = [line.a, line.b, line.switch]
    named += [selector.switch for selector in (line.selector, line.after) if selector is not None]
    named += [home_of.get(host) for host in (line.host, line.to) if host is not None]
    return tuple(sorted({switch for switch in named if switch is not None}))
