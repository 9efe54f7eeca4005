"""Follows a log file that a controller writes, as `tail -F` would."""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

_MAX_LINE_BYTES = 4096
_READ_BYTES = 1 << 20


class LogFile:
    """The file need not exist yet, and may be emptied, replaced or rotated."""

    def __init__(self, path: Path, on_line: Callable[[str], None]) -> None:
        self._path = path
        self._on_line = on_line
        self._stream: BinaryIO | None = None
        self._unfinished_line = b""

    def read(self) -> None:
        # What was written just before a rotation is still in the old file.
        self._drain()
        with suppress(OSError):
            if self._is_another_file(self._path.stat()) and self._path.is_file():
                self.close()
                self._stream = self._path.open("rb", buffering=0)
                self._drain()

    def _is_another_file(self, named: os.stat_result) -> bool:
        if self._stream is None or named.st_size < self._stream.tell():
            return True
        return not os.path.samestat(named, os.fstat(self._stream.fileno()))

    def _drain(self) -> None:
        if self._stream and (data := self._stream.read(_READ_BYTES)):
            *lines, rest = (self._unfinished_line + data).split(b"\n")
            self._unfinished_line = rest[:_MAX_LINE_BYTES]
            for line in lines:
                self._on_line(line[:_MAX_LINE_BYTES].decode(errors="replace").rstrip("\r"))

    def close(self) -> None:
        if self._stream:
            self._stream.close()
        self._stream, self._unfinished_line = None, b""
