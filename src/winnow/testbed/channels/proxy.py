"""The proxy through which the target's processes talk to each other, so that Winnow can record and
disturb their messages. It listens on behalf of each port that the target declares.

While a process is down, calls to it are refused, as its own port would refuse them. While it is
starting, a caller waits, and is put through once the process listens. But a process may keep a port
closed, as a standby does. So once it has started, its ports are *marked*: a caller's reaper looks
whether anyone listens, and refuses the call if not. If a port has been seen to stay closed, all of
that name keep their marks through restarts too. A call that waits already can only be reset, which
no closed port does, so that is put off for long.
"""

import socket
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from itertools import count

from winnow.testbed.channels.addresses import Addresses, Endpoint, ProcessId
from winnow.testbed.channels.conditions import affects
from winnow.testbed.channels.hang_ups import HangUp
from winnow.testbed.channels.owners import far_inode, sockets_of
from winnow.testbed.channels.poller import OpenWire, Wire
from winnow.testbed.channels.ports import LOOPBACK
from winnow.testbed.channels.relay import Relay
from winnow.testbed.exchange import Exchange
from winnow.testbed.processes.diverting import is_closed
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import Member
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.processes import ChannelSpec, OpenFlowSpec, keys_of

_MAX_RELAYS = 2000
# For so long the next input waits until a killed process has let go of its sockets, and only the
# heartbeats pass. A slower one is waited for while the run goes on.
_SLOW_DEATH_S = 0.2
_LOOK_AT_THE_DYING_S = 0.005


def wire_opener(
    exchange: Exchange,
    spec: ChannelSpec | OpenFlowSpec,
    member: Member,
    is_server: bool,
    where: str,
) -> OpenWire:
    """Returns the function that opens one end of a connection, with TLS if `spec` asks for that.

    With TLS, Winnow presents the certificate of `member`, the process that it stands in for.
    `where` names the connection in a warning.
    """
    # Only a connection between the target's processes carries heartbeats, and so is urgent.
    poller, is_urgent = exchange.poller, isinstance(spec, ChannelSpec)
    if (keys := keys_of(spec.tls)) is None:
        return partial(Wire, poller, is_urgent=is_urgent)
    from winnow.testbed.channels.tls import TlsWire, tls_context

    def complain(reason: str) -> None:
        exchange.recording.warn(f"TLS failed {where}: {reason}")

    # The keys are not read before the first connection, since the controller may make them itself.
    is_http2 = isinstance(spec, ChannelSpec) and spec.framing == "http2"
    context = cache(partial(tls_context, keys, member.placeholders, is_server, is_http2))
    return lambda *ends: TlsWire(context(), complain, poller, *ends, is_urgent)


@dataclass(eq=False)
class Proxy:
    addresses: Addresses
    machines: list[Machine]
    exchange: Exchange
    has_started: Callable[[ProcessId], bool]
    patience_s: float  # the idle time for which a process that has started may yet come to listen

    def __post_init__(self) -> None:
        self._poller, self._warn = self.exchange.poller, self.exchange.recording.warn
        self._listeners: dict[Endpoint, socket.socket] = {}
        self._relays: list[Relay] = []
        self._hang_ups: list[HangUp] = []
        # Each caller's latest connection to each port.
        self._latest: dict[tuple[ProcessId, Endpoint], Relay] = {}
        self._numbers = count()
        self._is_starting_up = True
        self._restarting: set[Endpoint] = set()  # which have lost their marks for the time being
        self._may_stay_closed: set[str] = set()  # the names of such ports
        # Reading a key takes a millisecond, which not every connection should pay.
        self._wire_opener = cache(self._make_wire_opener)

    def process_started(self, process: ProcessId) -> None:
        for endpoint in self.addresses.endpoints:
            if endpoint.owner == process:
                if not (self._is_starting_up or endpoint.channel in self._may_stay_closed):
                    self.addresses.closed_mark(endpoint).unlink(missing_ok=True)
                    self._restarting.add(endpoint)
                address = (LOOPBACK, endpoint.front_port)
                listener = socket.create_server(address, backlog=_MAX_RELAYS)
                listener.setblocking(False)
                self._listeners[endpoint] = listener
                self._poller.watch(listener.fileno(), partial(self._accept, endpoint))

    def process_ended(self, process: ProcessId, longest_s: float) -> None:
        """Its peers are told once its sockets have closed, or else after `longest_s`."""
        for endpoint in [each for each in self._listeners if each.owner == process]:
            listener = self._listeners.pop(endpoint)
            self._poller.forget(listener.fileno())
            listener.close()
        for in_vain in [each for each in self._hang_ups if each.peer == process]:
            in_vain.abandon()
            self._hang_ups.remove(in_vain)
        began_s = self._poller.real_s
        for relay in [each for each in self._relays if process in each.ends]:
            hang_up = relay.close_after(process, began_s + max(longest_s, _SLOW_DEATH_S))
            if hang_up and hang_up.tend(began_s):
                self._hang_ups.append(hang_up)
        while self.awaits_a_death and self._poller.real_s < began_s + _SLOW_DEATH_S:
            dying = next(each for each in self._hang_ups if each.awaits_a_death)
            if not dying.tend(self._poller.real_s, _LOOK_AT_THE_DYING_S):
                self._hang_ups.remove(dying)
            self._poller.keep_up()
        self._wire_opener.cache_clear()  # the process may have new TLS keys when it starts again

    def close(self) -> None:
        while self._hang_ups:
            self._hang_ups.pop().abandon()

    def reset(self, line: Line) -> bool:
        """Resets the connections that a `channel-reset` names. Returns False if there were none."""
        relays = [each for each in self._relays if each.is_open and affects(line, each.request)]
        for relay in relays:
            relay.reset()
        return bool(relays)

    def is_in_use(self, line: Line) -> bool:
        """Whether this partition would cut any traffic that the controller really has: that is,
        whether it applies to any connection that its processes have made so far in the run.
        """
        ways = (way for relay in self._latest.values() for way in (relay.request, relay.reply))
        return any(affects(line, way) for way in ways)

    def complaints(self) -> list[str]:
        return sorted({relay.complaint for relay in self._relays} - {""})

    @property
    def awaits_a_death(self) -> bool:
        """Whether a killed process has yet to let go of a socket, so that its peer is not told."""
        return any(each.awaits_a_death for each in self._hang_ups)

    def tend(self) -> None:
        self._hang_ups = [each for each in self._hang_ups if each.tend(self._poller.real_s)]
        for endpoint in [each for each in self._restarting if self.has_started(each.owner)]:
            self._mark(endpoint)
        for relay in self._waiting_calls():
            self._give_up_in_time(relay)
        if not all([relay.tend() for relay in self._relays]):  # noqa: C419 (each must be tended)
            self._relays = [relay for relay in self._relays if relay.is_open]

    def _waiting_calls(self) -> list[Relay]:
        refused = (relay for relay in self._relays if relay.is_refused and relay.is_open)
        return [relay for relay in refused if self.has_started(relay.called.owner)]

    @property
    def has_waiting_calls(self) -> bool:
        """Whether a call waits at a process that has started, where it should have been refused."""
        return bool(self._waiting_calls())

    def _give_up_in_time(self, relay: Relay) -> None:
        idle_s = self.exchange.quiet.idle_clock_s
        if relay.refused_at_idle_s is None:
            relay.refused_at_idle_s = idle_s
        if idle_s - relay.refused_at_idle_s >= self.patience_s:
            self._note_closed(relay.called.channel)
            relay.reset()

    def note_started(self, patience_s: float) -> None:
        """Marks every port, now that the start-up has ended."""
        self._is_starting_up, self.patience_s = False, patience_s
        for each in self.addresses.endpoints:
            self._mark(each)
            if is_closed(each.real_port) and not is_closed(each.front_port):
                self._note_closed(each.channel)

    def _note_closed(self, channel: str) -> None:
        self._may_stay_closed.add(channel)
        for endpoint in self.addresses.endpoints:
            if endpoint.channel == channel:
                self._mark(endpoint)

    def _mark(self, endpoint: Endpoint) -> None:
        self._restarting.discard(endpoint)
        with suppress(OSError):  # the disk is full, which the run's summary will say
            self.addresses.closed_mark(endpoint).touch()

    def has_taken_part(self, machine: int) -> bool:
        """Whether this machine has a port, or has called one."""
        owners = (each.owner for each in self.addresses.endpoints)
        return any(it.machine == machine for it in (*owners, *(one for one, _ in self._latest)))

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
        caller = self.addresses.callers.get(source) or self._look_up(connection, endpoint)
        # To each end, Winnow stands in for the other.
        as_callee = self._wire_opener(endpoint, endpoint.owner, True)
        openers = (as_callee, self._wire_opener(endpoint, caller, False))
        relay = Relay(next(self._numbers), caller, endpoint, connection, openers, self.exchange)
        self._relays.append(relay)
        self._latest[caller, endpoint] = relay
        relay.tend()

    def _look_up(self, connection: socket.socket, endpoint: Endpoint) -> ProcessId:
        inode = far_inode(connection)
        for machine in self.machines if inode else ():
            for member in machine.members.values():
                if any(str(inode) in sockets_of(pid) for pid in member.pids()):
                    return member.id
        self._warn(
            f'some callers of port "{endpoint.channel}" could not be told, so no partition applied '
            "to them (see docs/several-processes.md)"
        )
        return ProcessId(endpoint.owner.machine, "")

    def _make_wire_opener(self, called: Endpoint, shown: ProcessId, is_server: bool) -> OpenWire:
        machine, where = self.machines[shown.machine], f'on port "{called.channel}"'
        member = machine.members.get(shown.name, machine.main)
        return wire_opener(self.exchange, called.spec, member, is_server, where)
