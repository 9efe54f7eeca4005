import pytest

from winnow.protocols.link_state import is_without_adjacency, isis_label, ospf_label


def ospf(kind: int, body: bytes) -> tuple[str, bytes]:
    packet = bytes([2, kind]) + (24 + len(body)).to_bytes(2) + bytes(20) + body
    return ospf_label(packet), packet


def isis_hello(fields: bytes) -> tuple[str, bytes]:
    packet = bytes([0x83, 20, 1, 0, 17]).ljust(20, b"\0") + b"\x81\x01\xcc" + fields
    return isis_label(packet), packet


@pytest.mark.parametrize(
    ("message", "is_without"),
    [
        (ospf(1, bytes(20)), True),
        (ospf(1, bytes(20) + bytes([100, 127, 0, 2])), False),
        (ospf(2, bytes(8)), True),
        (ospf(5, bytes(20)), False),
        (isis_hello(b"\xf0\x01\x02"), True),
        (isis_hello(b"\xf0\x01\x00"), False),
        (isis_hello(b""), False),
    ],
)
def test_a_packet_shows_whether_its_adjacency_is_up(
    message: tuple[str, bytes], is_without: bool
) -> None:
    assert is_without_adjacency(*message) is is_without
