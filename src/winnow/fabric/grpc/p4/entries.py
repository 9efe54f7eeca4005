"""Checks a table entry against the pipeline, and turns it into the form by which a switch forwards.
The rules and their error codes are those of the P4Runtime specification.
"""

from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from winnow.fabric.grpc.p4.pipeline import Operand, Pipeline, TableInfo
from winnow.fabric.grpc.status import CallError, Code, invalid
from winnow.fabric.openflow.actions import Instructions
from winnow.fabric.openflow.match import Match
from winnow.fabric.switches.tables import Rule
from winnow.protocols.grpc_definitions import Proto, p4
from winnow.trace.targets.devices import DECIDING, Effect


class P4Action(Instructions, frozen=True, gc=False):
    """An action with its arguments. Of what it inherits, only `out_ports` is filled in."""

    text: str
    effects: tuple[Effect, ...]
    arguments: tuple[tuple[str, int], ...]
    # In a table with an action profile: the member or group that it names, by its kind and its ids,
    # or else the actions among which a hash chooses.
    named: tuple[str, tuple[int, ...]] | None = None
    choices: "tuple[Choice, ...]" = ()

    def __str__(self) -> str:
        return self.text

    @property
    def may_decide(self) -> bool:
        return bool(self.named or self.choices) or any(it.verb in DECIDING for it in self.effects)


class Choice(NamedTuple):
    action: P4Action
    watched_port: int | None  # it is not chosen while that is down


def watched_port_of(member: Proto) -> int | None:
    """Takes a member of a group, or one action of an entry's own set."""
    if member.HasField("watch"):  # as before version 1.2
        return int(member.watch)
    return int.from_bytes(member.watch_port) if member.watch_port else None


class EntryKey(NamedTuple):
    """Tells a table entry from all others of its switch."""

    table_id: int
    priority: int
    is_default: bool
    fields: tuple[bytes, ...]  # each FieldMatch in its canonical form


class P4Rule(Rule, frozen=True, gc=False):
    instructions: P4Action
    is_default: bool
    text: str

    def __str__(self) -> str:
        return self.text


class CheckedEntry(NamedTuple):
    key: EntryKey
    canonical: bytes  # its TableEntry, as a Read returns it
    text: str
    rule: P4Rule | None  # if it has an action, and its table is mapped
    doubt: str  # why Winnow may not forward as the real program would by this entry


def number_in(value: bytes, operand: Operand) -> int:
    number = int.from_bytes(value)
    if not value or (operand.bits and number >> operand.bits):
        raise CallError(Code.OUT_OF_RANGE, f"{operand.name} is no number of {operand.bits} bits")
    return number


def shortest(number: int) -> bytes:
    """The canonical bytes of a number."""
    return number.to_bytes((number.bit_length() + 7) // 8 or 1)


def table_with(pipeline: Pipeline, table_id: int) -> TableInfo:
    if table_id not in pipeline.tables:
        raise CallError(Code.NOT_FOUND, f"the pipeline has no table {table_id}")
    return pipeline.tables[table_id]


def entry_of(pipeline: Pipeline, given: Proto, *, with_action: bool = True) -> CheckedEntry:
    if not with_action:
        given = p4.TableEntry(
            table_id=given.table_id,
            match=given.match,
            priority=given.priority,
            is_default_action=given.is_default_action,
        )
    return _entry_of(pipeline, given.SerializeToString())


# A controller sends the same entries to many switches, and each is read once more for its words.
@lru_cache(maxsize=1 << 15)
def _entry_of(pipeline: Pipeline, serialized: bytes) -> CheckedEntry:
    entry = p4.TableEntry.FromString(serialized)
    table = table_with(pipeline, entry.table_id)
    _check_shape(table, entry)
    value = mask = prefix_bits = 0
    words, doubts, is_possible = [], [], True
    entry.match.sort(key=lambda part: part.field_id)
    for part in entry.match:
        field = table.keys[part.field_id]
        own_value, own_mask, text = _read_match(getattr(part, field.kind), field)
        is_possible &= not (own_value << field.shift ^ value) & own_mask << field.shift & mask
        value, mask = value | own_value << field.shift, mask | own_mask << field.shift
        prefix_bits += own_mask.bit_count() if field.kind == "lpm" else 0
        words.append(f"{field.name}={text}")
        doubts.append(field.doubt)
    fields = tuple(part.SerializeToString() for part in entry.match)
    key = EntryKey(entry.table_id, entry.priority, entry.is_default_action, fields)
    priority = f" priority={entry.priority}" if entry.priority else ""
    match = "default" if key.is_default else ",".join(words) or "any"
    text, rule = f"table={table.name}{priority} match={match}", None
    if_unmapped = table.doubt
    if entry.HasField("action"):
        action, doubt = _action_of(pipeline, table, entry)
        text, doubts = f"{text} actions={action}", [*doubts, doubt]
        if not (if_unmapped or key.is_default) and action.effects and action.may_decide:
            if_unmapped = f'"{table.name}" is `unrelated`, and yet has an entry with {action}'
        if entry.idle_timeout_ns:
            doubts.append("the switches send no notice of an idle entry")
        if entry.HasField("meter_config"):
            doubts.append("the switches' meters let everything pass")
        if table.place is not None and is_possible and not any(doubts):
            rank = entry.priority or prefix_bits
            rule = P4Rule(table.place, rank, Match(value, mask, b""), action, key.is_default, text)
    is_idle = key.is_default and text.endswith(" actions=NoAction")
    doubt = next(filter(None, doubts), "") if table.place is not None else if_unmapped
    return CheckedEntry(key, entry.SerializeToString(), text, rule, "" if is_idle else doubt)


def _check_shape(table: TableInfo, entry: Proto) -> None:
    if entry.is_default_action:
        if entry.match or entry.priority:
            raise invalid("a default entry has no match and no priority")
        return
    if entry.priority < 0 or bool(entry.priority) != table.has_priorities:
        needed = "a priority above 0" if table.has_priorities else "no priority"
        raise invalid(f'an entry of "{table.name}" must have {needed}')
    given = {part.field_id: part.WhichOneof("field_match_type") for part in entry.match}
    if len(given) < len(entry.match) or not given.keys() <= table.keys.keys() or not table.keys:
        raise invalid(f'an entry of "{table.name}" must match only its fields, and each only once')
    for number, field in table.keys.items():
        if given.get(number) != field.kind and (number in given or field.kind == "exact"):
            raise invalid(f'"{table.name}" takes an {field.kind} match of {field.name}')


def _canonical(part: Proto, name: str, operand: Operand) -> int:
    """Reads a number from a message, and leaves it there without leading zeros."""
    number = number_in(getattr(part, name), operand)
    if operand.bits:
        setattr(part, name, shortest(number))
    return number


def _shown(part: Proto, operand: Operand) -> str:
    if operand.bits:
        return operand.show(int.from_bytes(part.value))
    return "_".join(part.value.decode(errors="replace").replace(";", " ").split())


def _read_match(part: Proto, field: Operand) -> tuple[int, int, str]:
    """Returns the value, the mask and the words of one field's match."""
    ones = (1 << field.bits) - 1
    if field.kind == "other":
        return 0, 0, "?"
    if field.kind == "range":
        low, high = _canonical(part, "low", field), _canonical(part, "high", field)
        if low > high or (low, high) == (0, ones):
            raise invalid(f"the range of {field.name} is empty, or is all of it")
        return 0, 0, f"{low}..{high}"
    value, mask = _canonical(part, "value", field), ones
    text = _shown(part, field)
    if not field.bits:
        return 0, 0, text
    if field.kind == "ternary":
        mask = _canonical(part, "mask", field)
        text += "" if mask == ones else f"/{field.show(mask)}"
    elif field.kind == "lpm":
        if not 0 <= part.prefix_len <= field.bits:
            raise invalid(f"{field.name} can have no prefix of {part.prefix_len} bits")
        mask, text = ones ^ ones >> part.prefix_len, f"{text}/{part.prefix_len}"
    if not mask:
        raise invalid(f"to match any {field.name}, leave that field out")
    if value & ~mask:
        raise invalid(f"{field.name} has bits outside its mask")
    return value, mask, text


def _action_of(pipeline: Pipeline, table: TableInfo, entry: Proto) -> tuple[P4Action, str]:
    """Returns the action of an entry, and any doubt of it."""
    kind = entry.action.WhichOneof("type")
    is_indirect = bool(table.info.implementation_id) and not entry.is_default_action
    if kind is None or (kind != "action") != is_indirect:
        needed = "an action of its profile" if is_indirect else "a direct action"
        raise invalid(f'an entry of "{table.name}" must have {needed}')
    if isinstance(number := getattr(entry.action, kind), int):
        named = kind.removesuffix("_id"), (table.info.implementation_id, number)
        return replace(_made(f"{kind}:{number}", (), {}), named=named), ""
    members = entry.action.action_profile_action_set.action_profile_actions
    given = [each.action for each in members] if is_indirect else [entry.action.action]
    if not all(table.allows(it.action_id, as_default=entry.is_default_action) for it in given):
        raise invalid(f'this entry of "{table.name}" cannot have that action')
    read = [read_action(pipeline, each) for each in given]
    if not is_indirect:
        return read[0]
    choices = tuple(map(Choice, (action for action, _ in read), map(watched_port_of, members)))
    text = "|".join(str(each.action) for each in choices) or "none"
    return replace(_made(text, (), {}), choices=choices), max(("", *(it for _, it in read)))


def read_action(pipeline: Pipeline, given: Proto) -> tuple[P4Action, str]:
    """Checks an Action, and leaves it in its canonical form. Also returns any doubt of it."""
    if given.action_id not in pipeline.actions:
        raise invalid(f"the pipeline has no action {given.action_id}")
    name, parameters, effects = pipeline.actions[given.action_id]
    if sorted(each.param_id for each in given.params) != sorted(parameters):
        raise invalid(f'"{name}" takes each of its {len(parameters)} parameters once')
    pairs = [(each, parameters[each.param_id]) for each in given.params]
    arguments = {operand.name: _canonical(each, "value", operand) for each, operand in pairs}
    words = ",".join(f"{operand.name}={_shown(each, operand)}" for each, operand in pairs)
    doubt = f'nothing maps the action "{name}"' if effects is None else ""
    return _made(f"{name}({words})" if words else name, effects or (), arguments), doubt


def _made(text: str, effects: tuple[Effect, ...], arguments: dict[str, int]) -> P4Action:
    named = (each.operands[0] for each in effects if each.verb == "forward")
    ports = tuple(arguments[name] for name in named if name in arguments)
    return P4Action(
        None, (), False, (), None, None, ports, (), b"", text, effects, (*arguments.items(),)
    )
