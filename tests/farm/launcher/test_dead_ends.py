"""Two stores come back from a partition with writes in their logs that were never committed."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Sequence
from dataclasses import dataclass

import pytest

from bench.storage.rig import STORES, Rig, leader_of, patiently, until
from winnow.farm.launcher.server import Monitor
from winnow.farm.operate.readiness import calling_the_roll
from winnow.farm.store.interface import EMPTY
from winnow.farm.store.lease import Lease
from winnow.farm.store.links import Link, NoAnswerError
from winnow.farm.store.streams import LEDGER, Group, Stream

pytestmark = pytest.mark.anyio

# Left to itself, NATS takes five minutes or more to undo this many.
OVERRULED = 300
BEFORE = [b"before %d" % number for number in range(10)]
DURING = [b"during %d" % number for number in range(OVERRULED + 50)]


@dataclass
class Split:
    minority: list[str]  # their servers are frozen, and each has a dead end in the ledger
    leader: str  # of the three that went on
    followers: list[str]
    position: int  # of the last write that those three acknowledged


def signal_servers(rig: Rig, number: int, names: Sequence[str]) -> None:
    for name in names:
        for pid in rig.server_pids(name):
            os.kill(pid, number)


async def append(rig: Rig, log: str, entries: Sequence[bytes]) -> None:
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.read(log))
        lease = Lease(storage.ledger, log, EMPTY)
        for entry in entries:
            await lease.append([entry])


async def write_in_vain(rig: Rig, ledger: Stream, leader: str) -> None:
    access = rig.farm.config().store.access
    (address,) = [store for store in access.stores if store.name == leader]
    (link,) = [link for link in ledger.links if link.name == leader]
    system = Link(access, address, "system")
    # While a route is open, a frozen server would find these writes in its socket.
    while await Monitor(system).stores_in_reach() > 2:
        await asyncio.sleep(0.1)
    await system.close()
    await asyncio.sleep(1)
    for _ in range(OVERRULED):
        with contextlib.suppress(NoAnswerError):
            await link.ask(f"{LEDGER}.barrier", b"", timeout_s=0.005)


@pytest.fixture
async def split(rig: Rig) -> Split:
    """Freezing each side in turn does what a partition does, and needs no root."""
    group = Group(rig.farm.config().store.access, 0)
    assert group.ledger is not None
    await append(rig, "before", BEFORE)
    deposed = await leader_of(group.ledger)
    companion, *majority = [name for name in STORES if name != deposed]
    signal_servers(rig, signal.SIGSTOP, majority)
    await write_in_vain(rig, group.ledger, deposed)
    signal_servers(rig, signal.SIGSTOP, [deposed, companion])
    signal_servers(rig, signal.SIGCONT, majority)
    await append(rig, "during", DURING)
    position = await patiently(group.ledger.barrier)
    leader = await patiently(lambda: leader_of(group.streams[0]))
    await group.close()
    return Split([deposed, companion], leader, sorted(set(majority) - {leader}), position)


async def assert_nothing_is_lost(rig: Rig) -> None:
    async with rig.client() as storage:
        assert (await patiently(lambda: storage.ledger.read("before"))).entries == BEFORE
        assert (await patiently(lambda: storage.ledger.read("during"))).entries == DURING
    await append(rig, "after", [b"after"])


async def test_a_store_with_a_dead_end_is_not_whole_until_it_has_caught_up(
    rig: Rig, split: Split
) -> None:
    async with calling_the_roll(rig.farm.config().store.access) as roll_call:

        def both_are_whole() -> bool:
            reports = [roll_call.reports().get(name) for name in split.minority]
            whole = [report for report in reports if report and report.is_whole]
            assert all(report.positions[LEDGER] >= split.position for report in whole)
            return len(whole) == 2

        await rig.wait_for(lambda report: not report.in_touch, *split.minority)
        signal_servers(rig, signal.SIGCONT, split.minority)
        await until(both_are_whole)
    await rig.kill(split.leader, split.followers[0])
    await assert_nothing_is_lost(rig)


async def test_two_stores_with_dead_ends_make_a_quorum_with_the_last_good_one(
    rig: Rig, split: Split
) -> None:
    await rig.kill(split.leader, split.followers[0])
    signal_servers(rig, signal.SIGCONT, split.minority)
    await assert_nothing_is_lost(rig)


async def test_dead_ends_are_dropped_after_a_power_cut_that_three_stores_survive(
    rig: Rig, split: Split
) -> None:
    await rig.kill(*STORES)
    survivors = [*split.minority, split.followers[0]]
    rig.start(*survivors)
    async with calling_the_roll(rig.farm.config().store.access) as roll_call:
        roll_call.vouches = set(survivors)
        await rig.serving(*survivors)
    await assert_nothing_is_lost(rig)
