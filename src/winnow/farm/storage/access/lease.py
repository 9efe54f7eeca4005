"""A lease: the sole right to append to one of the logs that the stores replicate.

The log's own version enforces it. Taking a lease appends to the log, so whatever the last holder
sends after that fails its compare-and-set, however long it slept and whatever its clock says. When
to take a lease over is the caller's choice, and a wrong guess costs only time.
"""

import asyncio
import uuid
from collections.abc import Sequence

from winnow.farm.storage.access.interface import ConflictError, Ledger, StoreError

RETRY_S = 0.25


class DeposedError(ConflictError):
    """Someone else has written to the log, and this lease will never write again."""


class Lease:
    """Appends to one log in the order of the calls, and waits out any failure of the stores."""

    def __init__(self, ledger: Ledger, log: str, version: int) -> None:
        self.log = log
        self.version = version
        self._ledger = ledger
        self._turn = asyncio.Lock()

    @classmethod
    async def take(cls, ledger: Ledger, log: str, after: int, claim: bytes) -> "Lease":
        """Takes the sole right to write a log, by appending `claim` to it.

        The last holder's writes fail from then on. Raises DeposedError if the log is no longer at
        version `after`.
        """
        lease = cls(ledger, log, after)
        await lease.append([claim])
        return lease

    async def append(self, entries: Sequence[bytes]) -> None:
        """Appends entries to the log, and returns once they are saved.

        Raises DeposedError if someone else has taken the log over. A call that is cancelled may
        still be written, and the next call then raises that error too.
        """
        write_id = uuid.uuid4().hex
        async with self._turn:
            while True:
                try:
                    self.version = await self._ledger.append(
                        self.log, entries, self.version, write_id
                    )
                except ConflictError:
                    raise DeposedError(f"the lease on {self.log} was taken over") from None
                except StoreError:
                    await asyncio.sleep(RETRY_S)
                else:
                    return
