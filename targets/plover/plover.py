"""Plover: whichever replica holds a lock in Redis programs all switches. See README.md."""

import asyncio
import json
import os
import secrets
import struct
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import openflow

BUGS = os.environ.get("PLOVER_BUGS", "").split(",")
LEASE_MS, PATIENCE_S, PAUSE_S, TICK_NS = 2000, 1.0, 0.3, 10**8
BROKEN = (OSError, EOFError, TimeoutError)
RENEW = "return redis.call('get', 'lock') == ARGV[1] and redis.call('pexpire', 'lock', ARGV[2])"
MOVE = """if ARGV[2] > (redis.call('hget', 'hosts', ARGV[1]) or '') then
  redis.call('hset', 'hosts', ARGV[1], ARGV[2]); redis.call('publish', 'moves', ARGV[2]) end"""


class RedisError(OSError):
    pass


@dataclass
class Redis:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def send(self, *words: object) -> None:
        parts = (f"${len(str(word))}\r\n{word}\r\n" for word in words)
        self.writer.write(f"*{len(words)}\r\n{''.join(parts)}".encode())

    async def call(self, *words: object) -> Any:
        self.send(*words)
        return await self.read()

    async def read(self) -> Any:
        line = (await asyncio.wait_for(self.reader.readuntil(), PATIENCE_S)).decode().strip()
        match line[0], line[1:]:
            case "-", why:
                raise RedisError(why)
            case "$", "-1":
                return None
            case "$", length:
                return (await self.reader.readexactly(int(length) + 2))[:-2].decode()
            case "*", count:
                return [await self.read() for _ in range(int(count))]
        return line[1:]


@dataclass
class Switch:
    writer: asyncio.StreamWriter
    ports: dict[int, bool] = field(default_factory=dict)
    table: openflow.Table = field(default_factory=dict)


def uptime_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def time_of_boot_ns(kept: Path) -> int:
    """It is worked out once for each boot, since the time of day may be wrong at a restart."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    if not kept.exists() or not kept.read_text().startswith(boot):
        kept.write_text(f"{boot} {max(time.time_ns() - uptime_ns() for _ in range(5))}")
    return int(kept.read_text().split()[1])


class Replica:
    def __init__(self, store: str, topology: dict[str, Any], state_dir: Path) -> None:
        self.booted_ns = time_of_boot_ns(state_dir / "booted")
        self.store, self.topology, self.name = store, topology, secrets.token_hex(8)
        self.switches: dict[int, Switch] = {}
        self.places: dict[str, tuple[int, int]] = {}
        self.unsaved: dict[str, str] = {}  # the moves that it has heard of, by host
        self.has_moves = asyncio.Event()
        self.leads_until_s = 0.0
        self.script = ""
        self.ticked_ns = self.now_ns()

    def now_ns(self) -> int:
        """A time of day that never jumps. Of two moves or two claims, the later one wins."""
        return self.booted_ns + uptime_ns()

    async def tick(self) -> None:
        while True:
            await asyncio.sleep(TICK_NS / 1e9)
            if self.has_stood_still():
                await asyncio.sleep(TICK_NS / 1e9)  # it first reads what came meanwhile
            self.ticked_ns = self.now_ns()

    def has_stood_still(self) -> bool:
        return self.now_ns() > self.ticked_ns + 2 * TICK_NS

    async def keep(self, work: Callable[[Redis], Awaitable[None]]) -> None:
        """Runs `work` on a connection of its own, and again whenever that breaks."""
        while True:
            with suppress(*BROKEN):
                calling = asyncio.open_connection(*self.store.split(":"))
                reader, writer = await asyncio.wait_for(calling, PATIENCE_S)
                with closing(writer):
                    await work(Redis(reader, writer))
            await asyncio.sleep(PAUSE_S)

    async def contend(self, redis: Redis) -> None:
        while True:
            asked_s = time.monotonic()
            if await redis.call("EVAL", RENEW, 0, self.name, LEASE_MS):
                if asked_s > self.leads_until_s:
                    print("took the lock", flush=True)
                self.leads_until_s = asked_s + LEASE_MS / 1000
            elif "endless-lock" not in BUGS:
                await redis.call("SET", "lock", self.name, "NX", "PX", LEASE_MS)
            elif await redis.call("SETNX", "lock", self.name) == "1":
                await redis.call("PEXPIRE", "lock", LEASE_MS)
            await asyncio.sleep(PAUSE_S)

    async def save_moves(self, redis: Redis) -> None:
        if not (self.script and "forgotten-script" in BUGS):
            self.script = await redis.call("SCRIPT", "LOAD", MOVE)
        while True:
            self.has_moves.clear()
            saved = dict(self.unsaved)
            for host, move in saved.items():
                await redis.call("EVALSHA", self.script, 0, host, move)
            newer = self.unsaved.items() - saved.items()
            self.unsaved = {} if "cleared-backlog" in BUGS else dict(newer)
            await self.has_moves.wait()

    async def follow_moves(self, redis: Redis) -> None:
        # Redis runs the two commands of one write in a row, so no move falls between them.
        redis.writer.write(b"HVALS hosts\r\nSUBSCRIBE moves\r\n")
        known = await redis.read()
        if not (self.places and "deaf-subscriber" in BUGS):
            self.learn(known)
        while True:
            try:
                news = await redis.read()
            except TimeoutError:
                news = await redis.call("PING")
            self.learn(news[2:] if news[0] == "message" else [])

    def learn(self, moves: list[str]) -> None:
        for _, host, switch, port in map(str.split, moves):
            self.places[host] = int(switch), int(port)
        if moves:
            self.program()

    def program(self) -> None:
        if time.monotonic() > self.leads_until_s:
            return
        known = self.switches.items()
        live = {(number, port) for number, it in known for port in it.ports if it.ports[port]}
        tables = openflow.routes(self.topology, live, self.places)
        for number, switch in known:
            for fields in sorted(dict(tables[number].items() ^ switch.table.items())):
                switch.writer.write(openflow.flow_mod(fields, tables[number].get(fields)))
            switch.table = tables[number]

    async def poll(self) -> None:
        """Makes up for any OpenFlow message that was lost."""
        while True:
            await asyncio.sleep(1)
            self.program()
            for switch in self.switches.values():
                switch.writer.write(openflow.ASK_FOR_PORTS)
                if time.monotonic() < self.leads_until_s:
                    switch.writer.write(openflow.claim(self.now_ns()) + openflow.ASK_FOR_FLOWS)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        switch, number = Switch(writer), 0
        writer.writelines(map(openflow.message, (openflow.HELLO, openflow.FEATURES_REQUEST)))
        with closing(writer), suppress(*BROKEN):
            while True:
                head = await asyncio.wait_for(reader.readexactly(8), None if number else PATIENCE_S)
                kind, length = struct.unpack("!xBH4x", head)
                body = await reader.readexactly(length - 8)
                if kind == openflow.FEATURES_REPLY:
                    self.switches[number := int.from_bytes(body[:8])] = switch
                    writer.write(openflow.ASK_FOR_PORTS)
                elif kind == openflow.ECHO_REQUEST:
                    writer.write(bytes([4, openflow.ECHO_REPLY]) + head[2:] + body)
                elif number:
                    self.handle(number, switch, kind, body)
        if self.switches.get(number) is switch:
            del self.switches[number]

    def handle(self, number: int, switch: Switch, kind: int, body: bytes) -> None:
        if kind == openflow.PACKET_IN:
            host, port = openflow.arrival_in(body)
            # A move that has waited in a socket must not beat a later one that others have saved.
            moved_ns = self.ticked_ns if self.has_stood_still() else self.now_ns()
            self.unsaved[host] = f"{moved_ns} {host} {number} {port}"
            self.has_moves.set()
        elif kind == openflow.MULTIPART_REPLY and body[1] == openflow.FLOWS:
            believed, switch.table = switch.table, openflow.table_in(body[8:])
            if believed != switch.table or not believed:
                self.program()
        elif kind in (openflow.PORT_STATUS, openflow.MULTIPART_REPLY):
            ports = switch.ports | dict(openflow.ports_in(body[8:]))
            if ports != switch.ports:
                switch.ports = ports
                self.program()


async def main(port: str, store: str, topology: str, state_dir: str) -> None:
    replica = Replica(store, json.loads(topology), Path(state_dir))
    async with await asyncio.start_server(replica.serve, "127.0.0.1", port):
        works = replica.contend, replica.save_moves, replica.follow_moves
        await asyncio.gather(replica.poll(), replica.tick(), *map(replica.keep, works))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], sys.argv[2], Path(sys.argv[3]).read_text(), sys.argv[4]))
