"""Remembers what has been read of a log file, to find the lines that were later written over."""

import os
import zlib
from tempfile import SpooledTemporaryFile

_HEAD_BYTES, _TAIL_BYTES = 64 << 10, 4 << 10
_BLOCK_BYTES = 1 << 20
_BYTES_IN_MEMORY = 16 << 20
# On average, so much of a file is compared for each look at it, however long the file is.
_BYTES_FOR_A_LOOK = 16 << 10


class LogCopy:
    def __init__(self) -> None:
        self._text = SpooledTemporaryFile(_BYTES_IN_MEMORY)  # noqa: SIM115
        self.close = self._text.close
        self.size_bytes = 0
        self._looks = 0  # since all of it was last compared

    def write(self, offset: int, data: bytes) -> None:
        self._text.seek(offset)
        self._text.write(data)
        self.size_bytes = max(self.size_bytes, offset + len(data))

    def checksum(self) -> int:
        checksum = 0
        for start in range(0, self.size_bytes, _BLOCK_BYTES):
            checksum = zlib.crc32(
                self._read(start, min(_BLOCK_BYTES, self.size_bytes - start)), checksum
            )
        return checksum

    def differs_at_an_end(self, file: int) -> bool:
        """A cheap test, which notices a writer that began at the start or ran past the old end."""
        self._looks += 1
        tail = max(_HEAD_BYTES, self.size_bytes - _TAIL_BYTES)
        return self._differs(file, 0, _HEAD_BYTES) or self._differs(file, tail, _TAIL_BYTES)

    @property
    def is_due(self) -> bool:
        """Whether it is time to compare all of the file, though nothing suggests a change."""
        return _HEAD_BYTES < self.size_bytes <= self._looks * _BYTES_FOR_A_LOOK

    def changed_lines(self, file: int) -> dict[int, bytes]:
        """The file's lines that differ from the copy, by their offsets. The last one has no newline
        if it runs on past the end of the copy.
        """
        self._looks = 0
        blocks = range(0, self.size_bytes, _BLOCK_BYTES)
        if not any(self._differs(file, start, _BLOCK_BYTES) for start in blocks):
            return {}
        changed, offset, position = {}, 0, os.lseek(file, 0, os.SEEK_CUR)
        with open(file, "rb", closefd=False) as stream:
            stream.seek(0)
            while line := stream.readline(self.size_bytes - offset):
                if line != self._read(offset, len(line)):
                    changed[offset] = line
                offset += len(line)
        os.lseek(file, position, os.SEEK_SET)
        return changed

    def _read(self, offset: int, count: int) -> bytes:
        self._text.seek(offset)
        return self._text.read(count)

    def _differs(self, file: int, offset: int, count: int) -> bool:
        old = self._read(offset, count)
        return bool(old) and old != os.pread(file, len(old), offset)
