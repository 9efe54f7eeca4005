"""Gathers the failing traces of a flooded night on an agent's disk, and makes packs of them.

    NIGHT.TIME.packable      a trace that waits for others, synced like any in the outbox
    NIGHT.TIME.pack.trace    a pack of those, which the outbox delivers as it does a single trace

A pack is on the disk before its traces are removed, and is never made anew. So whenever the agent
is killed, each trace reaches the farm in exactly one pack.
"""

import time
from contextlib import suppress
from pathlib import Path

from winnow.farm.packs.file import MOST_TRACES, Looks, head_of, looks_of, make_pack
from winnow.farm.service import sync_folder, write_private
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id

# A pack is closed at this size. A trace that is larger gains nothing from one, and goes alone.
PACK_BYTES = 16 * 2**20


def is_pack(path: Path) -> bool:
    return ".pack" in path.suffixes


def make_packs(folder: Path, night: str, known: dict[Path, Looks]) -> None:
    """Puts all the night's waiting traces into packs. `known` spares it reading some. It blocks."""
    waiting = sorted(folder.glob(f"{night}.*.packable"))
    packed = set() if all(path in known for path in waiting) else _packed_already(folder, night)
    while waiting:
        failures: dict[Path, tuple[bytes, Looks]] = {}
        size_bytes = 0
        while waiting and len(failures) < MOST_TRACES and size_bytes < PACK_BYTES:
            path = waiting.pop(0)
            trace = path.read_bytes()
            size_bytes += len(trace)
            try:
                looks = known.pop(path) if path in known else looks_of(parse_cover(trace))
                failures[path] = trace, looks
            except BadInputError:  # the disk has damaged it, and it must not spoil a pack
                path.rename(path.with_suffix(".trace"))
        if new := [it for it in failures.values() if not (packed and blob_id(it[0]) in packed)]:
            write_private(folder / f"{night}.{time.time_ns()}.pack.sealed", make_pack(night, new))
        for path in failures:
            path.unlink()
    # A pack that had been delivered and removed could no longer show that its traces are packed.
    sync_folder(folder)
    for path in folder.glob(f"{night}.*.pack.sealed"):
        path.rename(path.with_suffix(".trace"))


def _packed_already(folder: Path, night: str) -> set[str]:
    """The traces in the packs that were written just before the agent was killed."""
    traces: set[str] = set()
    for path in folder.glob(f"{night}.*.pack.sealed"):
        with suppress(BadInputError):
            traces.update(each.trace for each in head_of(path.read_bytes()).traces)
    return traces
