"""Describes types as plain data, and says where a reader of one would trip over the other.

A value's shape lists what it may be. `list[Job] | None` is {"[] record": "Job", "none": ""}, in
which a record comes with its name. Records are matched by their place, so a class may be renamed.
"""

import enum
from collections.abc import Iterator
from typing import Any, TypedDict

from msgspec import inspect

Shape = dict[str, str]

# Each store encodes these anew, and hashes the bytes. One that had a further field would disagree
# with the others, and take its own ledger for damaged.
HASHED = ("Write", "Reply", "Answer", "Head", "Epoch")


class Record(TypedDict):
    is_array: bool
    is_closed: bool  # its reader refuses a field that it does not know
    omits_defaults: bool
    fields: dict[str, Shape]
    defaults: dict[str, str]  # of the fields that have one


class Shapes(TypedDict):
    version: int | None
    kinds: dict[str, Shape]
    records: dict[str, Record]


def describe(kinds: dict[str, Any], version: int | None = None) -> Shapes:
    records: dict[str, Record] = {}
    classes: dict[str, type] = {}

    def add(kind: inspect.StructType | inspect.NamedTupleType) -> str:
        name, is_struct = kind.cls.__name__, isinstance(kind, inspect.StructType)
        while classes.setdefault(name, kind.cls) is not kind.cls:
            name += "'"
        if name not in records:
            records[name] = Record(
                is_array=getattr(kind, "array_like", True),
                is_closed=getattr(kind, "forbid_unknown_fields", True),
                omits_defaults=is_struct and kind.cls.__struct_config__.omit_defaults,  # type: ignore[attr-defined]
                fields={},
                defaults={it.encode_name: _default(it) for it in kind.fields if not it.required},
            )
            records[name]["fields"] = {it.encode_name: shape_of(it.type) for it in kind.fields}
        return name

    def within(**parts: inspect.Type) -> Shape:
        return {
            f"{place} {value}": name
            for place, part in parts.items()
            for value, name in shape_of(part).items()
        }

    def shape_of(kind: inspect.Type) -> Shape:
        match kind:
            case inspect.StructType(tag=str() | int() as tag):
                return {f"record {kind.tag_field}={tag}": add(kind)}
            case inspect.StructType() | inspect.NamedTupleType():
                return {"record": add(kind)}
            case inspect.Metadata():
                return shape_of(kind.type)
            case inspect.UnionType():
                return dict(sorted(it for each in kind.types for it in shape_of(each).items()))
            case inspect.LiteralType():
                return dict.fromkeys(sorted(map(repr, kind.values)), "")
            case inspect.EnumType():
                members: list[enum.Enum] = [*kind.cls]
                return dict.fromkeys(sorted(repr(each.value) for each in members), "")
            case inspect.CollectionType():
                return within(**{"[]": kind.item_type})
            case inspect.TupleType():
                count = len(kind.item_types)
                return within(**{f"{at}/{count}": it for at, it in enumerate(kind.item_types, 1)})
            case inspect.DictType():
                return within(key=kind.key_type, value=kind.value_type)
        return {type(kind).__name__.removesuffix("Type").lower(): ""}

    shapes = {name: shape_of(inspect.type_info(kind)) for name, kind in sorted(kinds.items())}
    return Shapes(version=version, kinds=shapes, records=dict(sorted(records.items())))


def _default(field: inspect.Field) -> str:
    """Only a plain value is given, since a record's own defaults are listed with that record."""
    is_plain = field.default is None or isinstance(field.default, str | float | int)
    return repr(field.default) if is_plain else ""


def misreadings(writer: Shapes, reader: Shapes, is_writer_older: bool) -> dict[str, str]:
    """What `reader` would refuse, misread or lose of what `writer` writes, by `Record.field`."""
    compared: set[tuple[str, str]] = set()
    unknown, missing = ("is gone", "is new") if is_writer_older else ("is new", "is gone")

    def of_values(place: str, written: Shape, read: Shape) -> Iterator[tuple[str, str]]:
        if strange := [value for value in written if not _is_among(value, read)]:
            change = "can no longer be" if is_writer_older else "may now be"
            yield place, f"{change} {', '.join(strange)}"
        for value, name in written.items():
            if name and value in read and (name, read[value]) not in compared:
                compared.add((name, read[value]))
                yield from of_records(name, read[value])

    def of_records(writers_name: str, readers_name: str) -> Iterator[tuple[str, str]]:
        written, read = writer["records"][writers_name], reader["records"][readers_name]
        name = writers_name if is_writer_older else readers_name
        is_moved = any(a != b for a, b in zip(written["fields"], read["fields"], strict=False))
        if written["is_array"] != read["is_array"] or (read["is_array"] and is_moved):
            yield name, "is encoded in another order"
        for field in written["fields"] | read["fields"]:
            place = f"{name}.{field}"
            default, assumed = written["defaults"].get(field), read["defaults"].get(field)
            may_be_left_out = written["omits_defaults"] and default is not None
            if field not in read["fields"]:
                if is_writer_older or read["is_closed"] or name in HASHED:
                    yield place, unknown if is_writer_older else f"{unknown}, and {name} is closed"
            elif field not in written["fields"]:
                if assumed is None or not is_writer_older:
                    yield place, f"{missing}, and has no default" if is_writer_older else missing
            elif may_be_left_out and default != assumed:
                yield place, "has another default"
            else:
                yield from of_values(place, written["fields"][field], read["fields"][field])

    return {
        place: flaw
        for name, shape in writer["kinds"].items()
        if name in reader["kinds"]
        for place, flaw in of_values(name, shape, reader["kinds"][name])
    }


def _is_among(value: str, shape: Shape) -> bool:
    place, quote, _ = value.partition("'")
    return value in shape or bool(quote and f"{place}str" in shape)
