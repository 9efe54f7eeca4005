"""Copies all that can be read from the disks of a dead farm into the stores of a new one.

It only reads the old disks, and may be run again if it is interrupted. It is a last resort: a write
was acknowledged once three stores had it, and all three may be among those that are gone.
"""

import asyncio
import collections
import datetime
import functools
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from winnow.farm.launcher.blocks import Located, blocks_in, read_block
from winnow.farm.launcher.disk import identify
from winnow.farm.store.client import ReplicatedStorage
from winnow.farm.store.interface import EMPTY, ConflictError, UnavailableError, UnknownOutcomeError
from winnow.farm.store.ledger import LOG_PREFIX, Record
from winnow.farm.store.streams import LEDGER, SHELVES
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import Manifest

APPENDS_AT_ONCE = 128
BLOBS_AT_ONCE = 8
TRIES = 10

Result = TypeVar("Result")


class Salvaged(Struct, frozen=True):
    logs: int
    appends: int
    blobs: int
    # Whatever was acknowledged after this may have been only on the stores that are gone.
    vouched_until: datetime.datetime
    lost_messages: int  # of the ledger, before that time; any log may lack its end
    cut_logs: tuple[str, ...]  # kept only up to a hole
    broken_blobs: tuple[str, ...]  # left out: damaged, or never finished
    unread_blob_bytes: int  # on the best disk; whole small blobs may have been in them


@dataclass
class Remains:
    """The good messages on some disks."""

    ledger: dict[int, Located] = field(default_factory=dict)
    pieces: dict[str, dict[str, Located]] = field(default_factory=dict)  # by blob, then by hash
    last_time_ns: dict[str, int] = field(default_factory=dict)  # by stream
    unread_bytes: dict[str, int] = field(default_factory=dict)  # by shelf
    forked_at: int | None = None  # where two disks tell different stories


def survey(disks: Sequence[Path], new_farm_id: str) -> Remains:
    farm_ids = {farm_id for disk in disks if (farm_id := identify(disk))}
    if len(farm_ids) > 1:
        raise BadInputError(f"these disks are from different farms: {', '.join(sorted(farm_ids))}")
    if new_farm_id in farm_ids:
        raise BadInputError("these are the farm's own disks: salvage needs a new farm to fill")
    remains = Remains()
    for disk in disks:
        # This finds replicas that were set aside, too.
        folders = [path.parent for path in disk.glob("**/streams/*/msgs")]
        if not folders:
            raise BadInputError(f"{disk} holds no store's data: name the folders given to --dir")
        for folder in folders:
            _survey_replica(folder, folder.name, remains)
    if not remains.ledger:
        raise BadInputError("none of these disks has the ledger, which is on store1 to store5")
    return remains


def _survey_replica(folder: Path, stream: str, remains: Remains) -> None:
    blocks = [read_block(path, stream) for path in blocks_in(folder)]
    messages = [message for block in blocks for message in block.messages]
    # Our checksum does not cover the time, so one flipped bit must not decide it.
    last_time_ns = min((message.time_ns for message in messages[-2:]), default=0)
    remains.last_time_ns[stream] = max(last_time_ns, remains.last_time_ns.get(stream, 0))
    if stream == LEDGER:
        for message in _well_numbered(messages):
            other = remains.ledger.setdefault(message.sequence, message)
            if other is not message and other.read() != message.read():
                remains.forked_at = min(message.sequence, remains.forked_at or message.sequence)
        return
    unread_bytes = sum(block.damaged_bytes for block in blocks)
    remains.unread_bytes[stream] = min(unread_bytes, remains.unread_bytes.get(stream, unread_bytes))
    deleted = set().union(*(block.deleted for block in blocks))
    for message in messages:
        _, *names = message.subject.split(".")
        if len(names) == 2 and message.sequence not in deleted:
            remains.pieces.setdefault(names[0], {}).setdefault(names[1], message)


def _well_numbered(messages: Sequence[Located]) -> Iterable[Located]:
    """Nor does it cover the sequence number, so a neighbour must bear that out."""
    for index, message in enumerate(messages):
        before = messages[index - 1].sequence if index else 0
        after = messages[index + 1].sequence if index + 1 < len(messages) else None
        if message.sequence == before + 1 or message.sequence + 1 == after:
            yield message


async def salvage(remains: Remains, storage: ReplicatedStorage, scratch: Path) -> Salvaged:
    if remains.forked_at is not None:
        raise BadInputError(
            f"the disks disagree from message {remains.forked_at} of the ledger on, so the farm"
            " went back in time and carried on: salvage from the disks of one side only"
        )
    await storage.require_writable()
    broken_blobs = await _copy_blobs(remains, storage, scratch)
    records, cut_logs = _unbroken(remains)
    logs = await _copy_ledger(records, storage)
    time_ns = min(remains.last_time_ns.get(stream, 0) for stream in (LEDGER, *SHELVES))
    return Salvaged(
        logs=logs,
        appends=len(records),
        blobs=len(remains.pieces) - len(broken_blobs),
        vouched_until=datetime.datetime.fromtimestamp(time_ns // 10**9, datetime.UTC),
        lost_messages=max(remains.ledger) - len(remains.ledger),
        cut_logs=tuple(sorted(cut_logs)),
        broken_blobs=tuple(sorted(broken_blobs)),
        unread_blob_bytes=sum(remains.unread_bytes.values()),
    )


async def _copy_blobs(remains: Remains, storage: ReplicatedStorage, scratch: Path) -> list[str]:
    broken = []
    waiting = iter(remains.pieces.items())

    async def copy_some(spool: Path) -> None:
        for blob_id, found in waiting:
            manifest = Manifest.decode(found[blob_id].read()) if blob_id in found else None
            if manifest is None or not found.keys() >= set(manifest.chunks):
                broken.append(blob_id)
                continue
            with spool.open("wb") as stream:
                stream.writelines(found[name].read() for name in manifest.chunks)
            # A dying disk may not give the same bytes twice.
            if await _patiently(lambda: storage.blobs.put(spool)) != blob_id:
                broken.append(blob_id)

    await asyncio.gather(*(copy_some(scratch / str(number)) for number in range(BLOBS_AT_ONCE)))
    return broken


def _record(message: Located) -> Record:
    record = Record.decode(message.read())
    if record is None:
        raise BadInputError(f"{message.path} changed while it was read: stop its store, or copy it")
    return record


def _unbroken(remains: Remains) -> tuple[list[Located], set[str]]:
    """Each log up to its first hole, and the names of those that have one."""
    heads: dict[str, int] = collections.defaultdict(lambda: EMPTY)
    kept, cut = [], set()
    for sequence, message in sorted(remains.ledger.items()):
        if message.subject.startswith(LOG_PREFIX):
            record = _record(message)
            if record.after != heads[record.log] or record.log in cut:
                cut.add(record.log)
            else:
                heads[record.log] = sequence
                kept.append(message)
    return kept, cut


async def _copy_ledger(messages: Sequence[Located], storage: ReplicatedStorage) -> int:
    """In nearly the old order, and under the old write ids, so that a second run adds nothing."""
    versions: dict[str, int] = {}

    async def copy(records: Sequence[Record]) -> None:
        for record in records:
            log, after = record.log, versions.get(record.log, EMPTY)
            append = functools.partial(
                storage.ledger.append, log, record.entries, after, record.write_id
            )
            try:
                versions[log] = await _patiently(append)
            except ConflictError as error:
                raise BadInputError(
                    f"the new farm has a log {log} of its own: salvage into a farm whose"
                    " coordinators have never run"
                ) from error

    for start in range(0, len(messages), APPENDS_AT_ONCE):
        by_log = collections.defaultdict(list)
        for record in map(_record, messages[start : start + APPENDS_AT_ONCE]):
            by_log[record.log].append(record)
        await asyncio.gather(*map(copy, by_log.values()))
    return len(versions)


async def _patiently(write: Callable[[], Awaitable[Result]]) -> Result:
    for _ in range(TRIES - 1):
        try:
            return await write()
        except (UnavailableError, UnknownOutcomeError):
            await asyncio.sleep(2)
    return await write()
