"""Stores come back from a partition in which they took writes that were never committed."""

import asyncio
import gc
import shutil
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from bench.storage.rig import until
from tests.farm.storage.ledger.voters import Voters, running_voters
from winnow.farm.config import QUORUM
from winnow.farm.storage.ledger import leader

pytestmark = pytest.mark.anyio

OVERRULED = 300
SAVED = ["before", *(f"during{number}" for number in range(OVERRULED + 50))]


@dataclass
class Split:
    farm: Voters
    minority: list[str]  # the first of them was the leader
    majority: list[str]  # the first of them is


@pytest.fixture(params=[5, 6])
async def split(tmp_path: Path, request: pytest.FixtureRequest) -> AsyncIterator[Split]:
    async with running_voters(tmp_path, request.param) as farm:
        names = await farm.whole()
        minority, majority = names[:-QUORUM], names[-QUORUM:]
        await farm.write(names[0], SAVED[0])
        farm.cut_off(minority)
        tries = (
            farm.try_to_write([minority[at % len(minority)]], f"vain{at}")
            for at in range(OVERRULED)
        )
        assert not any(await asyncio.gather(*tries))
        for entry in SAVED[1:]:
            await farm.write(majority[0], entry)
        yield Split(farm, minority, await farm.whole(*majority))


async def assert_nothing_is_lost(split: Split) -> None:
    assert await split.farm.entries(split.minority[0]) == SAVED
    await split.farm.write(split.minority[0], "after")
    assert not split.farm.set_aside_files()


async def test_a_store_with_a_dead_end_is_not_whole_until_it_has_caught_up(split: Split) -> None:
    await until(lambda: not any(split.farm.report(name).is_whole for name in split.minority))
    split.farm.cut_off([])
    for name in await split.farm.whole(*split.minority):
        head = split.farm.report(name).head
        assert head and head.version == len(SAVED)
    await split.farm.kill(*split.majority[: len(split.minority)])
    await assert_nothing_is_lost(split)


async def test_two_stores_with_dead_ends_make_a_quorum_with_the_last_good_ones(
    split: Split,
) -> None:
    await split.farm.kill(*split.majority[: len(split.minority)])
    split.farm.cut_off([])
    await assert_nothing_is_lost(split)


async def test_dead_ends_do_not_outlive_a_power_cut(split: Split) -> None:
    await split.farm.kill(*split.farm.names)
    for name in split.majority[: len(split.minority)]:
        shutil.rmtree(split.farm.folder / name)
    split.farm.cut_off([])
    await split.farm.start(*split.farm.names)
    await assert_nothing_is_lost(split)


async def test_a_follower_that_has_missed_more_than_the_leader_keeps_catches_up_from_a_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(leader, "KEPT_BATCHES", 20)
    async with running_voters(tmp_path, 6) as farm:
        names = await farm.whole()
        for lost in ([], names[1:3]):  # The second time, there is no quorum without it.
            farm.cut_off(names[-1:])
            for number in range(50):
                await farm.write(names[0], f"{len(lost)}-{number}")
            await farm.kill(*lost)
            await until(lambda: not farm.report(names[-1]).is_whole)
            farm.cut_off([])
            await farm.whole()
        assert len(await farm.entries(names[-1])) == 100


@pytest.mark.parametrize("count", [5, 6])
async def test_the_last_quorum_works_though_its_leader_is_cut_off_from_one_of_it(
    tmp_path: Path, count: int
) -> None:
    async with running_voters(tmp_path, count) as farm:
        names = await farm.whole()
        farm.cuts = {frozenset(names[:2])}
        await farm.kill(*names[QUORUM:])
        for name in names[:QUORUM]:
            await farm.write(name, name, within_s=30)
        await until(lambda: all(farm.report(name).is_serving for name in names[:QUORUM]), 30)


async def test_a_store_returns_once_four_others_commit_and_no_sooner(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        *_, returning, late, later, lost = await farm.whole()
        farm.cut_off([late, later])
        await farm.kill(returning, lost)
        await farm.start(returning)
        await until(lambda: f"waiting for {late}, {later}, {lost}" in farm.report(returning).detail)
        assert farm.report(returning).state == "waiting"
        farm.cut_off([])
        await farm.whole()
        assert {voter.role and voter.role.epoch.number for voter in farm.voters.values()} == {1}


async def test_the_heap_of_earlier_tests_is_not_collected_while_voters_run(tmp_path: Path) -> None:
    """That would stop all the voters at once, and four of them would then wait for a fifth."""
    earlier = [tmp_path]
    async with running_voters(tmp_path, 6):
        assert not any(each is earlier for each in gc.get_objects())
