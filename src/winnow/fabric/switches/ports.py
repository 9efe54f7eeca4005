"""The ports of a switch: their state, their configuration, and how a reply describes them."""

from functools import lru_cache
from struct import Struct as Layout
from struct import pack

from msgspec import Struct, field

CONFIG_PORT_DOWN = 1
CONFIG_NO_RECV = 4
CONFIG_NO_FWD = 32
CONFIG_NO_PACKET_IN = 64
KNOWN_CONFIG = CONFIG_PORT_DOWN | CONFIG_NO_RECV | CONFIG_NO_FWD | CONFIG_NO_PACKET_IN

STATE_LINK_DOWN = 1
STATE_LIVE = 4

PORT_ADDED, PORT_DELETED, PORT_MODIFIED = range(3)

PORT = Layout("!I4x6s2x16sIIIIIIII")
_TEN_GIGABIT_COPPER = 1 << 6 | 1 << 11
_SPEED_KBIT_S = 10_000_000


class Counters(Struct, kw_only=True, gc=False):
    """The packet and byte counts that statistics give for a port, entry, group or meter."""

    packet_count: int = 0
    byte_count: int = 0

    def count(self, size_bytes: int) -> None:
        self.packet_count += 1
        self.byte_count += size_bytes

    def packed_counts(self) -> bytes:
        return pack("!QQ", self.packet_count, self.byte_count)


class Port(Struct, gc=False):
    switch: int
    number: int
    link_up: bool = True
    config: int = 0
    received: Counters = field(default_factory=Counters)
    sent: Counters = field(default_factory=Counters)

    @property
    def is_live(self) -> bool:
        return self.link_up and not self.config & CONFIG_PORT_DOWN

    @property
    def may_send(self) -> bool:
        return not self.config & (CONFIG_PORT_DOWN | CONFIG_NO_FWD)

    def encode(self) -> bytes:
        return _encode(self.switch, self.number, self.link_up, self.config)


def address_of(switch: int, number: int) -> bytes:
    """A port's MAC address. It begins with 0a, so it cannot clash with the usual 02 of a host."""
    return (0x0A << 40 | (switch & 0xFFFFFF) << 16 | number & 0xFFFF).to_bytes(6)


# Each replay of a search describes the same ports.
@lru_cache(maxsize=32768)
def _encode(switch: int, number: int, link_up: bool, config: int) -> bytes:
    state = STATE_LINK_DOWN if not link_up else 0 if config & CONFIG_PORT_DOWN else STATE_LIVE
    identity = (number, address_of(switch, number), (b"s%d-eth%d" % (switch, number))[:15])
    features = (_TEN_GIGABIT_COPPER, _TEN_GIGABIT_COPPER, _TEN_GIGABIT_COPPER, 0)
    return PORT.pack(*identity, config, state, *features, _SPEED_KBIT_S, _SPEED_KBIT_S)
