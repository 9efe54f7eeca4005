"""A small record on disk that survives power loss, and can be rewritten on a full disk.

The file has two checksummed slots, which are overwritten in turn.
"""

import os
import zlib
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

SLOT_BYTES = 8192

Content = TypeVar("Content")


class MemoFile(Generic[Content]):
    def __init__(self, path: Path, kind: type[Content]) -> None:
        self._path = path
        self._kind = kind
        self._serial = 0

    def load(self) -> Content | None:
        """The last record saved, or None if there is none that can be trusted."""
        self._serial, body = self._newest()
        return msgspec.json.decode(body, type=self._kind) if body else None

    def was_replaced(self) -> bool:
        """Whether the file no longer holds what was last loaded or saved."""
        return self._newest()[0] != self._serial

    def save(self, content: Content) -> None:
        serial = self._serial + 1
        body = b"%d %s" % (serial, msgspec.json.encode(content))
        slot = (b"%08x %s" % (zlib.crc32(body), body)).ljust(SLOT_BYTES - 1) + b"\n"
        if len(slot) > SLOT_BYTES:
            raise ValueError(f"{self._path}: a record of {len(body)} bytes is too large")
        is_new = not self._path.exists()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.pwrite(descriptor, slot * (2 if is_new else 1), 0 if is_new else _offset(serial))
            os.fdatasync(descriptor)
        finally:
            os.close(descriptor)
        if is_new:
            sync_folder(self._path.parent)
            sync_folder(self._path.parent.parent)
        self._serial = serial

    def _newest(self) -> tuple[int, bytes]:
        try:
            data = self._path.read_bytes()
        except FileNotFoundError:
            data = b""
        newest = (0, b"")
        for start in (0, SLOT_BYTES):
            checksum, _, body = data[start : start + SLOT_BYTES].rstrip().partition(b" ")
            if body and checksum == b"%08x" % zlib.crc32(body):
                serial, _, content = body.partition(b" ")
                newest = max(newest, (int(serial), content))
        return newest


def _offset(serial: int) -> int:
    return serial % 2 * SLOT_BYTES


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
