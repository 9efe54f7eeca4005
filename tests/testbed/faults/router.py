"""A controller that writes shortest routes to every host, run as a program.

It is correct unless HABITS, a list of words, gives it a flaw. It stores the time of each change.
"""

import asyncio
import errno
import json
import os
import signal
import socket
import sys
import time
from pathlib import Path
from struct import pack, unpack, unpack_from

HELLO, ECHO_REQUEST, ECHO_REPLY, FEATURES_REQUEST, FEATURES_REPLY = 0, 2, 3, 5, 6
PACKET_IN, PORT_STATUS, PACKET_OUT, FLOW_MOD = 10, 12, 13, 14
MULTIPART_REQUEST, MULTIPART_REPLY, BARRIER_REQUEST = 18, 19, 20
ADD, DELETE, PORT_DESCRIPTIONS = 0, 3, 13
CONTROLLER, ANY = 2**32 - 3, 2**32 - 1
PROBE_MAC, PROBE_TYPE = "01:80:c2:00:00:0e", b"\x88\xcc"

HABITS = os.environ.get("HABITS", "").split()
TOPOLOGY = json.loads(Path(sys.argv[2]).read_text())
JOURNAL = Path(sys.argv[3], "journal")

Place = tuple[int, int]
writers: dict[int, asyncio.StreamWriter] = {}
written: dict[int, dict[str, int]] = {}
dead_ports: set[Place] = set()
probed: dict[tuple[Place, Place], int] = {}  # for how many more rounds each hop counts as alive
changed_s = [0.0]


def send(writer: asyncio.StreamWriter, kind: int, body: bytes = b"", xid: int = 0) -> None:
    writer.write(message(kind, body, xid))


def message(kind: int, body: bytes = b"", xid: int = 0) -> bytes:
    return pack("!BBHI", 4, kind, 8 + len(body), xid) + body


def address(mac: str) -> bytes:
    return bytes.fromhex(mac.replace(":", ""))


def output(port: int) -> bytes:
    return pack("!HHIH6x", 0, 16, port, 0xFFFF)


def flow_mod(command: int, mac: str = "", port: int = 0) -> bytes:
    head = pack("!QQBBHHHIIIH2x", 0, 0, 0, command, 0, 0, bool(mac), ANY, ANY, ANY, 0)
    match = pack("!HHI6s2x", 1, 14, 0x80000606, address(mac)) if mac else pack("!HH4x", 1, 4)
    return message(FLOW_MOD, head + match + (pack("!HH4x", 4, 24) + output(port) if port else b""))


def send_frame(switch: int, port: int, frame: bytes) -> None:
    send(writers[switch], PACKET_OUT, pack("!IIH6x", ANY, CONTROLLER, 16) + output(port) + frame)


def live_hops() -> list[tuple[Place, Place]]:
    links = [((it["a"], it["a_port"]), (it["b"], it["b_port"])) for it in TOPOLOGY["links"]]
    hops = {*probed} if "probes-links" in HABITS else {*links, *((b, a) for a, b in links)}
    hops = {hop for hop in hops if hop[0][0] in writers and hop[0] not in dead_ports}
    return sorted(hop for hop in hops if hop[::-1] in hops)


def changes_for(switch: int) -> bytes:
    changes = b""
    if "fails-over-late" in HABITS and switch == 3 and not dead_ports:
        return changes  # the switch of a standby port gets its entries only when they are needed
    for host in TOPOLOGY["hosts"]:
        places = [
            (each["switch"], each["port"])
            for each in TOPOLOGY["hosts"]
            if each["mac"] == host["mac"]
        ]
        exits = dict(each for each in places if each not in dead_ports and each[0] in writers)
        reached = list(exits)
        for here in reached:
            for (near, port), (far, _) in live_hops():
                if far == here and near not in exits:
                    exits[near] = port
                    reached.append(near)
        if switch in exits and written[switch].get(host["mac"]) != exits[switch]:
            written[switch][host["mac"]] = exits[switch]
            changes += flow_mod(ADD, host["mac"], exits[switch])
    return changes and changes + message(BARRIER_REQUEST)


def reroute() -> None:
    if "trusts-the-clock" in HABITS and time.time() < changed_s[-1]:
        return
    changed_s.append(time.time())
    try:
        with JOURNAL.open("a") as journal:
            journal.write(f"{'old' if 'old-format' in HABITS else 'new'} {changed_s[-1]}\n")
    except OSError as error:
        if error.errno != errno.ENOSPC or "gives-up-on-a-full-disk" in HABITS:
            HABITS.append("has-given-up")
        if "exits-on-a-full-disk" in HABITS:
            os._exit(1)
    for switch, writer in writers.items() if "has-given-up" not in HABITS else ():
        writer.write(changes_for(switch))


def welcome(switch: int, writer: asyncio.StreamWriter) -> None:
    is_known, written[switch], writers[switch] = switch in written, {}, writer
    wipe = flow_mod(DELETE) + (b"" if "omits-barrier" in HABITS else message(BARRIER_REQUEST))
    wipe += flow_mod(ADD, PROBE_MAC, CONTROLLER)
    wipe += flow_mod(ADD, "", CONTROLLER) if "takes-misses" in HABITS else b""
    if is_known and "rewrites-late" in HABITS:
        writer.write(wipe)
        asyncio.get_running_loop().call_later(1, reroute)
    else:
        writer.write(wipe + changes_for(switch))
        reroute()


def take_frame(switch: int, body: bytes) -> None:
    (length,) = unpack_from("!H", body, 18)
    (port,), frame = unpack_from("!I", body, 24), body[16 + (length + 7 & ~7) + 2 :]
    if frame[12:14] == PROBE_TYPE:
        hop = unpack_from("!QI", frame, 14), (switch, port)
        is_new, probed[hop] = hop not in probed, 4
        if is_new:
            reroute()
    for host in TOPOLOGY["hosts"] if "passes-frames-on" in HABITS else ():
        if frame.startswith(address(host["mac"])):
            send_frame(host["switch"], host["port"], frame)


def note_port(switch: int, description: bytes) -> None:
    port, state = unpack_from("!I32xI", description)
    (dead_ports.add if state & 1 else dead_ports.discard)((switch, port))


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    switch = -1
    if "keeps-tcp-alive" in HABITS:
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10)
    writer.write(message(HELLO) + message(FEATURES_REQUEST))
    try:
        while True:
            _, kind, length, xid = unpack("!BBHI", await reader.readexactly(8))
            body = await reader.readexactly(length - 8)
            if kind == ECHO_REQUEST:
                send(writer, ECHO_REPLY, body, xid)
            elif kind == FEATURES_REPLY:
                if (switch := int.from_bytes(body[:8])) in writers and "refuses-twins" in HABITS:
                    break
                send(writer, MULTIPART_REQUEST, pack("!HH4x", PORT_DESCRIPTIONS, 0))
            elif kind == MULTIPART_REPLY:
                for start in range(8, len(body), 64):
                    note_port(switch, body[start:])
                welcome(switch, writer)
            elif kind == PORT_STATUS and "ignores-ports" not in HABITS:
                note_port(switch, body[8:])
                if "fails-over-late" in HABITS:
                    await asyncio.sleep(1)
                reroute()
            elif kind == PACKET_IN:
                take_frame(switch, body)
    except (OSError, asyncio.IncompleteReadError):
        if writers.get(switch) is writer:
            del writers[switch]
    writer.close()


async def probe_links() -> None:
    while "probes-links" in HABITS:
        await asyncio.sleep(0.2)
        for switch in writers:
            for port in range(1, 5):
                head = address(PROBE_MAC) + bytes(6) + PROBE_TYPE
                send_frame(switch, port, (head + pack("!QI", switch, port)).ljust(60, b"\0"))
        for hop in list(probed):
            probed[hop] -= 1
            if not probed[hop]:
                del probed[hop]
                reroute()


async def send_echoes() -> None:
    while "sends-echoes" in HABITS:
        await asyncio.sleep(10)
        for writer in writers.values():
            send(writer, ECHO_REQUEST)


def stop() -> None:
    print("told to stop")
    for writer in writers.values() if "wipes-as-it-stops" in HABITS else ():
        writer.write(flow_mod(DELETE))
    if "ignores-sigterm" not in HABITS:
        os._exit(0)


async def main() -> None:
    print(f"started as {Path(__file__).with_name('version').read_text()}")
    if "rejects-old-format" in HABITS and JOURNAL.exists() and "old" in JOURNAL.read_text():
        raise ValueError("the journal has an unknown format")
    if "starts-slowly" in HABITS:
        await asyncio.sleep(1)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop)
    server = await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))
    await asyncio.gather(server.serve_forever(), probe_links(), send_echoes())


if __name__ == "__main__":
    asyncio.run(main())
