"""Which bugs of other names a night replays, once its own name has a bug."""

from types import SimpleNamespace
from typing import Any, cast

import pytest

from winnow.farm.rechecks.known_bugs import KnownBugs


@pytest.mark.parametrize(
    ("nights", "found_unix_s", "is_replayed"),
    [([], 0, True), (["old", "new"], 0, True), (["new", "old"], 0, False), (["new"], 9, False)],
)
def test_a_former_name_is_told_from_a_living_branch(
    nights: list[str], found_unix_s: float, is_replayed: bool
) -> None:
    jobs = [SimpleNamespace(submitted_unix_s=at, target=name) for at, name in enumerate(nights, 1)]
    client: Any = SimpleNamespace(
        store_build=lambda *_: SimpleNamespace(target="new"), jobs=lambda **_: reversed(jobs)
    )
    bug: Any = SimpleNamespace(target="old", first_unix_s=found_unix_s)
    assert bool(KnownBugs(client, cast(Any, None), "key")._of_former_names([bug])) == is_replayed
