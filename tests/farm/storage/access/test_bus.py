"""A node stays on the bus, whatever becomes of one connection or one message.

Nodes run on uvloop, which raises errors that asyncio's own loop does not. So do these tests.
"""

import asyncio
import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import uvloop

from bench.storage.rig import STORES, running_stores, until
from winnow.farm.config import Access, StoreAddress
from winnow.farm.operate import configure
from winnow.farm.runtime.ports import claim_block
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access import floods
from winnow.farm.storage.access.bus import BEACON_EVERY_S, SILENCE_S, StoreBus
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.machines import keys

GREETING = b'INFO {"server_id": "one", "auth_required": true, "max_payload": 1000}\r\n'
PATIENCE_S = 15


def access_to(listener: socket.socket) -> Access:
    store = StoreAddress("store1", "127.0.0.1", 1, 1, 1, 1)
    store = msgspec.structs.replace(store, client_port=listener.getsockname()[1])
    return Access(farm_id="farm", stores=(store,), role="worker", password="key")


def reset(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def is_connected_to(port: int) -> bool:
    """Whether this process has a connection to that port."""
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if link.is_socket():
                with socket.socket(fileno=os.dup(int(link.name))) as each:
                    if each.family == socket.AF_INET and each.getpeername()[1] == port:
                        return True
    return False


def test_a_node_that_stalls_while_its_frozen_store_is_killed_finds_another_store(
    tmp_path: Path,
) -> None:
    """A stall is whatever keeps a node's loop busy for half a second, such as a slow disk."""

    async def story() -> None:
        async with running_stores(tmp_path) as rig, rig.client() as storage:
            await rig.whole(*STORES)
            heard = asyncio.Event()
            await storage.bus.subscribe("echo", lambda _: heard.set())

            async def keep_talking() -> None:
                while True:
                    await storage.bus.publish("echo", b"")
                    await asyncio.sleep(0.1)

            talking = asyncio.create_task(keep_talking())
            await until(heard.is_set)
            voters, own = storage.caller.access.voters, list[str]()
            while len(own) != 1:
                await asyncio.sleep(0.01)
                own = [each.name for each in voters if is_connected_to(each.client_port)]
            (server,) = rig.server_pids(own[0])

            os.kill(server, signal.SIGSTOP)
            # The node is then within one look of giving that store up.
            await until(lambda: storage.bus._silent_s >= SILENCE_S - BEACON_EVERY_S)
            os.kill(server, signal.SIGKILL)
            time.sleep(BEACON_EVERY_S + 0.2)

            await asyncio.sleep(1)
            heard.clear()
            await until(heard.is_set, PATIENCE_S)
            await stop(talking)

    uvloop.run(story())


@pytest.mark.parametrize("greeting", [GREETING, b"-ERR", b"INFO []\r\n", b"\xff\r\n"])
def test_a_node_dials_again_after_a_connection_is_reset_in_the_midst_of_its_login(
    tmp_path: Path, greeting: bytes
) -> None:
    async def story(listener: socket.socket) -> None:
        async with connect(access_to(listener), tmp_path), asyncio.timeout(PATIENCE_S):
            for _ in range(8):
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                await asyncio.sleep(0.05)
                connection.send(greeting)
                (reset if greeting == GREETING else socket.socket.close)(connection)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        uvloop.run(story(listener))


def test_a_worker_comes_back_after_a_reset_in_the_midst_of_its_login(tmp_path: Path) -> None:
    """The store's greeting arrives, and then a reset, while a real worker is off its core."""
    farm = configure.new_farm(first_port=claim_block(tmp_path))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(120)
        access, port = farm.new_worker_access(), listener.getsockname()[1]
        stores = tuple(msgspec.structs.replace(each, client_port=port) for each in access.stores)
        farm.worker.access = msgspec.structs.replace(access, stores=stores)
        farm.save(tmp_path)
        command = [sys.executable, "-m", "winnow.farm.worker", "--name", "worker1"]
        command += ["--config", str(tmp_path / "worker.json"), "--dir", str(tmp_path / "node")]
        with subprocess.Popen(command) as worker:
            try:
                first, _ = listener.accept()
                worker.send_signal(signal.SIGSTOP)
                time.sleep(0.1)
                first.sendall(GREETING)
                reset(first)
                time.sleep(0.05)
                worker.send_signal(signal.SIGCONT)
                while not _subscribes(listener.accept()[0]):
                    pass
            finally:
                worker.kill()


def _subscribes(connection: socket.socket) -> bool:
    """Lets a node in, and tells whether it then listens on the bus."""
    with contextlib.suppress(OSError), connection, connection.makefile("rb") as lines:
        connection.settimeout(PATIENCE_S)
        connection.sendall(GREETING)
        for line in lines:
            if line.startswith(b"SUB "):
                return True
            if line == b"PING\r\n":
                connection.sendall(b"PONG\r\n")
    return False


def test_a_slow_login_is_kept_while_the_next_store_is_tried(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The first store answers only once the second has been called, and that one is frozen."""
    monkeypatch.setattr("winnow.farm.storage.access.bus.LOGIN_S", 1000)

    async def story(listener: socket.socket) -> None:
        access, callers = access_to(listener), list[asyncio.StreamWriter]()

        async def let_in(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            callers.append(writer)
            if len(callers) == 1:
                await until(lambda: len(callers) > 1)
                writer.write(GREETING)
                await reader.readuntil(b"PING\r\n")
                writer.write(b"PONG\r\n")
            with contextlib.closing(writer):
                await reader.read()

        second = msgspec.structs.replace(access.stores[0], name="store2")
        bus = StoreBus(msgspec.structs.replace(access, stores=(*access.stores, second)))
        async with await asyncio.start_server(let_in, sock=listener):
            running = asyncio.create_task(bus.run())
            await until(bus.connected.is_set)
            await stop(running)
        assert len(callers) == 2

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(story(listener))


def test_a_node_that_no_store_lets_in_pauses_for_longer_and_longer(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pauses_s: list[float] = []

    async def pause(seconds: float) -> None:
        pauses_s.append(seconds)

    async def refuse(*_: object) -> None:
        raise ConnectionRefusedError

    async def story(listener: socket.socket) -> None:
        running = asyncio.create_task(StoreBus(access_to(listener)).run())
        await until(lambda: len(pauses_s) > 14)
        await stop(running)

    monkeypatch.setattr("winnow.farm.storage.access.bus._pause_for_about", pause)
    monkeypatch.setattr("winnow.farm.storage.access.bus.dial", refuse)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(story(listener))
    assert pauses_s[1:14:2] == [0.1, 0.2, 0.4, 0.8, 1, 1, 1]


def test_a_message_that_is_too_large_is_dropped_and_its_sender_lives() -> None:
    received = bytearray()

    async def let_in(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(GREETING)
        await reader.readuntil(b"PING\r\n")
        writer.write(b"PONG\r\n")
        while data := await reader.read(2**16):
            received.extend(data)

    async def story(listener: socket.socket) -> None:
        bus = StoreBus(access_to(listener))
        async with await asyncio.start_server(let_in, sock=listener):
            running = asyncio.create_task(bus.run())
            await until(bus.connected.is_set)
            async with asyncio.timeout(60):
                while b"small" not in received:
                    await bus.publish("large", bytes(1001))
                    await bus.publish("small", b"")
                    await asyncio.sleep(0.02)
            await stop(running)
        assert b"large" not in received

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(story(listener))


def test_one_machine_cannot_flood_a_coordinator(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_stores(tmp_path) as rig, rig.client() as storage:
            heard: list[bytes] = []
            subject, access = "winnow.coordinator.one", rig.farm.config().new_worker_access()
            await storage.bus.hear_machines(subject, lambda _, data: heard.append(data))
            subject += f".{keys.machine_named_in(access.password)}"
            async with connect(access, tmp_path) as hostile:
                for _ in range(300):
                    for _ in range(1000):
                        await hostile.bus.publish(subject, b"junk")
                    await asyncio.sleep(0.05)
                    assert len(heard) < 20_000
                logs = [*map(rig.farm.log_of, rig.stores)]
                await until(lambda: any("flooding machine" in log.read_text() for log in logs))

    uvloop.run(story())


def test_what_a_machine_has_sent_while_a_coordinator_was_paused_is_no_flood(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    now_s = 100.0
    monkeypatch.setattr(floods, "time", SimpleNamespace(monotonic=lambda: now_s))
    budgets = floods.MessageBudgets()
    now_s += 600
    assert all(budgets.allows("large", 100) for _ in range(600 * 64))
    for _ in range(100):
        now_s += 1
        budgets.note_any_message()
    assert not all(budgets.allows("large", 100) for _ in range(600 * 64))
    assert budgets.allows("another", 100)


def test_a_connection_under_tls_ends_with_no_warning(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def story() -> None:
        async with running_stores(tmp_path, tls=True) as rig, rig.client() as storage:
            await storage.bus.connected.wait()
            await rig.stop(*rig.stores)

    asyncio.run(story())
    assert "eof_received" not in caplog.text


def test_an_idle_worker_finds_the_bus_on_machines_that_its_file_does_not_list(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its file is from before every store but the first was replaced, and then that one is lost."""
    monkeypatch.setattr("winnow.farm.storage.blobs.client.FOLLOW_EVERY_S", 0.05)
    replace = msgspec.structs.replace

    async def story() -> None:
        async with running_stores(tmp_path) as rig:
            access = rig.farm.config().worker.access
            gone = (replace(each, host="127.0.0.9", incarnation=0) for each in access.stores[1:])
            outdated = replace(access, stores=(access.stores[0], *gone))
            async with connect(outdated, tmp_path / "worker") as worker:
                await until(lambda: worker.bus.voters() == access.voters)
                await until(worker.bus.connected.is_set)
                await rig.kill("store1")
                others = [store.client_port for store in access.stores[1:]]
                await until(lambda: any(map(is_connected_to, others)))
                await until(worker.bus.connected.is_set)

    uvloop.run(story())
