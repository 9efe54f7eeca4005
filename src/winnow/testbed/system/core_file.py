"""Writes the core file of a process that is stopped at its death, as elf(5) and core(5) lay it out.

The kernel's own core goes where the machine's `core_pattern` says, which a user cannot change, and
shows a program that has caught its fault only in the handler. unwinder.py runs this file, so it
uses only the standard library.
"""

import os
import re
import shutil
import struct
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_PAGE, _CHUNK = 1 << 12, 1 << 20
_MOST_BYTES = 1 << 30
_LOAD, _NOTE = 1, 4  # kinds of segment
_THREAD, _AUXILIARY, _FILES = 1, 6, 0x46494C45  # kinds of note
_HEADER, _SEGMENT = struct.Struct("<16sHHIQQQIHHHHHH"), struct.Struct("<IIQQQQQQ")
# For each register in the order of DWARF, its place in the kernel's `user_regs_struct`.
_PLACES = (10, 12, 11, 5, 13, 14, 4, 19, 9, 8, 7, 6, 3, 2, 1, 0, 16)
_CODE_SEGMENT_AT, _OF_64_BITS = 17, 0x33
_MAPPING = re.compile(
    rb"^(\w+)-(\w+) (\S+) (\w+) \S+ \d+ *(.*)\n(?s:.*?)^Anonymous: +(\d+)(?s:.*?)^Swap: +(\d+)",
    re.MULTILINE,
)


class _Mapping(NamedTuple):
    start: int
    end: int
    flags: int
    offset: int
    name: bytes
    kept_bytes: int


def write_core(folder: Path, memory: int, thread: int, signal: int, registers: list[int]) -> None:
    """Leaves the core in `folder`, beside a copy of the program. `memory` is a descriptor."""
    proc = Path(f"/proc/{thread}")
    program = (proc / "exe").readlink().name.removesuffix(" (deleted)")
    mappings, lost_bytes = _mappings_of(proc)
    notes = _thread_note(thread, signal, registers) + _other_threads(proc, thread)
    notes += _note(_AUXILIARY, (proc / "auxv").read_bytes()) + _files_note(mappings)
    notes_at = _HEADER.size + _SEGMENT.size * (len(mappings) + 1)
    sizes = _HEADER.size, _SEGMENT.size, len(mappings) + 1
    head = _HEADER.pack(b"\x7fELF\2\1\1", 4, 62, 1, 0, _HEADER.size, 0, 0, *sizes, 0, 0, 0)
    head += _SEGMENT.pack(_NOTE, 0, notes_at, 0, 0, len(notes), 0, 4)
    folder.mkdir(parents=True, exist_ok=True)
    name = f"{program}.{thread}.core"
    if lost_bytes:
        with folder.with_name("left-out.txt").open("a", errors="replace") as listing:
            listing.write(f"{folder.name}/{name}: its largest mappings, of {lost_bytes:,} bytes\n")
    with (folder / name).open("wb") as core:
        at = -(-(notes_at + len(notes)) // _PAGE) * _PAGE
        for it in mappings:
            size = it.end - it.start
            head += _SEGMENT.pack(_LOAD, it.flags, at, it.start, 0, it.kept_bytes, size, _PAGE)
            _copy(memory, it, core.fileno(), at)
            at += it.kept_bytes
        core.write(head + notes)
        core.truncate(at)
    shutil.copyfile(proc / "exe", folder / program)


def _mappings_of(proc: Path) -> tuple[list[_Mapping], int]:
    """What the process has written is kept, as is the start of each file, which identifies it.

    If that is too much, the largest mappings are left out, since the stacks matter most. It also
    gives their bytes.
    """
    found = []
    for start, end, mode, offset, name, *written in _MAPPING.findall((proc / "smaps").read_bytes()):
        start, end, offset = int(start, 16), int(end, 16), int(offset, 16)
        flags = 4 * (b"r" in mode) + 2 * (b"w" in mode) + (b"x" in mode)
        is_whole = any(map(int, written)) or name == b"[vdso]"
        kept = end - start if is_whole else _PAGE * (name.startswith(b"/") and not offset)
        found.append(_Mapping(start, end, flags, offset, name, kept))
    total, mappings = 0, []
    for each in sorted(found, key=lambda it: it.kept_bytes):
        total += each.kept_bytes
        mappings.append(each if total <= _MOST_BYTES else each._replace(kept_bytes=0))
    return sorted(mappings), total - sum(each.kept_bytes for each in mappings)


def _copy(memory: int, mapping: _Mapping, core: int, at: int) -> None:
    for done in range(0, mapping.kept_bytes, _CHUNK):
        with suppress(OSError):  # a device's memory, say
            data = os.pread(memory, min(_CHUNK, mapping.kept_bytes - done), mapping.start + done)
            os.pwrite(core, data.rstrip(b"\0"), at + done)


def _note(kind: int, body: bytes) -> bytes:
    return struct.pack("<III8s", 5, len(body), kind, b"CORE") + body + bytes(-len(body) % 4)


def _thread_note(thread: int, signal: int, registers: list[int]) -> bytes:
    words = dict(zip(_PLACES, registers, strict=True)) | {_CODE_SEGMENT_AT: _OF_64_BITS}
    in_order = (words.get(place, 0) for place in range(27))
    return _note(_THREAD, struct.pack("<i8xh18xi76x27Q8x", signal, signal, thread, *in_order))


def _other_threads(proc: Path, faulty: int) -> bytes:
    """The kernel shows two registers of a stopped thread, which are enough for most stacks."""
    notes = b""
    for task in (proc / "task").iterdir():
        with suppress(OSError, ValueError):
            pointer, counter = (int(it, 16) for it in (task / "syscall").read_text().split()[-2:])
            if int(task.name) != faulty:
                notes += _thread_note(int(task.name), 0, [*[0] * 7, pointer, *[0] * 8, counter])
    return notes


def _files_note(mappings: list[_Mapping]) -> bytes:
    files = [each for each in mappings if each.name.startswith(b"/")]
    places = b"".join(struct.pack("<3Q", it.start, it.end, it.offset // _PAGE) for it in files)
    names = b"".join(each.name + b"\0" for each in files)
    return _note(_FILES, struct.pack("<2Q", len(files), _PAGE) + places + names)
