"""A store that holds only blobs is taken out of a running farm."""

import asyncio
import shutil
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from bench.storage.rig import Rig, patiently, running_stores, until
from winnow.farm.operate import backup
from winnow.farm.operate.configure import LOOPBACK, new_farm
from winnow.farm.operate.store_removal import remove_store
from winnow.farm.storage.access.interface import EMPTY, UnavailableError
from winnow.farm.storage.blobs.remote import CallFailedError, remote_stores
from winnow.farm.storage.blobs.sealed import Key, first_line
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import CHUNK_BYTES, blob_id, manifest_of

pytestmark = pytest.mark.anyio

TRACES = [b"trace %d" % number for number in range(30)]


@pytest.fixture
async def seven(tmp_path: Path) -> AsyncIterator[Rig]:
    async with running_stores(tmp_path, voter_count=6) as rig:
        await rig.add_store()
        await rig.whole(*rig.stores)
        async with rig.client() as storage:
            for trace in TRACES:
                name = await patiently(lambda: storage.blobs.put(trace))  # noqa: B023
                await storage.ledger.append(f"bundle.{name}", [b""], EMPTY)
        assert copies_on(rig, "store7")
        yield rig


def copies_on(rig: Rig, store: str) -> list[Path]:
    return [*rig.farm.folder_of(store).glob("blobs/??/*.0")]


async def remove_store7(rig: Rig) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "winnow", "configure", "-o", str(rig.farm.config_folder)]
    command += ["--remove-store", "store7"]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def test_a_store_goes_only_once_each_of_its_blobs_has_three_other_copies(seven: Rig) -> None:
    held = {path.name for path in copies_on(seven, "store7")}
    async with seven.client() as storage:  # which keeps the old file
        ended = await remove_store7(seven)
        assert ended.returncode == 0, ended.stderr
        assert "store7" not in seven.stores
        copies = [path.name for store in seven.stores for path in copies_on(seven, store)]
        assert all(copies.count(name) >= 3 for name in held)
        await until(lambda: "has been removed" in seven.farm.log_of("store7").read_text())
        await seven.kill("store7")
        await seven.whole(*seven.stores)
        await patiently(lambda: storage.blobs.put(b"a later trace"))
        assert len(storage.blobs.members.stores) == 6
    await seven.add_store()
    assert seven.stores[-1] == "store8"
    await seven.whole(*seven.stores)


async def test_a_store_stays_if_the_others_have_no_room_for_its_blobs(
    seven: Rig, tmp_path: Path
) -> None:
    config = seven.farm.config()
    config.store.reserve_bytes = 3 * shutil.disk_usage(tmp_path).free // 2
    config.save(seven.farm.config_folder)
    await seven.kill(*seven.stores[:6])
    seven.start(*seven.stores[:6])
    await seven.wait_for(lambda report: report.takes_blobs, *seven.stores)
    ended = await remove_store7(seven)
    assert ended.returncode == 3 and "too few other stores have room" in ended.stderr
    assert "store7" in seven.stores
    assert all(len(report.members.stores) == 7 for report in (await seven.reports()).values())


async def test_a_dead_store_goes_unless_it_may_have_an_only_copy(
    seven: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(backup, "PATIENCE_S", 2.0)
    access, only = seven.farm.config().store.access, copies_on(seven, "store7")[0]
    await seven.kill("store7")
    for store in seven.stores[:6]:
        (seven.farm.folder_of(store) / "blobs" / only.parent.name / only.name).unlink(True)
    with pytest.raises(UnavailableError, match="may have an only copy"):
        await remove_store(access, "store7", print)
    async with seven.client() as storage:
        await patiently(lambda: storage.blobs.put(only.read_bytes().partition(b"\n")[2]))
    await remove_store(access, "store7", print)
    copies = [path.name for store in seven.stores[:6] for path in copies_on(seven, store)]
    assert all(copies.count(path.name) >= 3 for path in copies_on(seven, "store7"))
    await seven.whole(*seven.stores[:6])


async def test_an_upload_that_ends_after_a_store_was_told_to_leave_does_not_count(
    seven: Rig,
) -> None:
    data = bytes(CHUNK_BYTES)
    async with remote_stores(seven.farm.config().store.access) as stores:

        async def overtaken() -> AsyncIterator[bytes]:
            yield first_line(manifest_of(data)) + data[:-1]
            await asyncio.sleep(0.5)
            await stores[-1].announce_its_removal()
            yield data[-1:]

        with pytest.raises(CallFailedError, match="being removed"):
            await stores[-1].save(Key(blob_id(data)), overtaken())


def test_no_voter_can_be_removed() -> None:
    with pytest.raises(BadInputError, match="--replace-store store6"):
        new_farm([LOOPBACK] * 7).remove_store("store6")
