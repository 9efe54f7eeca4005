"""Each worker by name: which version it runs, and whether it has gone missing.

A worker takes tasks from one coordinator, but says that it is there to all of them. The names are
saved in the ledger, so that a worker which is gone is still missed after a coordinator's restart.
This is only for operators. No task depends on it.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from winnow.farm.records.shared_read import SharedRead
from winnow.farm.store.interface import EMPTY, Bus, Ledger, StoreError

LOG = "roster"
SUBJECT = "winnow.coordinator.roster"
SAY_EVERY_S = 5.0
MISSING_S = 20.0
# Ten times the largest farm. A faulty worker could otherwise fill the ledger with names.
MOST_WORKERS = 10_000

_Word = Annotated[str, Meta(max_length=64)]


class Presence(Struct, frozen=True):
    name: Annotated[str, Meta(max_length=100)]
    host: _Word
    version: _Word


class WorkerState(Struct, frozen=True):
    name: str
    host: str
    version: str
    # "unknown" only just after this coordinator's start, when it cannot have heard everyone yet.
    state: Literal["present", "missing", "unknown"]
    silent_s: float | None  # None if this coordinator has never heard it


class _Change(Struct, frozen=True):
    seen: tuple[Presence, ...] = ()
    forgotten: tuple[str, ...] = ()


async def keep_present(bus: Bus, presence: Presence) -> None:
    while True:
        await bus.publish(SUBJECT, msgspec.json.encode(presence))
        await asyncio.sleep(SAY_EVERY_S)


class Roster:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._saved: dict[str, Presence] = {}
        self._heard: dict[str, tuple[Presence, float]] = {}
        self._version = EMPTY
        self._began_s = time.monotonic()
        self._reads = SharedRead(self._read)

    def workers(self) -> list[WorkerState]:
        now_s, states = time.monotonic(), []
        for name in sorted({*self._saved, *self._heard}):
            presence, heard_s = self._heard.get(name) or (self._saved[name], None)
            state: Literal["present", "missing", "unknown"]
            if now_s - (heard_s or self._began_s) > MISSING_S:
                state = "missing"
            else:
                state = "unknown" if heard_s is None else "present"
            silent_s = None if heard_s is None else round(now_s - heard_s, 1)
            states.append(WorkerState(name, presence.host, presence.version, state, silent_s))
        return states

    def hear(self, message: bytes) -> None:
        with contextlib.suppress(msgspec.DecodeError, UnicodeError):
            presence = msgspec.json.decode(message, type=Presence)
            if presence.name in self._heard or len(self._heard) < MOST_WORKERS:
                self._heard[presence.name] = (presence, time.monotonic())

    async def keep(self, bus: Bus) -> None:
        await bus.subscribe(SUBJECT, self.hear)
        while True:
            with contextlib.suppress(StoreError):
                await self.save()
            await asyncio.sleep(SAY_EVERY_S)

    async def save(self) -> None:
        await self._reads.join()
        # Only new names. A version is saved with its name, and is otherwise only heard.
        new = [presence for name, (presence, _) in self._heard.items() if name not in self._saved]
        if new := new[: min(MOST_WORKERS - len(self._saved), 1000)]:
            await self._write(_Change(seen=tuple(new)))

    async def forget(self, names: Collection[str]) -> None:
        """For machines that were taken away. One that speaks again is listed again."""
        await self._reads.join()
        await self._write(_Change(forgotten=tuple(names)))

    async def _write(self, change: _Change) -> None:
        await self._ledger.append(LOG, [msgspec.json.encode(change)], self._version)
        await self._reads.join()

    async def _read(self) -> None:
        page = await self._ledger.read(LOG, self._version)
        for entry in page.entries:
            change = msgspec.json.decode(entry, type=_Change)
            self._saved.update((presence.name, presence) for presence in change.seen)
            for name in change.forgotten:
                self._saved.pop(name, None)
                if time.monotonic() - self._heard.get(name, (None, 0.0))[1] > MISSING_S:
                    self._heard.pop(name, None)
        self._version = page.version
