"""Stores that go back in time with their memory, or that only look as if they had."""

import asyncio
import contextlib
import itertools
import math
import shutil
import signal
import time
from pathlib import Path

import pytest

from bench.storage.rig import Rig, patiently, until
from tests.farm.storage.ledger.saving import ENTRIES, entries_of, save_things
from tests.farm.storage.ledger.voters import Voters, running_voters
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.ledger import left_out
from winnow.farm.storage.ledger.witnesses import LAPSE_S

pytestmark = pytest.mark.anyio

RESUMPTION_S = 30


@pytest.mark.parametrize("is_the_leader", [False, True])
async def test_five_stores_lose_nothing_to_a_short_revert_an_empty_disk_and_a_lost_store(
    tmp_path: Path, is_the_leader: bool
) -> None:
    async with running_voters(tmp_path, 5) as farm:
        leader, follower, wiped, holder, laggard = await farm.whole()
        reverted, lost = (leader, follower) if is_the_leader else (follower, leader)
        revert = farm.snapshot(reverted, is_noticed=False)
        farm.cut_off([laggard])
        await farm.write(leader, "forgotten")
        await farm.kill(lost, wiped)
        await revert()
        shutil.rmtree(farm.folder / wiped)
        farm.cut_off([])
        await farm.start(wiped)
        # A leader may notice its revert. Two of the four are then in doubt, and they wait.
        await until(lambda: farm.report(wiped).is_whole or not farm.report(reverted).is_sure)
        await farm.start(lost)
        await farm.write(reverted, "later", RESUMPTION_S)
        assert await farm.entries(holder) == ["forgotten", "later"]


async def wait_for_a_fifth(farm: Voters, holder: str, fifth: str) -> None:
    """A leader notices its revert, unless a new epoch comes first. The one store that has the write
    may have been reverted too, so the four must then wait.
    """

    def do_they_wait() -> bool:
        return any(f"only {holder} vouches" in farm.report(name).detail for name in farm.voters)

    try:
        assert (await farm.entries(holder, RESUMPTION_S))[0] == "forgotten"
    except TimeoutError:
        assert do_they_wait()
        await farm.start(fifth)


@pytest.mark.parametrize("is_the_leader", [False, True])
async def test_six_stores_lose_nothing_if_one_goes_back_by_two_seconds_as_two_others_are_lost(
    tmp_path: Path, is_the_leader: bool
) -> None:
    """Of the four that are left, only one has the write."""
    async with running_voters(tmp_path, 6) as farm:
        leader, follower, other, holder, *laggards = await farm.whole()
        reverted, lost = (leader, follower) if is_the_leader else (follower, leader)
        revert = farm.snapshot(reverted, is_noticed=False)
        farm.cut_off(laggards)
        await asyncio.gather(farm.write(leader, "forgotten"), asyncio.sleep(2))
        await farm.kill(lost, other)
        await revert()
        farm.cut_off([])
        if is_the_leader:
            await wait_for_a_fifth(farm, holder, other)
        await farm.write(reverted, "later", RESUMPTION_S)
        assert await farm.entries(holder) == ["forgotten", "later"]


async def test_a_reverted_leader_gets_no_rival_write_onto_the_disks_of_two_laggards(
    tmp_path: Path,
) -> None:
    """If it did, their copy would look like the most advanced one."""
    async with running_voters(tmp_path, 6) as farm:
        leader, *others = await farm.whole()
        laggards, holders = others[:2], others[2:]
        farm.cut_off(laggards)
        await farm.entries(leader)
        revert = farm.snapshot(leader, is_noticed=False)
        await farm.write(leader, "forgotten")
        farm.cut_off([leader])
        await revert()
        farm.cut_off(holders)
        for number in range(10):
            assert not await farm.try_to_write([leader, *laggards], f"rival{number}")
            await asyncio.sleep(0.2)
        heads = [farm.report(name).head for name in (leader, *laggards)]
        assert all(head and head.version == 0 for head in heads)
        await farm.kill(*holders[1:])
        farm.cut_off([])
        await wait_for_a_fifth(farm, holders[0], holders[1])
        assert (await farm.entries(leader, RESUMPTION_S))[0] == "forgotten"


@pytest.mark.parametrize("reverted_count", [1, 2])
async def test_stores_that_are_reverted_by_long_make_no_quorum_with_two_laggards(
    tmp_path: Path, reverted_count: int
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        names = await farm.whole()
        reverted, laggards, holders = names[:reverted_count], names[-2:], names[reverted_count:-2]
        reverts = [farm.snapshot(name, is_noticed=True) for name in reverted]
        farm.cut_off(laggards)
        await asyncio.gather(farm.write(names[0], "forgotten"), asyncio.sleep(LAPSE_S + 1))
        farm.cuts |= {frozenset((holder, name)) for holder in holders for name in reverted}
        await asyncio.gather(*(revert() for revert in reverts))
        farm.cut_off(holders)
        await asyncio.gather(*(assert_no_answer(farm, name) for name in reverted + laggards))
        assert all(farm.report(name).state == "waiting" for name in reverted)

        farm.cut_off([])
        await farm.whole()
        assert await farm.entries(laggards[0]) == ["forgotten"]
        assert not farm.set_aside_files()


async def assert_no_answer(farm: Voters, name: str) -> None:
    with pytest.raises(TimeoutError):
        await farm.entries(name, within_s=20)


async def test_three_sure_stores_go_on_with_a_fourth_though_two_of_them_have_never_met(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        leader, cut_off, restarted, fourth, *lost = await farm.whole()
        farm.cut_off([cut_off])
        await farm.kill(restarted)
        await farm.start(restarted)
        await farm.whole(restarted)
        await farm.write(leader, "before")
        await farm.kill(fourth, *lost)
        await farm.start(fourth)
        farm.cut_off([])
        assert await farm.entries(cut_off, RESUMPTION_S) == ["before"]


async def test_four_stores_go_on_if_one_restarted_during_a_cut_and_two_are_lost_as_it_heals(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        leader, lost, cut_off, restarted, *_ = await farm.whole()
        farm.cut_off([cut_off])
        await farm.kill(restarted)
        await farm.start(restarted)
        await farm.whole(restarted)
        await farm.kill(leader, lost)
        farm.cut_off([])
        await farm.write(cut_off, "after", RESUMPTION_S)


async def test_four_stores_go_on_though_heartbeats_from_before_a_restart_arrive_late(
    tmp_path: Path,
) -> None:
    """After a cut, TCP still delivers what a process had sent before it was killed."""
    async with running_voters(tmp_path, 6) as farm:
        *others, restarted, lost, also_lost = await farm.whole()
        await farm.kill(lost, also_lost)
        late = farm.voters[restarted].greeter._hello()
        await farm.kill(restarted)
        await farm.start(restarted)
        await farm.whole()
        for name in others:
            greeter = farm.voters[name].greeter
            await greeter.answer(late)
            await greeter.answer(farm.voters[restarted].greeter._hello())
        await farm.write(restarted, "after", RESUMPTION_S)


async def pause(rig: Rig, *names: str) -> None:
    rig.signal(signal.SIGSTOP, *names)
    await asyncio.sleep(LAPSE_S + 1)
    rig.signal(signal.SIGCONT, *names)


async def restart(rig: Rig, *names: str) -> None:
    await rig.kill(*names)
    rig.start(*names)


async def assert_writes_resume(rig: Rig, log: str) -> None:
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.append(log, [b"x"], EMPTY, "id"), RESUMPTION_S)


async def test_four_stores_go_on_though_one_pauses_or_restarts_after_two_were_lost(
    six: Rig,
) -> None:
    await save_things(six)
    await six.kill(*six.stores[:2])
    for number, fault in enumerate((pause, restart, pause, restart)):
        await assert_writes_resume(six, f"before.{number}")
        await six.serving(*six.stores[2:])
        leader = await six.leader()
        await fault(six, leader if number < 2 else max(set(six.stores[2:]) - {leader}))
        await assert_writes_resume(six, f"after.{number}")
    assert await entries_of(six) == ENTRIES


async def test_four_stores_that_all_pause_after_two_were_lost_wait_for_a_fifth(six: Rig) -> None:
    """Two of them may have written more with the lost two, and then been reverted."""
    await save_things(six)
    await six.kill("store5", "store6")
    await pause(six, *six.stores[:4])
    await six.wait_for(lambda each: "waiting for store5, store6" in each.detail, *six.stores[:4])
    six.start("store5")
    await assert_writes_resume(six, "after")
    assert await entries_of(six) == ENTRIES


async def test_five_stores_go_on_though_two_pause_after_one_was_lost(six: Rig) -> None:
    await save_things(six)
    await six.kill("store6")
    await pause(six, "store1", "store2")
    await assert_writes_resume(six, "after")
    assert await entries_of(six) == ENTRIES


async def test_four_stores_go_on_if_two_are_lost_just_as_a_paused_one_wakes(six: Rig) -> None:
    await save_things(six)
    blob_servers = set(six.children("store3")) - set(six.server_pids("store3"))
    await pause(six, "store3")
    await six.kill("store1", "store2")
    await assert_writes_resume(six, "after")
    assert await entries_of(six) == ENTRIES
    # Had it been reverted, its blob server would have an old idea of what its disk holds.
    assert "may have gone back in time" in six.farm.log_of("store3").read_text()
    await until(lambda: blob_servers.isdisjoint(six.children("store3")))


async def test_four_of_five_go_on_though_one_was_paused_after_one_was_lost(rig: Rig) -> None:
    await rig.kill("store5")
    await pause(rig, "store3")
    await assert_writes_resume(rig, "after")


async def test_three_of_five_acknowledge_nothing(tmp_path: Path) -> None:
    """Or a revert of one of them, and the loss of the other two, would undo the write."""
    async with running_voters(tmp_path, 5) as farm:
        names = await farm.whole()
        farm.cut_off(names[3:])
        assert not await farm.try_to_write(names[:3], "on three disks")


@pytest.mark.parametrize("restarted_count", [0, 1])
@pytest.mark.parametrize("is_the_leader", [False, True])
async def test_four_stores_go_on_if_two_are_lost_as_a_brief_cut_heals(
    tmp_path: Path, is_the_leader: bool, restarted_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Nobody has been left out yet, so no write can have been acknowledged by just four."""
    monkeypatch.setattr(left_out, "PATIENCE_S", math.inf)  # The cut is brief on any machine.
    async with running_voters(tmp_path, 6) as farm:
        leader, follower, other, holder, *laggards = await farm.whole()
        survivor, lost = (leader, follower) if is_the_leader else (follower, leader)
        await farm.write(leader, "before")
        revert = farm.snapshot(survivor, is_noticed=False)
        farm.cut_off(laggards)
        assert not await farm.try_to_write([leader], "unconfirmed")
        await farm.kill(lost, other, *[survivor][:restarted_count])
        await (farm.start(survivor) if restarted_count else revert())
        farm.cut_off([])
        await farm.write(survivor, "later", RESUMPTION_S)
        assert await farm.entries(holder) == ["before", "unconfirmed", "later"]


async def test_four_stores_answer_alone_only_once_no_unnoticed_revert_can_hide_that_from_them(
    tmp_path: Path,
) -> None:
    """A read must wait too, or it would show a write that can still be undone."""
    async with running_voters(tmp_path, 6) as farm:
        leader, *followers = await farm.whole()
        epoch, unaware_at_s = farm.report(leader).head, time.monotonic()
        farm.cut_off(followers[-2:])
        writing = asyncio.create_task(farm.write(followers[0], "on four disks", RESUMPTION_S))
        await until(lambda: farm.report(leader).head != epoch)
        reads = await asyncio.gather(*map(farm.entries, followers[:3]))
        assert reads == [["on four disks"]] * 3
        assert time.monotonic() - unaware_at_s > left_out.LONGEST_UNNOTICED_REVERT_S
        await writing
        assert not any(farm.report(name).blames for name in followers[:3])
        assert farm.report(followers[0]).left_out == {*followers[-2:]}

        farm.cut_off([])
        await until(lambda: not any(farm.report(name).left_out for name in farm.names))


async def lose_two_as_a_long_cut_heals(
    farm: Voters, is_a_write_undone: bool, restarts: bool
) -> tuple[str, str]:
    """The disks and memories of the four that are left are alike, whether or not it is undone.

    Gives one of those four, and one of the lost two.
    """
    leader, holder, reverted, other, *laggards = await farm.whole()
    farm.cut_off(laggards)
    await farm.write(leader, "before")
    await asyncio.sleep(2 * LAPSE_S)
    reverts = [farm.snapshot(name, is_noticed=False) for name in (reverted, other)]
    if is_a_write_undone:
        await farm.write(leader, "forgotten")
    farm.cuts = {frozenset(pair) for pair in itertools.combinations(farm.names, 2)}
    if is_a_write_undone:
        await asyncio.gather(*(revert() for revert in reverts))
    if restarts:
        await farm.kill(other)
        await farm.start(other)
    farm.cut_off([leader, holder])
    return reverted, holder


async def test_four_stores_go_on_if_two_are_lost_as_a_long_cut_heals(tmp_path: Path) -> None:
    async with running_voters(tmp_path, 6) as farm:
        left, _ = await lose_two_as_a_long_cut_heals(farm, is_a_write_undone=False, restarts=False)
        assert await farm.entries(left, RESUMPTION_S) == ["before"]


@pytest.mark.xfail(reason="it looks like the case above", raises=AssertionError, strict=True)
async def test_two_short_reverts_at_one_moment_lose_nothing_to_two_laggards(tmp_path: Path) -> None:
    async with running_voters(tmp_path, 6) as farm:
        left, _ = await lose_two_as_a_long_cut_heals(farm, is_a_write_undone=True, restarts=False)
        with contextlib.suppress(TimeoutError):
            assert "forgotten" in await farm.entries(left, RESUMPTION_S)


async def test_a_short_revert_beside_an_old_disk_loses_nothing_to_two_laggards(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        left, lost = await lose_two_as_a_long_cut_heals(farm, is_a_write_undone=True, restarts=True)
        with pytest.raises(TimeoutError):
            await farm.entries(left, RESUMPTION_S)
        assert any(f"only {left} vouches" in farm.report(name).detail for name in farm.names)
        farm.cuts = {pair for pair in farm.cuts if lost not in pair}
        assert await farm.entries(left, RESUMPTION_S) == ["before", "forgotten"]
        assert not farm.set_aside_files()


async def test_a_short_revert_beside_an_empty_disk_loses_nothing_to_two_laggards(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        leader, holder, reverted, wiped, *laggards = await farm.whole()
        farm.cut_off(laggards)
        await farm.write(leader, "before")
        revert = farm.snapshot(reverted, is_noticed=False)
        await farm.write(leader, "forgotten")
        farm.cuts = {frozenset(pair) for pair in itertools.combinations(farm.names, 2)}
        await farm.kill(wiped)
        shutil.rmtree(farm.folder / wiped)
        await farm.start(wiped)
        await revert()
        farm.cut_off([leader, holder])
        with contextlib.suppress(TimeoutError):
            assert await farm.entries(reverted, within_s=20) == ["before", "forgotten"]
        farm.cut_off([leader])
        assert await farm.entries(reverted, RESUMPTION_S) == ["before", "forgotten"]
