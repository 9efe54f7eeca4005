"""The edits go by the farm's text, so a change to the farm can leave one behind unnoticed."""

from pathlib import Path

import pytest

import winnow
from chaos.edits import SHORT_TURNS
from chaos.sabotage import SABOTAGES

EDITS = {name: sabotage.edits for name, sabotage in SABOTAGES.items()} | {"turns": SHORT_TURNS}


@pytest.mark.parametrize("name", EDITS)
def test_every_edit_still_finds_its_place(name: str) -> None:
    for edit in EDITS[name]:
        assert edit.old in (Path(winnow.__file__).parent / edit.file).read_text()
