"""A Raft group's files, as far as we must know them to drop a dead end (see `standing`).

The log is kept in blocks, as a stream is, and an entry's sequence number is its index. An entry
begins with its leader's id (8 bytes), its term (8), and the index that was committed by then (8).
A snapshot stands for all entries up to some index, and is named `snap.TERM.INDEX`.
"""

import os
import re
import struct
from pathlib import Path

from msgspec import Struct

from winnow.farm.launcher import blocks
from winnow.farm.store.memo import sync_folder

_ENTRY_HEAD = struct.Struct("<8xQQ")


class Entry(Struct, frozen=True):
    index: int
    term: int
    committed: int


def last_entry(folder: Path) -> Entry | None:
    """Of the log proper, which may be empty."""
    for path in reversed(blocks.blocks_in(folder)):
        if entries := _entries_in(path):
            return entries[-1]
    return None


def snapshot(folder: Path) -> Entry:
    """The last entry that the newest snapshot stands for. With none, its index is 0."""
    names = (path.name for path in folder.glob("snapshots/*"))
    matches = filter(None, (re.fullmatch(r"snap\.(\d+)\.(\d+)", name) for name in names))
    entries = (Entry(int(match[2]), int(match[1]), int(match[2])) for match in matches)
    return max(entries, key=lambda entry: entry.index, default=Entry(0, 0, 0))


def term_at(folder: Path, index: int) -> int:
    """Never too high, but it may be too low if the server is rewriting these files."""
    snapped = snapshot(folder)
    if index <= snapped.index:
        return snapped.term if index == snapped.index else 0
    for path in reversed(blocks.blocks_in(folder)):
        if earlier := [entry for entry in _entries_in(path) if entry.index <= index]:
            return earlier[-1].term
    return 0


def cut_after(folder: Path, index: int) -> None:
    """Only while the server is down. From the end, so that a power cut leaves a shorter log."""
    # NATS's summary of the blocks, which it makes again if there is none.
    (folder / "msgs" / "index.db").unlink(missing_ok=True)
    for path in reversed(blocks.blocks_in(folder)):
        sync_folder(path.parent)
        framed = blocks.framed_in(path.read_bytes(), path)
        if ends := [each.end for each in framed if not each.is_deleted and each.sequence <= index]:
            with path.open("r+b") as stream:
                stream.truncate(ends[-1])
                os.fsync(stream.fileno())
            return
        path.unlink()
    sync_folder(folder / "msgs")


def _entries_in(path: Path) -> list[Entry]:
    content = path.read_bytes()
    return [
        Entry(found.sequence, *_ENTRY_HEAD.unpack_from(content, found.start))
        for found in blocks.framed_in(content, path)
        if found.size_bytes >= _ENTRY_HEAD.size and not found.is_deleted
    ]
