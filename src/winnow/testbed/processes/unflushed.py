"""Reads what a program has printed with glibc or musl, and still keeps in its stdout's buffer.

Most programs are made to send each line at once (see output.py). That fails for one that is static
or has cleared its environment, if the run is not traced. It fails in any run for one whose loader
cannot find the library. The buffer is then found in the program's memory.
"""

import re
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from winnow.testbed.processes.output import LINE_BUFFERS

# For each C library: how its FILE begins, and where that has the two ends of its text and its
# descriptor. glibc's has a fixed mark, and musl's stdout the flags "permanent" and "write only".
_STREAMS = {
    re.compile(b"(?=..\xad\xfb)", re.DOTALL): struct.Struct("=32xQQ64xi"),
    re.compile(b"\x05\x00{23}"): struct.Struct("=40xQ8xQ56xi"),
}
_LIBRARY = re.compile(rb"/libc\.so|/ld-musl-")
_STDOUT = 1
_MOST_BYTES = 1 << 20  # of a buffer, or of a program's initialised data


def unflushed_lines(pid: int) -> list[str]:
    """It is empty if the process has ended, or its memory may not be read."""
    process = Path(f"/proc/{pid}")
    with suppress(OSError, OverflowError, ValueError), (process / "mem").open("rb", 0) as memory:
        program = bytes((process / "exe").readlink())
        for row in (process / "maps").read_bytes().splitlines():
            span, rights, *_ = row.split()
            if rights == b"rw-p" and (row.endswith(program) or _LIBRARY.search(row)):
                start, end = (int(each, 16) for each in span.split(b"-"))
                if text := _buffer_among(_read(memory, start, end), memory):
                    return text.decode(errors="replace").splitlines()
    return []


def lacks_the_library(pid: int) -> bool:
    """Whether a process has a loader, and that has not preloaded Winnow's library."""
    with suppress(OSError):
        maps = Path(f"/proc/{pid}/maps").read_bytes()
        return bool(_LIBRARY.search(maps)) and LINE_BUFFERS.name.encode() not in maps
    return False


def _buffer_among(data: bytes, memory: BinaryIO) -> bytes:
    for mark, stream in _STREAMS.items():
        for at in (each.start() for each in mark.finditer(data)):
            if at % 8 == 0 and at + stream.size <= len(data):
                *ends, descriptor = stream.unpack_from(data, at)
                if descriptor == _STDOUT and 0 < min(ends) < max(ends):
                    return _read(memory, min(ends), max(ends))
    return b""


def _read(memory: BinaryIO, start: int, end: int) -> bytes:
    memory.seek(start)
    return memory.read(min(end - start, _MOST_BYTES))
