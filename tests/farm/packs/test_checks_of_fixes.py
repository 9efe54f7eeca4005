"""The check of a fix replays every packed failure of its bug, or does not call that fixed."""

import asyncio
import math
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, standin_trace
from tests.farm.bugs.failures import failure, save
from tests.farm.coordinator.waiting import diagnosis
from tests.farm.frontend.api.served import served
from tests.farm.packs.test_packs_in_use import _found, _intake_of, _pack
from tests.farm.simulation.test_night_accounts import REQUEST
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.client import Client
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.packs import packed_id
from winnow.farm.nights.pack_sorting import PackSorting
from winnow.farm.packs.counts import PackCounts
from winnow.farm.rechecks.farm_replays import Leftovers
from winnow.farm.rechecks.leftovers import NotFixedError, sort_leftovers
from winnow.farm.storage.access.interface import EMPTY
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id

GUESS = diagnosis("takeover")


async def _flood(storage: MemoryStorage, traces: list[bytes]) -> None:
    """Gives a bug two results and these packed duplicates, of which the first is a spot check."""
    farm = Coordinator("test", storage, 0.1, Limits(), True)
    night = await farm.nights.start(REQUEST, "key", "", 0)
    alike = {"target": night.target, "build": night.build, "first_guess": GUESS}
    await save(storage.ledger, *(failure(job, "flap", 1.0, **alike) for job in ("one", "two")))
    for start in range(0, len(traces), 20):
        await _intake_of(farm).take(_found(night.job, _pack(night.job, *traces[start:][:20])))
    await farm.triage.refresh()
    await PackSorting(farm, night, PackCounts(), EMPTY).step(night)
    (like,) = farm.catalog.stand_ins.values()
    first = packed_id(night.job, 0, blob_id(traces[0]))
    assert await farm.packs.unpack(first, like, lambda job: replace(job, is_spot_check=True))


@pytest.fixture
def flooded(request: pytest.FixtureRequest) -> Iterator[tuple[Client, list[str]]]:
    storage, planted = MemoryStorage(), replace(PLANTED, first_guess=GUESS)
    traces = [standin_trace(planted, "look", str(run)) for run in range(request.param)]
    asyncio.run(_flood(storage, traces))
    with served(storage.contents) as farm:
        yield Client([farm.url], "s"), [*map(blob_id, traces)]


def _check(client: Client, failing: str = "", deadline_s: float = math.inf) -> set[str]:
    replayed = set[str]()

    def still_failing(blobs: dict[str, str], *_: object) -> Leftovers:
        replayed.update(blobs.values())
        return Leftovers([name for name in blobs if blobs[name] == failing], [])

    site: Any = SimpleNamespace(still_failing=still_failing, deadline_s=deadline_s)
    sort_leftovers(client, client.bug("one").bug, TARGET, site)
    return replayed


@pytest.mark.parametrize("flooded", [1010], indirect=True)
def test_all_are_replayed_however_many_they_are(flooded: tuple[Client, list[str]]) -> None:
    client, traces = flooded
    assert not {*traces} - _check(client)


@pytest.mark.parametrize("flooded", [5], indirect=True)
def test_a_bug_stays_open_if_time_runs_out_or_a_spot_check_still_fails(
    flooded: tuple[Client, list[str]],
) -> None:
    client, traces = flooded
    with pytest.raises(NotFixedError, match="the time ran out"):
        _check(client, deadline_s=0.0)
    with pytest.raises(NotFixedError, match="still fails"):
        _check(client, failing=traces[0])


@pytest.mark.parametrize("flooded", [30], indirect=True)
def test_packed_failures_that_two_bugs_explain_are_replayed_once_both_are_gone(
    flooded: tuple[Client, list[str]],
) -> None:
    client, traces = flooded
    client.split("one", ["two"])
    assert _check(client, failing=client.status("two").result or "").isdisjoint(traces)
    assert _check(client, failing=traces[-1]).issuperset(traces)
    listed = sorted((bug.state == "unsorted", bug.failures) for bug in client.bugs(0.0).bugs)
    assert listed == [*[(False, 1)] * 3, (True, 29)]


@pytest.mark.parametrize("flooded", [5], indirect=True)
def test_a_row_of_packed_failures_cannot_be_split_off(flooded: tuple[Client, list[str]]) -> None:
    client, _ = flooded
    (row,) = (each.job for each in client.bug("one").failures if each.is_packed)
    with pytest.raises(BadInputError, match="have no jobs"):
        client.split("one", [row])


async def _let_the_retention_pass(storage: MemoryStorage) -> None:
    farm = Coordinator("later", storage, 0.1, Limits(), True)
    await farm.triage.refresh()
    (night,) = farm.catalog.nights()
    await farm.nights.put_away(await farm.nights.cancel(night, "test"), 0)
    assert await farm.packs.sweep(storage.ledger.unix_s() + 1)


def test_packed_failures_that_the_retention_has_deleted_are_left_open() -> None:
    storage, planted = MemoryStorage(), replace(PLANTED, first_guess=GUESS)
    asyncio.run(_flood(storage, [standin_trace(planted, "look", str(run)) for run in range(5)]))
    asyncio.run(_let_the_retention_pass(storage))
    with served(storage.contents) as farm:
        client = Client([farm.url], "s")
        with pytest.raises(NotFixedError, match="5 other failures of the bug cannot be replayed"):
            _check(client)
        assert sorted(bug.failures for bug in client.bugs(0.0).bugs) == [2, 5]
        _check(client)


@pytest.mark.parametrize("flooded", [5], indirect=True)
@pytest.mark.parametrize("has_a_job", [False, True])
def test_to_minimize_a_duplicate_after_all_adds_no_failure(
    flooded: tuple[Client, list[str]], has_a_job: bool
) -> None:
    client, _ = flooded
    trace = client.fetch(client.duplicates("one").traces[-1])
    assert not has_a_job or client.unpack_duplicates("one", math.inf)
    client.submit(trace)
    assert sum(bug.failures for bug in client.bugs(0.0).bugs) == 2 + 5
