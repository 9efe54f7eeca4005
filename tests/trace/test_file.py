import io
import random
import struct
import tracemalloc
import zlib
from pathlib import Path
from typing import Any

import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import Raw, msgpack
from msgspec.structs import replace

from winnow.trace import blocks, file
from winnow.trace.blocks import BlockWriter, Kind, TraceTooLargeError, split_blocks
from winnow.trace.errors import BadInputError
from winnow.trace.events import (
    Caught,
    Connection,
    Fate,
    Header,
    Input,
    Message,
    Outcome,
    Record,
    Settle,
    StateChange,
    Summary,
    Trace,
)
from winnow.trace.file import TraceWriter, encode_trace, parse_cover, parse_trace, read_trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target import Bundle, Check, Peers, Switches, Target, TargetFile
from winnow.trace.topologies.generators import generate
from winnow.trace.violation import Hop, Violation, Witness

TARGET = Target("example", ("run",), replicas=2, files=(TargetFile("lib/a.py", b"pass", True),))
WITNESS = Witness("dead-link", "link 1-2", "h1 is cut off", ("h1", "h3"), (Hop(1, 3),))
TRACE = Trace(
    Header("abc", "fuzz", 1.5, TARGET, generate("ring:3"), seed=7),
    [
        Connection(1, switch=1, replica=0, is_open=True),
        Settle(2, SETTLE, began_us=0, master=0),
        Input(3, 0, Line("hold", selector=Selector(type="FLOW_MOD"), id="x"), 0, changed=True),
        Message(4, ~0, 1, b"\x04\x0e\x00\x08abcd", cause=2, fate=Fate.HELD),
        Caught(4, input_number=0, message=3),
        Outcome(5, message=3, fate=Fate.LOST),
        StateChange(6, 1, "leader", (("leader", "1"),), cause=3),
    ],
    Summary(3, 1, 2.0, 0.5, 0.01, Violation("blackhole", (WITNESS,), after_input=0)),
    {"certificate": b"\x00\x01"},
)
DATA = encode_trace(TRACE)
PARTS = [(block.kind, block.unpack()) for block in split_blocks(DATA)]


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(file, "_RECORDS_BLOCK_BYTES", 2**18)


def many_records(count: int) -> list[Record]:
    chance = random.Random(1)
    return [Message(index, 1, ~0, chance.randbytes(64), -1, Fate(0)) for index in range(count)]


def with_good_checksums(parts: list[tuple[Kind, bytes]]) -> bytes:
    stream = io.BytesIO()
    writer = BlockWriter(stream)
    for kind, content in parts:
        writer.write(kind, content)
    return stream.getvalue()


def forged(packed_parts: list[tuple[Kind, bytes, int]]) -> bytes:
    """Written from docs/trace-format.md, with no regard for the limits."""
    data = b"\x89WINNOW\n\x00\x01"
    checksum = zlib.crc32(data)
    for kind, packed, size_bytes in packed_parts:
        block = struct.pack(">cII", kind.value, len(packed), size_bytes) + packed
        checksum = zlib.crc32(block, checksum)
        data += block + checksum.to_bytes(4)
    return data


def packed_parts() -> list[tuple[Kind, bytes, int]]:
    return [(kind, zstandard.compress(content), len(content)) for kind, content in PARTS]


def test_a_trace_comes_back_as_it_was_written() -> None:
    assert parse_trace(DATA) == TRACE


def test_a_trace_written_from_the_documented_layout_is_read() -> None:
    assert parse_trace(forged(packed_parts())) == TRACE


def test_the_cover_has_all_but_the_records() -> None:
    cover = parse_cover(DATA)
    assert (cover.header, cover.summary) == (TRACE.header, TRACE.summary)
    assert cover.attachments == TRACE.attachments


def test_records_reach_the_stream_before_the_run_ends() -> None:
    stream = io.BytesIO()
    writer = TraceWriter(stream, TRACE.header)
    records = many_records(20_000)
    for start in range(0, len(records), 777):
        writer.append(records[start : start + 777])
    written_bytes = stream.tell()
    writer.finish(TRACE.summary, {})
    assert written_bytes > 0.8 * stream.tell()
    assert parse_trace(stream.getvalue()).records == records


def test_a_trace_cut_at_any_byte_is_refused() -> None:
    for size_bytes in range(len(DATA)):
        for parse in (parse_trace, parse_cover):
            with pytest.raises(BadInputError, match="cut short"):
                parse(DATA[:size_bytes])


def test_any_flipped_bit_is_noticed_even_by_the_cover() -> None:
    for bit in range(8 * len(DATA)):
        damaged = bytearray(DATA)
        damaged[bit // 8] ^= 1 << bit % 8
        with pytest.raises(BadInputError):
            parse_cover(bytes(damaged))


@pytest.mark.parametrize("order", [(0, 1, 3, 4), (0, 1, 3, 2, 4), (0, 1, 2, 2, 3, 4)])
def test_a_lost_moved_or_repeated_block_of_records_is_noticed(order: tuple[int, ...]) -> None:
    data = encode_trace(replace(TRACE, records=many_records(20_000)))
    position, pieces = 10, []
    for block in split_blocks(data):
        pieces.append(data[position : position + 13 + len(block.packed)])
        position += len(pieces[-1])
    assert data[:10] + b"".join(pieces) == data
    with pytest.raises(BadInputError, match="checksum"):
        parse_cover(data[:10] + b"".join([pieces[index] for index in order] + pieces[5:]))


@pytest.mark.parametrize(
    ("data", "complaint"),
    [
        (b'{"do": "settle"}', "not a trace"),
        (DATA + b"\0", "something follows its end"),
        (DATA[:9] + b"\x02" + DATA[10:], "has format 2"),
    ],
    ids=["scenario", "longer", "newer"],
)
def test_an_error_names_the_file_and_the_trouble(
    tmp_path: Path, data: bytes, complaint: str
) -> None:
    (tmp_path / "run.trace").write_bytes(data)
    with pytest.raises(BadInputError, match=f"run.trace: .*{complaint}"):
        read_trace(tmp_path / "run.trace")


@pytest.mark.parametrize("declared_bytes", [100, 2**27])
def test_a_decompression_bomb_is_never_unpacked(declared_bytes: int) -> None:
    parts = packed_parts()
    parts[2] = (Kind.RECORDS, zstandard.compress(bytes(2**27)), declared_bytes)
    data = forged(parts)
    tracemalloc.start()
    with pytest.raises(BadInputError, match="corrupt"):
        parse_trace(data)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 2**22


def test_many_blocks_cannot_add_up_to_a_bomb() -> None:
    parts = packed_parts()
    parts[2:3] = [(Kind.RECORDS, zstandard.compress(bytes(2**25)), 2**25)] * 40
    with pytest.raises(BadInputError, match="more than the limit"):
        parse_cover(forged(parts))


def test_too_many_records_are_refused_before_they_are_decoded() -> None:
    content = b"\xdd" + (6_000_000).to_bytes(4) + msgpack.encode(Caught(0, 0, 0)) * 6_000_000
    with pytest.raises(BadInputError, match="more than the limit"):
        parse_trace(with_good_checksums([*PARTS[:2], (Kind.RECORDS, content), *PARTS[3:]]))


def test_the_writer_refuses_what_could_not_be_read(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(blocks, "MAX_FILE_BYTES", 100_000)
    with pytest.raises(TraceTooLargeError):
        encode_trace(replace(TRACE, records=many_records(20_000)))


@pytest.mark.parametrize(
    "path", ["../x", "/etc/x", "a/../../x", "", ".", "a//b", "a\0", "lib/a.py/x", "x" * 300]
)
def test_a_target_file_cannot_lead_out_of_its_folder(path: str) -> None:
    target = replace(TARGET, files=(*TARGET.files, TargetFile(path, b"")))
    with pytest.raises(BadInputError, match="not sound"):
        parse_cover(encode_trace(replace(TRACE, header=replace(TRACE.header, target=target))))


@pytest.mark.parametrize(
    "changes",
    [
        {"replicas": 10**6},
        {"check": Check(grace_s=float("nan"))},
        {"switches": Switches(tables=300)},
        {"fuzz_commands": ((),)},
        {"bundle": Bundle("../elsewhere", 1, 1)},
        {"peers": Peers("length", width=10**9)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_a_traces_target_keeps_the_limits_of_a_target_file(changes: dict[str, Any]) -> None:
    header = replace(TRACE.header, target=replace(TARGET, **changes))
    with pytest.raises(BadInputError):
        parse_cover(encode_trace(replace(TRACE, header=header)))


@pytest.mark.parametrize(
    "record",
    [
        Message(9, 1, ~0, b"", cause=7, fate=Fate.DELIVERED),
        Message(9, 99, ~0, b"", cause=-1, fate=Fate.DELIVERED),
        Outcome(9, message=99, fate=Fate.LOST),
        Caught(9, input_number=0, message=0),
        StateChange(9, 5, "leader", (), cause=-1),
        Connection(9, switch=1, replica=-1, is_open=True),
        Input(9, 1, Line("link-down"), None, changed=True),
        Input(9, -1, Line("link-down", a=1, b=2), None, changed=True),
    ],
    ids=repr,
)
def test_a_record_that_leads_nowhere_is_refused(record: Record) -> None:
    with pytest.raises(BadInputError, match="record 7 refers"):
        parse_trace(encode_trace(replace(TRACE, records=[*TRACE.records, record])))


@settings(max_examples=1500, deadline=None)
@given(st.data())
def test_hostile_content_under_good_checksums_gives_a_trace_or_bad_input(
    data: st.DataObject,
) -> None:
    parts = list(PARTS)
    index = data.draw(st.integers(0, len(parts) - 1))
    kind, content = parts[index]
    start = data.draw(st.integers(0, len(content)))
    patch = data.draw(st.binary(max_size=4))
    end = start + data.draw(st.sampled_from([len(patch), 0, 1]))
    parts[index] = (kind, content[:start] + patch + content[end:])
    try:
        trace = parse_trace(with_good_checksums(parts))
    except BadInputError:
        return
    assert parse_trace(encode_trace(trace)) == trace


@settings(deadline=None)
@given(st.lists(st.tuples(st.sampled_from(Kind), st.binary(max_size=40), st.integers(0, 50))))
def test_random_blocks_are_bad_input(parts: list[tuple[Kind, bytes, int]]) -> None:
    with pytest.raises(BadInputError):
        parse_trace(forged(parts))


def test_a_skimmed_trace_has_the_same_records_across_its_blocks(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(file, "_RECORDS_BLOCK_BYTES", 10)
    data = encode_trace(TRACE)
    assert sum(block.kind is Kind.RECORDS for block in split_blocks(data)) > 2
    skimmed = file.skim_trace(data)
    assert replace(skimmed, records=list(skimmed.records)) == TRACE
    assert (skimmed.records[-1], skimmed.records[1:6]) == (TRACE.records[-1], TRACE.records[1:6])


def test_a_settle_cannot_hide_a_command() -> None:
    """A farm looks for a forged command among the inputs, but a settle is exported too."""
    hidden = Settle(7, Line("run", replica=0, command=("touch", "owned")), 6, master=0)
    with pytest.raises(BadInputError, match="record 7"):
        parse_trace(encode_trace(replace(TRACE, records=[*TRACE.records, hidden])))


def with_target(target: Target) -> Trace:
    return replace(TRACE, header=replace(TRACE.header, target=target))


def test_the_files_of_earlier_builds_need_not_fit_in_the_header() -> None:
    large = (TargetFile("controller", bytes(9 * 2**20)), TargetFile("lib/a.py", b"old"))
    earlier = replace(TARGET, files=(), judge=replace(TARGET, files=large))
    trace = with_target(replace(TARGET, judge=earlier))
    assert parse_trace(encode_trace(trace)) == trace


@pytest.mark.parametrize("depth", [17, 700, 100_000])
def test_earlier_builds_cannot_be_nested_without_end(depth: int) -> None:
    opening = msgpack.encode({"name": "x", "command": ["run"], "replicas": 2, "recorded": None})
    header = msgpack.decode(PARTS[0][1]) | {"target": Raw(opening[:-1] * depth + opening)}
    stream = io.BytesIO()
    writer = BlockWriter(stream)
    for kind, content in [(Kind.HEADER, msgpack.encode(header)), *PARTS[1:]]:
        writer.write(kind, content)
    with pytest.raises(BadInputError):
        parse_trace(stream.getvalue())


def test_a_target_and_its_judge_fit_in_one_trace_though_each_has_many_bytes() -> None:
    large = replace(TARGET, files=(TargetFile("data", bytes(35 << 20)),))
    header = Header("id", "replay", 0, replace(large, judge=large), generate("ring:4"))
    TraceWriter(stream := io.BytesIO(), header).finish(Summary(0, 0, 0, 0, 0))
    judge = parse_cover(stream.getvalue()).header.target.judge
    assert judge and judge.files == large.files
