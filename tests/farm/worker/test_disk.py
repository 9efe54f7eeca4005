import asyncio
from pathlib import Path

import pytest

from tests.farm.simulation.clock import SimulatedLoop
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.messages import Taken
from winnow.farm.model.jobs import Receipt
from winnow.farm.worker.disk import BlobCache, clear_scratch, gather_folders_of_cores
from winnow.farm.worker.outbox import Outbox


def test_a_failing_trace_outlives_a_restart_until_it_is_acknowledged(tmp_path: Path) -> None:
    async def story() -> None:
        storage = MemoryStorage()
        offers: asyncio.Queue[tuple[str, str]] = asyncio.Queue()

        async def ignore(campaign: str, trace: str) -> None:
            offers.put_nowait((campaign, trace))

        async def take(campaign: str, trace: str) -> Taken:
            offers.put_nowait((campaign, trace))
            return Taken(Receipt(trace, "job"))

        outbox = Outbox(tmp_path, storage.blobs, ignore)
        first_life = asyncio.gather(outbox.deliver(), outbox.send("campaign", b"trace"))
        offered = await offers.get()
        first_life.cancel()
        storage.contents.blobs.clear()
        assert len(list(tmp_path.iterdir())) == 1

        second_life = asyncio.create_task(Outbox(tmp_path, storage.blobs, take).deliver())
        assert await offers.get() == offered
        assert storage.contents.blobs == {offered[1]: b"trace"}
        assert not list(tmp_path.iterdir())
        second_life.cancel()

    asyncio.run(story())


def test_a_finding_that_the_farm_has_no_room_for_does_not_hold_its_worker(tmp_path: Path) -> None:
    async def leave_unanswered(campaign: str, trace: str) -> None:
        """As a coordinator does while the stores are nearly full."""
        await asyncio.sleep(10)

    async def story() -> None:
        outbox = Outbox(tmp_path, MemoryStorage().blobs, leave_unanswered)
        tasks = [*map(asyncio.create_task, (outbox.send("campaign", b"trace"), outbox.deliver()))]
        assert (await asyncio.wait(tasks[:1], timeout=700))[0], "the worker still waits"

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(story())


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_finding_that_was_refused_for_what_a_farm_had_lost_is_sent_again(
    tmp_path: Path, is_restarted: bool
) -> None:
    """Every disk is lost just after the upload, and the backup is restored an hour later."""

    async def story() -> None:
        storage, clock = MemoryStorage(), asyncio.get_running_loop().time
        restored_s, offers = clock() + 3600, []

        async def offer(campaign: str, trace: str) -> Taken:
            offers.append(trace)
            if clock() < restored_s:
                storage.contents.blobs.clear()
                return Taken(Receipt(trace, None), "there is no such blob")
            return Taken(Receipt(trace, "job"))

        (tmp_path / f"campaign.1.{'refused' if is_restarted else 'trace'}").write_bytes(b"trace")
        delivering = asyncio.create_task(Outbox(tmp_path, storage.blobs, offer).deliver())
        await asyncio.sleep(3 * 3600)
        delivering.cancel()
        assert [*storage.contents.blobs.values()] == [b"trace"]
        assert not list(tmp_path.iterdir()) and len(offers) < 12

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(story())


def test_a_cached_trace_is_used_unless_it_is_damaged(tmp_path: Path) -> None:
    async def story() -> None:
        storage = MemoryStorage()
        blob = await storage.blobs.put(b"trace")
        cache = BlobCache(tmp_path, storage.blobs)
        await cache.get(blob)
        (tmp_path / blob).write_bytes(b"trice")
        assert await cache.get(blob) == b"trace"
        storage.faults.cut_off = True
        assert await cache.get(blob) == b"trace"

    asyncio.run(story())


def test_workers_that_want_one_file_share_one_download_even_if_the_first_is_stopped(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        blobs, downloads, may_end = MemoryStorage().blobs, asyncio.Queue[str](), asyncio.Event()

        async def download(blob: str) -> bytes:
            downloads.put_nowait(blob)
            await may_end.wait()
            return b"trace"

        blob, cache = await blobs.put(b"trace"), BlobCache(tmp_path, blobs)
        monkeypatch.setattr(blobs, "get", download)
        first, *others = (asyncio.create_task(cache.get(blob)) for _ in range(8))
        await downloads.get()
        first.cancel()
        may_end.set()
        assert await asyncio.gather(*others, cache.get(blob)) == 8 * [b"trace"]
        assert downloads.empty()

    asyncio.run(story())


def test_failing_traces_in_the_outbox_of_a_cores_worker_outlast_the_upgrade(tmp_path: Path) -> None:
    names = {"core-0": "campaign.1.trace", "core-7": "campaign.2.refused"}
    for core, name in names.items():
        (tmp_path / core / "outbox").mkdir(parents=True)
        (tmp_path / core / "outbox" / name).write_text(core)
    gather_folders_of_cores(tmp_path)
    assert {path.read_text(): path.name for path in tmp_path.glob("outbox/*")} == names


def test_a_worker_clears_a_scratch_folder_only_if_it_has_made_it(tmp_path: Path) -> None:
    (tmp_path / "users").mkdir()
    clear_scratch(tmp_path / "own")
    for name in ("users", "own"):
        (tmp_path / name / "failure.trace").touch()
        clear_scratch(tmp_path / name)
        clear_scratch(tmp_path / name)
    assert [*tmp_path.glob("*/*.trace")] == [tmp_path / "users" / "failure.trace"]


def test_an_offer_that_gets_no_answer_holds_up_no_other_workers_trace(tmp_path: Path) -> None:
    async def offer(campaign: str, trace: str) -> Taken:
        if campaign == "a":
            await asyncio.Event().wait()
        return Taken(Receipt(trace, "job"))

    async def story() -> None:
        (tmp_path / "a.1.trace").write_bytes(b"unanswered")
        outbox = Outbox(tmp_path, MemoryStorage().blobs, offer)
        delivering = asyncio.create_task(outbox.deliver(at_once=2))
        assert await outbox.send("b", b"trace")
        delivering.cancel()

    asyncio.run(story())
