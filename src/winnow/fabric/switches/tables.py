"""Flow tables: what flow-mods and timeouts do to them, and which entry a frame hits."""

from collections.abc import Iterator, Sequence
from itertools import chain
from math import inf
from struct import Struct as Layout

from msgspec import Struct

from winnow.fabric.openflow.actions import Instructions
from winnow.fabric.openflow.fields import DESTINATION_MASK
from winnow.fabric.openflow.match import Match
from winnow.fabric.openflow.wire import ALL_TABLES, GROUP_ANY, PORT_ANY, Error, RefusalError

# From the cookie to the flags. The match begins where it ends.
FLOW_MOD = Layout("!8xQQBBHHHIIIH2x")
ADD, MODIFY, MODIFY_STRICT, DELETE, DELETE_STRICT = range(5)

SEND_FLOW_REMOVED = 1
CHECK_OVERLAP = 2
RESET_COUNTS = 4
KNOWN_FLAGS = 0x1F

REMOVED_IDLE, REMOVED_HARD, REMOVED_DELETE, REMOVED_GROUP_DELETE = range(4)


class Rule(Struct, frozen=True, gc=False):
    """The part of a flow entry that decides what happens to a frame."""

    table: int
    priority: int
    match: Match
    instructions: Instructions

    def __str__(self) -> str:
        place = f"table={self.table} priority={self.priority}"
        return f"{place} match={self.match} actions={self.instructions}"


class FlowEntry(Struct, eq=False, gc=False):
    rule: Rule
    cookie: int
    idle_timeout_s: int
    hard_timeout_s: int
    flags: int
    added_s: float
    used_s: float
    packet_count: int = 0
    byte_count: int = 0

    def expiry(self) -> tuple[float, int]:
        """When it is due to be removed, and for which reason."""
        idle_s = self.used_s + self.idle_timeout_s if self.idle_timeout_s else inf
        hard_s = self.added_s + self.hard_timeout_s if self.hard_timeout_s else inf
        return (hard_s, REMOVED_HARD) if hard_s <= idle_s else (idle_s, REMOVED_IDLE)


class Selection(Struct, frozen=True, gc=False):
    """Which entries a modify, a delete or a request for statistics is about."""

    table: int
    match: Match
    strict_priority: int | None = None
    cookie: int = 0
    cookie_mask: int = 0
    out_port: int = PORT_ANY
    out_group: int = GROUP_ANY

    def admits(self, entry: FlowEntry) -> bool:
        """Apart from the table and the match."""
        instructions = entry.rule.instructions
        return (
            not (entry.cookie ^ self.cookie) & self.cookie_mask
            and (self.out_port == PORT_ANY or self.out_port in instructions.out_ports)
            and (self.out_group == GROUP_ANY or self.out_group in instructions.out_groups)
        )


class Table:
    """Entries by mask and then by value, so that a lookup costs one probe for each mask in use."""

    __slots__ = ("by_mask", "lookup_count", "matched_count", "size")

    def __init__(self) -> None:
        # Entries with one match are listed from the highest priority down.
        self.by_mask: dict[int, dict[int, list[FlowEntry]]] = {}
        self.size = 0
        self.lookup_count = 0
        self.matched_count = 0

    def lookup(self, headers: int) -> FlowEntry | None:
        best = None
        best_priority = best_mask = -1
        for mask, by_value in self.by_mask.items():
            entries = by_value.get(headers & mask)
            if entries is None:
                continue
            priority = entries[0].rule.priority
            # The specification leaves a tie open. The mask settles it, not the order of arrival,
            # so that equal tables always forward alike.
            if priority > best_priority or (priority == best_priority and mask > best_mask):
                best, best_priority, best_mask = entries[0], priority, mask
        return best

    def find(self, match: Match, priority: int) -> FlowEntry | None:
        by_value = self.by_mask.get(match.mask)
        if by_value is not None:
            for entry in by_value.get(match.value, ()):
                if entry.rule.priority == priority:
                    return entry
        return None

    def overlaps(self, rule: Rule) -> bool:
        peers = (entry.rule for entry in self if entry.rule.priority == rule.priority)
        return any(peer.match.overlaps(rule.match) for peer in peers)

    def within(self, match: Match) -> Iterator[FlowEntry]:
        """The entries whose match is this one or a narrower one."""
        for mask, by_value in self.by_mask.items():
            if mask == match.mask:
                yield from by_value.get(match.value, ())
            elif mask & match.mask == match.mask:
                for value, entries in by_value.items():
                    if value & match.mask == match.value:
                        yield from entries

    def __iter__(self) -> Iterator[FlowEntry]:
        return chain.from_iterable(chain.from_iterable(map(dict.values, self.by_mask.values())))

    def put(self, entry: FlowEntry) -> FlowEntry | None:
        """Returns the entry of the same match and priority, if there was one to replace."""
        rule = entry.rule
        by_value = self.by_mask.get(rule.match.mask)
        if by_value is None:
            by_value = self.by_mask[rule.match.mask] = {}
        entries = by_value.setdefault(rule.match.value, [])
        position = 0
        for other in entries:
            if other.rule.priority == rule.priority:
                entries[position] = entry
                return other
            if other.rule.priority < rule.priority:
                break
            position += 1
        entries.insert(position, entry)
        self.size += 1
        return None

    def remove(self, entry: FlowEntry) -> None:
        match = entry.rule.match
        by_value = self.by_mask[match.mask]
        entries = by_value[match.value]
        entries.remove(entry)
        if not entries:
            del by_value[match.value]
            if not by_value:
                del self.by_mask[match.mask]
        self.size -= 1


class Tables:
    """All the tables of one switch."""

    def __init__(self, count: int, size: int) -> None:
        self.count = count
        self.size = size
        self.by_id: dict[int, Table] = {0: Table()}  # each is made when it is first used
        self.names: dict[int, bytes] = {}
        # Never late, but early if the entry that was due has since been used or removed.
        self.next_expiry_s = inf
        self._timed: dict[FlowEntry, None] = {}

    def __getitem__(self, table_id: int) -> Table:
        table = self.by_id.get(table_id)
        if table is None:
            table = self.by_id[table_id] = Table()
        return table

    def __iter__(self) -> Iterator[FlowEntry]:
        for table_id in sorted(self.by_id):
            yield from self.by_id[table_id]

    def add(self, entry: FlowEntry) -> FlowEntry | None:
        """Returns the entry that it replaced."""
        table = self[entry.rule.table]
        if entry.flags & CHECK_OVERLAP or table.size >= self.size:
            self._check_room(table, entry)
        replaced = table.put(entry)
        if replaced is not None:
            if self._timed:
                self._stop_timer(replaced)
            if not entry.flags & RESET_COUNTS:
                entry.packet_count, entry.byte_count = replaced.packet_count, replaced.byte_count
        if entry.idle_timeout_s or entry.hard_timeout_s:
            self._timed[entry] = None
            self.next_expiry_s = min(self.next_expiry_s, entry.expiry()[0])
        return replaced

    def remove(self, entry: FlowEntry) -> None:
        self.by_id[entry.rule.table].remove(entry)
        self._stop_timer(entry)

    def select(self, selection: Selection) -> list[FlowEntry]:
        table_ids = sorted(self.by_id) if selection.table == ALL_TABLES else (selection.table,)
        found: list[FlowEntry] = []
        for table_id in table_ids:
            table = self[table_id]
            if selection.strict_priority is None:
                found += table.within(selection.match) if selection.match.mask else table
            elif (entry := table.find(selection.match, selection.strict_priority)) is not None:
                found.append(entry)
        if selection.cookie_mask or selection.out_port & selection.out_group != PORT_ANY:
            return [entry for entry in found if selection.admits(entry)]
        return found

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        """The destinations that, put into these lookups, would hit some other entry."""
        apart: set[int] = set()
        for table_id, headers in lookups:
            table = self[table_id]
            if any(mask & DESTINATION_MASK for mask in table.by_mask):
                hit, rest = table.lookup(headers), headers & ~DESTINATION_MASK
                apart.update(each for each in destinations if table.lookup(rest | each) is not hit)
        return apart

    def take_expired(self, now_s: float) -> list[tuple[FlowEntry, int]]:
        """Removes the entries that are due, and returns each with the reason."""
        expired = []
        next_expiry_s = inf
        for entry in list(self._timed):
            due_s, reason = entry.expiry()
            if due_s <= now_s:
                self.remove(entry)
                expired.append((entry, reason))
            else:
                next_expiry_s = min(next_expiry_s, due_s)
        self.next_expiry_s = next_expiry_s
        return expired

    def _check_room(self, table: Table, entry: FlowEntry) -> None:
        rule = entry.rule
        if table.find(rule.match, rule.priority) is not None:
            return
        if entry.flags & CHECK_OVERLAP and table.overlaps(rule):
            raise RefusalError(Error.FLOW_OVERLAP)
        if table.size >= self.size:
            warning = f"table {rule.table} is full (table_size under [switches] is {self.size})"
            raise RefusalError(Error.FLOW_TABLE_FULL, warning)

    def _stop_timer(self, entry: FlowEntry) -> None:
        self._timed.pop(entry, None)
        if not self._timed:
            self.next_expiry_s = inf
