"""A sound controller of one replica that trusts TCP, and believes a host's one announcement.

It never probes, polls or retries, so any announcement that the fuzzer loses shows as a blackhole.
"""

import contextlib
import json
import selectors
import socket
import struct
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

HELLO, FEATURES_REQUEST, FEATURES_REPLY, PACKET_IN, PORT_STATUS = 0, 5, 6, 10, 12
FLOW_MOD, MULTIPART_REQUEST, MULTIPART_REPLY, ROLE_REQUEST = 14, 18, 19, 24
BARRIER_REQUEST = 20
ADD, DELETE = 0, 3
TO_CONTROLLER, ANY = 0xFFFFFFFD, 0xFFFFFFFF

Pair = tuple[str, str]  # of MAC addresses


@dataclass(eq=False)
class Switch:
    connection: socket.socket
    number: int = 0
    unread: bytes = b""
    live_ports: set[int] = field(default_factory=set)
    routes: dict[Pair, int] = field(default_factory=dict)

    def send(self, message_type: int, body: bytes = b"") -> None:
        with contextlib.suppress(OSError):
            self.connection.sendall(struct.pack(">BBHI", 4, message_type, 8 + len(body), 0) + body)

    def flow_mod(self, command: int, pair: Pair | None, port: int = 0) -> None:
        fields = b""
        for code, mac in zip((8, 6), pair or (), strict=False):
            fields += struct.pack(">HBB", 0x8000, code, 6) + bytes.fromhex(mac.replace(":", ""))
        match = struct.pack(">HH", 1, 4 + len(fields)) + fields + bytes(-(4 + len(fields)) % 8)
        head = struct.pack(">16xBB4xHIII4x", 0, command, 1 if pair else 0, ANY, ANY, ANY)
        output = struct.pack(">HH4xHHIH6x", 4, 24, 0, 16, port, 0xFFFF) if port else b""
        self.send(FLOW_MOD, head + match + output)

    def note_port(self, description: bytes) -> None:
        port, state = struct.unpack_from(">I32xI", description)
        (self.live_ports.discard if state & 1 else self.live_ports.add)(port)


class Controller:
    def __init__(self, topology: Path, saved: Path) -> None:
        self.topology = json.loads(topology.read_text())
        self.saved = saved
        self.tenants = {host["mac"]: host["tenant"] for host in self.topology["hosts"]}
        self.places = {
            host["mac"]: [host["switch"], host["port"]] for host in self.topology["hosts"]
        }
        if saved.exists():
            self.places = json.loads(saved.read_text())
        self.switches: dict[int, Switch] = {}

    def handle(self, switch: Switch, message_type: int, body: bytes) -> None:
        if message_type == FEATURES_REPLY:
            switch.number = int.from_bytes(body[:8])
            self.switches[switch.number] = switch
            switch.send(ROLE_REQUEST, struct.pack(">I4xQ", 2, time.monotonic_ns()))
            switch.flow_mod(DELETE, None)
            switch.send(BARRIER_REQUEST)
            switch.flow_mod(ADD, None, TO_CONTROLLER)
            switch.send(MULTIPART_REQUEST, struct.pack(">H6x", 13))
        elif message_type in (MULTIPART_REPLY, PORT_STATUS):
            for start in range(8, len(body), 64):
                switch.note_port(body[start:])
        elif message_type == PACKET_IN:
            match_bytes, in_port = struct.unpack_from(">H4xI", body, 18)
            frame = body[16 + (match_bytes + 7) // 8 * 8 + 2 :]
            if frame[12:14] == b"\x08\x06":
                self.places[frame[6:12].hex(":")] = [switch.number, in_port]
                self.saved.with_suffix(".new").write_text(json.dumps(self.places))
                self.saved.with_suffix(".new").replace(self.saved)

    def reroute(self) -> None:
        arrivals: dict[int, list[tuple[int, int]]] = {number: [] for number in self.switches}
        for link in self.topology["links"]:
            ends = [(link["a"], link["a_port"]), (link["b"], link["b_port"])]
            if all(
                end in self.switches and port in self.switches[end].live_ports for end, port in ends
            ):
                arrivals[link["a"]].append(ends[1])
                arrivals[link["b"]].append(ends[0])
        wanted: dict[int, dict[Pair, int]] = {number: {} for number in self.switches}
        for mac, (home, home_port) in self.places.items():
            senders = [each for each in self.places if self.tenants[each] == self.tenants[mac]]
            ports = {home: home_port} if home in self.switches else {}
            queue = list(ports)
            for number in queue:
                wanted[number] |= {(each, mac): ports[number] for each in senders if each != mac}
                for neighbour, port in arrivals[number]:
                    if neighbour not in ports:
                        ports[neighbour] = port
                        queue.append(neighbour)
        for number, switch in self.switches.items():
            for pair in switch.routes.keys() - wanted[number].keys():
                switch.flow_mod(DELETE, pair)
            for pair, port in wanted[number].items() - switch.routes.items():
                switch.flow_mod(ADD, pair, port)
            if switch.routes != wanted[number]:
                switch.send(BARRIER_REQUEST)
            switch.routes = wanted[number]

    def read(self, switch: Switch) -> bool:
        """False once the connection has closed."""
        try:
            data = switch.connection.recv(1 << 16)
        except OSError:
            data = b""
        switch.unread += data
        while len(switch.unread) >= max(8, size_bytes := int.from_bytes(switch.unread[2:4])):
            self.handle(switch, switch.unread[1], switch.unread[8:size_bytes])
            switch.unread = switch.unread[size_bytes:]
        if not data and self.switches.get(switch.number) is switch:
            del self.switches[switch.number]
        return bool(data)


def main() -> None:
    port, topology, state_dir = sys.argv[1:]
    controller = Controller(Path(topology), Path(state_dir) / "places")
    listener = socket.create_server(("127.0.0.1", int(port)), backlog=1000)
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select():
            if key.data is None:
                switch = Switch(listener.accept()[0])
                switch.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                selector.register(switch.connection, selectors.EVENT_READ, switch)
                switch.send(HELLO)
                switch.send(FEATURES_REQUEST)
            elif not controller.read(key.data):
                selector.unregister(key.fileobj)
                key.data.connection.close()
        controller.reroute()


if __name__ == "__main__":
    main()
