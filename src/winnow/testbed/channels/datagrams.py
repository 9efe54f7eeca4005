"""Makes a partition stop the UDP datagrams between the target's processes.

Datagrams do not pass through the proxy. Instead each process's UDP sockets get a *mark*, which the
kernel puts in the header of all that they send, and a socket filter, by which it drops what they
are not to receive:

    partition replica 0

    replica 0    marks with 12, and drops what is marked 20 or 28
    replica 1    marks with 20, and drops what is marked 12
    replica 2    marks with 28, and drops what is marked 12

Winnow does that to the sockets that it finds while a partition is in force. It also leaves each
process's rules in a file, so that its reaper can do the same to a new socket as that is
connected (see processes/diverting.py).
"""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from winnow.testbed.channels.addresses import Addresses, ProcessId
from winnow.testbed.channels.owners import descriptors_of, is_udp_in
from winnow.testbed.channels.ports import datagram_sockets
from winnow.testbed.exchange import Exchange
from winnow.testbed.policy import Channel
from winnow.testbed.processes import diverting
from winnow.testbed.processes.member import Member
from winnow.trace.events import MessageRoute
from winnow.trace.scenarios.lines import Line

_LOOK_EVERY_S = 0.1  # for a controller that has not been seen to use UDP
_MOST_MARKS = 124
# Classic BPF, as in linux/filter.h. The packet begins with its UDP header.
_LOAD_BYTE, _LOAD_HALF, _SHIFT_RIGHT, _AND, _JUMP, _IF_EQUAL = 0x30, 0x28, 0x74, 0x54, 0x05, 0x15
_KEEP, _RECALL, _ANSWER = 0x07, 0x87, 0x06
_IP_HEADER, _SOURCE_PORT, _DEST_PORT = 0xFFF00000, 0, 2
_WHOLE_PACKET = 0xFFFFFFFF
_KEEP_THE_MARK = (
    (_LOAD_BYTE, 0, 0, _IP_HEADER),
    (_SHIFT_RIGHT, 0, 0, 4),
    (_IF_EQUAL, 2, 0, 6),
    (_LOAD_BYTE, 0, 0, _IP_HEADER + 1),  # IPv4's type of service
    (_JUMP, 0, 0, 3),
    (_LOAD_HALF, 0, 0, _IP_HEADER),  # IPv6's traffic class
    (_SHIFT_RIGHT, 0, 0, 4),
    (_AND, 0, 0, 0xFF),
    (_KEEP, 0, 0, 0),
)


class _Drop(NamedTuple):
    """Describes datagrams that are to be dropped. None stands for any value."""

    mark: int | None = None
    source_port: int | None = None
    dest_port: int | None = None


class Datagrams:
    def __init__(self, addresses: Addresses, members: list[Member], exchange: Exchange) -> None:
        self._addresses, self._members, self._exchange = addresses, members, exchange
        self._marks = {each.id: _mark(number) for number, each in enumerate(members)}
        self._rules: dict[ProcessId, bytes] = {}
        self._seen: set[str] = set()  # the inodes of the UDP sockets that have been dealt with
        self._next_look_s = 0.0
        self.are_in_use = False  # whether a process has been seen with a UDP socket
        self.have_leaked = False  # whether such a socket was out of reach during a partition
        self._ports_in_use: set[int | None] = set()  # of the UDP sockets that have been seen

    def may_be_cut_by(self, partition: Line) -> bool:
        """Whether a process has been seen with a UDP socket to which this partition may apply."""
        if partition.channel is None:
            return self.are_in_use
        ends = (each for each in self._addresses.endpoints if each.channel == partition.channel)
        return any(each.real_port in self._ports_in_use for each in ends)

    def follow_partitions(self) -> None:
        """Call it whenever a partition has begun or ended."""
        self._rules = {each.id: self._rules_for(each.id) for each in self._members}
        for process, rules in self._rules.items():
            path = self._addresses.rules_file(process)
            draft = path.with_suffix(".new")
            with suppress(OSError):  # the disk is full, which the run's summary will say
                draft.write_bytes(rules)
                draft.replace(path)
        # The kernel's table may skip a row, and after a heal no later look would make up for that.
        ports = datagram_sockets()
        self._seen, self._next_look_s = set(ports), self._exchange.poller.real_s + _LOOK_EVERY_S
        if ports or self.are_in_use:
            self._apply_rules(ports, looks_at_all=True)

    def tend(self) -> None:
        """Looks for sockets that are new since the partition began, as after a restart."""
        if not self._exchange.conditions.is_any_cut:
            return
        if self.are_in_use or self._exchange.poller.real_s >= self._next_look_s:
            self._next_look_s = self._exchange.poller.real_s + _LOOK_EVERY_S
            ports = datagram_sockets()
            new = {inode: port for inode, port in ports.items() if inode not in self._seen}
            self._seen = set(ports)
            if new:
                self._apply_rules(new, looks_at_all=False)

    def _apply_rules(self, ports: dict[str, int], looks_at_all: bool) -> None:
        """`ports` has the port of each UDP socket to deal with, by its inode."""
        for member in self._members:
            for pid in member.pids():
                for descriptor, inode in descriptors_of(pid):
                    if inode in ports or (looks_at_all and is_udp_in(pid, descriptor)):
                        self.are_in_use = True
                        self._ports_in_use.add(ports.get(inode))
                        is_declared = ports.get(inode) in self._addresses.ports_of(member.id)
                        if not self._confine(member.id, pid, descriptor) and is_declared:
                            self.have_leaked = True

    def _confine(self, process: ProcessId, pid: int, descriptor: int) -> bool:
        if not self._addresses.is_diverted or len(self._members) > _MOST_MARKS:
            return False
        try:
            copy = diverting.borrow(pid, descriptor)
        except OSError as error:
            return not isinstance(error, PermissionError)  # or else it has just been closed
        try:
            return not diverting.is_udp(copy) or diverting.confine(copy, self._rules[process])
        finally:
            os.close(copy)

    def _rules_for(self, process: ProcessId) -> bytes:
        return bytes([self._marks[process]]) + _filter_for(list(self._drops_for(process)))

    def _drops_for(self, receiver: ProcessId) -> Iterator[_Drop]:
        endpoints = self._addresses.endpoints
        for sender, mark in self._marks.items():
            if self._is_cut(sender, receiver, ""):
                yield _Drop(mark)
            for each in endpoints:
                if each.owner == sender and self._is_cut(sender, receiver, each.channel):
                    yield _Drop(source_port=each.real_port)
                elif each.owner == receiver and self._is_cut(sender, receiver, each.channel):
                    yield _Drop(mark, dest_port=each.real_port)

    def _is_cut(self, sender: ProcessId, receiver: ProcessId, channel: str) -> bool:
        route = MessageRoute(channel, sender.name, receiver.name, 0, is_reply=False)
        way = Channel(~sender.machine, ~receiver.machine, lambda data: None, route=route)
        return sender != receiver and self._exchange.conditions.is_cut(way)


def _mark(number: int) -> int:
    """The type of service for a process's datagrams. Its code point is odd, and not 1, since the
    standards use none of those. The two bits for congestion are used only after 31 processes.
    """
    more, rest = divmod(number % _MOST_MARKS, 31)
    return (2 * rest + 3) << 2 | more


def _filter_for(drops: list[_Drop]) -> bytes:
    program = list(_KEEP_THE_MARK)
    loads = ((_RECALL, 0), (_LOAD_HALF, _SOURCE_PORT), (_LOAD_HALF, _DEST_PORT))
    for drop in drops:
        tests = [(load, value) for load, value in zip(loads, drop, strict=True) if value]
        for done, ((code, offset), value) in enumerate(tests, start=1):
            rest_of_the_rule = 2 * (len(tests) - done) + 1
            program += [(code, 0, 0, offset), (_IF_EQUAL, 0, rest_of_the_rule, value)]
        program.append((_ANSWER, 0, 0, 0))
    program.append((_ANSWER, 0, 0, _WHOLE_PACKET))
    return b"".join(struct.pack("HBBI", *instruction) for instruction in program)
