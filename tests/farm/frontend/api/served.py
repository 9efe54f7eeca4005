"""The real API over a real socket, on storage in memory. No job is ever started."""

import asyncio
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.farm.config import Access, Token
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.app import make_app
from winnow.farm.frontend.api.connections import Server
from winnow.farm.runtime.tasks import stop
from winnow.minimize.search import Limits

TOKENS = (
    Token(name="viewer", right="read", secret="r"),
    Token(name="ci", right="submit", secret="s"),
)
WITH_AN_OPERATOR = (*TOKENS, Token(name="operator", right="admin", secret="a"))
ACCESS = Access("farm", (), "coordinator", "password", "ledger secret")
MAX_TRACE_BYTES = 10 * 2**20


@dataclass(frozen=True)
class Served:
    url: str
    port: int
    storage: MemoryStorage


@contextmanager
def served(
    contents: Contents | None = None, tokens: tuple[Token, ...] = TOKENS
) -> Iterator[Served]:
    storage = MemoryStorage(contents)
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    is_over = threading.Event()

    async def serve() -> None:
        app = make_app(
            Coordinator("test", storage, 0.1, Limits()),
            tokens,
            MAX_TRACE_BYTES,
            "secret",
            access=ACCESS,
        )
        serving = asyncio.create_task(Server(app).serve([listener]))
        await asyncio.to_thread(is_over.wait)
        await stop(serving)

    thread = threading.Thread(target=asyncio.run, args=(serve(),))
    thread.start()
    port = listener.getsockname()[1]
    try:
        yield Served(f"http://127.0.0.1:{port}", port, storage)
    finally:
        is_over.set()
        thread.join()
