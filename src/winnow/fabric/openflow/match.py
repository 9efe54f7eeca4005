"""Matches: from OXM bytes to a value and a mask, and on to words."""

from functools import lru_cache

from msgspec import Struct

from winnow.fabric.openflow.fields import FIELD_BY_NUMBER, FIELDS, OXM_BASIC_CLASS, Field
from winnow.fabric.openflow.wire import TYPE_AND_LENGTH, Error, RefusalError, padded

_OXM_MATCH = 1


class Match(Struct, frozen=True, gc=False):
    value: int
    mask: int
    wire: bytes  # as the controller wrote it, with padding: statistics send it back unchanged

    def overlaps(self, other: "Match") -> bool:
        return not (self.value ^ other.value) & self.mask & other.mask

    def by_field(self) -> dict[str, str]:
        """Each field that it names, as "value" or "value/mask"."""
        shown = {}
        for field in FIELDS:
            mask = field.read(self.mask)
            if mask:
                suffix = "" if mask == field.ones else f"/{field.show(mask)}"
                shown[field.name] = field.show(field.read(self.value)) + suffix
        return shown

    def __str__(self) -> str:
        return ",".join(f"{name}={value}" for name, value in self.by_field().items()) or "any"


def encode_match(oxm: bytes) -> bytes:
    return padded(TYPE_AND_LENGTH.pack(_OXM_MATCH, TYPE_AND_LENGTH.size + len(oxm)) + oxm)


def read_match(message: bytes, offset: int) -> tuple[Match, int]:
    """The match that begins at this offset, and the offset of what follows it."""
    length = message[offset + 2] << 8 | message[offset + 3] if len(message) > offset + 3 else 0
    end = offset + (length + 7 & ~7)
    if length < TYPE_AND_LENGTH.size or end > len(message):
        raise RefusalError(Error.MATCH_BAD_LEN, "its match has an impossible length")
    return _parse(message[offset : offset + length]), end


# A controller sends the same few thousand matches to every switch, again and again.
@lru_cache(maxsize=16384)
def _parse(data: bytes) -> Match:
    if int.from_bytes(data[:2]) != _OXM_MATCH:
        raise RefusalError(Error.MATCH_BAD_TYPE, "its match is not of type OXM")
    value = mask = named = 0
    fields = []
    offset = TYPE_AND_LENGTH.size
    while offset < len(data):
        field, field_value, field_mask, offset = _read_oxm(data, offset)
        if named & field.mask:
            raise RefusalError(Error.MATCH_DUP_FIELD, f"its match names {field.name} twice")
        named |= field.mask
        value |= field_value << field.shift
        mask |= field_mask << field.shift
        fields.append(field)
    for field in fields:
        if not field.exists_in(value):
            raise RefusalError(Error.MATCH_BAD_PREREQ, f"{field.name} lacks its prerequisite")
    return Match(value, mask, padded(data))


def _read_oxm(data: bytes, offset: int) -> tuple[Field, int, int, int]:
    """One field with its value and mask, and the offset of the next."""
    start = offset + 4
    if start > len(data) or start + data[offset + 3] > len(data):
        raise RefusalError(Error.MATCH_BAD_LEN, "a field runs past the end of its match")
    oxm_class = int.from_bytes(data[offset : offset + 2])
    number, masked = divmod(data[offset + 2], 2)
    field = FIELD_BY_NUMBER.get(number) if oxm_class == OXM_BASIC_CLASS else None
    if field is None:
        warning = f"match field {number} of class {oxm_class:#06x} is not supported"
        raise RefusalError(Error.MATCH_BAD_FIELD, warning)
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
