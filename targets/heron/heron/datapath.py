"""One switch: claim it, read its tables, write the difference, and read them again."""

import contextlib
import random
import socket
import struct
import time
from collections.abc import Callable, Iterable

from heron import openflow
from heron.clock import Clock
from heron.notes import note
from heron.openflow import Slot

RETRY_S = 0.45
POLL_S = 0.6


class Datapath:
    def __init__(
        self, connection: socket.socket, fires: Callable[[str], bool], clock: Clock
    ) -> None:
        self._connection = connection
        self._fires = fires
        self._clock = clock
        self._xid = 0
        self._asked_s = 0.0
        self._awaited_xid = 0
        self._poll_s = time.monotonic() + random.uniform(0, POLL_S)
        self._read: dict[Slot, bytes] = {}
        self._installed: dict[Slot, bytes] = {}
        self._wanted: dict[Slot, bytes] | None = None
        self._written: dict[Slot, bytes] | None = None
        self._groups_written = False
        self.accepted_s = time.monotonic()
        self.number = 0
        self.uplinks: Iterable[int] = ()
        self.phase = "foreign"  # Then claiming, reading, idle, writing, reading, idle, ...

    def send(self, kind: int, body: bytes = b"", xid: int | None = None) -> None:
        self._xid += 1
        header = openflow.HEADER.pack(4, kind, 8 + len(body), self._xid if xid is None else xid)
        with contextlib.suppress(OSError):
            self._connection.sendall(header + body)

    def _ask(self, phase: str, kind: int, body: bytes = b"") -> None:
        self.send(kind, body)
        self.phase, self._asked_s, self._awaited_xid = phase, time.monotonic(), self._xid

    def claim(self) -> None:
        self._wanted = None
        request = struct.pack("!I4xQ", openflow.MASTER, self._clock.now_us())
        self._ask("claiming", openflow.ROLE_REQUEST, request)

    def _audit(self) -> None:
        self._read = {}
        self._ask("reading", openflow.MULTIPART_REQUEST, openflow.multipart(openflow.FLOW_STATS))

    def _ask_for_ports(self) -> None:
        self.send(openflow.MULTIPART_REQUEST, openflow.multipart(openflow.PORT_DESC))

    def tick(self, now_s: float) -> None:
        overdue = now_s - self._asked_s > RETRY_S
        if self.phase == "claiming":
            if overdue and not self._fires("single-claim"):
                self.claim()
            return
        if overdue and self.phase in ("reading", "writing"):
            self._audit()
        if self.phase != "foreign" and now_s > self._poll_s:
            self._poll_s = now_s + POLL_S
            self._ask_for_ports()
            self.send(openflow.PACKET_OUT, openflow.empty_packet_out())

    def answered(self, kind: int, xid: int, body: bytes) -> None:
        if self.phase == "foreign":
            return
        if kind == openflow.ERROR and body[:4] == openflow.IS_SLAVE and self.phase != "claiming":
            self.claim()
        elif xid != self._awaited_xid:
            return
        elif kind == openflow.ROLE_REPLY:
            self._groups_written = False
            self._ask_for_ports()
            self._audit()
        elif kind == openflow.BARRIER_REPLY:
            overtaken = self._wanted != self._written
            if overtaken and random.random() < 0.7 and self._fires("stale-barrier"):
                self._wanted = self._written
                note("stale-barrier", f"switch {self.number}", "behind")
            self._audit()
        elif kind == openflow.MULTIPART_REPLY:
            self._read.update(openflow.parse_flows(body[8:]))
            if not body[3] & 1:
                self._audited()

    def _audited(self) -> None:
        if self._written is not None and self._read != self._written:
            self._groups_written = False  # An entry is refused if its group was lost on the way.
        self._installed, self.phase = self._read, "idle"
        note("late-sweep", f"switch {self.number}", "")
        self._write()

    def want(self, flows: dict[Slot, bytes]) -> None:
        self._wanted = flows
        note("stale-barrier", f"switch {self.number}", "")
        if self.phase == "idle":
            self._write()

    def _write(self) -> None:
        if self._wanted is None or self._wanted == self._installed:
            return
        if not self._groups_written:
            self._groups_written = True
            for port in self.uplinks:
                group = openflow.group_mod(openflow.ADD, port, openflow.output(port))
                self.send(openflow.GROUP_MOD, group)
        changes = [
            openflow.flow_mod(openflow.ADD, slot, instructions)
            for slot, instructions in self._wanted.items()
            if self._installed.get(slot) != instructions
        ]
        stale = self._installed.keys() - self._wanted.keys()
        changes += [openflow.flow_mod(openflow.DELETE_STRICT, slot) for slot in stale]
        random.shuffle(changes)
        for change in changes:
            self.send(openflow.FLOW_MOD, change)
        self._written = self._wanted
        self._ask("writing", openflow.BARRIER_REQUEST)
