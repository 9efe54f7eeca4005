"""The format of a *pack*: one blob with many failing traces that one machine found in one night.

    MAGIC, the length of the head in 4 bytes, the head, and then the traces one after the other

The head lists each trace with its id and what it looks like, so a coordinator can count a pack's
failures without reading their traces.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from winnow.diagnosis.record import Diagnosis, digest, first_guess_in
from winnow.farm.messages import BlobId
from winnow.farm.model.jobs import doubt_about, group_of, group_within
from winnow.farm.records.readable import UNREADABLE
from winnow.farm.storage.access.interface import Blobs
from winnow.trace.errors import BadInputError
from winnow.trace.file import Cover
from winnow.trace.hashing import blob_id

MAGIC = b"winnow pack 1\n"
MOST_TRACES = 256

_START = struct.Struct(f">{len(MAGIC)}sI")
MOST_HEAD_BYTES = 8 * 2**20
_LONGEST_WORDS = 200
_Words = Annotated[str, Meta(max_length=_LONGEST_WORDS)]


class Looks(Struct, frozen=True):
    """What a failing trace shows without a replay."""

    group: Annotated[str, Meta(pattern=r"^[0-9a-f]{20}\Z")]
    invariant: _Words
    symptom: _Words
    first_guess: Diagnosis | None
    recording_doubt: _Words
    was_frozen: bool

    def as_fields(self, team: str) -> dict[str, Any]:
        """These as the fields of a job of that team."""
        return asdict(replace(self, group=group_within(team, self.group)))

    @property
    def signature(self) -> str:
        return self.first_guess.signature if self.first_guess else self.group

    @property
    def failure_class(self) -> str:
        """A digest that is the same for all failures which the farm would file in the same way."""
        traits = sorted(self.first_guess.traits) if self.first_guess else None
        doubts = bool(self.recording_doubt), self.was_frozen
        return digest(self.group, self.signature, traits, doubts)


class Packed(Struct, frozen=True):
    trace: BlobId
    size_bytes: Annotated[int, Meta(ge=1)]
    looks: Looks


class PackHead(Struct, frozen=True):
    night: str
    traces: Annotated[tuple[Packed, ...], Meta(min_length=1, max_length=MOST_TRACES)]


def looks_of(cover: Cover) -> Looks:
    summary, violation = cover.summary, cover.summary.violation
    if violation is None:
        raise BadInputError(
            "the trace has no violation, so there is nothing to minimize "
            "(--no-minimize only saves it)"
        )
    return Looks(
        group=group_of(cover.header.target.filed_under, violation),
        invariant=violation.invariant[:_LONGEST_WORDS],
        symptom=violation.witnesses[0].text[:_LONGEST_WORDS],
        first_guess=first_guess_in(cover.attachments),
        recording_doubt=doubt_about(summary),
        was_frozen=bool(summary.frozen_s and summary.doubt),
    )


def make_pack(night: str, failures: Sequence[tuple[bytes, Looks]]) -> bytes:
    listed = tuple(Packed(blob_id(trace), len(trace), looks) for trace, looks in failures)
    head = msgspec.msgpack.encode(PackHead(night, listed))
    return b"".join([_START.pack(MAGIC, len(head)), head, *(trace for trace, _ in failures)])


def head_of(data: bytes) -> PackHead:
    """Reads the head from a pack's bytes, of which the traces may be left out."""
    try:
        return msgspec.msgpack.decode(data[_START.size : _end_of_head(data)], type=PackHead)
    except UNREADABLE as error:
        raise BadInputError(f"the head of the pack cannot be read: {error}") from error


async def fetch_head(pack: str, blobs: Blobs) -> PackHead:
    start = b""
    async for piece in blobs.stream(pack):
        start += piece
        if len(start) >= _START.size and len(start) >= _end_of_head(start):
            break
    return head_of(start)


def traces_in(data: bytes) -> Iterator[tuple[Packed, bytes]]:
    """Yields each trace with what the head says of it, which may be untrue."""
    start = _end_of_head(data)
    for packed in head_of(data).traces:
        yield packed, data[start : start + packed.size_bytes]
        start += packed.size_bytes


def _end_of_head(data: bytes) -> int:
    magic, size_bytes = _START.unpack(data[: _START.size].ljust(_START.size))
    if magic != MAGIC or size_bytes > MOST_HEAD_BYTES:
        raise BadInputError("it is no pack of traces")
    return int(_START.size + size_bytes)
