"""A binary message is named by a word that its protocol has, and not by its random bytes."""

import random

import pytest

from winnow.fuzz.signs import sign_of
from winnow.trace.events import Fate, Message


def _sign(data: bytes) -> str | None:
    return sign_of(Message(0, ~0, ~1, data, 0, Fate.DELIVERED))


@pytest.mark.parametrize(
    ("data", "sign"),
    [
        (b"beat" + bytes(16), "peers beat"),
        (bytes(8) + b"\x07/locks", "peers locks"),
        (bytes(43) + b"/servers", "peers servers"),
        (bytes(8) + b"/a79abffb-f44a-4fec-adbb-3aa7ce506690", "peers"),
        (bytes(8) + b"\xe3_NYP\x91\xc4qexo\xff", "peers"),
    ],
    ids=["at the start", "in a path", "across the head's end", "an id", "random bytes"],
)
def test_a_binary_message_is_named_by_a_whole_word_or_by_none(data: bytes, sign: str) -> None:
    assert _sign(data) == sign


def test_random_bytes_seldom_make_a_new_kind_of_message() -> None:
    chance = random.Random(1)
    assert len({_sign(bytes(8) + chance.randbytes(40)) for _ in range(10_000)}) < 20
