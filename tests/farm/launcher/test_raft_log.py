import struct
from pathlib import Path

import pytest

from winnow.farm.launcher import raft_log
from winnow.farm.launcher.raft_log import Entry


def framed(entry: Entry) -> bytes:
    data = b"leaderid" + struct.pack("<QQQQH", entry.term, entry.committed, 0, entry.index - 1, 0)
    return struct.pack("<IQqH", 30 + len(data), entry.index, 0, 0) + data + b"checksum"


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    """A snapshot up to entry 10, and then three blocks of ten. Term 3 begins with entry 25."""
    for name in ("msgs", "snapshots"):
        (tmp_path / name).mkdir()
    (tmp_path / "snapshots" / "snap.1.10").touch()
    for block in (1, 2, 3):
        indexes = range(10 * block + 1, 10 * block + 11)
        entries = (Entry(index, 2 if index < 25 else 3, min(index - 1, 27)) for index in indexes)
        (tmp_path / "msgs" / f"{block + 7}.blk").write_bytes(b"".join(map(framed, entries)))
    return tmp_path


def test_an_entry_s_term_is_found_in_the_log_or_the_snapshot(folder: Path) -> None:
    terms = {index: raft_log.term_at(folder, index) for index in (9, 10, 11, 24, 25, 40)}
    assert terms == {9: 0, 10: 1, 11: 2, 24: 2, 25: 3, 40: 3}


@pytest.mark.parametrize("index", [11, 20, 21, 27])
def test_a_cut_keeps_every_entry_up_to_its_index(folder: Path, index: int) -> None:
    assert raft_log.last_entry(folder) == Entry(40, 3, 27)
    raft_log.cut_after(folder, index)
    assert raft_log.last_entry(folder) == Entry(index, 2 if index < 25 else 3, index - 1)
    assert raft_log.term_at(folder, 11) == 2


def test_a_cut_at_the_snapshot_leaves_the_snapshot(folder: Path) -> None:
    raft_log.cut_after(folder, 10)
    assert raft_log.last_entry(folder) is None
    assert raft_log.snapshot(folder).index == 10
