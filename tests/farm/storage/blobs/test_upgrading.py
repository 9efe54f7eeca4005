"""A store knows for how long stores of an earlier release may read what it puts in a bucket."""

import asyncio
from functools import partial
from pathlib import Path

import pytest

from bench.storage.rig import patiently, running_stores, until
from winnow.farm.records.inventory import read_inventory
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access import ledger
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.blobs.upgrading import follow_the_upgrade

pytestmark = pytest.mark.anyio


async def test_there_are_earlier_readers_until_an_earlier_ledger_gets_its_inventory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    noted: list[bool] = []
    async with running_stores(tmp_path) as rig, rig.client() as storage:
        access = rig.farm.config().store.access
        following = asyncio.create_task(follow_the_upgrade(access, noted.append))
        try:
            await until(lambda: bool(noted))
            assert not any(noted), "a new farm has none"
            with monkeypatch.context() as patched:
                patched.setattr(ledger, "RECORD_FORMAT", 3)
                await patiently(partial(storage.ledger.append, "trace.a", [b"{}"], EMPTY, "id"))
            await until(lambda: noted[-1])
            await patiently(partial(read_inventory, storage))
            await until(lambda: not noted[-1])
        finally:
            await stop(following)
