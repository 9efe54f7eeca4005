"""Real stores behind proxies, so that a test can cut one off, or revert it with its memory."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from bench.storage.rig import Rig
from tests.farm.storage.ledger.test_replaced import OldMachine

_BEHIND, _TWIN = "127.0.0.2", "127.0.0.3"


class Cables:
    """Passes on each connection to a store's listed address to where that store listens."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self._hosts: dict[str, str | None] = dict.fromkeys(rig.stores, _BEHIND)
        self._open: dict[str, set[asyncio.StreamWriter]] = {name: set() for name in rig.stores}

    def unplug(self, *names: str) -> None:
        """Nobody can call these stores, so they get no write and count as out of touch."""
        self.plug_in(*names, host=None)

    def plug_in(self, *names: str, host: str | None = _BEHIND) -> None:
        for name in names:
            self._hosts[name] = host
            while self._open[name]:
                self._open[name].pop().transport.abort()

    @contextlib.asynccontextmanager
    async def undone(self, name: str) -> AsyncIterator[None]:
        """When the block ends, the store's disk and memory are as they were when it began.

        The store is frozen meanwhile, and a twin with a copy of its disk takes its place.
        """
        self.rig.signal(signal.SIGSTOP, name)
        _listen_on(self.rig, _TWIN)
        twin = OldMachine(self.rig, name)
        _listen_on(self.rig, _BEHIND)
        shutil.copytree(self.rig.farm.folder_of(name), twin.disk)
        self.plug_in(name, host=_TWIN)
        with twin.running():
            await twin.says("caught up, and serving")
            yield
            self.plug_in(name)
        self.rig.signal(signal.SIGCONT, name)

    async def carry(
        self, name: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if host := self._hosts[name]:
                self._open[name].add(writer)
                answers, onward = await asyncio.open_connection(host, port)
                await asyncio.gather(_copy(reader, onward), _copy(answers, writer))


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(2**16):
            writer.write(data)
            await writer.drain()


def _listen_on(rig: Rig, host: str) -> None:
    config = rig.farm.config()
    config.store.listen = host
    config.save(rig.farm.config_folder)


@contextlib.asynccontextmanager
async def cabled_stores(folder: Path, voter_count: int) -> AsyncIterator[Cables]:
    rig = Rig(folder, voter_count=voter_count)
    _listen_on(rig, _BEHIND)
    cables = Cables(rig)
    async with contextlib.AsyncExitStack() as stack:
        for store in rig.farm.config().store.access.stores:
            for port in (store.ledger_port, store.blob_port, store.client_port, store.route_port):
                carry = partial(cables.carry, store.name, port)
                await stack.enter_async_context(await asyncio.start_server(carry, store.host, port))
        stack.push_async_callback(rig.kill, *rig.stores)
        stack.callback(cables.unplug, *rig.stores)
        rig.start(*rig.stores)
        await rig.whole(*rig.stores)
        yield cables
