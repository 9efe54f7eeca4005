import asyncio
import time

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, standin_trace
from tests.farm.store.memory import MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.frontend import Frontend
from winnow.farm.records.catalog import Catalog
from winnow.farm.store.interface import UnavailableError
from winnow.trace.file import encode_trace, parse_trace

TRACE = standin_trace(Planted(Bug(5, ()), 1.0), "look", "run")


def _frontend() -> tuple[Frontend, MemoryStorage]:
    storage = MemoryStorage()
    return Frontend(storage, Catalog(storage.ledger)), storage


def test_an_old_trace_goes_only_once_its_job_has_ended() -> None:
    async def story() -> None:
        frontend, storage = _frontend()
        receipt = await frontend.submit(TRACE, "key", True, "me")
        assert await frontend.registry.sweep(time.time() + 1) == 0
        await frontend.cancel(str(receipt.job), "me")
        assert await frontend.registry.sweep(time.time() + 1) == 1
        assert receipt.trace not in storage.contents.blobs

    asyncio.run(story())


def test_submitting_a_trace_again_makes_it_young() -> None:
    async def story() -> None:
        frontend, storage = _frontend()
        await frontend.submit(TRACE, "first", False, "me")
        between = time.time()
        receipt = await frontend.submit(TRACE, "second", False, "me")
        assert await frontend.registry.sweep(between) == 0
        assert storage.contents.blobs[receipt.trace] == TRACE

    asyncio.run(story())


def test_a_result_that_is_submitted_as_a_trace_is_never_deleted() -> None:
    async def story() -> None:
        frontend, _ = _frontend()
        trace = parse_trace(TRACE)
        log = replace(trace, header=replace(trace.header, made_by="replay"))
        await frontend.submit(encode_trace(log), "key", False, "me")
        assert await frontend.registry.sweep(time.time() + 1) == 0

    asyncio.run(story())


def test_a_deletion_that_lands_late_spares_a_trace_that_was_submitted_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def story() -> None:
        frontend, storage = _frontend()
        has_begun, may_go_on, delete = asyncio.Event(), asyncio.Event(), storage.blobs.delete

        async def slow_delete(blob_id: str, generation: int) -> None:
            has_begun.set()
            await may_go_on.wait()
            await delete(blob_id, generation)

        monkeypatch.setattr(storage.blobs, "delete", slow_delete)
        await frontend.submit(TRACE, "first", False, "me")
        sweep = asyncio.create_task(frontend.registry.sweep(time.time() + 1))
        await has_begun.wait()
        receipt = await frontend.submit(TRACE, "second", False, "me")
        may_go_on.set()
        await sweep
        assert storage.contents.blobs[receipt.trace] == TRACE
        assert await frontend.registry.sweep(time.time() + 1) == 1
        assert receipt.trace not in storage.contents.blobs

    asyncio.run(story())


def test_a_deletion_whose_coordinator_died_is_finished_by_another(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def story() -> None:
        frontend, storage = _frontend()

        async def die(blob_id: str, generation: int) -> None:
            raise UnavailableError("cut off")

        monkeypatch.setattr(storage.blobs, "delete", die)
        receipt = await frontend.submit(TRACE, "first", False, "me")
        with pytest.raises(UnavailableError):
            await frontend.registry.sweep(time.time() + 1)
        others = MemoryStorage(storage.contents)
        assert await Frontend(others, Catalog(others.ledger)).registry.sweep(time.time() + 1) == 1
        assert receipt.trace not in storage.contents.blobs

    asyncio.run(story())
