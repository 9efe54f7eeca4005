"""Every job's latest record, as one coordinator has read it from the ledger.

It is only a cache. A client is answered after a `refresh` that began after its request, so it sees
all that anyone has seen, through whichever coordinator. Every change is a compare-and-set.
"""

import asyncio
import sqlite3
import uuid
from collections.abc import Callable, Iterator
from typing import Literal

import msgspec
from msgspec.structs import replace

from winnow.farm import ids
from winnow.farm.jobs import NIGHTS, Job
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.store.interface import (
    EMPTY,
    ConflictError,
    Ledger,
    StoreError,
    UnknownOutcomeError,
)

SETTLE_TRIES = 3
PAGE = 2000
LONGEST_RUN_S = 2 * 86_400  # from its submission; it bounds a look back through the jobs
MEMORY_KIB = 32 * 1024

_SCHEMA = """
CREATE TABLE jobs (
    job TEXT PRIMARY KEY, first INTEGER, last INTEGER,
    state TEXT, kind TEXT, job_group TEXT, trace TEXT, part_of TEXT, record BLOB
);
CREATE INDEX by_age ON jobs (first);
CREATE INDEX by_state ON jobs (state, first);
CREATE INDEX by_group ON jobs (job_group, first);
CREATE INDEX by_trace ON jobs (trace);
CREATE INDEX by_night ON jobs (part_of, last);
"""

_decoder = msgspec.json.Decoder(Job)


async def append_settled(
    ledger: Ledger, log: str, entry: bytes, after: int, keep_up_to: int | None = None
) -> int:
    """An append that tries to find out what became of a write that was not acknowledged."""
    write_id = uuid.uuid4().hex
    try:
        return await ledger.append(log, [entry], after, write_id, keep_up_to)
    except UnknownOutcomeError:
        for _ in range(SETTLE_TRIES):
            try:
                return await ledger.append(log, [entry], after, write_id, keep_up_to)
            except ConflictError:
                raise
            except StoreError:
                await asyncio.sleep(0.25)
        raise


def _rewritten(record: bytes, old: Job, new: Job) -> bytes:
    """Keeps whatever a newer coordinator has put in the record that this one does not know."""
    if record == msgspec.json.encode(old):
        return msgspec.json.encode(new)
    before, after = msgspec.to_builtins(old), msgspec.to_builtins(new)
    changes = {name: value for name, value in after.items() if before.get(name) != value}
    return msgspec.json.encode(after | msgspec.json.decode(record) | changes)


class Catalog:
    def __init__(self, ledger: Ledger) -> None:
        self.held: dict[str, Job] = {}  # those that have an owner
        self.on_claim: Callable[[str], None] = lambda owner: None
        self.on_change: list[Callable[[Job], None]] = []
        # These get every record, in the ledger's order. Our own writes reach `on_change` sooner.
        self.on_read: list[Callable[[Job], None]] = []
        self.on_create: Callable[[], None] = lambda: None  # once we have saved a new job
        self._ledger = ledger
        self.read_up_to = EMPTY
        self.newest_write = EMPTY  # of our own
        # With no name, SQLite spills what does not fit in memory to a file that it deletes.
        self._database = sqlite3.connect("", isolation_level=None)
        self._database.execute("PRAGMA journal_mode = OFF")
        self._database.execute(f"PRAGMA cache_size = -{MEMORY_KIB}")
        self._database.executescript(_SCHEMA)
        # For a job and the version of a count that we wrote: that of its last other record.
        self._counts: dict[tuple[str, int], int] = {}
        self._reads = SharedRead(self._read)

    async def refresh(self) -> None:
        await self._reads.join()

    def get(self, job_id: str) -> Job | None:
        record, _ = self._look_up(job_id)
        return None if record is None else _decoder.decode(record)

    def starting_with(self, short: str, column: Literal["job", "trace"]) -> list[str]:
        """A few of the ids of jobs, or of their traces."""
        query = f"SELECT DISTINCT {column} FROM jobs WHERE {column} BETWEEN ? AND ? LIMIT 5"
        rows = self._database.execute(query, [short, f"{short}~"])
        return ids.starting_with(short, (each for (each,) in rows))

    def find(self, short: str) -> Job | None:
        """By its id, or by the start of that."""
        return self.get(short) or self.get(
            ids.the_only(short, self.starting_with(short, "job")) or short
        )

    def records(
        self, filters: dict[str, str], before: str | None, limit: int
    ) -> list[tuple[str, bytes]]:
        """Ids and JSON, newest first. A filter's key is a column, such as `state`."""
        conditions = [f"{column} = ?" for column in filters]
        values: list[str | int] = list(filters.values())
        if before is not None:
            conditions.append("first < (SELECT first FROM jobs WHERE job = ?)")
            values.append(before)
        where = " AND ".join(conditions) or "1"
        query = f"SELECT job, record FROM jobs WHERE {where} ORDER BY first DESC LIMIT ?"
        return self._database.execute(query, [*values, limit]).fetchall()

    def runs_since(self, since_unix_s: float) -> Iterator[Job]:
        """The runs of campaigns that had not ended by then, newest first."""
        query = "SELECT record FROM jobs WHERE kind = 'campaign' ORDER BY first DESC"
        for (record,) in self._database.execute(query):
            run = _decoder.decode(record)
            if run.is_open or (run.ended_unix_s or run.submitted_unix_s) >= since_unix_s:
                yield run
            elif run.submitted_unix_s < since_unix_s - LONGEST_RUN_S:
                return

    def parts_of(self, night: str, after: int = EMPTY) -> list[tuple[Job, int]]:
        """A night's jobs that last changed after that version, in order, each with its own.

        It goes only as far as we have read, so no later call finds one that this has passed over.
        """
        query = """SELECT record, last FROM jobs
            WHERE part_of = ? AND last > ? AND last <= ? ORDER BY last"""
        rows = self._database.execute(query, [night, after, self.read_up_to])
        return [(_decoder.decode(record), version) for record, version in rows]

    def ids_in(self, night: str, kind: str) -> list[str]:
        query = "SELECT job FROM jobs WHERE part_of = ? AND kind = ?"
        return [job for (job,) in self._database.execute(query, [night, kind])]

    def nights(self) -> Iterator[Job]:
        """Newest first."""
        query = "SELECT record FROM jobs WHERE job_group = ? ORDER BY first DESC"
        return (
            _decoder.decode(each) for (each,) in self._database.execute(query, [NIGHTS]).fetchall()
        )

    def count_by_state(self) -> dict[str, int]:
        return dict(self._database.execute("SELECT state, count(*) FROM jobs GROUP BY state"))

    def is_in_use(self, trace: str) -> bool:
        rows = self._database.execute("SELECT record FROM jobs WHERE trace = ?", [trace])
        jobs = [_decoder.decode(record) for (record,) in rows]
        return any(job.is_open or job.owner is not None for job in jobs)

    async def create(self, job: Job) -> Job:
        """Gives the job that has this id, which is an earlier one if there is one."""
        while (existing := self.get(job.job)) is None:
            if await self._write(job.job, msgspec.json.encode(job), EMPTY):
                return job
        return existing

    async def update(self, job_id: str, change: Callable[[Job], Job]) -> Job:
        """Applies `change` to the latest record. To leave it be, `change` returns it as it is."""
        while True:
            record, version = self._look_up(job_id)
            assert record is not None
            job = _decoder.decode(record)
            changed = change(job)
            if changed == job:
                return job
            is_count = replace(changed, replays=job.replays, worker_s=job.worker_s) == job
            changed = replace(changed, version=job.version + 1)
            if await self._write(job_id, _rewritten(record, job, changed), version, is_count):
                return changed

    async def _write(self, job_id: str, record: bytes, after: int, is_count: bool = False) -> bool:
        """A mere count of replays supersedes the counts before it. All other records stay, since
        bugs are filed in the order in which their jobs changed."""
        keep_up_to = self._counts.get((job_id, after), after) if is_count else None
        try:
            version = await append_settled(self._ledger, f"job.{job_id}", record, after, keep_up_to)
        except ConflictError:
            await self.refresh()
            return False
        finally:
            self._counts.pop((job_id, after), None)
        if keep_up_to is not None:
            self._counts[job_id, version] = keep_up_to
        self.newest_write = max(self.newest_write, version)
        # A new job is left for a read to bring, so that every coordinator has the same queues.
        if after != EMPTY:
            self._take(_decoder.decode(record), record, version)
        else:
            self.on_create()
        return True

    async def _read(self) -> None:
        while True:
            page = await self._ledger.read("job.*", self.read_up_to, PAGE)
            for append in page.appends:
                job = _decoder.decode(append.entries[-1])
                self._take(job, append.entries[-1], append.version)
                for take in self.on_read:
                    take(job)
            self.read_up_to = page.version
            if len(page.appends) < PAGE:
                return

    def _look_up(self, job_id: str) -> tuple[bytes | None, int]:
        query = "SELECT record, last FROM jobs WHERE job = ?"
        row = self._database.execute(query, [job_id]).fetchone()
        return (None, EMPTY) if row is None else (row[0], row[1])

    def _take(self, job: Job, record: bytes, version: int) -> None:
        is_news = self._database.execute(
            """INSERT INTO jobs VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT (job) DO UPDATE
            SET last = excluded.last, state = excluded.state, trace = excluded.trace,
                record = excluded.record WHERE excluded.last > last""",
            [
                job.job,
                version,
                version,
                job.state,
                job.kind,
                job.group,
                job.trace,
                job.part_of,
                record,
            ],
        ).rowcount
        if not is_news:
            return
        for take in self.on_change:
            take(job)
        before = self.held.pop(job.job, None)
        if job.owner is not None:
            self.held[job.job] = job
            if before is None or before.tenure != job.tenure:
                self.on_claim(job.owner)
