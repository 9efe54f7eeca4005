"""The switches for the planted bugs, and the notes of which one fired.

Notes go to the file that OSPREY_NOTES names, which only tests and benchmarks read.
"""

import json
import os
import time
from enum import StrEnum
from pathlib import Path


class Bug(StrEnum):
    LATE_WATCH = "late-watch"
    STALE_REPLY = "stale-reply"
    INHERITED_KEY = "inherited-key"
    EARLY_REPAIR = "early-repair"


class PlantedBugs:
    def __init__(self):
        names = os.environ.get("OSPREY_BUGS", "")
        wanted = set(Bug) if names == "all" else {name for name in names.split(",") if name}
        if unknown := wanted - set(Bug):
            raise SystemExit(
                f"OSPREY_BUGS: there is no bug {min(unknown)} (choose among {', '.join(Bug)})"
            )
        self._switched_on = wanted
        self._unmended = set()

    def __contains__(self, bug):
        return bug in self._switched_on

    def fired(self, bug, subject):
        if (bug, subject) not in self._unmended:
            self._unmended.add((bug, subject))
            _note(bug, subject, "fired")

    def mended(self, bug, subject):
        if (bug, subject) in self._unmended:
            self._unmended.remove((bug, subject))
            _note(bug, subject, "mended")

    def all_mended(self):
        for bug, subject in list(self._unmended):
            self.mended(bug, subject)


def _note(bug, subject, what):
    if path := os.environ.get("OSPREY_NOTES"):
        note = {"bug": bug, "subject": subject, "what": what, "unix_s": time.time()}
        with Path(path).open("a") as notes:
            notes.write(json.dumps(note) + "\n")
