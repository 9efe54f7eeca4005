"""Kinds of message are learned from their structure. The protocols here are made up."""

import json
import random
import struct
from collections.abc import Callable

import pytest

from winnow.replay.learn.kinds import kind_of, learn_dialect
from winnow.trace.events import NO_CAUSE, Fate, Message, MessageRoute
from winnow.trace.scenarios.selecting import selects

# From a kind's number, a sequence number and a source of chance to a message.
Protocol = Callable[[int, int, random.Random], bytes]


def json_rpc(kind: int, sequence: int, rng: random.Random) -> bytes:
    """Its first words are the same in every kind but one, and other fields have few values too."""
    method = ("append_request", "append_reply", "vote_request", "echo")[kind]
    fields = ({"log": [0] * rng.randrange(400)}, {"result": "ok"}, {"last_term": 3}, {})[kind]
    message = {
        "id": "echo" if kind == 3 else None,
        "database": rng.choice(("north", "south")),
        "params": [{"comment": rng.choice(("heartbeat", "new")), "term": sequence, **fields}],
        "method": method,
    }
    return json.dumps(message).encode()


def numbered_calls(kind: int, sequence: int, rng: random.Random) -> bytes:
    """A counter comes first, which a ping and a notification replace by negative numbers."""
    path = b"/some/path" + b"x" * rng.randrange(3)
    body = struct.pack("!iii", (sequence, sequence, -1, -2)[kind], (4, 5, 0, 11)[kind], len(path))
    body += path * (kind < 3)
    return struct.pack("!I", len(body)) + body


def with_a_term_and_a_length(kind: int, sequence: int, rng: random.Random) -> bytes:
    rest = bytes(kind * 4 + rng.randrange(3))
    return struct.pack("!BHB", sequence // 4, len(rest), (7, 2, 9, 3)[kind]) + rest


def in_chunks(kind: int, sequence: int, rng: random.Random) -> bytes:
    rest = bytes((8, (8, 9, 4, 5)[kind])) + rng.randbytes(rng.choice((30, 31, 32, 300)))
    body = struct.pack("!Q", len(rest)) + rest
    return b"%x\r\n%s\r\n" % (len(body), body)


def _stream(protocol: Protocol, seed: int, first_sequence: int) -> list[tuple[int, Message]]:
    rng, route = random.Random(seed), MessageRoute("port", "one", "other", 0, is_reply=False)
    label = "chunk /stream" if protocol is in_chunks else ""
    kinds = rng.choices(range(4), weights=(8, 4, 2, 8), k=25) + list(range(4))
    return [
        (kind, Message(0, ~0, ~1, protocol(kind, at, rng), NO_CAUSE, Fate.DELIVERED, route, label))
        for at, kind in enumerate(kinds, first_sequence)
    ]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    "protocol", [json_rpc, numbered_calls, with_a_term_and_a_length, in_chunks]
)
def test_each_kind_gets_one_name_and_a_selector_that_fits_no_other_in_another_run(
    protocol: Protocol, seed: int
) -> None:
    recorded, replayed = _stream(protocol, seed, 1), _stream(protocol, seed + 100, 500)
    dialect = learn_dialect([message for _, message in recorded], is_framed=True)
    names = {(kind, kind_of(message, dialect).name) for kind, message in recorded + replayed}
    assert len(names) == len({name for _, name in names}) == 4
    for kind, message in recorded:
        selector = kind_of(message, dialect).content
        assert {other for other, each in replayed if selects(selector, each)} == {kind}


def test_a_kind_in_json_is_named_as_its_protocol_names_it() -> None:
    messages = [message for _, message in _stream(json_rpc, 0, 1)]
    dialect = learn_dialect(messages, is_framed=True)
    names = {kind_of(each, dialect).name for each in messages}
    assert names == {"append_request", "append_reply", "vote_request", "echo"}


def test_a_greeting_that_looks_like_a_ping_does_not_hide_the_kinds_of_the_calls() -> None:
    body, route = struct.pack("!iii", 0, 11, 0), MessageRoute("port", "one", "other", 1, False)
    greeting = Message(0, ~0, ~1, struct.pack("!I", 12) + body, NO_CAUSE, Fate.DELIVERED, route)
    calls = [message for _, message in _stream(numbered_calls, 0, 1)]
    dialect = learn_dialect([*calls, greeting], is_framed=True)
    assert len({kind_of(each, dialect).name for each in calls}) == 4
