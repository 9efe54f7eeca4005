"""One replica: a thread for each connection, one lock, and a ticker for the timers."""

import contextlib
import json
import logging
import os
import socket
import struct
import threading
import time
import zlib

from heron import openflow
from heron.clock import Clock
from heron.datapath import Datapath
from heron.gossip import Fact, Gossip
from heron.notes import note
from heron.routes import Map, Place
from heron.settings import Settings

log = logging.getLogger("heron")

MISSED_BEATS = 4
RETIRE_S = 4.0
SWEEP_S = 1.2
TAKEOVER_S = 0.25


class Replica:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._lock = threading.Lock()
        self._clock = Clock(settings.state_dir)
        self._map = Map(settings.topology, settings.paths == "random")
        self._gossip = Gossip(settings, self._heard)
        self._size = len(settings.peers.split(","))
        self._datapaths: dict[int, Datapath] = {}
        self._facts: dict[tuple[str, int], Fact] = {}
        self._heard_s: dict[int, float] = {}
        self._disagreements: dict[int, int] = {}
        self._members: list[int] = []
        self._trees: dict[int, dict[int, int]] = {}
        self._reasons: list[str] = []
        self._beat_s = self._plan_s = self._takeover_s = 0.0
        self._ticked_s = time.monotonic()
        self._stalled_us, self._caught_up_s = 0, 0.0
        self._dead_since_s: dict[Place, float] = {}
        self._sweeps: list[tuple[float, int, Place]] = []
        self._unguarded: set[int] = set()
        self._reloaded = False
        self._saved = settings.state_dir / "hosts.json"
        if self._saved.exists():
            for kind, subject, stamp_us, values in json.loads(self._saved.read_text()):
                self._facts[kind, subject] = Fact(kind, subject, stamp_us, tuple(values))

    def _fires(self, bug: str) -> bool:
        return bug in self._settings.bug

    def run(self) -> None:
        threading.Thread(target=self._gossip.serve).start()
        threading.Thread(target=self._accept_switches).start()
        while True:
            time.sleep(0.01)
            with self._lock:
                self._tick(time.monotonic())

    def _notice_a_stall(self, now_s: float) -> None:
        """After a pause, the sockets hold messages that came at some time since it began."""
        silent_s, self._ticked_s = now_s - self._ticked_s, now_s
        if silent_s > 2 * self._settings.heartbeat_s:
            self._stalled_us = self._clock.now_us() - int(silent_s * 1e6)
            self._caught_up_s = now_s + self._settings.heartbeat_s

    def _tick(self, now_s: float) -> None:
        self._notice_a_stall(now_s)
        if now_s > self._beat_s:
            self._beat_s = now_s + self._settings.heartbeat_s
            self._gossip.tell_all(self._fact("beat", self._settings.replica, (self._digest(),)))
            for datapath in self._datapaths.values():
                datapath.tick(now_s)
            self._retire_groups(now_s)
        self._count_members(now_s)
        if self._reasons and now_s > self._plan_s:
            self._plan()
        while self._sweeps and now_s > self._sweeps[0][0]:
            self._sweep(*self._sweeps.pop(0)[1:])
        with contextlib.suppress(FileNotFoundError):
            (self._settings.state_dir / "reload").unlink()
            log.info("policy reloaded")
            self._reloaded = True

    # Who is master of what.

    def _count_members(self, now_s: float) -> None:
        since_s = now_s - MISSED_BEATS * self._settings.heartbeat_s
        alive = [peer for peer, heard_s in self._heard_s.items() if heard_s > since_s]
        members = sorted([self._settings.replica, *alive])
        if members == self._members:
            return
        if len(members) < len(self._members):
            self._takeover_s = now_s
        self._members = members
        for datapath in self._datapaths.values():
            self._assign(datapath)
        log.info("members are %s", ",".join(map(str, members)))

    def _assign(self, datapath: Datapath) -> None:
        first = datapath.number if self._settings.mastership == "shared" else 0
        owner = min(self._members, key=lambda member: (member - first) % self._size)
        if owner != self._settings.replica or 2 * len(self._members) <= self._size:
            datapath.phase = "foreign"
        elif datapath.phase == "foreign":
            datapath.claim()

    # The facts.

    def _fact(self, kind: str, subject: int, values: tuple[int, ...]) -> Fact:
        return Fact(kind, subject, self._clock.now_us(), values)

    def _digest(self) -> int:
        covered = ("port",) if self._fires("thin-digest") else ("port", "host")
        stamps = sum(fact.stamp_us for fact in self._facts.values() if fact.kind in covered)
        return zlib.crc32(str(stamps).encode())

    def _heard(self, fact: Fact) -> None:
        with self._lock:
            if fact.kind != "beat":
                self._learn(fact)
                return
            peer = fact.subject
            self._heard_s[peer] = time.monotonic()
            differs = fact.values[0] != self._digest()
            self._disagreements[peer] = self._disagreements.get(peer, 0) + 1 if differs else 0
            if self._disagreements[peer] >= 2:
                self._disagreements[peer] = 0
                self._gossip.tell(peer, list(self._facts.values()))

    def _announce(self, fact: Fact) -> None:
        self._learn(fact)
        self._gossip.tell_all(fact)

    def _learn(self, fact: Fact) -> None:
        known = self._facts.get((fact.kind, fact.subject))
        if known and known.stamp_us >= fact.stamp_us:
            return
        is_news = fact.kind != "host" or fact.values != self._place(fact.subject)
        if fact.kind == "host" and is_news:
            self._note_move(fact.subject)
        self._facts[fact.kind, fact.subject] = fact
        if fact.kind == "host":
            hosts = [each for each in self._facts.values() if each.kind == "host"]
            draft = self._saved.with_suffix(".new")
            # The disk may be full. After a restart, gossip brings back what was not saved.
            with contextlib.suppress(OSError):
                draft.write_text(json.dumps(hosts))
                draft.replace(self._saved)
            stamps = sum(each.stamp_us for each in hosts)
            note("thin-digest", f"replica {self._settings.replica}", str(stamps))
        if is_news:
            self._plan_soon(fact.kind)

    def _note_move(self, host: int) -> None:
        now_s = time.monotonic()
        self._sweeps.append((now_s + SWEEP_S, host, self._place(host)))
        if now_s - self._takeover_s < TAKEOVER_S and self._fires("early-move"):
            self._unguarded.add(host)
            note("early-move", f"host {host}", "unguarded")

    def _place(self, host: int) -> Place:
        fact = self._facts.get(("host", host))
        return (fact.values[0], fact.values[1]) if fact else self._map.hosts[host].home

    def _dead_ports(self) -> set[Place]:
        reports = (fact for fact in self._facts.values() if fact.kind == "port")
        return {(fact.subject, port) for fact in reports for port in fact.values}

    # Routes.

    def _plan_soon(self, reason: str) -> None:
        if not self._reasons:
            self._plan_s = time.monotonic() + self._settings.debounce_s
        self._reasons.append(reason)

    def _plan(self) -> None:
        only_hosts = set(self._reasons) == {"host"}
        if not only_hosts and not (self._reasons[0] == "host" and self._fires("cached-trees")):
            self._trees = {}
        if not only_hosts:
            note("cached-trees", f"replica {self._settings.replica}", "stale" * bool(self._trees))
        self._reasons = []
        places = [self._place(host) for host in range(len(self._map.hosts))]
        dead = self._dead_ports()
        for root in {switch for switch, _ in places} - self._trees.keys():
            self._trees[root] = self._map.tree(root, dead)
        for number, datapath in self._datapaths.items():
            if datapath.phase not in ("foreign", "claiming"):
                datapath.want(self._map.tables(number, places, self._trees, self._unguarded))
        log.debug("planned around %d dead ports", len(dead))

    def _retire_groups(self, now_s: float) -> None:
        """Empties the group of a port that has long been dead, and nothing fills it again."""
        if not self._fires("retired-group"):
            return
        self._dead_since_s = {at: self._dead_since_s.get(at, now_s) for at in self._dead_ports()}
        for (switch, port), since_s in self._dead_since_s.items():
            datapath = self._datapaths.get(switch)
            if now_s - since_s > RETIRE_S and datapath and datapath.phase == "idle":
                datapath.send(openflow.GROUP_MOD, openflow.group_mod(openflow.MODIFY, port, b""))
                self._dead_since_s[switch, port] = float("inf")

    def _sweep(self, host: int, old: Place) -> None:
        """Clears up after a move, and takes the live entry if the host is back."""
        datapath = self._datapaths.get(old[0])
        if not datapath or datapath.phase == "foreign":
            return
        if self._place(host) == old and self._fires("late-sweep"):
            destination = openflow.field(openflow.ETH_DST, self._map.hosts[host].mac)
            slot = openflow.Slot(1, 10, frozenset({destination}))
            datapath.send(openflow.FLOW_MOD, openflow.flow_mod(openflow.DELETE_STRICT, slot))
            note("late-sweep", f"switch {old[0]}", "swept")

    # Switches.

    def _accept_switches(self) -> None:
        listener = socket.create_server(("127.0.0.1", self._settings.openflow_port))
        while True:
            connection = listener.accept()[0]
            datapath = Datapath(connection, self._fires, self._clock)
            threading.Thread(target=self._serve_switch, args=(connection, datapath)).start()

    def _serve_switch(self, connection: socket.socket, datapath: Datapath) -> None:
        datapath.send(openflow.HELLO)
        datapath.send(openflow.FEATURES_REQUEST)
        # A handshake that loses a message starts over.
        timer = threading.Timer(1.0, self._hang_up_on_a_stranger, (datapath, connection))
        timer.start()
        with connection, contextlib.suppress(OSError, struct.error):
            stream = connection.makefile("rb")
            while True:
                _, kind, length, xid = openflow.HEADER.unpack(stream.read(8))
                body = stream.read(length - 8)
                with self._lock:
                    self._handle(datapath, kind, xid, body)
        with self._lock:
            if datapath.phase == "writing" and self._fires("torn-write"):
                os.abort()
            if self._datapaths.get(datapath.number) is datapath:
                del self._datapaths[datapath.number]
                log.warning("switch %016x left", datapath.number)

    def _hang_up_on_a_stranger(self, datapath: Datapath, connection: socket.socket) -> None:
        if not datapath.number:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _handle(self, datapath: Datapath, kind: int, xid: int, body: bytes) -> None:
        if kind == openflow.ECHO_REQUEST:
            datapath.send(openflow.ECHO_REPLY, body, xid)
        elif kind == openflow.FEATURES_REPLY:
            self._welcome(datapath, int.from_bytes(body[:8]))
        elif datapath.phase == "foreign":
            return
        elif openflow.describes_ports(kind, body):
            self._ports_seen(datapath.number, body[8:])
        elif kind == openflow.PACKET_IN:
            self._host_seen(datapath.number, *openflow.parse_packet_in(body))
        else:
            datapath.answered(kind, xid, body)
            if kind == openflow.ROLE_REPLY:
                self._plan_soon("switch")

    def _welcome(self, datapath: Datapath, number: int) -> None:
        known = self._datapaths.get(number)
        if known and known.accepted_s > datapath.accepted_s:
            return  # The thread of an old connection has come late.
        datapath.number, datapath.uplinks = number, self._map.cables[number]
        self._datapaths[number] = datapath
        log.info("switch %016x joined", number)
        if self._reloaded and self._fires("spent-guards"):
            hosts = range(len(self._map.hosts))
            self._unguarded |= {host for host in hosts if self._place(host)[0] == number}
        if self._members:
            self._assign(datapath)

    def _ports_seen(self, switch: int, descriptions: bytes) -> None:
        known = self._facts.get(("port", switch))
        before = set(known.values if known else ())
        dead = set(before)
        for port, is_down in openflow.parse_ports(descriptions):
            (dead.add if is_down else dead.discard)(port)
        if dead != before:
            self._announce(self._fact("port", switch, tuple(sorted(dead))))

    def _host_seen(self, switch: int, port: int, frame: bytes) -> None:
        """An announcement that waited out a pause must not beat what others heard meanwhile."""
        self._notice_a_stall(time.monotonic())
        for number, host in enumerate(self._map.hosts):
            # Also where it is thought to be: it may have left and come back without our knowing.
            if host.mac == frame[6:12]:
                fact = self._fact("host", number, (switch, port))
                if time.monotonic() < self._caught_up_s:
                    self._stalled_us += 1  # so that of two such announcements the later wins
                    fact = fact._replace(stamp_us=self._stalled_us)
                self._announce(fact)
