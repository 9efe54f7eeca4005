"""The fallback for systems that deny namespaces: all processes share the machine's network.

Callers are told front ports, on which Winnow listens, and the kernel is asked which process holds
each calling socket. That is enough for TCP between ports that Winnow has chosen. A target that
needs more is refused.

Winnow cannot stop what goes to any other port, and cannot even see all of it. So a partition counts
only if there is no way round it. If the target has such a port open meanwhile, used or not, the run
gets no verdict.
"""

import os
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial

from winnow.testbed.channels.doors import AcceptedCall, Door
from winnow.testbed.system.addresses import COMMANDS, Addresses, Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.namespaces import Entrance
from winnow.testbed.system.owners import far_end, sockets_of
from winnow.testbed.system.ports import (
    LOOPBACK,
    sockets_in,
    sockets_on,
    tcp_connections,
    tcp_listeners,
)
from winnow.testbed.system.reaper import descendants
from winnow.testbed.system.stacks import MACHINES_STACK
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.wiring import Incoming, ProcessWiring
from winnow.trace.errors import BadInputError

_LOOK_FOR_SLIPS_EVERY_S = 0.1


class SharedWiring(ProcessWiring):
    def __init__(
        self, addresses: Addresses, exchange: Exchange, entrance: Entrance, why: str
    ) -> None:
        """`why` says why the network is shared, and how to change that."""
        self._remedy = f"takes a network for each process, but {why}"
        if addresses.layout.uses_addresses:
            raise BadInputError(
                f"this target uses a fixed port or its machines' addresses. That {self._remedy}"
            )
        super().__init__(addresses, exchange)
        self._entrance = entrance
        self._sockets = ExitStack()
        self._doors = [self._make_door(each) for each in addresses.endpoints]
        self._slip = ""
        self._next_look_s = 0.0
        self._was_cut = False
        self._unknown_calls: list[socket.socket] = []  # those whose callers could not be told

    def _make_door(self, endpoint: Endpoint) -> Door:
        stack = MACHINES_STACK
        for_udp = self._sockets.enter_context(stack.make_socket(socket.SOCK_DGRAM))
        with suppress(OSError):  # only the TCP port of this number was reserved
            for_udp.bind((LOOPBACK, endpoint.front_port))
            self.poller.watch(for_udp.fileno(), partial(self._note_datagram, for_udp, endpoint))
            self._sockets.callback(self.poller.forget, for_udp.fileno())
        door = Door(endpoint, None, stack, LOOPBACK, stack, self.poller, self._take_call)
        return self._sockets.enter_context(closing(door))

    def entrance(self, process: ProcessId) -> Entrance:
        return self._entrance

    def dial(self, process: ProcessId, port: int) -> Dial:
        return Dial(MACHINES_STACK, [LOOPBACK], port)

    def set_alive(self, process: ProcessId, is_alive: bool) -> None:
        for door in self._doors:
            if door.endpoint.owner == process:
                door.set_state("open" if is_alive else "shut")

    def is_closed(self, endpoint: Endpoint) -> bool:
        return not MACHINES_STACK.has_listener((LOOPBACK, endpoint.real_port))

    def _take_call(self, door: Door, call: AcceptedCall) -> None:
        endpoint = door.endpoint
        inode = str(far_end(call.connection).inode)
        caller = self._holders().get(inode)
        if caller is None and any(inode in sockets_of(it) for it in self._pids_of_commands()):
            caller = ProcessId(endpoint.owner.machine, COMMANDS)
        if caller is None:
            self._unknown_calls += [call.connection] if inode != "0" else []
            what = f'some callers of port "{endpoint.channel}" could not be told'
            self.exchange.recording.warn(
                f"{what}, so no partition applied to them (see docs/networks.md)"
            )
            if self.exchange.conditions.is_any_cut:
                self._note_slip(f"{what} during a partition")
        caller = caller or ProcessId(endpoint.owner.machine, "")
        dial = self.dial(endpoint.owner, endpoint.real_port)
        self.on_call(Incoming(call, caller, endpoint, dial, may_wait=True))

    def _pids_of_commands(self) -> set[int]:
        everyone = set(descendants(os.getpid()))
        return everyone.difference(*map(self.pids_of, self.processes))

    def _holders(self) -> dict[str, ProcessId]:
        """Which process holds each socket, by its inode."""
        pids = ((pid, process) for process in self.processes for pid in self.pids_of(process))
        return {inode: process for pid, process in pids for inode in sockets_of(pid)}

    def _note_datagram(self, front: socket.socket, endpoint: Endpoint) -> None:
        self.poller.forget(front.fileno())
        self._note_slip(f'UDP was sent to port "{endpoint.channel}", and could not be delivered')

    def tend(self) -> None:
        is_cut, was_cut = self.exchange.conditions.is_any_cut, self._was_cut
        self._was_cut = is_cut
        if is_cut != was_cut or (is_cut and time.monotonic() >= self._next_look_s):
            self._look_for_a_way_round()

    def _look_for_a_way_round(self) -> None:
        began_s = time.monotonic()
        if way := "" if self._slip else next(self._ways_round(), ""):
            self._note_slip(f"a partition cannot stop {way}")
        # On a busy machine the kernel's tables are long.
        took_s = time.monotonic() - began_s
        self._next_look_s = began_s + max(_LOOK_FOR_SLIPS_EVERY_S, 10 * took_s)

    def _ways_round(self) -> Iterator[str]:
        holders, silences = self._holders(), self.exchange.conditions.silences
        if len({each.machine for each in self.processes}) < 2:
            return
        declared = {port for it in self.processes for port in self.addresses.ports_of(it)}
        for each in tcp_listeners():
            if each.inode in holders and each.port not in declared:
                who = holders[each.inode].name
                yield f'TCP on a port that is not declared, and "{who}" listens on {each.port}'
        udp = [each for each in sockets_in("udp", "udp6") if each.inode in holders]
        channels = {each.real_port: f'port "{each.channel}"' for each in self.addresses.endpoints}
        for each in udp:
            # One that is connected to something outside the run hears none of its processes.
            if each.peer in (0, *(it.port for it in udp)):
                yield f"UDP on {channels.get(each.port, 'a port that is not declared')}"
        for near, far in self.unrecorded_pairs():
            if near.machine != far.machine and silences(*near, far.machine):
                yield f'TCP that "{near.name}" and "{far.name}" exchange past Winnow'
        if any(far_end(each).inode for each in self._unknown_calls):
            yield "a connection whose caller could not be told"

    def _note_slip(self, what: str) -> None:
        if not self._slip:
            self._slip = f"{what}. That {self._remedy}"
            self.exchange.recording.warn(self._slip)

    def why_unfaithful(self) -> str:
        if self._was_cut:
            self._look_for_a_way_round()
        return self._slip

    def taken_port_of(self, process: ProcessId) -> int | None:
        for port in self.addresses.ports_of(process):
            if (inodes := sockets_on(port)) and inodes.isdisjoint(self._holders()):
                return port
        return None

    def unrecorded_pairs(self) -> Iterator[tuple[ProcessId, ProcessId]]:
        holders = self._holders()
        ends = {ports: holders[inode] for ports, inode in tcp_connections() if inode in holders}
        for (near, far), holder in ends.items():
            if (other := ends.get((far, near), holder)) != holder:
                yield holder, other

    def close(self) -> None:
        self._sockets.close()
