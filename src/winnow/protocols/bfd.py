"""Names the control packets of BFD (RFC 5880) by their sender's state, as in "BFD Down"."""

_STATES = ("AdminDown", "Down", "Init", "Up")
_SHORTEST_BYTES, _VERSION = 24, 1


def bfd_label(packet: bytes) -> str:
    is_control = len(packet) >= _SHORTEST_BYTES and packet[0] >> 5 == _VERSION
    return f"BFD {_STATES[packet[1] >> 6]}" if is_control else ""
