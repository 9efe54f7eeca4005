import time
from pathlib import Path
from types import SimpleNamespace
from typing import cast

from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.monitor import StoreMonitor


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
