"""The header fields that can be matched, and where each lies in one wide integer.

All the fields of a frame are packed side by side into one Python integer, and a match is a value
and a mask of the same shape. Matching is then `headers & mask == value`, whatever the fields.
"""

from ipaddress import IPv4Address, IPv6Address
from typing import Literal

from msgspec import Struct

OXM_BASIC_CLASS = 0x8000
VLAN_PRESENT = 0x1000

ETHERTYPE_IPV4 = 0x0800
ETHERTYPE_ARP = 0x0806
ETHERTYPE_IPV6 = 0x86DD
ETHERTYPES_VLAN = (0x8100, 0x88A8)
ETHERTYPES_MPLS = (0x8847, 0x8848)
PROTO_ICMP = 1
PROTO_TCP = 6
PROTO_UDP = 17
PROTO_ICMPV6 = 58
PROTO_SCTP = 132

Notation = Literal["decimal", "hex", "mac", "ipv4", "ipv6"]


class Field(Struct, frozen=True):
    name: str
    number: int | None  # in an OXM header; None for what a frame carries but no match can name
    size_bytes: int
    shift: int
    ones: int  # the greatest value
    mask: int  # `ones`, in the field's place
    notation: Notation
    maskable: bool
    settable: bool
    # The field exists only if this other one has one of these values.
    needs: "tuple[Field, tuple[int, ...]] | None"

    def read(self, headers: int) -> int:
        return (headers >> self.shift) & self.ones

    def write(self, headers: int, value: int) -> int:
        return headers & ~self.mask | value << self.shift

    def exists_in(self, headers: int) -> bool:
        if self is VLAN_PCP:
            return bool(VLAN_VID.read(headers) & VLAN_PRESENT)
        return self.needs is None or self.needs[0].read(headers) in self.needs[1]

    def oxm_header(self, *, masked: bool = False) -> bytes:
        assert self.number is not None
        size_bytes = self.size_bytes * 2 if masked else self.size_bytes
        return OXM_BASIC_CLASS.to_bytes(2) + bytes((self.number << 1 | masked, size_bytes))

    def oxm(self, value: int) -> bytes:
        return self.oxm_header() + value.to_bytes(self.size_bytes)

    def show(self, value: int) -> str:
        match self.notation:
            case "mac":
                return value.to_bytes(6).hex(":")
            case "ipv4":
                return str(IPv4Address(value))
            case "ipv6":
                return str(IPv6Address(value))
            case "hex":
                return f"{value:#x}"
            case "decimal":
                return str(value)


FIELDS: list[Field] = []


def _define(
    name: str,
    number: int | None,
    bits: int,
    notation: Notation = "decimal",
    *,
    maskable: bool = False,
    settable: bool = False,
    needs: tuple[Field, tuple[int, ...]] | None = None,
    size_bytes: int | None = None,
) -> Field:
    shift = FIELDS[-1].mask.bit_length() if FIELDS else 0
    ones = (1 << bits) - 1
    size_bytes = size_bytes or (bits + 7) // 8
    field = Field(
        name, number, size_bytes, shift, ones, ones << shift, notation, maskable, settable, needs
    )
    FIELDS.append(field)
    return field


def _address(
    name: str,
    number: int,
    bits: int,
    notation: Notation,
    needs: tuple[Field, tuple[int, ...]] | None = None,
) -> Field:
    return _define(name, number, bits, notation, maskable=True, settable=True, needs=needs)


# The commonest fields come first, which keeps the integers short. The ingress port is at the
# bottom, so that a port's number is its own packed form.
IN_PORT = _define("in_port", 0, 32)
ETH_DST = _address("eth_dst", 3, 48, "mac")
ETH_SRC = _address("eth_src", 4, 48, "mac")
ETH_TYPE = _define("eth_type", 5, 16, "hex")
VLAN_VID = _address("vlan_vid", 6, 13, "hex")
VLAN_PCP = _define("vlan_pcp", 7, 3, settable=True)
VLAN_DEI = _define("vlan_dei", None, 1)
VLAN_TPID = _define("vlan_tpid", None, 16, "hex")

_IPV4 = (ETH_TYPE, (ETHERTYPE_IPV4,))
_IPV6 = (ETH_TYPE, (ETHERTYPE_IPV6,))
_IP = (ETH_TYPE, (ETHERTYPE_IPV4, ETHERTYPE_IPV6))
_ARP = (ETH_TYPE, (ETHERTYPE_ARP,))
_MPLS = (ETH_TYPE, ETHERTYPES_MPLS)

IP_DSCP = _define("ip_dscp", 8, 6, settable=True, needs=_IP)
IP_ECN = _define("ip_ecn", 9, 2, settable=True, needs=_IP)
IP_PROTO = _define("ip_proto", 10, 8, needs=_IP)
IP_TTL = _define("ip_ttl", None, 8, needs=_IP)
IPV4_SRC = _address("ipv4_src", 11, 32, "ipv4", _IPV4)
IPV4_DST = _address("ipv4_dst", 12, 32, "ipv4", _IPV4)
UDP_SRC = _address("udp_src", 15, 16, "decimal", (IP_PROTO, (PROTO_UDP,)))
UDP_DST = _address("udp_dst", 16, 16, "decimal", (IP_PROTO, (PROTO_UDP,)))
METADATA = _define("metadata", 2, 64, "hex", maskable=True)
TCP_SRC = _address("tcp_src", 13, 16, "decimal", (IP_PROTO, (PROTO_TCP,)))
TCP_DST = _address("tcp_dst", 14, 16, "decimal", (IP_PROTO, (PROTO_TCP,)))
ARP_OP = _define("arp_op", 21, 16, settable=True, needs=_ARP)
ARP_SPA = _address("arp_spa", 22, 32, "ipv4", _ARP)
ARP_TPA = _address("arp_tpa", 23, 32, "ipv4", _ARP)
ARP_SHA = _address("arp_sha", 24, 48, "mac", _ARP)
ARP_THA = _address("arp_tha", 25, 48, "mac", _ARP)
ICMPV4_TYPE = _define("icmpv4_type", 19, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMP,)))
ICMPV4_CODE = _define("icmpv4_code", 20, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMP,)))
SCTP_SRC = _define("sctp_src", 17, 16, maskable=True, needs=(IP_PROTO, (PROTO_SCTP,)))
SCTP_DST = _define("sctp_dst", 18, 16, maskable=True, needs=(IP_PROTO, (PROTO_SCTP,)))
IPV6_SRC = _address("ipv6_src", 26, 128, "ipv6", _IPV6)
IPV6_DST = _address("ipv6_dst", 27, 128, "ipv6", _IPV6)
IPV6_FLABEL = _define("ipv6_flabel", 28, 20, "hex", maskable=True, needs=_IPV6, size_bytes=4)
ICMPV6_TYPE = _define("icmpv6_type", 29, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMPV6,)))
ICMPV6_CODE = _define("icmpv6_code", 30, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMPV6,)))
IPV6_ND_TARGET = _define(
    "ipv6_nd_target", 31, 128, "ipv6", maskable=True, needs=(ICMPV6_TYPE, (135, 136))
)
IPV6_ND_SLL = _define("ipv6_nd_sll", 32, 48, "mac", maskable=True, needs=(ICMPV6_TYPE, (135,)))
IPV6_ND_TLL = _define("ipv6_nd_tll", 33, 48, "mac", maskable=True, needs=(ICMPV6_TYPE, (136,)))
MPLS_LABEL = _define("mpls_label", 34, 20, needs=_MPLS, size_bytes=4)
MPLS_TC = _define("mpls_tc", 35, 3, needs=_MPLS)
MPLS_BOS = _define("mpls_bos", 36, 1, needs=_MPLS)
TUNNEL_ID = _define("tunnel_id", 38, 64, "hex", maskable=True)  # always 0: no port is a tunnel

# All that differs between the frames that one host sends to the others.
DESTINATION_MASK = ETH_DST.mask | IPV4_DST.mask

FIELD_BY_NUMBER = {field.number: field for field in FIELDS if field.number is not None}
