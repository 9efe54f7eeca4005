"""The fallback for systems that deny namespaces: all processes share the machine's network.

Callers are told front ports, on which Winnow listens, and the kernel is asked which process holds
each calling socket. That is enough for TCP between ports that Winnow has chosen. A target that
needs more is refused, and a run in which something slips past a fault gets no verdict.
"""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial

from winnow.testbed.channels.addresses import Addresses, Endpoint, ProcessId
from winnow.testbed.channels.dialing import Dial
from winnow.testbed.channels.doors import AcceptedCall, Door
from winnow.testbed.channels.owners import far_end, sockets_of
from winnow.testbed.channels.ports import (
    LOOPBACK,
    ListedSocket,
    sockets_in,
    sockets_on,
    tcp_connections,
)
from winnow.testbed.channels.wiring import Incoming, ProcessWiring
from winnow.testbed.exchange import Exchange
from winnow.testbed.isolation.namespaces import Entrance
from winnow.testbed.isolation.stacks import MACHINES_STACK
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
        self._ended_before: set[ListedSocket] | None = None  # None while nothing is cut
        self._unknown_callers: set[str] = set()  # the inodes of their sockets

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
        if caller is None:
            self._unknown_callers.add(inode)
            what = f'some callers of port "{endpoint.channel}" could not be told'
            self.exchange.recording.warn(
                f"{what}, so no partition applied to them (see docs/networks.md)"
            )
            if self.exchange.conditions.is_any_cut and not far_end(call.connection).inode:
                self._note_slip(f"{what} during a partition")  # it has hung up already
        caller = caller or ProcessId(endpoint.owner.machine, "")
        dial = self.dial(endpoint.owner, endpoint.real_port)
        self.on_call(Incoming(call, caller, endpoint, dial, may_wait=True))

    def _holders(self) -> dict[str, ProcessId]:
        """Which process holds each socket, by its inode."""
        pids = ((pid, process) for process in self.processes for pid in self.pids_of(process))
        return {inode: process for pid, process in pids for inode in sockets_of(pid)}

    def _note_datagram(self, front: socket.socket, endpoint: Endpoint) -> None:
        self.poller.forget(front.fileno())
        self._note_slip(f'UDP was sent to port "{endpoint.channel}", and could not be delivered')

    def tend(self) -> None:
        is_cut = self.exchange.conditions.is_any_cut
        if self._slip or not (is_cut or self._ended_before is not None):
            return
        if self.poller.real_s >= self._next_look_s or not is_cut:
            self._look_for_slips()
        if not is_cut:
            self._next_look_s, self._ended_before = 0.0, None

    def _look_for_slips(self) -> None:
        self._next_look_s = self.poller.real_s + _LOOK_FOR_SLIPS_EVERY_S
        holders, udp = self._holders(), sockets_in("udp", "udp6")
        for each in self.addresses.endpoints:
            if any(it.port == each.real_port for it in udp):
                self._note_slip(f'a partition cannot stop UDP on port "{each.channel}"')
        # A datagram leaves no sign, so it is enough that two machines wait for some.
        if (
            len({holders[it.inode].machine for it in udp if it.inode in holders and not it.peer})
            > 1
        ):
            self._note_slip("a partition cannot stop UDP on a port that is not declared")
        tcp = sockets_in("tcp", "tcp6")
        back_doors = {it.port for it in tcp if it.inode in holders and not it.peer}
        back_doors -= {port for it in {*holders.values()} for port in self.addresses.ports_of(it)}
        # The kernel lists a closed connection for a minute, but not whose it was.
        ended = {it for it in tcp if it.inode == "0" and back_doors & {it.port, it.peer}}
        self._ended_before = ended if self._ended_before is None else self._ended_before
        silences = self.exchange.conditions.silences
        if ended - self._ended_before or any(
            near.machine != far.machine and silences(*near, far.machine)
            for near, far in self.unrecorded_pairs()
        ):
            self._note_slip("a partition cannot stop TCP on a port that is not declared")
        # A caller may have been between two processes, or two descriptors, when it was sought.
        if not self._unknown_callers.isdisjoint(holders):
            self._note_slip("a partition cannot stop a connection whose caller could not be told")

    def _note_slip(self, what: str) -> None:
        if not self._slip:
            self._slip = f"{what}. That {self._remedy}"
            self.exchange.recording.warn(self._slip)

    def why_unfaithful(self) -> str:
        if self._ended_before is not None and not self._slip:
            self._look_for_slips()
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
