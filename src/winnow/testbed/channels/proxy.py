"""The proxy between the target's processes: it answers at each front port, and sees who calls.

While a process is down, the ports that lead to it refuse, as its own would. While it is starting,
a caller waits, and is put through once the process listens.
"""

import socket
from collections.abc import Callable
from functools import cache, partial
from itertools import count

from winnow.testbed.channels.addresses import Addresses, Endpoint, ProcessId
from winnow.testbed.channels.conditions import affects
from winnow.testbed.channels.owners import far_inode, holds_socket
from winnow.testbed.channels.poller import OpenWire, Poller, Wire
from winnow.testbed.channels.ports import LOOPBACK
from winnow.testbed.channels.relay import Relay
from winnow.testbed.exchange import Exchange
from winnow.testbed.processes.machine import Machine
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.processes import keys_of

_MAX_RELAYS = 2000


class Proxy:
    def __init__(
        self,
        layout: Layout,
        addresses: Addresses,
        machines: list[Machine],
        poller: Poller,
        exchange: Exchange,
        warn: Callable[[str], None],
    ) -> None:
        self._layout = layout
        self._addresses = addresses
        self._machines = machines
        self._poller = poller
        self._exchange = exchange
        self._warn = warn
        self._listeners: dict[Endpoint, socket.socket] = {}
        self._relays: list[Relay] = []
        self._latest: dict[tuple[ProcessId, Endpoint], Relay] = {}  # of each caller, open or not
        self._numbers = count()
        # Reading a key takes a millisecond, which not every connection should pay.
        self._wire_opener = cache(self._make_wire_opener)

    def process_started(self, process: ProcessId) -> None:
        for endpoint in self._addresses.endpoints:
            if endpoint.owner == process:
                address = (LOOPBACK, endpoint.front_port)
                listener = socket.create_server(address, backlog=_MAX_RELAYS)
                listener.setblocking(False)
                self._listeners[endpoint] = listener
                self._poller.watch(listener.fileno(), partial(self._accept, endpoint))

    def process_ended(self, process: ProcessId) -> None:
        for endpoint in [each for each in self._listeners if each.owner == process]:
            listener = self._listeners.pop(endpoint)
            self._poller.forget(listener.fileno())
            listener.close()
        for relay in self._relays:
            if process in relay.ends:
                relay.close(resetting=[process])
        self._wire_opener.cache_clear()  # it may come back with new keys

    def reset(self, line: Line) -> bool:
        """Resets the connections that the line names. False if there were none."""
        relays = [each for each in self._relays if each.is_open and affects(line, each.request)]
        for relay in relays:
            relay.reset()
        return bool(relays)

    def is_in_use(self, line: Line) -> bool:
        """Whether any connection of this run has gone a way that the line cuts."""
        ways = (way for relay in self._latest.values() for way in (relay.request, relay.reply))
        return any(affects(line, way) for way in ways)

    def complaints(self) -> list[str]:
        return sorted({relay.complaint for relay in self._relays} - {""})

    def tend(self) -> None:
        if not all([relay.tend() for relay in self._relays]):  # noqa: C419 (each must be tended)
            self._relays = [relay for relay in self._relays if relay.is_open]

    def _accept(self, endpoint: Endpoint) -> None:
        try:
            connection, (source, _) = self._listeners[endpoint].accept()
        except OSError:
            return
        if len(self._relays) >= _MAX_RELAYS:
            self._warn(f"the replicas keep over {_MAX_RELAYS} connections to each other")
            connection.close()
            return
        connection.setblocking(False)
        caller = self._addresses.callers.get(source) or self._look_up(connection, endpoint)
        relay = Relay(
            next(self._numbers),
            caller,
            endpoint,
            self._layout.channels[endpoint.channel],
            connection,
            # To each end, Winnow stands in for the other.
            (
                self._wire_opener(endpoint.channel, endpoint.owner, True),
                self._wire_opener(endpoint.channel, caller, False),
            ),
            self._exchange,
            self._warn,
        )
        self._relays.append(relay)
        self._latest[caller, endpoint] = relay
        relay.tend()

    def _look_up(self, connection: socket.socket, endpoint: Endpoint) -> ProcessId:
        inode = far_inode(connection)
        for machine in self._machines if inode else ():
            for member in machine.members.values():
                if holds_socket(member.pids(), inode):
                    return member.id
        self._warn(
            f'some callers of port "{endpoint.channel}" could not be told, so no partition applied '
            "to them (see docs/several-processes.md)"
        )
        return ProcessId(endpoint.owner.machine, "")

    def _make_wire_opener(self, channel: str, standing_for: ProcessId, is_server: bool) -> OpenWire:
        spec = self._layout.channels[channel]
        keys = keys_of(spec.tls)
        if keys is None:
            return partial(Wire, self._poller, is_urgent=True)
        from winnow.testbed.channels.tls import TlsWire, tls_context

        machine = self._machines[standing_for.machine]
        values = machine.members.get(standing_for.name, machine.main).placeholders
        context = tls_context(keys, values, is_server=is_server, is_http2=spec.framing == "http2")

        def complain(reason: str) -> None:
            self._warn(f'TLS failed on port "{channel}": {reason}')

        return partial(TlsWire, self._poller, context=context, on_error=complain, is_urgent=True)
