"""Writes and reads trace files.

A trace may come from anyone. Reading one runs no code and takes bounded memory. It either raises
BadInputError, or returns a Trace in which every reference to a record, switch or replica is valid.
"""

import io
import re
import struct
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, chain
from pathlib import Path
from typing import Annotated, BinaryIO, TypeVar, overload

from msgspec import DecodeError, Meta, Struct, msgpack, structs

from winnow.trace import standalone
from winnow.trace.blocks import (
    MAGIC,
    MAX_FILE_BYTES,
    Block,
    BlockWriter,
    DamageError,
    Kind,
    TraceTooLargeError,
    corrupt,
    split_blocks,
)
from winnow.trace.crashes import with_crash_read_anew
from winnow.trace.errors import BadInputError
from winnow.trace.events import Header, Record, Summary, Trace
from winnow.trace.flaws import FlawError
from winnow.trace.old_outcomes import OldFlags, with_outcome
from winnow.trace.old_speed import stretched
from winnow.trace.saving import note_input
from winnow.trace.soundness import MAX_RECORDS, RecordChecker, check_cover
from winnow.trace.targets.old_judges import OldHandling, with_one_judge
from winnow.trace.targets.target import MAX_NESTED_JUDGES, Target, TargetFile

MAX_ATTACHMENTS = 1000

# A controller's polls repeat a few MB apart, so smaller blocks would compress badly. Compressing a
# block of this size takes about 10 ms.
_RECORDS_BLOCK_BYTES = 4 * 2**20
_ARRAY_HEAD = struct.Struct(">BI")
_ARRAY_32 = 0xDD

Part = TypeVar("Part")


class Cover(Struct, frozen=True):
    """A trace's header, summary and attachments, without its recorded events.

    It is much quicker to read than the whole trace.
    """

    header: Header
    summary: Summary
    attachments: dict[str, bytes]


class _OldTarget(Struct):
    speed: Annotated[float, Meta(ge=1, le=100)] = 1.0
    own_handling: OldHandling | None = None


class _OldHeader(Struct):
    """Reads from the header of a trace that an older Winnow wrote what a decoded Target no longer
    has. Its `speed` made the controller's clock run faster, so it is needed to convert the times.
    """

    target: _OldTarget


class TraceWriter:
    """Writes a trace file while the run that it records goes on. The caller closes the stream."""

    def __init__(self, stream: BinaryIO, header: Header) -> None:
        self.has_violation = False  # known once it is finished
        self._stream = stream
        self._blocks = BlockWriter(stream)
        self._encoder = msgpack.Encoder()
        self._pending = bytearray()
        self._pending_count = 0
        self._count = 0
        bare_header = structs.replace(header, target=_without_files(header.target))
        self._blocks.write(Kind.HEADER, msgpack.encode(bare_header))
        self._blocks.write(Kind.FILES, msgpack.encode(_all_files(header.target)))

    def append(self, records: Sequence[Record]) -> None:
        self._count += len(records)
        if self._count > MAX_RECORDS:
            raise TraceTooLargeError(
                f"a trace holds at most {MAX_RECORDS:,} records (record a shorter run)"
            )
        for record in records:
            self._encoder.encode_into(record, self._pending, -1)
            self._pending_count += 1
            if len(self._pending) >= _RECORDS_BLOCK_BYTES:
                self._write_pending()

    def share_used(self, more_records: int, more_bytes: int) -> float:
        """How much of the nearest limit on a trace would be used once these were appended."""
        of_bytes = self._blocks.share_used(len(self._pending) + more_bytes)
        return max((self._count + more_records) / MAX_RECORDS, of_bytes)

    def finish(self, summary: Summary, attachments: dict[str, bytes] | None = None) -> None:
        self.has_violation = summary.violation is not None
        if self._pending:
            self._write_pending()
        self._blocks.write(Kind.ATTACHMENTS, msgpack.encode(attachments or {}))
        self._blocks.write(Kind.SUMMARY, msgpack.encode(summary))
        self._stream.flush()

    def _write_pending(self) -> None:
        head = _ARRAY_HEAD.pack(_ARRAY_32, self._pending_count)
        self._blocks.write(Kind.RECORDS, head + self._pending)
        self._pending.clear()
        self._pending_count = 0


def encode_trace(trace: Trace) -> bytes:
    stream = io.BytesIO()
    writer = TraceWriter(stream, trace.header)
    writer.append(trace.records)
    writer.finish(trace.summary, trace.attachments)
    return stream.getvalue()


def with_summary(data: bytes, summary: Summary) -> bytes:
    """The file of a trace that this release wrote, with another summary. It decodes no record."""
    blocks = BlockWriter(stream := io.BytesIO())
    for block in split_blocks(data)[:-1]:
        blocks.copy(block)
    blocks.write(Kind.SUMMARY, msgpack.encode(summary))
    return stream.getvalue()


def read_trace(path: Path) -> Trace:
    return parse_trace(read_trace_bytes(path), name=str(path))


def read_trace_bytes(path: Path) -> bytes:
    """Reads a trace file without checking it. Of a file that is too large, it reads just enough for
    the parser to refuse it. A standalone trace file also holds a large build of the controller,
    which is then stored on this machine.
    """
    note_input(path)
    try:
        with path.open("rb") as stream:
            start = stream.read(len(standalone.MAGIC))
            if start != standalone.MAGIC:
                return start + stream.read(MAX_FILE_BYTES + 1 - len(start))
            data = stream.read(min(int.from_bytes(stream.read(8)), MAX_FILE_BYTES + 1))
            bundles = parse_cover(data, str(path)).header.target.bundles
            standalone.keep_enclosed_bundles(stream, bundles)
            return data
    except OSError as error:
        text = f"{path}: cannot read this trace: {error.strerror} (check the path)"
        raise BadInputError(text) from error


def is_trace_file(path: Path) -> bool:
    """Whether the file begins as a trace does, whatever its name. It may still be damaged."""
    if not path.is_file():
        return False
    with path.open("rb") as stream:
        start = stream.read(max(len(MAGIC), len(standalone.MAGIC)))
    return start.startswith((MAGIC, standalone.MAGIC))


def parse_trace(data: bytes, name: str = "") -> Trace:
    """Decodes and checks a whole trace. `name` says in any error where the bytes came from."""
    with _reported_as(name):
        blocks = split_blocks(data)
        cover = _cover_of(blocks)
        checker = RecordChecker(cover.header)
        for block in blocks[2:-2]:
            content = block.unpack()
            checker.expect(_declared_length(content))
            checker.take(_decode(content, list[Record]))
        records, speed = checker.finish(), _old_speed(blocks)
        records = records if speed == 1 else stretched(records, speed)
        return Trace(cover.header, records, cover.summary, cover.attachments)


def records_in(data: bytes) -> Iterator[Record]:
    """Yields a trace's records unchecked, and keeps only one block of them in memory."""
    with _reported_as(""):
        count = 0
        for block in split_blocks(data)[2:-2]:
            content = block.unpack()
            if (count := count + _declared_length(content)) > MAX_RECORDS:
                raise corrupt(f"it has more than {MAX_RECORDS:,} records")
            yield from _decode(content, list[Record])


def skim_trace(data: bytes) -> Trace:
    """Opens a trace quickly, and decodes each block of records only when it is first read. The
    records are not checked, so use it only for bytes that `parse_trace` has accepted before.
    """
    with _reported_as(""):
        blocks = split_blocks(data)
        cover = _cover_of(blocks)
    if _old_speed(blocks) != 1:
        return parse_trace(data)
    return Trace(cover.header, _PackedRecords(blocks[2:-2]), cover.summary, cover.attachments)


class _PackedRecords(Sequence[Record]):
    def __init__(self, blocks: list[Block]) -> None:
        lengths = (_declared_length(block.start(_ARRAY_HEAD.size)) for block in blocks)
        self._starts = list(accumulate(lengths, initial=0))
        self._positions = range(self._starts[-1])
        self._blocks = blocks
        self._decoded: dict[int, list[Record]] = {}

    def __len__(self) -> int:
        return self._starts[-1]

    @overload
    def __getitem__(self, position: int) -> Record: ...
    @overload
    def __getitem__(self, position: slice) -> list[Record]: ...
    def __getitem__(self, position: int | slice) -> Record | list[Record]:
        within = self._positions[position]
        if isinstance(within, range):
            return [self[each] for each in within]
        index = bisect_right(self._starts, within) - 1
        return (self._decoded.get(index) or self._block(index))[within - self._starts[index]]

    def __iter__(self) -> Iterator[Record]:
        return chain.from_iterable(map(self._block, range(len(self._blocks))))

    def _block(self, index: int) -> list[Record]:
        if index not in self._decoded:
            self._decoded[index] = _decode(self._blocks[index].unpack(), list[Record])
        return self._decoded[index]


def parse_cover(data: bytes, name: str = "") -> Cover:
    """Decodes a trace's header, summary and attachments. It verifies all checksums, but decodes no
    record.
    """
    with _reported_as(name):
        return _cover_of(split_blocks(data))


@contextmanager
def _reported_as(name: str) -> Iterator[None]:
    prefix = f"{name}: " if name else ""
    try:
        yield
    except DamageError as damage:
        raise BadInputError(f"{prefix}{damage}") from damage
    except FlawError as flaw:
        raise BadInputError(f"{prefix}the trace is not sound: {flaw}") from flaw


def _cover_of(blocks: list[Block]) -> Cover:
    if not re.fullmatch(rb"HFR*AS", b"".join(block.kind.value for block in blocks)):
        raise corrupt("its blocks are out of order")
    header = _decode(blocks[0].unpack(), Header)
    files = _decode(blocks[1].unpack(), tuple[TargetFile, ...])
    header = structs.replace(header, target=_with_files(header.target, files))
    old = _decode(blocks[0].unpack(), _OldHeader).target
    summed_up = blocks[-1].unpack()
    summary = with_outcome(_decode(summed_up, Summary), _decode(summed_up, OldFlags))
    if (speed := old.speed) != 1:
        summary = structs.replace(stretched(summary, speed), speed=speed)
    check_cover(header, summary)
    header = structs.replace(header, target=with_one_judge(header.target, old.own_handling))
    if old.own_handling:
        check_cover(header, summary)
    summary = with_crash_read_anew(summary)
    attached = blocks[-2].unpack()
    if _declared_length(attached) > MAX_ATTACHMENTS:
        raise corrupt(f"it has more than {MAX_ATTACHMENTS} attachments")
    return Cover(header, summary, _decode(attached, dict[str, bytes]))


def _without_files(target: Target) -> Target:
    return structs.replace(target, files=(), judge=target.judge and _without_files(target.judge))


def _all_files(target: Target) -> list[TargetFile]:
    """Lists the files of a target and of its judge, which would not fit in the header.

    The path of a judge's file begins with a slash. A version that knows nothing of judges, and
    would misjudge the trace, therefore refuses it.
    """
    return [
        structs.replace(file, path="/" * depth + file.path)
        for depth, each in enumerate(target.with_its_judges)
        for file in each.files
    ]


def _with_files(target: Target, files: tuple[TargetFile, ...]) -> Target:
    if not target.judge or len(target.with_its_judges) > 1 + MAX_NESTED_JUDGES:  # which is refused
        return structs.replace(target, files=files)
    own = tuple(file for file in files if not file.path.startswith("/"))
    judges = (structs.replace(it, path=it.path[1:]) for it in files if it.path.startswith("/"))
    judge = _with_files(target.judge, (*target.judge.files, *judges))
    return structs.replace(target, files=own, judge=judge)


def _old_speed(blocks: list[Block]) -> float:
    return _decode(blocks[0].unpack(), _OldHeader).target.speed


def _declared_length(content: bytes) -> int:
    """The number of items in the MessagePack array or map that begins here, read from its head."""
    if b"\x80" <= content[:1] <= b"\x9f":  # the short forms
        return content[0] & 0x0F
    length_bytes = {b"\xdc": 2, b"\xde": 2, b"\xdd": 4, b"\xdf": 4}.get(content[:1], 0)
    return int.from_bytes(content[1 : 1 + length_bytes])


def _decode(content: bytes, shape: type[Part]) -> Part:
    try:
        return msgpack.decode(content, type=shape)
    except (DecodeError, UnicodeError, RecursionError) as error:
        raise corrupt(f"a block holds the wrong things: {error}") from error
