"""A controller for trees, run as a program. FORWARDS picks its design, and BUG a mistake."""

import asyncio
import json
import os
import struct
import sys
import threading
from pathlib import Path

HELLO, ECHO_REQUEST, ECHO_REPLY, FEATURES_REQUEST, FEATURES_REPLY = 0, 2, 3, 5, 6
PACKET_IN, PORT_STATUS, PACKET_OUT, FLOW_MOD = 10, 12, 13, 14
FLOOD, CONTROLLER, ANY = 0xFFFFFFFB, 0xFFFFFFFD, 0xFFFFFFFF
ADD, DELETE_STRICT = 0, 4
ARP = bytes.fromhex("0806")
FROM_A_SPARE_PORT = bytes.fromhex("8000000400000004")

network = json.loads(Path(sys.argv[2]).read_text())
hosts = {bytes.fromhex(host["mac"].replace(":", "")): host for host in network["hosts"]}
forwards, bug = os.environ.get("FORWARDS", "by-routes"), os.environ.get("BUG", "")
delay_s = float(os.environ.get("DELAY", 0))  # before it acts on a packet-in
learns_in_s = float(os.environ.get("LEARNS_IN", 0))  # that a host has moved
writers: dict[int, asyncio.StreamWriter] = {}


def message(kind: int, body: bytes = b"", xid: int = 0) -> bytes:
    return struct.pack("!BBHI", 4, kind, 8 + len(body), xid) + body


def outputs(ports: list[int]) -> bytes:
    return b"".join(struct.pack("!HHIH6x", 0, 16, port, 0xFFFF) for port in ports)


def write(switch: int, priority: int, ports: list[int], oxm: bytes = b"", how: int = ADD) -> None:
    head = struct.pack("!QQBBHHHIIIH2x", 0, 0, 0, how, 0, 0, priority, ANY, ANY, ANY, 0)
    match = struct.pack("!HH", 1, 4 + len(oxm)) + oxm + bytes(-(4 + len(oxm)) % 8)
    actions = struct.pack("!HH4x", 4, 8 + 16 * len(ports)) + outputs(ports)
    writers[switch].write(message(FLOW_MOD, head + match + actions))


def port_towards(switch: int, mac: bytes) -> int:
    ports: dict[int, int] = {hosts[mac]["switch"]: hosts[mac]["port"]}
    while switch not in ports:
        for link in network["links"]:
            for near, far in (("a", "b"), ("b", "a")):
                if link[near] in ports:
                    ports.setdefault(link[far], link[f"{far}_port"])
    return ports[switch]


def route(switch: int, source: bytes, destination: bytes) -> None:
    if hosts[source]["tenant"] == hosts[destination]["tenant"]:
        oxm = struct.pack("!I6sI6s", 0x80000606, destination, 0x80000806, source)
        write(switch, 1, [port_towards(switch, destination)], oxm)


def route_all(switch: int) -> None:
    for source in hosts:
        for destination in hosts:
            route(switch, source, destination)


def on_switch(switch: int) -> None:
    if forwards == "by-routes":
        is_arp = bytes.fromhex("80000a02") + ARP
        write(switch, 2, [CONTROLLER, FLOOD] if bug == "floods-arp" else [CONTROLLER], is_arp)
        if bug in ("spare-ports-flood-arp", "spare-ports-flood-arp-until-used"):
            write(switch, 3, [CONTROLLER, FLOOD], FROM_A_SPARE_PORT + is_arp)
        route_all(switch)
    else:
        ports = {"by-copies": [CONTROLLER, FLOOD], "by-ports": [*range(1, 10)]}
        write(switch, 0, ports.get(forwards, [CONTROLLER]))


def on_move(mac: bytes, switch: int, port: int) -> None:
    hosts[mac] |= {"switch": switch, "port": port}
    for each in writers if forwards == "by-routes" else ():
        route_all(each)
    if bug == "spare-ports-flood-arp-until-used":
        write(switch, 3, [CONTROLLER], FROM_A_SPARE_PORT + bytes.fromhex("80000a02") + ARP)
    on_change()


def send_out(switch: int, in_port: int, port: int, frame: bytes) -> None:
    body = struct.pack("!IIH6x", ANY, in_port, 16) + outputs([port])
    writers[switch].write(message(PACKET_OUT, body + frame))


def pass_arp_on(frame: bytes) -> None:
    sender = hosts[frame[6:12]]
    for host in hosts.values():
        if host is not sender and (host["tenant"] == sender["tenant"] or bug == "floods-arp"):
            send_out(host["switch"], CONTROLLER, host["port"], frame)


def on_frame(switch: int, in_port: int, frame: bytes) -> None:
    destination, source = frame[:6], frame[6:12]
    if frame[12:14] == ARP:
        asyncio.get_running_loop().call_later(learns_in_s, on_move, source, switch, in_port)
        if forwards == "by-packet-outs":
            pass_arp_on(frame)
    elif hosts[source]["tenant"] != hosts[destination]["tenant"]:
        return
    elif forwards == "hop-by-hop":
        route(switch, source, destination)
    elif forwards == "by-packet-outs" and not (bug == "ignores-the-root" and switch == 1):
        port = FLOOD if bug == "floods-packet-outs" else port_towards(switch, destination)
        # It translates the source's IP address, so that the frame's headers do not identify it.
        send_out(switch, in_port, port, frame[:26] + bytes(4) + frame[30:])


def renew_lease() -> None:
    raise KeyError(os.getpid())


async def renew_later() -> None:
    renew_lease()


def on_change() -> None:
    loop = asyncio.get_running_loop()
    for switch in writers if bug == "floods-briefly" else ():
        write(switch, 9, [FLOOD])
        loop.call_later(0.3, write, switch, 9, [], b"", DELETE_STRICT)
    if bug in ("thread-dies", "dies-with-its-thread"):
        threading.Thread(target=renew_lease).start()
    if bug == "dies-with-its-thread":
        loop.call_later(0.2, os._exit, 1)
    if bug == "task-dies":
        loop.create_task(renew_later())  # noqa: RUF006 (that nobody awaits it is the bug)
    if bug == "complains":
        print(f"ERROR: lease {os.getpid()} is inconsistent", end=os.environ.get("END", "\n"))


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write(message(HELLO) + message(FEATURES_REQUEST))
    switch = 0
    while True:
        try:
            _, kind, length, xid = struct.unpack("!BBHI", await reader.readexactly(8))
            body = await reader.readexactly(length - 8)
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        if kind == ECHO_REQUEST:
            writer.write(message(ECHO_REPLY, body, xid))
        elif kind == FEATURES_REPLY:
            switch = int.from_bytes(body[:8])
            is_known, writers[switch] = switch in writers, writer
            if not (is_known and bug == "forgets-reboots"):
                on_switch(switch)
        elif kind == PACKET_IN and switch:
            in_port = int.from_bytes(body[24:28])
            asyncio.get_running_loop().call_later(delay_s, on_frame, switch, in_port, body[34:])
        elif kind == PORT_STATUS and switch == 1:
            on_change()


async def main() -> None:
    if bug == "thread-dies-at-once":
        threading.Thread(target=renew_lease).start()
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()


if __name__ == "__main__":
    asyncio.run(main())
