"""NATS servers that have lost a route to each other for good, as `launcher/routes.py` tells.

On a farm that takes a race. Some of these tests force the race, by hanging up handshakes in their
midst. The others put a server in the same state directly, with a route that leads nowhere.
"""

import asyncio
import contextlib
import itertools
import json
import os
import signal
import socket
import struct
import time
from collections.abc import AsyncIterator

import nats.errors
import pytest
from nats.aio.msg import Msg

from bench.storage.rig import STORES, Rig, patiently
from winnow.farm.storage.access.bus import dial, hang_up
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.ledger.routes import ACCOUNTS, Routes

pytestmark = pytest.mark.anyio

HANDSHAKES, TRYING_S = 1000, 25
# Long enough for a launcher to notice, and to bring a fresh server back in.
HEALING_S = 45
RESUMPTION_S = 30
# After this long a server has given up its routes to one that is frozen.
STALE_S = 5


def signal_server(rig: Rig, number: int, name: str) -> None:
    for pid in rig.server_pids(name):
        os.kill(pid, number)


def route_address(rig: Rig, name: str) -> tuple[str, int]:
    store = rig.farm.config().store.access.stores[STORES.index(name)]
    return store.host, store.route_port


def handshake_of(rig: Rig, name: str, account: str) -> tuple[bytes, bytes]:
    """The two lines with which that store's server begins a route."""
    with socket.create_connection(route_address(rig, name)) as asking:
        info = json.loads(asking.makefile("rb").readline().split(b" ", 1)[1])
    info |= {} if account == "bus" else {"route_account": account}
    login = {"user": info["cluster"], "pass": rig.farm.config().store.access.password}
    login |= {"cluster": info["cluster"], "name": info["server_id"]}
    login |= {"headers": True, "verbose": False}
    return f"CONNECT {json.dumps(login)}\r\n".encode(), f"INFO {json.dumps(info)}\r\n".encode()


def break_off_handshakes(rig: Rig, first: str, second: str, account: str) -> None:
    """In the name of `first`, which is paused meanwhile, until `second` turns it away."""
    beginning, ending = handshake_of(rig, first, account)
    address = route_address(rig, second)

    def begin() -> socket.socket:
        handshake = socket.create_connection(address, timeout=5)
        handshake.sendall(beginning)
        handshake.recv(2**16)
        return handshake

    def is_turned_away() -> bool:
        with contextlib.suppress(OSError), begin() as handshake:
            handshake.sendall(ending)
            time.sleep(0.2)
            handshake.sendall(b"PING\r\n")
            return b"PONG\r\n" not in handshake.makefile("rb")
        return True

    signal_server(rig, signal.SIGSTOP, first)
    time.sleep(STALE_S)
    deadline_s = time.monotonic() + TRYING_S
    while time.monotonic() < deadline_s and not is_turned_away():
        for _ in range(HANDSHAKES):
            with contextlib.suppress(OSError), begin() as handshake:
                handshake.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                handshake.sendall(b"PING\r\n" + ending)
        time.sleep(0.2)
    signal_server(rig, signal.SIGCONT, first)


@contextlib.asynccontextmanager
async def dead_route(rig: Rig, holder: str, peer: str, account: str) -> AsyncIterator[None]:
    """The holder's server takes a connection that leads nowhere for its route to the peer's."""
    handshake = b"".join(handshake_of(rig, peer, account))
    signal_server(rig, signal.SIGSTOP, peer)
    await asyncio.sleep(STALE_S)
    reader, writer = await asyncio.open_connection(*route_address(rig, holder))
    writer.write(handshake)

    async def swallow() -> None:
        with contextlib.suppress(OSError):
            while await reader.read(2**16):
                writer.write(b"PONG\r\n")

    swallowing = asyncio.create_task(swallow())
    await asyncio.sleep(0.5)
    signal_server(rig, signal.SIGCONT, peer)
    try:
        yield
    finally:
        swallowing.cancel()
        writer.close()


async def messages_pass(rig: Rig, one: str, other: str, account: str, within_s: float) -> bool:
    """There and back, between those two stores' servers."""
    access = rig.farm.config().store.access
    stores = [store for store in access.stores if store.name in (one, other)]

    async def echo(message: Msg) -> None:
        await message.respond(b"")

    deadline_s = time.monotonic() + within_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError, nats.errors.Error):
            async with contextlib.AsyncExitStack() as stack:
                clients = []
                for store in stores:
                    clients.append(await dial(access, store, account))
                    stack.push_async_callback(hang_up, clients[-1])
                await clients[0].subscribe("echo", cb=echo)
                await asyncio.sleep(0.3)
                await clients[1].request("echo", b"", 1)
                return True
        await asyncio.sleep(0.2)
    return False


async def followers(rig: Rig) -> list[str]:
    await rig.whole(*rig.stores)
    leader = await rig.leader()
    return [name for name in rig.stores if name != leader]


async def assert_writes_resume(rig: Rig) -> None:
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.append("log", [b"x"], EMPTY, "id"), RESUMPTION_S)


async def test_the_bus_joins_two_stores_again_after_handshakes_were_broken_off(rig: Rig) -> None:
    one, other, *_ = await followers(rig)
    await asyncio.to_thread(break_off_handshakes, rig, one, other, "bus")
    assert await messages_pass(rig, one, other, "bus", HEALING_S)


async def test_a_farm_that_is_whole_after_broken_handshakes_survives_the_loss_of_two_stores(
    six: Rig,
) -> None:
    one, other, _, *lost = await followers(six)
    await asyncio.to_thread(break_off_handshakes, six, one, other, "system")
    await asyncio.sleep(5)  # what the stores say is a few seconds old
    await six.whole(*six.stores, timeout_s=HEALING_S)
    await six.kill(*lost)
    await asyncio.sleep(3)  # until the others have missed them
    await assert_writes_resume(six)


async def test_stores_that_say_they_are_whole_can_lose_any_two(six: Rig) -> None:
    holder, peer, _, *lost = await followers(six)
    async with dead_route(six, holder, peer, "system"):
        await six.whole(*six.stores, timeout_s=60)
        assert await messages_pass(six, holder, peer, "system", 5)
        await six.kill(*lost)
        await assert_writes_resume(six)


async def test_the_last_four_of_five_work_though_two_of_them_lack_a_route(rig: Rig) -> None:
    peer, *_, lost = await followers(rig)
    async with dead_route(rig, await rig.leader(), peer, "system"):
        await rig.kill(lost)
        await assert_writes_resume(rig)


async def test_stores_that_say_they_are_whole_carry_the_bus_between_all(rig: Rig) -> None:
    await rig.whole(*STORES)
    async with dead_route(rig, "store2", "store3", "bus"):
        await rig.whole(*STORES, timeout_s=60)
        for one, other in itertools.combinations(STORES, 2):
            assert await messages_pass(rig, one, other, "bus", 10)


@pytest.mark.parametrize("account", ACCOUNTS)
async def test_the_last_four_stores_work_though_two_of_them_lack_a_route(
    six: Rig, account: str
) -> None:
    peer, third, fourth, *lost = await followers(six)
    (leader,) = set(six.stores) - {peer, third, fourth, *lost}
    async with dead_route(six, leader, peer, account), contextlib.AsyncExitStack() as stack:
        await six.kill(*lost)
        await assert_writes_resume(six)

        nodes = [await stack.enter_async_context(six.client(f"node{at}")) for at in range(8)]
        heard: list[bytes] = []
        for node in nodes:
            await node.bus.subscribe("roll", heard.append)
        async with asyncio.timeout(RESUMPTION_S):
            while len(heard) < len(nodes) ** 2:
                heard.clear()
                for node in nodes:
                    await node.bus.publish("roll", b"")
                await asyncio.sleep(0.5)


def probed(dead: set[tuple[str, str, str]], names: tuple[str, ...] = STORES) -> dict[str, Routes]:
    """What each store knows at 10 s, if nothing passes between those stores on those accounts."""
    stores = {name: Routes(name) for name in names}
    for now_s, (one, other), account in itertools.product(
        range(11), itertools.permutations(names, 2), ACCOUNTS
    ):
        if (min(one, other), max(one, other), account) not in dead:
            stores[other].hear(account, stores[one].probe(now_s), now_s)
    return stores


def test_no_route_is_wanted_to_a_store_that_has_stopped() -> None:
    assert not probed(set())["store1"].missing(100)


def test_a_store_that_runs_is_missed_though_all_its_routes_are_gone() -> None:
    stores = probed({("store1", "store2", account) for account in ACCOUNTS})
    assert stores["store1"].missing(10) == [("store2", account) for account in ACCOUNTS]


@pytest.mark.parametrize(("running", "restarted"), [(5, "store4"), (4, "store4"), (3, "store2")])
def test_one_store_at_a_time_restarts_its_server(running: int, restarted: str) -> None:
    names = STORES[:running]
    stores = probed({("store1", "store2", "bus"), ("store3", "store4", "system")}, names)
    assert [name for name in names if stores[name].is_the_one_to_restart(10)] == [restarted]


def test_a_store_whose_server_hears_no_other_sends_its_nodes_elsewhere() -> None:
    stores = probed({("store1", other, each) for other in STORES[1:] for each in ACCOUNTS})
    carriers = [name for name in STORES if stores[name].may_carry_the_bus({*STORES} - {name}, 10)]
    assert carriers == [*STORES[1:]]
