"""Copies of Winnow with a few lines changed, for a farm to run from."""

import shutil
from importlib.util import cache_from_source
from pathlib import Path
from typing import NamedTuple

import winnow


class Edit(NamedTuple):
    file: str  # under src/winnow
    old: str
    new: str


# A takeover starts a job's turn afresh, so among faults hardly any lasts until it is set aside.
SHORT_TURNS = (
    Edit("farm/scheduling/backlog.py", "REPLAYS_IN_A_TURN = ", "REPLAYS_IN_A_TURN = 10  # was "),
    Edit("farm/coordinator/tenure.py", "LEAST_TURN_S = ", "LEAST_TURN_S = 3.0  # was "),
)

# Only a search of many hundreds of replays reports along the way, so in a short run no result could
# grow. With this, each certifies the first lead that it has, and goes on from there.
EARLY_RESULTS = (
    Edit(
        "minimize/search.py",
        "class Search:",
        "Certifying.interim = lambda self, lead, *_: (\n"
        "    None if self._ledger.best else vars(self).setdefault('first_lead', lead)\n"
        ")\n"
        "class Search:",
    ),
)

# With these, minutes bring what otherwise takes days: checkpoints, packs, volumes and archives.
HASTE = (
    Edit("farm/records/checkpoint.py", "RECORDS_BETWEEN = ", "RECORDS_BETWEEN = (20, 150)  # was "),
    Edit("farm/records/night_log.py", "ENTRIES_IN_A_VOLUME = ", "ENTRIES_IN_A_VOLUME = 15  # was "),
    Edit("farm/intake/packs.py", "FAILURES_BEFORE_PACKS = ", "FAILURES_BEFORE_PACKS = 3  # was "),
    Edit("farm/scheduling/backlog.py", "LISTED_SAMPLES = ", "LISTED_SAMPLES = 1  # was "),
    Edit("farm/nights/leading.py", "ARCHIVE_AFTER_S = ", "ARCHIVE_AFTER_S = 1.0  # was "),
    Edit("farm/packs/counts.py", "_LISTED_ALIKE = ", "_LISTED_ALIKE = 0  # was "),
)

# Coordinators start further processes only on a farm of over 150 workers. With this, each has one.
FAMILIES = (
    Edit("farm/coordinator/processes.py", "\nMOST_PROCESSES = ", "\nMOST_PROCESSES = 1  # was "),
    Edit("farm/coordinator/processes.py", "FOR_A_PROCESS = ", "FOR_A_PROCESS = 0.01  # was "),
)


def edited_copy(edits: tuple[Edit, ...], folder: Path) -> None:
    package = folder / "winnow"
    shutil.copytree(Path(winnow.__file__).parent, package)
    for file, old, new in edits:
        source = (package / file).read_text()
        if old not in source:
            raise LookupError(f"{file} no longer has {old!r} (bring this edit up to date)")
        (package / file).write_text(source.replace(old, new))
        # Bytecode can be compiled so that Python never compares it with its source.
        Path(cache_from_source(str(package / file))).unlink(missing_ok=True)
