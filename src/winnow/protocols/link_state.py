"""Names the packets of OSPF (RFC 2328 and 5340) and of IS-IS (ISO 10589):

OSPF Hello
OSPF Update router 100.127.0.3, external 10.0.0.4
IS-IS LSP 0000.0000.0003.00-00

Sequence numbers and ages are left out, since a replay must know the same message again.
"""

from collections.abc import Iterator
from ipaddress import IPv4Address

from winnow.protocols.packets import contents_at

OSPF_PROTOCOL = 89
ISIS_HEADER = b"\xfe\xfe\x03"  # of LLC

_OSPF_TYPES = {1: "Hello", 2: "Description", 3: "Request", 4: "Update", 5: "Acknowledgement"}
_OSPF_HEADER_BYTES = {2: 24, 3: 16}
_OSPF_HELLO_BYTES = 20
_LSA_TYPES = {1: "router", 2: "network", 3: "summary", 4: "border", 5: "external", 7: "nssa"}
_LSA_HEADER_BYTES, _MAX_AGE_S = 20, 3600
_ISIS_TYPES = {
    **dict.fromkeys((15, 16, 17), "Hello"),
    **dict.fromkeys((18, 20), "LSP"),
    **dict.fromkeys((24, 25), "CSNP"),
    **dict.fromkeys((26, 27), "PSNP"),
}
_POINT_TO_POINT_HELLO, _ADJACENCY_STATE = 17, 240
_ISIS_START = ISIS_HEADER + b"\x83"
_LONGEST_LLC_BYTES, _JUMBO_LLC = 1500, 0x8870


def ospf_label(packet: bytes) -> str:
    version, kind = packet[:2].ljust(2, b"\0")
    name = _OSPF_TYPES.get(kind, f"TYPE-{kind}")
    if name != "Update" or version not in _OSPF_HEADER_BYTES:
        return f"OSPF {name}"
    advertisements = packet[_OSPF_HEADER_BYTES[version] + 4 : int.from_bytes(packet[2:4])]
    return f"OSPF Update {', '.join(sorted(set(_lsa_names(advertisements, version))))}".rstrip()


def _lsa_names(data: bytes, version: int) -> Iterator[str]:
    while len(data) >= _LSA_HEADER_BYTES:
        is_flushed = int.from_bytes(data[:2]) & 0x7FFF >= _MAX_AGE_S
        # In version 3 an advertisement's own id means nothing, so its author stands for it.
        subject = IPv4Address(data[4:8] if version == 2 else data[8:12])
        kind = _LSA_TYPES.get(data[3], f"type-{data[3]}")
        yield f"{'flush ' if is_flushed else ''}{kind} {subject}"
        data = data[max(int.from_bytes(data[18:20]), _LSA_HEADER_BYTES) :]


def isis_in(frame: bytes) -> bytes:
    """The packet of IS-IS in this frame, or nothing."""
    at = contents_at(frame)
    length = int.from_bytes(frame[at - 2 : at])
    is_llc = length <= _LONGEST_LLC_BYTES or length == _JUMBO_LLC
    return frame[at + 3 : at + length] if is_llc and frame.startswith(_ISIS_START, at) else b""


def is_without_adjacency(label: str, packet: bytes) -> bool:
    """Whether a packet shows that its sender has yet to form an adjacency on a link of two."""
    if label == "OSPF Hello" and packet[0] in _OSPF_HEADER_BYTES:  # its neighbours come last
        return int.from_bytes(packet[2:4]) <= _OSPF_HEADER_BYTES[packet[0]] + _OSPF_HELLO_BYTES
    if label == "IS-IS Hello" and packet[4] & 0x1F == _POINT_TO_POINT_HELLO:
        fields = packet[packet[1] :]
        while len(fields) > 2 and fields[0] != _ADJACENCY_STATE:
            fields = fields[2 + fields[1] :]
        return any(fields[2:3])  # 0 is "up" (RFC 5303)
    return label == "OSPF Description"


def isis_label(packet: bytes) -> str:
    kind = int.from_bytes(packet[4:5]) & 0x1F
    name = _ISIS_TYPES.get(kind, f"TYPE-{kind}")
    if name != "LSP" or len(packet) < 20:
        return f"IS-IS {name}"
    purge = "" if any(packet[10:12]) else "purge "
    return f"IS-IS LSP {purge}{packet[12:18].hex('.', 2)}.{packet[18:20].hex('-')}"
