"""A coordinator under a burst says that it is busy, and its clients wait for their turn."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock

import httpx
import pytest

from tests.farm.frontend.api.served import served
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.client import Client
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.common import Context
from winnow.farm.intake.shapes import ApiError
from winnow.farm.records.catalog import Catalog
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access.interface import Health, UnavailableError
from winnow.minimize.search import Limits

READY = "/v1/ready?to_write=true"
HEADERS = {"Authorization": "Bearer s"}


def test_requests_that_arrive_together_share_their_calls_to_the_stores(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    under_way: list[None] = []
    counts = []

    async def prove() -> None:
        under_way.append(None)
        counts.append(len(under_way))
        await asyncio.sleep(0.2)
        under_way.pop()

    with served() as farm, httpx.Client(base_url=farm.url, headers=HEADERS) as http:
        monkeypatch.setattr(farm.storage, "require_writable", prove)
        with ThreadPoolExecutor(30) as pool:
            assert {*pool.map(lambda _: http.get(READY).status_code, range(30))} == {200}
    assert {*counts} == {1}


@pytest.mark.anyio
async def test_a_coordinator_that_was_too_slow_to_hear_the_stores_claims_no_outage(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    storage = MemoryStorage()
    monkeypatch.setattr(storage, "health", lambda: Health("0 of 6 stores are serving"))
    farm = Context(Coordinator("test", storage, 0.1, Limits()), (), 1, "", "", None)
    assert farm.refusal("").code == "refused"
    watching = asyncio.create_task(farm.overload.run())
    await asyncio.sleep(0)
    time.sleep(1.2)
    assert farm.refusal("").code == "busy"
    await asyncio.sleep(0.1)
    assert farm.refusal("").code == "busy"
    await stop(watching)


def test_a_coordinator_is_not_ready_for_writes_until_it_has_read_the_jobs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with served() as farm:
        monkeypatch.setattr(Catalog, "refresh", AsyncMock(side_effect=UnavailableError("not yet")))
        assert httpx.get(farm.url + READY, headers=HEADERS).status_code == 503


def test_a_client_outwaits_a_farm_that_is_busy_for_longer_than_its_patience(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    free_s = time.monotonic() + 2

    async def refresh(_: Catalog) -> None:
        if time.monotonic() < free_s:
            raise ApiError("busy", "try again")

    with served() as farm:
        monkeypatch.setattr(Catalog, "refresh", refresh)
        assert [*Client([farm.url], "s", patience_s=1).jobs()] == []
