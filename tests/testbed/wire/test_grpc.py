"""One gRPC message is one event, under its method's name, and HTTP/2's own frames are none."""

import shutil
from itertools import pairwise
from pathlib import Path

import pytest
from google.protobuf import text_format
from google.protobuf.descriptor_pb2 import FileDescriptorSet
from hpack import Encoder
from hyperframe.frame import DataFrame, Frame, HeadersFrame, WindowUpdateFrame
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.replay.stage import BACKUP, MASTER, Send, answers, link_down, plan_of, recording
from tests.testbed.processes.test_several_processes import ETCD, target_of
from tests.testbed.toys import SETTLE, all_of, run
from winnow.report.listing import content_of
from winnow.testbed.wire.framing.descriptors import describer_for
from winnow.testbed.wire.framing.http2 import PREFACE, Describe, http2_splitters
from winnow.testbed.wire.framing.pieces import Piece, Splitter
from winnow.trace.errors import BadInputError
from winnow.trace.events import Caught, Message
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.selecting import selects_message

PUT = "/etcdserverpb.KV/Put"
DESCRIPTORS = text_format.Parse(
    """file {
        name: "kv.proto" package: "etcdserverpb" syntax: "proto3"
        message_type { name: "PutRequest" field { name: "key" number: 1 type: TYPE_BYTES } }
        message_type { name: "PutResponse" }
        service {
            name: "KV"
            method {
                name: "Put"
                input_type: ".etcdserverpb.PutRequest" output_type: ".etcdserverpb.PutResponse"
            }
        }
    }""",
    FileDescriptorSet(),
).SerializeToString()
# Its first value takes many frames and several windows, and is too long to be decoded.
WRITER = """
[[process]]
name = "writer"
command = ["sh", "-ec", '''until [ -e {state_dir}/go ]; do sleep 0.1; done
                           head -c 300000 /dev/zero | etcdctl --endpoints {store_address} put long
                           etcdctl --endpoints {store_address} put late 1
                           echo written; exec sleep 3600''']
state = [{ name = "done", pattern = "written" }]
"""


def open_call(describe: Describe | None = None) -> tuple[Splitter, Splitter]:
    requests, replies = http2_splitters(describe)
    block = Encoder().encode([(":path", PUT), ("content-type", "application/grpc+proto")])
    pieces, _ = requests(PREFACE + HeadersFrame(1, block, flags=["END_HEADERS"]).serialize())
    assert [each.label for each in pieces] == ["PREFACE", "HEADERS"]
    return requests, replies


def prefixed(message: bytes, is_compressed: bool = False) -> bytes:
    return bytes([is_compressed]) + len(message).to_bytes(4) + message


def pieces_of(split: Splitter, *frames: Frame) -> list[Piece]:
    pieces, rest = split(b"".join(each.serialize() for each in frames))
    assert not rest
    return pieces


def parsed(piece: Piece) -> DataFrame:
    frame, _ = Frame.parse_frame_header(memoryview(piece.data[:9]))
    frame.parse_body(memoryview(piece.data[9:]))
    assert isinstance(frame, DataFrame)
    return frame


@given(st.lists(st.binary(max_size=9), min_size=1, max_size=5), st.lists(st.integers(0, 70)))
def test_each_message_is_one_event_however_its_frames_fall(
    messages: list[bytes], cuts: list[int]
) -> None:
    stream = b"".join(map(prefixed, messages))
    ends = sorted({0, len(stream), *(cut % len(stream) for cut in cuts)})
    frames = [DataFrame(1, stream[start:end]) for start, end in pairwise(ends)]
    frames[-1] = DataFrame(1, frames[-1].data, flags=["END_STREAM", "PADDED"], pad_length=3)
    pieces = pieces_of(open_call()[0], *frames)
    assert [each.label for each in pieces if each.label != "DATA"] == [f"DATA {PUT}"] * len(
        messages
    )
    assert b"".join(parsed(each).data for each in pieces) == stream
    assert [each for each in pieces if "END_STREAM" in parsed(each).flags] == pieces[-1:]
    # Flow control counts all but the frames' heads.
    counted = sum(len(each.data) - 9 for each in pieces)
    assert counted == sum(len(each.serialize()) - 9 for each in frames)


def test_a_call_that_fails_is_an_event_and_the_end_of_one_that_succeeds_is_none() -> None:
    for status, label in (("14", f"ERROR {PUT}"), ("0", "HEADERS")):
        block = Encoder().encode([(":status", "200"), ("grpc-status", status)])
        frames = (
            WindowUpdateFrame(1, 9),
            HeadersFrame(1, block, flags=["END_HEADERS", "END_STREAM"]),
        )
        assert [it.label for it in pieces_of(open_call()[1], *frames)] == ["WINDOW_UPDATE", label]


def test_a_message_is_decoded_unless_it_is_compressed_or_does_not_fit(tmp_path: Path) -> None:
    (path := tmp_path / "kv.pb").write_bytes(DESCRIPTORS)
    whole = prefixed(b"\n\3abc")
    sent = whole[:7], whole[7:], prefixed(b"\n\3abc", is_compressed=True), prefixed(b"\n\7abc")
    pieces = pieces_of(open_call(describer_for(path))[0], *(DataFrame(1, each) for each in sent))
    assert [each.label for each in pieces[1:]] == [
        f'DATA {PUT} {{key: "abc"}}',
        *[f"DATA {PUT}"] * 2,
    ]
    assert describer_for(path)("/other.Service/Call", False, b"") == ""


def test_a_source_file_in_the_place_of_descriptors_is_refused(tmp_path: Path) -> None:
    (path := tmp_path / "kv.proto").write_text('syntax = "proto3";\n')
    with pytest.raises(BadInputError, match="--descriptor_set_out"):
        describer_for(path)


def test_a_frame_of_the_transport_is_selected_only_by_its_name() -> None:
    def selects(selector: Selector) -> bool:
        return selects_message(selector, MASTER, BACKUP, PUT.encode(), label="HEADERS")

    assert selects(Selector(contains="HEADERS"))
    assert not (selects(Selector(sender=0)) or selects(Selector(contains=PUT)))


@pytest.mark.parametrize(("label", "orderings"), [(f'DATA {PUT} {{key: "a"}}', 1), ("HEADERS", 0)])
def test_a_replay_waits_for_a_method_and_never_for_the_transport(
    label: str, orderings: int
) -> None:
    call = answers(Send(0.002, MASTER, BACKUP, b"\0\1"))
    trace = recording([link_down(1), link_down(2, wait_s=0.004)], call)
    records = [replace(it, label=label) if type(it) is Message else it for it in trace.records]
    awaited = [it.edge.first for it in plan_of(replace(trace, records=records)).edges]
    assert [each.contains for each in awaited if each] == [f"DATA {PUT}"] * orderings


@pytest.mark.skipif(not shutil.which("etcdctl"), reason="etcd-client is not installed")
def test_a_real_call_is_decoded_and_can_be_held_by_a_field(tmp_path: Path) -> None:
    (tmp_path / "kv.pb").write_bytes(DESCRIPTORS)
    table = ETCD.replace('"http2"', '{ framing = "http2", descriptors = "{here}/kv.pb" }')
    late = {"contains": 'key: "late"'}
    trace = run(
        tmp_path,
        target_of(tmp_path, table, WRITER),
        {"do": "hold", **late},
        {"do": "run", "replica": 0, "command": ["touch", "{state_dir}/go"]},
        {"do": "release", **late, "after": late, "within": 60},
        SETTLE | {"after": {"state": "done"}, "within": 60},
    )
    assert trace.summary.violation is None and not trace.summary.warnings
    puts = [it for it in all_of(trace, Message) if it.label.startswith(f"DATA {PUT}")]
    puts = [each for each in puts if each.route and not each.route.is_reply]
    assert [each.label for each in puts] == [f"DATA {PUT}", f'DATA {PUT} {{key: "late"}}']
    assert content_of(puts[1]) == puts[1].label
    assert [trace.records[each.message] for each in all_of(trace, Caught)] == puts[1:]
