"""A controller just big enough to test the testbed with, run as a program.

Replica 0 claims every switch, and answers each port status with one FLOW_MOD for that switch,
after DELAY seconds. The replicas tell each other of it. MODE picks a way to misbehave.
"""

import asyncio
import itertools
import os
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path

HELLO, ECHO_REQUEST, PORT_STATUS, FLOW_MOD, ROLE_REQUEST = 0, 2, 12, 14, 24
PACKET_IN, PACKET_OUT = 10, 13
MASTER, SLAVE = 2, 3
TO_CONTROLLER = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, 2**32 - 3, 0xFFFF)

replica, port, peer_port = map(int, sys.argv[1:4])
peers = sys.argv[4].split(",")
mode = os.environ.get("MODE", "")
peer_writers: list[asyncio.StreamWriter] = []
greeted_s: list[float] = []
first_change_s: list[float] = []


def message(kind: int, body: bytes = b"") -> bytes:
    return struct.pack("!BBHI", 4, kind, 8 + len(body), 1) + body


def flow_mod(priority: int, instructions: bytes = b"", timeout_s: int = 0) -> bytes:
    head = struct.pack("!QQBBHHHIIIH2x", 0, 0, 0, 0, 0, timeout_s, priority, *[2**32 - 1] * 3, 0)
    return message(FLOW_MOD, head + struct.pack("!HH4x", 1, 4) + instructions)


def flooded(packet_in: bytes) -> bytes:
    head = struct.pack("!I4sH6x", 2**32 - 1, packet_in[24:28], 16)
    return message(PACKET_OUT, head + struct.pack("!HHIH6x", 0, 16, 2**32 - 5, 0) + packet_in[34:])


async def serve_switch(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    if mode == "rude":
        writer.close()
        return
    if mode == "mute":
        await reader.read()
        return
    writer.write(message(HELLO))
    greeted_s.append(time.monotonic())
    if mode == "garbage":
        writer.write(os.urandom(64) + bytes(1 << 17))
    while mode == "flood":
        writer.write(message(ECHO_REQUEST, bytes(60_000)))
        await writer.drain()
        await reader.read(1 << 20)
    if replica == 0 and mode != "masterless":
        writer.write(message(ROLE_REQUEST, struct.pack("!I4xQ", MASTER, 1)))
    if mode in ("drop-briefly", "ask-briefly"):
        writer.write(flow_mod(0, TO_CONTROLLER))
    changes, passed_on = 0, set()
    while True:
        try:
            _, kind, length, _ = struct.unpack("!BBHI", await reader.readexactly(8))
            body = await reader.readexactly(length - 8)
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        if kind == PACKET_IN and body[34:] not in passed_on:
            passed_on.add(body[34:])
            writer.write(flooded(body))
        if kind == PORT_STATUS and replica == 0:
            changes += 1
            await react(writer, changes)


def crash(changes: int) -> None:
    print(f"ValueError: no port {changes}", file=sys.stderr)
    os._exit(3)


async def react(writer: asyncio.StreamWriter, changes: int) -> None:
    if mode == "crash" or (mode == "young" and time.monotonic() < greeted_s[0] + 1):
        crash(changes)
    if mode == "old" and time.monotonic() > greeted_s[0] + 8:
        crash(changes)
    if mode == "window":  # it crashes if a port changes again within these seconds of the first
        least_s, most_s = map(float, os.environ["WINDOW"].split())
        first_change_s.append(time.monotonic())
        if changes == 2 and least_s <= time.monotonic() - first_change_s[0] <= most_s:
            crash(changes)
    if mode == "lottery" and hash("ticket") % 2 == int(os.environ["PARITY"]):
        crash(changes)
    if then_s := os.environ.get("THEN_CRASH"):
        asyncio.get_running_loop().call_later(float(then_s), crash, changes)
    if mode in ("drop-briefly", "ask-briefly"):  # it tells nobody when the entry has timed out
        entry = (1, b"") if mode == "drop-briefly" else (0, TO_CONTROLLER)
        writer.write(flow_mod(*entry, timeout_s=1))
        return
    if mode == "hang":
        time.sleep(3600)
    if mode in ("toil", "tick"):
        await labour(writer, float(os.environ["SECONDS"]))
    until = time.process_time() + float(os.environ.get("WORK", 0))
    while time.process_time() < until:
        pass
    await asyncio.sleep(float(os.environ.get("DELAY", 0)))
    if mode == "resign":
        writer.write(message(ROLE_REQUEST, struct.pack("!I4xQ", SLAVE, 1)))
    writer.write(flow_mod(changes))
    print(f"rerouted {changes}")
    for peer in peer_writers:
        peer.write(b"news %d\n" % changes)


async def labour(writer: asyncio.StreamWriter, seconds: float) -> None:
    """Writes harmless entries for so long, busily or on a timer, and then breaks an invariant."""
    until = time.monotonic() + seconds
    for step in itertools.takewhile(lambda _: time.monotonic() < until, itertools.count()):
        writer.write(flow_mod(100 + step))
        next_at = time.monotonic() + 0.01
        while mode == "toil" and time.monotonic() < next_at:
            pass
        await asyncio.sleep(next_at - time.monotonic())
    writer.write(message(ROLE_REQUEST, struct.pack("!I4xQ", SLAVE, 1)))


async def serve_peer(reader: asyncio.StreamReader, _: asyncio.StreamWriter) -> None:
    while line := await reader.readline():
        print("heard", line.decode().strip())


async def main() -> None:
    if pid_file := os.environ.get("PIDS"):
        child = subprocess.Popen(["sleep", "3600"], start_new_session=True)
        with Path(pid_file).open("a") as pids:
            pids.write(f"{os.getpid()} {child.pid}\n")
    if mode == "broken":
        sys.exit("no such option: --frobnicate")
    if mode == "once":  # it hangs when it is started for the second time
        with Path(f"lives-{replica}").open("ab") as lives:
            time.sleep(3600 * lives.tell())
            lives.write(b".")
    if mode == "deaf":
        time.sleep(3600)
    await asyncio.start_server(serve_peer, "127.0.0.1", peer_port)
    for address in peers[1:] if replica == 0 else ():
        host, number = address.split(":")
        peer_writers.append((await asyncio.open_connection(host, int(number)))[1])
    tls = None
    if keys := os.environ.get("TLS", "").split():
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=keys[0])
        tls.load_cert_chain(*keys[1:])
        tls.verify_mode = ssl.CERT_REQUIRED
    await asyncio.start_server(serve_switch, "127.0.0.1", port, backlog=2, ssl=tls)
    while mode == "spin":
        await asyncio.sleep(0)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main())
