"""A switch's connections to the controller's replicas: the role of each (master, slave or equal),
and which asynchronous messages each is sent.
"""

from struct import Struct as Layout

from msgspec import Struct

from winnow.fabric.openflow.wire import (
    ALL_ONES_64,
    Error,
    RefusalError,
    offers_our_version,
)

ROLE = Layout("!I4xQ")
NO_CHANGE, EQUAL, MASTER, SLAVE = range(4)

# Which asynchronous messages a connection gets, as a bit for each reason. There are two masks each
# for packet-in, port-status and flow-removed: first for a master or an equal, then for a slave.
ASYNC_MASKS = Layout("!6I")
_DEFAULT_ASYNC_MASKS = (0b011, 0, 0b111, 0b111, 0b1111, 0)
_FIRST_MASK = {"PACKET_IN": 0, "PORT_STATUS": 2, "FLOW_REMOVED": 4}


class ControllerConnection(Struct, gc=False):
    replica: int
    greeted: bool = False  # until the versions are agreed, it gets no asynchronous messages
    role: int = EQUAL
    async_masks: tuple[int, ...] = _DEFAULT_ASYNC_MASKS
    miss_send_length: int = 128

    def require_write_access(self) -> None:
        if self.role == SLAVE:
            raise RefusalError(Error.IS_SLAVE)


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

    def audience(self, message_type: str, reason: int) -> list[int]:
        """The replicas that are to get a packet-in, port-status or flow-removed with this
        reason.
        """
        first = _FIRST_MASK[message_type]
        return [
            replica
            for replica, channel in self.by_replica.items()
            if channel.greeted
            and channel.async_masks[first + (channel.role == SLAVE)] >> reason & 1
        ]

    def request_role(self, channel: ControllerConnection, role: int, generation_id: int) -> bool:
        """Carries out a ROLE_REQUEST, and returns whether the connection's role changed."""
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
                self.by_replica[self.master].role = SLAVE  # OpenFlow 1.3 sends it no message
            self.master = channel.replica
        elif channel.role == MASTER:
            self.master = None
        channel.role = role
        return True

    def role_reply(self, channel: ControllerConnection) -> bytes:
        generation_id = ALL_ONES_64 if self.generation_id is None else self.generation_id
        return ROLE.pack(channel.role, generation_id)


def require_our_version(hello: bytes) -> None:
    if not offers_our_version(hello):
        raise RefusalError(Error.HELLO_INCOMPATIBLE, "the controller does not offer OpenFlow 1.3")
