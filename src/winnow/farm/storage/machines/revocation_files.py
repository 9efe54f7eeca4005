"""A node's own copies of the revocations that it has read in one of the ledger's logs.

The configuration's tokens and keys outlive the ledger. So after the loss of every store's disk, or
after `winnow stores --go-on`, a revoked one would work again. A node therefore keeps one copy in
its own folder, and one beside its configuration file, where it lasts for as long as the secrets do.

A revocation is for good, and their order does not matter. So the files only grow, and the nodes of
one machine can share one. Each line has a checksum, and a damaged line costs only its own entry.
"""

import asyncio
import contextlib
import logging
import os
import zlib
from collections.abc import Iterable
from pathlib import Path

from winnow.farm.runtime.service import sync_folder
from winnow.farm.storage.access.interface import UnknownOutcomeError

SAVE_WITHIN_S = 10.0

logger = logging.getLogger(__name__)


class _KeptFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.entries: set[bytes] = set()
        self.saving: asyncio.Task[None] | None = None
        self._has_complained = False
        with contextlib.suppress(OSError):
            lines = path.read_bytes().splitlines(keepends=True)
            self.entries = {line[9:-1] for line in lines if line == _line_of(line[9:-1])}

    async def catch_up_with(self, known: set[bytes]) -> None:
        try:
            while new := known - self.entries:
                await asyncio.to_thread(self._append, new)
                self.entries |= new
        except OSError as error:
            if not self._has_complained:
                logger.warning("revocations cannot be kept in %s: %s", self.path, error)
            self._has_complained = True

    def _append(self, entries: set[bytes]) -> None:
        descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        with os.fdopen(descriptor, "ab") as file:
            # The empty line ends one that a crash has cut short.
            file.write(b"".join([b"\n", *map(_line_of, entries)]))
            file.flush()
            os.fsync(descriptor)
        sync_folder(self.path.parent)


class RevocationFiles:
    def __init__(self, log: str, farm_id: str = "", folders: Iterable[Path] = ()) -> None:
        self._files = [_KeptFile(folder / f"revoked-{log}-{farm_id}") for folder in {*folders}]
        self.known: set[bytes] = {entry for file in self._files for entry in file.entries}

    def keep(self, entries: Iterable[bytes]) -> None:
        """Saves them in the background, so that a disk which hangs holds up no reader."""
        self.known.update(entries)
        for file in self._files:
            if len(file.entries) < len(self.known) and (not file.saving or file.saving.done()):
                file.saving = asyncio.create_task(file.catch_up_with(self.known))

    async def saved(self) -> None:
        """Returns once all that is known is synced in each file that can be written."""
        self.keep(())
        savings = [file.saving for file in self._files if file.saving]
        if not savings:
            return
        wanted = {*self.known}
        _, unfinished = await asyncio.wait(savings, timeout=SAVE_WITHIN_S)
        if unfinished or not any(wanted <= file.entries for file in self._files):
            raise UnknownOutcomeError(
                "the revocation is in force, but this coordinator's disk has not taken the copy"
                " that would outlast a lost ledger (repeat the request, or ask another coordinator)"
            )


def _line_of(entry: bytes) -> bytes:
    return b"%08x %s\n" % (zlib.crc32(entry), entry)
