"""Moves the logs of ended jobs out of the ledger, the farm's replicated log, to keep that small.

A job's log has an entry or three for each replay, and is most of what the ledger ever holds. Once
the job is over, the entries go into one stored file (a blob), and a last append, which names that,
replaces them:

    Claimed, Outlined, Started 1, Permitted 1, ... 4,000 more    becomes    Archived(blob)

That append is a compare-and-set like any other, so nothing can be added in between and lost.
"""

import asyncio
import contextlib
import logging

import msgspec
import zstandard

from winnow.farm.model.jobs import Job
from winnow.farm.records import history
from winnow.farm.records.readable import UNREADABLE, salvage_job
from winnow.farm.storage.access.interface import EMPTY, ConflictError, Storage

logger = logging.getLogger(__name__)

# This log's last entry is the version of the ledger up to which ended jobs have been archived.
CURSOR_LOG = "archive"
RECORDS_AT_ONCE = 200
JOBS_AT_ONCE = 4
# A shorter log stays in the ledger, where it takes less room than three copies of a blob would.
LEAST_BYTES = 4096


async def read_history(storage: Storage, job_id: str) -> list[bytes]:
    """The entries of a job's log, from the ledger or from the blob to which they were moved."""
    entries = (await storage.ledger.read(history.log_name(job_id))).entries
    if entries and isinstance(last := history.decode(entries[-1]).entry, history.Archived):
        packed = zstandard.decompress(await storage.blobs.get(last.blob))
        return msgspec.msgpack.decode(packed, type=list[bytes])
    return entries


async def archive_ended_jobs(storage: Storage) -> None:
    """Moves the logs of jobs that have lately ended out of the replicated log, and into files.

    That keeps the replicated log small. It carries on from where any coordinator last stopped, and
    two may safely run it at once.
    """
    slots = asyncio.Semaphore(JOBS_AT_ONCE)

    async def archive(job_id: str) -> None:
        async with slots:
            try:
                await _archive(storage, history.log_name(job_id))
            except UNREADABLE as error:
                logger.error("the history of job %s stays in the ledger: %s", job_id, error)

    cursor = await storage.ledger.read(CURSOR_LOG)
    done_up_to, version = int((cursor.entries or [b"0"])[-1]), cursor.version
    while (page := await storage.ledger.read("job.*", done_up_to, RECORDS_AT_ONCE)).appends:
        jobs = [_job_in(each.log.removeprefix("job."), each.entries[-1]) for each in page.appends]
        ended = {job.job for job in jobs if not job.is_open and job.owner is None}
        await asyncio.gather(*map(archive, ended))
        done_up_to = page.version
        try:
            entry = b"%d" % done_up_to
            version = await storage.ledger.append(CURSOR_LOG, [entry], version, keep_up_to=EMPTY)
        except ConflictError:
            return
        if len(page.appends) < RECORDS_AT_ONCE:
            return


def _job_in(job_id: str, record: bytes) -> Job:
    try:
        return msgspec.json.decode(record, type=Job)
    except UNREADABLE as error:
        return salvage_job(job_id, record, None, str(error))


async def _archive(storage: Storage, log: str) -> None:
    while True:
        page = await storage.ledger.read(log)
        entries = page.entries
        if sum(map(len, entries)) < LEAST_BYTES:
            return
        if isinstance(history.decode(entries[-1]).entry, history.Archived):
            return
        packed = await asyncio.to_thread(zstandard.compress, msgspec.msgpack.encode(entries))
        pointer = history.encode(
            history.Archived(await storage.blobs.put(packed)), storage.ledger.unix_s()
        )
        # The owner of a job that was cancelled may not have heard of that yet.
        with contextlib.suppress(ConflictError):
            await storage.ledger.append(log, [pointer], page.version, keep_up_to=EMPTY)
            return
