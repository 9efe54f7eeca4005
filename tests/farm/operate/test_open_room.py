"""Open bugs of stores that are short of room. Each test is expected to fail."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.storage.blob_rig import STORES, blob_servers
from bench.storage.rig import Rig
from tests.farm.operate.test_backup_faults import a_trace, submit
from tests.farm.operate.test_reclaim import (
    _put,
    _reclaim,
    _take_the_inventory,
    rig,  # noqa: F401 (a fixture)
)
from tests.open_bugs import open_bug
from winnow.farm.operate.backup import back_up, restore
from winnow.farm.storage.access.interface import UnavailableError

pytestmark = pytest.mark.anyio


@open_bug("every blob from before a restore is spared, since it may have been acknowledged")
async def test_junk_from_before_a_restore_is_reclaimed(rig: Rig, tmp_path: Path) -> None:  # noqa: F811
    access = rig.farm.config().store.access
    await submit(rig, a_trace(0), "first")
    await back_up(access, tmp_path / "early")
    await _put(rig, b"junk")
    await restore(access, tmp_path / "early", may_replace=True)
    await _take_the_inventory(rig)
    assert (await _reclaim(rig, tmp_path / "saved")).moved == 1


@open_bug("a store refuses every blob once less than half of `reserve_bytes` is free")
async def test_an_open_search_can_save_a_replays_log_while_a_third_of_the_reserve_is_free(
    tmp_path: Path,
) -> None:
    """A worker gives up each replay whose log is refused, so its search stands still."""
    saved = None
    async with blob_servers(tmp_path) as stores:
        stores.kill(*STORES)
        config = replace(stores.farm.store, reserve_bytes=3 * shutil.disk_usage(tmp_path).free)
        stores.farm = replace(stores.farm, store=config)
        await stores.start(*STORES)
        async with stores.client(worker=True) as blobs:
            with suppress(UnavailableError):
                saved = await blobs.put(b"a replay's log")
    assert saved
