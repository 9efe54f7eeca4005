"""Joins the controller's P4Info to the target's `[p4runtime]` table, which says what its parts do.

Winnow runs no P4 program. A frame passes the mapped tables in the target's order, until an action
decides its fate. Whatever is not mapped is stored and read back like the rest. But it has a
*doubt*, unless the target calls it unrelated. Once it is put to use, the run has no verdict.

A P4Info does not tell the program's order, but it does tell a filter or a table with priorities
from a plain one. Programs apply those last, so that they overrule the rest, and the target must
then list them first. So one that is listed later has a doubt too, once both have entries.

Each match field has a place in the integer that holds a frame's headers (see openflow/fields.py).
A mapped one has that of its header. All others, such as metadata, lie above the headers.
"""

from collections.abc import Callable, Iterable
from itertools import combinations
from typing import NamedTuple

from winnow.fabric.grpc.status import CallError, Code
from winnow.fabric.openflow.fields import FIELDS, Field
from winnow.protocols.ethernet import ETHERTYPES
from winnow.protocols.grpc_definitions import Proto
from winnow.trace.targets.devices import (
    HEADERS,
    OUT_PORT,
    Effect,
    P4RuntimeSpec,
    effects_in,
)

HEADER_NAMED = {field.name: field for field in FIELDS if field.name in HEADERS}
_SETTABLE = HEADERS[1:5]
_MATCH_KINDS = {2: "exact", 3: "lpm", 4: "ternary", 5: "range", 6: "optional"}
_USUAL_FIELDS = {"ingress_port": "in_port", "egress_port": OUT_PORT}
_USUAL_ACTIONS = {"NoAction": "continue"}
_DEFAULT_ONLY, _TABLE_ONLY = 2, 1  # the scopes of an action in a table
_SENDING = ("forward", "multicast", "flood")
_MOST_BITS = 2048


class MappingError(CallError):
    """The target's table does not fit the P4Info."""

    def __init__(self, text: str) -> None:
        super().__init__(Code.INVALID_ARGUMENT, f"[p4runtime] does not fit the P4Info: {text}")


class Operand(NamedTuple):
    """A match field, a parameter of an action, or a field of a packet's header."""

    name: str
    bits: int  # 0 if it is a string, which the program translates
    kind: str = ""  # of match
    shift: int = 0
    header: Field | None = None
    doubt: str = ""

    @property
    def show(self) -> Callable[[int], str]:
        return self.header.show if self.header else _as_mac if self.bits == 48 else str


class ActionInfo(NamedTuple):
    name: str
    parameters: dict[int, Operand]
    effects: tuple[Effect, ...] | None  # None if it is not mapped


class TableInfo(NamedTuple):
    name: str
    info: Proto
    keys: dict[int, Operand]
    place: int | None  # how many tables a frame passes before it; None if it is not mapped
    doubt: str  # of any entry in it

    @property
    def has_priorities(self) -> bool:
        return any(each.kind not in ("exact", "lpm") for each in self.keys.values())

    def allows(self, action_id: int, *, as_default: bool) -> bool:
        barred = _TABLE_ONLY if as_default else _DEFAULT_ONLY
        return any(it.id == action_id and it.scope != barred for it in self.info.action_refs)


def _as_mac(number: int) -> str:
    return number.to_bytes(6).hex(":")


def _names_of(part: Proto) -> tuple[str, str]:
    return part.preamble.name, part.preamble.alias


def name_of(part: Proto) -> str:
    return str(part.preamble.alias or part.preamble.name)


def _require_named(names: Iterable[str], parts: Iterable[Proto], kind: str) -> None:
    known = {name for each in parts for name in _names_of(each)}
    for name in names:
        if name not in known:
            raise MappingError(f'it has no {kind} "{name}"')


class Pipeline:
    """It never changes, so all the switches that run one P4Info share one."""

    def __init__(self, p4info: Proto, spec: P4RuntimeSpec) -> None:
        _require_named((*spec.tables, *spec.defaults, *spec.on_miss), p4info.tables, "table")
        _require_named(spec.actions, p4info.actions, "action")
        self.p4info, self.spec = p4info, spec
        self._fields = {name: name for name in HEADERS} | _USUAL_FIELDS | spec.fields
        self._free_shift = FIELDS[-1].mask.bit_length()
        self.actions = {each.preamble.id: self._action(each) for each in p4info.actions}
        effects = (it for each in self.actions.values() for it in each.effects or ())
        self._set_by_actions = {each.operands[0] for each in effects if each.verb == "set"}
        self.metadata: dict[str, Operand] = {}  # the match fields that are no headers
        self.tables = {each.preamble.id: self._table(each) for each in p4info.tables}
        for name in self._set_by_actions - {*_SETTABLE, *self.metadata}:
            settable = f"{', '.join(_SETTABLE)} or metadata that a table matches"
            raise MappingError(f'an action can set only {settable}, and not "{name}"')
        mapped = (each for each in self.tables.values() if each.place is not None)
        self.first = {
            number: effects_in(spec.first[it])
            for number, it in ETHERTYPES.items()
            if it in spec.first
        }
        self.order = sorted(mapped, key=lambda each: each.place or 0)
        # Each table that may be overruled, with a later one that may do that.
        self.rivals = [
            (earlier, later)
            for earlier, later in combinations(self.order, 2)
            if (self.is_a_filter(earlier), earlier.has_priorities)
            < (self.is_a_filter(later), later.has_priorities)
            and not self.is_a_filter(earlier)
            and {*_names_of(later.info)}.isdisjoint(spec.on_miss)
        ]
        self.packet_in, self.packet_out = map(self._packet_header, ("packet_in", "packet_out"))

    def is_a_filter(self, table: TableInfo) -> bool:
        """Whether none of its actions sends a frame out of a port."""
        actions = filter(None, (self.actions.get(each.id) for each in table.info.action_refs))
        return not any(it.verb in _SENDING for each in actions for it in each.effects or ())

    def is_unrelated(self, *names: str) -> bool:
        return any(name in self.spec.unrelated for name in names)

    def doubt_of(self, kind: str, part: Proto) -> str:
        if self.is_unrelated(*_names_of(part)):
            return ""
        return f'nothing maps the {kind} "{name_of(part)}"'

    def header_of(self, field: Operand) -> str | None:
        """What a field of a packet-in or a packet-out is mapped to."""
        return self._fields.get(field.name)

    def original_default_of(self, table: TableInfo) -> Proto | None:
        """Its TableActionCall, or None if neither the P4Info nor the target tells."""
        call = type(table.info.initial_default_action)()
        call.action_id = table.info.const_default_action_id
        for name in _names_of(table.info):
            for each in self.p4info.actions if name in self.spec.defaults else ():
                if self.spec.defaults[name] in _names_of(each):
                    call.action_id = each.preamble.id
        if table.info.HasField("initial_default_action"):
            call = table.info.initial_default_action
        action = self.actions.get(call.action_id)
        return call if action and len(action.parameters) == len(call.arguments) else None

    def _action(self, info: Proto) -> ActionInfo:
        mapping = _USUAL_ACTIONS | self.spec.actions
        text = next((mapping[name] for name in _names_of(info) if name in mapping), None)
        parameters = {each.id: Operand(each.name, _bits_of(each)) for each in info.params}
        effects = None if text is None else effects_in(text)
        readable = {*HEADERS, *(each.name for each in parameters.values() if each.bits)}
        for source in (each.operands[-1] for each in effects or () if each.operands):
            if not (source.isdecimal() or source in readable):
                raise MappingError(f'"{name_of(info)}" has no numeric parameter "{source}"')
        return ActionInfo(name_of(info), parameters, effects)

    def _table(self, info: Proto) -> TableInfo:
        order = self.spec.tables
        place = next((order.index(name) for name in _names_of(info) if name in order), None)
        keys = {each.id: self._key(each) for each in info.match_fields}
        doubt = self.doubt_of("table", info) if place is None else ""
        return TableInfo(name_of(info), info, keys, place, doubt)

    def _key(self, info: Proto) -> Operand:
        key = Operand(info.name, _bits_of(info), _MATCH_KINDS.get(info.match_type, "other"))
        doubt = f'nothing maps the match field "{key.name}"'
        if key.kind in ("range", "other") or not key.bits:
            return key._replace(doubt=f'a match such as that of "{key.name}" cannot be mapped')
        if header := HEADER_NAMED.get(self._fields.get(key.name, "")):
            if key.bits != header.bits and not (
                header.name == "in_port" and key.bits < header.bits
            ):
                raise MappingError(
                    f'"{key.name}" has {key.bits} bits, and {header.name} has {header.bits}'
                )
            return key._replace(shift=header.shift, header=header)
        if key.name not in self.metadata:
            doubt = "" if key.name in self._set_by_actions else doubt
            self.metadata[key.name] = key._replace(shift=self._free_shift, doubt=doubt)
            self._free_shift += _MOST_BITS if key.bits > 128 else 128
        return self.metadata[key.name]._replace(kind=key.kind, bits=key.bits)

    def _packet_header(self, name: str) -> dict[int, Operand]:
        headers = (it for it in self.p4info.controller_packet_metadata if name in _names_of(it))
        fields = {}
        for each in (field for header in headers for field in header.metadata):
            is_port = self._fields.get(each.name) == (
                "in_port" if name == "packet_in" else OUT_PORT
            )
            is_known = (
                (is_port and _bits_of(each)) or "pad" in each.name or self.is_unrelated(each.name)
            )
            doubt = "" if is_known else f'nothing maps the field "{each.name}" of a {name}'
            fields[each.id] = Operand(each.name, _bits_of(each), doubt=doubt)
        return fields


def _bits_of(info: Proto) -> int:
    if not 0 <= info.bitwidth <= _MOST_BITS:
        raise CallError(Code.INVALID_ARGUMENT, f'"{info.name}" cannot have {info.bitwidth} bits')
    return int(info.bitwidth)
