"""A trace and its build's bundle in one file, which needs nothing else.

    MAGIC, the trace's length in 8 bytes, the trace, the bundle's archive

Reading such a file puts the bundle with this machine's others, and gives the plain trace.
"""

import shutil
import struct
from pathlib import Path
from typing import BinaryIO

from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.targets import bundles
from winnow.trace.targets.target import Bundle

MAGIC = b"\x89WINNOW+"

_LENGTH = struct.Struct(">Q")


def write_standalone(trace: bytes, bundle: Bundle | None, path: Path) -> None:
    if bundle is None:
        path.write_bytes(trace)
        return
    with bundles.require_archive(bundle).open("rb") as archive, path.open("wb") as stream:
        stream.write(MAGIC + _LENGTH.pack(len(trace)) + trace)
        shutil.copyfileobj(archive, stream)


def read_enclosed_trace(stream: BinaryIO) -> bytes:
    """From just after the MAGIC."""
    length = int.from_bytes(stream.read(_LENGTH.size))
    return stream.read(min(length, MAX_FILE_BYTES + 1))


def keep_enclosed_bundle(stream: BinaryIO, bundle: Bundle | None) -> None:
    """From just after the trace."""
    if bundle is None or bundles.archive_of(bundle).exists():
        return
    with bundles.draft_file() as draft:
        with draft.open("wb") as copy:
            shutil.copyfileobj(stream, copy)
        bundles.keep_archive(draft, bundle)
