"""Parses the match of a flow entry from its OXM bytes into a value and a mask, and prints it."""

from functools import lru_cache

from msgspec import Struct

from winnow.fabric.openflow.fields import FIELDS, Field, identify_field
from winnow.fabric.openflow.wire import (
    OXM_MATCH,
    TYPE_AND_LENGTH,
    Error,
    RefusalError,
    UnsupportedError,
    element,
)


class Match(Struct, frozen=True, gc=False):
    """The match of a flow entry.

    All of a frame's header fields are packed into one integer (see fields.py), and the frame
    matches if that integer, under `mask`, equals `value`.
    """

    value: int
    mask: int
    wire: bytes  # the match as the controller wrote it, which statistics replies quote

    def overlaps(self, other: "Match") -> bool:
        return not (self.value ^ other.value) & self.mask & other.mask

    def by_field(self) -> dict[str, str]:
        """Maps the name of each matched field to its text, which is "value" or "value/mask"."""
        shown = {}
        for field in FIELDS:
            mask = field.read(self.mask)
            if mask:
                suffix = "" if mask == field.ones else f"/{field.show(mask)}"
                shown[field.name] = field.show(field.read(self.value)) + suffix
        return shown

    def __str__(self) -> str:
        return ",".join(f"{name}={value}" for name, value in self.by_field().items()) or "any"


def read_match(message: bytes, offset: int) -> tuple[Match, int]:
    """Parses the match that begins at `offset` in a message. Also returns where it ends."""
    length = message[offset + 2] << 8 | message[offset + 3] if len(message) > offset + 3 else 0
    end = offset + (length + 7 & ~7)
    if length < TYPE_AND_LENGTH.size or end > len(message):
        raise RefusalError(Error.MATCH_BAD_LEN, "its match has an impossible length")
    return _parse(message[offset : offset + length]), end


# A controller sends the same few thousand matches to every switch, again and again.
@lru_cache(maxsize=16384)
def _parse(data: bytes) -> Match:
    if int.from_bytes(data[:2]) != OXM_MATCH:
        raise RefusalError(Error.MATCH_BAD_TYPE, "its match is not of type OXM")
    value = mask = 0
    fields = []
    offset = TYPE_AND_LENGTH.size
    while offset < len(data):
        field, field_value, field_mask, offset = _read_oxm(data, offset)
        if field in fields:
            raise RefusalError(Error.MATCH_DUP_FIELD, f"its match names {field.name} twice")
        if not field.exists_in(value):  # it must come earlier in the match
            raise RefusalError(Error.MATCH_BAD_PREREQ, f"{field.name} lacks its prerequisite")
        value |= field_value << field.shift
        mask |= field_mask << field.shift
        fields.append(field)
    return Match(value, mask, element(OXM_MATCH, data[4:]))


def _read_oxm(data: bytes, offset: int) -> tuple[Field, int, int, int]:
    """Parses one field of a match. Returns it, its value, its mask and where it ends."""
    start = offset + 4
    if start > len(data) or start + data[offset + 3] > len(data):
        raise RefusalError(Error.MATCH_BAD_LEN, "a field runs past the end of its match")
    field, name, masked = identify_field(data[offset:start])
    if field is None:
        raise UnsupportedError(Error.MATCH_BAD_FIELD, f"match {name} is not supported")
    middle, end = start + field.size_bytes, start + data[offset + 3]
    if end != middle + masked * field.size_bytes:
        raise RefusalError(Error.MATCH_BAD_LEN, f"{field.name} has the wrong length")
    value = int.from_bytes(data[start:middle])
    mask = int.from_bytes(data[middle:end]) & field.ones if masked else field.ones
    if value > field.ones:
        raise RefusalError(Error.MATCH_BAD_VALUE, f"the value of {field.name} is out of range")
    if not field.maskable and mask not in (0, field.ones):
        raise RefusalError(Error.MATCH_BAD_MASK, f"{field.name} takes no mask")
    if value & ~mask:
        raise RefusalError(Error.MATCH_BAD_WILDCARDS, f"{field.name} has bits outside its mask")
    return field, value, mask, end
