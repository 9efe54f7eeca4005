"""The fallback for systems that deny namespaces: all processes share the machine's network.

Callers are told front ports, on which Winnow listens, and the kernel is asked which process holds
each calling socket. That is enough for TCP between ports that Winnow has chosen. A target that
needs more is refused, and a run in which something slips past a fault gets no verdict.
"""

import os
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial

from winnow.testbed.channels.doors import AcceptedCall, Door
from winnow.testbed.channels.ended_calls import EndedCalls
from winnow.testbed.system.addresses import COMMANDS, Addresses, Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.namespaces import Entrance
from winnow.testbed.system.owners import far_end, sockets_of
from winnow.testbed.system.ports import (
    LOOPBACK,
    ListedSocket,
    count_datagrams,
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
_UNDECLARED_TCP = "a partition cannot stop TCP on a port that is not declared"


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
        self._ended_calls = self._sockets.enter_context(closing(EndedCalls()))
        self._datagrams_before = self._waiting_before = 0
        self._had_udp_door = False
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
        is_cut = self.exchange.conditions.is_any_cut
        if self._slip or not (is_cut or self._ended_before is not None):
            return
        if not is_cut:
            self._look_for_brief_calls(is_last=True)
            self._ended_calls.close()
            self._next_look_s, self._ended_before = 0.0, None
        elif (began_s := time.monotonic()) >= self._next_look_s:
            self._look_for_lasting_slips()
            self._look_for_brief_calls()
            # On a busy machine the kernel's tables are long.
            took_s = time.monotonic() - began_s
            self._next_look_s = began_s + max(_LOOK_FOR_SLIPS_EVERY_S, 10 * took_s)

    def _look_for_lasting_slips(self) -> None:
        udp = sockets_in("udp", "udp6")
        for each in self.addresses.endpoints:
            if any(it.port == each.real_port for it in udp):
                self._note_slip(f'a partition cannot stop UDP on port "{each.channel}"')
        silences = self.exchange.conditions.silences
        for near, far in self.unrecorded_pairs():
            if near.machine != far.machine and silences(*near, far.machine):
                self._note_slip(_UNDECLARED_TCP)
        if any(far_end(each).inode for each in self._unknown_calls):
            self._note_slip("a partition cannot stop a connection whose caller could not be told")

    def _look_for_brief_calls(self, is_last: bool = False) -> None:
        """The kernel lists a closed connection for a minute, but not whose it was. One that was
        reset is still in its listener's queue, or else its end is announced. The kernel only counts
        datagrams, so any of those may have been for an undeclared port that was open.
        """
        holders, datagrams = self._holders(), count_datagrams()
        declared = {port for it in self.processes for port in self.addresses.ports_of(it)}
        others = [it for it in tcp_listeners() if it.inode in holders and it.port not in declared]
        back_doors, waiting = {it.port for it in others}, sum(it.waiting_calls for it in others)
        self._ended_calls.watch(back_doors)
        udp = [it for it in sockets_in("udp", "udp6") if it.inode in holders]
        has_udp_door = not {0, *(it.port for it in udp)}.isdisjoint(it.peer for it in udp)
        tcp = sockets_in("tcp", "tcp6") if back_doors else []
        ended = {it for it in tcp if it.inode == "0" and back_doors & {it.port, it.peer}}
        if self._ended_before is not None:
            has_ended = ended - self._ended_before or self._ended_calls.are_any(is_last)
            if has_ended or waiting > self._waiting_before:
                self._note_slip(_UNDECLARED_TCP)
            if (has_udp_door or self._had_udp_door) and datagrams > self._datagrams_before:
                self._note_slip("a partition cannot stop UDP on a port that is not declared")
        else:
            self._ended_before = ended
        self._datagrams_before, self._had_udp_door = datagrams, has_udp_door
        self._waiting_before = waiting

    def _note_slip(self, what: str) -> None:
        if not self._slip:
            self._slip = f"{what}. That {self._remedy}"
            self.exchange.recording.warn(self._slip)

    def why_unfaithful(self) -> str:
        if self._ended_before is not None and not self._slip:
            self._look_for_brief_calls()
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
