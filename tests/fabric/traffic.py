"""Random flow-mods, group-mods and frames, drawn from so few values that they often meet."""

from random import Random
from struct import pack

from tests.fabric import messages as of

PORTS = (1, 2, 3, 4)
TABLES = 4
_MACS = (0x020000000001, 0x020000000002, 0x030000000001)
_IPV4 = (0x0A000001, 0x0A000002, 0x0A000101)
_IPV6 = (0xFD << 120 | 1, 0xFD << 120 | 2)
_SERVICES = (53, 80, 81)
_VLANS = (10, 11)

# Each field's values. A kind of match draws from some of them; a name may end in a variant.
_VALUES: dict[str, tuple[of.Value, ...]] = {
    "in_port": PORTS,
    "metadata": (0, 1, 3),
    "metadata/bit": ((0, 1), (1, 1)),
    "eth_dst": _MACS,
    "eth_dst/multicast": ((0, 1 << 40), (1 << 40, 1 << 40)),
    "eth_src": _MACS,
    "vlan_vid": tuple(0x1000 | vlan for vlan in _VLANS),
    "vlan_vid/none": (0,),
    "vlan_vid/any": ((0x1000, 0x1000),),
    "vlan_pcp": (0, 5),
    "eth_type/ipv4": (0x0800,),
    "eth_type/arp": (0x0806,),
    "eth_type/ipv6": (0x86DD,),
    "ip_dscp": (0, 46),
    "ip_proto/icmp": (1,),
    "ip_proto/tcp": (6,),
    "ip_proto/udp": (17,),
    "ip_proto/icmpv6": (58,),
    "ipv4_src": _IPV4,
    "ipv4_dst": _IPV4,
    "ipv4_dst/24": ((0x0A000000, 0xFFFFFF00), (0x0A000100, 0xFFFFFF00)),
    "tcp_dst": _SERVICES,
    "tcp_src/even": ((80, 0xFFFE),),
    "udp_dst": _SERVICES,
    "udp_src": _SERVICES,
    "icmpv4_type": (0, 8),
    "arp_op": (1, 2),
    "arp_tpa": _IPV4,
    "arp_spa": _IPV4,
    "arp_sha": _MACS,
    "ipv6_dst": _IPV6,
    "icmpv6_type/solicit": (135,),
    "ipv6_nd_target": _IPV6,
}
_KINDS_OF_MATCH = (
    "",
    "in_port",
    "eth_dst/multicast",
    "metadata/bit",
    "eth_dst",
    "eth_type/ipv4",
    "vlan_vid/any",
    "vlan_vid/none in_port",
    "vlan_vid/none eth_dst",
    "vlan_vid eth_src",
    "vlan_vid vlan_pcp",
    "metadata in_port",
    "eth_type/ipv4 ipv4_dst/24",
    "eth_type/ipv4 ipv4_src ipv4_dst",
    "eth_type/ipv4 ip_dscp",
    "eth_type/ipv4 ip_proto/tcp tcp_dst",
    "eth_type/ipv4 ip_proto/tcp tcp_src/even",
    "eth_type/ipv4 ip_proto/udp udp_dst udp_src",
    "eth_type/ipv4 ip_proto/icmp icmpv4_type",
    "eth_type/arp arp_op arp_tpa",
    "eth_type/arp arp_sha arp_spa",
    "eth_type/ipv6 ipv6_dst",
    "eth_type/ipv6 ip_proto/udp udp_src",
    "eth_type/ipv6 ip_proto/icmpv6 icmpv6_type/solicit ipv6_nd_target",
)
_REWRITTEN = {
    "eth_type/ipv4": ("ipv4_src", "ipv4_dst", "ip_dscp"),
    "eth_type/ipv6": ("ipv6_dst", "ip_dscp"),
    "eth_type/arp": ("arp_op", "arp_sha", "arp_tpa"),
    "ip_proto/tcp": ("tcp_dst",),
    "ip_proto/udp": ("udp_src", "udp_dst"),
    "ip_proto/icmp": ("icmpv4_type",),
    "vlan_vid": ("vlan_vid", "vlan_pcp"),
}
_GROUPS = (1, 2, 3)
_METERS = (1, 2, 3)


class Traffic:
    """With `ties`, entries of one priority may overlap, which leaves forwarding undefined."""

    def __init__(self, seed: int, *, ties: bool = False) -> None:
        self._random = Random(seed)
        self._ties = ties
        self._unnamed_groups: list[int] = []

    def command(self) -> bytes:
        kinds = (self._flow_mod, self._group_mod, self._meter_mod)
        return self._random.choices(kinds, weights=(88, 8, 4))[0]()

    def frame(self) -> bytes:
        choose = self._random.choice
        ethertype, payload = choose((self._arp, self._ipv4, self._ipv4, self._ipv6))()
        frame = of.ethernet(ethertype, payload, to=choose(_MACS), sender=choose(_MACS))
        if self._random.random() < 0.4:
            return of.tagged(frame, choose((0, 5)) << 13 | choose(_VLANS))
        return frame

    def packet_out(self) -> bytes:
        return of.packet_out(self.frame(), of.output(of.TABLE), in_port=self._random.choice(PORTS))

    def _flow_mod(self) -> bytes:
        choose = self._random.choice
        (command,) = self._random.choices(range(5), weights=(70, 4, 10, 4, 12))
        kind = self._random.randrange(len(_KINDS_OF_MATCH))
        names = _KINDS_OF_MATCH[kind].split()
        table = self._random.randrange(TABLES)
        deletes = command >= of.DELETE
        flags = (0, of.SEND_FLOW_REMOVED, of.CHECK_OVERLAP, of.RESET_COUNTS)
        return of.flow_mod(
            of.match(**{name.split("/")[0]: choose(_VALUES[name]) for name in names}),
            b"" if deletes else self._instructions(table, names),
            command=command,
            table=choose((table, table, of.EVERY_TABLE)) if deletes else table,
            priority=choose((0, 1)) + (0 if self._ties else 2 * kind),
            cookie=choose((0, 1, 2, 3)),
            cookie_mask=0 if command == of.ADD else choose((0, 0, 1, 3)),
            hard_s=choose((0, 0, 5000)),
            out_port=choose((of.ANY, of.ANY, choose(PORTS))),
            out_group=choose((of.ANY, of.ANY, of.ANY, choose(_GROUPS))),
            flags=choose(flags) if command == of.ADD else 0,
        )

    def _instructions(self, table: int, names: list[str]) -> bytes:
        def sometimes(chance: float, instruction: bytes) -> bytes:
            return instruction if self._random.random() < chance else b""

        # Open vSwitch 3.1 aborts on deleting a group that one entry names twice.
        self._unnamed_groups = self._random.sample(_GROUPS, len(_GROUPS))
        applied = self._actions(names)
        if "vlan_vid/none" in names:
            applied.insert(0, sometimes(0.6, self._push_vlan()))
        elif "vlan_vid" in names or "vlan_vid/any" in names:
            applied.append(sometimes(0.6, of.POP_VLAN + self._exit()))
        # What is written is carried out after later tables, which may have popped the tag.
        written = self._actions([name for name in names if name != "vlan_vid"])
        written.append(sometimes(0.2, self._push_vlan()))
        metadata = self._random.choice(((1, 1), (0, 1), (3, 3), (2, 2)))
        later = self._random.randint(table + 1, TABLES)
        return (
            sometimes(0.15, of.meter(self._random.choice(_METERS)))
            + sometimes(0.8, of.apply(*applied))
            + sometimes(0.1, of.CLEAR)
            + sometimes(0.4, of.write(*written))
            + sometimes(0.3, of.write_metadata(*metadata))
            + sometimes(0.7 if later < TABLES else 0, of.goto(later))
        )

    def _actions(self, names: list[str]) -> list[bytes]:
        """Only those that suit a frame with such a match: Open vSwitch refuses the others."""
        fields = ["eth_dst", "eth_src"]
        for name in names:
            fields += _REWRITTEN.get(name, ())
        choices = [self._set(field) for field in fields] + [self._exit() for _ in fields]
        if {"eth_type/ipv4", "eth_type/ipv6"} & set(names):
            choices += [of.DEC_TTL, of.set_ttl(9)]
        return self._random.sample(choices, self._random.randint(1, 4))

    def _set(self, field: str) -> bytes:
        value = self._random.choice(_VALUES[field])
        assert isinstance(value, int)
        return of.set_field(field, value)

    def _push_vlan(self) -> bytes:
        # Open vSwitch does not copy the old tag into the new, as the specification asks.
        return of.PUSH_VLAN + self._set("vlan_vid") + self._set("vlan_pcp")

    def _exit(self) -> bytes:
        if self._unnamed_groups and self._random.random() < 0.15:
            return of.group(self._unnamed_groups.pop())
        reserved = (of.IN_PORT, of.FLOOD, of.ALL, of.CONTROLLER)
        return of.output(self._random.choice(PORTS * 2 + reserved))

    def _group_mod(self) -> bytes:
        choose = self._random.choice
        command = choose((of.ADD, of.ADD, of.ADD, of.MODIFY, of.MODIFY, None))
        if command is None:
            return of.delete_group(choose(_GROUPS))
        group_type = choose((of.GROUP_ALL, of.GROUP_INDIRECT, of.GROUP_FAILOVER))
        buckets = [
            of.bucket(
                *self._random.sample([self._set("eth_dst"), of.output(choose(PORTS))], 2),
                port=choose((*PORTS, 77)) if group_type == of.GROUP_FAILOVER else of.ANY,
            )
            for _ in range(1 if group_type == of.GROUP_INDIRECT else self._random.randint(0, 3))
        ]
        return of.group_mod(choose(_GROUPS), group_type, *buckets, command=command)

    def _meter_mod(self) -> bytes:
        """With rates that no test comes near: what a meter drops hangs on time."""
        choose = self._random.choice
        command = choose((0, 0, 0, 0, 1, 1, 2))
        if command == 2:
            return of.meter_mod(command, choose((*_METERS, *_METERS, of.EVERY_METER)))
        flags = choose((of.KBPS, of.PKTPS)) | choose((0, of.BURST)) | choose((0, of.STATS))
        bands = [of.drop_band(rate, rate) for rate in (10**6, 2 * 10**6)[: choose((1, 2))]]
        return of.meter_mod(command, choose(_METERS), *bands, flags=flags)

    def _arp(self) -> tuple[int, bytes]:
        choose = self._random.choice
        ends = b"".join(choose(_MACS).to_bytes(6) + choose(_IPV4).to_bytes(4) for _ in range(2))
        return 0x0806, pack("!HHBBH", 1, 0x0800, 6, 4, choose((1, 2))) + ends + bytes(18)

    def _ipv4(self) -> tuple[int, bytes]:
        choose = self._random.choice
        protocol = choose((1, 6, 17))
        addresses = pack("!II", choose(_IPV4), choose(_IPV4))
        segment = self._segment(protocol, addresses)
        service = choose((0, 46)) << 2
        header = pack("!BBHIBBH", 0x45, service, 20 + len(segment), 0, 64, protocol, 0) + addresses
        return 0x0800, header[:10] + _checksum(header) + header[12:] + segment

    def _ipv6(self) -> tuple[int, bytes]:
        choose = self._random.choice
        protocol = choose((17, 58))
        addresses = choose(_IPV6).to_bytes(16) + choose(_IPV6).to_bytes(16)
        segment = self._segment(protocol, addresses)
        return 0x86DD, pack("!IHBB", 6 << 28, len(segment), protocol, 255) + addresses + segment

    def _segment(self, protocol: int, addresses: bytes) -> bytes:
        choose = self._random.choice
        ports = pack("!HH", choose(_SERVICES), choose(_SERVICES))
        start, checksum_offset = {
            # Open vSwitch gets the checksum of an all-zero message wrong, hence the identifier.
            1: (pack("!B3xH", choose((0, 8)), 1), 2),
            6: (ports + pack("!IIBB", 1, 0, 0x50, 2), 16),
            17: (ports + pack("!H", 32), 6),
            58: (pack("!B7x", 135) + choose(_IPV6).to_bytes(16) + b"\x01\x01\x02", 2),
        }[protocol]
        segment = start.ljust(32, b"\0")
        pseudo_header = b"" if protocol == 1 else addresses + pack("!HH", protocol, len(segment))
        checksum = _checksum(pseudo_header + segment)
        return segment[:checksum_offset] + checksum + segment[checksum_offset + 2 :]


def _checksum(data: bytes) -> bytes:
    total = sum(int.from_bytes(data[start : start + 2]) for start in range(0, len(data), 2))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return (total ^ 0xFFFF).to_bytes(2)
