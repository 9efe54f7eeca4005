"""The edits go by the farm's text, so a change to the farm can leave one behind unnoticed."""

import subprocess
import sys
from pathlib import Path

import pytest

import winnow
from chaos.edits import EARLY_RESULTS, FAMILIES, SHORT_TURNS
from chaos.sabotage import SABOTAGES

EDITS = {name: sabotage.edits for name, sabotage in SABOTAGES.items()}
EDITS |= {"turns": SHORT_TURNS, "early results": EARLY_RESULTS, "families": FAMILIES}
UNDEFINED_NAMES = ("ruff", "check", "--isolated", "--target-version=py311", "--select=F821", "-")


@pytest.mark.parametrize("name", EDITS)
def test_every_edit_still_finds_its_place(name: str) -> None:
    sources = {
        edit.file: (Path(winnow.__file__).parent / edit.file).read_text() for edit in EDITS[name]
    }
    for edit in EDITS[name]:
        assert edit.old in sources[edit.file]
        sources[edit.file] = sources[edit.file].replace(edit.old, edit.new)
    # An edit that uses a name that is gone breaks the farm in another way than it means to.
    for source in sources.values():
        subprocess.run([sys.executable, "-m", *UNDEFINED_NAMES], input=source.encode(), check=True)
