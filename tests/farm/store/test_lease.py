import asyncio
import random

import pytest

from tests.farm.store.memory import Faults, MemoryStorage
from winnow.farm.store import lease as lease_module
from winnow.farm.store.interface import EMPTY, MAX_APPEND_BYTES
from winnow.farm.store.lease import Lease

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("seed", range(5))
async def test_entries_land_once_and_in_order_however_many_writes_time_out(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(lease_module, "RETRY_S", 0)
    storage = MemoryStorage(faults=Faults(random.Random(seed), unknown_share=0.6))
    lease = await Lease.take(storage.ledger, "job", EMPTY, b"claim")
    calls = []
    for number in range(100):
        calls.append(asyncio.create_task(lease.append([b"%d" % number])))
        await asyncio.sleep(0)
    await asyncio.gather(*calls)
    entries = (await storage.ledger.read("job")).entries
    assert entries == [b"claim", *(b"%d" % number for number in range(100))]


async def test_waiting_calls_share_a_write_as_far_as_they_fit() -> None:
    storage = MemoryStorage()
    lease = Lease(storage.ledger, "job", EMPTY)
    await asyncio.gather(*(lease.append([bytes(MAX_APPEND_BYTES // 3)]) for _ in range(5)))
    assert [len(append.entries) for append in storage.contents.appends] == [3, 2]
