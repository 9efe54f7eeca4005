"""Reads the inputs out of a trace: what each one acted on, and which failure it undid."""

from collections import Counter
from collections.abc import Hashable

from msgspec import Struct

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of
from winnow.replay.derive.absent import addresses_of
from winnow.trace.events import Caught, Input, Message, Settle, Trace
from winnow.trace.scenarios.kinds import (
    FAILURE_OF,
    RECOVERY_OF,
    REPLICAS,
    exact_kind_of,
    subject_of,
)
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.selecting import contradict
from winnow.trace.violation import Witness


class OutlinedInput(Struct, frozen=True, array_like=True, gc=False):
    """What the minimizer knows of one input of a trace.

    A farm stores these as arrays, so new fields go last.
    """

    number: int
    burst: int  # how many settles came before it
    at_s: float  # since the end of the start-up
    suspicion: float  # a guess at the chance that the bug needs it
    failure: int | None = None  # for a recovery, the number of the input that it undoes
    switches: tuple[int, ...] = ()  # no longer used
    had_effect: bool = True
    wait_s: float = 0.0
    kind: str = ""  # what was done, whichever thing it was done to
    touched: tuple[str, ...] = ()  # named as a violation names its place: "link 7-9", "port 7:3"
    line: Line = SETTLE
    master: int | None = None  # just before it
    nearby: tuple[str, ...] = ()  # things that it came near, such as the switches of a link


def read_steps(trace: Trace) -> list[OutlinedInput]:
    """Returns a summary of each input of the trace.

    How suspect it is (`suspicion`) is left at 0.
    """
    records = [record for record in trace.records if type(record) is not Message]
    caught = {record.input_number for record in records if isinstance(record, Caught)}
    port_of = {host.name: (host.switch, host.port) for host in trace.header.topology.hosts}
    lines = (record.line for record in records if isinstance(record, Input))
    uses = Counter(name for line in lines for name, _ in line.arguments or ())
    in_force: dict[Hashable, int] = {}
    holds: list[Input] = []
    steps: list[OutlinedInput] = []
    burst = 0
    for record in records:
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
            ended = [hold for hold in holds if _is_released(hold.line, line)]
            holds = [hold for hold in holds if hold not in ended]
            failure = ended[0].number if ended else None
        elif line.do in RECOVERY_OF and record.changed:
            in_force[subject_of(line)] = record.number
        elif line.do in FAILURE_OF:
            failure = in_force.pop(subject_of(line), None)
        at_s = max(0.0, record.time_us / 1e6 - trace.summary.startup_s)
        touched, nearby = _arguments_of(line, uses) if line.arguments else _things_of(line, port_of)
        kind = exact_kind_of(line, line.replica == record.master)
        facts = failure, (), had_effect, line.wait_s, kind, touched, line, record.master, nearby
        steps.append(OutlinedInput(record.number, burst, at_s, 0.0, *facts))
        if line.do == "host-move" and line.host and line.switch and line.port and record.changed:
            port_of[line.host] = line.switch, line.port
    return steps


def bursts_that_wrote(trace: Trace, witness: Witness, steps: list[OutlinedInput]) -> set[int]:
    """Finds, for each switch on the path of the violation's frame, the burst in which it was last
    sent a write that names the frame's addressee. A wrong entry may lie unused for a long time.
    """
    hosts = (each for each in trace.header.topology.hosts if each.name in witness.hosts[1:2])
    addresses = [address for host in hosts for address in addresses_of(host)]
    unwritten = {hop.switch for hop in witness.path} if addresses else set()
    burst_of = {step.number: step.burst for step in steps}
    bursts, has_written = set(), False
    for record in reversed(trace.records):
        if type(record) is Message and record.dest in unwritten:
            is_write = class_of(record.data) is MessageClass.WRITE
            if is_write and any(address in record.data for address in addresses):
                unwritten.remove(record.dest)
                has_written = True
        elif has_written and type(record) is Input:
            bursts.add(burst_of[record.number])
            has_written = False
        if not (unwritten or has_written):
            break
    return bursts


def link_name(one: int, other: int) -> str:
    return f"link {min(one, other)}-{max(one, other)}"


def _arguments_of(line: Line, uses: Counter[str]) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Names the things that a controller-specific input acts on, going by its arguments.

    The argument whose name is commonest in the trace is taken to be what it touched, such as "net
    1". The others are returned second, as things that it only came near.
    """
    ranked = sorted(line.arguments or (), key=lambda argument: -uses[argument[0]])
    first, *others = (f"{name} {value}" for name, value in ranked)
    return (first,), tuple(others)


def _things_of(
    line: Line, port_of: dict[str, tuple[int, int]]
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Names the links, switches, ports and hosts that an input touched, and those beside them."""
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


def _is_released(hold: Line, release: Line) -> bool:
    return not (hold.selector and release.selector and contradict(hold.selector, release.selector))
