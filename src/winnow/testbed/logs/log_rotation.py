"""Finds the files into which a log was rotated before Winnow could open them, or finish them."""

import bz2
import gzip
import lzma
import os
import re
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from io import BufferedIOBase
from pathlib import Path
from typing import BinaryIO, NamedTuple

_COUNT_OR_DATE = r"[._-](?:\d[\d._:T-]*|old|bak)"
_UNPACKERS: dict[str, Callable[[Path], BufferedIOBase]] = {
    ".gz": gzip.GzipFile,
    ".bz2": bz2.BZ2File,
    ".xz": lzma.LZMAFile,
}
_PACKED = r"\.(?:gz|bz2|xz|zst|zip|lz4|Z)"
_READ_BYTES = 1 << 20

_Identity = tuple[int, int, int]


class TextSum(NamedTuple):
    """Stands for the text that has been read of one file."""

    size_bytes: int
    checksum: int


class RotatedFiles:
    """The files that are named like `app.log.1`, `app.log.2.gz` or `app-2026-01-31.log`, beside
    `app.log` or in a folder to which one of its files has been moved.
    """

    def __init__(self) -> None:
        self.folders: set[Path] = set()  # other than the log's own
        self.texts_read: set[TextSum] = set()
        self.texts_found: set[TextSum] = set()  # those of them of which a copy has been seen
        self.unreadable: set[Path] = set()  # the compressed files that are so just now
        self._known: set[_Identity] = set()
        self._has_looked = False

    def pass_over(self, log: Path) -> None:
        """Takes those that exist now for read, and any later ones for unread."""
        self._has_looked = log.exists()
        forms = [f"{each}(?:{_PACKED})?" for each in _names_of_rotations(log)]
        for identity, path in self._new_files(log, forms):
            self._known.add(identity)
            with path.open("rb") as stream:  # it may yet be compressed
                self.read_whole(stream, lambda _data: None)

    def read_whole(self, stream: BinaryIO, on_data: Callable[[bytes], None]) -> None:
        checksum = 0
        while data := stream.read(_READ_BYTES):
            checksum = zlib.crc32(data, checksum)
            on_data(data)
        self.texts_read.add(TextSum(stream.tell(), checksum))

    def note_move(self, finished: BinaryIO, newest: BinaryIO, log: Path) -> None:
        """Looks from now on in the folder where this file has gone, but at no older file there."""
        # The kernel names both as their writer sees them, which may be under another root.
        moved, named = (
            Path(f"/proc/self/fd/{it.fileno()}").readlink() for it in (finished, newest)
        )
        folder = log.parent / os.path.relpath(moved.parent, named.parent)
        if folder != log.parent and folder not in self.folders:
            self.folders.add(folder)
            since_ns = os.fstat(finished.fileno()).st_mtime_ns
            for identity, path in self._new_files(log, [".*"]):
                if path.parent == folder and identity[0] < since_ns:
                    self._known.add(identity)

    def between(
        self, finished: os.stat_result | None, newest: os.stat_result, log: Path
    ) -> list[BinaryIO]:
        """Opens those that are unread, the oldest first. Call it whenever the log is opened."""
        is_first, self._has_looked = not self._has_looked, True
        if finished:
            self._known.add(_identity(finished))
        elif not is_first:
            return []  # the log was emptied, so they are copies
        # With no sign of a rotation, `app-1.log` is more likely another program's.
        forms = _names_of_rotations(log)[: 2 if finished else 1]
        unread: dict[_Identity, BinaryIO] = {}
        # The names may shift meanwhile, so it lists them until nothing is new.
        while found := self._open_new(log, forms, newest):
            unread |= found
        return [unread[each] for each in sorted(unread)]

    def search_copies(
        self, log: Path, newest: os.stat_result, on_rest: Callable[[BufferedIOBase], None]
    ) -> None:
        """Hands on each new file that was made by copying or compressing, from the point up to
        which its original had been read.
        """
        own, dated = _names_of_rotations(log)
        forms = [own + _PACKED, own, dated + _PACKED][: None if self.texts_read else 1]
        self.unreadable = set()
        for identity, path in sorted(self._new_files(log, forms)):
            is_packed = bool(re.fullmatch(_PACKED, path.suffix))
            if is_packed and path.suffix not in _UNPACKERS:
                self.unreadable.add(path)
                continue
            try:
                if not (is_packed or os.path.samestat(log.stat(), newest)):
                    continue  # it has been rotated again, which is for `between`
                with _UNPACKERS[path.suffix](path) if is_packed else path.open("rb") as copy:
                    copy.seek(self._bytes_read_of(copy))
                    on_rest(copy)
                self._known.add(identity)
            except (OSError, EOFError, zlib.error, lzma.LZMAError):
                # Its original stays until it is complete.
                if is_packed and path.exists() and not path.with_suffix("").exists():
                    self.unreadable.add(path)

    def _bytes_read_of(self, copy: BufferedIOBase) -> int:
        """Reads it to its end, which fails if it is still being compressed."""
        checksum = longest_bytes = 0
        for text in sorted(self.texts_read):
            while data := copy.read(min(_READ_BYTES, text.size_bytes - copy.tell())):
                checksum = zlib.crc32(data, checksum)
            if text == (copy.tell(), checksum):
                longest_bytes = text.size_bytes
                self.texts_found.add(text)
        copy.seek(0, os.SEEK_END)
        return longest_bytes

    def _new_files(self, log: Path, forms: list[str]) -> Iterator[tuple[_Identity, Path]]:
        for path in (path for folder in {log.parent, *self.folders} for path in folder.glob("*")):
            with suppress(OSError):
                is_rotation = re.fullmatch("|".join(forms), path.name) and path.is_file()
                if is_rotation and (identity := _identity(path.stat())) not in self._known:
                    yield identity, path

    def _open_new(
        self, log: Path, forms: list[str], newest: os.stat_result
    ) -> dict[_Identity, BinaryIO]:
        opened: dict[_Identity, BinaryIO] = {}
        for _, path in self._new_files(log, forms):
            with suppress(OSError):
                status = os.fstat((stream := path.open("rb")).fileno())
                if os.path.samestat(status, newest) or _identity(status) in self._known:
                    stream.close()
                else:
                    self._known.add(_identity(status))
                    opened[_identity(status)] = stream
        return opened


def _names_of_rotations(log: Path) -> list[str]:
    name, stem, suffix = map(re.escape, (log.name, log.stem, log.suffix))
    return [name + _COUNT_OR_DATE, stem + _COUNT_OR_DATE + suffix]


def _identity(status: os.stat_result) -> _Identity:
    return status.st_mtime_ns, status.st_ino, status.st_size
