"""One store answers, but does not get its work done. The others must not wait for it."""

import asyncio
import shutil
from pathlib import Path

import pytest
from msgspec import structs

from tests.farm.storage.ledger.test_quorum import SIX, reports_of
from tests.farm.storage.ledger.voters import running_voters
from winnow.farm.config import StoreAddress
from winnow.farm.storage.access.calls import Caller, LedgerCall, Write
from winnow.farm.storage.access.interface import EMPTY, StoreError
from winnow.farm.storage.ledger.convener import founders_among

pytestmark = pytest.mark.anyio

RESUMPTION_S = 30
LARGE_BYTES = 5000


@pytest.mark.parametrize("direction", ["to it", "from it"])
async def test_a_leader_that_loses_large_packets_is_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, direction: str
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        unhealthy, *others = await farm.whole()
        exchange, its_caller = Caller._exchange, farm.voters[unhealthy]._caller

        async def lose_large(caller: Caller, store: StoreAddress, path: str, data: object) -> bytes:
            is_affected = store.name == unhealthy if direction == "to it" else caller is its_caller
            if is_affected and isinstance(data, bytes) and len(data) > LARGE_BYTES:
                await asyncio.Future()
            return await exchange(caller, store, path, data)

        monkeypatch.setattr(Caller, "_exchange", lose_large)
        call = LedgerCall(requests=(Write("entry.a", EMPTY, "large", (bytes(LARGE_BYTES),), 1),))
        async with asyncio.timeout(RESUMPTION_S):
            while True:
                calls = (farm.voters[name].call(call) for name in others)
                outcomes = await asyncio.gather(*calls, return_exceptions=True)
                if not all(isinstance(outcome, StoreError) for outcome in outcomes):
                    break
                await asyncio.sleep(0.1)
        assert await farm.entries(others[0]) == ["large"]


@pytest.mark.parametrize("slow", ["store1", "store6"])
@pytest.mark.parametrize("work", ["open", "take"])
async def test_after_a_power_cut_five_stores_do_not_wait_for_a_slow_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, slow: str, work: str
) -> None:
    async def take_for_ever(*_: object, **__: object) -> None:
        await asyncio.Future()

    async with running_voters(tmp_path, 6) as farm:
        await farm.write("store1", "before")
        await farm.kill(*farm.names)
        shutil.rmtree(farm.folder / slow)
        await farm.start(slow)
        voter = farm.voters[slow]
        async with voter._between_lives():
            await voter._disk.close()
            monkeypatch.setattr(voter.copy, work, take_for_ever)
        voter._fenced_until_s = 0.0
        await farm.start(*(name for name in farm.names if name != slow))
        assert await farm.entries("store2", RESUMPTION_S) == ["before"]


@pytest.mark.parametrize(("states", "founder_count"), [("rrrrrr", 5), ("rrrrr-", 0)])
def test_a_full_store_that_is_ahead_is_waited_for_only_if_the_others_prove_nothing(
    states: str, founder_count: int
) -> None:
    reports = reports_of(states)
    head = reports["store1"].head
    assert head is not None
    ahead = structs.replace(head, version=head.version + 1)
    reports["store1"] = structs.replace(reports["store1"], head=ahead, is_unfit=True)
    assert len(founders_among(SIX, reports)) == founder_count
