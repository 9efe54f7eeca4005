"""Two stores come back from a partition with writes in their logs that were never committed."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import pytest

from bench.storage.rig import STORES, Rig, patiently
from tests.farm.launcher.staging import servers_of, signal_servers, staged
from winnow.farm.store.calls import Head, LedgerCall, Reply, Report, Write
from winnow.farm.store.interface import EMPTY, StoreError
from winnow.farm.store.lease import Lease

pytestmark = pytest.mark.anyio

# If they all reached its log, NATS would take five minutes or more to undo this many.
OVERRULED = 300
BEFORE = [b"before %d" % number for number in range(10)]
DURING = [b"during %d" % number for number in range(OVERRULED + 50)]


@dataclass
class Split:
    rig: Rig
    minority: list[str]  # their servers are frozen, and each has a dead end in its log
    leader: str  # of the three that went on
    followers: list[str]
    head: Head | None  # the leader's


async def append(rig: Rig, log: str, entries: Sequence[bytes]) -> None:
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.read(log))
        lease = Lease(storage.ledger, log, EMPTY)
        for entry in entries:
            await lease.append([entry])


async def write_in_vain(rig: Rig, names: Sequence[str]) -> None:
    """For longer than a route stays open, or a frozen server would find them in its socket."""
    async with rig.client() as storage:
        stores = [store for store in storage.caller.access.stores if store.name in names]
        for number in range(OVERRULED):
            call = LedgerCall(requests=(Write(f"vain.{number}", EMPTY, "id", (b"entry",), 1),))
            with contextlib.suppress(StoreError):
                await storage.caller.ask(stores[number % 2], "call", call, Reply, within_s=0.01)
                pytest.fail("two stores acknowledged a write")
            await asyncio.sleep(0.015)


async def make_a_split(rig: Rig) -> Split | None:
    """Freezing each side in turn does what a partition does, and needs no root."""
    await append(rig, "before", BEFORE)
    deposed = await rig.leader()
    companion, *majority = [name for name in STORES if name != deposed]
    minority = [deposed, companion]
    servers = servers_of(rig, minority)
    signal_servers(rig, signal.SIGSTOP, majority)
    await write_in_vain(rig, minority)
    signal_servers(rig, signal.SIGSTOP, minority)
    signal_servers(rig, signal.SIGCONT, majority)

    def has_ended() -> bool:
        """A new server starts with an empty log, so the dead end goes with the old one."""
        return servers_of(rig, minority) != servers

    def is_cut_off(report: Report) -> bool:
        return not report.in_touch or has_ended()

    await append(rig, "during", DURING)
    leader = await rig.leader()
    await rig.wait_for(is_cut_off, *minority)
    head = (await rig.wait_for(lambda report: report.is_confirmed, leader))[leader].head
    if has_ended():
        return None
    return Split(rig, minority, leader, sorted(set(majority) - {leader}), head)


@pytest.fixture
async def split(tmp_path: Path) -> AsyncIterator[Split]:
    async with staged(tmp_path, make_a_split) as made:
        yield made


@pytest.fixture
def rig(split: Split) -> Rig:
    return split.rig


async def assert_nothing_is_lost(rig: Rig) -> None:
    async with rig.client() as storage:
        assert (await patiently(lambda: storage.ledger.read("before"))).entries == BEFORE
        assert (await patiently(lambda: storage.ledger.read("during"))).entries == DURING
    await append(rig, "after", [b"after"])


async def test_a_store_with_a_dead_end_is_not_whole_until_it_has_caught_up(
    rig: Rig, split: Split
) -> None:
    head = split.head
    signal_servers(rig, signal.SIGCONT, split.minority)
    whole: set[str] = set()
    async with asyncio.timeout(120):
        while len(whole) < 2:
            for name, report in (await rig.reports()).items():
                if name in split.minority and report.is_whole:
                    assert head and report.head and report.head.version >= head.version
                    whole.add(name)
    await rig.kill(split.leader, split.followers[0])
    await assert_nothing_is_lost(rig)


async def test_two_stores_with_dead_ends_make_a_quorum_with_the_last_good_one(
    rig: Rig, split: Split
) -> None:
    await rig.kill(split.leader, split.followers[0])
    signal_servers(rig, signal.SIGCONT, split.minority)
    await assert_nothing_is_lost(rig)


async def test_dead_ends_do_not_outlive_a_power_cut(rig: Rig, split: Split) -> None:
    await rig.kill(*STORES)
    rig.wipe(split.leader, split.followers[1])
    await rig.up()
    await assert_nothing_is_lost(rig)
