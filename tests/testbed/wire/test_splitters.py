from itertools import pairwise

import pytest
from hpack import Encoder
from hyperframe.frame import ContinuationFrame, DataFrame, HeadersFrame, PingFrame
from hypothesis import given
from hypothesis import strategies as st

from winnow.testbed.wire.framing.http2 import PREFACE
from winnow.testbed.wire.framing.pieces import LINE_END, FramingError, Piece, Splitter, path_label
from winnow.testbed.wire.framing.splitters import FRAMINGS
from winnow.trace.targets.processes import ChannelSpec

Talk = tuple[ChannelSpec, list[Piece], list[Piece]]  # what the caller sends, and the replies


def both_ways(spec: ChannelSpec, *messages: bytes) -> Talk:
    pieces = [Piece(message) for message in messages]
    return spec, pieces, pieces


def grpc() -> Talk:
    encoder = Encoder()
    first, again = (encoder.encode([(":path", "/kv.KV/Txn")]) for _ in range(2))
    assert b"Txn" not in again
    sent = [
        (HeadersFrame(1, first[:3]), "HEADERS"),
        (ContinuationFrame(1, first[3:], flags=["END_HEADERS"]), "CONTINUATION /kv.KV/Txn"),
        (HeadersFrame(3, again, flags=["END_HEADERS"]), "HEADERS /kv.KV/Txn"),
        (PingFrame(), "PING"),
    ]
    requests = [Piece(PREFACE, "PREFACE"), *(Piece(f.serialize(), label) for f, label in sent)]
    return (
        ChannelSpec("http2"),
        requests,
        [Piece(DataFrame(3, b"ok").serialize(), "DATA /kv.KV/Txn")],
    )


HTTP1: Talk = (
    ChannelSpec("http1"),
    [
        Piece(b"POST /put?a=1 HTTP/1.1\r\nHost: x\r\nContent-Length: 3\r\n\r\nabc", "POST /put"),
        Piece(b"HEAD /size HTTP/1.1\r\nHost: x\r\n\r\n", "HEAD /size"),
        Piece(b"GET /watch HTTP/1.1\r\nHost: x\r\n\r\n", "GET /watch"),
    ],
    [
        Piece(b"HTTP/1.1 100 Continue\r\n\r\n", "100 /put"),
        Piece(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok", "200 /put"),
        Piece(b"HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n", "200 /size"),
        Piece(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "200 /watch"),
        Piece(b"3\r\none\r\n", "chunk /watch"),
        Piece(b"5\r\nt\r\nwo\r\n", "chunk /watch"),
        Piece(b"0\r\n\r\n", "end /watch"),
    ],
)
TALKS = [
    both_ways(ChannelSpec("lines"), b"one\n", b"\n", b"two\n"),
    both_ways(ChannelSpec("u32"), b"\0\0\0\2ab", b"\0\0\0\0", b"\0\0\0\1c"),
    both_ways(ChannelSpec("length", 1, 2, "little"), b"T\2\0ab", b"U\0\0"),
    both_ways(ChannelSpec("length", 2, 2, uncounted=0), b"\4\0\0\6ab", b"\4\1\0\4"),
    both_ways(ChannelSpec("json"), b'{"a": "}\\"{"}', b"[1, [2]]", '{"é": null}'.encode()),
    HTTP1,
    grpc(),
]


def split_in_reads(split: Splitter, stream: bytes, cuts: list[int]) -> list[Piece]:
    pieces: list[Piece] = []
    rest = b""
    for start, end in pairwise(sorted({0, len(stream), *(cut % len(stream) for cut in cuts)})):
        whole, rest = split(rest + stream[start:end])
        for piece in whole:
            if piece.label == LINE_END:  # the relay adds it to the message before
                piece = Piece(pieces[-1].data + piece.data, pieces.pop().label)
            pieces.append(piece)
    assert not rest
    return pieces


@pytest.mark.parametrize("talk", TALKS, ids=lambda talk: talk[0].framing)
@given(cuts=st.lists(st.integers(0, 500), max_size=60) | st.just(list(range(500))))
def test_the_messages_are_the_same_however_the_reads_fall(talk: Talk, cuts: list[int]) -> None:
    spec, *directions = talk
    for split, pieces in zip(FRAMINGS[spec.framing](spec), directions, strict=True):
        assert split_in_reads(split, b"".join(each.data for each in pieces), cuts) == pieces


@pytest.mark.parametrize("spec", [talk[0] for talk in TALKS], ids=lambda spec: spec.framing)
@given(stream=st.binary(min_size=1), is_reply=st.booleans())
def test_no_byte_is_ever_lost_or_changed(spec: ChannelSpec, stream: bytes, is_reply: bool) -> None:
    try:
        pieces, rest = FRAMINGS[spec.framing](spec)[is_reply](stream)
    except FramingError:
        return
    assert b"".join(each.data for each in pieces) + rest == stream


def test_a_label_is_the_same_in_every_run() -> None:
    assert path_label(b"/raft/stream/msgapp/dc3ed102ae3f3fb2") == "/raft/stream/msgapp/*"
    assert path_label(b"/v3/lease/7/keys?at=19") == "/v3/lease/*/keys"
    assert path_label(b"/p4.v1.P4Runtime/Write") == "/p4.v1.P4Runtime/Write"


def test_a_chunk_does_not_wait_for_the_newline_that_comes_with_the_next() -> None:
    _, split = FRAMINGS["http1"](ChannelSpec("http1"))
    split(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
    assert split(b"3\r\none") == ([Piece(b"3\r\none", "chunk ")], b"")
    assert split(b"\r\n3\r\ntwo") == ([Piece(b"\r\n", LINE_END), Piece(b"3\r\ntwo", "chunk ")], b"")


@pytest.mark.parametrize(
    ("spec", "data"), [(ChannelSpec("u32"), b"ruok"), (ChannelSpec("json"), b'{"a": nope}{}')]
)
def test_bytes_that_can_never_make_a_message_are_not_waited_for(
    spec: ChannelSpec, data: bytes
) -> None:
    with pytest.raises(FramingError):
        FRAMINGS[spec.framing](spec)[0](data)


def test_every_start_of_a_json_message_is_waited_for() -> None:
    message = rb'{"a": [-1.5e-30, true, null, -Infinity, "\ud83d\ude00 \" \\"], "b" : {} }'
    split, _ = FRAMINGS["json"](ChannelSpec("json"))
    for size in range(len(message)):
        assert split(message[:size]) == ([], message[:size])
