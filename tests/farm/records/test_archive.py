"""What keeps the ledger small, and lets coordinators of two versions share it."""

import json
import time

import pytest
from msgspec.structs import replace

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.model.jobs import Job, Night, NightTerms
from winnow.farm.records import history
from winnow.farm.records.archive import archive_ended_jobs, read_history
from winnow.farm.records.catalog import Catalog
from winnow.farm.storage.access.interface import EMPTY, ConflictError

pytestmark = pytest.mark.anyio

ENTRIES = [history.encode(history.Permitted(number, "worker"), 0.0) for number in range(500)]


async def new_job(storage: MemoryStorage, job_id: str) -> Catalog:
    catalog = Catalog(storage.ledger)
    fields = {"target": "t", "group": "g", "submitted_by": "me"}
    await catalog.create(Job(job=job_id, kind="minimize", submitted_unix_s=time.time(), **fields))  # type: ignore[arg-type]
    await catalog.refresh()
    return catalog


async def test_an_ended_job_s_history_leaves_the_ledger_and_reads_as_before() -> None:
    storage = MemoryStorage()
    versions = {}
    for job_id in ("open", "ended"):
        catalog = await new_job(storage, job_id)
        versions[job_id] = await storage.ledger.append(history.log_name(job_id), ENTRIES, EMPTY)
    await archive_ended_jobs(storage)
    await catalog.update("ended", lambda job: replace(job, state="cancelled"))
    for _ in range(2):
        await archive_ended_jobs(storage)

    for job_id, count in [("open", len(ENTRIES)), ("ended", 1)]:
        assert len((await storage.ledger.read(history.log_name(job_id))).entries) == count
        assert await read_history(storage, job_id) == ENTRIES
    with pytest.raises(ConflictError):
        await storage.ledger.append(history.log_name("ended"), ENTRIES[:1], versions["ended"])


@pytest.mark.parametrize("log", ["job.broken", history.log_name("broken")])
async def test_one_unreadable_record_keeps_no_other_history_in_the_ledger(log: str) -> None:
    storage = MemoryStorage()
    for job_id in ("broken", "sound"):
        catalog = await new_job(storage, job_id)
        await storage.ledger.append(history.log_name(job_id), ENTRIES, EMPTY)
        await catalog.update(job_id, lambda job: replace(job, state="cancelled"))
    await storage.ledger.append(log, [b"{}"], (await storage.ledger.read(log)).version)
    await archive_ended_jobs(storage)
    assert len((await storage.ledger.read(history.log_name("sound"))).entries) == 1


async def test_a_count_of_replays_supersedes_only_the_count_before_it() -> None:
    storage = MemoryStorage()
    catalog = await new_job(storage, "job")
    await catalog.update("job", lambda job: replace(job, state="running", owner="me"))
    for inputs in (9, 5):
        await catalog.update("job", lambda job, inputs=inputs: replace(job, inputs=inputs))  # type: ignore[misc]
        for _ in range(10):
            await catalog.update("job", lambda job: replace(job, replays=job.replays + 1))
    records = [json.loads(entry) for entry in (await storage.ledger.read("job.job")).entries]
    kept = [(record["inputs"], record["replays"]) for record in records]
    assert kept == [(None, 0), (None, 0), (9, 0), (9, 10), (5, 10), (5, 20)]


async def test_an_older_coordinator_keeps_the_fields_that_a_newer_one_added() -> None:
    storage = MemoryStorage()
    catalog = await new_job(storage, "job")
    page = await storage.ledger.read("job.job")
    added = {"colour": 3, "ranking": {"line": "novel", "why": "", "since": 7}}
    newer = json.dumps(json.loads(page.entries[0]) | added).encode()
    await storage.ledger.append("job.job", [newer], page.version)
    await catalog.update("job", lambda job: replace(job, state="running"))
    record = json.loads((await storage.ledger.read("job.job")).entries[-1])
    assert record == json.loads(newer) | {"state": "running", "version": 2}


async def test_a_change_inside_a_night_keeps_the_nights_unknown_fields_at_any_depth() -> None:
    storage = MemoryStorage()
    catalog = await new_job(storage, "job")
    times = {"fuzz_until_unix_s": 1.0, "until_unix_s": 2.0}
    night = Night(plans={"ring": "a", "line": "b"}, seed=1, events=9, book="c", **times)  # type: ignore[arg-type]
    await catalog.update("job", lambda job: replace(job, night=night))
    page = await storage.ledger.read("job.job")
    newer = json.loads(page.entries[-1])
    newer["night"]["later_checks"] = {"bugs": ["one"]}
    newer["night"]["terms"]["later_term"] = True
    await storage.ledger.append("job.job", [json.dumps(newer).encode()], page.version)
    changed = replace(night, runs=5, plans={"ring": "a"}, terms=NightTerms(fail_on="new"))
    await catalog.update("job", lambda job: replace(job, night=changed))
    newer["night"] |= {"runs": 5, "plans": {"ring": "a"}}
    newer["night"]["terms"]["fail_on"] = "new"
    record = json.loads((await storage.ledger.read("job.job")).entries[-1])
    assert record == newer | {"version": newer["version"] + 1}
