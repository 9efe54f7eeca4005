"""The connections of switches that have lost power, which a replica still takes to be open.

    switch-power-loss      no FIN is sent, and what the replica writes from now on goes nowhere
    switch-up              the switch dials again, so the replica has two connections from it
    the replica writes     the switch knows nothing of the old connection, and resets it

A replica that never writes, and has not asked TCP to keep the connection alive, never finds out.
"""

from dataclasses import dataclass
from math import inf

from winnow.testbed.system.poller import Wire
from winnow.testbed.wire.exchange import Exchange

_FIRST_RETRY_S = 0.2  # TCP sends a lost segment again after this long, and then half as often
_MOST_CONNECTIONS = 256  # beyond these, the oldest is reset


@dataclass(eq=False)
class _HalfOpen:
    switch: int
    off_until_s: float  # when its switch was last seen without power
    keepalive_at_s: float
    retry_at_s: float = inf
    retry_s: float = _FIRST_RETRY_S


class HalfOpenConnections:
    def __init__(self, exchange: Exchange) -> None:
        self._poller, self._network = exchange.poller, exchange.network
        self._connections: dict[Wire, _HalfOpen] = {}
        self._last_ended_s = -inf
        # The switches whose last connection in use is half open. The replica may be turning their
        # new ones away for that reason, which is then its own choice, and no lack of a connection.
        self.switches: set[int] = set()

    def add(self, switch: int, wire: Wire) -> None:
        now_s = self._poller.now_s
        self._connections[wire] = _HalfOpen(switch, now_s, now_s + wire.keepalive_in_s)
        self.switches.add(switch)
        if len(self._connections) > _MOST_CONNECTIONS:
            self.end(next(iter(self._connections)))

    def note_write(self, wire: Wire) -> None:
        connection = self._connections.get(wire)
        if connection and (connection.retry_at_s == inf or self._network.is_up(connection.switch)):
            connection.retry_at_s = self._poller.now_s

    def tend(self, now_s: float) -> None:
        """Resets each connection on which a segment has reached a switch that has power again."""
        for wire, each in list(self._connections.items()) if self._connections else ():
            is_up = self._network.is_up(each.switch)
            each.off_until_s = each.off_until_s if is_up else now_s
            if now_s >= each.keepalive_at_s or (is_up and now_s >= each.retry_at_s):
                self.end(wire)
            elif now_s >= each.retry_at_s:
                each.retry_at_s, each.retry_s = now_s + each.retry_s, 2 * each.retry_s

    def end(self, wire: Wire) -> None:
        wire.close(reset=True)
        if self._connections.pop(wire, None):
            self._last_ended_s = self._poller.now_s
            self.switches &= {each.switch for each in self._connections.values()}

    def end_all(self) -> None:
        for wire in list(self._connections):
            self.end(wire)

    def noticed_by_s(self, timeout_s: float) -> float:
        """When a replica knows of them all, if it finds a dead connection within `timeout_s`."""
        deadlines_s = (each.off_until_s + timeout_s for each in self._connections.values())
        return max((self._last_ended_s, *deadlines_s))
