"""The packet header fields that a flow entry can match, such as eth_dst and ipv4_src.

All the fields of a frame are packed side by side into one Python integer, and a match is a value
and a mask of the same shape. Matching is then `headers & mask == value`, whatever the fields.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from ipaddress import IPv4Address, IPv6Address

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
_ICMP_ETHERTYPES = {PROTO_ICMP: ETHERTYPE_IPV4, PROTO_ICMPV6: ETHERTYPE_IPV6}

FIELDS: "list[Field]" = []  # each field adds itself, and takes the bits above the one before it


@dataclass(eq=False)
class Field:
    """One header field, such as eth_dst, and the bits that it occupies in the one integer into
    which all of a frame's fields are packed.
    """

    name: str
    number: int | None  # in an OXM header; None for a field that no match can name, like the TTL
    bits: int
    show: Callable[[int], str] = str
    # The prerequisite: this field exists only if that other field has one of these values.
    needs: "tuple[Field, tuple[int, ...]] | None" = None
    maskable: bool = False
    settable: bool = False

    def __post_init__(self) -> None:
        self.size_bytes = 4 if self.bits == 20 else (self.bits + 7) // 8  # in an OXM
        self.shift: int = FIELDS[-1].mask.bit_length() if FIELDS else 0
        self.ones = (1 << self.bits) - 1  # the greatest value
        self.mask: int = self.ones << self.shift
        FIELDS.append(self)

    def read(self, headers: int) -> int:
        return (headers >> self.shift) & self.ones

    def write(self, headers: int, value: int) -> int:
        return headers & ~self.mask | value << self.shift

    def exists_in(self, headers: int) -> bool:
        if self is VLAN_PCP:
            return bool(VLAN_VID.read(headers) & VLAN_PRESENT)
        if self.needs is None:
            return True
        other, values = self.needs
        ethertype = _ICMP_ETHERTYPES.get(values[0]) if other is IP_PROTO else None
        return other.read(headers) in values and ethertype in (None, ETH_TYPE.read(headers))

    def oxm_header(self, *, masked: bool = False) -> bytes:
        assert self.number is not None
        size_bytes = self.size_bytes * 2 if masked else self.size_bytes
        return OXM_BASIC_CLASS.to_bytes(2) + bytes((self.number << 1 | masked, size_bytes))

    def oxm(self, value: int) -> bytes:
        return self.oxm_header() + value.to_bytes(self.size_bytes)


def _mac(value: int) -> str:
    return value.to_bytes(6).hex(":")


def _ipv4(value: int) -> str:
    return str(IPv4Address(value))


def _ipv6(value: int) -> str:
    return str(IPv6Address(value))


_address = partial(Field, maskable=True, settable=True)

# The commonest fields come first, which keeps the integers short. The ingress port is at the
# bottom, so that a port's number is its own packed form.
IN_PORT = Field("in_port", 0, 32)
ETH_DST = _address("eth_dst", 3, 48, _mac)
ETH_SRC = _address("eth_src", 4, 48, _mac)
ETH_TYPE = Field("eth_type", 5, 16, hex)
VLAN_VID = _address("vlan_vid", 6, 13, hex)
VLAN_PCP = Field("vlan_pcp", 7, 3, settable=True)
VLAN_DEI = Field("vlan_dei", None, 1)
VLAN_TPID = Field("vlan_tpid", None, 16, hex)

_IPV4 = (ETH_TYPE, (ETHERTYPE_IPV4,))
_IPV6 = (ETH_TYPE, (ETHERTYPE_IPV6,))
_IP = (ETH_TYPE, (ETHERTYPE_IPV4, ETHERTYPE_IPV6))
_ARP = (ETH_TYPE, (ETHERTYPE_ARP,))
_MPLS = (ETH_TYPE, ETHERTYPES_MPLS)

IP_DSCP = Field("ip_dscp", 8, 6, settable=True, needs=_IP)
IP_ECN = Field("ip_ecn", 9, 2, settable=True, needs=_IP)
IP_PROTO = Field("ip_proto", 10, 8, needs=_IP)
IP_TTL = Field("ip_ttl", None, 8, needs=_IP)
IPV4_SRC = _address("ipv4_src", 11, 32, _ipv4, _IPV4)
IPV4_DST = _address("ipv4_dst", 12, 32, _ipv4, _IPV4)
UDP_SRC = _address("udp_src", 15, 16, str, (IP_PROTO, (PROTO_UDP,)))
UDP_DST = _address("udp_dst", 16, 16, str, (IP_PROTO, (PROTO_UDP,)))
METADATA = Field("metadata", 2, 64, hex, maskable=True)
TCP_SRC = _address("tcp_src", 13, 16, str, (IP_PROTO, (PROTO_TCP,)))
TCP_DST = _address("tcp_dst", 14, 16, str, (IP_PROTO, (PROTO_TCP,)))
ARP_OP = Field("arp_op", 21, 16, settable=True, needs=_ARP)
ARP_SPA = _address("arp_spa", 22, 32, _ipv4, _ARP)
ARP_TPA = _address("arp_tpa", 23, 32, _ipv4, _ARP)
ARP_SHA = _address("arp_sha", 24, 48, _mac, _ARP)
ARP_THA = _address("arp_tha", 25, 48, _mac, _ARP)
ICMPV4_TYPE = Field("icmpv4_type", 19, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMP,)))
ICMPV4_CODE = Field("icmpv4_code", 20, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMP,)))
SCTP_SRC = Field("sctp_src", 17, 16, maskable=True, needs=(IP_PROTO, (PROTO_SCTP,)))
SCTP_DST = Field("sctp_dst", 18, 16, maskable=True, needs=(IP_PROTO, (PROTO_SCTP,)))
IPV6_SRC = _address("ipv6_src", 26, 128, _ipv6, _IPV6)
IPV6_DST = _address("ipv6_dst", 27, 128, _ipv6, _IPV6)
IPV6_FLABEL = Field("ipv6_flabel", 28, 20, hex, maskable=True, needs=_IPV6)
ICMPV6_TYPE = Field("icmpv6_type", 29, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMPV6,)))
ICMPV6_CODE = Field("icmpv6_code", 30, 8, settable=True, needs=(IP_PROTO, (PROTO_ICMPV6,)))
IPV6_ND_TARGET = Field("ipv6_nd_target", 31, 128, _ipv6, (ICMPV6_TYPE, (135, 136)), maskable=True)
IPV6_ND_SLL = Field("ipv6_nd_sll", 32, 48, _mac, maskable=True, needs=(ICMPV6_TYPE, (135,)))
IPV6_ND_TLL = Field("ipv6_nd_tll", 33, 48, _mac, maskable=True, needs=(ICMPV6_TYPE, (136,)))
MPLS_LABEL = Field("mpls_label", 34, 20, needs=_MPLS)
MPLS_TC = Field("mpls_tc", 35, 3, needs=_MPLS)
MPLS_BOS = Field("mpls_bos", 36, 1, needs=_MPLS)
TUNNEL_ID = Field("tunnel_id", 38, 64, hex, maskable=True)  # always 0: no port is a tunnel

# The only fields that differ between the frames that one host sends to different addressees.
DESTINATION_MASK = ETH_DST.mask | IPV4_DST.mask

FIELD_BY_NUMBER = {field.number: field for field in FIELDS if field.number is not None}


def identify_field(oxm_header: bytes) -> tuple[Field | None, str, int]:
    """Reads an OXM header. Returns its field, or None if the switch does not know it; a name for
    it, to put in a warning; and 1 if a mask follows the value, or else 0.
    """
    oxm_class = int.from_bytes(oxm_header[:2])
    number, masked = divmod(oxm_header[2], 2)
    field = FIELD_BY_NUMBER.get(number) if oxm_class == OXM_BASIC_CLASS else None
    return field, field.name if field else f"field {number} of class {oxm_class:#06x}", masked
