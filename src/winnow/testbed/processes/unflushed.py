"""Reads what a program has printed with glibc, and still keeps in the buffer of its stdout.

Most programs are made to send each line at once (see output.py). That fails for one that is static
or has cleared its environment, if the run is not traced. Its buffer is then found in its memory.
"""

import re
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

# Of glibc's `struct _IO_FILE`, which is part of its ABI: the start and end of the text, and the
# descriptor. The upper half of its first field is a fixed mark.
_STREAM = struct.Struct("=32xQQ64xi")
_MARK = re.compile(b"\xad\xfb")
_STDOUT = 1
_MOST_BYTES = 1 << 20  # of a buffer, or of a program's initialised data


def unflushed_lines(pid: int) -> list[str]:
    """It is empty if the process has ended, or its memory may not be read."""
    process = Path(f"/proc/{pid}")
    with suppress(OSError, OverflowError, ValueError), (process / "mem").open("rb", 0) as memory:
        program = bytes((process / "exe").readlink())
        for row in (process / "maps").read_bytes().splitlines():
            span, rights, *_ = row.split()
            if rights == b"rw-p" and (row.endswith(program) or b"/libc.so" in row):
                start, end = (int(each, 16) for each in span.split(b"-"))
                if text := _buffer_among(_read(memory, start, end), memory):
                    return text.decode(errors="replace").splitlines()
    return []


def _buffer_among(data: bytes, memory: BinaryIO) -> bytes:
    for at in (mark.start() - 2 for mark in _MARK.finditer(data)):
        if at % 8 == 0 and at + _STREAM.size <= len(data):
            start, end, descriptor = _STREAM.unpack_from(data, at)
            if descriptor == _STDOUT and start < end:
                return _read(memory, start, end)
    return b""


def _read(memory: BinaryIO, start: int, end: int) -> bytes:
    memory.seek(start)
    return memory.read(min(end - start, _MOST_BYTES))
