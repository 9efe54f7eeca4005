from pathlib import Path

import pytest

from bench.storage.rig import flip_bit
from winnow.farm.operate.folder_storage import FolderStorage
from winnow.farm.storage.access.interface import DamagedError

FULL = 2  # SQLite syncs its journal at every commit


def test_every_append_is_synced(tmp_path: Path) -> None:
    database = FolderStorage(tmp_path).ledger.database
    assert database.execute("PRAGMA synchronous").fetchone() == (FULL,)
    database.close()


@pytest.mark.anyio
async def test_a_damaged_blob_is_not_given_out(tmp_path: Path) -> None:
    storage = FolderStorage(tmp_path)
    storage.ledger.database.close()
    name = await storage.blobs.put(b"a result")
    flip_bit(tmp_path / "blobs" / name, 0)
    with pytest.raises(DamagedError):
        await storage.blobs.get(name)
