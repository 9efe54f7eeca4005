"""The proxy between replicas.

Each replica is given its own address for each other one, so the port that a connection arrives on
tells both of its ends. While a replica is down, the ports that lead to it refuse, as its own would.
"""

import socket
from functools import partial
from itertools import count

from winnow.testbed.dialing import Dial
from winnow.testbed.exchange import Exchange
from winnow.testbed.framing import MAX_MESSAGE_BYTES, SPLITTERS, Splitter
from winnow.testbed.policy import Channel
from winnow.testbed.poller import Poller, Wire
from winnow.testbed.ports import LOOPBACK, Ports
from winnow.testbed.recording import Recording
from winnow.trace.events import Route

_MAX_RELAYS = 2000


class PeerProxy:
    def __init__(
        self,
        peer_ports: list[int],
        ports: Ports,
        split: Splitter,
        poller: Poller,
        exchange: Exchange,
        recording: Recording,
    ) -> None:
        self.split = split
        self.poller = poller
        self.exchange = exchange
        self.recording = recording
        self._peer_ports = peer_ports
        replicas = range(len(peer_ports))
        self._ports = {
            (caller, callee): peer_ports[callee] if caller == callee else ports.reserve()
            for caller in replicas
            for callee in replicas
        }
        self._listeners: dict[tuple[int, int], socket.socket] = {}
        self._relays: list[_Relay] = []
        self.numbers = count()

    def addresses_for(self, caller: int) -> str:
        callees = range(len(self._peer_ports))
        return ",".join(f"{LOOPBACK}:{self._ports[caller, callee]}" for callee in callees)

    def replica_started(self, callee: int) -> None:
        for caller in range(len(self._peer_ports)):
            if caller != callee:
                listener = socket.create_server((LOOPBACK, self._ports[caller, callee]))
                listener.setblocking(False)
                self._listeners[caller, callee] = listener
                self.poller.watch(listener.fileno(), partial(self._accept, caller, callee))

    def replica_ended(self, replica: int) -> None:
        for ends in [ends for ends in self._listeners if ends[1] == replica]:
            listener = self._listeners.pop(ends)
            self.poller.forget(listener.fileno())
            listener.close()
        for relay in self._relays:
            if replica in relay.ends:
                relay.close(dead=replica)

    def _accept(self, caller: int, callee: int) -> None:
        try:
            connection, _ = self._listeners[caller, callee].accept()
        except OSError:
            return
        if len(self._relays) >= _MAX_RELAYS:
            self.recording.warn(f"the replicas keep over {_MAX_RELAYS} connections to each other")
            connection.close()
            return
        connection.setblocking(False)
        relay = _Relay(self, (caller, callee), connection, Dial(self._peer_ports[callee]))
        self._relays.append(relay)
        relay.tend()

    def tend(self) -> None:
        if not all([relay.tend() for relay in self._relays]):  # noqa: C419 (each must be tended)
            self._relays = [relay for relay in self._relays if relay.is_open]


class _Flow:
    """One direction of a relay."""

    def __init__(self, proxy: PeerProxy, channel: Channel):
        self._proxy = proxy
        self._unframed = b""
        self.channel = channel
        self.sender_is_done = False
        self.receiver_was_told = False

    def read(self, data: bytes) -> None:
        messages, self._unframed = self._proxy.split(self._unframed + data)
        for message in messages:
            self._proxy.exchange.send(self.channel, message)
        if len(self._unframed) > MAX_MESSAGE_BYTES:
            self._proxy.recording.warn(
                f"replica {~self.channel.source} sent a peer over {MAX_MESSAGE_BYTES:,} bytes "
                "that make no whole message; is `framing` under [peers] right?"
            )
            self._send_rest()

    def end(self) -> None:
        self._send_rest()
        self.sender_is_done = True

    def _send_rest(self) -> None:
        if self._unframed:
            self._proxy.exchange.send(self.channel, self._unframed)
            self._unframed = b""

    def pass_on_the_end(self, receiver: Wire) -> None:
        """A replica that sends and hangs up has still sent, so its messages go first."""
        is_in_transit = self._proxy.exchange.conditions.is_in_transit(self.channel)
        is_drained = not (self.channel.held or is_in_transit or receiver.has_unsent)
        if self.sender_is_done and is_drained and not self.receiver_was_told:
            receiver.end_writing()
            self.receiver_was_told = True


class _Relay:
    """One connection from a replica to another. Nothing is read until the callee answers."""

    def __init__(
        self, proxy: PeerProxy, ends: tuple[int, int], connection: socket.socket, dial: Dial
    ) -> None:
        self._proxy = proxy
        self._accepted = connection
        self._dial = dial
        self._wires: list[Wire] = []
        self.ends = ends
        self.is_open = True
        caller, callee = ends
        number = next(proxy.numbers)
        reset = self.close if proxy.split is SPLITTERS["opaque"] else None
        self._flows = (
            _Flow(
                proxy,
                Channel(
                    ~caller,
                    ~callee,
                    lambda data: self._wires[1].write(data),
                    0,
                    Route("peer", "controller", "controller", number, False),
                    reset,
                ),
            ),
            _Flow(
                proxy,
                Channel(
                    ~callee,
                    ~caller,
                    lambda data: self._wires[0].write(data),
                    0,
                    Route("peer", "controller", "controller", number, True),
                    reset,
                ),
            ),
        )

    def tend(self) -> bool:
        """Carries on with connecting or closing. False once it is closed."""
        if not self.is_open:
            return False
        there, back = self._flows
        if not self._wires:
            self._connect()
        elif there.sender_is_done or back.sender_is_done:
            there.pass_on_the_end(self._wires[1])
            back.pass_on_the_end(self._wires[0])
            if there.receiver_was_told and back.receiver_was_told:
                self.close()
        return self.is_open

    def _connect(self) -> None:
        poller = self._proxy.poller
        dialed = self._dial.attempt(poller.now_s)
        if dialed:
            self._wires = [
                Wire(poller, connection, flow.read, flow.end, is_urgent=True)
                for connection, flow in zip((self._accepted, dialed), self._flows, strict=True)
            ]

    def close(self, dead: int | None = None) -> None:
        if not self.is_open:
            return
        self.is_open = False
        self._dial.cancel()
        for flow in self._flows:
            self._proxy.exchange.close(flow.channel)
        for replica, wire in zip(self.ends, self._wires, strict=False):
            wire.close(reset=replica == dead)
        self._accepted.close()
