"""Real voters in the test's own process, with their ports and disks, but no blobs and no bus.

Here a test can do without root what it cannot do to a process: cut any two stores off from each
other, or put a store's memory back.
"""

import asyncio
import contextlib
import copy
import gc
import itertools
import logging
import sqlite3
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from bench.storage.rig import Rig, patiently, until
from winnow.farm.config import StoreAddress
from winnow.farm.runtime.tasks import keep_running, stop
from winnow.farm.storage.access.calls import (
    PROTOCOL,
    Caller,
    LedgerCall,
    Read,
    Reply,
    Report,
    Write,
)
from winnow.farm.storage.access.interface import EMPTY, StoreError
from winnow.farm.storage.access.websockets import OVER_WEBSOCKETS
from winnow.farm.storage.ledger.convener import keep_convening
from winnow.farm.storage.ledger.disk import Disk
from winnow.farm.storage.ledger.follower import Follower
from winnow.farm.storage.ledger.leader import Leader
from winnow.farm.storage.ledger.place import StorePlace
from winnow.farm.storage.ledger.store import ledger_application
from winnow.farm.storage.ledger.voter import Voter


class _CutCaller(Caller):
    """A call across a cut gets no answer, and fails once the cut has healed."""

    def __init__(self, farm: "Voters", name: str) -> None:
        super().__init__(farm.access)
        self._farm = farm
        self._name = name

    @contextlib.asynccontextmanager
    async def _post(
        self, store: StoreAddress, path: str, data: object
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        await self._farm.before_a_call(store.name, path)
        await self._pass_the_cut(store)
        async with super()._post(store, path, data) as response:
            await self._pass_the_cut(store)
            yield response

    async def _exchange(self, store: StoreAddress, path: str, data: object) -> bytes:
        if path not in OVER_WEBSOCKETS:
            return await super()._exchange(store, path, data)
        await self._farm.before_a_call(store.name, path)
        await self._pass_the_cut(store)
        answer = await super()._exchange(store, path, data)
        await self._pass_the_cut(store)
        return answer

    async def _pass_the_cut(self, store: StoreAddress) -> None:
        if (pair := frozenset((self._name, store.name))) in self._farm.cuts:
            await until(lambda: pair not in self._farm.cuts)
            raise ConnectionResetError


class Voters:
    def __init__(self, folder: Path, count: int) -> None:
        self.folder = folder
        self.access = Rig(folder, voter_count=count).farm.config().store.access
        self.names = [store.name for store in self.access.voters]
        self.voters: dict[str, Voter] = {}
        self.cuts: set[frozenset[str]] = set()
        self.before_a_call: Callable[[str, str], Awaitable[None]] = _nothing
        self._stacks: dict[str, contextlib.AsyncExitStack] = {}

    async def start(self, *names: str) -> None:
        for name in names:
            self._stacks[name] = contextlib.AsyncExitStack()
            await self._start(name, self._stacks[name])

    async def _start(self, name: str, stack: contextlib.AsyncExitStack) -> None:
        caller = await stack.enter_async_context(contextlib.aclosing(_CutCaller(self, name)))
        own, folder = caller.members.named(name), self.folder / name
        folder.mkdir(exist_ok=True)
        place = StorePlace(own, caller, folder)
        voter = Voter(place, Disk(folder, self.access.farm_id), caller, lambda: None)
        self.voters[name] = voter
        bare = Report(name, "serving", protocol=PROTOCOL, identity=own.identity)
        application = ledger_application(place, caller, voter, lambda: voter.describe(bare))
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.01)
        await runner.setup()
        duties = keep_running(place.run(), voter.run(), keep_convening(voter, place, caller))
        stack.push_async_callback(stop, asyncio.create_task(duties))
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, own.host, own.ledger_port).start()

    async def kill(self, *names: str) -> None:
        await asyncio.gather(*(self._stacks.pop(name).aclose() for name in names))
        for name in names:
            del self.voters[name]

    def cut_off(self, side: Iterable[str]) -> None:
        """Cuts these stores off from all the others, in place of any earlier cut."""
        side = set(side)
        self.cuts = set(map(frozenset, itertools.product(side, set(self.names) - side)))

    def report(self, name: str) -> Report:
        return self.voters[name].describe(Report(name, "serving", is_whole=True))

    async def whole(self, *names: str) -> list[str]:
        """Waits for these stores, or for all that run. Gives their names, the leader's first."""
        wanted = names or [*self.voters]
        await until(lambda: all(self.report(name).is_whole for name in wanted))
        return sorted(wanted, key=lambda name: (not self.report(name).leads, name))

    async def call(self, name: str, request: Write | Read) -> Reply:
        return await self.voters[name].call(LedgerCall(requests=(request,)))

    async def write(self, through: str, entry: str, within_s: float = 120) -> None:
        await patiently(lambda: self.call(through, write_of(entry)), within_s)

    async def try_to_write(self, names: Sequence[str], entry: str) -> bool:
        """Whether any of these stores acknowledges it."""
        calls = (self.call(name, write_of(entry)) for name in names)
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
        assert all(isinstance(outcome, Reply | StoreError) for outcome in outcomes)
        return any(isinstance(outcome, Reply) for outcome in outcomes)

    async def entries(self, through: str, within_s: float = 120) -> list[str]:
        reply = await patiently(lambda: self.call(through, Read("entry.*", EMPTY, None)), within_s)
        records = (record for _, record in reply.answers[0].found)
        return [msgspec.msgpack.decode(record, type=Write).write_id for record in records]

    def set_aside_files(self) -> list[Path]:
        return [*self.folder.glob("*/ledger/set-aside-*")]

    def snapshot(self, name: str, is_noticed: bool) -> Callable[[], Awaitable[None]]:
        """Gives a function that reverts the store, with its memory, to how it is now.

        Unless the revert `is_noticed`, the store keeps its later heartbeats, and so sees no sign of
        it. That is what a short revert is like, and here it may have any length.
        """
        voter, saved = self.voters[name], self.folder / f"snapshot-of-{name}"
        role, sequence = voter.role, voter.copy.sequence
        witnesses, left_out = copy.deepcopy((voter.greeter._witnesses, voter.greeter.left_out))
        assert role is not None
        with contextlib.closing(sqlite3.connect(voter.copy.path)) as database:
            database.execute("VACUUM INTO ?", [str(saved)])

        async def revert() -> None:
            async with voter._between_lives():
                voter.copy.close()
                saved.replace(voter.copy.path)
                await voter.copy.open()
                voter.copy.sequence, voter._held = sequence, None
                voter.greeter.left_out = left_out
                parts = (voter.copy, voter._caller, voter.greeter)
                if isinstance(role, Leader):
                    voter.role = Leader(role.members, *parts, unfinished=b"")
                    voter.role._last_decided = sequence
                else:
                    voter.role = Follower(role.leader, *parts)
                if is_noticed:
                    voter.greeter._witnesses = witnesses
            voter._fenced_until_s = 0.0

        return revert


def write_of(entry: str) -> Write:
    return Write(f"entry.{entry}", EMPTY, entry, (entry.encode(),), 1)


async def _nothing(*_: object) -> None:
    pass


@contextlib.asynccontextmanager
async def running_voters(folder: Path, count: int) -> AsyncIterator[Voters]:
    logging.getLogger("winnow.farm.storage.ledger").setLevel(logging.INFO)  # shown on a failure
    farm = Voters(folder, count)
    # A full collection stops every thread, and after a whole suite's imports and tests it can take
    # seconds. All voters would take that for a pause of their machines.
    gc.freeze()
    try:
        await farm.start(*farm.names)
        await farm.whole()
        yield farm
    finally:
        await farm.kill(*farm.voters)
        gc.unfreeze()
