"""Tells which recorded event a live one is, in three layers.

    exact    the same bytes, but for the xid
    masked   the same in every field that was learned to be stable
    type     the same kind of thing: "FLOW_MOD delete", "peer append", "state leader"

The type is cheap, and is worked out for every event. The other two are worked out only for the
few events that the gate is looking for.
"""

from typing import NamedTuple
from zlib import crc32

from msgspec import Struct

from winnow.replay.fields import Field, openflow_fields, openflow_type, peer_fields, state_fields
from winnow.trace.events import Node, StateChange
from winnow.trace.shapes import body_of, words_of

_MAX_CACHED = 20_000


class Lore(Struct, frozen=True):
    """What was learned about a controller from one recording. See learning.py."""

    # Words that nearly every message between replicas has, and that so tell nothing.
    common_words: frozenset[bytes] = frozenset()
    dull_words: frozenset[bytes] = frozenset()  # those, and the words of chatter
    # In binary messages between replicas, the byte that seems to say which kind each is.
    tag_offset: int | None = None
    stable: frozenset[str] = frozenset()  # every other field is masked
    volatile: frozenset[str] = frozenset()  # those that were seen to vary, to tell the user
    periodic: frozenset[str] = frozenset()  # types, or for messages between replicas, forms


class Print(Struct, frozen=True, array_like=True):
    masked: int
    exact: int


class Printer:
    def __init__(self, lore: Lore) -> None:
        self._lore = lore
        self._forms: dict[bytes, tuple[str, str]] = {}

    def kind_and_form(self, data: bytes) -> tuple[str, str]:
        """Of a message between replicas. A heartbeat is often an empty form of a busier kind."""
        known = self._forms.get(data)
        if known is None:
            if len(self._forms) > _MAX_CACHED:
                self._forms.clear()
            known = self._forms[data] = self._work_out_form(body_of(data))
        return known

    def _work_out_form(self, body: bytes) -> tuple[str, str]:
        words, size = words_of(body)
        offset = self._lore.tag_offset
        if offset is not None:
            kind = f"0x{body[offset : offset + 1].hex()}"
            return kind, f"{kind}/{size}"
        common = self._lore.common_words
        kind = next((word for word in words if word not in common), b"message").decode()
        return kind, f"{kind}/{size}/{crc32(b' '.join(sorted(set(words)))):08x}"

    def of_message(self, source: Node, dest: Node, data: bytes) -> Print:
        if source < 0 and dest < 0:
            fields = peer_fields(data, self.kind_and_form(data)[0])
            return Print(self._masked(fields, b""), crc32(data))
        fields, rest = openflow_fields(data)
        switch = max(source, dest).to_bytes(8)
        return Print(self._masked(fields, switch + rest), crc32(switch + data[8:]))

    def of_state(self, change: StateChange) -> Print:
        fields = state_fields(change)
        return Print(self._masked(fields, b""), crc32(repr(fields).encode()))

    def _masked(self, fields: list[Field], rest: bytes) -> int:
        # Sorted, because controllers shuffle what they put in one message.
        stable = sorted(field for field in fields if field[0] in self._lore.stable)
        return crc32(b"\0".join(value for _, value in stable), crc32(rest))


class Sort(NamedTuple):
    """All that is known of an event without a look at its fields."""

    type: str
    is_chatter: bool
    # Whether the replica that sent it, or to which a switch did, was master. None if none was.
    is_masters: bool | None

    def is_like(self, other: "Sort") -> bool:
        return self[:2] == other[:2] and self.has_part_of(other)

    def has_part_of(self, other: "Sort") -> bool:
        parts = (self.is_masters, other.is_masters)
        return None in parts or self.is_masters == other.is_masters


class Sorter:
    """Sorts the events of one run, in their order.

    The answer to a real message often looks just like chatter: an acknowledgement like that of a
    heartbeat, a handshake's question like a poll. So the first message back after a real one is no
    chatter, whatever its type, and neither is a switch's answer to that.
    """

    def __init__(self, lore: Lore, printer: Printer, quiet_s: float) -> None:
        self._periodic = lore.periodic
        self._printer = printer
        self._quiet_s = quiet_s
        self._answer_due_s: dict[tuple[Node, Node], float] = {}
        self.master: int | None = None

    def of_message(self, source: Node, dest: Node, data: bytes, time_s: float) -> Sort:
        is_answer = self._answer_due_s.pop((source, dest), -1.0) >= time_s
        if source >= 0 or dest >= 0:
            name = form = openflow_type(data)
        else:
            kind, form = self._printer.kind_and_form(data)
            name = f"peer {kind}"
        is_periodic = form in self._periodic
        if source >= 0:
            is_question = not is_periodic
        elif dest >= 0:
            is_question = is_periodic and is_answer
        else:
            is_question = not (is_periodic or is_answer)
        if is_question:
            self._answer_due_s[dest, source] = time_s + self._quiet_s
        replica = source if source < 0 else dest
        return Sort(name, is_periodic and not is_answer, self._is_master(replica))

    def of_state(self, change: StateChange) -> Sort:
        name, node = f"state {change.name}", ~change.replica
        return Sort(name, name in self._periodic, self._is_master(node))

    def _is_master(self, replica: Node) -> bool | None:
        return None if self.master is None else self.master == ~replica

    def forget(self) -> None:
        self._answer_due_s.clear()
