"""Makes many traces of one recording, so that no cache gains from there being few."""

import secrets
import struct
import zlib

import msgspec
import zstandard
from msgspec.structs import replace

from winnow.trace import blocks
from winnow.trace.events import Header


def disguised(trace: bytes, target_name: str | None = None) -> bytes:
    """The same recording under a new run id. Its records are not packed again, which is slow."""
    first, *rest = blocks.split_blocks(trace)
    header = msgspec.msgpack.decode(first.unpack(), type=Header)
    target = replace(header.target, name=target_name or header.target.name)
    content = msgspec.msgpack.encode(replace(header, run_id=secrets.token_hex(16), target=target))
    parts = [struct.pack(">8sH", blocks.MAGIC, blocks.VERSION)]
    checksum = zlib.crc32(parts[0])
    first = blocks.Block(first.kind, memoryview(zstandard.compress(content)), len(content))
    for kind, packed, size_bytes in (first, *rest):
        block = struct.pack(">cII", kind.value, len(packed), size_bytes) + packed
        checksum = zlib.crc32(block, checksum)
        parts += [block, struct.pack(">I", checksum)]
    return b"".join(parts)
