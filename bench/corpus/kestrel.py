"""The sample controller as a target, and its notes of which bug fired."""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from bench.corpus.catalogue import BUGS
from winnow.testbed.options import Options
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target

FOLDER = Path(__file__).parents[2] / "targets" / "kestrel"


class Note(msgspec.Struct, frozen=True):
    bug: str
    subject: str  # the link, switch or host that it happened to
    what: Literal["fired", "mended"]
    unix_s: float


def kestrel(bugs: Iterable[str] = ()) -> Target:
    return with_bugs(load_target(FOLDER), bugs)


def with_bugs(target: Target, bugs: Iterable[str]) -> Target:
    """The same build, with these bugs on and all others off."""
    return replace(target, env=target.env | {"KESTREL_BUGS": ",".join(bugs)})


def without_bug(target: Target, bug: str) -> Target:
    names = target.env["KESTREL_BUGS"]
    switched_on = BUGS if names == "all" else names.split(",")
    return with_bugs(target, (name for name in switched_on if name != bug))


def noting(path: Path) -> Options:
    """Options under which the controller appends its notes to this file."""
    return Options(env={"KESTREL_NOTES": str(path.resolve())})


def read_notes(path: Path) -> list[Note]:
    if not path.exists():
        return []
    return msgspec.json.Decoder(Note).decode_lines(path.read_bytes())


def fired(path: Path) -> set[str]:
    """The bugs that did harm, and were not seen to be mended."""
    latest = {(note.bug, note.subject): note.what for note in read_notes(path)}
    return {bug for (bug, _), what in latest.items() if what == "fired"}
