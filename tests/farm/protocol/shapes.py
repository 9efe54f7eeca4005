"""Lists the shapes of all that a farm's nodes send each other, and says which changes can roll.

    python -m tests.farm.protocol.shapes    writes shapes.json, once every change is accounted for

RECIPES.md has the rules.
"""

import enum
import json
import sys
from pathlib import Path
from typing import Any

from msgspec import inspect

from winnow.farm import messages
from winnow.farm.config import Access
from winnow.farm.records.roster import Presence
from winnow.farm.scheduling.claims import Bulletin
from winnow.farm.storage.access import calls
from winnow.farm.storage.blobs import remote
from winnow.farm.storage.ledger import copy, epochs, follower, greeter, routes

RECORDED = Path(__file__).with_name("shapes.json")

# By the number that a change which cannot roll must raise.
MESSAGES: dict[str, list[Any]] = {
    "PROTOCOL": [
        *(calls.LedgerCall, calls.Reply, calls.Report, greeter.Hello, routes.Probe),
        *(follower.LeaderOrder, follower.FollowerReceipt, copy.SnapshotHeader),
        *(epochs.Fence, epochs.Fenced, epochs.Start),
        *(remote.Listing, remote.Stock, remote.Deletion, Access),
    ],
    "WORKER_PROTOCOL": [
        *(messages.Heartbeat, messages.Call, messages.Found, Presence),
        *(messages.Order, messages.Taken, messages.OtherRelease, Bulletin),
    ],
}
# Each store encodes these anew, and hashes the bytes. One that had a further field would disagree
# with the others, and take its own ledger for damaged.
HASHED = ("Write", "Reply", "Answer", "Head", "Epoch")

Record = dict[str, Any]  # its encoding, and for each field the types that it may have


def of_this_build() -> dict[str, Any]:
    versions = {"PROTOCOL": calls.PROTOCOL, "WORKER_PROTOCOL": messages.WORKER_PROTOCOL}
    return {
        name: {"version": versions[name], "records": records_in(kinds)}
        for name, kinds in MESSAGES.items()
    }


def records_in(kinds: list[Any]) -> dict[str, Record]:
    records: dict[str, Record] = {}
    classes: dict[str, type] = {}

    def add(kind: inspect.StructType | inspect.NamedTupleType) -> str:
        name = kind.cls.__name__
        while classes.setdefault(name, kind.cls) is not kind.cls:
            name += "'"
        if name not in records:
            is_struct = isinstance(kind, inspect.StructType)
            records[name] = {
                "is_array": getattr(kind, "array_like", True),
                "is_closed": getattr(kind, "forbid_unknown_fields", not is_struct),
                "required": [field.encode_name for field in kind.fields if field.required],
            }
            records[name]["fields"] = {it.encode_name: word(it.type) for it in kind.fields}
        return name

    def word(kind: inspect.Type) -> str:
        match kind:
            case inspect.StructType() | inspect.NamedTupleType():
                return add(kind)
            case inspect.Metadata():
                return word(kind.type)
            case inspect.UnionType():
                return " | ".join(sorted(map(word, kind.types)))
            case inspect.LiteralType():
                return " | ".join(sorted(map(repr, kind.values)))
            case inspect.EnumType():
                members: list[enum.Enum] = [*kind.cls]
                return " | ".join(sorted(repr(each.value) for each in members))
            case inspect.CollectionType():
                return f"[{word(kind.item_type)}]"
            case inspect.TupleType():
                return f"({', '.join(map(word, kind.item_types))})"
            case inspect.DictType():
                return f"{{{word(kind.key_type)}: {word(kind.value_type)}}}"
        return type(kind).__name__.removesuffix("Type").lower()

    for kind in inspect.multi_type_info(kinds):
        word(kind)
    return dict(sorted(records.items()))


def obstacles(old: dict[str, Record], new: dict[str, Record]) -> list[str]:
    """Why a node of either build could not read what a node of the other sends."""
    found = []
    for name in sorted(old.keys() & new.keys()):
        was, now = old[name], new[name]
        is_in_order = [*now["fields"]][: len(was["fields"])] == [*was["fields"]]
        if was["is_array"] != now["is_array"] or (now["is_array"] and not is_in_order):
            found.append(f"{name} is encoded in another order")
        for field in sorted(was["fields"].keys() | now["fields"].keys()):
            if field not in now["fields"]:
                found.append(f"{name}.{field} is gone")
            elif (field in was["required"]) != (field in now["required"]):
                found.append(f"{name}.{field} has a default in only one of the builds")
            elif field not in was["fields"]:
                if was["is_closed"] or name in HASHED:
                    found.append(f"{name}.{field} is new, and {name} can take no further field")
            elif was["fields"][field] != now["fields"][field]:
                found.append(f"{name}.{field} has other types or values")
    return found


def complaints(recorded: dict[str, Any], built: dict[str, Any]) -> list[str]:
    return [
        f"{obstacle}, so raise {name}"
        for name, now in built.items()
        if now["version"] == recorded[name]["version"]
        for obstacle in obstacles(recorded[name]["records"], now["records"])
    ]


def main() -> None:
    built = of_this_build()
    if RECORDED.exists() and (found := complaints(json.loads(RECORDED.read_text()), built)):
        sys.exit("\n".join(found))
    RECORDED.write_text(json.dumps(built, indent=1) + "\n")


if __name__ == "__main__":
    main()
