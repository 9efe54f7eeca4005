"""Elects a leader, and keeps the hosts' places on a majority of the replicas.

Elections are Raft's, and a leader's term is its P4Runtime election id. There is no log. Each place
of a host has a version, every message carries all the places that its sender knows, and the later
version wins. So a new leader learns from its voters all that an earlier one has acted on.
"""

import asyncio
import json
import logging
import os
import random
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from time import monotonic
from typing import NamedTuple

_HEARTBEAT_S, _REDIAL_S = 0.1, 0.1
_ELECTION_TIMEOUT_S = (0.5, 1.0)
_LONELY_S = 3.0  # a leader that has not heard a majority for this long steps down


class Sighting(NamedTuple):
    """Where a host was seen. The first two fields are its version."""

    term: int
    serial: int
    switch: int
    port: int


Sightings = dict[str, Sighting]  # by the host's MAC address


class Cluster:
    def __init__(self, replica: int, peers: list[str], state_dir: Path) -> None:
        self._replica, self._peers, self._file = replica, peers, state_dir / "cluster.json"
        self._saved = self._file.read_text() if self._file.exists() else "[0, null, {}]"
        self.term, self._voted_for, known = json.loads(self._saved)
        self._known = _sightings_in(known)
        self.agreed: Sightings = {}  # what the leader knows a majority to have
        self.on_agreed: Callable[[], None] = lambda: None
        self._known_by: dict[int, Sightings] = {}
        self._votes: set[int] = set()
        self._heard_s: dict[int, float] = {}
        self._writers: dict[int, asyncio.StreamWriter] = {}
        self._is_leading = False
        self._role_changed = asyncio.Event()
        self._restart_timer()

    async def elected(self) -> int:
        await self._until(lambda: self._is_leading)
        return self.term

    async def deposed(self, term: int) -> None:
        await self._until(lambda: not self._is_leading or self.term != term)

    async def _until(self, is_so: Callable[[], bool]) -> None:
        while not is_so():
            self._role_changed.clear()
            await self._role_changed.wait()

    def note_host(self, mac: str, switch: int, port: int) -> None:
        if self._is_leading:
            serial = 1 + max((each.serial for each in self._known.values()), default=0)
            self._known[mac] = Sighting(self.term, serial, switch, port)
            self._send("host")
            self._count_copies()

    def note_term(self, term: int) -> None:
        if term > self.term:
            self.term, self._voted_for, self._votes = term, None, set()
            self._step_down()

    async def run(self, port: int) -> None:
        server = await asyncio.start_server(self._listen, "127.0.0.1", port, limit=1 << 24)
        async with server, asyncio.TaskGroup() as group:
            for peer in set(range(len(self._peers))) - {self._replica}:
                group.create_task(self._call(peer))
            while True:
                left_s = _HEARTBEAT_S if self._is_leading else self._election_at_s - monotonic()
                await asyncio.sleep(min(_HEARTBEAT_S, left_s))
                self._tick()

    def _tick(self) -> None:
        now_s = monotonic()
        if self._is_leading:
            heard = sum(now_s - at_s < _LONELY_S for at_s in self._heard_s.values())
            if self._is_majority(1 + heard):
                self._send("heartbeat")
            else:
                self._step_down()
        elif now_s >= self._election_at_s:
            self.term, self._voted_for, self._votes = self.term + 1, self._replica, set()
            self._restart_timer()
            self._send("candidate")
            self._count_vote(self._replica)

    def _take(self, message: dict) -> None:
        kind, sender = message["type"], message["from"]
        self.note_term(message["term"])
        self._known_by[sender] = theirs = _sightings_in(message["hosts"])
        self._known |= {mac: max(it, self._known.get(mac, it)) for mac, it in theirs.items()}
        if message["term"] < self.term:
            if kind != "ack":
                self._send("ack", sender)  # from which it learns the term
            return
        self._heard_s[sender] = monotonic()
        if kind in ("heartbeat", "host"):
            self._restart_timer()
            self._send("ack", sender)
        elif kind == "candidate" and self._voted_for in (None, sender):
            self._voted_for = sender
            self._restart_timer()
            self._send("vote", sender)
        elif kind == "vote" and self._votes:
            self._count_vote(sender)
        self._count_copies()

    def _count_vote(self, voter: int) -> None:
        self._votes.add(voter)
        if self._is_majority(len(self._votes)):
            logging.info("leading in term %d", self.term)
            self._is_leading, self._votes, self.agreed = True, set(), dict(self._known)
            self._role_changed.set()
            self._send("heartbeat")

    def _count_copies(self) -> None:
        copies = 1 + sum(each == self._known for each in self._known_by.values())
        if self._is_leading and self._is_majority(copies) and self.agreed != self._known:
            self.agreed = dict(self._known)
            self.on_agreed()

    def _is_majority(self, replicas: int) -> bool:
        return 2 * replicas > len(self._peers)

    def _step_down(self) -> None:
        if self._is_leading:
            logging.info("no longer the leader")
            self._is_leading = False
            self._role_changed.set()
            self._restart_timer()

    def _restart_timer(self) -> None:
        self._election_at_s = monotonic() + random.uniform(*_ELECTION_TIMEOUT_S)

    def _save(self) -> None:
        """A replica must say nothing that it would have forgotten after a crash."""
        if (state := json.dumps([self.term, self._voted_for, self._known])) != self._saved:
            try:
                (draft := self._file.with_suffix(".new")).write_text(state)
                draft.replace(self._file)
            except OSError as error:
                logging.critical("cannot save the state: %s", error)
                os._exit(1)
            self._saved = state

    def _send(self, kind: str, only_to: int | None = None) -> None:
        self._save()
        message = {"type": kind, "from": self._replica, "term": self.term, "hosts": self._known}
        for peer, writer in self._writers.items():
            if only_to in (None, peer) and not writer.is_closing():
                writer.write(json.dumps(message).encode() + b"\n")

    async def _call(self, peer: int) -> None:
        while True:
            with suppress(ConnectionError):
                reader, writer = await asyncio.open_connection(*self._peers[peer].split(":"))
                with closing(writer):
                    self._writers[peer] = writer
                    await reader.read()
            await asyncio.sleep(_REDIAL_S)

    async def _listen(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(ConnectionError, asyncio.CancelledError), closing(writer):
            while (line := await reader.readline()).endswith(b"\n"):
                self._take(json.loads(line))


def _sightings_in(listed: dict[str, list[int]]) -> Sightings:
    return {mac: Sighting(*fields) for mac, fields in listed.items()}
