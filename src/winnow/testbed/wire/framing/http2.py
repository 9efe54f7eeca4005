"""Cuts HTTP/2 into frames, and the gRPC calls that run on it into messages.

HTTP/2 compresses each header against all the earlier ones, so the bytes of a single frame do not
show which call it belongs to. This module follows the whole connection, and labels each frame:

    "DATA /etcdserverpb.KV/Txn"     one gRPC message, or the last part of one
    "ERROR /etcdserverpb.KV/Txn"    the call has ended with a status other than OK
    "HEADERS", "DATA", "PING"       a label of one word is of the transport, and of no call

The earlier parts of a long message are passed on at once, since its sender may be waiting for the
receiver to widen its window. The receiver can do nothing with them until the last part has come.
A frame that ends several messages is cut into one frame for each. The frames of a call that is not
gRPC are all labelled with its path.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from hpack import Decoder, HPACKError
from hyperframe.exceptions import HyperframeError
from hyperframe.frame import (
    ContinuationFrame,
    DataFrame,
    Frame,
    HeadersFrame,
    PushPromiseFrame,
    RstStreamFrame,
)

from winnow.testbed.wire.framing.pieces import FramingError, Piece, Split, Splitter, path_label

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_HEAD_BYTES = 9
_NAMES = (
    *("DATA", "HEADERS", "PRIORITY", "RST_STREAM", "SETTINGS", "PUSH_PROMISE", "PING", "GOAWAY"),
    *("WINDOW_UPDATE", "CONTINUATION"),
)
# Client and server enforce their own limits on headers. Ours must only be no lower than theirs.
_MAX_HEADER_BYTES = 16 << 20
_PREFIX_BYTES = 5  # of a gRPC message: whether it is compressed, and then its length
_MOST_DECODED_BYTES = 1 << 16

# Given a method's path, whether this is a reply, and a message, it returns the fields as text.
Describe = Callable[[str, bool, bytes], str]


def http2_splitters(describe: Describe | None = None) -> tuple[Splitter, Splitter]:
    calls: dict[int, _OpenCall] = {}  # those that are open, by the id of their stream
    return _FrameReader(calls, False, describe).split, _FrameReader(calls, True, describe).split


class _GrpcReader:
    """Finds the ends of the gRPC messages in one direction of one call."""

    def __init__(self) -> None:
        self._kept = b""  # the start of the unfinished message, with its prefix
        self._seen_bytes = 0

    def ends_in(self, data: bytes) -> Iterator[tuple[int, bytes | None]]:
        """Yields where each message ends, and that message unless it is compressed or huge."""
        at = 0
        while at < len(data):
            part = data[at : at + self._lacking_bytes]
            at, self._seen_bytes = at + len(part), self._seen_bytes + len(part)
            self._kept += part[: _MOST_DECODED_BYTES - len(self._kept)]
            if not self._lacking_bytes:
                is_readable = len(self._kept) == self._seen_bytes and not self._kept[0]
                yield at, self._kept[_PREFIX_BYTES:] if is_readable else None
                self._kept, self._seen_bytes = b"", 0

    @property
    def _lacking_bytes(self) -> int:
        has_prefix = self._seen_bytes >= _PREFIX_BYTES
        length = int.from_bytes(self._kept[1:_PREFIX_BYTES]) if has_prefix else 0
        return _PREFIX_BYTES + length - self._seen_bytes


@dataclass
class _OpenCall:
    path: str
    is_grpc: bool
    requests: _GrpcReader = field(default_factory=_GrpcReader)
    replies: _GrpcReader = field(default_factory=_GrpcReader)


class _FrameReader:
    """Cuts one direction of an HTTP/2 connection into frames.

    The two directions share `calls`, so that a reply is labelled with the path of its request.
    """

    def __init__(
        self, calls: dict[int, _OpenCall], is_reply: bool, describe: Describe | None
    ) -> None:
        self._calls = calls
        self._is_reply = is_reply
        self._describe = describe
        self._awaits_preface = not is_reply
        self._headers = b""
        self._decoder = Decoder(_MAX_HEADER_BYTES)
        self._decoder.max_allowed_table_size = _MAX_HEADER_BYTES

    def split(self, stream: bytes) -> Split:
        pieces = []
        start = 0
        if self._awaits_preface:
            if not PREFACE.startswith(stream[: len(PREFACE)]):
                raise FramingError(f"HTTP/2 does not begin with {stream[:16]!r}")
            if len(stream) < len(PREFACE):
                return [], stream
            pieces, start = [Piece(PREFACE, "PREFACE")], len(PREFACE)
            self._awaits_preface = False
        try:
            while len(stream) - start >= _HEAD_BYTES:
                body_at = start + _HEAD_BYTES
                frame, length = Frame.parse_frame_header(memoryview(stream)[start:body_at])
                if body_at + length > len(stream):
                    break
                pieces += self._pieces_of(frame, stream[start : body_at + length])
                start = body_at + length
        except (HyperframeError, HPACKError) as error:
            raise FramingError(f"it is not HTTP/2: {error}") from error
        return pieces, stream[start:]

    def _pieces_of(self, frame: Frame, data: bytes) -> list[Piece]:
        has_headers = isinstance(frame, HeadersFrame | PushPromiseFrame | ContinuationFrame)
        if has_headers or isinstance(frame, DataFrame):
            frame.parse_body(memoryview(data)[_HEAD_BYTES:])
        headers = self._headers_ended_by(frame)
        if b":path" in headers and not self._is_reply:
            is_grpc = headers.get(b"content-type", b"").partition(b"+")[0] == b"application/grpc"
            self._calls[frame.stream_id] = _OpenCall(path_label(headers[b":path"]), is_grpc)
        call = self._calls.get(frame.stream_id)
        if isinstance(frame, RstStreamFrame) or (self._is_reply and "END_STREAM" in frame.flags):
            self._calls.pop(frame.stream_id, None)
        is_known = frame.type is not None and frame.type < len(_NAMES)
        name = _NAMES[frame.type or 0] if is_known else "FRAME"
        if call and not call.is_grpc:
            return [Piece(data, f"{name} {call.path}")]
        if call and isinstance(frame, DataFrame):
            return self._messages_in(frame, data, call) or [Piece(data, name)]
        if call and headers.get(b"grpc-status", b"0") != b"0":
            return [Piece(data, f"ERROR {call.path}")]
        return [Piece(data, name)]

    def _headers_ended_by(self, frame: Frame) -> dict[bytes, bytes]:
        if not isinstance(frame, HeadersFrame | PushPromiseFrame | ContinuationFrame):
            return {}
        self._headers += frame.data
        if "END_HEADERS" not in frame.flags:
            return {}
        block, self._headers = self._headers, b""
        return {bytes(name): bytes(value) for name, value in self._decoder.decode(block, raw=True)}

    def _messages_in(self, frame: DataFrame, data: bytes, call: _OpenCall) -> list[Piece]:
        reader = call.replies if self._is_reply else call.requests
        ends = dict(reader.ends_in(frame.data))
        labels = [self._label_of(call, message) for message in ends.values()]
        if len(labels) < 2:
            return [Piece(data, label) for label in labels]
        # The last frame keeps the flags and the padding, so flow control counts the same bytes.
        cuts = [0, *ends][:-1]
        frames = [
            DataFrame(frame.stream_id, frame.data[start:end]) for start, end in pairwise(cuts)
        ]
        frame.data = frame.data[cuts[-1] :]
        return [*map(Piece, (each.serialize() for each in (*frames, frame)), labels)]

    def _label_of(self, call: _OpenCall, message: bytes | None) -> str:
        if self._describe is None or message is None:
            return f"DATA {call.path}"
        return f"DATA {call.path} {self._describe(call.path, self._is_reply, message)}".rstrip()
