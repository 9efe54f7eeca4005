"""What the bench keeps of each failure, one small JSON file for each step.

FOLDER/kestrel16-7.trace               the failure, if seed 7 found one
FOLDER/kestrel16-7.json                Fuzzed
FOLDER/LABEL/kestrel16-7.whole.json    Replayed, by the build of Winnow that LABEL stands for
FOLDER/LABEL/kestrel16-7.result        the minimal trace
FOLDER/LABEL/kestrel16-7.search.json   Searched, and beside it the search's log
FOLDER/LABEL/kestrel16-7.audit.json    Audited

A step that has its file is not run again, and the folders of several machines can be merged.
"""

from operator import add
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import astuple

_Record = TypeVar("_Record", bound=Struct)


class Fuzzed(Struct, frozen=True):
    subject: str
    seed: int
    invariant: str | None  # None if the run found nothing
    bug: str
    events: int
    inputs: int
    core_s: float

    @property
    def name(self) -> str:
        return f"{self.subject}-{self.seed}"


class Replayed(Struct, frozen=True):
    replays: int
    reproduced: int
    inconclusive: int
    core_s: float
    otherwise_violated: int = 0  # those that ended in another violation

    def __add__(self, other: "Replayed") -> "Replayed":
        return Replayed(*map(add, astuple(self), astuple(other)))


class Searched(Struct, frozen=True):
    is_certified: bool
    reason: str
    inputs: int | None
    orderings: int | None
    replays: int
    seconds: float
    core_s: float
    form: str | None = None  # what results are grouped by
    events: int | None = None  # the result's size, if the build states one
    repeat: int = 1  # how often the result may play its events
    is_in_doubt: bool = False  # the result says that it may be of another bug
    first_s: float | None = None  # until its first certified result was written

    @property
    def size(self) -> int:
        return self.events or (self.inputs or 0) + (self.orderings or 0)


class Audited(Struct, frozen=True):
    further: Replayed
    bug: str  # by the controller's notes of those replays
    switches: int
    exports: int
    exports_failing: int  # runs of the exported scenario that broke the same invariant
    without_bug: Replayed | None  # None if the bug is not known, and so cannot be switched off
    without_any: Replayed | None = None  # on the correct build, if there is one
    is_real_time: bool = False  # whether the further replays were
    is_bug_alone: bool = False  # the further replays ran on a build with only the recorded bug on


def save(path: Path, record: Struct) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.json.encode(record) + b"\n")


def load(path: Path, kind: type[_Record]) -> _Record | None:
    return msgspec.json.decode(path.read_bytes(), type=kind) if path.exists() else None


def failures_in(folder: Path) -> list[Fuzzed]:
    runs = [msgspec.json.decode(path.read_bytes(), type=Fuzzed) for path in folder.glob("*.json")]
    return sorted((run for run in runs if run.invariant), key=lambda run: (run.seed, run.subject))
