"""Reads a controller's output line by line, from a pipe or from a log file."""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

_MAX_LINE_BYTES = 4096
_READ_BYTES = 1 << 20


class LineReader:
    """Takes output in pieces of any size, and calls `on_line` with each complete line."""

    def __init__(self, on_line: Callable[[str], None]) -> None:
        self._on_line = on_line
        self.unfinished = b""

    def feed(self, data: bytes) -> None:
        *lines, rest = (self.unfinished + data).split(b"\n")
        self.unfinished = rest[:_MAX_LINE_BYTES]
        for line in lines:
            self._on_line(line[:_MAX_LINE_BYTES].decode(errors="replace").rstrip("\r"))


class LogFile:
    """Follows a log file as `tail -F` does. It need not exist yet, and may be emptied or
    rotated.
    """

    def __init__(self, path: Path, on_line: Callable[[str], None]) -> None:
        self._path = path
        self._lines = LineReader(on_line)
        self._stream: BinaryIO | None = None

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
            self._lines.feed(data)

    def close(self) -> None:
        if self._stream:
            self._stream.close()
        self._stream, self._lines.unfinished = None, b""
