"""Joins the private networks of a run: in each, Winnow listens for the ports of all the others.

Say that each of two replicas has a `store` on a port that Winnow chose, and `bgp` on the fixed port
179. The controller of replica 0 then finds these doors (see doors.py and system/networks.py):

    inside     *:21000   *:21001      the stores of replicas 0 and 1
               *:179                  bgp of its own machine
    outside    10.199.0.2:21001       the store of replica 1
               10.199.0.2:179         bgp of replica 1

Winnow puts each call through on the same side of the called process's network, from and to the
addresses that the caller used.

A port that the target does not declare gets its doors once Winnow has found a process listening on
it. They are for its own machine and for commands, and what passes them is not recorded.
"""

import socket
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from winnow.testbed.channels.bounces import Bounces
from winnow.testbed.channels.datagrams import Datagrams, PathToPort
from winnow.testbed.channels.doors import AcceptedCall, Bell, Door, DoorState, Ring
from winnow.testbed.channels.uncarried import UncarriedTraffic
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.system.addresses import COMMANDS, Addresses, Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.namespaces import Entrance
from winnow.testbed.system.netlink import Address
from winnow.testbed.system.networks import Networks, ProcessNetwork
from winnow.testbed.system.ports import DEFAULT_EPHEMERAL_PORTS, LOOPBACK, ephemeral_ports
from winnow.testbed.system.stacks import ANY_HOST, MACHINES_STACK, Stack
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.wiring import Incoming, ProcessWiring
from winnow.trace.targets.processes import ChannelSpec

_TCP, _UDP = socket.IPPROTO_TCP, socket.IPPROTO_UDP
# Winnow sees this late that a process has given up an undeclared port, which another may then take.
_LOOK_EVERY_S = 0.025
_MOST_MISSED_CALLS, _MOST_BOUNCES = 20, 256
_NAME_SERVERS_PORT = 53  # libraries ask it unbidden, and do without an answer


@dataclass(eq=False)
class _Port:
    """An endpoint, and the doors and slots that lead to it."""

    endpoint: Endpoint
    protocols: tuple[int, ...]
    host: str  # at which it was last called, and so is expected to listen
    doors: list[Door] = field(default_factory=list)
    ways: list[PathToPort] = field(default_factory=list)


class PrivateWiring(ProcessWiring):
    is_private = True

    def __init__(
        self, addresses: Addresses, exchange: Exchange, networks: Networks, clock: SkippingClock
    ) -> None:
        super().__init__(addresses, exchange)
        self._make_network, self._clock = networks.make, clock
        self._networks: dict[ProcessId, ProcessNetwork] = {}
        self._bells: dict[Stack, tuple[ProcessId, Bell]] = {}
        self._doors: dict[tuple[Stack, str, int], Door] = {}
        self._datagrams = Datagrams(
            partial(next, self.numbers), self.note_use, addresses.layout.channels
        )
        self._ports = {each: _Port(each, (_TCP, _UDP), each.host) for each in addresses.endpoints}
        # For each process, its undeclared ports, by their protocol and number.
        self._found: dict[ProcessId, dict[tuple[int, int], _Port]] = defaultdict(dict)
        self._alive: set[ProcessId] = set()
        self._next_look_s, self._closings = 0.0, 0
        self._strays: set[tuple[Stack, Address]] = set()  # new calls for which there was no door
        self._unrecorded: set[tuple[ProcessId, ProcessId]] = set()
        # Both by a machine and a number: the undeclared ports that it has had, and has called.
        self._once_found: set[tuple[int, int]] = set()
        self._missed: dict[tuple[int | None, int], str] = {}
        self._refused_once: set[tuple[ProcessId, int]] = set()
        self._uncarried = UncarriedTraffic(self.poller, clock, self._udp_ports_of)
        self._bounces: list[Bounces] = []
        self._bounced: dict[tuple[ProcessId, Address], None] = {}  # the latest come last

    def connect_all(self) -> None:
        for process in self.processes:
            self._add_network(process)
        for port in self._ports.values():
            for caller in self.processes:
                self._add_doors(port, caller)

    def _add_network(self, process: ProcessId) -> None:
        network = self._networks[process] = self._make_network(process)
        self._uncarried.watch(process, network.inside)
        for stack in network.stacks:
            bell = Bell(stack, is_inside=stack is network.inside)
            self._bells[stack] = process, bell
            self.poller.watch(bell.fileno(), partial(self._hear_bell, stack))
            self.poller.urgent_jobs.append(partial(self._answer_bell, stack))
            self._bounces.append(bounces := Bounces(stack))
            self.poller.watch(
                bounces.socket.fileno(), partial(self._note_bounces, process, bounces)
            )

    def _add_doors(self, port: _Port, caller: ProcessId) -> None:
        endpoint, owner = port.endpoint, port.endpoint.owner
        near, far = self._networks[caller], self._networks[owner]
        is_beside = caller.machine == owner.machine
        if not is_beside and self.addresses.layout.are_apart(caller.machine, owner.machine):
            return
        if caller != owner and (is_beside or endpoint.is_unique):
            self._add_door(
                port, PathToPort(caller, near.inside, owner, far.inside, endpoint.real_port)
            )
        is_public = endpoint.channel or endpoint.is_unique or caller.name == COMMANDS
        if near.outside and far.outside and is_public and not is_beside:
            way = PathToPort(caller, near.outside, owner, far.outside, endpoint.real_port)
            self._add_door(port, way, self.addresses.layout.ip_of(owner.machine))

    def _add_door(self, port: _Port, way: PathToPort, host: str = ANY_HOST) -> None:
        endpoint, caller = port.endpoint, way.sender
        # The caller may have an undeclared port of the same number, which then comes first.
        with suppress(*() if endpoint.channel else (OSError,)):
            if _TCP in port.protocols:
                stacks = way.stack, host, way.far_stack
                door = Door(endpoint, caller, *stacks, self.poller, self._take_call)
                port.doors.append(door)
                self._doors[way.stack, host, way.port] = door
                self._update(door)
            if _UDP in port.protocols:
                exchange = self.exchange_for(caller, endpoint)
                self._datagrams.open(way, host, endpoint.channel, exchange)
                port.ways.append(way)

    def entrance(self, process: ProcessId) -> Entrance:
        if process not in self._networks:  # most machines never run a command
            self._add_network(process)
            self._alive.add(process)  # a command may listen too, to be called back
            for port in self._ports.values():
                self._add_doors(port, process)
        for other in self._alive:
            if other.machine == process.machine:
                self._find_undeclared(other)
        return self._networks[process].entrance

    def dial(self, process: ProcessId, port: int) -> Dial:
        return Dial(self._networks[process].inside, self.addresses.hosts_of(process.machine), port)

    def _take_call(self, door: Door, call: AcceptedCall) -> None:
        endpoint, caller = door.endpoint, door.caller
        assert caller
        self._ports[endpoint].host = call.called_host
        self._refused_once.discard((caller, endpoint.real_port))
        self._uncarried.reached.add((caller, endpoint.real_port))
        if not endpoint.channel and COMMANDS not in (caller.name, endpoint.owner.name):
            self._unrecorded.add((caller, endpoint.owner))
        dial = Dial(door.far_stack, [call.called_host], endpoint.real_port, call.source)
        self.on_call(Incoming(call, caller, endpoint, dial, self._may_wait(door)))

    def _may_wait(self, door: Door) -> bool:
        return door.endpoint in self.awaited and door.endpoint.is_recorded_for(door.caller)

    # Keeping each door as open or closed as its real port is.

    def set_alive(self, process: ProcessId, is_alive: bool) -> None:
        (self._alive.add if is_alive else self._alive.discard)(process)
        for port in self._found.pop(process, {}).values():
            self._remove(port)
        for port in self._ports.values():
            for door in port.doors if port.endpoint.owner == process else ():
                self._update(door)

    def set_awaited(self, endpoint: Endpoint, is_awaited: bool) -> None:
        if is_awaited != (endpoint in self.awaited):
            super().set_awaited(endpoint, is_awaited)
            for door in self._ports[endpoint].doors:
                self._update(door)

    def is_closed(self, endpoint: Endpoint) -> bool:
        address = (self._ports[endpoint].host, endpoint.real_port)
        inside = self._networks[endpoint.owner].inside
        return not (endpoint.owner in self._alive and inside.has_listener(address))

    def tend(self) -> None:
        if self._strays:
            self._follow_strays()
        real_s, closings = self.poller.real_s, self._clock.closed_listeners
        if real_s >= self._next_look_s or closings != self._closings:
            self._closings, began_s = closings, time.thread_time()
            for owner, ports in list(self._found.items()):
                if any(it.doors and self.is_closed(it.endpoint) for it in ports.values()):
                    self._find_undeclared(owner)
            # With hundreds of ports, the looks must still take only a small share of the time.
            self._next_look_s = real_s + max(_LOOK_EVERY_S, 100 * (time.thread_time() - began_s))

    def _update(self, door: Door) -> None:
        was_guarded = door.state == "guarded"
        state: DoorState = "open" if self._may_wait(door) else "guarded"
        with suppress(OSError):  # the caller listens on this undeclared port itself
            door.set_state(state if door.endpoint.owner in self._alive else "shut")
        if was_guarded and door.state != "guarded":
            self._answer_bell(door.stack, unguarded=door)

    def _hear_bell(self, stack: Stack) -> None:
        self._answer_bell(stack)
        self._follow_strays()

    def _answer_bell(self, stack: Stack, unguarded: Door | None = None) -> None:
        """Answers the calls that a door has kept out. `unguarded` did so until just now. This adds
        and removes no door, so it is safe in the middle of another job.
        """
        _, bell = self._bells[stack]
        for ring in bell.rings():
            if not (door := self._door_for(stack, ring)):
                self._strays.add((stack, ring.called))
            elif door.state == "guarded":
                self._ports[door.endpoint].host = ring.called[0]
                (bell.refuse if self.is_closed(door.endpoint) else bell.repeat)(ring)
            elif door is unguarded:
                bell.repeat(ring)

    def _door_for(self, stack: Stack, ring: Ring) -> Door | None:
        host, number = ring.called
        return self._doors.get((stack, ANY_HOST, number)) or self._doors.get((stack, host, number))

    # The ports that the target does not declare.

    def note_ready(self, process: ProcessId) -> None:
        if process in self._alive:
            self._find_undeclared(process)
            self._uncarried.look_at(process)

    def _find_undeclared(self, owner: ProcessId) -> None:
        """Gives doors to the ports that this process has opened, and takes away the others'."""
        inside, known = self._networks[owner].inside, self._found[owner]
        ports = self._ports.values()
        declared = {it.real_port for it in self.addresses.endpoints if it.owner == owner}
        doors = {it.endpoint.real_port for it in ports for at in it.doors if at.stack is inside}
        tcp = inside.waiting_ports(_TCP) - declared - doors
        udp = self._udp_ports_of(owner) - declared
        # A UDP socket that only sends cannot be told from a server, except by its port.
        found = {(_TCP, it) for it in tcp} | {
            (_UDP, it) for it in udp if it not in DEFAULT_EPHEMERAL_PORTS
        }
        for gone in known.keys() - found:
            self._remove(known.pop(gone))
        for protocol, number in found - known.keys():
            is_unique = number in self.addresses.unique_ports
            endpoint = Endpoint(owner, "", LOOPBACK, number, number, ChannelSpec(), is_unique)
            port = _Port(endpoint, (protocol,), LOOPBACK)
            self._ports[endpoint] = known[protocol, number] = port
            self._once_found.add((owner.machine, number))
            for caller in self._networks:
                self._add_doors(port, caller)

    def _remove(self, port: _Port) -> None:
        while port.doors:
            door = port.doors.pop()
            self._answer_bell(door.stack)
            self._doors.pop((door.stack, door.host, port.endpoint.real_port), None)
            door.close()
        del self._ports[port.endpoint]
        while port.ways:
            self._datagrams.shut(port.ways.pop())

    def _listens(self, process: ProcessId, address: Address) -> bool:
        inside = self._networks[process].inside
        return (inside, ANY_HOST, address[1]) not in self._doors and inside.has_listener(address)

    def _follow_strays(self) -> None:
        while self._strays:
            stack, called = self._strays.pop()
            self._follow_stray(self._bells[stack][0], stack, called)

    def _follow_stray(self, caller: ProcessId, stack: Stack, called: Address) -> None:
        """Looks into a call for which there was no door. Unless it was to the caller itself, it was
        refused, and that was wrong if somebody listens at that address in another network.
        """
        if self._listens(caller, called):
            return
        (host, number), layout = called, self.addresses.layout
        there = (each for each in layout.machines if layout.ip_of(each) == host)
        if any(layout.are_apart(each, caller.machine) for each in there):
            return
        if number in self.addresses.ports_of(caller) and host in self.addresses.hosts_of(
            caller.machine
        ):
            return  # it has called itself, and has closed that port or died since
        listeners = sorted(each for each in self._alive if self._listens(each, called))
        for each in listeners:
            self._find_undeclared(each)
        if (stack, ANY_HOST, number) in self._doors or (stack, *called) in self._doors:
            self._refused_once.add((caller, number))  # it will get through if it tries again
            return
        self._note_missed(caller, called, listeners, MACHINES_STACK.has_listener(called))

    def _note_missed(
        self, caller: ProcessId, called: Address, listeners: list[ProcessId], is_outside: bool
    ) -> None:
        host, number = called
        # A call to its own machine may yet prove to be for a process there that was not up.
        is_own = host in self.addresses.hosts_of(caller.machine)
        key = (caller.machine if is_own else None, number)
        if (
            key in self._once_found
            or len(self._missed.keys() - self._once_found) >= _MOST_MISSED_CALLS
        ):
            return
        what = f'"{caller.name}" called port {number}'
        if listeners:
            self._missed[key] = (
                f'{what}, on which "{listeners[0].name}" listens in another network, and was '
                "refused (list that port under the process's `ports`)"
            )
        elif is_outside and host.startswith("127.") and number != _NAME_SERVERS_PORT:
            self._missed[key] = (
                f"{what}, on which a program outside the run listens, and was refused (make that "
                "a process of the target, or set WINNOW_NETWORK=shared)"
            )

    def _note_bounces(self, sender: ProcessId, bounces: Bounces) -> None:
        declared = {each.real_port for each in self.addresses.endpoints}
        is_any_new = False
        for called in bounces.addresses():
            # Winnow's own datagrams bounce too, if their receiver has closed its socket.
            if called[1] not in declared and (sender, called[1]) not in self._datagrams.senders:
                is_any_new |= (sender, called) not in self._bounced
                self._bounced[sender, called] = None
        if is_any_new:
            self._follow_bounces()
        while len(self._bounced) > _MOST_BOUNCES:
            del self._bounced[next(iter(self._bounced))]

    def _follow_bounces(self) -> None:
        """Looks for a process that has the UDP port to which a datagram could not be delivered."""
        bound = {each: self._udp_ports_of(each) for each in sorted(self._alive)}
        outside = MACHINES_STACK.waiting_ports(_UDP)
        for sender, called in self._bounced:
            number = called[1]
            listeners = [it for it, ports in bound.items() if number in ports and it != sender]
            for each in listeners:
                self._find_undeclared(each)
            if number not in self.addresses.unique_ports:
                is_outside = number in outside and number not in ephemeral_ports()
                self._note_missed(sender, called, listeners, is_outside)

    def _udp_ports_of(self, process: ProcessId) -> set[int]:
        inside = self._networks[process].inside
        return inside.waiting_ports(_UDP) - self._datagrams.ports_in(inside)

    def missed_calls(self) -> list[str]:
        if self._bounced:
            self._follow_bounces()
        for process in self._alive if self._missed.keys() - self._once_found else ():
            self._find_undeclared(process)
        missed = {text for key, text in self._missed.items() if key not in self._once_found}
        missed |= {
            f'"{caller.name}" called port {number} before Winnow had found it, and was refused '
            "(list that port under its process's `ports`)"
            for caller, number in self._refused_once
        }
        return sorted(missed)[:_MOST_MISSED_CALLS]

    def uncarried_traffic(self) -> str:
        return self._uncarried.describe()

    def unrecorded_pairs(self) -> Iterator[tuple[ProcessId, ProcessId]]:
        return iter(self._unrecorded)

    def close(self) -> None:
        self._alive.clear()
        self.poller.urgent_jobs.clear()
        for port in list(self._ports.values()):
            self._remove(port)
        self._datagrams.close()
        self._uncarried.close()
        for _, bell in self._bells.values():
            self.poller.forget(bell.fileno())
            bell.close()
        for bounces in self._bounces:
            self.poller.forget(bounces.socket.fileno())
            bounces.socket.close()
