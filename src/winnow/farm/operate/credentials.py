"""Keeps a restore from bringing back a token, a sign-in or a machine's key.

A backup is no authority on who may use the farm, since it lacks every later revocation. So a
restored ledger gets the tokens and revocations of the farm's present one, and every other token of
the backup is void. The tokens and keys in the configuration cannot be voided that way. If the farm
has lost its ledger, nothing says which of them were revoked, and they must be replaced first.
"""

import contextlib
import logging
import secrets
import sqlite3
import tempfile
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from winnow.farm.config import Access
from winnow.farm.records import tokens
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.calls import Caller, Read, Write
from winnow.farm.storage.access.interface import EMPTY, StoreError, UnavailableError
from winnow.farm.storage.access.ledger import RECORD_FORMAT
from winnow.farm.storage.ledger import epochs
from winnow.farm.storage.ledger.copy import Copy, DamagedCopyError, send
from winnow.farm.storage.ledger.quorum import most_advanced
from winnow.farm.storage.machines.keys import REVOKED_LOG
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

_NOT_REPLACED = "the farm's ledger was not replaced, since its revocations cannot be read"
_SECRETS_FILE, _DOUBTED_FILE = "secrets.sha256", "doubted.sha256"


class _Present(NamedTuple):
    """What the farm's own ledger says."""

    tokens: list[bytes]
    revoked_machines: list[bytes]
    has_every_revocation: bool  # that was made since the backup


def note_secrets(access: Access, folder: Path) -> None:
    write_private(folder / _SECRETS_FILE, f"{access.farm_id} {_hash_of_secrets(access)}".encode())


def _hash_of_secrets(access: Access) -> str:
    return tokens.derived(access.ledger_secret, "backup")


def _words_in(path: Path) -> list[str]:
    return path.read_text(errors="replace").split() if path.is_file() else []


def _require_secrets_newer_than_the_loss(access: Access, folder: Path) -> None:
    """Secrets that are only newer than the backup may have been revoked in the lost ledger too.

    So the first try notes which secrets the farm has now, and a later one accepts any others.
    """
    own = _hash_of_secrets(access)
    doubted = _words_in(folder / _DOUBTED_FILE)
    if doubted and own not in doubted + _words_in(folder / _SECRETS_FILE):
        return
    with contextlib.suppress(OSError):  # a backup may be read-only
        write_private(folder / _DOUBTED_FILE, own.encode())
    raise BadInputError(
        "the ledger was not restored: too few stores show the farm's own, so a token or a key"
        " that was revoked after the backup might work again. If that ledger is lost, run"
        " `winnow configure --rotate-secrets`, restart every node, and restore again. If you have"
        " done that since the loss, or if nothing was revoked, add --keep-secrets"
    )


async def carry_over(access: Access, backup: Copy, source: Path, keeps_secrets: bool) -> None:
    """Gives a copy of a backup's ledger the farm's present tokens and revocations.

    `keeps_secrets` is the operator's word that none of the farm's present secrets was revoked.
    """
    present = await _read_the_farm(access, backup)
    folder = source if source.is_dir() else source.parent
    noted, has_writes = _words_in(folder / _SECRETS_FILE), _first_append(backup, EMPTY) is not None
    is_an_old_backup = not noted and (folder / "ledger.sqlite").exists()
    is_this_farms = access.farm_id in noted or (is_an_old_backup and _has_voters_of(access, backup))
    is_lost = has_writes and is_this_farms and not present.has_every_revocation
    if is_lost and not keeps_secrets:
        _require_secrets_newer_than_the_loss(access, folder)
    with contextlib.suppress(OSError):  # it says nothing of the next loss
        (folder / _DOUBTED_FILE).unlink()
    keeps_tokens = is_lost and _hash_of_secrets(access) in noted
    known, _ = _entries_in(backup, tokens.LOG)
    _append(backup, tokens.LOG, tokens.entries_for_a_restore(present.tokens, known, keeps_tokens))
    known, _ = _entries_in(backup, REVOKED_LOG)
    _append(backup, REVOKED_LOG, sorted({*present.revoked_machines} - {*known}))


def _has_voters_of(access: Access, backup: Copy) -> bool:
    """An old backup does not name its farm. If all voters were replaced, it may be this one."""
    voters = backup.head.epoch.voters if backup.head else ()
    return all(store.is_a_replacement for store in access.voters) or any(
        voter.startswith(store.issued_identity) for store in access.voters for voter in voters
    )


def _append(copy: Copy, log: str, entries: list[bytes]) -> None:
    if entries:
        _, version = _entries_in(copy, log)
        copy.apply([[Write(log, version, secrets.token_hex(16), tuple(entries), RECORD_FORMAT)]])


async def _read_the_farm(access: Access, backup: Copy) -> _Present:
    """Reads the most advanced copy that is not damaged, since such a farm may lack a quorum.

    Raises UnavailableError if no store with that copy can give it now.
    """
    obstacle: Exception | None = None
    damaged: set[str] = set()
    async with contextlib.aclosing(Caller(access)) as caller:
        reports = await caller.reports(access.voters)
        epochs.require_this_release(reports)
        if len(reports) < access.quorum:
            raise UnavailableError(f"{_NOT_REPLACED}: too few stores answer (start the others)")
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
                    # A quorum has each revocation, so it is among so many copies.
                    sound = (it.head for its_name, it in reports.items() if its_name not in damaged)
                    copies = sum(bool(each and each.version) for each in sound)
                    are_enough = copies + access.quorum > len(access.voters)
                    return _Present(
                        _entries_in(copy, tokens.LOG)[0],
                        _entries_in(copy, REVOKED_LOG)[0],
                        are_enough and _has_a_past_in_common(copy, backup),
                    )
            except (StoreError, DamagedCopyError) as error:
                logger.warning("the revocations that %s knows cannot be read: %s", name, error)
                if isinstance(error, DamagedCopyError):
                    damaged.add(name)
                else:
                    obstacle = error
                    heads = {other: its for other, its in heads.items() if its == head}
            except (sqlite3.Error, OSError) as error:
                raise BadInputError(f"{_NOT_REPLACED}: {error} (make room in TMPDIR)") from error
    if obstacle:
        raise UnavailableError(f"{_NOT_REPLACED}: {obstacle} (restart the stores)")
    return _Present([], [], has_every_revocation=False)


def _has_a_past_in_common(farm: Copy, backup: Copy) -> bool:
    """False for a ledger that was begun anew on empty disks. Each append has a random id."""
    oldest = [found for copy in (farm, backup) if (found := _first_append(copy, EMPTY))]
    if len(oldest) < 2:
        return False
    # Appends are dropped as they are superseded, so the oldest of the later copy is in both.
    version, _ = max(oldest)
    return _first_append(farm, version - 1) == _first_append(backup, version - 1)


def _first_append(copy: Copy, after: int) -> tuple[int, bytes] | None:
    reads = [Read(logs, after, 1) for logs in ("*", "*.*", "*.*.*")]
    return min((it for each in copy.apply([reads])[0].answers for it in each.found), default=None)


def _entries_in(copy: Copy, log: str) -> tuple[list[bytes], int]:
    """The entries of one log, and its version."""
    entries: list[bytes] = []
    version = EMPTY
    while found := copy.apply([[Read(log, version, None)]])[0].answers[0].found:
        version = found[-1][0]
        for _, record in found:
            entries += msgspec.msgpack.decode(record, type=Write).entries
    return entries, version
