"""Puts back the revocations that a coordinator has kept, if the ledger has lost them.

That is always right, since a revocation is for good (see storage/machines/revocation_files.py).
"""

import contextlib
import logging
from collections.abc import Callable, Iterable
from pathlib import Path

from winnow.farm.storage.access.interface import Ledger, StoreError
from winnow.farm.storage.machines.revocation_files import RevocationFiles

logger = logging.getLogger(__name__)

_MOST_IN_AN_APPEND = 1000


class RevocationLog:
    """Reads a log in which some or all of the entries are revocations."""

    def __init__(
        self, ledger: Ledger, name: str, is_a_revocation: Callable[[bytes], bool] = bool
    ) -> None:
        self.files = RevocationFiles(name)
        self._ledger = ledger
        self._name = name
        self._is_a_revocation = is_a_revocation
        self._lacking: set[bytes] = set()  # those of the files that the ledger has not shown

    def remember_in(self, folders: Iterable[Path], farm_id: str) -> None:
        """Call it before the first read."""
        self.files = RevocationFiles(self._name, farm_id, folders)
        self._lacking = {*self.files.known}

    async def read(self, after: int) -> tuple[list[bytes], int]:
        """Gives the entries above that version, then any that the ledger has lost, and the log's
        version.
        """
        page = await self._ledger.read(self._name, after)
        self.files.keep(filter(self._is_a_revocation, page.entries))
        self._lacking.difference_update(page.entries)
        if lacking := sorted(self._lacking):
            logger.warning("the ledger has lost %d revocations, which are put back", len(lacking))
            with contextlib.suppress(StoreError):  # the next read tries again
                await self._ledger.append(self._name, lacking[:_MOST_IN_AN_APPEND], page.version)
        return page.entries + lacking, page.version
