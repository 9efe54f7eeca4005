"""A client bears the fields that a later release adds to the farm's answers."""

import json
from typing import Any

import msgspec
import pytest

from winnow.farm import client
from winnow.farm.bugs.records import FixCheck
from winnow.farm.intake.shapes import TeamListing, TeamWeight


class Left(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    checks: dict[str, tuple[int, FixCheck | None]]


class Right(msgspec.Struct, tag=True, forbid_unknown_fields=True):
    teams: TeamListing


def with_a_further_field(value: Any) -> Any:
    if isinstance(value, list):
        return [*map(with_a_further_field, value)]
    if isinstance(value, dict):
        further = {} if "a name" in value else {"of_next": [1]}
        return {name: with_a_further_field(each) for name, each in value.items()} | further
    return value


def test_a_further_field_at_every_depth_changes_nothing_that_a_client_reads() -> None:
    check = FixCheck("fixed", "v2", "it is gone")
    answer = [Left({"a name": (1, check)}), Right(TeamListing([TeamWeight("blue", 2.0)]))]
    later = json.dumps(with_a_further_field(msgspec.json.decode(msgspec.json.encode(answer))))
    assert client._decode(later.encode(), list[Left | Right]) == answer


@pytest.mark.parametrize("body", [b'{"teams": [{"team": "blue", "weight": "much"}]}', b"<html>"])
def test_an_answer_that_cannot_be_understood_is_not_guessed_at(body: bytes) -> None:
    with pytest.raises(client.UnknownError, match="install its release here too"):
        client._decode(body, TeamListing)
