import asyncio
import os
import signal
import socket
import ssl
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from bench.storage.blob_rig import blob_servers
from winnow.farm.client import _mark_as_bulk
from winnow.farm.runtime.accepting import Acceptor
from winnow.farm.runtime.connections import Connections
from winnow.farm.runtime.tasks import stop

pytestmark = pytest.mark.anyio


async def test_the_newest_connection_goes_first_and_one_that_has_left_gets_no_handshake(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    begun, first_has_begun = list[int](), asyncio.Event()

    async def note(_: object, connection: socket.socket, **__: object) -> None:
        with connection:
            begun.append(connection.getpeername()[1])
        if begun[-1] == ports[1]:
            first_has_begun.set()

    monkeypatch.setattr(asyncio.get_running_loop(), "connect_accepted_socket", note)
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        address = listener.getsockname()
        clients = [stack.enter_context(socket.create_connection(address)) for _ in range(5)]
        ports = [client.getsockname()[1] for client in clients]
        clients[0].close()
        clients[3].close()
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        acceptor = Acceptor(listener, asyncio.Protocol, tls, Connections(100))
        accepting = asyncio.create_task(acceptor.run())
        await asyncio.wait_for(first_has_begun.wait(), 60)
        await stop(accepting)
    assert begun == [ports[4], ports[2], ports[1]]


def _hello(is_bulk: bool) -> bytes:
    tls, sent = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO()
    _mark_as_bulk(tls, is_bulk)
    tls.set_alpn_protocols(["http/1.1"])
    with suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="farm").do_handshake()
    return sent.read()


@pytest.mark.parametrize("crowd_is_bulk", [True, False])
async def test_neither_a_question_nor_an_upload_is_buried_under_a_crowd_of_the_other_kind(
    monkeypatch: pytest.MonkeyPatch, crowd_is_bulk: bool
) -> None:
    begun, all_have_begun = list[int](), asyncio.Event()

    async def note(_: object, connection: socket.socket, **__: object) -> None:
        with connection:
            begun.append(connection.getpeername()[1])
        if len(begun) == len(clients):
            all_have_begun.set()

    monkeypatch.setattr(asyncio.get_running_loop(), "connect_accepted_socket", note)
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        address = listener.getsockname()
        clients = [stack.enter_context(socket.create_connection(address)) for _ in range(20)]
        for client in clients:
            client.sendall(_hello(is_bulk=crowd_is_bulk == (client is not clients[0])))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        acceptor = Acceptor(listener, asyncio.Protocol, tls, Connections(100))
        accepting = asyncio.create_task(acceptor.run())
        await asyncio.wait_for(all_have_begun.wait(), 60)
        await stop(accepting)
        assert clients[0].getsockname()[1] in begun[:2]


async def test_a_blob_server_spends_no_handshake_on_a_caller_that_left_while_it_was_busy(
    tmp_path: Path,
) -> None:
    loop = asyncio.get_running_loop()
    async with blob_servers(tmp_path, tls=True) as rig, rig.client() as blobs:
        store = rig.farm.store.access.stores[0]
        rig.signal(signal.SIGSTOP, store.name)
        os.waitid(os.P_PID, rig.pids[0], os.WSTOPPED)
        with socket.create_connection((store.host, store.blob_port)) as caller:
            caller.sendall(_hello(is_bulk=False))
            caller.shutdown(socket.SHUT_WR)
            caller.setblocking(False)
            rig.signal(signal.SIGCONT, store.name)
            with suppress(ConnectionResetError):
                assert await loop.sock_recv(caller, 1) == b""
        assert await blobs.get(await blobs.put(b"a trace")) == b"a trace"
