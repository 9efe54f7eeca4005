"""Moves the records of jobs that nobody is likely to ask for again out of the ledger.

A flooded night makes thousands of spot checks that only repeat a known result (packs/counts.py).
Their records go into one blob, and each one's log is replaced by a pointer to that. Such a job is
in no list and no coordinator's memory, but its id still gives its status, history and result.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence

import msgspec
import zstandard

from winnow.farm.model import ids
from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import ARCHIVED, PAGE, Catalog
from winnow.farm.storage.access.interface import EMPTY, Storage

MAGIC = b"winnow jobs 1\n"
_JOBS_IN_AN_ARCHIVE = 250
_ID_DIGITS = 20


async def archive_jobs(storage: Storage, catalog: Catalog, job_ids: Sequence[str]) -> None:
    """Archives those of these jobs that have ended, and are not archived yet."""
    ended = [job for job in map(catalog.get, job_ids) if job and not (job.is_open or job.owner)]
    for start in range(0, len(ended), _JOBS_IN_AN_ARCHIVE):
        jobs = ended[start : start + _JOBS_IN_AN_ARCHIVE]
        blob = await storage.blobs.put(MAGIC + zstandard.compress(msgspec.json.encode(jobs)))
        await asyncio.gather(*(catalog.point_to_archive(job, blob) for job in jobs))


async def find_archived_job(
    storage: Storage, short: str, sees: Callable[[str], bool], listed: Job | None = None
) -> Job | None:
    """The job whose id is `short` or begins with it, among those of the teams that one `sees`.

    `listed` is what the catalog has found. Raises BadInputError if several jobs may be meant.
    """
    is_an_id = ids.SHORTEST_ID <= len(short) <= _ID_DIGITS and short.isascii() and short.isalnum()
    if not is_an_id or (listed and listed.job == short):
        return listed
    found = {listed.job: listed} if listed else {}
    for append in (await storage.ledger.read(f"job.{short}*")).appends:
        if (pointer := append.entries[-1]).startswith(ARCHIVED):
            jobs = jobs_in(await storage.blobs.get(pointer.removeprefix(ARCHIVED).decode()))
            found |= {it.job: it for it in jobs if f"job.{it.job}" == append.log and sees(it.team)}
    return found.get(ids.the_only(short, found) or short)


async def archived_jobs(storage: Storage) -> AsyncIterator[Job]:
    """Every archived job. This is slow, since it reads all the jobs' logs for their pointers."""
    version, seen = EMPTY, set[bytes]()
    while (page := await storage.ledger.read("job.*", version, PAGE)).appends:
        version = page.version
        for pointer in {entry for entry in page.entries if entry.startswith(ARCHIVED)} - seen:
            seen.add(pointer)
            for job in jobs_in(await storage.blobs.get(pointer.removeprefix(ARCHIVED).decode())):
                yield job


def jobs_in(archive: bytes) -> list[Job]:
    return msgspec.json.decode(zstandard.decompress(archive.removeprefix(MAGIC)), type=list[Job])
