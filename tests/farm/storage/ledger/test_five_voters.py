"""The cases of test_epochs.py and test_store.py that need six voters there, fitted to five.

Five go on with one lost. With two lost they wait, and lose nothing.
"""

import asyncio
import os
import signal
from functools import partial

import pytest

from bench.storage.rig import STORES, Rig, patiently, until
from tests.farm.storage.ledger.saving import (
    ENTRIES,
    assert_saved,
    assert_saved_without,
    entries_of,
    save_things,
)
from tests.farm.storage.ledger.test_epochs import assert_all_wait_for
from winnow.farm.operate.backup import restore
from winnow.farm.storage.access.interface import EMPTY, UnavailableError, UnknownOutcomeError
from winnow.farm.storage.ledger.epochs import decree

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("restored", [".", "ledger"])
async def test_four_of_five_with_two_old_disks_wait_for_the_fifth(rig: Rig, restored: str) -> None:
    await rig.kill("store5")
    rig.back_up("store1", "store2")
    blob_id = await save_things(rig)
    await rig.kill(*STORES)
    rig.restore("store1", "store2", only=restored)
    four = ("store1", "store2", "store4", "store5")
    rig.start(*four)
    await assert_all_wait_for(rig, "store3", *four)

    rig.start("store3")
    assert len({report.head for report in (await rig.whole(*STORES)).values()}) == 1
    await assert_saved_without(rig, blob_id, "store3", "store4")


async def test_five_acknowledge_nothing_with_one_lost_and_a_launcher_frozen(rig: Rig) -> None:
    blob_id = await save_things(rig)
    await rig.kill("store5")
    await entries_of(rig)
    async with rig.client() as storage:
        rig.signal_launchers(signal.SIGSTOP, "store2")
        rig.back_up("store1", "store2")
        with pytest.raises((UnknownOutcomeError, UnavailableError)):
            await storage.ledger.append("frozen", [b"on three disks only"], EMPTY)
    await rig.kill(*STORES)
    rig.restore("store1", "store2")
    await rig.up()
    await assert_saved(rig, blob_id)


async def test_two_old_disks_and_a_store_that_was_down_make_no_quorum_of_five(rig: Rig) -> None:
    await rig.kill("store5")
    rig.back_up("store1", "store4")
    blob_id = await save_things(rig)
    await rig.kill("store1", "store4")
    rig.signal(signal.SIGSTOP, "store2", "store3")
    rig.restore("store1", "store4")
    rig.start("store1", "store4", "store5")
    await assert_all_wait_for(rig, "store2, store3", "store1", "store4", "store5")
    rig.signal(signal.SIGCONT, "store2", "store3")
    await assert_saved(rig, blob_id)


async def test_after_a_power_cut_the_word_starts_four_of_five_but_not_three(rig: Rig) -> None:
    access = rig.farm.config().store.access
    blob_id = await save_things(rig)
    await rig.kill(*STORES)
    rig.start(*STORES[2:])
    await assert_all_wait_for(rig, "store1, store2", *STORES[2:])
    with pytest.raises(UnavailableError, match="an epoch needs 4"):
        await decree(access)
    rig.start("store2")
    await assert_all_wait_for(rig, "store1", *STORES[1:])
    await decree(access)
    await assert_saved(rig, blob_id)

    rig.start("store1")
    await rig.whole(*STORES)
    await assert_saved_without(rig, blob_id, "store2", "store3")


async def test_no_older_disk_of_five_overrides_the_word_and_its_writes_are_kept(rig: Rig) -> None:
    access = rig.farm.config().store.access
    await rig.kill("store5")
    rig.back_up(*STORES[:3])
    await save_things(rig, "given-up")
    await rig.kill(*STORES[:3])
    rig.signal(signal.SIGSTOP, "store4")
    rig.restore(*STORES[:3])
    rig.start(*STORES[:3], "store5")
    await rig.wait_for(lambda report: "waiting for" in report.detail, *STORES[:3], "store5")
    await decree(access)
    async with rig.client("newcomer") as storage:
        await patiently(lambda: storage.ledger.append("job", [b"since"], EMPTY, write_id="once"))

    rig.signal(signal.SIGCONT, "store4")
    await rig.wait_for(lambda each: each.head is not None and each.head.version == 1, "store4")
    await rig.kill(*STORES)
    await rig.up()
    assert (await entries_of(rig), await entries_of(rig, "given-up")) == ([b"since"], [])
    (preserved,) = rig.farm.folder_of("store4").glob("ledger/set-aside-*")
    await restore(access, preserved, may_replace=True)
    assert await entries_of(rig, "given-up") == ENTRIES


async def test_a_wiped_store_of_five_waits_for_a_quorum_and_outlives_its_sources(rig: Rig) -> None:
    await rig.kill("store5")
    blob_id = await save_things(rig)
    await rig.kill("store1", "store4")
    rig.wipe("store1")
    rig.start("store1")
    await rig.wait_for(lambda report: "waiting for store4, store5" in report.detail, "store1")
    assert not rig.server_pids("store1")

    rig.start("store4", "store5")
    head = (await rig.whole(*STORES))["store1"].head
    follower = max(set(STORES) - {await rig.leader()})
    await rig.kill(follower)
    rig.start(follower)
    assert (await rig.whole(*STORES))[follower].head == head, "It needed a new epoch."
    await assert_saved_without(rig, blob_id, "store2", "store3")


async def test_damage_under_two_of_five_is_never_read_and_is_mended(rig: Rig) -> None:
    blob_id = await save_things(rig)
    await rig.whole(*STORES)
    names = sorted(STORES, key=(await rig.leader()).__ne__)
    for name in names[:2]:
        await until(partial(rig.holds, name, ENTRIES[-1]))
        rig.corrupt(name, ENTRIES[-1])
    while not all(rig.holds(name, ENTRIES[-1]) for name in names[:2]):
        assert await entries_of(rig) == ENTRIES
    await rig.whole(*STORES)
    await assert_saved_without(rig, blob_id, names[2], names[3])


async def test_a_damaged_copy_is_never_the_most_advanced_of_five(rig: Rig) -> None:
    await rig.kill("store5")
    blob_id = await save_things(rig)
    await rig.kill(*STORES)
    for name in ("store1", "store2"):
        rig.corrupt(name, ENTRIES[3])
    await rig.up()
    await assert_saved(rig, blob_id)


async def test_a_store_of_five_whose_servers_were_killed_is_needed_and_works(rig: Rig) -> None:
    blob_id = await save_things(rig)
    killed = rig.children("store2")
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    await until(lambda: len(set(rig.children("store2")) - set(killed)) == 2)
    await rig.whole(*STORES)
    await assert_saved_without(rig, blob_id, "store1", "store3")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="four must confirm each write")
async def test_five_voters_resume_within_30_s_with_two_lost(rig: Rig) -> None:
    await rig.kill("store4", "store5")
    async with asyncio.timeout(30):
        await save_things(rig)
