"""The sole right to append to one log.

The log's own version enforces it. Taking a lease appends to the log, so whatever the last holder
sends after that fails its compare-and-set, however long it slept and whatever its clock says. When
to take a lease over is the caller's choice, and a wrong guess costs only time.
"""

import asyncio
import uuid
from collections.abc import Sequence

from winnow.farm.store import names
from winnow.farm.store.interface import MAX_APPEND_BYTES, ConflictError, Ledger, StoreError

RETRY_S = 0.25


class DeposedError(ConflictError):
    """Someone else has written to the log, and this lease will never write again."""


class Lease:
    """Appends in the order of the calls, and waits out any failure of storage.

    Calls that arrive while a write is in flight share the next one. A call that is cancelled may
    still be written.
    """

    def __init__(self, ledger: Ledger, log: str, version: int) -> None:
        self.log = log
        self.version = version
        self._ledger = ledger
        self._name = uuid.uuid4().hex
        self._waiting: list[tuple[Sequence[bytes], asyncio.Future[int]]] = []
        self._writer: asyncio.Task[None] | None = None

    @classmethod
    async def take(cls, ledger: Ledger, log: str, after: int, claim: bytes) -> "Lease":
        """Deposes the holder by appending `claim`, unless the log has moved on from `after`."""
        lease = cls(ledger, log, after)
        try:
            await lease.append([claim])
        except asyncio.CancelledError:
            lease.close()
            raise
        return lease

    async def append(self, entries: Sequence[bytes]) -> int:
        """Returns the log's version once the entries are saved, or raises DeposedError."""
        names.check_append(self.log, entries)
        saved = asyncio.get_running_loop().create_future()
        self._waiting.append((entries, saved))
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._write_all())
        version: int = await saved
        return version

    def close(self) -> None:
        """Stops writing, and cancels the calls that wait."""
        if self._writer is not None:
            self._writer.cancel()
        for _, saved in self._waiting:
            saved.cancel()
        self._waiting.clear()

    async def _write_all(self) -> None:
        while self._waiting:
            batch = self._waiting[: self._calls_that_fit()]
            try:
                await self._write([entry for entries, _ in batch for entry in entries])
            except ConflictError:
                for _, saved in self._waiting:
                    if not saved.done():
                        saved.set_exception(DeposedError(f"the lease on {self.log} was taken over"))
                self._waiting.clear()
                return
            del self._waiting[: len(batch)]
            for _, saved in batch:
                if not saved.done():
                    saved.set_result(self.version)

    def _calls_that_fit(self) -> int:
        size_bytes = 0
        for count, (entries, _) in enumerate(self._waiting):
            size_bytes += sum(map(len, entries))
            if size_bytes > MAX_APPEND_BYTES:
                return count
        return len(self._waiting)

    async def _write(self, entries: list[bytes]) -> None:
        write_id = f"{self._name}.{self.version}"
        while True:
            try:
                self.version = await self._ledger.append(self.log, entries, self.version, write_id)
            except ConflictError:
                raise
            except StoreError:
                await asyncio.sleep(RETRY_S)
            else:
                return
