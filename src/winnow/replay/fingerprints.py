"""Tells which recorded event a live one is, in three layers.

    exact    the same bytes, but for the xid
    masked   the same in every field that was learned to be stable
    type     the same kind of thing: "FLOW_MOD delete", "peer append", "state leader"

The type is cheap, and is worked out for every event. The other two are worked out only for the
few events that the gate is looking for.
"""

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


class Typer:
    """Gives each event of one run its type, and says whether it is chatter.

    The answer to a real message often looks just like the answer to a heartbeat, so the first
    message back after a real one is no chatter, whatever its form.
    """

    def __init__(self, lore: Lore, printer: Printer) -> None:
        self._periodic = lore.periodic
        self._printer = printer
        self._unanswered: set[tuple[Node, Node]] = set()

    def of_message(self, source: Node, dest: Node, data: bytes) -> tuple[str, bool]:
        if source >= 0 or dest >= 0:
            name = openflow_type(data)
            return name, name in self._periodic
        kind, form = self._printer.kind_and_form(data)
        is_answer = (source, dest) in self._unanswered
        self._unanswered.discard((source, dest))
        if form in self._periodic and not is_answer:
            return f"periodic {kind}", True
        if not is_answer:
            self._unanswered.add((dest, source))
        return f"peer {kind}", False

    def of_state(self, change: StateChange) -> tuple[str, bool]:
        name = f"state {change.name}"
        return name, name in self._periodic

    def forget(self) -> None:
        self._unanswered.clear()
