import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from winnow.farm.config import Access, StoreAddress
from winnow.farm.store.calls import Caller, LedgerCall, Reply
from winnow.farm.store.interface import UnknownOutcomeError

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("status", [200, 500])
async def test_another_program_on_a_stores_port_counts_as_a_store_that_fails(status: int) -> None:
    """Any other error would end each coordinator and store that asked it how it is."""

    async def answer(_: web.BaseRequest) -> web.Response:
        return web.Response(status=status, body=b"<html>\xff</html>")

    async with RawTestServer(answer) as server:
        assert server.port is not None
        store = StoreAddress("store1", "127.0.0.1", *[server.port] * 4)
        access = Access(farm_id="farm", stores=(store,), role="coordinator", password="key")
        async with contextlib.aclosing(Caller(access)) as caller:
            assert await caller.report(store) is None
            with pytest.raises(UnknownOutcomeError):
                await caller.ask(store, "call", LedgerCall(), Reply, 60)
