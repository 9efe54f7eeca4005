"""Finds the frames in HTTP/2, which gRPC runs on, and says which call each belongs to.

HTTP/2 compresses each header against all the earlier ones, so the bytes of a single frame do not
show which gRPC method it belongs to. This module follows the whole connection, and puts the method
into each frame's label:

    "HEADERS /etcdserverpb.KV/Txn", "DATA /etcdserverpb.KV/Txn", "WINDOW_UPDATE", "PING"
"""

from hpack import Decoder, HPACKError
from hyperframe.exceptions import HyperframeError
from hyperframe.frame import ContinuationFrame, Frame, HeadersFrame, RstStreamFrame

from winnow.testbed.framing.pieces import FramingError, Piece, Split, Splitter, path_label

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_HEAD_BYTES = 9
_NAMES = (
    *("DATA", "HEADERS", "PRIORITY", "RST_STREAM", "SETTINGS", "PUSH_PROMISE", "PING", "GOAWAY"),
    *("WINDOW_UPDATE", "CONTINUATION"),
)
# Client and server enforce their own limits on headers. Ours must only be no lower than theirs.
_MAX_HEADER_BYTES = 16 << 20


def http2_splitters() -> tuple[Splitter, Splitter]:
    paths: dict[int, str] = {}  # the request path of each open stream, by its id
    return _FrameReader(paths, is_reply=False).split, _FrameReader(paths, is_reply=True).split


class _FrameReader:
    """Cuts one direction of an HTTP/2 connection into frames.

    The two directions share `paths`, so that a reply is labelled with the path of its request.
    """

    def __init__(self, paths: dict[int, str], is_reply: bool) -> None:
        self._paths = paths
        self._is_reply = is_reply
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
            self._awaits_preface = False
            pieces, start = [Piece(PREFACE, "PREFACE")], len(PREFACE)
        try:
            while len(stream) - start >= _HEAD_BYTES:
                body_at = start + _HEAD_BYTES
                frame, length = Frame.parse_frame_header(memoryview(stream)[start:body_at])
                if body_at + length > len(stream):
                    break
                label = self._label_of(frame, memoryview(stream)[body_at : body_at + length])
                pieces.append(Piece(stream[start : body_at + length], label))
                start = body_at + length
        except (HyperframeError, HPACKError) as error:
            raise FramingError(f"it is not HTTP/2: {error}") from error
        return pieces, stream[start:]

    def _label_of(self, frame: Frame, body: memoryview) -> str:
        if isinstance(frame, HeadersFrame | ContinuationFrame) and not self._is_reply:
            frame.parse_body(body)
            self._headers += frame.data
            if "END_HEADERS" in frame.flags:
                self._note_path(frame.stream_id)
        path = self._paths.get(frame.stream_id, "")
        if isinstance(frame, RstStreamFrame) or (self._is_reply and "END_STREAM" in frame.flags):
            self._paths.pop(frame.stream_id, None)
        is_known = frame.type is not None and frame.type < len(_NAMES)
        return f"{_NAMES[frame.type or 0] if is_known else 'FRAME'} {path}".rstrip()

    def _note_path(self, stream_id: int) -> None:
        block, self._headers = self._headers, b""
        for name, value in self._decoder.decode(block, raw=True):
            if name == b":path":
                self._paths[stream_id] = path_label(bytes(value))
