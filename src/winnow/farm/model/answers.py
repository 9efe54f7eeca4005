"""Reads a farm's answer, to which a later release may have added fields at any depth.

Some records refuse a field that they do not know, since people also write them in requests and
files, where it is a typing error. In an answer, such a field is left out.
"""

from contextlib import suppress
from functools import reduce
from typing import TypeVar

import msgspec
from msgspec import inspect

Shape = TypeVar("Shape")


def decode_what_is_known(body: bytes, shape: type[Shape]) -> Shape:
    with suppress(msgspec.ValidationError):
        return msgspec.json.decode(body, type=shape)
    known = _known_part(msgspec.json.decode(body), inspect.type_info(shape))
    return msgspec.json.decode(msgspec.json.encode(known), type=shape)


def _known_part(value: object, kind: inspect.Type) -> object:
    """A value that is not of this kind stays as it is."""
    match kind, value:
        case inspect.Metadata(inner), _:
            return _known_part(value, inner)
        case inspect.UnionType(choices), _:
            return reduce(_known_part, choices, value)
        case inspect.StructType() as record, dict(given) if (
            given.get(record.tag_field) == record.tag
        ):
            kinds = {field.encode_name: field.type for field in record.fields}
            known = {name: _known_part(given[name], kinds[name]) for name in given.keys() & kinds}
            return known | ({record.tag_field: record.tag} if record.tag_field else {})
        case inspect.DictType(value_type=inner), dict(given):
            return {key: _known_part(each, inner) for key, each in given.items()}
        case inspect.CollectionType(item_type=inner), list(items):
            return [_known_part(each, inner) for each in items]
        case inspect.TupleType(places), list(items) if len(items) == len(places):
            return list(map(_known_part, items, places))
    return value
