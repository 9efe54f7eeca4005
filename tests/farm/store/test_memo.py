from pathlib import Path

from bench.storage.rig import flip_bit
from winnow.farm.store.memo import SLOT_BYTES, MemoFile


def saved(path: Path, *values: int) -> MemoFile[int]:
    memo = MemoFile(path, int)
    for value in values:
        memo.save(value)
    return memo


def test_the_last_record_comes_back(tmp_path: Path) -> None:
    assert MemoFile(tmp_path / "memo", int).load() is None
    saved(tmp_path / "memo", 7, 8, 9)
    assert MemoFile(tmp_path / "memo", int).load() == 9


def test_a_torn_write_leaves_the_record_before_it(tmp_path: Path) -> None:
    saved(tmp_path / "memo", 7, 8, 9)
    flip_bit(tmp_path / "memo", SLOT_BYTES + 11)
    assert MemoFile(tmp_path / "memo", int).load() == 8


def test_an_older_copy_put_in_its_place_is_noticed(tmp_path: Path) -> None:
    memo = saved(tmp_path / "memo", 7)
    older = (tmp_path / "memo").read_bytes()
    memo.save(8)
    assert not memo.was_replaced()
    (tmp_path / "memo").write_bytes(older)
    assert memo.was_replaced()
