"""Learns from one recording which fields are volatile and which messages are chatter.

A field is *stable* if it names something: its values are the topology's, or a handful that keep
coming back. Counters, random numbers and replicas' numbers are not, and neither is a constant,
which may be another constant in the next run.

What is *periodic* is worked out in beats.py.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from fnmatch import fnmatchcase

from msgspec.structs import replace

from winnow.replay.beats import periodic_labels
from winnow.replay.fields import Field, openflow_fields, openflow_type, peer_fields, state_fields
from winnow.replay.fingerprints import Lore, Printer
from winnow.trace.events import Message, Node, Record, StateChange, Trace
from winnow.trace.shapes import body_of, is_text, words_of
from winnow.trace.target import Fingerprints
from winnow.trace.topology import Topology

_RECORDS_SAMPLED = 40_000
_SAMPLES_OF_A_FORM = 300
_COMMON_SHARE = 0.98
_TAG_PLACES = 16
_FEW_TAGS = 12
_FEW_CONSTANTS = 12
_FEW_NUMBERS = 5
_SMALL_NUMBER = 1 << 16
_COUNTER_STEPS = 3
_COUNTER_SHARE = 0.9
_ALWAYS_PERIODIC = frozenset(("ECHO_REQUEST", "ECHO_REPLY"))


def learn(trace: Trace, overrides: Fingerprints) -> Lore:
    # The end of a trace is where its bug is, and usually its longest stretch without an input.
    records = trace.records[-_RECORDS_SAMPLED:]
    between_replicas = [
        each for each in records if type(each) is Message and each.source < 0 and each.dest < 0
    ]
    lore = _learn_kinds(between_replicas)
    printer = Printer(lore)
    events = list(_labelled(records, printer))
    stable, volatile = _learn_fields(events, printer, trace)
    periodic = _ALWAYS_PERIODIC | periodic_labels(events, records)

    fields, labels = stable | volatile, {label for label, _ in events}
    stable = (stable | _named(fields, overrides.stable)) - _named(fields, overrides.volatile)
    periodic |= _named(labels, overrides.periodic)
    periodic -= _named(periodic, overrides.not_periodic)
    examples = {label: event for label, event in events if label in periodic and "/" in label}
    bodies = [body_of(event.data) for event in examples.values() if isinstance(event, Message)]
    dull_words = lore.common_words.union(*(words_of(body)[0] for body in bodies))
    return replace(
        lore, dull_words=dull_words, stable=stable, volatile=fields - stable, periodic=periodic
    )


def _named(names: Iterable[str], patterns: Sequence[str]) -> frozenset[str]:
    """A pattern may leave out a type's second word, or all of a form but its kind."""
    return frozenset(
        name
        for name in names
        for pattern in patterns
        if any(fnmatchcase(name, pattern + rest) for rest in ("", " *", "/*"))
    )


def _learn_kinds(messages: list[Message]) -> Lore:
    step = max(1, len(messages) // 2000)
    sample = [(each.source, body_of(each.data)) for each in messages[::step]]
    counts = Counter(word for _, body in sample for word in set(words_of(body)[0]))
    has_words = max(counts.values(), default=0) > len(sample) / 4
    if has_words or all(is_text(body) for _, body in sample):
        common = (word for word, count in counts.items() if count >= _COMMON_SHARE * len(sample))
        return Lore(common_words=frozenset(common))
    return Lore(tag_offset=_find_tag(sample))


def _find_tag(sample: list[tuple[Node, bytes]]) -> int | None:
    """The first byte that takes a few values by turns, even among one sender's messages."""
    for place in range(min(_TAG_PLACES, *(len(body) for _, body in sample))):
        values = [(sender, body[place]) for sender, body in sample]
        by_sender = set(values)
        senders = {sender for sender, _ in values}
        is_few = len({value for _, value in values}) <= _FEW_TAGS
        if is_few and len(by_sender) > len(senders) and not _only_rises(values, steps=1):
            return place
    return None


def _labelled(
    records: Sequence[Record], printer: Printer
) -> Iterator[tuple[str, Message | StateChange]]:
    for record in records:
        if type(record) is StateChange:
            yield f"state {record.name}", record
        elif type(record) is Message and record.source < 0 and record.dest < 0:
            yield printer.kind_and_form(record.data)[1], record
        elif type(record) is Message and len(record.data) > 1:
            yield openflow_type(record.data), record


def _learn_fields(
    events: list[tuple[str, Message | StateChange]], printer: Printer, trace: Trace
) -> tuple[frozenset[str], frozenset[str]]:
    totals = Counter(label for label, _ in events)
    counts: Counter[str] = Counter()
    values: dict[str, list[tuple[Node, bytes]]] = defaultdict(list)
    for label, event in events:
        counts[label] += 1
        if counts[label] % (totals[label] // _SAMPLES_OF_A_FORM + 1) == 0:
            sender = ~event.replica if isinstance(event, StateChange) else event.source
            for name, value in _fields_of(event, printer):
                values[name].append((sender, value))
    names = _names_in(trace.header.topology)
    varying = {name for name, seen in values.items() if len({value for _, value in seen}) > 1}
    replicas = trace.header.target.replicas
    stable = frozenset(name for name in varying if _is_stable(values[name], names, replicas))
    return stable, frozenset(varying - stable)


def _fields_of(event: Message | StateChange, printer: Printer) -> list[Field]:
    if isinstance(event, StateChange):
        return state_fields(event)
    if event.source < 0 and event.dest < 0:
        return peer_fields(event.data, printer.kind_and_form(event.data)[0])
    return openflow_fields(event.data)[0]


def _names_in(topology: Topology) -> set[int | bytes]:
    names: set[int | bytes] = {0, *topology.switches}
    names.update(port for link in topology.links for port in (link.a_port, link.b_port))
    names.update(port.port for port in topology.spare_ports)
    for host in topology.hosts:
        names.update((host.port, host.name.encode(), host.mac.encode(), host.ip.encode()))
    return names


def _is_stable(seen: list[tuple[Node, bytes]], names: set[int | bytes], replicas: int) -> bool:
    values = [(sender, _as_value(raw)) for sender, raw in seen]
    distinct = {value for _, value in values}
    numbers = [(sender, value) for sender, value in values if isinstance(value, int)]
    if replicas > 1 and distinct <= set(range(replicas)):
        return False
    if len(numbers) == len(values) and _only_rises(numbers, _COUNTER_STEPS):
        return False
    strangers = distinct - names
    if sum(isinstance(value, int) for value in strangers) > _FEW_NUMBERS:
        return False
    return len(strangers) <= _FEW_CONSTANTS and all(map(_could_be_a_constant, strangers))


def _as_value(raw: bytes) -> int | bytes:
    if raw.isdigit() and 1 < len(raw) < 30:
        return int(raw)
    if len(raw) == 1:
        return int(raw) if raw.isdigit() else raw[0]
    return raw if is_text(raw) else int.from_bytes(raw)


def _could_be_a_constant(value: int | bytes) -> bool:
    if isinstance(value, int):
        return value < _SMALL_NUMBER
    return sum(byte in b"0123456789" for byte in value) <= 2


def _only_rises(values: list[tuple[Node, int]], steps: int) -> bool:
    latest: dict[Node, int] = {}
    rises = falls = 0
    for sender, value in values:
        rises += value > latest.get(sender, value)
        falls += value < latest.get(sender, value)
        latest[sender] = value
    return rises >= steps and rises >= _COUNTER_SHARE * (rises + falls)
