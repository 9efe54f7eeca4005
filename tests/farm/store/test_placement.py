import shutil
from pathlib import Path

import pytest
from msgspec import structs

from bench.storage.clients import client
from bench.storage.rig import STORES, Rig, patiently, running_stores, until
from winnow.farm.operate.configure import save_farm
from winnow.farm.store.client import ReplicatedStorage
from winnow.farm.store.interface import UnavailableError

pytestmark = pytest.mark.anyio

SECOND_GROUP = [f"store{number}" for number in range(6, 11)]


async def restart_with_reserve(rig: Rig, name: str, times_free_space: float) -> None:
    config = rig.farm.config()
    reserve_bytes = int(shutil.disk_usage(rig.farm.folder).free * times_free_space)
    store = structs.replace(config.store, reserve_bytes=reserve_bytes)
    save_farm(structs.replace(config, store=store), rig.farm.config_folder)
    await rig.stop(name)
    rig.start(name)
    await rig.serving(name)
    save_farm(config, rig.farm.config_folder)


async def put_some(storage: ReplicatedStorage, prefix: bytes) -> dict[str, bytes]:
    contents = [b"%s %02d" % (prefix, number) for number in range(20)]
    return {await storage.blobs.put(data): data for data in contents}


async def test_a_full_farm_goes_on_once_it_has_another_group_while_the_ledger_has_room(
    tmp_path: Path,
) -> None:
    async with running_stores(tmp_path) as rig:
        await restart_with_reserve(rig, "store3", 1.4)
        rig.plan_group()
        async with rig.client() as coordinator, client(rig.farm.config().worker.access) as worker:
            await until(lambda: "store3 is nearly full" in (coordinator.health().refusal or ""))
            # Open jobs go on, though the group that the new file names has not started.
            early = await put_some(worker, b"early")

            rig.start(*SECOND_GROUP)
            await rig.serving(*STORES, *SECOND_GROUP)
            await patiently(coordinator.require_writable)
            await until(lambda: worker.hearsay.unfit_groups() == {0})
            await until(
                lambda: not any(link.known_down for link in worker.groups[1].shelves[0].links)
            )
            later = await put_some(coordinator, b"trace") | await put_some(worker, b"result")
            assert not any(rig.holds(name, data) for name in STORES for data in later.values())
            for blob_id, data in (early | later).items():
                assert await worker.blobs.get(blob_id) == data

            await restart_with_reserve(rig, "store3", 2.8)
            await until(lambda: "store3 is nearly full" in (coordinator.health().refusal or ""))
            with pytest.raises(UnavailableError, match="store3 is nearly full"):
                await coordinator.require_writable()
