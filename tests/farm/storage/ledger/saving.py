"""What the tests of the stores save, and how they check that it is still there."""

import pytest

from bench.storage.rig import Rig, patiently
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.access.lease import Lease

ENTRIES = [b"entry %02d of the ledger" % number for number in range(30)]
BLOB = b"a trace" * 500_000


async def save_things(rig: Rig, log: str = "job", client: str = "client") -> str:
    async with rig.client(client) as storage:
        lease = Lease(storage.ledger, log, EMPTY)
        for entry in ENTRIES:
            await lease.append([entry])
        return await patiently(lambda: storage.blobs.put(BLOB))


async def entries_of(rig: Rig, log: str = "job") -> list[bytes]:
    async with rig.client("reader") as storage:
        return (await patiently(lambda: storage.ledger.read(log))).entries


async def assert_saved(rig: Rig, blob_id: str) -> None:
    assert await entries_of(rig) == ENTRIES
    async with rig.client("reader") as storage:
        assert await patiently(lambda: storage.blobs.get(blob_id)) == BLOB


async def assert_saved_without(rig: Rig, blob_id: str, first: str, second: str) -> None:
    """Kills two stores of a farm of five voters, and starts the second again.

    The ledger must answer with one lost, and must wait with two.
    """
    await rig.kill(first)
    assert await entries_of(rig) == ENTRIES
    await rig.kill(second)
    async with rig.client("reader") as storage:
        assert await patiently(lambda: storage.blobs.get(blob_id)) == BLOB
        with pytest.raises(TimeoutError):
            await patiently(lambda: storage.ledger.append("two-lost", [b"x"], EMPTY, "once"), 3)
    rig.start(second)
    assert await entries_of(rig) == ENTRIES
