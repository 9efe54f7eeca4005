import asyncio
import socket
import struct
import subprocess
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path

import pytest
import uvloop

from winnow.farm.config import Access, StoreAddress
from winnow.farm.operate import configure
from winnow.farm.runtime.ports import claim_block
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access import bus

# Runs a real node, in which one of the long-lived tasks has been replaced by one that ends.
BROKEN_NODE = """
import asyncio, pkgutil, runpy, sys

async def raises(*_):
    raise RuntimeError("nobody expected this")

async def returns(*_):
    pass

async def is_cancelled_by_mistake(*_):
    future = asyncio.get_running_loop().create_future()
    future.cancel()
    await future

module, owner, method, fault = sys.argv[1:5]
del sys.argv[1:5]
setattr(pkgutil.resolve_name("winnow.farm." + owner), method, globals()[fault])
runpy.run_module("winnow.farm." + module, run_name="__main__")
"""
ROLE_OF = {"worker": "worker", "coordinator": "coordinator", "storage.blobs": "store"}


@pytest.mark.parametrize(
    ("module", "owner", "method", "fault"),
    [
        ("worker", "storage.access.bus.StoreBus", "run", "raises"),
        ("worker", "worker.outbox.Outbox", "deliver", "is_cancelled_by_mistake"),
        ("coordinator", "storage.access.ledger.ReplicatedLedger", "run", "raises"),
        ("coordinator", "storage.access.monitor.StoreMonitor", "_keep_saving", "returns"),
        ("coordinator", "coordinator.node.Coordinator", "_keep_ticking", "is_cancelled_by_mistake"),
        ("storage.blobs", "storage.blobs.repair.Repairer", "scrub", "returns"),
    ],
)
def test_a_node_ends_when_one_of_its_long_lived_tasks_does(
    tmp_path: Path, module: str, owner: str, method: str, fault: str
) -> None:
    farm = configure.new_farm(first_port=claim_block(tmp_path))
    farm.worker.access = farm.new_worker_access()
    farm.save(tmp_path)
    role = ROLE_OF[module]
    command = [sys.executable, "-c", BROKEN_NODE, module, owner, method, fault]
    command += ["--config", str(tmp_path / f"{role}.json"), "--name", f"{role}1"]
    command += ["--dir", str(tmp_path / "node")]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 1
    assert fault in ended.stderr


Handler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]
GREETING = b'INFO {"auth_required": true, "max_payload": 1000}\r\n'


async def _let_in(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    await reader.readuntil(b"PING\r\n")
    writer.write(b"PONG\r\n")
    await reader.read()


async def _assert_gets_in(handler: Handler) -> None:
    async with await asyncio.start_server(handler, "127.0.0.1", 0) as server:
        port = server.sockets[0].getsockname()[1]
        store = StoreAddress(
            name="store1",
            host="127.0.0.1",
            client_port=port,
            route_port=0,
            ledger_port=0,
            blob_port=0,
        )
        node = bus.StoreBus(Access(farm_id="farm", stores=(store,), role="worker", password="key"))
        running, connecting = map(asyncio.create_task, (node.run(), node.connected.wait()))
        await asyncio.wait([running, connecting], timeout=30, return_when="FIRST_COMPLETED")
        assert not running.done(), running.exception()
        await asyncio.gather(stop(running), stop(connecting))
        assert node.connected.is_set()


def test_a_store_that_dies_just_after_its_greeting_does_not_end_the_bus() -> None:
    resets = 0

    async def reset_at_first(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal resets
        await asyncio.sleep(0.01)
        writer.write(GREETING)
        if (resets := resets + 1) > 20:
            await _let_in(reader, writer)
            return
        linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        writer.transport.abort()

    uvloop.run(_assert_gets_in(reset_at_first))


def test_a_node_gets_in_though_every_store_is_slow_to_check_its_key() -> None:
    async def be_slow(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(GREETING)
        await asyncio.sleep(bus.SILENCE_S / 2 + 0.3)
        await _let_in(reader, writer)

    uvloop.run(_assert_gets_in(be_slow))
