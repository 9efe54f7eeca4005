"""Notices what would pass between the processes of a real machine, but not between their private
networks: IPv6, multicast, broadcast, and calls to abstract Unix sockets.

A correct controller may fail without those. So a failure gets no verdict if one process has sent
such traffic, and another is waiting for that kind.
"""

import re
import socket
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

from winnow.testbed.channels.addresses import ProcessId
from winnow.testbed.channels.doors import attach_filter
from winnow.testbed.channels.poller import Poller
from winnow.testbed.channels.ports import counters_in
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.isolation.stacks import PrivateStack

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
_READS_AT_ONCE = 256


class UncarriedTraffic:
    def __init__(
        self, poller: Poller, clock: SkippingClock, udp_ports_of: Callable[[ProcessId], set[int]]
    ) -> None:
        self._poller, self._clock, self._udp_ports_of = poller, clock, udp_ports_of
        self._stacks: dict[ProcessId, PrivateStack] = {}
        self._sockets: list[socket.socket] = []
        # Each caller with a port that IPv6 has refused it, and the ports that IPv4 has given it.
        self._refused: set[tuple[ProcessId, int]] = set()
        self.reached: set[tuple[ProcessId, int]] = set()

    def watch(self, process: ProcessId, stack: PrivateStack) -> None:
        self._stacks[process] = stack
        with suppress(OSError):  # this kernel has no IPv6
            self._sockets.append(heard := stack.make_special(socket.AF_INET6, socket.IPPROTO_TCP))
            attach_filter(heard, _REFUSALS)
            self._poller.watch(heard.fileno(), partial(self._note_refusals, process, heard))

    def _note_refusals(self, caller: ProcessId, heard: socket.socket) -> None:
        with suppress(OSError):
            for _ in range(_READS_AT_ONCE):
                self._refused.add((caller, int.from_bytes(heard.recv(_PORT_BYTES))))

    def describe(self) -> str:
        """It is empty if nothing can have been missed."""
        kinds = (self._calls_by_ipv6, self._datagrams, self._abstract_calls)
        for what in (each for kind in kinds if len(self._stacks) > 1 for each in kind()):
            return f"{what}, which Winnow does not carry (do without, or set WINNOW_NETWORK=shared)"
        return ""

    def _others_than(self, process: ProcessId) -> Iterator[tuple[ProcessId, PrivateStack]]:
        return (each for each in self._stacks.items() if each[0] != process)

    def _calls_by_ipv6(self) -> Iterator[str]:
        for caller, port in sorted(self._refused - self.reached):
            for other, stack in self._others_than(caller):
                if port in stack.waiting_ports(socket.IPPROTO_TCP, socket.AF_INET6):
                    yield f'"{caller.name}" called port {port} of "{other.name}" by IPv6'

    def _datagrams(self) -> Iterator[str]:
        for sender, its_stack in self._stacks.items():
            counters = counters_in("".join(map(its_stack.table, ("netstat", "snmp6"))))
            has_cast = counters["IpExtOutMcastPkts"] or counters["IpExtOutBcastPkts"]
            has_used_ipv6 = counters["Udp6OutDatagrams"] or counters["Ip6OutNoRoutes"]
            for other, stack in self._others_than(sender):
                if has_cast and self._udp_ports_of(other):
                    yield f'"{sender.name}" sent multicast or broadcast'
                if has_used_ipv6 and stack.waiting_ports(socket.IPPROTO_UDP, socket.AF_INET6):
                    yield f'"{sender.name}" sent UDP by IPv6'

    def _abstract_calls(self) -> Iterator[str]:
        for owner, stack in self._stacks.items():
            if any(other.machine == owner.machine for other, _ in self._others_than(owner)):
                for found in _ABSTRACT_SOCKET.finditer(stack.table("unix")):
                    takes_datagrams = int(found["kind"]) == socket.SOCK_DGRAM  # which leave no sign
                    if takes_datagrams or self._clock.may_have_refused_abstract_call():
                        name = found["name"].rstrip("@")
                        yield f'"{owner.name}" awaits calls to the abstract socket {name}'

    def close(self) -> None:
        self._stacks.clear()
        for each in self._sockets:
            self._poller.forget(each.fileno())
            each.close()
