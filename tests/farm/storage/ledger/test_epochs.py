"""Cold starts on the wrong disks, and the operator's word. The cases are those of the journal."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import AsyncGenerator, AsyncIterator
from typing import Any

import pytest
from msgspec import structs

from bench.storage.rig import STORES, Rig, patiently
from tests.farm.storage.ledger.saving import ENTRIES, assert_saved, entries_of, save_things
from winnow.farm.config import StoreAddress
from winnow.farm.operate.backup import restore
from winnow.farm.storage.access.calls import REPORT_S, Caller, Epoch, Head, Report, framed
from winnow.farm.storage.access.interface import (
    EMPTY,
    StoreError,
    UnavailableError,
    UnknownOutcomeError,
)
from winnow.farm.storage.ledger.epochs import Fence, Fenced, decree, start_epoch
from winnow.farm.storage.ledger.quorum import most_advanced

pytestmark = pytest.mark.anyio

SOUND = Head(Epoch(0, 4), 900, "a")


def test_the_most_advanced_is_found_by_decree_then_epoch_then_version() -> None:
    ranked = [
        Head(),
        SOUND,
        Head(Epoch(0, 4), 901, "b"),
        Head(Epoch(0, 5), 3, "c"),
        Head(Epoch(1, 2), 1, "d"),
    ]
    for count in range(1, len(ranked) + 1):
        heads: dict[str, Head | None] = dict(zip(STORES, ranked[:count], strict=False))
        assert most_advanced(heads | {"damaged": None}) == STORES[count - 1]


def test_of_copies_that_differ_at_one_version_the_commonest_is_taken() -> None:
    assert most_advanced({"odd": Head(Epoch(0, 4), 900, "z"), "b": SOUND, "c": SOUND}) != "odd"


async def assert_all_wait_for(rig: Rig, absent: str, *names: str) -> None:
    await rig.wait_for(lambda report: f"waiting for {absent} " in report.detail, *names)
    async with rig.client("reader") as storage:
        for _ in range(10):
            assert not any(map(rig.server_pids, names))
            with pytest.raises(UnavailableError, match=f"waiting for {absent}"):
                await storage.ledger.read("job")
            await asyncio.sleep(0.2)


@pytest.mark.parametrize("restored", [".", "ledger"])
async def test_case_1_old_disks_wait_for_the_one_store_with_the_last_writes(
    six: Rig, restored: str
) -> None:
    """Left to Raft, the four that lack the writes would elect a leader, and undo them."""
    await six.kill("store4", "store5")
    six.back_up("store1", "store2")
    blob_id = await save_things(six)
    await six.kill(*six.stores)
    six.restore("store1", "store2", only=restored)

    stale = ("store1", "store2", "store4", "store5")
    six.start(*stale)
    await assert_all_wait_for(six, "store3, store6", *stale)

    six.start("store3")
    assert await entries_of(six) == ENTRIES
    six.start("store6")
    reports = await six.whole(*six.stores)
    assert len({report.head for report in reports.values()}) == 1
    await six.kill("store3", "store4")
    await assert_saved(six, blob_id)


async def test_case_1_a_server_whose_launcher_is_frozen_gets_nothing_acknowledged(six: Rig) -> None:
    blob_id = await save_things(six)
    await six.kill("store4", "store5")
    await entries_of(six)
    async with six.client() as storage:
        six.signal_launchers(signal.SIGSTOP, "store1", "store2")
        six.back_up("store1", "store2")
        with pytest.raises((UnknownOutcomeError, UnavailableError)):
            await storage.ledger.append("frozen", [b"on two disks only"], EMPTY)
    await six.kill(*six.stores)
    six.restore("store1", "store2")
    await six.up()
    await assert_saved(six, blob_id)


async def test_case_3_an_old_disk_and_those_who_had_been_down_make_no_quorum(six: Rig) -> None:
    async with six.client("was-down") as storage:
        await storage.ledger.read("job")
        await asyncio.sleep(0.5)
    await six.kill("store4", "store5")
    six.back_up("store1")
    blob_id = await save_things(six)
    await six.kill("store1")
    six.signal(signal.SIGSTOP, "store2", "store3", "store6")
    six.restore("store1")

    async with six.client("was-down") as storage:
        six.start("store1", "store4", "store5")
        await assert_all_wait_for(six, "store2, store3, store6", "store1", "store4", "store5")
        six.signal(signal.SIGCONT, "store2", "store3", "store6")
        assert (await patiently(lambda: storage.ledger.read("job"))).entries == ENTRIES
    await assert_saved(six, blob_id)


async def test_after_a_power_cut_four_stores_go_on_only_at_the_operator_s_word(six: Rig) -> None:
    blob_id = await save_things(six)
    await six.kill(*six.stores)
    six.start("store2", "store3", "store5", "store6")
    await assert_all_wait_for(six, "store1, store4", "store2", "store3", "store5", "store6")
    await decree(six.farm.config().store.access)
    await assert_saved(six, blob_id)

    # The two that come late get a vote too, and the farm can lose any two again.
    six.start("store1", "store4")
    await six.whole(*six.stores)
    await six.kill("store2", "store3")
    await assert_saved(six, blob_id)


async def test_after_a_power_cut_five_of_six_go_on_by_themselves_with_two_old_disks(
    six: Rig,
) -> None:
    """One store is gone for good. Of the five that return, only store4 has the last writes."""
    await six.kill("store5", "store6")
    six.back_up("store2", "store3")
    await save_things(six)
    await six.kill(*six.stores)
    six.restore("store2", "store3", only="ledger")
    stale = ("store2", "store3", "store5", "store6")
    six.start(*stale)
    await assert_all_wait_for(six, "store1, store4", *stale)
    six.start("store4")
    async with six.client() as storage:
        await patiently(lambda: storage.ledger.append("after", [b"x"], EMPTY, "once"), 30)
    assert await entries_of(six) == ENTRIES


async def test_the_word_needs_four_of_six_and_loses_nothing_if_three_are_sound(six: Rig) -> None:
    await six.kill("store5", "store6")
    await save_things(six)
    await six.kill(*six.stores)
    six.wipe("store1")
    six.start("store4", "store5", "store6")
    await assert_all_wait_for(six, "store1, store2, store3", "store4", "store5", "store6")
    with pytest.raises(UnavailableError, match="an epoch needs 4"):
        await decree(six.farm.config().store.access)
    six.start("store1")
    await assert_all_wait_for(six, "store2, store3", "store1")
    await decree(six.farm.config().store.access)
    assert await entries_of(six) == ENTRIES


async def test_the_word_starts_four_stores_though_the_operator_reaches_two_more(six: Rig) -> None:
    """Those two are cut off from the four. They freeze as the epoch starts, to stand for that."""
    access, cut_off = six.farm.config().store.access, {"store1", "store4"}
    blob_id = await save_things(six)

    class Operator(Caller):
        async def ask(self, store: StoreAddress, path: str, *rest: Any) -> Any:
            if path == "start":
                six.signal(signal.SIGSTOP, *cut_off)
                if store.name in cut_off:
                    return True
            answer = await super().ask(store, path, *rest)
            if isinstance(answer, Fenced):
                side = cut_off if store.name in cut_off else set(six.stores) - cut_off
                return structs.replace(answer, reaches=len(side))
            return answer

    async with contextlib.aclosing(Operator(access)) as caller:
        await start_epoch(caller, access.stores)
    await assert_saved(six, blob_id)
    six.signal(signal.SIGCONT, *cut_off)
    await six.whole(*six.stores)
    await six.kill("store2", "store3")
    await assert_saved(six, blob_id)


async def test_the_word_gives_up_no_store_because_the_operators_own_machine_stood_still(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The three empty disks answer before the pause, and the two sound ones are about to."""
    await save_things(rig)
    await rig.whole(*STORES)
    await rig.kill(*STORES)
    rig.wipe(*STORES[:3])
    rig.start(*STORES)
    await rig.wait_for(lambda report: "waiting for an operator" in report.detail, *STORES)
    report, answered, has_paused = Caller.report, set[str](), asyncio.Event()
    early_ones_have_answered = asyncio.Event()

    async def with_a_pause(caller: Caller, store: StoreAddress) -> Report | None:
        if store.name in STORES[3:]:
            await early_ones_have_answered.wait()
            if not has_paused.is_set():
                has_paused.set()
                asyncio.get_running_loop().call_soon(time.sleep, 2 * REPORT_S)
        answer = await report(caller, store)
        answered.add(store.name)
        if len(answered) == 3:
            early_ones_have_answered.set()
        return answer

    monkeypatch.setattr(Caller, "report", with_a_pause)
    await decree(rig.farm.config().store.access)
    assert await entries_of(rig) == ENTRIES


async def test_no_older_disk_overrides_the_word_and_what_it_held_is_preserved(six: Rig) -> None:
    access = six.farm.config().store.access
    await six.kill("store4", "store5")
    six.back_up("store1", "store6")
    await save_things(six, "given-up")
    await six.kill("store1", "store2", "store6")
    six.signal(signal.SIGSTOP, "store3")
    six.restore("store1", "store6")
    six.start("store1", "store4", "store5", "store6")
    await six.wait_for(
        lambda report: "waiting for" in report.detail, "store1", "store4", "store5", "store6"
    )
    await decree(access)
    async with six.client() as storage:
        await patiently(lambda: storage.ledger.append("job", [b"since"], EMPTY, write_id="once"))

    # The one that was only paused leaves its old epoch. The other is there at a cold start.
    six.signal(signal.SIGCONT, "store3")
    await six.wait_for(
        lambda report: report.head is not None and report.head.version == 1, "store3"
    )
    await six.kill(*six.stores)
    await six.up()
    assert (await entries_of(six), await entries_of(six, "given-up")) == ([b"since"], [])

    (preserved,) = six.farm.folder_of("store2").glob("ledger/set-aside-*")
    await restore(access, preserved, may_replace=True)
    assert await entries_of(six, "given-up") == ENTRIES


async def test_three_empty_disks_need_the_word_and_then_get_what_is_left(rig: Rig) -> None:
    await save_things(rig)
    await rig.whole(*STORES)
    await rig.kill(*STORES)
    rig.wipe("store1", "store2", "store3")
    rig.start(*STORES)
    await rig.wait_for(lambda report: "waiting for an operator" in report.detail, *STORES)
    await decree(rig.farm.config().store.access)
    assert await entries_of(rig) == ENTRIES


async def test_a_coordinator_refuses_stores_that_have_all_gone_back_in_time(rig: Rig) -> None:
    await rig.kill(*STORES)
    rig.back_up(*STORES)
    await rig.up()
    await save_things(rig)
    async with rig.client("coordinator") as storage:
        await storage.ledger.read("job")
        await asyncio.sleep(1)
    await rig.kill(*STORES)
    rig.restore(*STORES)
    await rig.up()
    async with rig.client("coordinator") as storage:
        for number in range(3):
            with pytest.raises(UnavailableError, match="gone back in time"):
                await storage.ledger.read("job")
            await save_things(rig, f"other-{number}", client="newcomer")
        await decree(rig.farm.config().store.access)
        assert (await patiently(lambda: storage.ledger.read("job"))).entries == []


async def test_a_coordinator_refuses_stores_that_went_back_and_have_written_as_much_anew(
    rig: Rig,
) -> None:
    await rig.kill(*STORES)
    rig.back_up(*STORES)
    await rig.up()
    async with rig.client("coordinator") as storage:
        await patiently(lambda: storage.ledger.append("job", [b"forgotten"], EMPTY, "first"))
        await asyncio.sleep(1)
    await rig.kill(*STORES)
    rig.restore(*STORES)
    await rig.up()
    await save_things(rig, client="newcomer")
    async with rig.client("coordinator") as storage:
        with pytest.raises(UnavailableError, match="gone back in time"):
            await storage.ledger.read("job")


async def test_a_disk_from_a_start_that_failed_never_outranks_the_epoch_that_ran(rig: Rig) -> None:
    await _outlive_a_failed_start(rig, Epoch(0, 2, "zzzzzzzz"))


async def _outlive_a_failed_start(rig: Rig, failed: Epoch) -> None:
    """The try reaches store2 alone, which is then wiped, and later restored."""
    access = rig.farm.config().store.access
    await rig.kill(*STORES)
    rig.start(*STORES[1:])
    await rig.wait_for(lambda report: report.head is not None, *STORES[1:])
    async with contextlib.aclosing(Caller(access)) as caller:

        async def frames() -> AsyncIterator[bytes]:
            yield framed(failed)
            async for frame in caller.snapshot(access.stores[1], EMPTY):
                yield frame

        fence = Fence(failed.token, caller.members, access.stores[0])
        for store in access.stores[1:]:
            await caller.ask(store, "fence", fence, Fenced, 60)
            await caller.ask(store, "reserve", failed, bool, 60)
        await caller.ask(access.stores[1], "adopt", frames(), bool, 60)
    await rig.kill(*STORES)
    rig.back_up("store2")
    rig.wipe("store2")
    await rig.up()
    blob_id = await save_things(rig)
    await rig.kill(*STORES)
    rig.restore("store2")
    await rig.up()
    await assert_saved(rig, blob_id)


async def test_the_ledger_goes_on_while_most_nats_servers_hang(rig: Rig) -> None:
    blob_id = await save_things(rig)
    for name in STORES[:3]:
        os.kill(rig.server_pids(name)[0], signal.SIGSTOP)
    await assert_saved(rig, blob_id)


async def test_a_source_that_loses_its_disk_during_a_start_takes_nothing_with_it(rig: Rig) -> None:
    """Whoever starts the epoch is slow, and the store that it chose is back with an empty disk."""
    access = rig.farm.config().store.access
    await save_things(rig)
    await rig.kill(*STORES)
    rig.start(*STORES[1:])
    await rig.wait_for(lambda report: report.head is not None, *STORES[1:])
    wipes: dict[str, asyncio.Task[None]] = {}

    async def wipe(name: str) -> None:
        await rig.kill(name)
        rig.wipe(name)
        rig.start(name)
        await rig.wait_for(lambda report: report.head == Head(), name)

    class SlowCaller(Caller):
        async def snapshot(self, store: StoreAddress, after: int) -> AsyncGenerator[bytes, None]:
            if not wipes:
                wipes[store.name] = asyncio.create_task(wipe(store.name))
            await asyncio.shield(wipes[store.name])
            async for frame in super().snapshot(store, after):
                yield frame

    async with contextlib.aclosing(SlowCaller(access)) as caller:
        with pytest.raises(StoreError):
            await start_epoch(caller, access.stores[1:])
        await asyncio.gather(*wipes.values())
    rig.start("store1")
    assert await entries_of(rig) == ENTRIES


async def test_a_disk_from_a_word_that_failed_never_outranks_the_epoch_that_ran(rig: Rig) -> None:
    await _outlive_a_failed_start(rig, Epoch(int(time.time()), 2, "zzzzzzzz"))


async def test_an_operators_word_is_not_dated_by_the_operators_clock(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    next_year_s = time.time() + 365 * 86_400
    with monkeypatch.context() as wrong:
        wrong.setattr(time, "time", lambda: next_year_s)
        started = await decree(rig.farm.config().coordinator.access)
    assert started.epoch.decree == pytest.approx(time.time(), abs=3600)
