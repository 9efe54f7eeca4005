"""The main cases of test_reverts.py and test_dead_ends.py, on the stores' own programs."""

import contextlib
import signal
from pathlib import Path

import pytest

from bench.storage.rig import Rig, patiently
from tests.farm.storage.ledger.cables import cabled_stores
from tests.farm.storage.ledger.saving import ENTRIES, entries_of
from tests.farm.storage.ledger.test_dead_ends import OVERRULED
from tests.farm.storage.ledger.voters import write_of
from winnow.farm.config import QUORUM
from winnow.farm.storage.access.calls import Caller, LedgerCall, Reply
from winnow.farm.storage.access.interface import EMPTY, StoreError
from winnow.farm.storage.access.lease import Lease

pytestmark = pytest.mark.anyio


async def append_entries(rig: Rig, log: str) -> None:
    async with rig.client(f"writer-of-{log}") as storage:
        await patiently(lambda: storage.ledger.read(log))
        lease = Lease(storage.ledger, log, EMPTY)
        for entry in ENTRIES:
            await lease.append([entry])


@pytest.mark.parametrize(("count", "is_the_leader"), [(5, True), (6, False), (6, True)])
async def test_a_reverted_store_makes_no_quorum_with_laggards_and_an_empty_disk(
    tmp_path: Path, count: int, is_the_leader: bool
) -> None:
    async with cabled_stores(tmp_path, count) as cables:
        rig = cables.rig
        leader = await rig.leader()
        reverted = leader if is_the_leader else max(set(rig.stores) - {leader})
        wiped, holder, other_holder, *laggards = sorted(set(rig.stores) - {reverted})
        blob_servers = set(rig.children(reverted)) - set(rig.server_pids(reverted))
        async with cables.undone(reverted):
            cables.unplug(*laggards)
            await append_entries(rig, "job")
            rig.signal(signal.SIGSTOP, holder, other_holder)
            await rig.kill(wiped)
        rig.wipe(wiped)
        rig.start(wiped)
        cables.plug_in(*laggards)
        # This reader is new, so it remembers nothing of how far the ledger had got.
        async with rig.client("newcomer") as storage:
            with pytest.raises(TimeoutError):
                await patiently(lambda: storage.ledger.read("job"), 20)
        assert "may have gone back in time" in rig.farm.log_of(reverted).read_text()
        assert blob_servers and blob_servers.isdisjoint(rig.children(reverted))
        assert not (await rig.wait_for(bool, reverted))[reverted].is_sure

        rig.signal(signal.SIGCONT, holder, other_holder)
        await rig.whole(*rig.stores)
        assert await entries_of(rig) == ENTRIES
        assert not [*tmp_path.glob("nodes/*/ledger/set-aside-*")]


@pytest.mark.parametrize("ending", ["catching up", "two are lost", "a power cut"])
async def test_stores_that_took_writes_in_vain_undo_none_that_the_others_acknowledged(
    tmp_path: Path, ending: str
) -> None:
    async with cabled_stores(tmp_path, 6) as cables:
        rig = cables.rig
        await append_entries(rig, "before")
        names = sorted(rig.stores, key=(await rig.leader()).__ne__)
        minority, majority = names[:-QUORUM], names[-QUORUM:]
        cables.unplug(*majority)
        async with contextlib.aclosing(Caller(rig.farm.config().store.access)) as caller:
            for number in range(OVERRULED):
                store = caller.members.named(minority[number % 2])
                call = LedgerCall(requests=(write_of(f"vain{number}"),))
                with pytest.raises(StoreError):
                    await caller.ask(store, "call", call, Reply, within_s=0.01)
        cables.unplug(*minority)
        cables.plug_in(*majority)
        await rig.wait_for(lambda report: report.leader in majority, *majority)
        await append_entries(rig, "during")
        doomed = sorted(majority, key=(await rig.leader()).__ne__)[:2]

        if ending == "catching up":
            cables.plug_in(*minority)
            for name in minority:
                head = (await rig.whole(name))[name].head
                assert head and head.version >= 2 * len(ENTRIES)
        await rig.kill(*doomed)
        if ending == "a power cut":
            await rig.kill(*names)
            rig.wipe(*doomed)
            rig.start(*names)
        cables.plug_in(*minority)
        assert await entries_of(rig, "before") == await entries_of(rig, "during") == ENTRIES
        await append_entries(rig, "after")
