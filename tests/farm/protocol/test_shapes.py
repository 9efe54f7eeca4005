"""No change to the nodes' messages may break a rolling upgrade unannounced."""

import json
from typing import Any, Literal

import msgspec
import pytest

from tests.farm.protocol import shapes

ADVICE = "run `python -m tests.farm.protocol.shapes` (see RECIPES.md, A message between nodes)"


def test_this_build_can_work_beside_the_recorded_one_or_has_a_new_number() -> None:
    recorded, built = json.loads(shapes.RECORDED.read_text()), shapes.of_this_build()
    assert not shapes.complaints(recorded, built), f"then {ADVICE}"
    assert all(built[name]["version"] == recorded[name]["version"] for name in built), ADVICE


def test_every_record_that_the_stores_hash_is_still_known_by_that_name() -> None:
    assert set(shapes.HASHED) <= shapes.of_this_build()["PROTOCOL"]["records"].keys()


KEPT, ADDED = ("kept", Literal["a"], "a"), ("added", int, 0)


@pytest.mark.parametrize(
    ("name", "fields", "options", "obstacle"),
    [
        ("Note", [KEPT, ADDED], {}, None),
        ("Note", [ADDED, KEPT], {}, None),
        ("Note", [KEPT, ADDED], {"array_like": True}, None),
        ("Note", [ADDED, KEPT], {"array_like": True}, "another order"),
        ("Note", [KEPT, ADDED], {"forbid_unknown_fields": True}, "no further field"),
        ("Reply", [KEPT, ADDED], {}, "no further field"),
        ("Note", [ADDED[:2], KEPT], {}, "a default in only one"),
        ("Note", [ADDED], {}, "is gone"),
        ("Note", [("kept", Literal["a", "b"], "a")], {}, "other types or values"),
    ],
)
def test_a_change_that_an_earlier_node_would_trip_over_is_named(
    name: str, fields: list[Any], options: dict[str, Any], obstacle: str | None
) -> None:
    old, new = (
        shapes.records_in([msgspec.defstruct(name, each, **options)]) for each in ([KEPT], fields)
    )
    found = shapes.obstacles(old, new)
    assert [obstacle in each for each in found] == [True] if obstacle else not found
