"""NATS's block files, as far as we must know them to guard, mend and salvage what is in them.

A message is its length (4 bytes, the top bit set if it has headers), sequence number (8), time (8),
the subject's length (2), the subject, perhaps the headers' length (4) and the headers, the data and
a checksum (8). NATS's checksum is ignored: the data carries one of our own.
"""

import bisect
import math
import os
import re
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from msgspec import Struct

from winnow.farm.store import blobs
from winnow.farm.store.ledger import LOG_PREFIX, Record
from winnow.farm.store.streams import Stored

_HEAD = struct.Struct("<IQqH")
_CHECKSUM_BYTES = 8
_HAS_HEADERS = 1 << 31
_DELETED = 3 << 62  # in a sequence number: the message is erased, or this is its tombstone


class Located(Struct, frozen=True):
    """Where a message's data lies. Disks are too large to hold in memory."""

    sequence: int
    time_ns: int
    subject: str
    path: Path
    start: int
    size_bytes: int

    @property
    def end(self) -> int:
        return self.start + self.size_bytes + _CHECKSUM_BYTES

    @property
    def is_deleted(self) -> bool:
        return bool(self.sequence & _DELETED)

    def data_in(self, content: bytes) -> bytes:
        return content[self.start : self.start + self.size_bytes]

    def read(self) -> bytes:
        with self.path.open("rb") as stream:
            stream.seek(self.start)
            return stream.read(self.size_bytes)


@dataclass
class Block:
    messages: list[Located] = field(default_factory=list)  # the good ones
    deleted: set[int] = field(default_factory=set)  # sequence numbers, in this block or before it
    damaged_bytes: int = 0


def is_good(stored: Stored) -> bool:
    if stored.subject.endswith(".barrier"):
        return not stored.data
    if stored.subject.startswith(LOG_PREFIX):
        record = Record.decode(stored.data)
        return record is not None and stored.subject == LOG_PREFIX + record.log
    return blobs.is_good(stored)


def blocks_in(folder: Path) -> list[Path]:
    """Oldest first. `folder` is a stream's, or a Raft group's."""
    return sorted(folder.glob("msgs/*.blk"), key=lambda path: (len(path.name), path.name))


def seconds_since_written(folder: Path) -> float:
    try:
        # The clock may have been set back since.
        return abs(time.time() - blocks_in(folder)[-1].stat().st_mtime)
    except (IndexError, FileNotFoundError):
        return math.inf


def read_block(path: Path, stream: str) -> Block:
    """Carries on past damage, from the next thing that looks like one of the stream's subjects."""
    content = path.read_bytes()
    block = Block()
    offset = 0
    while offset < len(content):
        found = _locate(content, offset, path)
        if found and found.is_deleted and not found.subject and not found.size_bytes:
            block.deleted.add(found.sequence & ~_DELETED)
            offset = found.end
        elif found and is_good(Stored(found.sequence, found.subject, found.data_in(content))):
            block.messages.append(found)
            offset = found.end
        else:
            subject_at = content.find(f"{stream}.".encode(), offset + _HEAD.size + 1)
            end = subject_at - _HEAD.size if subject_at >= 0 else len(content)
            block.damaged_bytes += end - offset
            offset = end
    return block


def restore(folder: Path, good: Stored) -> bool:
    """Puts a message's data back as it was, so that NATS's checksum fits it again.

    False if the damage is not in the data: the message is gone, or its frame is spoilt.
    """
    paths = blocks_in(folder)
    index = bisect.bisect_right(paths, good.sequence, key=_first_sequence)
    # A block that begins with a tombstone seems older than it is.
    for path in reversed(paths[max(index - 3, 0) : index]):
        with path.open("r+b") as stream:
            content = stream.read()
            offset = 0
            while (found := _locate(content, offset, path)) and found.sequence != good.sequence:
                offset = found.end
            if found is None:
                continue
            if (found.subject, found.size_bytes) != (good.subject, len(good.data)):
                return False
            if found.data_in(content) == good.data:
                return False
            os.pwrite(stream.fileno(), good.data, found.start)
            os.fdatasync(stream.fileno())
            return True
    return False


def is_one_torn_message(tail: bytes) -> bool:
    """Whether the end of a block could be just the write that a power cut interrupted."""
    if len(tail) < _HEAD.size:
        return True
    length, sequence, time_ns, _ = _HEAD.unpack_from(tail)
    following = (length & ~_HAS_HEADERS) or len(tail)
    if _HEAD.size <= following <= len(tail) - _HEAD.size and any(tail[following:]):
        return False
    # The length itself may be what is wrong, so look for the next message's number and time too.
    offset = _HEAD.size
    while (offset := tail.find(struct.pack("<Q", (sequence + 1) % 2**64), offset)) >= 0:
        offset += 8
        if abs(int.from_bytes(tail[offset : offset + 8], "little") - time_ns) < 3600 * 10**9:
            return False
    return True


def framed_in(content: bytes, path: Path) -> Iterator[Located]:
    """A block's messages, good or not, up to the first frame that is spoilt."""
    offset = 0
    while found := _locate(content, offset, path):
        yield found
        offset = found.end


def highest_sequence(path: Path) -> int:
    messages = framed_in(path.read_bytes(), path)
    return max((found.sequence & ~_DELETED for found in messages), default=0)


def snapshot_sequence(raft_folder: Path) -> int:
    """The stream's last sequence number in its newest snapshot, or 0 if there is none.

    A snapshot is a term and an index (8 bytes each), the peers' length (4), the peers, two bytes of
    version, and then varints: messages, bytes, first sequence number, last sequence number.
    """
    highest = 0
    for path in raft_folder.glob("snapshots/snap.*"):
        content = path.read_bytes()
        start = 20 + int.from_bytes(content[16:20], "little") + 2
        varints = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", content[start : start + 40])
        for last in varints[3:4]:
            number = sum((byte & 0x7F) << 7 * place for place, byte in enumerate(last))
            highest = max(highest, number)
    return highest


def _first_sequence(path: Path) -> int:
    with path.open("rb") as stream:
        head = stream.read(_HEAD.size)
    return _HEAD.unpack(head)[1] & ~_DELETED if len(head) == _HEAD.size else _DELETED


def _locate(content: bytes, offset: int, path: Path) -> Located | None:
    """The message that is framed at this offset, good or not."""
    if offset + _HEAD.size > len(content):
        return None
    length, sequence, time_ns, subject_length = _HEAD.unpack_from(content, offset)
    end = offset + (length & ~_HAS_HEADERS)
    start = offset + _HEAD.size + subject_length
    subject = content[offset + _HEAD.size : start].decode(errors="replace")
    if length & _HAS_HEADERS:
        start += 4 + int.from_bytes(content[start : start + 4], "little")
    if not start + _CHECKSUM_BYTES <= end <= len(content):
        return None
    return Located(sequence, time_ns, subject, path, start, end - _CHECKSUM_BYTES - start)
