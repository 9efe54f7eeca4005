"""A switch's connections to the replicas: their roles, and which of them hears of what."""

from struct import Struct as Layout

from msgspec import Struct

from winnow.fabric.openflow.wire import ALL_ONES_64, HEADER, VERSION, Error, RefusalError, Type

ROLE = Layout("!I4xQ")
NO_CHANGE, EQUAL, MASTER, SLAVE = range(4)

# For packet-in, port-status and flow-removed in turn: the reasons that a master or an equal
# hears of, then those that a slave does.
ASYNC_MASKS = Layout("!6I")
_DEFAULT_ASYNC_MASKS = (0b011, 0, 0b111, 0b111, 0b1111, 0)
_FIRST_MASK = {Type.PACKET_IN: 0, Type.PORT_STATUS: 2, Type.FLOW_REMOVED: 4}

_VERSION_BITMAP = 1


class ControllerConnection(Struct, gc=False):
    replica: int
    greeted: bool = False  # until the versions are agreed, the switch volunteers nothing
    role: int = EQUAL
    async_masks: tuple[int, ...] = _DEFAULT_ASYNC_MASKS
    miss_send_length: int = 128


class ControllerConnections:
    def __init__(self) -> None:
        self.by_replica: dict[int, ControllerConnection] = {}
        self.master: int | None = None
        self.generation_id: int | None = None

    def open(self, replica: int) -> None:
        self.close(replica)
        self.by_replica[replica] = ControllerConnection(replica)

    def close(self, replica: int) -> None:
        self.by_replica.pop(replica, None)
        if self.master == replica:
            self.master = None

    def audience(self, message_type: Type, reason: int) -> list[int]:
        """The replicas that want this asynchronous message."""
        first = _FIRST_MASK[message_type]
        return [
            replica
            for replica, channel in self.by_replica.items()
            if channel.greeted
            and channel.async_masks[first + (channel.role == SLAVE)] >> reason & 1
        ]

    def request_role(self, channel: ControllerConnection, role: int, generation_id: int) -> bool:
        """Returns whether the role changed."""
        if role > SLAVE:
            raise RefusalError(Error.ROLE_BAD_ROLE, f"there is no role {role}")
        if role in (MASTER, SLAVE):
            # Generation ids wrap around: one is older if the difference is negative in 64 bits.
            if self.generation_id is not None and (generation_id - self.generation_id) >> 63 & 1:
                raise RefusalError(Error.ROLE_STALE)
            self.generation_id = generation_id
        if role in (NO_CHANGE, channel.role):
            return False
        if role == MASTER:
            if self.master is not None:
                self.by_replica[self.master].role = SLAVE  # OpenFlow 1.3 does not tell it
            self.master = channel.replica
        elif channel.role == MASTER:
            self.master = None
        channel.role = role
        return True

    def role_reply(self, channel: ControllerConnection) -> bytes:
        generation_id = ALL_ONES_64 if self.generation_id is None else self.generation_id
        return ROLE.pack(channel.role, generation_id)


def offers_our_version(hello: bytes) -> bool:
    offset = HEADER.size
    while offset + 8 <= len(hello):
        if int.from_bytes(hello[offset : offset + 2]) == _VERSION_BITMAP:
            return bool(int.from_bytes(hello[offset + 4 : offset + 8]) >> VERSION & 1)
        length = int.from_bytes(hello[offset + 2 : offset + 4])
        offset += max(length + 7 & ~7, 8)
    return hello[0] >= VERSION
