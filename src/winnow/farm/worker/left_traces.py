"""Finds a failing trace that a child had completed, and was ended before it could answer with.

While a child fuzzes, the agent's folder has a link `fuzzing/JOB.NAME` to that child's scratch
folder. So an agent that was killed knows, as it starts again, which job such a trace belongs to.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from winnow.farm.runtime.service import write_private
from winnow.farm.worker.child_requests import OUTPUT_FILE
from winnow.trace.blocks import MAGIC, MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover

_LINKS = "fuzzing"


def trace_left_in(scratch: Path) -> bytes:
    """The child's own code has made this file, so it may be a link, a pipe or no trace."""
    with suppress(OSError):
        flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
        with os.fdopen(os.open(scratch / OUTPUT_FILE, flags), "rb") as file:
            if file.read(len(MAGIC)) == MAGIC:
                return MAGIC + (file.read(MAX_FILE_BYTES) or b"")
    return b""


def note_fuzzing(folder: Path, job: str, scratch: Path) -> Path:
    link = folder / _LINKS / f"{job}.{scratch.name}"
    with suppress(OSError):  # a run is worth making without it
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(scratch.absolute())
    return link


def rescue_left_traces(folder: Path) -> None:
    """Moves them to the outbox. Call it before the scratch folders are cleared away."""
    links = folder / _LINKS
    for link in [*links.iterdir()] if links.is_dir() else ():
        trace, job = trace_left_in(link), link.name.partition(".")[0]
        with suppress(BadInputError, OSError):  # the agent must start all the same
            summary = parse_cover(trace).summary
            if summary.violation and not summary.is_excused:
                (folder / "outbox").mkdir(exist_ok=True)
                rescued = folder / "outbox" / f"{job}.{time.time_ns()}.trace"
                try:
                    (link / OUTPUT_FILE).rename(rescued)  # which needs no room
                except OSError:  # it lies on another disk
                    write_private(rescued, trace)
        with suppress(OSError):
            link.unlink()
