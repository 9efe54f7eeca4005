import random
from functools import partial

import pytest
from msgspec.structs import replace

from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import served
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.client import Client
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.jobs import Job, NotFoundError
from winnow.farm.operate.named_blobs import NamedBlobs, blobs_in_archive
from winnow.farm.records import checkpoint
from winnow.farm.records.archive import archive_ended_jobs
from winnow.farm.records.checkpoint import Checkpointer, load_checkpoint
from winnow.farm.records.job_archives import archive_jobs
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError

pytestmark = pytest.mark.anyio

OLD = failure("0123456789abcdef0123", "flap", result="a" * 64)


@pytest.fixture(autouse=True)
def _frequent_checkpoints(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(checkpoint, "RECORDS_BETWEEN", (1, 60))


async def _started(storage: MemoryStorage, *, from_checkpoint: bool = True) -> Coordinator:
    farm = Coordinator("test", storage, 0.1, Limits())
    farm.catalog.load_checkpoint = partial(load_checkpoint, storage) if from_checkpoint else None
    await farm.triage.refresh()
    return farm


def _all_it_knows(farm: Coordinator) -> tuple[object, ...]:
    lines = {group: list(line) for group, line in farm.backlog.lines.items()}
    return list(farm.catalog.jobs()), farm.catalog.held, farm.triage.sorter.bugs(0), lines


@pytest.mark.parametrize("seed", range(5))
async def test_a_coordinator_knows_the_same_from_a_checkpoint_as_from_the_whole_ledger(
    seed: int,
) -> None:
    """Some records cannot be read, some jobs are archived, and some checkpoints are lost."""
    chance, storage = random.Random(seed), MemoryStorage()
    writer, makers = await _started(storage), [Checkpointer(storage), Checkpointer(storage)]

    def next_record(job: Job) -> Job:
        if job.owner:
            return replace(job, state="done", owner=None, shape=chance.choice("ab"), inputs=3)
        return replace(job, state="running", owner="other", tenure=1) if job.is_open else job

    for step in range(200):
        await writer.catalog.create(failure(f"job{step}", None, step))
        await writer.catalog.refresh()
        job, luck = chance.choice(list(writer.catalog.jobs())[:9]).job, chance.random()
        await writer.catalog.update(job, next_record)
        if luck < 0.03:
            after = (await storage.ledger.read(f"job.{job}")).version
            await storage.ledger.append(f"job.{job}", [b'{"worker_s": null}'], after)
        elif luck < 0.3:
            await archive_jobs(storage, writer.catalog, [job])
        elif luck < 0.4:
            await chance.choice(makers).catch_up()
        elif luck < 0.42:
            storage.contents.blobs.clear()
        if step % 20 == 19:
            await makers[0].catch_up()
            await save(storage.ledger, failure(f"later{step}", "a", step))
            whole = await _started(storage, from_checkpoint=False)
            assert _all_it_knows(await _started(storage)) == _all_it_knows(whole)


async def test_a_coordinator_reads_no_record_that_its_checkpoint_covers() -> None:
    storage = MemoryStorage()
    await save(storage.ledger, replace(OLD, state="queued"), OLD)
    await Checkpointer(storage).catch_up()
    storage.contents.dropped |= {1, 2}
    assert list((await _started(storage)).catalog.jobs()) == [OLD]


async def test_a_coordinator_starts_from_the_ledger_if_the_checkpoint_is_lost() -> None:
    storage = MemoryStorage()
    await save(storage.ledger, OLD)
    await Checkpointer(storage).catch_up()
    storage.contents.blobs.clear()
    assert list((await _started(storage)).catalog.jobs()) == [OLD]


async def test_only_the_latest_checkpoint_is_kept() -> None:
    storage = MemoryStorage()
    for job in "abc":
        await save(storage.ledger, failure(job, None))
        await Checkpointer(storage).catch_up()
    assert len(storage.contents.blobs) == 1


async def test_an_archived_job_is_in_no_list_but_its_id_gives_it_to_its_own_team() -> None:
    storage = MemoryStorage()
    await save(storage.ledger, OLD)
    farm = await _started(storage)
    await archive_jobs(storage, farm.catalog, [OLD.job])
    await archive_ended_jobs(storage)
    for each in (farm, await _started(storage)):
        assert await each.frontend.status(OLD.job) == await each.frontend.cancel(OLD.job, "") == OLD
        assert not list(each.catalog.jobs())
    with pytest.raises(NotFoundError):
        await farm.frontend.status(OLD.job, "another team")
    with pytest.raises(BadInputError, match="archived"):
        await farm.catalog.create(replace(OLD, state="queued"))


async def test_the_start_of_an_archived_jobs_id_gives_it() -> None:
    storage = MemoryStorage()
    await save(storage.ledger, OLD)
    farm = await _started(storage)
    await archive_jobs(storage, farm.catalog, [OLD.job])
    assert await farm.frontend.status(OLD.job[:12]) == OLD
    await save(storage.ledger, replace(OLD, job=OLD.job[:4].ljust(20, "z")))
    with pytest.raises(BadInputError, match="give more of the id"):
        await farm.frontend.status(OLD.job[:4])


async def test_a_client_fetches_the_result_of_an_archived_job() -> None:
    storage = MemoryStorage()
    await save(storage.ledger, replace(OLD, result=await storage.blobs.put(b"its result")))
    await archive_jobs(storage, (await _started(storage)).catalog, [OLD.job])
    with served(storage.contents) as farm:
        assert Client([farm.url], "r").fetch(OLD.job) == b"its result"


async def test_a_backup_needs_the_result_of_an_archived_job() -> None:
    storage, named = MemoryStorage(), NamedBlobs()
    await save(storage.ledger, OLD)
    await archive_jobs(storage, (await _started(storage)).catalog, [OLD.job])
    named.take(storage.contents.appends[-1])
    (archive,) = named.archives
    named.take_archive(archive, blobs_in_archive(storage.contents.blobs[archive]))
    assert named.all() == {archive, OLD.result}


async def test_a_coordinator_that_missed_the_end_of_an_archived_job_does_not_take_it_over() -> None:
    storage = MemoryStorage()
    await save(storage.ledger, replace(OLD, state="running", owner="gone"))
    away = await _started(storage)
    await save(storage.ledger, OLD)
    await archive_jobs(storage, (await _started(storage)).catalog, [OLD.job])
    await away.catalog.refresh()
    assert not (away.catalog.held or away.backlog.held)
