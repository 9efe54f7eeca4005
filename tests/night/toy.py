"""A tiny controller for the tests of nights, whose flaw is chosen by MODE."""

import asyncio
import json
import os
import socket
import struct
import sys
import time
from pathlib import Path

HELLO, ECHO_REQUEST, FEATURES_REQUEST, PORT_STATUS = 0, 2, 5, 12
MODE = os.environ.get("MODE", "")

timers: list[asyncio.TimerHandle] = []
changes: list[int] = []


def message(kind: int, body: bytes = b"") -> bytes:
    return struct.pack("!BBHI", 4, kind, 8 + len(body), 1) + body


def crash() -> None:
    print("ValueError: no such port", file=sys.stderr, flush=True)
    os._exit(3)


def count_this_start() -> int:
    """How often this controller has been started before."""
    with Path(os.environ["MARK"]).open("ab") as mark:
        mark.write(b".")
        return mark.tell() - 1


def send_to_itself() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        sender = socket.create_connection(server.getsockname())
        receiver, _ = server.accept()
    sender.send(b".")
    receiver.recv(1)
    return sender, receiver


def is_ahead_of_the_kernel() -> bool:
    """TCP's own count of the time since it last sent data is never skipped."""
    elapsed_s = time.monotonic() - sent_s
    details = own_connection[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 48)
    return bool(elapsed_s - struct.unpack_from("I", details, 44)[0] / 1000 > 0.05)


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write(message(HELLO) + message(FEATURES_REQUEST))
    while True:
        try:
            _, kind, length, _ = struct.unpack("!BBHI", await reader.readexactly(8))
            await reader.readexactly(length - 8)
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        if is_cold:
            crash()
        if kind != PORT_STATUS:
            continue
        changes.append(kind)
        if MODE == "crash" or (MODE == "router" and not topology.get("subnets")):
            crash()
        if MODE == "second-link" and len(changes) > 2:
            crash()
        if MODE == "packets" and is_ahead_of_the_kernel():
            crash()
        if MODE == "late":
            while timers:
                timers.pop().cancel()
            timers.append(asyncio.get_running_loop().call_later(19, crash))
        while floods:
            writer.write(message(ECHO_REQUEST, bytes(60_000)))
            await writer.drain()
            await reader.read(1 << 20)


async def main() -> None:
    await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))
    await asyncio.Event().wait()


if __name__ == "__main__":
    topology = json.loads(Path(sys.argv[2]).read_text())
    floods = MODE == "flood" and count_this_start() > 1
    is_cold = MODE == "cold" and count_this_start() == 0
    if MODE == "packets":
        own_connection, sent_s = send_to_itself(), time.monotonic()
        time.sleep(0.5)
    if MODE == "small-only" and len(topology["switches"]) > 8:
        sys.exit("fatal: too many switches")
    if MODE == "fickle" and count_this_start() == 2:
        sys.exit("fatal: a race at the start")
    asyncio.run(main())
