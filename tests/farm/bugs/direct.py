"""A client that calls a farm's triage and nights with no HTTP between, for thousands of stories."""

import asyncio
import time
import uuid
from collections.abc import Awaitable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import msgspec

from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.farm.bugs.records import BugListing, CheckRequest, StoredBuild
from winnow.farm.bugs.service import Triage
from winnow.farm.client import Client
from winnow.farm.frontend.api import bugs as routes
from winnow.farm.intake.shapes import BuildListing
from winnow.farm.model.jobs import Job
from winnow.farm.nights.leading import Nights
from winnow.farm.records.catalog import Catalog
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target


class NoThreads(ThreadPoolExecutor):
    """Does each piece of work at once, so that a seed always tells the same story."""

    def submit(self, work: Any, /, *given: Any, **named: Any) -> Future[Any]:
        done = Future[Any]()
        try:
            done.set_result(work(*given, **named))
        except Exception as error:
            done.set_exception(error)
        return done


class DirectClient(Client):
    def __init__(self, contents: Contents) -> None:
        self.urls = ["http://nowhere"]
        self.loop = asyncio.new_event_loop()
        self.loop.set_default_executor(NoThreads())
        self._contents, self._read = contents, 0
        self._storage = MemoryStorage(contents)
        self._catalog = Catalog(self._storage.ledger)
        self.triage = Triage(self._storage.ledger, self._catalog)
        self._nights = Nights(self._storage, self._catalog, self.triage)

    def run(self, work: Awaitable[Any]) -> Any:
        if self._read != len(self._contents.appends):
            self._read = len(self._contents.appends)
            self.loop.run_until_complete(self.triage.refresh())
        return self.loop.run_until_complete(work)

    def _job(self, name: str) -> Job:
        job = self._catalog.get(name)
        assert job is not None
        return job

    def _request(self, call: Any) -> bytes:
        return self._contents.blobs[call.path.removeprefix("traces/")]

    def _get(self, path: str, shape: Any, **_: Any) -> Any:
        return self.run(self._answer(path.split("/")))

    def _post(self, path: str, body: Any, shape: Any, key: str | None = None, **query: Any) -> Any:
        return self.run(self._act(path.split("/"), body, key or uuid.uuid4().hex, query))

    async def _answer(self, path: list[str]) -> object:
        sorter = self.triage.sorter
        match path:
            case ["bugs"]:
                return BugListing(0.0, sorter.bugs(0.0))
            case ["bugs", bug]:
                return await routes.show_bug(self.triage, bug)
            case ["builds"]:
                return BuildListing(sorter.builds.stored, sorter.builds.with_nights)
            case ["jobs", job]:
                return self._job(job)
            case ["nights", job]:
                return await self._nights.report(self._job(job))
            case ["nights", job, "checks"]:
                return self._nights.checks.due(self._job(job))
        raise AssertionError(path)

    async def _act(self, path: list[str], body: Any, key: str, query: dict[str, Any]) -> object:
        triage, by = self.triage, "test"
        match path:
            case ["bugs", bug, "merge"]:
                return await triage.merge(bug, body["into"], key, by)
            case ["bugs", bug, "split"]:
                jobs = tuple(body["jobs"])
                return await triage.split(bug, jobs, key, by, body["with_roads"], body["is_news"])
            case ["bugs", bug, "checks"]:
                check = msgspec.convert(msgspec.to_builtins(body), CheckRequest)
                token: Any = type("Token", (), {"name": by})
                return await routes.note_check(check, triage, token, bug, key, query["jobs"])
            case ["bugs", bug, "edit"]:
                return await triage.edit(bug, body, key, by)
            case ["bugs", bug, "suspects"]:
                return await triage.note_suspects(bug, tuple(body["builds"]), key, by)
            case ["builds"]:
                stored = await self._store(body)
                await triage.note_build(stored, query["use"] == "night", key, by)
                return stored
            case ["nights"]:
                stored = await self._store(body.target)
                return await self._nights.start(body, key, by, time.time(), to_check=stored)
            case ["nights", job, "checks"]:
                return await self._nights.take_outcome(self._job(job), body)
            case ["jobs", job, "cancel"]:
                return await self._nights.cancel(self._job(job), by)
        raise AssertionError(path)

    async def _store(self, target: Target) -> StoredBuild:
        blob = await self._storage.blobs.put(msgspec.msgpack.encode(target))
        return StoredBuild(target.filed_under, build_of(target), blob)

    def tend(self, night: str) -> None:
        self.run(self._nights.tend(night, 0, (), are_packs_sorted=True))
