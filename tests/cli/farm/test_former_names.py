"""Which bugs of other names a night replays, once its own name has a bug."""

from types import SimpleNamespace
from typing import Any

import pytest

from winnow.farm.nights.due_checks import of_former_names


@pytest.mark.parametrize(
    ("nights", "found_unix_s", "is_replayed"),
    [([], 0, True), (["old", "new"], 0, True), (["new", "old"], 0, False), (["new"], 9, False)],
)
def test_a_former_name_is_told_from_a_living_branch(
    nights: list[str], found_unix_s: float, is_replayed: bool
) -> None:
    jobs: Any = [SimpleNamespace(submitted_unix_s=at, target=it) for at, it in enumerate(nights, 1)]
    bug: Any = SimpleNamespace(target="old", first_unix_s=found_unix_s)
    assert bool(of_former_names("new", [bug], reversed(jobs))) == is_replayed
