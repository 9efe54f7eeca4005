"""A store must come back however long its ledger takes to read or to write.

The ledger only grows: by about 9 MB in a night of 500 campaigns and 300 minimizations, and by about
170 MB in a `winnow night` on 600 workers. What matters here is its size over the disk's speed. So
these tests keep the ledger small and slow the disk down, with a library that is preloaded into the
stores. The disk never stalls: no call waits for more than 10 ms.
"""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import pytest

from bench.storage.rig import STORES, Rig, patiently, running_stores
from winnow.farm.storage.access.calls import Write
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.ledger.copy import Copy

pytestmark = pytest.mark.anyio

WINNOW = str(Path(sys.executable).with_name("winnow"))
# A job's record is about this large, so three fill a page. The ledger has some 16 MB.
RECORD_BYTES = 1100
ROWS = 12_000

# The files `slow-pread64` and `slow-pwrite64` in a store's folder say for how many microseconds
# each such call waits, for each page, if it is for a file in that store's `ledger/`.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void wait_for_the_disk(int descriptor, const char *call, size_t size) {
    char link[64], path[4200] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (size < 4096 || readlink(link, path, 4096) < 0) return;
    char *ledger = strstr(path, "/ledger/");
    if (!ledger) return;
    sprintf(ledger, "/slow-%s", call);
    FILE *file = fopen(path, "r");
    if (!file) return;
    unsigned microseconds = 0;
    if (fscanf(file, "%u", &microseconds) == 1) usleep(microseconds * (size / 4096));
    fclose(file);
}

ssize_t pread64(int descriptor, void *data, size_t size, off64_t at) {
    wait_for_the_disk(descriptor, "pread64", size);
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    return real(descriptor, data, size, at);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t at) {
    wait_for_the_disk(descriptor, "pwrite64", size);
    ssize_t (*real)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    return real(descriptor, data, size, at);
}
"""


@pytest.fixture
async def rig(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Rig]:
    library = tmp_path / "slow_disk.so"
    compiler = ["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", str(library), "-ldl"]
    subprocess.run(compiler, input=SLOW_DISK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    rig = Rig(tmp_path / "farm")
    name = f"farm-{rig.farm.config().store.access.farm_id}.sqlite"
    with contextlib.closing(Copy(tmp_path / name)) as copy:
        await copy.open()
        logs = (f"filler.{number:06}" for number in range(ROWS))
        copy.apply([[Write(log, EMPTY, log, (os.urandom(RECORD_BYTES),), 1) for log in logs]])
    for folder in map(rig.farm.folder_of, STORES):
        (folder / "ledger").mkdir(parents=True)
        shutil.copy(copy.path, folder / "ledger")
    async with running_stores(rig.farm.folder) as running:
        await running.whole(*STORES)
        yield running


async def append(rig: Rig, log: str) -> None:
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.append(log, [b"entry"], EMPTY, write_id=log))


def slow_down(rig: Rig, call: str, whole_ledger_s: float, names: Sequence[str] = STORES) -> None:
    microseconds = 1e6 * whole_ledger_s / (ROWS / 3)
    for folder in map(rig.farm.folder_of, names):
        folder.mkdir(exist_ok=True)
        (folder / f"slow-{call}").write_text(str(round(microseconds)))


async def winnow(rig: Rig, *words: str | Path) -> subprocess.CompletedProcess[str]:
    command = [WINNOW, *words, "--dir", rig.farm.folder]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def serves(rig: Rig, name: str, within_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        await rig.serving(name, timeout_s=within_s)
        return True
    return False


def times_logged(rig: Rig, name: str, words: str) -> int:
    return rig.farm.log_of(name).read_text().count(words)


async def test_a_store_is_not_killed_while_it_checks_a_ledger_that_takes_40_s_to_read(
    rig: Rig,
) -> None:
    await rig.kill("store5")
    slow_down(rig, "pread64", whole_ledger_s=40)
    rig.start("store5")
    await serves(rig, "store5", within_s=70)
    kills = times_logged(rig, "store5", "the launcher is stuck")
    assert not kills, (
        f"its watchdog killed it {kills} times in 70 s, while it read its ledger at a steady pace;"
        " each time it began again from the start"
    )


async def test_an_empty_store_refills_with_a_ledger_that_takes_35_s_to_write(rig: Rig) -> None:
    await rig.kill("store5")
    rig.wipe("store5")
    slow_down(rig, "pwrite64", whole_ledger_s=35)
    rig.start("store5")
    has_returned = await serves(rig, "store5", within_s=108)
    kills = times_logged(rig, "store5", "the launcher is stuck")
    assert has_returned and not kills, (
        f"its watchdog killed it {kills} times while it wrote the ledger at a steady pace, and it"
        f" {'serves' if has_returned else 'still does not serve'}"
    )


async def test_a_farm_goes_back_to_a_backup_if_its_ledger_takes_15_s_to_write(
    rig: Rig, tmp_path: Path
) -> None:
    assert (await winnow(rig, "backup", tmp_path / "saved")).returncode == 0
    await append(rig, "not-in-the-backup")
    slow_down(rig, "pwrite64", whole_ledger_s=15)
    restored = await winnow(rig, "restore", tmp_path / "saved", "--replace")
    assert restored.returncode == 0, (
        f"all five stores run, but `winnow restore --replace` exited with {restored.returncode}:"
        f" {restored.stderr}"
    )


async def test_a_store_that_missed_a_restore_returns_if_its_ledger_takes_15_s_to_write(
    rig: Rig, tmp_path: Path
) -> None:
    assert (await winnow(rig, "backup", tmp_path / "saved")).returncode == 0
    await append(rig, "not-in-the-backup")
    version = max(each.head.version for each in (await rig.reports()).values() if each.head)
    await rig.wait_for(lambda each: bool(each.head and each.head.version == version), "store5")
    await rig.kill("store5")
    assert (await winnow(rig, "restore", tmp_path / "saved", "--replace")).returncode == 0
    await rig.serving(*STORES[:4])
    slow_down(rig, "pwrite64", whole_ledger_s=15)
    rig.start("store5")
    has_returned = await serves(rig, "store5", within_s=85)
    assert has_returned, (
        f"it has set its ledger aside {times_logged(rig, 'store5', 'is kept as set-aside')} times,"
        " and each time the store that it fetches from has given up on it meanwhile"
    )


async def test_a_restore_leaves_the_farm_running_if_one_store_has_a_quicker_disk(
    rig: Rig, tmp_path: Path
) -> None:
    assert (await winnow(rig, "backup", tmp_path / "saved")).returncode == 0
    await append(rig, "not-in-the-backup")
    await rig.whole(*STORES)
    slow_down(rig, "pwrite64", whole_ledger_s=15, names=STORES[:4])
    restored = await winnow(rig, "restore", tmp_path / "saved", "--replace")
    has_returned = await serves(rig, "store2", within_s=85)
    assert has_returned, (
        f"`winnow restore --replace` exited with {restored.returncode}, and 85 s later the farm is"
        " still down, though all five stores run. store1 has set its ledger aside"
        f" {times_logged(rig, 'store1', 'is kept as set-aside')} times, and taken no other"
    )


async def test_stores_that_check_their_ledgers_for_a_new_epoch_are_not_called_damaged(
    rig: Rig,
) -> None:
    """An operator who was told so would give up writes, or restore a backup."""
    slow_down(rig, "pread64", whole_ledger_s=8, names=STORES[:3])
    await winnow(rig, "stores", "--go-on")
    await rig.serving(*STORES)
    assert not any(times_logged(rig, name, "empty or damaged") for name in STORES)
