from pathlib import Path

import pytest

from bench.storage.rig import Rig, patiently, running_stores
from winnow.farm.store.interface import UnavailableError


@pytest.mark.anyio
async def test_a_second_group_shares_new_blobs_and_its_loss_is_not_taken_for_absence(
    tmp_path: Path,
) -> None:
    second_group = [f"store{number}" for number in range(6, 11)]

    async def put_some(rig: Rig, prefix: bytes) -> dict[str, bytes]:
        async with rig.client() as storage:
            contents = [b"%s %02d" % (prefix, number) for number in range(30)]
            return {await storage.blobs.put(data): data for data in contents}

    async with running_stores(tmp_path) as rig:
        saved = await put_some(rig, b"early")
        await rig.add_group()
        saved |= await put_some(rig, b"later")
        await rig.serving(*second_group)
        async with rig.client() as storage:
            for group in storage.groups:
                for shelf in group.shelves:
                    await shelf.wait_for_all()
            assert {blob_id: await storage.blobs.get(blob_id) for blob_id in saved} == saved
            away = [blob_id for blob_id, data in saved.items() if rig.holds("store6", data)]
            assert 5 < len(away) < 25

            await rig.kill(*second_group)
            with pytest.raises(UnavailableError):
                await storage.blobs.get(away[0])
        saved = await put_some(rig, b"meanwhile")
        async with rig.client() as storage:
            blob_id = next(iter(saved))
            assert await patiently(lambda: storage.blobs.get(blob_id)) == saved[blob_id]
