"""A switch's ports."""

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
        """Locally administered, and apart from the 02:... addresses that hosts usually have."""
        return (0x0A << 40 | (self.switch & 0xFFFFFF) << 16 | self.number & 0xFFFF).to_bytes(6)

    def encode(self) -> bytes:
        state = STATE_LIVE if self.is_live else 0 if self.link_up else STATE_LINK_DOWN
        name = b"s%d-eth%d" % (self.switch, self.number)
        features = (_TEN_GIGABIT_COPPER, _TEN_GIGABIT_COPPER, _TEN_GIGABIT_COPPER, 0)
        speeds = (_SPEED_KBIT_S, _SPEED_KBIT_S)
        return PORT.pack(
            self.number, self.address, name[:15], self.config, state, *features, *speeds
        )
