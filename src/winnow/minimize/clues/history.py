"""Reads the inputs out of a trace: what each one acted on, and which failure it undid."""

from collections import Counter
from collections.abc import Hashable
from dataclasses import dataclass

from winnow.trace.events import Caught, Input, Settle, Trace
from winnow.trace.scenarios.kinds import (
    FAILURE_OF,
    RECOVERY_OF,
    REPLICAS,
    exact_kind_of,
    subject_of,
)
from winnow.trace.scenarios.lines import Line, Selector


@dataclass(frozen=True)
class TracedInput:
    number: int
    line: Line
    burst: int
    at_s: float
    had_effect: bool
    failure: int | None  # for a recovery, the number of the input that it undoes
    switches: tuple[int, ...]  # those that it names, and those where its hosts began
    touched: tuple[str, ...]  # named as a witness names its place: "link 7-9", "port 7:3"
    nearby: tuple[str, ...]
    kind: str  # what was done, whichever thing it was done to
    master: int | None


def read_steps(trace: Trace) -> list[TracedInput]:
    caught = {record.input_number for record in trace.records if isinstance(record, Caught)}
    home_of = {host.name: host.switch for host in trace.header.topology.hosts}
    port_of = {host.name: (host.switch, host.port) for host in trace.header.topology.hosts}
    lines = (record.line for record in trace.records if isinstance(record, Input))
    uses = Counter(name for line in lines for name, _ in line.arguments or ())
    in_force: dict[Hashable, int] = {}
    holds: list[Input] = []
    steps: list[TracedInput] = []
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
            in_force[subject_of(line)] = record.number
        elif line.do in FAILURE_OF:
            failure = in_force.pop(subject_of(line), None)
        at_s = max(0.0, record.time_us / 1e6 - trace.summary.startup_s)
        switches = _switches_of(line, home_of)
        things = _arguments_of(line, uses) if line.arguments else _things_of(line, port_of)
        kind = exact_kind_of(line, line.replica == record.master)
        facts = (had_effect, failure, switches, *things, kind, record.master)
        steps.append(TracedInput(record.number, line, burst, at_s, *facts))
        if line.do == "host-move" and line.host and line.switch and line.port and record.changed:
            port_of[line.host] = line.switch, line.port
    return steps


def link_name(one: int, other: int) -> str:
    return f"link {min(one, other)}-{max(one, other)}"


def _arguments_of(line: Line, uses: Counter[str]) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """One of the target's own inputs acts on the argument that most of them take, as on "net 1"."""
    ranked = sorted(line.arguments or (), key=lambda argument: -uses[argument[0]])
    first, *others = (f"{name} {value}" for name, value in ranked)
    return (first,), tuple(others)


def _things_of(
    line: Line, port_of: dict[str, tuple[int, int]]
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """What an input touched, and what it came near."""
    if line.a is not None and line.b is not None:
        return (link_name(line.a, line.b),), (f"switch {line.a}", f"switch {line.b}")
    if line.do == "host-send":
        return (), (f"host {line.host}", f"host {line.to}")
    if line.do == "host-move" and line.host in port_of:
        ports = [port_of[line.host], (line.switch, line.port)]
        touched = (f"host {line.host}", *(f"port {switch}:{port}" for switch, port in ports))
        return touched, tuple(f"switch {switch}" for switch, _ in ports)
    switch = line.selector.switch if line.selector else line.switch
    if switch is not None:
        return (f"switch {switch}",), ()
    return ((), (REPLICAS,)) if line.selector else ((REPLICAS,), ())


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
