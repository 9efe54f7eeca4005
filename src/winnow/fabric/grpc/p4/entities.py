"""The table entries and other entities of one switch, and how Write and Read act on them."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from winnow.fabric.device import Effects
from winnow.fabric.grpc.p4 import others
from winnow.fabric.grpc.p4.entries import (
    CheckedEntry,
    Choice,
    EntryKey,
    P4Action,
    P4Rule,
    entry_of,
    read_action,
    table_with,
    watched_port_of,
)
from winnow.fabric.grpc.p4.others import KINDS, OtherKey, entity_of, kind_of
from winnow.fabric.grpc.p4.pipeline import Pipeline, TableInfo
from winnow.fabric.grpc.status import BatchError, CallError, Code, UnsupportedCallError, invalid
from winnow.fabric.switches.tables import FlowEntry, Tables
from winnow.protocols.grpc_definitions import Proto, p4

_Key = EntryKey | OtherKey
_GROUP, _MEMBER = "action_profile_group", "action_profile_member"
# The fields of a table entry that can also be written and read as entities of their own.
_DIRECT = {
    "direct_counter_entry": ("data", "counter_data"),
    "direct_meter_entry": ("config", "meter_config"),
}
_ROLLED_BACK = CallError(Code.ABORTED, "another update of the batch failed", is_routine=True)


class _Stored(NamedTuple):
    content: bytes
    rule: P4Rule | None = None
    doubt: str = ""
    ports: tuple[int, ...] = ()  # of a multicast group
    uses: tuple[OtherKey, ...] = ()  # the members or the group of an action profile
    action: P4Action | None = None  # of such a member
    watched_ports: tuple[int | None, ...] = ()  # of each member of such a group


class Entities:
    def __init__(self, pipeline: Pipeline) -> None:
        self.pipeline = pipeline
        self.tables = Tables(len(pipeline.order), 0)  # an index of the entries, for lookups
        self.defaults: dict[int, P4Rule | None] = {}  # by the place of each table
        self._stored: dict[_Key, _Stored] = {}
        self._sizes: Counter[int] = Counter()  # by the id of each table
        self._deciding: Counter[int | None] = Counter()  # how many entries do, by a table's place
        self._users: Counter[OtherKey] = Counter()
        doubts = [each.doubt for each in pipeline.packet_in.values()]
        for table in pipeline.tables.values():
            original = self._original_default(table)
            self._put(original.key, _Stored(original.canonical, original.rule))
            if table.place is not None or table.doubt:
                doubts += [original.doubt, self._why_unknown(table)]
        self.doubt = next(filter(None, doubts), "")  # of the pipeline before anything is written

    def group(self, group_id: int) -> tuple[int, ...]:
        group = self._stored.get(("multicast_group_entry", (group_id,)))
        return group.ports if group else ()

    def choices_of(self, action: P4Action) -> tuple[Choice, ...]:
        """What an entry's action stands for, if its table has an action profile."""
        if not action.named:
            return action.choices
        stored = self._stored[action.named]
        if stored.action:
            return (Choice(stored.action, None),)
        actions = filter(None, (self._stored[each].action for each in stored.uses))
        return tuple(map(Choice, actions, stored.watched_ports))

    def _why_unknown(self, table: TableInfo) -> str:
        if table.info.is_const_table or table.info.has_initial_entries:
            return f'the table "{table.name}" has entries that its P4Info does not tell'
        if self.pipeline.original_default_of(table) is None:
            return f'neither the P4Info nor `defaults` tells the default action of "{table.name}"'
        return ""

    def _original_default(self, table: TableInfo) -> CheckedEntry:
        entry = p4.TableEntry(table_id=table.info.preamble.id, is_default_action=True)
        if (call := self.pipeline.original_default_of(table)) is not None:
            entry.action.action.action_id = call.action_id
            for each in call.arguments:
                entry.action.action.params.add(param_id=each.param_id, value=each.value)
        return entry_of(self.pipeline, entry)

    def write(self, request: Proto, effects: Effects) -> tuple[str, BatchError | None]:
        """Applies the updates of a WriteRequest in order, and notes in `effects` what has changed.
        Returns any doubt of what it has written, and an error if any update has failed.

        No frame passes meanwhile, so a batch that is rolled back is atomic in the data plane too.
        """
        before: dict[_Key, _Stored | None] = {}
        outcomes: list[CallError | None] = []
        doubts = []
        for update in request.updates:
            try:
                for key, stored in self._checked(update):
                    before.setdefault(key, self._stored.get(key))
                    self._put(key, stored)
                outcomes.append(None)
            except CallError as error:
                outcomes.append(error.with_traceback(None))
                doubts += [error.text] if isinstance(error, UnsupportedCallError) else []
        if any(outcomes) and request.atomicity != request.CONTINUE_ON_ERROR:
            for key, old in before.items():
                self._put(key, old)
            outcomes = [each or _ROLLED_BACK for each in outcomes]
        for key, old in before.items():
            if (new := self._stored.get(key)) != old:
                effects.changed = True
                effects.edited_otherwise |= not isinstance(key, EntryKey)
                effects.edited_rules += [each.rule for each in (old, new) if each and each.rule]
                doubts += [new.doubt] if new and new.doubt else []
        doubts += (
            f'"{later.name}" may overrule "{earlier.name}" (list it first in `tables`, or under '
            "`on_miss` if the program applies it only to frames that are still undecided)"
            for earlier, later in self.pipeline.rivals
            if self._decides_any(earlier) and self._decides_any(later)
        )
        return next(iter(doubts), ""), BatchError(outcomes) if any(outcomes) else None

    def _decides_any(self, table: TableInfo) -> bool:
        """Only a filter's default counts, since most other tables drop what they do not know."""
        default = self.defaults.get(table.place or 0) if self.pipeline.is_a_filter(table) else None
        by_default = default is not None and default.instructions.may_decide
        return by_default or self._deciding[table.place] > 0

    def _checked(self, update: Proto) -> list[tuple[_Key, _Stored | None]]:
        """Returns what an update is about, and what is to be there after it."""
        if update.type not in (update.INSERT, update.MODIFY, update.DELETE):
            raise invalid("an update has no type")
        kind, given = kind_of(update.entity)
        if kind == "table_entry":
            return [self._checked_entry(update, given)]
        if kind not in (*KINDS, *_DIRECT):
            raise UnsupportedCallError(Code.UNIMPLEMENTED, f"the switches take no {kind}")
        if (kind in _DIRECT or KINDS[kind].is_fixed) and update.type != update.MODIFY:
            raise invalid(f"a {kind} can only be modified")
        if kind in _DIRECT:
            return [self._checked_direct(update, kind, given)]
        ids = others.wanted_ids(kind, given)
        if None in (ids[:1] if KINDS[kind].is_fixed else ids):
            raise invalid(f"a {kind} must have its ids")
        others.parts_named(self.pipeline, kind, given)
        if KINDS[kind].is_fixed:
            doubt = others.check_content(self.pipeline, kind, given)
            keys = others.fixed_keys(self.pipeline, kind, given)
            cells = ((key, others.with_ids(key, given).SerializeToString()) for key in keys)
            return [(key, _Stored(content, doubt=doubt)) for key, content in cells]
        key = kind, tuple(filter(None, ids))
        self._require_fit(update, key)
        if update.type == update.DELETE:
            if self._users[key]:
                raise CallError(Code.FAILED_PRECONDITION, "it is still in use", is_routine=True)
            return [(key, None)]
        doubt = others.check_content(self.pipeline, kind, given)
        ports = others.ports_of(given) if kind == "multicast_group_entry" else ()
        members = given.members if kind == _GROUP else ()
        uses = self._existing(*((_MEMBER, (key[1][0], each.member_id)) for each in members))
        action = read_action(self.pipeline, given.action)[0] if kind == _MEMBER else None
        watched = tuple(map(watched_port_of, members))
        return [
            (key, _Stored(given.SerializeToString(), None, doubt, ports, uses, action, watched))
        ]

    def _checked_entry(self, update: Proto, given: Proto) -> tuple[_Key, _Stored | None]:
        entry = entry_of(self.pipeline, given, with_action=update.type != update.DELETE)
        key, table = entry.key, self.pipeline.tables[given.table_id]
        if key.is_default and update.type != update.MODIFY:
            raise invalid("a default entry can only be modified")
        if table.info.const_default_action_id if key.is_default else table.info.is_const_table:
            raise CallError(Code.PERMISSION_DENIED, f'this is constant in "{table.name}"')
        self._require_fit(update, key)
        if update.type == update.DELETE:
            return key, None
        if not given.HasField("action"):
            if not key.is_default:
                raise invalid("an entry must have an action")
            entry = self._original_default(table)
        if given.idle_timeout_ns and not table.info.idle_timeout_behavior:
            raise invalid(f'the entries of "{table.name}" have no timeout')
        if update.type == update.INSERT and 0 < table.info.size <= self._sizes[key.table_id]:
            text = f'"{table.name}" is full, with the {table.info.size} entries of its P4Info'
            raise CallError(Code.RESOURCE_EXHAUSTED, text)
        uses: tuple[OtherKey, ...] = ()
        for kind in (_MEMBER, _GROUP):
            if number := getattr(given.action, f"{kind}_id"):
                uses = self._existing((kind, (table.info.implementation_id, number)))
        return key, _Stored(entry.canonical, entry.rule, entry.doubt, uses=uses)

    def _checked_direct(self, update: Proto, kind: str, given: Proto) -> tuple[_Key, _Stored]:
        key = entry_of(self.pipeline, given.table_entry, with_action=False).key
        self._require_fit(update, key)
        own, of_the_entry = _DIRECT[kind]
        changed = p4.TableEntry.FromString(self._stored[key].content)
        changed.ClearField(of_the_entry)
        if given.HasField(own):
            getattr(changed, of_the_entry).CopyFrom(getattr(given, own))
        entry = entry_of(self.pipeline, changed)
        return key, _Stored(entry.canonical, entry.rule, entry.doubt, uses=self._stored[key].uses)

    def _existing(self, *keys: OtherKey) -> tuple[OtherKey, ...]:
        for kind, ids in (key for key in keys if key not in self._stored):
            raise CallError(Code.NOT_FOUND, f"there is no {kind} {ids[-1]}", is_routine=True)
        return keys

    def _require_fit(self, update: Proto, key: _Key) -> None:
        if update.type == update.INSERT and key in self._stored:
            raise CallError(Code.ALREADY_EXISTS, "it exists already", is_routine=True)
        if update.type != update.INSERT and key not in self._stored:
            raise CallError(Code.NOT_FOUND, "it does not exist", is_routine=True)

    def _put(self, key: _Key, new: _Stored | None) -> None:
        old = self._stored.get(key)
        if new is None:
            self._stored.pop(key, None)
        else:
            self._stored[key] = new
        self._users.subtract(old.uses if old else ())
        self._users.update(new.uses if new else ())
        if not isinstance(key, EntryKey):
            return
        if key.is_default:
            if (place := self.pipeline.tables[key.table_id].place) is not None:
                self.defaults[place] = new.rule if new else None
            return
        self._sizes[key.table_id] += (new is not None) - (old is not None)
        if old and old.rule:
            self._deciding[old.rule.table] -= old.rule.instructions.may_decide
            table = self.tables.by_id[old.rule.table]
            if indexed := table.find(old.rule.match, old.rule.priority):
                table.remove(indexed)
        if new and new.rule:
            self._deciding[new.rule.table] += new.rule.instructions.may_decide
            self.tables.by_id[new.rule.table].put(FlowEntry(new.rule, 0, 0, 0, 0, 0.0, 0.0))

    def read(self, request: Proto) -> tuple[list[Proto], BatchError | None]:
        """Returns the entities that a ReadRequest asks for, and an error if any query is wrong."""
        found: list[Proto] = []
        outcomes: list[CallError | None] = []
        for entity in request.entities:
            try:
                kind, query = kind_of(entity)
                found += [entity_of(kind, each) for each in self._read(kind, query)]
                outcomes.append(None)
            except CallError as error:
                outcomes.append(error.with_traceback(None))
        return found, BatchError(outcomes) if any(outcomes) else None

    def _read(self, kind: str, query: Proto) -> Iterator[Proto]:
        if kind == "table_entry":
            for entry in self._read_entries(query):
                for name in (field for _, field in _DIRECT.values() if not query.HasField(field)):
                    entry.ClearField(name)
                if query.HasField("counter_data") and self._has_direct("counter", entry):
                    entry.counter_data.SetInParent()
                yield entry
        elif kind in _DIRECT:
            own, of_the_entry = _DIRECT[kind]
            for entry in self._read_entries(query.table_entry):
                if self._has_direct(kind.split("_")[1], entry):
                    is_there = own == "data" or entry.HasField(of_the_entry)
                    value = {own: getattr(entry, of_the_entry)} if is_there else {}
                    key = entry_of(self.pipeline, entry, with_action=False).canonical
                    yield type(query)(table_entry=p4.TableEntry.FromString(key), **value)
        elif kind not in KINDS:
            raise CallError(Code.UNIMPLEMENTED, f"the switches have no {kind}")
        elif KINDS[kind].is_fixed:
            blank = type(query)(data={}) if kind == "counter_entry" else type(query)()
            for cell in others.fixed_keys(self.pipeline, kind, query):
                stored = self._stored.get(cell)
                yield blank.FromString(stored.content) if stored else others.with_ids(cell, blank)
        else:
            others.parts_named(self.pipeline, kind, query)
            wanted = others.wanted_ids(kind, query)
            for other, stored in self._stored.items():
                if isinstance(other, EntryKey) or other[0] != kind:
                    continue
                if all(it in (None, own) for it, own in zip(wanted, other[1], strict=True)):
                    yield query.FromString(stored.content)

    def _has_direct(self, resource: str, entry: Proto) -> bool:
        parts = getattr(self.pipeline.p4info, f"direct_{resource}s")
        return any(each.direct_table_id == entry.table_id for each in parts)

    def _read_entries(self, query: Proto) -> Iterator[Proto]:
        if query.table_id:
            table_with(self.pipeline, query.table_id)
        is_one = bool(query.match or (query.table_id and query.is_default_action))
        one = entry_of(self.pipeline, query, with_action=False).key if is_one else None
        for key in self._stored if one is None else [one]:
            if not (isinstance(key, EntryKey) and key in self._stored):
                continue
            if query.table_id in (0, key.table_id) and key.is_default == query.is_default_action:
                entry = p4.TableEntry.FromString(self._stored[key].content)
                if _passes_filters(entry, query):
                    yield entry


def _passes_filters(entry: Proto, query: Proto) -> bool:
    return (
        query.priority in (0, entry.priority)
        and query.action.action.action_id in (0, entry.action.action.action_id)
        and query.metadata in (b"", entry.metadata)
        and query.controller_metadata in (0, entry.controller_metadata)
    )
