"""The server's end of one gRPC connection. It does no I/O: bytes go in, and whole messages come
out, and the other way round. The library h2 does the HTTP/2, so no frame of that is ever an event.
"""

import zlib
from base64 import b64encode
from collections.abc import Iterator
from dataclasses import dataclass, field
from string import punctuation
from typing import Any, NamedTuple
from urllib.parse import quote

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import ProtocolError
from h2.settings import SettingCodes, Settings
from hpack import Encoder

from winnow.fabric.grpc.status import CallError, Code
from winnow.protocols.grpc_definitions import Proto

_PREFIX_BYTES = 5  # whether the message is compressed, and its length
_LONGEST_MESSAGE_BYTES = 64 << 20
_WINDOW_BYTES = 4 << 20
_SETTINGS = {
    SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW_BYTES,
    SettingCodes.MAX_CONCURRENT_STREAMS: 100_000,
    SettingCodes.MAX_HEADER_LIST_SIZE: 1 << 16,
}
_UNESCAPED = " " + punctuation.replace("%", "")  # in the text of an error
_GZIP_OR_DEFLATE = 32 + zlib.MAX_WBITS
_Headers = list[tuple[bytes, bytes]]
_RESPONSE_HEADERS = [(b":status", b"200"), (b"content-type", b"application/grpc")]


class Request(NamedTuple):
    stream: int
    path: str
    body: bytes


class CallEnded(NamedTuple):
    """The client will send no more on this call."""

    stream: int
    path: str
    is_cancelled: bool  # nor will it read any more


class Refused(NamedTuple):
    """A call has been ended with an error, because its bytes could not be read."""

    stream: int
    path: str
    why: str


class NotGrpcError(Exception):
    pass


@dataclass
class _Stream:
    path: str
    received: bytearray = field(default_factory=bytearray)
    unsent: bytearray = field(default_factory=bytearray)  # it waits for the client's window
    has_sent_headers: bool = False
    trailers: _Headers | None = None  # they follow what is unsent


class _PlainEncoder(Encoder):
    """hpack's Huffman coding takes quadratic time, and the details of a failed batch are long."""

    def encode(self, headers: Any, huffman: bool = False) -> bytes:
        return super().encode(headers, huffman)


class GrpcServer:
    def __init__(self) -> None:
        # The headers that go out are constants, and to check them costs as much as to send them.
        unchecked = {"validate_outbound_headers": False, "normalize_outbound_headers": False}
        self._http = H2Connection(H2Configuration(client_side=False, **unchecked))  # type: ignore[arg-type]
        self._http.encoder = _PlainEncoder()
        self._http.local_settings = Settings(client=False, initial_values=_SETTINGS)
        self._http.initiate_connection()
        self._http.increment_flow_control_window(_WINDOW_BYTES)
        self._streams: dict[int, _Stream] = {}

    def take_output(self) -> bytes:
        return self._http.data_to_send()

    def open_calls(self) -> list[CallEnded]:
        """What the end of the connection would mean for each call."""
        return [
            CallEnded(number, it.path, is_cancelled=True) for number, it in self._streams.items()
        ]

    def receive(self, data: bytes) -> list[Request | CallEnded | Refused]:
        try:
            happened = self._http.receive_data(data)
        except ProtocolError as error:
            raise NotGrpcError(str(error)) from error
        return [each for event in happened for each in self._follow(event)]

    def _follow(self, event: events.Event) -> Iterator[Request | CallEnded | Refused]:
        match event:
            case events.RequestReceived(stream_id=number, headers=headers):
                path = dict(headers).get(b":path", b"")
                self._streams[number] = _Stream(path.decode(errors="replace"))
            case events.DataReceived(stream_id=number):
                self._http.acknowledge_received_data(event.flow_controlled_length, number)
                yield from self._take_data(number, event.data)
            case events.StreamEnded(stream_id=number) if number in self._streams:
                yield CallEnded(number, self._streams[number].path, is_cancelled=False)
            case events.StreamReset(stream_id=number) if number in self._streams:
                yield CallEnded(number, self._streams.pop(number).path, is_cancelled=True)
            case events.WindowUpdated() | events.RemoteSettingsChanged():
                for number in [each for each, stream in self._streams.items() if stream.unsent]:
                    self._flush(number)

    def _take_data(self, number: int, data: bytes) -> Iterator[Request | CallEnded | Refused]:
        if not (stream := self._streams.get(number)) or stream.trailers:
            return
        stream.received += data
        try:
            while (body := _take_message(stream.received)) is not None:
                yield Request(number, stream.path, body)
        except CallError as error:
            self.finish(number, error.as_status())
            yield Refused(number, stream.path, error.text)
            yield CallEnded(number, stream.path, is_cancelled=True)

    def send(self, number: int, body: bytes) -> None:
        """Sends a message on a call, unless that has ended."""
        if (stream := self._streams.get(number)) and not stream.trailers:
            stream.unsent += len(body).to_bytes(_PREFIX_BYTES) + body
            self._flush(number)

    def finish(self, number: int, status: Proto | None = None) -> None:
        """Ends a call with a google.rpc.Status, or with success."""
        if (stream := self._streams.get(number)) and not stream.trailers:
            stream.trailers = _trailers_for(status)
            self._flush(number)

    def ping(self) -> None:
        try:
            self._http.ping(b"winnow??")
        except ProtocolError:
            return  # the client has said that it is closing the connection

    def _flush(self, number: int) -> None:
        try:
            self._send_what_fits(number, self._streams[number])
        except ProtocolError:
            # The client has ended the call or the connection later in the same read.
            self._streams[number].unsent.clear()

    def _send_what_fits(self, number: int, stream: _Stream) -> None:
        http = self._http
        if stream.unsent and not stream.has_sent_headers:
            stream.has_sent_headers = True
            http.send_headers(number, _RESPONSE_HEADERS)
        while stream.unsent:
            room = min(http.local_flow_control_window(number), http.max_outbound_frame_size)
            if room <= 0:
                return
            http.send_data(number, bytes(stream.unsent[:room]))
            del stream.unsent[:room]
        if stream.trailers:
            first = [] if stream.has_sent_headers else _RESPONSE_HEADERS
            http.send_headers(number, first + stream.trailers, end_stream=True)
            if not http.streams[number].closed:
                http.reset_stream(number)  # with no error, which tells the client to stop sending
            del self._streams[number]


def _take_message(received: bytearray) -> bytes | None:
    """Takes the first message off what a call has received, if all of it is there."""
    if len(received) < _PREFIX_BYTES:
        return None
    is_compressed, size = received[0], int.from_bytes(received[1:_PREFIX_BYTES])
    if size > _LONGEST_MESSAGE_BYTES:
        text = f"a message may have {_LONGEST_MESSAGE_BYTES >> 20} MiB at most"
        raise CallError(Code.RESOURCE_EXHAUSTED, text)
    if len(received) < (end := _PREFIX_BYTES + size):
        return None
    body = bytes(received[_PREFIX_BYTES:end])
    del received[:end]
    return _inflated(body) if is_compressed else body


def _inflated(body: bytes) -> bytes:
    inflater = zlib.decompressobj(_GZIP_OR_DEFLATE)
    try:
        plain = inflater.decompress(body, _LONGEST_MESSAGE_BYTES)
    except zlib.error as error:
        raise CallError(Code.UNIMPLEMENTED, "the compression is not gzip or deflate") from error
    if not inflater.eof:
        raise CallError(Code.RESOURCE_EXHAUSTED, "a compressed message is too long, or cut short")
    return plain


def _trailers_for(status: Proto | None) -> _Headers:
    if status is None:
        return [(b"grpc-status", b"0")]
    text = quote(status.message[:1000], safe=_UNESCAPED).strip()
    trailers = [(b"grpc-status", b"%d" % status.code), (b"grpc-message", text.encode())]
    if status.details:
        details = b64encode(status.SerializeToString()).rstrip(b"=")
        trailers.append((b"grpc-status-details-bin", details))
    return trailers
