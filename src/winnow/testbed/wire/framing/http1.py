"""Cuts an HTTP/1.1 connection into messages. The library h11 parses a copy of the bytes.

A request or response of a known length is one message. One that streams, such as an etcd watch,
makes one message of its headers and one of each chunk, because each chunk reports another change.
Each message gets a label, shown here on the right:

    POST /v3/watch ... {"key": ...}     "POST /v3/watch"
    HTTP/1.1 200 OK ... chunked         "200 /v3/watch"
    5c {"result": ...}                  "chunk /v3/watch"
"""

from collections import deque

import h11

from winnow.testbed.wire.framing.pieces import (
    LINE_END,
    FramingError,
    Piece,
    Split,
    Splitter,
    path_label,
)

_CHUNK_END = b"\r\n"


def http1_splitters() -> tuple[Splitter, Splitter]:
    unanswered: deque[h11.Request] = deque()
    return _MessageReader(unanswered, is_reply=False).split, _MessageReader(
        unanswered, is_reply=True
    ).split


class _MessageReader:
    """Cuts one direction of an HTTP/1.1 connection into messages.

    The two directions share the queue of `unanswered` requests, because a response can be parsed
    and labelled only if its request is known.
    """

    def __init__(self, unanswered: deque[h11.Request], is_reply: bool) -> None:
        self._unanswered = unanswered
        self._is_reply = is_reply
        # Each message gets a new parser. h11 reads no second request until the first is answered.
        self._parser: h11.Connection | None = None
        self._fed_bytes = 0  # how many of the leftover bytes the parser has already been given
        # Where each message ends in the stream, and its label.
        self._ends: list[tuple[int, str]] = []
        # A chunk does not wait for its last CRLF, which some servers send only with the next one.
        self._owed_bytes = 0
        self._label = self._path = ""
        self._is_chunked = self._has_length = False

    def split(self, stream: bytes) -> Split:
        try:
            self._parse(stream)
        except h11.ProtocolError as error:
            raise FramingError(f"it is not plain HTTP/1.1: {error}") from error
        start = min(self._owed_bytes, len(stream))
        pieces = [Piece(stream[:start], LINE_END)] if start else []
        self._owed_bytes -= start
        for end, label in self._ends:
            if end > start:
                pieces.append(Piece(stream[start:end], label))
                start = min(end, len(stream))
                self._owed_bytes = end - start
        self._ends.clear()
        self._fed_bytes = len(stream) - start
        return pieces, stream[start:]

    def _parse(self, stream: bytes) -> None:
        unread = stream[self._fed_bytes :]
        while unread:
            parser = self._parser = self._parser or self._new_parser()
            parser.receive_data(unread)
            unread = b""
            while self._parser and (event := parser.next_event()) is not h11.NEED_DATA:
                self._take(event, len(stream) - len(parser.trailing_data[0]))
                if isinstance(event, h11.EndOfMessage):
                    self._parser, unread = None, parser.trailing_data[0]

    def _new_parser(self) -> h11.Connection:
        if not self._is_reply:
            return h11.Connection(h11.SERVER)
        # Whether a response has a body depends on the request's method.
        request = self._unanswered.popleft() if self._unanswered else None
        self._path = path_label(request.target) if request else ""
        parser = h11.Connection(h11.CLIENT)
        method = request.method if request else b"GET"
        parser.send(h11.Request(method=method, target="/", headers=[("host", "winnow")]))
        parser.send(h11.EndOfMessage())
        return parser

    def _take(self, event: object, end: int) -> None:
        match event:
            case h11.Request():
                self._unanswered.append(event)
                self._path = path_label(event.target)
                self._take_head(event.method.decode(), dict(event.headers), end)
            case h11.Response():
                self._take_head(str(event.status_code), dict(event.headers), end)
            case h11.InformationalResponse():
                self._ends.append((end, f"{event.status_code} {self._path}"))
            case h11.Data() if self._is_chunked and event.chunk_end:
                self._ends.append((end + len(_CHUNK_END), f"chunk {self._path}"))
            case h11.Data() if not (self._is_chunked or self._has_length):
                self._ends.append((end, f"chunk {self._path}"))  # this body lasts until the close
            case h11.EndOfMessage():
                self._ends.append((end, f"end {self._path}" if self._is_chunked else self._label))
            case h11.PAUSED:
                raise FramingError("it changes to another protocol")

    def _take_head(self, word: str, headers: dict[bytes, bytes], end: int) -> None:
        self._label = f"{word} {self._path}"
        self._is_chunked = b"transfer-encoding" in headers
        self._has_length = b"content-length" in headers
        # With "Expect: 100-continue", the body is not sent until the head has been answered.
        if self._is_chunked or not self._has_length or b"expect" in headers:
            self._ends.append((end, self._label))
