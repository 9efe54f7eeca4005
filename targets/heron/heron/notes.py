"""Tells a benchmark which planted bugs are doing harm, in the file that HERON_NOTES names.

Winnow never reads that file. Each line has a bug, the thing that it concerns, and that thing's
state, which is empty once the harm is over. The last line about each thing counts.
"""

import json
import os
from pathlib import Path

_PATH = os.environ.get("HERON_NOTES")
_noted: dict[tuple[str, str], str] = {}


def note(bug: str, subject: str, state: str) -> None:
    if _PATH and _noted.setdefault((bug, subject), "") != state:
        _noted[bug, subject] = state
        with Path(_PATH).open("a") as file:
            print(json.dumps([bug, subject, state]), file=file)
