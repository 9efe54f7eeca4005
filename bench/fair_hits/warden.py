"""A small controller that rightly raises an alarm under any unfair test, and by a bug under others.

    warden.py PORT REPLICA STATE_FOLDER TOPOLOGY

It raises one if a host speaks from a port that it has not announced, if a switch with live links or
its own disk has been away for 1.5 s, and if it has lost every spine. ALARM in its environment says
how it does so, and BUG which mistake it makes. It needs 0.3 s to start, and ignores a switch until
that has named itself.
"""

import heapq
import itertools
import json
import os
import random
import selectors
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

ALARM, BUG = os.environ["ALARM"], os.environ["BUG"]
PATIENCE_S = 1.5
TO_CONTROLLER = 0xFFFFFFFD
HELLO, ECHO_REQUEST, ECHO_REPLY, FEATURES_REQUEST, FEATURES_REPLY = 0, 2, 3, 5, 6
PACKET_IN, PORT_STATUS, FLOW_MOD = 10, 12, 14


def message(kind: int, body: bytes = b"", xid: int = 1) -> bytes:
    return struct.pack("!BBHI", 4, kind, 8 + len(body), xid) + body


def entry(priority: int, port: int, mac: str = "") -> bytes:
    head = struct.pack("!QQBBHHHIIIH2x", 0, 0, 0, 0, 0, 0, priority, *[0xFFFFFFFF] * 3, 0)
    fields = bytes.fromhex("80000606" + mac.replace(":", "")) if mac else b""
    match = struct.pack("!HH", 1, 4 + len(fields)) + fields + bytes(-(4 + len(fields)) % 8)
    return message(FLOW_MOD, head + match + struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, port, 0xFFFF))


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def give_up(text: str) -> None:
    raise RuntimeError(text)


class Warden:
    def __init__(self, replica: str, folder: Path, topology: Path) -> None:
        self.replica, self.folder = replica, folder
        network = json.loads(topology.read_text())
        self.links = network.get("links", [])
        self.spines = set(network["switches"]) & {1, 2} if BUG.endswith("spines") else set()
        self.places = {host["mac"]: host["port"] for host in network["hosts"]}
        self.is_deaf = False
        if (folder / "places").exists():
            self.places = json.loads((folder / "places").read_text())
            self.is_deaf = BUG == "restart" or (BUG == "some-restarts" and random.random() < 0.5)
        self.journal = os.open(folder / "journal", os.O_WRONLY | os.O_CREAT)
        self.unsaved: list[float] = []
        self.names: dict[socket.socket, int] = {}
        self.away_since: dict[int, float] = {}
        self.lost_spines: list[int] = []
        self.dead_ports: set[tuple[int, int]] = set()
        self.timers: list[tuple[float, int, Callable[[], None]]] = []
        self.counter = itertools.count()
        self.is_alarmed = False
        say("the mode is fabric")
        self.save_places()

    def later(self, seconds: float, action: Callable[[], None]) -> None:
        heapq.heappush(self.timers, (time.monotonic() + seconds, next(self.counter), action))

    def alarm(self, text: str) -> None:
        self.is_alarmed = True
        if ALARM == "crash":
            give_up(text)
        elif ALARM == "exception":
            threading.Thread(target=give_up, args=(text,)).start()
        elif ALARM == "command":
            (self.folder / "alarm").touch()
        say(f"CRITICAL {text}, so the mode is local-{self.replica}")
        self.program()

    def program(self) -> None:
        entries = [entry(0, TO_CONTROLLER)]
        if ALARM == "blackhole":
            entries += [entry(1, port, mac) for mac, port in self.places.items()]
        elif self.is_alarmed:
            entries.append(entry(999, TO_CONTROLLER))
        for connection in self.names:
            with suppress(OSError):
                connection.sendall(b"".join(entries))

    def save_places(self) -> None:
        (self.folder / "places.new").write_text(json.dumps(self.places))
        (self.folder / "places.new").replace(self.folder / "places")

    def on_switch(self, switch: int) -> None:
        self.is_deaf |= BUG == "reconnection" and switch in self.away_since
        if BUG != "return":
            self.away_since.pop(switch, None)
        if BUG != "spines":
            self.lost_spines = [each for each in self.lost_spines if each != switch]
        self.program()

    def on_lost(self, switch: int) -> None:
        self.away_since[switch] = since = time.monotonic()
        self.later(PATIENCE_S, lambda: self.look_for(switch, since))
        if switch in self.spines:
            self.lost_spines.append(switch)
            if len(self.lost_spines) >= len(self.spines):
                self.alarm("no spine is left")

    def look_for(self, switch: int, since: float) -> None:
        ends = [(it["b"], it["b_port"]) for it in self.links if it["a"] == switch]
        ends += [(it["a"], it["a_port"]) for it in self.links if it["b"] == switch]
        is_up = self.dead_ports.isdisjoint(ends)
        if self.away_since.get(switch) == since and is_up and not self.spines:
            self.alarm("a switch is out of control")

    def on_port(self, switch: int, port: int, is_down: bool) -> None:
        (self.dead_ports.add if is_down else self.dead_ports.discard)((switch, port))
        self.unsaved.append(news := time.monotonic())
        self.save_news()
        self.later(PATIENCE_S, lambda: self.require_saved(news))

    def save_news(self) -> None:
        try:
            while self.unsaved:
                os.write(self.journal, b"news\n")
                self.unsaved.pop()
        except OSError:
            if BUG != "disk":
                self.later(0.1, self.save_news)

    def require_saved(self, news: float) -> None:
        if news in self.unsaved:
            self.alarm("the journal cannot be written")

    def on_frame(self, port: int, frame: bytes) -> None:
        sender, is_announcement = frame[6:12].hex(":"), frame[12:14] == b"\x08\x06"
        if is_announcement and not self.is_deaf:
            self.places[sender] = port
            self.save_places()
            self.program()
        elif not is_announcement and self.places.get(sender) != port:
            self.alarm("a host speaks from a strange port")

    def serve(self, connection: socket.socket) -> bool:
        """Handles one message, and returns whether the connection is still open."""
        try:
            _, kind, length, xid = struct.unpack("!BBHI", connection.recv(8, socket.MSG_WAITALL))
            body = connection.recv(length - 8, socket.MSG_WAITALL) if length > 8 else b""
            if kind == ECHO_REQUEST:
                connection.sendall(message(ECHO_REPLY, body, xid))
        except (OSError, struct.error):
            if connection in self.names:
                self.on_lost(self.names.pop(connection))
            return False
        if kind == FEATURES_REPLY:
            self.names[connection] = struct.unpack_from("!Q", body)[0]
            self.on_switch(self.names[connection])
        elif kind == PORT_STATUS and connection in self.names:
            port, state = struct.unpack_from("!I32xI", body, 8)
            self.on_port(self.names[connection], port, bool(state & 1))
        elif kind == PACKET_IN and connection in self.names:
            match_length, port = struct.unpack_from("!H4xI", body, 18)
            self.on_frame(port, body[16 + (match_length + 7) // 8 * 8 + 2 :])
        return True


def main() -> None:
    warden = Warden(sys.argv[2], Path(sys.argv[3]), Path(sys.argv[4]))
    time.sleep(0.3)
    listener = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=128)
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ, listener)
    while True:
        due_s = max(warden.timers[0][0] - time.monotonic(), 0) if warden.timers else None
        for key, _ in selector.select(due_s):
            if key.data is listener:
                connection, _ = listener.accept()
                with suppress(OSError):
                    connection.sendall(message(HELLO) + message(FEATURES_REQUEST))
                selector.register(connection, selectors.EVENT_READ, connection)
            elif not warden.serve(key.data):
                selector.unregister(key.data)
                key.data.close()
        while warden.timers and warden.timers[0][0] <= time.monotonic():
            heapq.heappop(warden.timers)[2]()


if __name__ == "__main__":
    main()
