"""Commands as a careless controller writes them: well framed, but with any value in any place.

The differences from Open vSwitch that docs/switch.md lists are left out.
"""

from collections.abc import Mapping
from random import Random
from struct import pack
from typing import TypeVar

from tests.fabric import messages as of
from tests.fabric.traffic import PORTS, Traffic

T = TypeVar("T")

_MATCHES: tuple[Mapping[str, of.Value], ...] = (
    *({"in_port": port} for port in (0, 1, 77, of.LOCAL, of.CONTROLLER, of.ANY)),
    *({"vlan_vid": vid} for vid in (0, 10, 0x1000, 0x100A, (0x1000, 0x1000), (10, 0xFFF))),
    {"vlan_vid": (0, 0x1000)},
    {"vlan_vid": 0x100A, "vlan_pcp": 5},
    {"vlan_vid": 10, "vlan_pcp": 0},
    {"vlan_pcp": 0},
    *({"eth_type": ethertype} for ethertype in (0, 0x0800, 0x0806, 0x86DD, 0x8100)),
    *(
        {"eth_type": ethertype, "ip_proto": protocol, **rest}
        for ethertype in (0x0800, 0x86DD, 0x0806)
        for protocol, field in ((1, "icmpv4_type"), (6, "tcp_dst"), (17, "udp_dst"))
        for rest in ({}, {field: 8})
    ),
    {"eth_type": 0x0800, "ip_proto": 58, "icmpv6_type": 135},
    {"eth_type": 0x86DD, "ip_proto": 58, "icmpv6_type": 135},
    {"eth_type": 0x0806, "ipv4_dst": 1},
    {"ipv4_dst": (0, 0)},
    {"eth_dst": (0, 0)},
    {"metadata": (0, 0)},
    *[{}] * 8,
)
_SET = {
    "eth_dst": 5, "vlan_vid": 0x100B, "vlan_pcp": 3, "ip_dscp": 1, "ip_ecn": 1, "ipv4_dst": 7,
    "ipv6_dst": 7, "tcp_dst": 7, "udp_dst": 7, "icmpv4_type": 3, "icmpv6_type": 136, "arp_op": 2,
    "arp_tpa": 7,
}  # fmt: skip
_REWRITES = (
    *(of.set_field(*each) for each in _SET.items()),
    of.set_field("vlan_vid", 11),
    of.set_field("vlan_vid", 0x1000),
    *[of.PUSH_VLAN + of.set_field("vlan_vid", 0x100C) + of.set_field("vlan_pcp", 1)] * 2,
    *[of.POP_VLAN] * 2,
    of.DEC_TTL,
    of.set_ttl(9),
    pack("!HHI", 21, 8, 3),  # set-queue
)
_EXITS = (
    *map(of.output, (*PORTS * 3, 77, of.IN_PORT, of.FLOOD, of.ALL, of.CONTROLLER, of.LOCAL)),
    of.output(of.ANY),
)
_GROUPS = tuple(map(of.group, (1, 1, 2, 2, of.ANY)))


class Careless:
    def __init__(self, seed: int) -> None:
        self._random = Random(seed)
        self._traffic = Traffic(seed)

    def flow_mod(self) -> bytes:
        applied = self._actions()
        written = of.write(*(action for action in self._actions() if action not in applied))
        instructions = [
            of.apply(*applied),
            *self._seldom([], [written], [written] * 2),
            *self._seldom([], [of.CLEAR], [of.goto(0)], [of.write_metadata(3, 1)]),
        ]
        return of.flow_mod(
            of.match(**self._random.choice(_MATCHES)),
            b"".join(self._random.sample(instructions, len(instructions))),
            command=self._seldom(of.ADD, of.MODIFY, of.MODIFY_STRICT, of.DELETE, of.DELETE_STRICT),
            table=self._seldom(0, 0, of.EVERY_TABLE),
            priority=self._random.randrange(0x10000),
            cookie=self._seldom(0, 1, 2**64 - 1),
            cookie_mask=self._seldom(0, 1, 3),
            buffer_id=self._seldom(of.NO_BUFFER, 0, of.NO_BUFFER),
            out_port=self._seldom(of.ANY, 0, 1),
            out_group=self._seldom(of.ANY, 0, of.EVERY_GROUP),
            flags=self._seldom(0, of.CHECK_OVERLAP, 8, 16, 32),
        )

    def group_mod(self) -> bytes:
        choose = self._random.choice
        group_type = choose(range(4))
        buckets = [
            of.bucket(
                *self._actions(_EXITS),
                weight=self._seldom(int(group_type == of.GROUP_SELECT), 0, 1),
                port=self._seldom(
                    1 if group_type == of.GROUP_FAILOVER else of.ANY, 0, 1, 77, of.ANY
                ),
                watch_group=self._seldom(of.ANY, 0, 1, 2),
            )
            # The two switches need not choose the same of a select group's buckets.
            for _ in range(choose((0, 1, 1, 1, 1 if group_type == of.GROUP_SELECT else 2)))
        ]
        command = self._seldom(of.ADD, of.MODIFY, 2)
        return of.group_mod(self._seldom(choose((1, 2)), 0), group_type, *buckets, command=command)

    def packet_out(self) -> bytes:
        in_port = self._random.choice((1, 2, of.CONTROLLER, of.LOCAL, of.ANY, of.FLOOD))
        return of.packet_out(self._traffic.frame(), *self._actions(), in_port=in_port)

    def _actions(self, exits: tuple[bytes, ...] = _EXITS + _GROUPS) -> list[bytes]:
        rewrites = self._random.choices(_REWRITES, k=self._random.choice((0, 0, 1, 1, 2)))
        return [*dict.fromkeys(rewrites), self._random.choice(exits)]

    def _seldom(self, usual: T, *odd: T) -> T:
        return self._random.choice(odd) if self._random.random() < 0.15 else usual
