"""The container of a trace file: a preamble, then compressed blocks under a running checksum.

Each block's checksum covers all that came before it, so a block that was changed, lost, repeated or
moved is noticed. Every size is declared, and checked against a limit before anything is unpacked.
docs/trace-format.md has the layout.
"""

import struct
import zlib
from enum import Enum
from typing import BinaryIO, NamedTuple

import zstandard

from winnow.trace.errors import BadInputError

MAGIC = b"\x89WINNOW\n"
VERSION = 1

MAX_FILE_BYTES = 256 * 2**20
MAX_UNPACKED_BYTES = 1024 * 2**20
MAX_BLOCKS = 100_000

_PREAMBLE = struct.Struct(">8sH")
_BLOCK_HEAD = struct.Struct(">cII")  # kind, packed size, unpacked size
_CHECKSUM = struct.Struct(">I")


class Kind(bytes, Enum):
    HEADER = b"H"
    FILES = b"F"
    RECORDS = b"R"
    ATTACHMENTS = b"A"
    SUMMARY = b"S"


MAX_BLOCK_BYTES = {
    Kind.HEADER: 8 * 2**20,
    Kind.FILES: 256 * 2**20,  # a target and its judge, each with an old build
    Kind.RECORDS: 32 * 2**20,
    Kind.ATTACHMENTS: 256 * 2**20,
    Kind.SUMMARY: 8 * 2**20,
}


class TraceTooLargeError(BadInputError):
    """The run has recorded more than a trace file may hold."""


class DamageError(Exception):
    """The bytes are not a complete, undamaged trace. The text says why, and what to do about it."""


def corrupt(detail: str) -> DamageError:
    return DamageError(f"the trace is corrupt: {detail} (copy or record it again)")


class Block(NamedTuple):
    kind: Kind
    packed: memoryview
    size_bytes: int

    def unpack(self) -> bytes:
        try:
            # The library would trust the size in the frame, and allocate that much.
            if zstandard.frame_content_size(self.packed) != self.size_bytes:
                raise corrupt("a block is not of the size that it declares")
            return zstandard.ZstdDecompressor().decompress(self.packed, allow_extra_data=False)
        except zstandard.ZstdError as error:
            raise corrupt("a block cannot be unpacked") from error

    def start(self, size_bytes: int) -> bytes:
        """Unpacks only the first `size_bytes` of the block."""
        return zstandard.ZstdDecompressor().stream_reader(self.packed).read(size_bytes)


class BlockWriter:
    """Writes the blocks of a trace file. It refuses to pass the size limits that a reader
    enforces.
    """

    def __init__(self, stream: BinaryIO) -> None:
        self._stream = stream
        self._compressor = zstandard.ZstdCompressor(level=3)
        self._checksum = 0
        self._file_bytes = 0
        self._unpacked_bytes = 0
        self._put(_PREAMBLE.pack(MAGIC, VERSION))

    def share_used(self, more_bytes: int) -> float:
        """How much of the nearest limit on a trace's size would be used with so many more bytes."""
        return max(
            (self._unpacked_bytes + more_bytes) / MAX_UNPACKED_BYTES,
            (self._file_bytes + more_bytes) / MAX_FILE_BYTES,
        )

    def write(self, kind: Kind, content: bytes) -> None:
        self.copy(Block(kind, memoryview(self._compressor.compress(content)), len(content)))

    def copy(self, block: Block) -> None:
        kind, packed, size_bytes = block
        self._unpacked_bytes += size_bytes
        file_bytes = self._file_bytes + _BLOCK_HEAD.size + len(packed) + _CHECKSUM.size
        if (
            size_bytes > MAX_BLOCK_BYTES[kind]
            or self._unpacked_bytes > MAX_UNPACKED_BYTES
            or file_bytes > MAX_FILE_BYTES
        ):
            raise TraceTooLargeError(
                f"the trace's {kind.name.lower()} would be too large for a trace file "
                "(record a shorter run, or a smaller network)"
            )
        self._put(_BLOCK_HEAD.pack(kind.value, len(packed), size_bytes))
        self._put(packed)
        # The checksum itself is left out of the running sum. A CRC that takes in its own value
        # becomes a constant, and would then no longer depend on the earlier blocks.
        self._stream.write(_CHECKSUM.pack(self._checksum))
        self._file_bytes = file_bytes

    def _put(self, data: bytes | memoryview) -> None:
        self._stream.write(data)
        self._checksum = zlib.crc32(data, self._checksum)
        self._file_bytes += len(data)


def split_blocks(data: bytes) -> list[Block]:
    """Cuts a trace file into its blocks, and verifies their checksums and sizes."""
    _check_preamble(data)
    view = memoryview(data)
    position = _PREAMBLE.size
    checksum = zlib.crc32(view[:position])
    blocks: list[Block] = []
    while not blocks or blocks[-1].kind is not Kind.SUMMARY:
        start = position + _BLOCK_HEAD.size
        if start > len(data):
            raise _cut(data)
        letter, packed_bytes, size_bytes = _BLOCK_HEAD.unpack_from(data, position)
        end = start + packed_bytes
        if end + _CHECKSUM.size > len(data):
            raise _cut(data)
        checksum = zlib.crc32(view[position:end], checksum)
        if (checksum,) != _CHECKSUM.unpack_from(data, end):
            raise corrupt(f"the block at byte {position} fails its checksum")
        if size_bytes > MAX_BLOCK_BYTES.get(letter, -1) or len(blocks) == MAX_BLOCKS:
            raise corrupt(f"the block at byte {position} is unknown, or beyond the limits")
        blocks.append(Block(Kind(letter), view[start:end], size_bytes))
        position = end + _CHECKSUM.size
    if position != len(data):
        raise corrupt(f"something follows its end, at byte {position}")
    if sum(block.size_bytes for block in blocks) > MAX_UNPACKED_BYTES:
        raise corrupt(f"it would unpack to more than the limit of {MAX_UNPACKED_BYTES >> 20} MiB")
    return blocks


def _check_preamble(data: bytes) -> None:
    if not MAGIC.startswith(data[: len(MAGIC)]):
        raise DamageError("this is not a trace (make one with `winnow record` or `winnow fuzz`)")
    if len(data) < _PREAMBLE.size:
        raise _cut(data)
    if len(data) > MAX_FILE_BYTES:
        raise DamageError(f"a trace takes {MAX_FILE_BYTES >> 20} MiB at most (record less)")
    _, version = _PREAMBLE.unpack_from(data)
    if version != VERSION:
        raise DamageError(
            f"the trace has format {version}, and this Winnow reads format {VERSION} "
            "(use the release that wrote it)"
        )


def _cut(data: bytes) -> DamageError:
    return DamageError(
        f"the trace is cut short at byte {len(data)} "
        "(copy it again; if its run was killed, record it again)"
    )
