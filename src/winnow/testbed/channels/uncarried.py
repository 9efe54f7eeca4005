"""Notices what would pass between the processes of a real machine, but not between their private
networks: IPv6, multicast, broadcast, and calls to abstract Unix sockets.

A correct controller may fail without those. So a failure gets no verdict if one process has sent
such traffic, and another is waiting for it.
"""

import re
import socket
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from winnow.testbed.channels.casts import Casts
from winnow.testbed.channels.doors import attach_filter
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.poller import Poller
from winnow.testbed.system.ports import DEFAULT_EPHEMERAL_PORTS, counters_in
from winnow.testbed.system.stacks import PrivateStack

# Classic BPF that keeps a reset with the sequence number 0, by which the kernel refuses a call.
_LOAD_WORD, _LOAD_BYTE, _IF_EQUAL, _IF_ANY_BIT, _KEEP_BYTES = 0x20, 0x30, 0x15, 0x45, 0x06
_SEQUENCE_AT, _FLAGS_AT, _RESET, _PORT_BYTES = 4, 13, 0x04, 2
_REFUSALS = (
    (_LOAD_BYTE, 0, 0, _FLAGS_AT),
    (_IF_ANY_BIT, 0, 3, _RESET),
    (_LOAD_WORD, 0, 0, _SEQUENCE_AT),
    (_IF_EQUAL, 0, 1, 0),
    (_KEEP_BYTES, 0, 0, 0xFFFFFFFF),
    (_KEEP_BYTES, 0, 0, 0),
)
# A row of /proc/net/unix. The kernel itself gives names of five hexadecimal digits to clients.
_ABSTRACT_SOCKET = re.compile(r"(?P<kind>000\d) 0\d +\d+ (?P<name>@(?![0-9a-f]{5}$).*)", re.M)
_TABLES_OF_COUNTERS = "snmp", "netstat", "snmp6"
_READS_AT_ONCE = 256


@dataclass
class _Awaited:
    """What a process has been seen to wait for. It may have died since, of the same failure."""

    ipv6_ports: set[int] = field(default_factory=set)  # of TCP
    udp_ports: set[int] = field(default_factory=set)
    udp_ports_of_ipv6: set[int] = field(default_factory=set)
    abstract_sockets: dict[str, int] = field(default_factory=dict)  # each name with its type


def _servers_among(ports: set[int]) -> set[int]:
    """A UDP socket that only sends cannot be told from a server, except by its port."""
    return {each for each in ports if each not in DEFAULT_EPHEMERAL_PORTS}


class UncarriedTraffic:
    def __init__(
        self, poller: Poller, clock: SkippingClock, udp_ports_of: Callable[[ProcessId], set[int]]
    ) -> None:
        self._poller, self._clock, self._udp_ports_of = poller, clock, udp_ports_of
        self._stacks: dict[ProcessId, PrivateStack] = {}
        self._awaited: defaultdict[ProcessId, _Awaited] = defaultdict(_Awaited)
        self._sockets: list[socket.socket] = []
        self._casts: dict[ProcessId, Casts] = {}
        # Each caller with a port that IPv6 has refused it, and the ports that IPv4 has given it.
        self._refused: set[tuple[ProcessId, int]] = set()
        self.reached: set[tuple[ProcessId, int]] = set()

    def watch(self, process: ProcessId, stack: PrivateStack) -> None:
        self._stacks[process] = stack
        with suppress(OSError):  # this kernel has no IPv6
            self._sockets.append(heard := stack.make_special(socket.AF_INET6, socket.IPPROTO_TCP))
            attach_filter(heard, _REFUSALS)
            self._poller.watch(heard.fileno(), partial(self._note_refusals, process, heard))
        with suppress(OSError):  # this system denies packet sockets
            casts = self._casts[process] = Casts(stack)
            self._poller.watch(casts.socket.fileno(), casts.read)

    def _note_refusals(self, caller: ProcessId, heard: socket.socket) -> None:
        with suppress(OSError):
            for _ in range(_READS_AT_ONCE):
                self._refused.add((caller, int.from_bytes(heard.recv(_PORT_BYTES))))

    def look_at(self, process: ProcessId) -> None:
        stack, awaited = self._stacks[process], self._awaited[process]
        awaited.ipv6_ports |= stack.waiting_ports(socket.IPPROTO_TCP, socket.AF_INET6)
        if ports := self._udp_ports_of(process):
            awaited.udp_ports |= ports
            by_ipv6 = stack.waiting_ports(socket.IPPROTO_UDP, socket.AF_INET6)
            awaited.udp_ports_of_ipv6 |= ports & by_ipv6
        for found in _ABSTRACT_SOCKET.finditer(stack.table("unix")):
            awaited.abstract_sockets[found["name"].rstrip("@")] = int(found["kind"])

    def describe(self) -> str:
        """It is empty if nothing can have been missed."""
        processes = [*self._stacks] if len(self._stacks) > 1 else []
        for process in processes:
            self.look_at(process)
        for what in (each for process in processes for each in self._missed_from(process)):
            return f"{what}, which Winnow does not carry (do without, or set WINNOW_NETWORK=shared)"
        return ""

    def _missed_from(self, sender: ProcessId) -> Iterator[str]:
        refused = {port for caller, port in self._refused - self.reached if caller == sender}
        counters = counters_in("".join(map(self._stacks[sender].table, _TABLES_OF_COUNTERS)))
        # To join a group sends a packet too, but no datagram.
        casts = counters["IpExtOutMcastPkts"] + counters["IpExtOutBcastPkts"]
        has_cast = casts and counters["UdpOutDatagrams"]
        for other, awaited in (each for each in self._awaited.items() if each[0] != sender):
            for port in sorted(refused & awaited.ipv6_ports):
                yield f'"{sender.name}" called port {port} of "{other.name}" by IPv6'
            if has_cast and self._may_have_sent(sender, awaited.udp_ports):
                yield f'"{sender.name}" sent multicast or broadcast'
            of_ipv6 = awaited.udp_ports_of_ipv6
            has_sent = counters["Udp6OutDatagrams"] and self._may_have_sent(sender, of_ipv6)
            # A datagram with no route never becomes a packet, so its port is not known.
            if has_sent or (counters["Ip6OutNoRoutes"] and _servers_among(of_ipv6)):
                yield f'"{sender.name}" sent UDP by IPv6'
            for name, kind in (
                awaited.abstract_sockets.items() if other.machine == sender.machine else ()
            ):
                # A datagram to such a name leaves no sign.
                if kind == socket.SOCK_DGRAM or self._clock.may_have_refused_abstract_call():
                    yield f'"{other.name}" awaits calls to the abstract socket {name}'

    def _may_have_sent(self, sender: ProcessId, ports: set[int]) -> bool:
        casts = self._casts.get(sender)
        sent_to, has_missed_any = casts.ports() if casts else (set[int](), True)
        return bool(sent_to & ports or (has_missed_any and _servers_among(ports)))

    def close(self) -> None:
        self._stacks.clear()
        for casts in self._casts.values():
            self._poller.forget(casts.socket.fileno())
            casts.close()
        for each in self._sockets:
            self._poller.forget(each.fileno())
            each.close()
