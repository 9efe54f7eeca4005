"""A tiny controller for the tests of nights, whose flaw is chosen by MODE."""

import asyncio
import ctypes
import json
import os
import struct
import sys
import time
from pathlib import Path

HELLO, ECHO_REQUEST, FEATURES_REQUEST, FEATURES_REPLY, PORT_STATUS = 0, 2, 5, 6, 12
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


def kernels_uptime_s() -> float:
    """Reads the machine's clock unnoticed, with the mark that Winnow's own vDSO uses for that."""
    now = (ctypes.c_long * 2)()
    ctypes.CDLL(None).syscall(228, time.CLOCK_BOOTTIME, now, ctypes.c_long(0x57494E4E4F57))
    return float(now[0] + now[1] / 1e9)


def is_ahead_of_the_kernel() -> bool:
    elapsed_s = time.monotonic() - started_s
    return elapsed_s - (kernels_uptime_s() - first_uptime_s) > 0.05


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write(message(HELLO) + message(FEATURES_REQUEST))
    while True:
        try:
            _, kind, length, _ = struct.unpack("!BBHI", await reader.readexactly(8))
            await reader.readexactly(length - 8)
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        if is_cold and kind == FEATURES_REPLY:  # an earlier exit may count as a failed start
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
        first_uptime_s, started_s = kernels_uptime_s(), time.monotonic()
        time.sleep(0.5)
    if MODE == "small-only" and len(topology["switches"]) > 8:
        sys.exit("fatal: too many switches")
    if MODE == "fickle" and count_this_start() == 2:
        sys.exit("fatal: a race at the start")
    asyncio.run(main())
