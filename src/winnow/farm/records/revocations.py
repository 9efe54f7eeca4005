"""Keeps a revocation in force even if the ledger loses it.

The configuration's tokens and keys outlive the ledger. So after the loss of every store's disk, or
after `winnow stores --go-on`, a revoked one would work again. Each coordinator therefore has a file
with the revocations that it has read, and writes back those that the ledger lacks. That is always
right, since a revocation is for good, and the order of revocations does not matter.
"""

import asyncio
import contextlib
import logging
import zlib
from collections.abc import Callable
from pathlib import Path

from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.interface import Ledger, StoreError

logger = logging.getLogger(__name__)

_MOST_IN_AN_APPEND = 1000
# A disk that hangs must not keep the list of tokens from being fresh.
_SAVE_WITHIN_S = 1.0


class RevocationLog:
    """Reads a log in which some or all of the entries are revocations."""

    def __init__(
        self, ledger: Ledger, name: str, is_a_revocation: Callable[[bytes], bool] = bool
    ) -> None:
        self._ledger = ledger
        self._name = name
        self._is_a_revocation = is_a_revocation
        self._path: Path | None = None
        self._known: set[bytes] = set()
        self._lacking: set[bytes] = set()  # those of the file that the ledger has not shown
        self._saved_count = 0
        self._saving: asyncio.Task[None] | None = None

    def remember_in(self, folder: Path, farm_id: str) -> None:
        """Call it before the first read. A damaged line of the file costs only its own entry."""
        self._path = folder / f"revoked-{self._name}-{farm_id}"
        with contextlib.suppress(OSError):
            lines = self._path.read_bytes().splitlines(keepends=True)
            self._known = {line[9:-1] for line in lines if line == _line_of(line[9:-1])}
        self._lacking, self._saved_count = {*self._known}, len(self._known)

    async def read(self, after: int) -> tuple[list[bytes], int]:
        """Gives the entries above that version, then any that the ledger has lost, and the log's
        version.
        """
        page = await self._ledger.read(self._name, after)
        if self._path is None:
            return page.entries, page.version
        self._known.update(filter(self._is_a_revocation, page.entries))
        if len(self._known) > self._saved_count and (not self._saving or self._saving.done()):
            self._saving = asyncio.create_task(self._save(self._path))
            await asyncio.wait([self._saving], timeout=_SAVE_WITHIN_S)
        self._lacking.difference_update(page.entries)
        if lacking := sorted(self._lacking):
            logger.warning("the ledger has lost %d revocations, which are put back", len(lacking))
            with contextlib.suppress(StoreError):  # the next read tries again
                await self._ledger.append(self._name, lacking[:_MOST_IN_AN_APPEND], page.version)
        return page.entries + lacking, page.version

    async def _save(self, path: Path) -> None:
        lines = [*map(_line_of, self._known)]
        try:
            await asyncio.to_thread(write_private, path, b"".join(lines))
            self._saved_count = len(lines)
        except OSError as error:
            logger.warning("%s cannot be written: %s", path, error)


def _line_of(entry: bytes) -> bytes:
    return b"%08x %s\n" % (zlib.crc32(entry), entry)
