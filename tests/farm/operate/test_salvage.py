import json
import random
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from bench.storage.rig import STORES, running_stores
from winnow.farm.operate.salvage import survey
from winnow.farm.store.interface import EMPTY, NoSuchBlobError
from winnow.trace import hashing
from winnow.trace.errors import BadInputError

WINNOW = Path(sys.executable).with_name("winnow")


def run_salvage(*arguments: object) -> dict[str, Any]:
    command = [str(part) for part in (WINNOW, "salvage", *arguments, "--json")]
    report: dict[str, Any] = json.loads(
        subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    )
    return report


@pytest.mark.anyio
async def test_two_damaged_disks_give_a_new_farm_and_an_honest_report(tmp_path: Path) -> None:
    chance = random.Random(1)
    shared, broken = chance.randbytes(2 * hashing.CHUNK_BYTES), chance.randbytes(5000)
    async with running_stores(tmp_path / "old") as old:
        async with old.client() as storage:
            for log in ("whole", "cut"):
                version = EMPTY
                for number in range(4):
                    version = await storage.ledger.append(
                        log, [f"{log} {number}".encode()], version
                    )
            shared_id, broken_id = await storage.blobs.put(shared), await storage.blobs.put(broken)
            deleted_id = await storage.blobs.put(b"past its retention")
            await storage.blobs.delete(deleted_id)
            for stream in storage.groups[0].streams:
                await stream.wait_for_all()
        await old.kill(*STORES)
        old.wipe(*STORES[2:])
        old.start(*STORES)
        await old.wait_for(lambda report: "Salvage" in report.detail, *STORES[2:])
        await old.kill(*STORES)
        for marker in (b"whole 1", shared[:32], b"cut 2", broken[:32]):
            old.corrupt("store1", marker)
        for marker in (b"whole 2", shared[-32:], b"cut 2", broken[:32]):
            old.corrupt("store2", marker)

        disks = [old.farm.folder_of(name) for name in STORES[:2]]
        report = run_salvage(*disks, "--dir", tmp_path / "new")
        assert (report["cut_logs"], report["lost_messages"]) == (["cut"], 1)
        assert (report["broken_blobs"], report["blobs"]) == ([broken_id], 1)

        async with running_stores(tmp_path / "new") as new, new.client() as storage:
            again = run_salvage(*disks, "--config", new.farm.config_folder / "coordinator.json")
            assert again == report
            whole = [b"whole %d" % number for number in range(4)]
            assert (await storage.ledger.read("whole")).entries == whole
            assert (await storage.ledger.read("cut")).entries == [b"cut 0", b"cut 1"]
            assert await storage.blobs.get(shared_id) == shared
            with pytest.raises(NoSuchBlobError):
                await storage.blobs.get(deleted_id)


def test_a_folder_that_is_no_store_s_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="holds no store's data"):
        survey([tmp_path], "new")
