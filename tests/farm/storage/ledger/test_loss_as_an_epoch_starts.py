"""Stores that are lost at the worst moment of a change of leader."""

import asyncio
import time
from pathlib import Path

import pytest

from bench.storage.rig import until
from tests.farm.storage.ledger.voters import running_voters
from winnow.farm.storage.access.calls import Head, Read
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.ledger import convener, leader
from winnow.farm.storage.ledger.witnesses import WentBackError

pytestmark = pytest.mark.anyio

RESUMPTION_S = 30


@pytest.mark.parametrize(
    ("count", "step"),
    [(5, "reserve"), (5, "start"), (6, "fence"), (6, "reserve"), (6, "adopt"), (6, "start")],
)
async def test_a_quorum_goes_on_if_the_store_that_replaces_a_lost_leader_is_lost_too(
    tmp_path: Path, count: int, step: str
) -> None:
    async with running_voters(tmp_path, count) as farm:
        deposed, successor, *others = await farm.whole()
        await farm.write(deposed, "before")
        is_lost = asyncio.Event()

        async def lose_the_successor(name: str, path: str) -> None:
            if (name, path) == (others[1], step):
                farm.cut_off([successor])
                is_lost.set()

        farm.before_a_call = lose_the_successor
        await farm.kill(deposed)
        await until(is_lost.is_set)
        if count == 5:  # They have no quorum until one is back.
            assert not await farm.try_to_write(others, "refused")
            await farm.start(deposed)
        await farm.write(others[0], "after", RESUMPTION_S)
        assert await farm.entries(others[0]) == ["before", "after"]


@pytest.mark.parametrize("count", [5, 6])
async def test_a_quorum_goes_on_if_two_are_lost_after_all_have_begun_the_epoch(
    tmp_path: Path, count: int
) -> None:
    async with running_voters(tmp_path, count) as farm:
        await farm.write("store1", "before")
        await farm.kill(*farm.names)
        is_released = asyncio.Event()

        async def commit_nothing(_: str, path: str) -> None:
            if path in ("order", "hello"):
                await is_released.wait()

        farm.before_a_call = commit_nothing
        farm.cut_off(farm.names[:3])
        await farm.start(*farm.names)
        await until(lambda: all(farm.report(name).head for name in farm.names))
        farm.cut_off([])
        await until(lambda: all(farm.report(name).leader for name in farm.names))
        await farm.kill("store1", "store2")
        is_released.set()
        if count == 5:  # They have no quorum until one is back.
            await farm.start("store2")
        assert await farm.entries("store3", RESUMPTION_S) == ["before"]


@pytest.mark.parametrize(
    "mishap", ["none", "the others stand still", "the next leader never starts"]
)
async def test_a_write_that_only_a_lost_leader_has_synced_does_not_make_it_set_its_ledger_aside(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mishap: str
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        deposed, other, third, *_ = await farm.whole()
        decide = leader.Leader._decide

        def decide_and_be_cut_off(deciding: leader.Leader) -> None:
            proposed = deciding._proposed
            decide(deciding)
            if proposed and proposed.calls and deciding._proposed is None:
                farm.cut_off([deposed])
                monkeypatch.undo()
                if mishap == "the others stand still":
                    for name in set(farm.names) - {deposed}:
                        farm.voters[name].greeter.doubt(WentBackError("it stood still"))

        async def lose_the_next_leader(name: str, path: str) -> None:
            if (name, path) == (other, "start"):
                await asyncio.sleep(0.5)
                farm.cut_off([deposed, other])
                raise ConnectionResetError

        if mishap == "the next leader never starts":
            farm.before_a_call = lose_the_next_leader
        monkeypatch.setattr(leader.Leader, "_decide", decide_and_be_cut_off)
        assert not await farm.try_to_write([deposed], "unfinished")
        await farm.write(third, "after")
        farm.cut_off([])
        await farm.whole()
        assert await farm.entries(deposed) == ["unfinished", "after"]
        assert not farm.set_aside_files()


async def test_a_leader_whose_disk_is_slow_hands_over_to_another_store(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(convener, "STALL_S", 1.0)
    async with running_voters(tmp_path, 6) as farm:
        slow, *others = await farm.whole()
        copy = farm.voters[slow].copy
        save_head = copy._save_head

        def save_slowly(head: Head) -> None:
            time.sleep(0.3)
            save_head(head)

        monkeypatch.setattr(copy, "_save_head", save_slowly)
        async with asyncio.timeout(120):
            while not any(farm.report(name).leads for name in others):
                await farm.write(slow, str(time.monotonic_ns()))


async def test_a_leader_that_can_call_the_others_but_cannot_be_called_is_replaced(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        deaf, other, *_ = await farm.whole()

        async def block_its_port(name: str, _: str) -> None:
            if name == deaf:
                await asyncio.Future()

        farm.before_a_call = block_its_port
        await farm.write(other, "after", RESUMPTION_S)


async def test_a_batch_that_no_store_can_apply_does_not_stop_the_ledger_for_good(
    tmp_path: Path,
) -> None:
    async with running_voters(tmp_path, 6) as farm:
        first, *_ = await farm.whole()
        await farm.write(first, "before")
        with pytest.raises(StoreError):
            await farm.call(first, Read("entry.before", 2**63, None))  # which is beyond SQLite
        assert await farm.entries(first, RESUMPTION_S) == ["before"]
