"""A switch's flow tables: which entry a frame matches, and how FLOW_MODs and timeouts
change them.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain
from math import inf
from struct import Struct as Layout

from msgspec import Struct

from winnow.fabric.openflow.actions import Instructions
from winnow.fabric.openflow.fields import DESTINATION_MASK
from winnow.fabric.openflow.match import Match
from winnow.fabric.openflow.wire import ALL_TABLES, GROUP_ANY, PORT_ANY, Error, RefusalError
from winnow.fabric.switches.ports import Counters

# The fixed part of a FLOW_MOD, from the cookie to the flags. The match follows it.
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


class FlowEntry(Counters, eq=False, gc=False):
    rule: Rule
    cookie: int
    idle_timeout_s: int  # 0 means none
    hard_timeout_s: int
    flags: int
    added_s: float
    used_s: float

    def expiry(self) -> tuple[float, int]:
        """When the entry will time out, and whether its idle or its hard timeout is the reason."""
        idle_s = self.used_s + (self.idle_timeout_s or inf)
        hard_s = self.added_s + (self.hard_timeout_s or inf)
        return (hard_s, REMOVED_HARD) if hard_s <= idle_s else (idle_s, REMOVED_IDLE)


class Selection(Struct, frozen=True, gc=False):
    """Says which flow entries a modify, a delete or a request for statistics applies to."""

    table: int
    match: Match
    strict_priority: int | None = None
    cookie: int = 0
    cookie_mask: int = 0
    out_port: int = PORT_ANY
    out_group: int = GROUP_ANY

    def admits(self, entry: FlowEntry) -> bool:
        """Whether the entry passes the filters on its cookie, output port and output group."""
        instructions = entry.rule.instructions
        return (
            not (entry.cookie ^ self.cookie) & self.cookie_mask
            and (self.out_port == PORT_ANY or self.out_port in instructions.out_ports)
            and (self.out_group == GROUP_ANY or self.out_group in instructions.out_groups)
        )


class Table(Struct, gc=False):
    """One flow table. Its entries are indexed by the mask and then the value of their match, so a
    lookup costs one dictionary access for each different mask.
    """

    by_mask: dict[int, dict[int, list[FlowEntry]]] = {}  # each list has its highest priority first
    size: int = 0
    lookup_count: int = 0
    matched_count: int = 0

    def count_lookup(self, entry: FlowEntry | None, size_bytes: int, now_s: float) -> None:
        """Updates the statistics after a frame was looked up in this table.

        If it matched an entry, that entry's counters are raised and its idle timer is restarted.
        """
        self.lookup_count += 1
        if entry is not None:
            self.matched_count += 1
            entry.used_s = now_s
            entry.count(size_bytes)

    def lookup(self, headers: int) -> FlowEntry | None:
        best = None
        best_priority = best_mask = -1
        for mask, by_value in self.by_mask.items():
            entries = by_value.get(headers & mask)
            if entries is None:
                continue
            priority = entries[0].rule.priority
            # The specification does not say which of two entries of one priority wins. We let the
            # mask decide, and not the order of arrival, so that equal tables always forward alike.
            if priority > best_priority or (priority == best_priority and mask > best_mask):
                best, best_priority, best_mask = entries[0], priority, mask
        return best

    def find(self, match: Match, priority: int) -> FlowEntry | None:
        for entry in self.by_mask.get(match.mask, {}).get(match.value, ()):
            if entry.rule.priority == priority:
                return entry
        return None

    def overlaps(self, rule: Rule) -> bool:
        peers = (entry.rule for entry in self if entry.rule.priority == rule.priority)
        return any(peer.match.overlaps(rule.match) for peer in peers)

    def within(self, match: Match) -> Iterator[FlowEntry]:
        """The entries whose match is the given one, or is more specific than it."""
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
        """Adds an entry. Returns the one of the same match and priority that it replaced,
        if any.
        """
        rule = entry.rule
        entries = self.by_mask.setdefault(rule.match.mask, {}).setdefault(rule.match.value, [])
        position = 0
        for other in entries:
            if other.rule.priority == rule.priority:
                entries[position] = entry
                return other
            position += other.rule.priority > rule.priority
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
    """All the flow tables of one switch, and the timers of their entries."""

    def __init__(self, count: int, size: int) -> None:
        self.count = count
        self.size = size
        self.by_id: defaultdict[int, Table] = defaultdict(Table)
        self.names: dict[int, bytes] = {}
        # No entry expires before this time. None may expire then either, if the entry that was due
        # has been used or removed in the meantime.
        self.next_expiry_s = inf
        self._timed: dict[FlowEntry, None] = {}

    def __iter__(self) -> Iterator[FlowEntry]:
        for table_id in sorted(self.by_id):
            yield from self.by_id[table_id]

    def add(self, entry: FlowEntry) -> FlowEntry | None:
        """Adds a flow entry. Returns the one with the same match and priority that it replaced."""
        rule, table = entry.rule, self.by_id[entry.rule.table]
        may_be_refused = entry.flags & CHECK_OVERLAP or table.size >= self.size
        if may_be_refused and table.find(rule.match, rule.priority) is None:
            if entry.flags & CHECK_OVERLAP and table.overlaps(rule):
                raise RefusalError(Error.FLOW_OVERLAP)
            if table.size >= self.size:
                warning = f"table {rule.table} is full (table_size under [switches] is {self.size})"
                raise RefusalError(Error.FLOW_TABLE_FULL, warning)
        if (replaced := table.put(entry)) is not None:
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
            table = self.by_id[table_id]
            if selection.strict_priority is None:
                found += table.within(selection.match) if selection.match.mask else table
            elif (entry := table.find(selection.match, selection.strict_priority)) is not None:
                found.append(entry)
        if selection.cookie_mask or selection.out_port & selection.out_group != PORT_ANY:
            return list(filter(selection.admits, found))
        return found

    def tell_apart(self, lookups: list[tuple[int, int]], destinations: Sequence[int]) -> set[int]:
        """Finds the destinations for which a frame would match other entries than it did.

        `lookups` are the tables that the frame visited, each with its headers there. Each
        destination is put into those headers in turn, and is returned if any lookup then finds a
        different entry.
        """
        apart: set[int] = set()
        for table_id, headers in lookups:
            table = self.by_id[table_id]
            if any(mask & DESTINATION_MASK for mask in table.by_mask):
                hit, rest = table.lookup(headers), headers & ~DESTINATION_MASK
                apart.update(each for each in destinations if table.lookup(rest | each) is not hit)
        return apart

    def expired(self, now_s: float) -> list[tuple[FlowEntry, int]]:
        """The entries whose timeout has passed, each with the reason. The caller removes them."""
        times = [(entry, *entry.expiry()) for entry in self._timed]
        self.next_expiry_s = min((due_s for _, due_s, _ in times if due_s > now_s), default=inf)
        return [(entry, reason) for entry, due_s, reason in times if due_s <= now_s]

    def _stop_timer(self, entry: FlowEntry) -> None:
        self._timed.pop(entry, None)
        if not self._timed:
            self.next_expiry_s = inf
