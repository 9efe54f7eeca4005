import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from winnow.farm.config import Access, StoreAddress
from winnow.farm.storage.access.calls import (
    MOST_ASKINGS,
    OTHER_RELEASE,
    PROTOCOL,
    REPORT_S,
    Caller,
    LedgerCall,
    Reply,
    Report,
)
from winnow.farm.storage.access.interface import UnknownOutcomeError

pytestmark = pytest.mark.anyio


@contextlib.asynccontextmanager
async def caller_of(
    answer: Callable[[web.BaseRequest], Awaitable[web.Response]],
) -> AsyncIterator[Caller]:
    async with RawTestServer(answer) as server:
        assert server.port is not None
        store = StoreAddress(
            "store1", "127.0.0.1", server.port, server.port, server.port, server.port
        )
        access = Access(farm_id="farm", stores=(store,), role="coordinator", password="key")
        async with contextlib.aclosing(Caller(access)) as caller:
            yield caller


def stand_still(seconds: float) -> None:
    """Blocks the event loop, and with it the asker."""
    time.sleep(seconds)


@pytest.mark.parametrize("status", [200, 500])
async def test_another_program_on_a_stores_port_counts_as_a_store_that_fails(status: int) -> None:
    """Any other error would end each coordinator and store that asked it how it is."""

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(status=status, body=b"<html>\xff</html>")

    async with caller_of(answer) as caller:
        (store,) = caller.access.stores
        assert await caller.report(store) is None
        with pytest.raises(UnknownOutcomeError):
            await caller.ask(store, "call", LedgerCall(), Reply, 60)


async def test_a_store_that_cannot_read_the_revisions_of_zones_is_of_another_release() -> None:
    async def answer(_: web.BaseRequest) -> web.Response:
        report = Report("store1", "serving", protocol=4, identity="store1/0/")
        return web.Response(body=msgspec.msgpack.encode(report))

    async with caller_of(answer) as caller:
        assert (await caller.reports(caller.access.stores))["store1"].detail == OTHER_RELEASE


@pytest.mark.parametrize("pauses_s", [[REPORT_S], [REPORT_S / 4] * 5], ids=["paused", "starved"])
async def test_a_store_is_not_taken_for_silent_because_its_asker_was_held_up(
    pauses_s: list[float],
) -> None:
    report = Report("store1", "serving", protocol=PROTOCOL, identity="store1/0/")
    remaining_s = pauses_s.copy()

    async def answer(_: web.BaseRequest) -> web.Response:
        while remaining_s:
            stand_still(remaining_s.pop())
            await asyncio.sleep(0.01)
        return web.Response(body=msgspec.msgpack.encode(report))

    async with caller_of(answer) as caller:
        assert await caller.reports(caller.access.stores) == {"store1": report}


async def test_an_asker_that_is_always_held_up_does_not_wait_for_a_silent_store_for_ever() -> None:
    requests = []

    async def answer(request: web.BaseRequest) -> web.Response:
        requests.append(request)
        stand_still(REPORT_S)
        return await asyncio.Future[web.Response]()

    async with caller_of(answer) as caller:
        assert await caller.reports(caller.access.stores) == {}
    assert len(requests) <= MOST_ASKINGS
