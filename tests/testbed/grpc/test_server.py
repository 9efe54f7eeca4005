"""The server's end of a gRPC connection, against a client's end of HTTP/2 with no socket."""

from base64 import b64encode

import pytest
from h2.connection import H2Connection
from h2.events import DataReceived, StreamEnded

from winnow.fabric.grpc.status import BatchError, CallError, Code
from winnow.testbed.grpc.server import GrpcServer, NotGrpcError, Refused, Request


def calling(data: bytes) -> H2Connection:
    client = H2Connection()
    client.initiate_connection()
    headers = {":method": "POST", ":scheme": "http", ":authority": "switch", ":path": "/a/b"}
    client.send_headers(1, headers.items())
    client.send_data(1, data)
    return client


def test_messages_are_found_however_the_bytes_arrive() -> None:
    server, sent = GrpcServer(), calling(b"\0\0\0\0\2hi" + bytes(5)).data_to_send()
    found = [each for byte in sent for each in server.receive(bytes((byte,)))]
    assert found == [Request(1, "/a/b", b"hi"), Request(1, "/a/b", b"")]


def test_a_reply_beyond_the_clients_window_waits_and_the_call_ends_after_it() -> None:
    server, client, received, has_ended = GrpcServer(), calling(bytes(5)), 0, False
    server.receive(client.data_to_send())
    server.send(1, bytes(200_000))
    server.finish(1)
    while output := server.take_output():
        for event in client.receive_data(output):
            has_ended |= isinstance(event, StreamEnded)
            if isinstance(event, DataReceived):
                received += len(event.data)
                client.acknowledge_received_data(len(event.data), 1)
        server.receive(client.data_to_send())
    assert (received, has_ended) == (200_005, True)


def test_the_details_of_a_large_failed_batch_are_sent_without_the_slow_huffman_coding() -> None:
    server, status = GrpcServer(), BatchError([CallError(Code.NOT_FOUND, "no")] * 100).as_status()
    server.receive(calling(bytes(5)).data_to_send())
    server.finish(1, status)
    assert b64encode(status.SerializeToString()).rstrip(b"=") in server.take_output()


@pytest.mark.parametrize("data", [b"\0\xff\xff\xff\xff", b"\1\0\0\0\2no"])
def test_a_message_that_is_too_long_or_badly_compressed_is_refused(data: bytes) -> None:
    first, _ = GrpcServer().receive(calling(data).data_to_send())
    assert isinstance(first, Refused)


def test_bytes_that_are_not_http2_are_an_error() -> None:
    with pytest.raises(NotGrpcError):
        GrpcServer().receive(b"GET / HTTP/1.1\r\n\r\n")
