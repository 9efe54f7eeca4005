"""No record that cannot be read gets into the ledger, and one that is there stops nobody."""

import asyncio
import math
import random
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, standin_trace
from chaos.material import tripwire_specimen
from tests.farm.bugs.failures import failure, save
from tests.farm.bugs.test_service import new_triage
from tests.farm.frontend.api.served import served
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import Contents, MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import LOG, BugEdit
from winnow.farm.client import Client
from winnow.farm.coordinator import tenure
from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import Catalog
from winnow.farm.storage.access.interface import EMPTY
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Subsequence
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace
from winnow.trace.targets.build import Build
from winnow.trace.targets.target import Check

PLANTED = Planted(Bug(20, ()), replay_s=1.0, suspects=(1, 2))


def _minimize_for_a_minute(world: World) -> list[Job]:
    """Gives every record of the job. It raises if one of them cannot be read."""
    trace, records = standin_trace(PLANTED, "look", "run"), list[Job]()

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        receipt = await world.ask(
            lambda each: each.frontend.submit(trace, "key", True, "me", may_be_duplicate=True)
        )
        await asyncio.sleep(60)
        for append in world.contents.logs[f"job.{receipt.job}"]:
            records.append(msgspec.json.decode(append.entries[-1], type=Job))

    world.run(story())
    return records


def test_a_trace_from_a_submit_token_cannot_stop_every_coordinator_for_good() -> None:
    """A search makes gaps of one and a half times `grace`, which would be infinite."""
    trace = tripwire_specimen(random.Random(1), wires=2, flaps=12).trace
    target = replace(trace.header.target, check=Check(grace_s=1.7e308))
    data = encode_trace(replace(trace, header=replace(trace.header, target=target)))
    with served() as farm, pytest.raises(BadInputError, match="grace"):
        Client([farm.url], "s").submit(data, may_be_duplicate=True)


def test_an_endless_gap_never_gives_a_record_that_cannot_be_read(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A worker's own outline can name such a `grace` too."""
    honest = Planted.outline

    def outline(self: Planted) -> Outline:
        return replace(honest(self), grace_s=math.inf, end_s=1.0)

    def true_rate(self: Bug, subsequence: Subsequence) -> float:
        return float(any(gap.seconds > 1e9 for gap in subsequence.gaps))

    monkeypatch.setattr(Planted, "outline", outline)
    monkeypatch.setattr(Bug, "true_rate", true_rate)
    assert _minimize_for_a_minute(World(seed=1))


def test_a_job_whose_status_cannot_be_kept_fails_and_says_why(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    advance = tenure.advance

    def advance_without_end(*arguments: Any) -> Job:
        job = advance(*arguments)
        return replace(job, worker_s=math.inf) if job.is_open else job

    monkeypatch.setattr(tenure, "advance", advance_without_end)
    last = _minimize_for_a_minute(World(seed=1))[-1]
    assert (last.state, last.tenure, "worker_s" in last.reason) == ("failed", 1, True)


@pytest.mark.anyio
@pytest.mark.parametrize(
    "flaw",
    [
        {"worker_s": math.nan},
        {"build": Build("no digest")},
        {"symptom": "half of a pair: \ud800"},
        {"symptom": "a" * 2**22},
    ],
)
async def test_a_record_that_could_not_be_read_back_is_never_written(flaw: dict[str, Any]) -> None:
    storage = MemoryStorage()
    catalog = Catalog(storage.ledger)
    with pytest.raises(BadInputError):
        await catalog.create(failure("job1", None, **flaw))
    await catalog.create(failure("job2", None))
    await catalog.refresh()
    with pytest.raises(BadInputError):
        await catalog.update("job2", lambda job: replace(job, **flaw))
    assert len(storage.contents.appends) == 1


def test_a_farm_that_has_unreadable_records_starts_and_names_them() -> None:
    contents = Contents()
    ledger = MemoryStorage(contents).ledger
    queued, done = failure("job1", None), failure("job2", "flap", result="0" * 64)

    async def spoil() -> None:
        await save(ledger, queued, replace(queued, version=2, worker_s=math.inf))
        await save(ledger, replace(done, worker_s=math.inf), failure("job4", None))
        await ledger.append("job.job3", [b"\xff is no JSON"], EMPTY)
        await ledger.append(LOG, [b"{}"], EMPTY)
        await new_triage(contents).edit("job2", BugEdit(title="named"), "key", "test")

    asyncio.run(spoil())
    with served(contents) as farm:
        client = Client([farm.url], "s")
        jobs = {job.job: job for job in client.jobs()}
        assert client.bug("job2").bug.title == "named"
        assert client.cancel("job4").state == "cancelled"
    assert (jobs["job1"].state, jobs["job1"].version) == ("failed", 2)
    assert (jobs["job1"].trace, jobs["job2"].result) == (queued.trace, done.result)
    assert (jobs["job2"].state, jobs["job3"].state) == ("done", "failed")
    assert all("cannot be read" in jobs[job].reason for job in ("job1", "job2", "job3"))


@pytest.mark.anyio
async def test_a_record_that_a_listener_trips_over_costs_no_other_job() -> None:
    ledger, heard = MemoryStorage().ledger, []
    catalog = Catalog(ledger)
    catalog.on_read.append(lambda job: heard.append(int(job.job)))
    await save(ledger, failure("odd", None), failure("2", None))
    await catalog.refresh()
    assert heard == [2]
