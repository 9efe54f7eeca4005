import time
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import pytest

from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.monitor import StoreMonitor


@pytest.fixture
def monitor(tmp_path: Path) -> StoreMonitor:
    stores = [SimpleNamespace(name=f"store{number}") for number in range(5)]
    access = SimpleNamespace(
        farm_id="farm", stores=stores, voters=stores, quorum=3, has_bucket=False
    )
    monitor = StoreMonitor(cast(Caller, SimpleNamespace(access=access)), tmp_path)
    for store in stores[:2]:
        monitor._heard[store.name] = (time.monotonic(), Report(store.name, "serving"))
    return monitor


def test_stores_that_lack_a_quorum_are_not_listed_as_serving(monitor: StoreMonitor) -> None:
    health = monitor.health()
    assert "0 of 5 stores are serving" in (health.refusal or "")
    assert [each.state for each in health.stores] == [*["waiting"] * 2, *["unreachable"] * 3]


def test_stores_that_went_back_in_time_are_an_outage_and_silent_ones_are_not(
    monitor: StoreMonitor,
) -> None:
    assert not monitor.health().is_ledger_stopped
    with pytest.raises(UnavailableError):
        monitor.refuse_the_stores()
    assert monitor.health().is_ledger_stopped
