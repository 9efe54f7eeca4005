"""Missing copies are fetched again, in whichever call another store hangs."""

import asyncio
import contextlib
from collections.abc import AsyncIterable, AsyncIterator, Sequence
from pathlib import Path

import pytest

from bench.storage.rig import until
from tests.farm.storage.blobs.test_wholeness import Peer, repairing
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.blobs import repair
from winnow.farm.storage.blobs.remote import CallFailedError, Deletion, Listing, by_preference
from winnow.farm.storage.blobs.sealed import Key
from winnow.trace.hashing import CHUNK_BYTES, blob_id

pytestmark = pytest.mark.anyio

NAMES = ["own", "slow", "third", "fourth"]
TRACES = [b"trace %d" % number for number in range(80)]
AT_HOME = [data for data in TRACES if "own" in by_preference(NAMES, blob_id(data))[:3]]


class Hanging(Peer):
    """It never answers the call that `hangs_in` names, and answers all others at once."""

    hangs_in = ""
    has_hung = False

    def distrust(self) -> None:
        self.is_distrusted = True

    def path_of(self, data: bytes) -> Path:
        return self.folder._path(Key(blob_id(data)))

    async def _enter(self, call: str) -> None:
        if call == self.hangs_in:
            self.has_hung = True
            await asyncio.Future()

    async def listing(self, prefix: str) -> Listing:
        await self._enter("listing")
        return await super().listing(prefix)

    async def read_small(self, keys: Sequence[Key]) -> dict[Key, bytes]:
        await self._enter("read_small")
        return await super().read_small(keys)

    async def deletions(self, keys: Sequence[Key]) -> dict[Key, Deletion]:
        await self._enter("deletions")
        return dict(self.folder.deletions(keys))

    async def confirm(self, key: Key) -> None:
        await self._enter("confirm")
        try:
            await self.folder.confirm(key)
        except StoreError as error:
            raise CallFailedError(self.name, str(error), 503) from None

    @contextlib.asynccontextmanager
    async def read(self, blob_id: str, first: int = 0) -> AsyncIterator[AsyncIterable[bytes]]:
        async def pieces() -> AsyncIterator[bytes]:
            for piece in [each async for each in self.folder.read(blob_id, first)]:
                yield piece
                await self._enter("read" if len(piece) == CHUNK_BYTES else "no call")

        yield pieces()


@pytest.fixture(autouse=True)
def short_waits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(repair, "PASS_EVERY_S", 0.1)
    for module in ("client", "fetching", "listings"):
        monkeypatch.setattr(f"winnow.farm.storage.blobs.{module}.PATIENCE_S", 0.3)


@pytest.mark.parametrize("call", ["confirm", "deletions", "listing"])
async def test_copies_that_vanish_while_another_store_hangs_are_fetched_again(
    tmp_path: Path, call: str
) -> None:
    """Every store has every blob, as after two were away for long. So some copies are spare."""
    own, slow, *others = (Hanging(name, tmp_path, b"deleted", *TRACES) for name in NAMES)
    await slow.folder.delete(Key(blob_id(b"deleted")))
    slow.hangs_in = call
    async with repairing(own, slow, *others):
        await until(lambda: slow.has_hung, 30)
        for data in AT_HOME[:20]:
            own.path_of(data).unlink()
        await until(lambda: all(own.path_of(data).exists() for data in AT_HOME), 30)


@pytest.mark.parametrize("call", ["read_small", "read"])
async def test_a_holder_that_hangs_over_a_copy_is_left_for_another(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, call: str
) -> None:
    larges = (bytes(2 * CHUNK_BYTES) + data for data in TRACES)
    large = next(data for data in larges if by_preference(NAMES, blob_id(data))[0] == "slow")
    own = Hanging("own", tmp_path)
    slow, third = (Hanging(name, tmp_path, large, b"small") for name in NAMES[1:3])
    slow.hangs_in = call
    monkeypatch.setattr("random.sample", lambda *_: [slow, third])
    async with asyncio.timeout(30):
        await repair.Repairer("own", own.folder, [own, slow, third]).repair_once()
    assert slow.has_hung
    assert own.path_of(large).exists() and own.path_of(b"small").exists()


async def test_a_store_that_trickles_the_only_copies_of_some_blobs_holds_up_no_other(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(repair, "FETCH_FOR_S", 1.0)
    own, third = Hanging("own", tmp_path), Hanging("third", tmp_path)
    slow = Hanging("slow", tmp_path, *(bytes(CHUNK_BYTES) + data for data in TRACES[:8]))
    slow.hangs_in = "read"
    async with repairing(own, slow, third):
        await until(lambda: slow.has_hung, 30)
        third.keep(b"later")
        await until(own.path_of(b"later").exists, 30)
