"""The proxy through which the target's processes talk to each other, so that Winnow can record and
disturb their messages. Their calls reach it by the run's wiring (see wiring.py).

While a process is down, calls to it are refused, as its own port would refuse them. While it is
starting, its ports are *awaited*: a caller waits, and is put through once the process listens. But
a process may keep a port closed, as a standby does. So once it has started, a call is refused
unless it listens. If a port has been seen to stay closed, none of that name is awaited after a
restart either. A call that waits already can only be reset, which no closed port does, so that is
put off for long.
"""

import resource
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import TYPE_CHECKING

from msgspec import structs

from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import Member
from winnow.testbed.system.addresses import Endpoint, ProcessId
from winnow.testbed.system.poller import OpenWire, Wire
from winnow.testbed.wire.conditions import affects
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.hang_ups import HangUp
from winnow.testbed.wire.relay import Relay
from winnow.testbed.wire.wiring import Incoming, ProcessWiring
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import ChannelSpec, TlsKeys, keys_of
from winnow.trace.targets.target import Target

if TYPE_CHECKING:
    from ssl import SSLContext, SSLError

    from winnow.testbed.wire.interception import Interception

_DESCRIPTORS_PER_RELAY = 3  # it takes two, and the rest are for the switches
# For so long the next input waits until a killed process has let go of its sockets, and only the
# heartbeats pass. A slower one is waited for while the run goes on.
_SLOW_DEATH_S = 0.2
_LOOK_AT_THE_DYING_S = 0.005


def switches_opener(exchange: Exchange, target: Target, replica: Member) -> OpenWire:
    """Returns the function that opens a switch's end of a connection, with TLS if need be."""
    if (keys := keys_of((target.grpc or target.openflow).tls)) is None:
        return partial(Wire, exchange.poller)
    from winnow.testbed.wire.tls import TlsIdentity, TlsWire

    def complain(error: "SSLError") -> None:
        where = f"between a switch and replica {replica.id.machine}"
        exchange.recording.warn(_tls_failure(where, error))

    # The keys are not read before the first connection, since the controller may make them itself.
    @cache
    def context() -> "SSLContext":
        made = TlsIdentity(keys, replica.placeholders, is_server=bool(target.grpc)).context()
        if target.grpc:
            made.set_alpn_protocols(["h2"])
        return made

    return lambda *ends: TlsWire(complain, exchange.poller, *ends).prepare(context()).release()


def _tls_failure(where: str, error: "SSLError") -> str:
    return f"TLS failed {where}: {str(error.reason).lower().replace('_', ' ')}"


@dataclass(eq=False)
class Proxy:
    wiring: ProcessWiring
    machines: list[Machine]
    exchange: Exchange
    has_started: Callable[[ProcessId], bool]
    patience_s: float  # the idle time for which a process that has started may yet come to listen

    def __post_init__(self) -> None:
        self._poller, self._warn = self.exchange.poller, self.exchange.recording.warn
        self._endpoints = self.wiring.addresses.endpoints
        # These are sets that keep their order. A relay puts itself into the second.
        self._relays: dict[Relay, None] = {}
        self._in_need: dict[Relay, None] = {}
        self._hang_ups: list[HangUp] = []
        self._guesses: set[str] = set()  # about how a dead process's connections would have ended
        self._most_relays = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _DESCRIPTORS_PER_RELAY
        self._turned_away = ""  # says so, once a call has been closed for lack of room
        self.why_unfaithful = ""  # how a TLS handshake has differed from the real one
        self.is_starting_up = True
        self._starting: set[ProcessId] = set()
        self._may_stay_closed: set[str] = set()  # the names of such ports
        self._interception = cache(self._intercept)

    def expect(self, process: ProcessId) -> None:
        """Lets calls wait for a process that is about to start."""
        if not self.is_starting_up:
            self._starting.add(process)
            for endpoint in self._endpoints_of(process):
                self.wiring.set_awaited(endpoint, endpoint.channel not in self._may_stay_closed)
        self.wiring.set_alive(process, True)

    def _endpoints_of(self, process: ProcessId) -> list[Endpoint]:
        return [each for each in self._endpoints if each.owner == process]

    def process_ended(self, process: ProcessId, longest_s: float) -> None:
        """Its peers are told once its sockets have closed, or else after `longest_s`."""
        self.wiring.set_alive(process, False)
        for in_vain in [each for each in self._hang_ups if each.peer == process]:
            in_vain.abandon()
            self._hang_ups.remove(in_vain)
        began_s = self._poller.real_s
        for relay in [each for each in self._relays if process in each.ends]:
            until_s = began_s + max(longest_s, _SLOW_DEATH_S)
            hang_up = relay.close_after(process, until_s, self._guesses.add)
            if hang_up and hang_up.tend(began_s):
                self._hang_ups.append(hang_up)
        while self.awaits_a_death and self._poller.real_s < began_s + _SLOW_DEATH_S:
            dying = next(each for each in self._hang_ups if each.awaits_a_death)
            if not dying.tend(self._poller.real_s, _LOOK_AT_THE_DYING_S):
                self._hang_ups.remove(dying)
            self._poller.keep_up()
        self._interception.cache_clear()  # the process may have new TLS keys when it starts again

    def close(self) -> None:
        while self._hang_ups:
            self._hang_ups.pop().abandon()

    def reset(self, line: Line) -> bool:
        """Resets the connections that a `channel-reset` names. Returns False if there were none."""
        recorded = (each for each in self._relays if each.is_open and each.exchange.records)
        relays = [each for each in recorded if affects(line, each.request)]
        for relay in relays:
            relay.reset()
        return self.wiring.reset(line) or bool(relays)

    def complaints(self) -> list[str]:
        complaints = {self._turned_away, *(relay.complaint for relay in self._relays)} - {""}
        return [*sorted(complaints), *self.wiring.missed_calls()]

    def why_to_blame(self) -> str:
        """How the network has differed from a real one, so that a correct controller may fail."""
        if any(relay.withholds_a_reset for relay in self._relays):
            return (
                "a process has not been told that its peer has hung up, since it has left more "
                "unread than its socket holds"
            )
        reasons = self.wiring.why_unfaithful(), *self.complaints(), *sorted(self._guesses)
        return "; ".join(filter(None, reasons)) or self.wiring.uncarried_traffic()

    @property
    def awaits_a_death(self) -> bool:
        """Whether a killed process has yet to let go of a socket, so that its peer is not told."""
        return bool(self._hang_ups) and any(each.awaits_a_death for each in self._hang_ups)

    def tend(self) -> None:
        """This runs twice in each iteration of the loop, so it must be cheap when all is calm."""
        if self._hang_ups:
            self._hang_ups = [each for each in self._hang_ups if each.tend(self._poller.real_s)]
        self.wiring.tend()
        for process in list(filter(self.has_started, self._starting)) if self._starting else ():
            self._note_ready(process)
        for relay in list(self._in_need):
            if self._is_waiting(relay):
                self._give_up_in_time(relay)
            if not relay.tend():
                self._relays.pop(relay, None)
            if not relay.needs_tending:
                del self._in_need[relay]

    def _is_waiting(self, relay: Relay) -> bool:
        return relay.is_refused and relay.is_open and self.has_started(relay.called.owner)

    @property
    def has_waiting_calls(self) -> bool:
        """Whether a call waits at a process that has started, where it should have been refused."""
        return any(map(self._is_waiting, self._in_need))

    def _give_up_in_time(self, relay: Relay) -> None:
        idle_s = self.exchange.quiet.idle_clock_s
        if relay.refused_at_idle_s is None:
            relay.refused_at_idle_s = idle_s
        if idle_s - relay.refused_at_idle_s >= self.patience_s:
            self._note_closed(relay.called.channel)
            relay.reset()

    def note_started(self, patience_s: float) -> None:
        """The start-up has ended, so no port is awaited any more."""
        self.is_starting_up, self.patience_s = False, patience_s
        for process in self.wiring.processes:
            self._note_ready(process)
        for each in filter(self.wiring.is_closed, self._endpoints):
            self._note_closed(each.channel)

    def _note_ready(self, process: ProcessId) -> None:
        self._starting.discard(process)
        self.wiring.note_ready(process)
        for endpoint in self._endpoints_of(process):
            self.wiring.set_awaited(endpoint, False)

    def _note_closed(self, channel: str) -> None:
        self._may_stay_closed.add(channel)
        for endpoint in self._endpoints:
            if endpoint.channel == channel:
                self.wiring.set_awaited(endpoint, False)

    def put_through(self, incoming: Incoming) -> None:
        call, caller, endpoint, dial, may_wait = incoming
        if len(self._relays) >= self._most_relays:
            self._turned_away = (
                f"the replicas keep over {self._most_relays} connections to each other, and Winnow "
                "has closed the further ones (raise `ulimit -Hn`)"
            )
            call.connection.close()
            return
        exchange = self.wiring.exchange_for(caller, endpoint)
        if not exchange.records:  # then its bytes are passed on as they come, encrypted or not
            endpoint = replace(endpoint, spec=ChannelSpec())
        elif endpoint.spec.descriptors:
            path = expand(endpoint.spec.descriptors, self.machines[0].main.placeholders)
            endpoint = replace(endpoint, spec=structs.replace(endpoint.spec, descriptors=path))
        number = next(self.wiring.numbers) if exchange.records else 0
        ends, on_need = (caller, endpoint, call.connection), self._in_need.setdefault
        keys = keys_of(endpoint.spec.tls)
        new_wire = self._interception(endpoint, caller, keys).opener() if keys else Wire
        open_wire = partial(new_wire, self._poller, is_urgent=True)  # it may carry heartbeats
        relay = Relay(number, *ends, open_wire, exchange, dial, may_wait, on_need)
        self._relays[relay] = self._in_need[relay] = None
        for channel in (relay.request, relay.reply) if exchange.records else ():
            self.wiring.note_use(channel)
        relay.tend()

    def _intercept(self, called: Endpoint, caller: ProcessId, keys: TlsKeys) -> "Interception":
        from winnow.testbed.wire.interception import Interception
        from winnow.testbed.wire.tls import TlsIdentity

        def identity_of(process: ProcessId, is_server: bool) -> TlsIdentity:
            machine = self.machines[process.machine]
            member = machine.members.get(process.name, machine.main)
            return TlsIdentity(keys, member.placeholders, is_server)

        def complain(error: "SSLError") -> None:
            where = f'on port "{called.channel}"'
            self._warn(_tls_failure(where, error))
            if error.reason == "CERTIFICATE_VERIFY_FAILED":
                self._turned_away = (
                    f"Winnow has turned a caller {where} away, whose certificate is not the one "
                    "that `tls` names (add `client_cert` and `client_key`)"
                )

        def note_unlike(what: str) -> None:
            remedy = 'without `tls`, `framing = "opaque"` passes its bytes on as they are'
            self.why_unfaithful = f'on port "{called.channel}", {what} ({remedy})'

        ends = identity_of(caller, False), identity_of(called.owner, True)
        return Interception(*ends, complain, note_unlike)
