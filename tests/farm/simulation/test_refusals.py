"""New work is refused within 5 s while it cannot be saved.

The API and its client of the ledger are the real ones. Only the stores are played, in simulated
time, where no load on the machine that runs the tests can make the deadline pass.
"""

import asyncio
import time
from pathlib import Path
from typing import Any, cast

import httpx
import msgspec
import pytest

from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.farm.frontend.api.served import MAX_TRACE_BYTES, TOKENS
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.config import Access, StoreAddress
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.app import make_app
from winnow.farm.intake.shapes import CampaignRequest
from winnow.farm.storage.access.calls import Answer, Caller, Head, LedgerCall, Reply, Report
from winnow.farm.storage.access.client import ReplicatedStorage
from winnow.farm.storage.access.interface import UnavailableError, UnknownOutcomeError
from winnow.farm.storage.access.members import Members
from winnow.minimize.search import Limits

NOTICE_S = REFUSAL_S = 5
BODIES = {
    "/v1/traces": standin_trace(Planted(Bug(5, ()), 1.0), "look", "run"),
    "/v1/campaigns": msgspec.json.encode(CampaignRequest(TARGET, TOPOLOGY, seed=1, events=100)),
}


class PlayedStores:
    """Stands in for a `Caller`. Once `fault` is set, the first three stores have it."""

    for_each_store = Caller.for_each_store

    def __init__(self) -> None:
        stores = tuple(StoreAddress(f"store{at}", "nowhere", 1, 2, 3, 4) for at in range(5))
        self.access = Access("farm", stores, "coordinator", "password")
        self.members = Members.of(self.access)
        self.fault = ""

    async def report(self, store: StoreAddress) -> Report | None:
        fault = self.fault if store in self.access.stores[:3] else ""
        await asyncio.sleep(2 if fault == "frozen" else 0.01)
        if fault in ("dead", "frozen"):
            return None
        free_bytes = 0 if fault == "full" else 2**40
        return Report(
            store.name,
            "serving",
            free_bytes=free_bytes,
            reserve_bytes=2**30,
            in_touch=True,  # the two that are left may not have noticed yet
            takes_blobs=True,
            unix_s=time.time(),
        )

    async def ask(
        self, store: StoreAddress, path: str, call: LedgerCall, shape: object, patience_s: float
    ) -> Reply:
        if self.fault == "dead" and store in self.access.stores[:3]:
            raise UnavailableError("the connection was refused")
        if self.fault in ("dead", "frozen"):
            await asyncio.sleep(patience_s)
            raise UnknownOutcomeError("it did not answer")
        return Reply(Head(), tuple(Answer() for _ in call.requests))


@pytest.mark.parametrize("fault", ["dead", "frozen", "full"])
def test_new_work_is_refused_within_5_s_from_5_s_into_an_outage(
    fault: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, stores = World(seed=1), PlayedStores()
    monkeypatch.setattr(time, "monotonic", lambda: world.now_s)
    monkeypatch.setattr(time, "time", lambda: world.now_s)

    async def answer(http: httpx.AsyncClient, path: str, after_s: float) -> tuple[int, str, bool]:
        await asyncio.sleep(after_s)
        sent_s = world.now_s
        response = await http.post(path, content=BODIES[path])
        return response.status_code, response.json()["code"], world.now_s - sent_s <= REFUSAL_S

    async def story() -> None:
        storage = ReplicatedStorage(cast(Any, stores), cast(Any, MemoryStorage().blobs), tmp_path)
        app = make_app(
            Coordinator("test", storage, 0.1, Limits()), TOKENS, MAX_TRACE_BYTES, "secret"
        )
        duties = (
            storage.ledger.run(),
            storage.monitor.run(),
            app.state.context.tokens.keep_fresh(),
        )
        running = [asyncio.create_task(each) for each in duties]
        await asyncio.sleep(10)
        assert storage.health().refusal is None
        stores.fault = fault
        transport, headers = httpx.ASGITransport(app), {"Authorization": "Bearer s"}
        async with httpx.AsyncClient(
            transport=transport, base_url="http://farm", headers=headers
        ) as http:
            moments_s = [NOTICE_S + 0.7 * step for step in range(30)]
            asked = (answer(http, path, at_s) for path in BODIES for at_s in moments_s)
            assert set(await asyncio.gather(*asked)) == {(503, "refused", True)}
        assert not any(task.done() for task in running)

    world.run(story())
