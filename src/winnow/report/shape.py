"""The shape of a minimal trace: what was done, to how many things, and in which order.

Two runs of one bug have the same shape, whichever switches, hosts and replicas they happened on.
Orderings are no part of it, because one race can be pinned down by many different ones.
"""

from collections import defaultdict
from collections.abc import Iterator

from winnow.trace.events import Caught, Input, Trace
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import ReplicaName, Selector

MAX_SHAPE_LENGTH = 1000
_LONGEST_FOLDED = 4  # phrases


def shape_of(trace: Trace) -> str:
    """As in "master killed, link A down". Inputs that changed nothing are left out."""
    return shape_of_effects(effects_of(trace))


def shape_of_effects(effects: list[Input]) -> str:
    phrases = list(map(_Letterer().phrase, effects))
    return ", ".join(_folded(phrases))[:MAX_SHAPE_LENGTH] or "start-up alone"


def _folded(phrases: list[str]) -> Iterator[str]:
    """As in "host A moves x10", and "(link A down, link A up) x2"."""
    while phrases:
        units = (phrases[:length] for length in range(1, _LONGEST_FOLDED + 1))
        unit = next((each for each in units if phrases[: 2 * len(each)] == 2 * each), phrases[:1])
        times = 1
        while phrases[: (times + 1) * len(unit)] == (times + 1) * unit:
            times += 1
        words = f"({', '.join(unit)})" if len(unit) > 1 else unit[0]
        yield f"{words} x{times}" if times > 1 else words
        phrases = phrases[times * len(unit) :]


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


class _Letterer:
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
        words = template.format(
            **names, message=message, name=line.name, command=" ".join(line.command)
        )
        # The search takes away any of these that the bug does not need.
        narrowed = ", ".join(filter(None, (line.process, line.channel, line.way)))
        return f"{words} [{narrowed}]" if narrowed else words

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
