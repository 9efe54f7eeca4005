"""The names that BGP's and BFD's messages get."""

import pytest

from winnow.protocols.bfd import bfd_label
from winnow.testbed.wire.framing.bgp import bgp_splitters
from winnow.testbed.wire.framing.pieces import FramingError


def message(kind: int, body: str = "") -> bytes:
    content = bytes.fromhex(body)
    return b"\xff" * 16 + (19 + len(content)).to_bytes(2) + bytes([kind]) + content


def opening(capabilities: str = "") -> bytes:
    listed = bytes.fromhex("0104 00010001" + capabilities)
    return message(
        1, f"04 fde9 0009 0a000001 {len(listed) + 2:02x} 02 {len(listed):02x}" + listed.hex()
    )


def label_of(update: bytes, capabilities: str = "") -> str:
    there, back = bgp_splitters()
    there(opening(capabilities))
    back(opening(capabilities))
    ((piece,), _) = there(update)
    return piece.label


ATTRIBUTES = "0012 40010100 4002040201fde9 4003040a000001"


@pytest.mark.parametrize(
    ("sent", "label"),
    [
        (message(4), "BGP KEEPALIVE"),
        (opening(), "BGP OPEN"),
        (opening("4002 8078"), "BGP OPEN restarting"),
        (message(2, "0000 0000"), "BGP UPDATE end-of-rib"),
        (
            message(2, f"0005 200a000009 {ATTRIBUTES} 180a0001"),
            "BGP UPDATE withdraw 10.0.0.9/32, announce 10.0.1.0/24",
        ),
        (message(3, "0607"), "BGP NOTIFICATION 6.7"),
        (message(2, "ffff"), "BGP UPDATE"),
        (message(77), "BGP TYPE-77"),
    ],
)
def test_a_bgp_message_is_named_by_its_type_and_prefixes(sent: bytes, label: str) -> None:
    assert label_of(sent) == label


def test_an_update_is_read_with_path_ids_if_both_ends_have_agreed_on_them() -> None:
    update = message(2, "0009 00000007 200a000009 0000")
    assert label_of(update, "4504 00010103") == "BGP UPDATE withdraw 10.0.0.9/32"


def test_a_stream_gives_the_same_messages_wherever_it_is_cut() -> None:
    messages = [opening(), message(4), message(2, "0000 0000")]
    stream = b"".join(messages)
    for cut in range(len(stream)):
        split, _ = bgp_splitters()
        first, rest = split(stream[:cut])
        second, rest = split(rest + stream[cut:])
        assert ([each.data for each in first + second], rest) == (messages, b"")


@pytest.mark.parametrize("stream", [b"GET / HTTP/1.1\r\nHost: x\r\n", b"\xff" * 16 + bytes(3)])
def test_a_stream_that_is_not_bgp_does_not_fit_the_framing(stream: bytes) -> None:
    with pytest.raises(FramingError):
        bgp_splitters()[0](stream)


def test_a_bfd_packet_is_named_by_its_senders_state() -> None:
    packets = [bytes((0x20, 0x40)) + bytes(22), bytes((0x20, 0xC8)) + bytes(22), b"\x20"]
    assert list(map(bfd_label, packets)) == ["BFD Down", "BFD Up", ""]
