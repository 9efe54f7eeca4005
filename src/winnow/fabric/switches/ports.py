"""A switch's ports."""

from functools import lru_cache
from struct import Struct as Layout

from msgspec import Struct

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


class Port(Struct, gc=False):
    switch: int
    number: int
    link_up: bool = True
    config: int = 0
    received_packets: int = 0
    received_bytes: int = 0
    sent_packets: int = 0
    sent_bytes: int = 0

    @property
    def is_live(self) -> bool:
        return self.link_up and not self.config & CONFIG_PORT_DOWN

    @property
    def address(self) -> bytes:
        return _address(self.switch, self.number)

    def encode(self) -> bytes:
        return _encode(self.switch, self.number, self.link_up, self.config)


def _address(switch: int, number: int) -> bytes:
    """Locally administered, and apart from the 02:... addresses that hosts usually have."""
    return (0x0A << 40 | (switch & 0xFFFFFF) << 16 | number & 0xFFFF).to_bytes(6)


# Controllers poll every switch for its ports, which seldom change.
@lru_cache(maxsize=32768)
def _encode(switch: int, number: int, link_up: bool, config: int) -> bytes:
    state = STATE_LINK_DOWN if not link_up else 0 if config & CONFIG_PORT_DOWN else STATE_LIVE
    name = b"s%d-eth%d" % (switch, number)
    features = (_TEN_GIGABIT_COPPER, _TEN_GIGABIT_COPPER, _TEN_GIGABIT_COPPER, 0)
    speeds = (_SPEED_KBIT_S, _SPEED_KBIT_S)
    return PORT.pack(number, _address(switch, number), name[:15], config, state, *features, *speeds)
