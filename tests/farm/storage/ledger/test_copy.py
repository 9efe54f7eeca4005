"""One store's copy of the ledger, on its own."""

import asyncio
import random
import shutil
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import pytest

from bench.storage.rig import flip_bit
from winnow.farm.storage.access.calls import Epoch, Head, MismatchError, Read, Write
from winnow.farm.storage.access.interface import COMPACTION_LAG, EMPTY
from winnow.farm.storage.ledger.copy import PAGE_BYTES, Copy, send, verify

pytestmark = pytest.mark.anyio


async def opened(path: Path) -> Copy:
    copy = Copy(path / "ledger" / "farm.sqlite")
    await copy.open()
    return copy


def append(copy: Copy, log: str, after: int, entry: bytes, keep_up_to: int | None = None) -> int:
    (reply,) = copy.apply([[Write(log, after, "id", (entry,), 1, keep_up_to)]])
    assert reply.answers[0].version is not None
    return reply.answers[0].version


def fill(copy: Copy, count: int, size_bytes: int = 1) -> None:
    logs = (f"filler.{random.getrandbits(64)}" for _ in range(count))
    copy.apply([[Write(log, EMPTY, "id", (bytes(size_bytes),), 1) for log in logs]])


def versions(copy: Copy, logs: str) -> list[int]:
    (reply,) = copy.apply([[Read(logs, EMPTY, None)]])
    return [version for version, _ in reply.answers[0].found]


async def test_a_star_stands_for_one_word(tmp_path: Path) -> None:
    copy = await opened(tmp_path)
    for log in ("job", "job.a", "job.a.b", "jobs.a", "search.a"):
        append(copy, log, EMPTY, b"")
    found = {logs: versions(copy, logs) for logs in ("job.*", "*", "*.a", "job.*.b", "*.*")}
    assert found == {"job.*": [2], "*": [1], "*.a": [2, 4, 5], "job.*.b": [3], "*.*": [2, 4, 5]}


async def test_a_read_writes_nothing(tmp_path: Path) -> None:
    copy = await opened(tmp_path)
    append(copy, "job.a", EMPTY, b"entry")
    files = [copy.path, Path(f"{copy.path}-wal")]
    before = [path.read_bytes() for path in files]
    for _ in range(100):
        assert versions(copy, "job.*") == [1]
    assert [path.read_bytes() for path in files] == before


async def test_superseded_appends_go_later_and_at_the_same_version_everywhere(
    tmp_path: Path,
) -> None:
    copy, laggard = await opened(tmp_path / "a"), await opened(tmp_path / "b")
    for after, keep_up_to in enumerate([None, None, None, 1]):
        append(copy, "job", after, b"entry", keep_up_to)
    await laggard.take(copy.snapshot(EMPTY), Epoch())
    fill(copy, COMPACTION_LAG - 1)
    assert versions(copy, "job") == [1, 2, 3, 4]
    fill(copy, 1)
    assert versions(copy, "job") == [1, 4]

    await laggard.take(copy.snapshot(4), Epoch())
    await laggard.open()
    assert (laggard.head, versions(laggard, "job")) == (copy.head, [1, 4])


async def test_a_late_repeat_is_told_that_it_landed_unless_it_was_superseded(
    tmp_path: Path,
) -> None:
    """Either way it adds nothing. No write that a client has asked for is ever superseded."""
    copy = await opened(tmp_path)
    writes = [
        Write("job", after, f"id{after}", (b"entry",), 1, keep_up_to)
        for after, keep_up_to in enumerate([None, 1, 1, None])
    ]
    copy.apply([writes])
    fill(copy, COMPACTION_LAG)
    (reply,) = copy.apply([writes])
    assert [answer.version for answer in reply.answers] == [1, None, 3, 4]
    assert versions(copy, "job") == [1, 3, 4]


async def test_case_2_copies_of_one_length_are_told_apart_by_content(tmp_path: Path) -> None:
    copy, other = await opened(tmp_path / "a"), await opened(tmp_path / "b")
    append(copy, "job", EMPTY, b"what three others have")
    append(other, "job", EMPTY, b"something else")
    assert other.head != copy.head
    append(copy, "job", 1, b"next")
    await send(copy.snapshot, other.head, partial(other.take, epoch=Epoch()))
    await other.open()
    assert other.head == copy.head


@pytest.mark.parametrize("later_writes", [0, 1, 5])
async def test_a_copy_with_writes_that_its_source_lacks_is_set_aside_first(
    tmp_path: Path, later_writes: int
) -> None:
    source, holder = await opened(tmp_path / "source"), await opened(tmp_path / "holder")
    fill(source, 3)
    await send(source.snapshot, holder.head, partial(holder.take, epoch=Epoch()))
    assert not holder.set_aside_names()
    append(holder, "job", EMPTY, b"acknowledged")
    held = holder.head
    fill(source, later_writes)
    await holder.open()
    await send(source.snapshot, holder.head, partial(holder.take, epoch=Epoch()))
    assert holder.head == source.head
    (name,) = holder.set_aside_names()
    assert verify(holder.path.with_name(name)) == held


async def test_a_source_that_has_gone_back_since_its_fresh_write_is_refused(tmp_path: Path) -> None:
    source, returning = await opened(tmp_path / "source"), await opened(tmp_path / "returning")
    fill(source, 3)
    with pytest.raises(MismatchError, match="gone back in time"):
        await returning.take(source.snapshot(EMPTY), Epoch(), at_least=4)


async def test_case_5_a_catch_up_that_is_cut_off_anywhere_leaves_no_hole(tmp_path: Path) -> None:
    source, laggard = await opened(tmp_path / "source"), await opened(tmp_path / "laggard")
    fill(source, 5)
    await laggard.take(source.snapshot(EMPTY), Epoch())
    old_head = laggard.head
    fill(source, 40, PAGE_BYTES // 4)
    disks: list[Path] = []

    def cut_the_power() -> None:
        disks.append(tmp_path / f"cut{len(disks)}")
        shutil.copytree(tmp_path / "laggard", disks[-1], ignore=shutil.ignore_patterns("*-shm"))

    async def watched() -> AsyncIterator[bytes]:
        async for frame in source.snapshot(5):
            yield frame
            await asyncio.to_thread(cut_the_power)

    await laggard.take(watched(), Epoch())
    assert {(await opened(disk)).head for disk in disks} == {old_head}

    # The end of the catch-up reached the disk, and a block before it did not.
    cut_the_power()
    with (disks[-1] / "ledger" / "farm.sqlite").open("r+b") as file:
        file.truncate(8 * 4096)
    with (disks[-1] / "ledger" / "farm.sqlite-wal").open("r+b") as log:
        log.seek(3 * PAGE_BYTES)
        log.write(bytes(4096))
    assert (await opened(disks[-1])).head in (old_head, None)


async def test_no_flipped_bit_changes_what_a_copy_says_unnoticed(tmp_path: Path) -> None:
    copy = await opened(tmp_path / "sound")
    for after in range(60):
        append(copy, "job.a", after, b"entry" * 40)
    head, everything = copy.head, [[Read("job.a", 0, None), Read("job.*", 0, None)]]
    expected = copy.apply(everything)
    copy.close()
    chance, noticed = random.Random(1), 0
    data = copy.path.read_bytes()
    for offset in chance.sample([at for at, byte in enumerate(data) if byte], 150):
        shutil.rmtree(tmp_path / "hurt", ignore_errors=True)
        shutil.copytree(tmp_path / "sound", tmp_path / "hurt")
        flip_bit(tmp_path / "hurt" / "ledger" / "farm.sqlite", offset, chance.randrange(8))
        hurt = await opened(tmp_path / "hurt")
        noticed += hurt.head is None
        assert hurt.head is None or (hurt.head, hurt.apply(everything)) == (head, expected)
        hurt.close()
    assert head != Head()
    assert noticed > 100


async def test_a_header_that_forbids_writes_counts_as_damage(tmp_path: Path) -> None:
    copy = await opened(tmp_path)
    append(copy, "job", EMPTY, b"entry")
    copy.close()
    flip_bit(copy.path, 18, bit=4)
    await copy.open()
    assert copy.head is None
    assert copy.path.with_suffix(".damaged").exists()
