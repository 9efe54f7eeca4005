import random
import struct
from collections.abc import Callable

import pytest

from winnow.onboarding.sniffing import as_toml, suggest_framing
from winnow.trace.events import NO_CAUSE, Fate, Message, MessageRoute

WRITERS: dict[str, Callable[[bytes], bytes]] = {
    'framing = "lines"': lambda body: b'{"data": "%s"}\n' % body.hex().encode(),
    'framing = "json"': lambda body: b'{\n "data": "%s"\n}\n' % body.hex().encode(),
    'framing = "u32"': lambda body: struct.pack(">I", len(body)) + body,
    'framing = "length", width = 2, byte_order = "little"': (
        lambda body: struct.pack("<H", len(body)) + body
    ),
    'framing = "length", offset = 2, width = 2, uncounted = 0': (
        lambda body: struct.pack(">BBH", 4, 14, len(body) + 4) + body
    ),
    'framing = "length", offset = 1, uncounted = 9': (
        lambda body: struct.pack(">BII", 7, len(body), 0xCAFE0001) + body
    ),
    'framing = "http1"': (
        lambda body: b"PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % len(body) + body
    ),
    "": lambda body: body,
}


@pytest.mark.parametrize("expected", WRITERS)
def test_the_framing_that_wrote_a_stream_is_the_one_suggested(expected: str) -> None:
    chance = random.Random(1)
    route = MessageRoute("peer", "controller", "controller", 0, False)
    reads = []
    for _ in range(30):
        bodies = [chance.randbytes(chance.randint(1, 300)) for _ in range(chance.choice((1, 1, 3)))]
        data = b"".join(map(WRITERS[expected], bodies))
        reads.append(Message(0, ~0, ~1, data, NO_CAUSE, Fate.DELIVERED, route))
    suggestion = suggest_framing(reads)
    assert (as_toml(suggestion) if suggestion else "") == expected


def test_http_is_known_though_a_server_writes_the_head_and_the_body_apart() -> None:
    asking, answering = (MessageRoute("web", "client", "server", 0, way) for way in (False, True))
    talk = [
        (asking, b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"),
        (answering, b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n"),
        (answering, b"ok"),
    ]
    reads = [Message(0, ~0, ~1, data, NO_CAUSE, Fate.DELIVERED, route) for route, data in talk]
    suggestion = suggest_framing(reads)
    assert suggestion and suggestion.framing == "http1"


def test_no_framing_is_suggested_that_would_tear_a_command_of_redis() -> None:
    route = MessageRoute("store", "client", "redis", 0, False)
    command = b"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"
    reads = [Message(0, ~0, ~1, command, NO_CAUSE, Fate.DELIVERED, route)] * 30
    assert suggest_framing(reads) is None
