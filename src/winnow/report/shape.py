"""The shape of a minimal trace: what was done, to how many things, and in which order.

Two runs of one bug have the same shape, whichever switches, hosts and replicas they happened on.
Orderings are no part of it, because one race can be pinned down by many different ones.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby

from winnow.trace.events import Caught, Input, Trace
from winnow.trace.kinds import KINDS
from winnow.trace.lines import ReplicaName, Selector

MAX_SHAPE_LENGTH = 1000


def shape_of(trace: Trace) -> str:
    """As in "master killed, link A down". Inputs that changed nothing are left out."""
    return shape_of_effects(trace, effects_of(trace))


def shape_of_effects(trace: Trace, effects: list[Input]) -> str:
    namer = _Namer()
    bystanders = _making_room(trace, effects)
    phrases = [
        namer.phrase(each)
        for each in effects
        if each.line.do != "host-move" or each.line.host not in bystanders
    ]
    if bystanders:
        phrases.append("with others making room")
    runs = ((phrase, len(list(run))) for phrase, run in groupby(phrases))
    shape = ", ".join(f"{phrase} x{times}" if times > 1 else phrase for phrase, times in runs)
    return shape[:MAX_SHAPE_LENGTH] or "start-up alone"


def effects_of(trace: Trace) -> list[Input]:
    """The inputs that make up its shape, in the order in which they took effect."""
    # A release has no brief: a settle would end its hold just as well.
    return [each for each in _effects(trace) if KINDS[each.line.do].brief]


def _effects(trace: Trace) -> Iterator[Input]:
    """A drop or a hold may be set at any time before its message, so it counts when that comes."""
    traps: dict[int, Input] = {}
    for record in trace.records:
        if isinstance(record, Input) and record.line.do in ("drop", "hold"):
            traps[record.number] = record
        elif isinstance(record, Input) and record.changed:
            yield record
        elif isinstance(record, Caught) and record.input_number in traps:
            yield traps.pop(record.input_number)


def _making_room(trace: Trace, effects: list[Input]) -> set[str]:
    """Hosts that come to no harm, and whose own ports another takes.

    A move needs an empty port, so a result has to keep theirs, and they differ in every run.
    """
    violation = trace.summary.violation
    harmed = set(violation.witnesses[0].hosts[1:]) if violation else set()
    moves = [each.line for each in effects if each.line.do == "host-move"]
    return {
        host.name
        for host in trace.header.topology.hosts
        if harmed and host.name not in harmed
        for move in moves
        if (move.switch, move.port) == (host.switch, host.port) and move.host != host.name
    }


class _Namer:
    """Gives each thing a letter, in the order in which the inputs come to it."""

    def __init__(self) -> None:
        self._names: dict[str, dict[object, str]] = defaultdict(dict)
        self._replicas: dict[ReplicaName, str] = {}

    def phrase(self, record: Input) -> str:
        line, template = record.line, KINDS[record.line.do].brief
        things = {"link": frozenset((line.a, line.b)), "switch": line.switch, "host": line.host}
        names = {
            kind: self._name(kind, thing)
            for kind, thing in things.items()
            if f"{{{kind}}}" in template
        }
        if line.replica is not None:
            names["replica"] = self._replica(line.replica, record.master)
        message = message_of(line.selector or Selector())
        return template.format(
            **names, message=message, name=line.name, command=" ".join(line.command)
        )

    def _name(self, kind: str, thing: object) -> str:
        names = self._names[kind]
        rounds, letter = divmod(len(names), 26)
        return names.setdefault(thing, f"{kind} {chr(ord('A') + letter)}{rounds or ''}")

    def _replica(self, replica: ReplicaName, master: int | None) -> str:
        """By the part that it played when an input first touched it."""
        if replica not in self._replicas:
            part = "replica" if master is None else "master" if replica == master else "backup"
            namesakes = sum(name.startswith(part) for name in self._replicas.values())
            self._replicas[replica] = f"{part} {namesakes + 1}" if namesakes else part
        return self._replicas[replica]


def message_of(selector: Selector) -> str:
    is_between_peers = (selector.sender, selector.receiver, selector.contains) != (None,) * 3
    return selector.type or ("peer message" if is_between_peers else "message")
