import asyncio
from pathlib import Path

import pytest
from msgspec import structs

from bench.storage.rig import until
from winnow.farm.operate.local import LocalFarm
from winnow.farm.store.roll_call import Report, RollCall

pytestmark = pytest.mark.anyio


async def test_stamps_spread_both_ways_but_not_from_a_stranger(tmp_path: Path) -> None:
    farm = LocalFarm(tmp_path)
    farm.create_if_new()
    access = farm.config().store.access
    store = access.stores[0]
    launcher = RollCall(access, [], {"store1": 5}, lambda: Report("store1", "waiting"))
    stranger = RollCall(structs.replace(access, roll_call_secret="guess"), [store], {"store1": 99})
    witness = RollCall(access, [store], {"store1": 3, "store2": 8})
    await launcher.open(store.host, store.roll_call_port)
    await stranger.open()
    await witness.open()
    tasks = [asyncio.create_task(each.run(0.01)) for each in (launcher, stranger, witness)]
    await until(lambda: "store1" in witness.reports())
    await asyncio.sleep(0.1)
    for task in tasks:
        task.cancel()
    assert launcher.stamps == witness.stamps == {"store1": 5, "store2": 8}
    assert stranger.reports() == {}
