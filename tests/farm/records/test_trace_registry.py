import asyncio
import time

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, standin_trace
from tests.farm.storage.access.memory import MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.intake.desk import Frontend
from winnow.farm.model.jobs import NotFoundError
from winnow.farm.records import trace_registry
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.trace_registry import Saved
from winnow.farm.storage.access.interface import Append, Page, UnavailableError
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.hashing import digest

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


def test_an_old_trace_stays_until_its_jobs_end_has_been_sorted_into_a_bug() -> None:
    """The job ends while the sweep is busy with an earlier trace."""

    async def story() -> None:
        storage, sorted_traces = MemoryStorage(), set[str | None]()
        catalog = Catalog(storage.ledger)
        catalog.on_read.append(lambda job: None if job.is_open else sorted_traces.add(job.trace))
        frontend, delete = Frontend(storage, catalog), storage.blobs.delete
        earlier = standin_trace(Planted(Bug(5, ()), 1.0), "look", "another run")
        await frontend.submit(earlier, "earlier", False, "me")
        receipt = await frontend.submit(TRACE, "key", True, "me")

        async def end_the_job_and_delete(blob_id: str, generation: int = 0) -> None:
            await catalog.update(str(receipt.job), lambda job: replace(job, state="done"))
            await delete(blob_id, generation)

        storage.blobs.delete = end_the_job_and_delete  # type: ignore[method-assign]
        await frontend.registry.sweep(time.time() + 1, sorted_traces.__contains__)
        assert [*storage.contents.blobs] == [receipt.trace]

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


@pytest.mark.parametrize("step", ["_delete", "delete"])
def test_a_job_of_replays_is_either_refused_or_keeps_its_trace_from_the_retention(
    monkeypatch: pytest.MonkeyPatch, step: str
) -> None:
    """The request comes after the sweep has looked for jobs: before its mark, or just after."""

    async def story() -> None:
        frontend, storage = _frontend()
        owner = storage.blobs if step == "delete" else frontend.registry
        has_begun, may_go_on, act = asyncio.Event(), asyncio.Event(), getattr(owner, step)

        async def act_late(trace: str, which: int | Append) -> object:
            has_begun.set()
            await may_go_on.wait()
            return await act(trace, which)

        monkeypatch.setattr(owner, step, act_late)
        receipt = await frontend.submit(TRACE, "first", False, "me")
        sweep = asyncio.create_task(frontend.registry.sweep(time.time() + 1))
        await has_begun.wait()
        try:
            await frontend.start_replays(ReplayRequest(receipt.trace, 5), "replays", "me")
        except NotFoundError:
            assert step == "delete"
            return
        finally:
            may_go_on.set()
            await sweep
        assert receipt.trace in storage.contents.blobs

    asyncio.run(story())


def test_a_deleted_trace_is_known_to_be_deleted_while_a_store_is_away(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Only that answer lets the check of a fix pass over a bug's old failures."""

    async def story() -> None:
        frontend, storage = _frontend()
        receipt = await frontend.submit(TRACE, "first", False, "me")
        assert await frontend.registry.sweep(time.time() + 1) == 1

        async def cannot_tell(blob_id: str) -> int:
            raise UnavailableError(f"no store within reach has blob {blob_id}")

        monkeypatch.setattr(storage.blobs, "size_bytes", cannot_tell)
        with pytest.raises(NotFoundError, match="the retention has deleted"):
            await frontend.start_replays(ReplayRequest(receipt.trace, 5), "replays", "me")

    asyncio.run(story())


@pytest.mark.parametrize("made_by", ["replay", "record", "nobody"])
def test_a_worker_cannot_have_another_file_deleted_by_calling_it_a_clean_run(made_by: str) -> None:
    async def story() -> None:
        frontend, storage = _frontend()
        trace, data = parse_trace(TRACE), b"a build, or a night's book"
        if made_by != "nobody":
            data = encode_trace(replace(trace, header=replace(trace.header, made_by=made_by)))
        blob = await storage.blobs.put(data)
        await frontend.take_clean_run("job", blob)
        assert await frontend.registry.sweep(time.time() + 1) == 0
        assert storage.contents.blobs[blob] == data

    asyncio.run(story())


def test_a_clean_runs_trace_stays_while_its_campaign_may_still_check_it() -> None:
    async def story() -> None:
        frontend, storage = _frontend()
        job = str((await frontend.submit(TRACE, "key", True, "me")).job)
        trace = parse_trace(standin_trace(Planted(Bug(5, ()), 1.0), "look", "a clean run"))
        data = encode_trace(replace(trace, header=replace(trace.header, made_by="fuzz")))
        await frontend.take_clean_run(job, blob := await storage.blobs.put(data))
        await frontend.registry.sweep(time.time() + 1)
        assert blob in storage.contents.blobs
        await frontend.cancel(job, "me")
        await frontend.registry.sweep(time.time() + 1)
        assert blob not in storage.contents.blobs

    asyncio.run(story())


def test_a_clean_runs_trace_goes_with_the_retention_though_the_stores_were_out_as_it_ended(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def story() -> None:
        frontend, storage = _frontend()
        trace, get = parse_trace(TRACE), storage.blobs.get
        fuzzed = encode_trace(replace(trace, header=replace(trace.header, made_by="fuzz")))
        blob = await storage.blobs.put(fuzzed)

        async def fail_once(_blob_id: str) -> bytes:
            monkeypatch.setattr(storage.blobs, "get", get)
            raise UnavailableError("no quorum")

        monkeypatch.setattr(storage.blobs, "get", fail_once)
        await frontend.take_clean_run("job", blob)
        assert await frontend.registry.sweep(time.time() + 1) == 1

    asyncio.run(story())


@pytest.mark.parametrize("most_in_use", [0, 10])
def test_the_first_sweeps_after_a_restart_delete_what_is_due(
    monkeypatch: pytest.MonkeyPatch, most_in_use: int
) -> None:
    """The farm has deleted many pages of traces, and one old trace was in use all the while."""
    monkeypatch.setattr(trace_registry, "SWEEP_AT_ONCE", 50)
    monkeypatch.setattr(trace_registry, "MOST_IN_USE_IN_A_CURSOR", most_in_use)

    async def story() -> None:
        before, storage = _frontend()
        in_use = await before.submit(TRACE, "key", True, "me")
        for number in range(300):
            await before.registry.register(digest(b"%d" % number), b"", Saved(0.0, "me", False))
            if number % 10 == 9:
                assert await before.registry.sweep(time.time() + 1) == 10
        await before.cancel(str(in_use.job), "me")
        other = standin_trace(Planted(Bug(5, ()), 1.0), "look", "other")
        due = await before.submit(other, "other", False, "me")

        read, marks = storage.ledger.read, list[Append]()

        async def count(logs: str, after: int = 0, limit: int | None = None) -> Page:
            page = await read(logs, after, limit)
            marks.extend(page.appends if logs == "trace.*" else ())
            return page

        monkeypatch.setattr(storage.ledger, "read", count)
        await Frontend(storage, Catalog(storage.ledger)).registry.sweep(time.time() + 1)
        assert not {due.trace, in_use.trace} & storage.contents.blobs.keys()
        assert len(marks) < 50 or not most_in_use

    asyncio.run(story())


def test_a_trace_that_was_spared_is_judged_by_the_retention_that_holds_now() -> None:
    async def story() -> None:
        before, storage = _frontend()
        receipt = await before.submit(TRACE, "key", True, "me")
        assert await before.registry.sweep(time.time() + 1) == 0
        await before.cancel(str(receipt.job), "me")
        restarted = Frontend(storage, Catalog(storage.ledger)).registry
        assert await restarted.sweep(time.time() - 3600) == 0
        assert storage.contents.blobs[receipt.trace] == TRACE
        assert await restarted.sweep(time.time() + 1) == 1

    asyncio.run(story())
