"""Carries revocations over a restore, since a machine's key or a token is revoked for good.

The operator could not simply repeat those revocations. A host's name stands only for the keys that
the ledger knows of, and a backup may be older than the key that was stolen.
"""

import contextlib
import logging
import secrets
import sqlite3
import tempfile
from functools import partial
from pathlib import Path

import msgspec

from winnow.farm.config import Access
from winnow.farm.records import tokens
from winnow.farm.storage.access.calls import Caller, Read, Write
from winnow.farm.storage.access.interface import EMPTY, StoreError, UnavailableError
from winnow.farm.storage.access.ledger import RECORD_FORMAT
from winnow.farm.storage.ledger.copy import Copy, DamagedCopyError, send
from winnow.farm.storage.ledger.quorum import most_advanced
from winnow.farm.storage.machines.keys import REVOKED_LOG
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

_NOT_REPLACED = "the farm's ledger was not replaced, since its revocations cannot be read"


async def carry_over(access: Access, backup: Copy) -> None:
    """Adds the machines and tokens that the farm has revoked to a copy of a backup's ledger."""
    for log, entries in (await _entries_on_the_farm(access)).items():
        known, version = _entries_in(backup, log)
        kept = tokens.outlasting_a_restore(entries, known) if log == tokens.LOG else entries
        if new := tuple(sorted(kept - known)):
            backup.apply([[Write(log, version, secrets.token_hex(16), new, RECORD_FORMAT)]])


async def _entries_on_the_farm(access: Access) -> dict[str, set[bytes]]:
    """Reads the most advanced copy that is not damaged, since such a farm may lack a quorum.

    Raises UnavailableError if no store with that copy can give it now.
    """
    obstacle: Exception | None = None
    async with contextlib.aclosing(Caller(access)) as caller:
        reports = await caller.reports(access.voters)
        heads = {name: each.head for name, each in reports.items()}
        while (name := most_advanced(heads)) and (head := heads.pop(name)) and head.version:
            (store,) = (each for each in access.voters if each.name == name)
            try:
                with (
                    tempfile.TemporaryDirectory() as scratch,
                    contextlib.closing(Copy(Path(scratch) / "ledger.sqlite")) as copy,
                ):
                    await copy.open()
                    take = partial(copy.take, epoch=head.epoch, is_new=True)
                    await send(partial(caller.snapshot, store), None, take)
                    return {log: _entries_in(copy, log)[0] for log in (REVOKED_LOG, tokens.LOG)}
            except (StoreError, DamagedCopyError) as error:
                logger.warning("the revocations that %s knows cannot be read: %s", name, error)
                if not isinstance(error, DamagedCopyError):
                    obstacle = error
                    heads = {other: its for other, its in heads.items() if its == head}
            except (sqlite3.Error, OSError) as error:
                raise BadInputError(f"{_NOT_REPLACED}: {error} (make room in TMPDIR)") from error
    if obstacle:
        raise UnavailableError(f"{_NOT_REPLACED}: {obstacle} (restart the stores)")
    return {}


def _entries_in(copy: Copy, log: str) -> tuple[set[bytes], int]:
    """The entries of one log, and its version."""
    entries: set[bytes] = set()
    version = EMPTY
    while found := copy.apply([[Read(log, version, None)]])[0].answers[0].found:
        version = found[-1][0]
        for _, record in found:
            entries.update(msgspec.msgpack.decode(record, type=Write).entries)
    return entries, version
