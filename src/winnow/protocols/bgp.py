"""Names the messages of one BGP session, which ExaBGP decodes:

BGP OPEN restarting
BGP UPDATE withdraw 10.0.0.3/32, announce 10.0.0.4/32
BGP UPDATE end-of-rib
BGP NOTIFICATION 6.7
"""

from exabgp.bgp.message import EOR, Message, Notification, Open, Update
from exabgp.bgp.message.action import Action
from exabgp.bgp.message.direction import Direction
from exabgp.bgp.message.open.capability import Capability, Negotiated
from exabgp.bgp.message.update.nlri import INET, NLRI
from exabgp.logger import log

MARKER = Message.MARKER
HEADER_BYTES = Message.HEADER_LEN
_TYPES = {1: "OPEN", 2: "UPDATE", 3: "NOTIFICATION", 4: "KEEPALIVE", 5: "ROUTE-REFRESH"}
_RESTART_FLAG = 0x8

log.disable()  # or else its decoder needs a logger that only ExaBGP's own program sets up


class BgpSession:
    """How an UPDATE is read depends on the capabilities in both of the session's OPENs."""

    def __init__(self) -> None:
        # What has been agreed, as the receiver of each direction sees it.
        self._agreed = [Negotiated({"capability": {"aigp": True}}) for _ in range(2)]

    def label(self, message: bytes, is_reply: bool) -> str:
        """A message that cannot be decoded is named by its type alone."""
        number, body = message[HEADER_BYTES - 1], message[HEADER_BYTES:]
        try:
            details = self._details(number, body, is_reply)
        except (
            Exception
        ):  # ExaBGP raises many kinds, and to judge the message is up to its receiver
            details = ""
        return f"BGP {_TYPES.get(number, f'TYPE-{number}')} {details}".rstrip()

    def _details(self, number: int, body: bytes, is_reply: bool) -> str:
        decoded = Message.unpack(number, body, Direction.IN, self._agreed[is_reply])
        match decoded:
            case Open():
                self._agreed[is_reply].received(decoded)
                self._agreed[not is_reply].sent(decoded)
                restart = decoded.capabilities.get(Capability.CODE.GRACEFUL_RESTART)
                is_restarting = restart is not None and restart.restart_flag & _RESTART_FLAG
                return "restarting" if is_restarting else ""
            case EOR():
                return "end-of-rib"
            case Update():
                return ", ".join(sorted(map(_change, decoded.nlris), key=_withdrawals_first))
            case Notification():
                return f"{decoded.code}.{decoded.subcode}"
        return ""


def _change(route: NLRI) -> str:
    action = "withdraw" if route.action == Action.WITHDRAW else "announce"
    return f"{action} {route.cidr.prefix() if isinstance(route, INET) else route.safi}"


def _withdrawals_first(change: str) -> tuple[bool, str]:
    return change.startswith("announce"), change
