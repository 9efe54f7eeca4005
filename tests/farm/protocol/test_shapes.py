"""No change to what Winnow sends, stores or serves may break an upgrade unannounced."""

import re
from pathlib import Path
from typing import Any, Literal

import msgspec
import pytest

from tests.farm.protocol import shapes
from tests.farm.protocol.reading import HASHED, describe

ADVICE = "run `python -m tests.farm.protocol.shapes` (see RECIPES.md, A change of a record)"


@pytest.fixture(scope="module")
def built() -> shapes.Build:
    return shapes.of_this_build()


def test_this_build_can_follow_the_last_release(built: shapes.Build) -> None:
    assert not shapes.complaints_about(built)


def test_every_change_of_a_shape_has_been_accepted(built: shapes.Build) -> None:
    accepted = shapes.ACCEPTED.read_text().splitlines()
    changed = {*shapes.text_of(built).splitlines()} ^ {*accepted}
    assert not {line.partition(":")[0] for line in changed}, ADVICE


def test_no_release_in_the_changelog_is_later_than_the_pinned_one() -> None:
    changelog = (Path(__file__).parents[3] / "CHANGELOG.md").read_text()
    pinned = shapes.file_of_the_release().stem.removeprefix("release-")
    latest = re.findall(r"^## (?!Next release)(.*)", changelog, flags=re.M)[0]
    assert pinned in latest, f"{ADVICE}, with --release, in the commit of {latest}"


def test_every_record_that_the_stores_hash_is_still_known_by_that_name(built: shapes.Build) -> None:
    assert set(HASHED) <= built["PROTOCOL"]["records"].keys()


def test_the_ledgers_records_the_blobs_and_the_answers_are_found(built: shapes.Build) -> None:
    in_the_ledger = {"Job", "Night", "FixCheck", "TokenHolder", "Sealed", "PackSaved"}
    in_blobs = {"Header", "Certificate", "CampaignPlan", "Target", "Book", "PackHead"}
    assert in_the_ledger | in_blobs <= built["stored"]["records"].keys()
    assert {"Job", "Bug", "NightReport", "Problem"} <= built["answers"]["records"].keys()


KEPT, ADDED = ("kept", Literal["a", "b"], "a"), ("added", int, 0)
WIDER, NARROWER = ("kept", Literal["a", "b", "c"], "a"), ("kept", Literal["a"], "a")
ARRAY, CLOSED = {"array_like": True}, {"forbid_unknown_fields": True}


@pytest.mark.parametrize(
    ("part", "fields", "options", "is_raised", "complaint"),
    [
        ("PROTOCOL", [KEPT, ADDED], {}, False, None),
        ("PROTOCOL", [ADDED, KEPT], {}, False, None),
        ("PROTOCOL", [KEPT, ADDED], ARRAY, False, None),
        ("PROTOCOL", [ADDED, KEPT], ARRAY, False, "another order"),
        ("PROTOCOL", [KEPT, ADDED], CLOSED, False, "Note is closed"),
        ("PROTOCOL", [KEPT, ADDED], {"name": "Reply"}, False, "Reply is closed"),
        ("PROTOCOL", [ADDED[:2], KEPT], {}, False, "has no default"),
        ("PROTOCOL", [ADDED], {}, False, "is gone"),
        ("PROTOCOL", [WIDER], {}, False, "may now be 'c'"),
        ("PROTOCOL", [WIDER], {}, True, None),
        ("stored", [KEPT, ADDED], {}, False, "raise RECORD_FORMAT"),
        ("stored", [WIDER], {}, False, "raise RECORD_FORMAT"),
        ("stored", [WIDER, ADDED], CLOSED, True, None),
        ("stored", [NARROWER], {}, True, "can no longer be 'b'"),
        ("stored", [ADDED[:2], KEPT], {}, True, "has no default"),
        ("stored", [ADDED], {}, True, "is gone"),
        ("stored", [(*KEPT[:2], "b")], {"omit_defaults": True}, True, "another default"),
        ("answers", [ADDED[:2], NARROWER], {}, False, None),
        ("answers", [WIDER], {}, False, "may now be 'c'"),
        ("answers", [ADDED], {}, False, "is gone"),
        ("requests", [WIDER, ADDED], CLOSED, False, None),
        ("requests", [ADDED[:2], KEPT], CLOSED, False, "has no default"),
    ],
)
def test_a_change_at_any_depth_that_would_break_an_upgrade_is_named(
    part: str, fields: list[Any], options: dict[str, Any], is_raised: bool, complaint: str | None
) -> None:
    def shapes_with(fields: list[Any], version: int) -> Any:
        given: dict[str, Any] = {"name": "Note", "fields": fields, **options}
        inner: Any = msgspec.defstruct(**given)
        outer = msgspec.defstruct("Outer", [("notes", dict[str, list[inner]] | None)])
        return describe({"outer": outer}, version)

    parts = ("PROTOCOL", "WORKER_PROTOCOL", "stored", "answers", "requests")
    released = dict.fromkeys(parts, shapes_with([KEPT], 1))
    changed = released | {part: shapes_with(fields, 1 + is_raised)}
    found = shapes.complaints(released, changed, {})
    assert [complaint in each for each in found] == [True] if complaint else not found
