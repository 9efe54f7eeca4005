import contextlib
from pathlib import Path

import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.records.revocations import RevocationLog
from winnow.farm.storage.access.interface import EMPTY, Ledger, UnknownOutcomeError
from winnow.farm.storage.machines.revocation_files import RevocationFiles

pytestmark = pytest.mark.anyio


async def _read(ledger: Ledger, folder: Path, farm_id: str = "farm") -> list[bytes]:
    log = RevocationLog(ledger, "log", lambda entry: entry.startswith(b"revoked"))
    log.remember_in([folder], farm_id)
    entries, _ = await log.read(EMPTY)
    with contextlib.suppress(UnknownOutcomeError):
        await log.files.saved()
    return entries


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


async def test_nodes_that_share_a_file_keep_each_others_entries_and_outlast_a_torn_line(
    tmp_path: Path,
) -> None:
    (tmp_path / "revoked-log-farm").write_bytes(b"0123abcd cut sho")
    nodes = [RevocationFiles("log", "farm", [tmp_path]) for _ in range(2)]
    for node, entry in zip(nodes, (b"a", b"b"), strict=True):
        node.keep([entry])
        await node.saved()
    assert RevocationFiles("log", "farm", [tmp_path / "lost", tmp_path]).known == {b"a", b"b"}


async def test_a_revocation_counts_as_saved_once_one_of_the_folders_has_taken_it(
    tmp_path: Path,
) -> None:
    files = RevocationFiles("log", "farm", [tmp_path / "one", tmp_path / "other"])
    files.keep([b"a"])
    with pytest.raises(UnknownOutcomeError, match="in force"):
        await files.saved()
    (tmp_path / "other").mkdir()
    await files.saved()
