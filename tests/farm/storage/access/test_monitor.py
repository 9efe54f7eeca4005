import asyncio
import contextlib
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest

from winnow.farm.config import StoreAddress
from winnow.farm.operate.configure import LOOPBACK, new_farm
from winnow.farm.runtime.tasks import keep_running, stop
from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.ledger import ReplicatedLedger
from winnow.farm.storage.access.monitor import FRESH_S, StoreMonitor, lack_of_room
from winnow.farm.storage.blobs.folder import BLOBS_SHARE_OF_RESERVE


def test_stores_that_lack_a_quorum_are_not_listed_as_serving(tmp_path: Path) -> None:
    stores = [SimpleNamespace(name=f"store{number}") for number in range(5)]
    access = SimpleNamespace(
        farm_id="farm", stores=stores, voters=stores, quorum=3, has_bucket=False
    )
    monitor = StoreMonitor(cast(Caller, SimpleNamespace(access=access)), tmp_path)
    for store in stores[:2]:
        monitor._heard[store.name] = (time.monotonic(), Report(store.name, "serving"))
    health = monitor.health()
    assert "0 of 5 stores are serving" in (health.refusal or "")
    assert [each.state for each in health.stores] == [*["waiting"] * 2, *["unreachable"] * 3]


def test_voters_that_blobs_have_filled_go_on_once_three_added_stores_have_room() -> None:
    access = new_farm([LOOPBACK] * 9).store.access

    def lack_with(voters_bytes: int, added_count: int) -> str | None:
        free = [voters_bytes] * 6 + [10**6] * added_count
        reports = {
            store.name: Report(store.name, "serving", free_bytes=free_bytes, reserve_bytes=1000)
            for store, free_bytes in zip(access.stores, free, strict=False)
        }
        return lack_of_room(access, reports)

    filled_bytes = int(1000 * (1 - BLOBS_SHARE_OF_RESERVE)) - 10
    assert lack_with(filled_bytes, 2)
    assert lack_with(filled_bytes, 3) is None
    assert lack_with(100, 3)  # the ledger itself has no room


@pytest.mark.anyio
@pytest.mark.parametrize("paused_s", [0, FRESH_S], ids=["a new client", "one that was paused"])
async def test_a_client_calls_no_store_absent_that_has_yet_to_answer(
    tmp_path: Path, paused_s: float
) -> None:
    access = new_farm().coordinator.access

    class Slow(Caller):
        async def ask(self, *_: Any, **__: Any) -> Any:
            raise UnavailableError("it is waiting")

        async def report(self, store: StoreAddress) -> Report | None:
            await asyncio.sleep(0.3 * (store.name == "store1"))
            is_down = store.name in ("store2", "store3")
            return None if is_down else Report(store.name, "waiting", unix_s=time.time())

    async with contextlib.aclosing(Slow(access)) as caller:
        monitor = StoreMonitor(caller, tmp_path)
        ledger = ReplicatedLedger(caller, monitor)
        running = asyncio.create_task(keep_running(monitor.run(), ledger.run()))
        while paused_s and not monitor.has_asked_all:
            await asyncio.sleep(0.01)
        time.sleep(paused_s)
        with pytest.raises(UnavailableError, match=r"waiting for store2, store3$"):
            await ledger.read("job")
        await stop(running)
