from pathlib import Path

import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.records.revocations import RevocationLog
from winnow.farm.storage.access.interface import EMPTY, Ledger

pytestmark = pytest.mark.anyio


async def _read(ledger: Ledger, folder: Path, farm_id: str = "farm") -> list[bytes]:
    log = RevocationLog(ledger, "log", lambda entry: entry.startswith(b"revoked"))
    log.remember_in(folder, farm_id)
    return (await log.read(EMPTY))[0]


async def test_a_ledger_gets_back_just_the_sound_revocations_of_its_own_farm(
    tmp_path: Path,
) -> None:
    lost, new = MemoryStorage().ledger, MemoryStorage().ledger
    await lost.append("log", [b"made a", b"revoked a", b"revoked b"], EMPTY)
    await _read(lost, tmp_path)
    (file,) = tmp_path.iterdir()
    file.write_bytes(file.read_bytes().replace(b"revoked b", b"revoked c"))
    assert await _read(new, tmp_path, "another") == []
    for _ in range(2):
        assert await _read(new, tmp_path) == [b"revoked a"]
        assert (await new.read("log")).entries == [b"revoked a"]


async def test_a_coordinator_whose_folder_cannot_be_written_still_reads_revocations(
    tmp_path: Path,
) -> None:
    ledger = MemoryStorage().ledger
    await ledger.append("log", [b"revoked a"], EMPTY)
    assert await _read(ledger, tmp_path / "absent") == [b"revoked a"]
