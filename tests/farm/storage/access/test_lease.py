import asyncio
import random

import pytest

from tests.farm.storage.access.memory import Faults, MemoryStorage
from winnow.farm.storage.access import lease as lease_module
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.access.lease import DeposedError, Lease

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


async def test_a_write_that_landed_unseen_is_not_taken_for_the_next_one() -> None:
    storage = MemoryStorage(faults=Faults(random.Random(1), max_delay_s=0.05))
    lease = Lease(storage.ledger, "job", EMPTY)
    first = asyncio.create_task(lease.append([b"first"]))
    while not storage.contents.appends:
        await asyncio.sleep(0)
    first.cancel()
    with pytest.raises(DeposedError):
        await lease.append([b"second"])
