"""Every job's latest record, as one coordinator has read it from the farm's replicated log (the
ledger).

The records are kept in an SQLite table, which is only a cache. A client is answered after a
`refresh` that began after its request, so it sees everything that any client has seen through any
coordinator. Every change of a job is a compare-and-set on that job's log in the ledger.
"""

import asyncio
import logging
import math
import sqlite3
import uuid
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from winnow.farm.model import ids
from winnow.farm.model.jobs import NIGHTS, Job, finding_id_for
from winnow.farm.records.changes import note_a_write
from winnow.farm.records.good_builds import GoodBuilds
from winnow.farm.records.readable import UNREADABLE, encode_readable, salvage_job
from winnow.farm.records.run_tally import likeness_of
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.records.squeezing import Squeezer
from winnow.farm.storage.access.interface import (
    EMPTY,
    Append,
    ConflictError,
    Ledger,
    StoreError,
    UnknownOutcomeError,
)
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

SETTLE_TRIES = 3
PAGE = 2000
# How the last entry of a job's log begins if its record lies in a blob (job_archives.py).
ARCHIVED = b"archived in "

# `first` and `last` are the ledger's versions at which the job was created and last changed.
# `holdings` has each file that a record of a team's job has ever named.
# `runs` has each campaign, with its end and the count of its findings, so that those can be tallied
# without their records.
_SCHEMA = """
CREATE TABLE jobs (
    job TEXT PRIMARY KEY, first INTEGER, last INTEGER,
    state TEXT, kind TEXT, job_group TEXT, trace TEXT, part_of TEXT, submitted_by TEXT, team TEXT,
    record BLOB
);
CREATE TABLE holdings (digest TEXT, team TEXT, PRIMARY KEY (digest, team)) WITHOUT ROWID;
CREATE TABLE runs (
    job TEXT PRIMARY KEY, first INTEGER, team TEXT, likeness TEXT, until REAL, found INTEGER
) WITHOUT ROWID;
CREATE INDEX alike_runs ON runs (team, likeness, found, until, first);
CREATE INDEX by_age ON jobs (first);
CREATE INDEX by_state ON jobs (state, first, team);
CREATE INDEX by_group ON jobs (job_group, first);
CREATE INDEX by_trace ON jobs (trace);
CREATE INDEX by_submitter ON jobs (submitted_by);
CREATE INDEX by_night ON jobs (part_of, last);
"""
_UPSERT = """
INSERT INTO jobs VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT (job) DO UPDATE
SET last = excluded.last, state = excluded.state, trace = excluded.trace, record = excluded.record
WHERE excluded.last > last
"""
_FOUND = "(SELECT count(*) FROM jobs WHERE submitted_by = 'campaign ' || ?1)"
_UPSERT_RUN = f"""
INSERT INTO runs VALUES (?1, ?2, ?3, ?4, ?5, {_FOUND}) ON CONFLICT (job) DO UPDATE
SET likeness = excluded.likeness, until = excluded.until
"""

_OF_TEAM = "team = coalesce(?, team)"  # None stands for every team

# Only the latest value of these fields of a record matters to any reader.
_PROGRESS = ("replays", "worker_s", "night")

_decoder = msgspec.json.Decoder(Job)


class JobRow(NamedTuple):
    """A record of a job, with the ledger's versions at which the job was made and got it."""

    job: str
    first: int
    last: int
    record: bytes

    @classmethod
    def of(cls, append: Append) -> "JobRow":
        job = append.log.removeprefix("job.")
        return cls(job, append.version, append.version, append.entries[-1])


async def append_settled(
    ledger: Ledger, log: str, entry: bytes, after: int, keep_up_to: int | None = None
) -> int:
    """Appends an entry to a log that is at version `after`, and returns the new version.

    If the stores do not answer, it repeats the same write a few times to find out whether it took
    effect. It is added only once.
    """
    write_id = uuid.uuid4().hex

    async def append() -> int:
        version = await ledger.append(log, [entry], after, write_id, keep_up_to)
        note_a_write()
        return version

    try:
        return await append()
    except UnknownOutcomeError:
        for _ in range(SETTLE_TRIES):
            try:
                return await append()
            except ConflictError:
                raise
            except StoreError:
                await asyncio.sleep(0.25)
        raise


def _rewritten(record: bytes, old: Job, new: Job) -> bytes:
    """Encodes `new`, keeping the fields of the old record that we do not know, at any depth."""
    encoded = encode_readable(new)
    if record == msgspec.json.encode(old):
        return encoded
    stored, before, after = map(msgspec.json.decode, (record, msgspec.json.encode(old), encoded))
    return msgspec.json.encode(_with_changes(stored, before, after))


def _with_changes(stored: object, before: object, after: object) -> object:
    """Applies a change to a stored value, of which we have understood only the part `before`."""
    match stored, before, after:
        case dict() as whole, dict() as known, dict() as wanted:
            unknown = {name: value for name, value in whole.items() if name not in known}
            return unknown | {
                name: _with_changes(whole.get(name), known.get(name), value)
                for name, value in wanted.items()
            }
        case list() as whole, list() as known, list() as wanted if len(whole) == len(known):
            items = dict(zip(map(repr, known), whole, strict=True))
            return [items.get(repr(item), item) for item in wanted]
    return after


def _tell(listeners: list[Callable[[Job], None]], job: Job) -> None:
    """Passes a job's record to each listener. An error in one costs only that job."""
    for take in listeners:
        try:
            take(job)
        except Exception:
            logger.exception("the record of job %s could not be taken in", job.job)


class Catalog:
    def __init__(self, ledger: Ledger) -> None:
        self.held: dict[str, Job] = {}  # the jobs that some coordinator holds
        # Records that are in no ledger, each of which stands for a class of packed failures.
        self.stand_ins: dict[str, Job] = {}
        self.refresh_stand_ins: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self.on_claim: Callable[[str], None] = lambda owner: None  # a coordinator has taken a job
        # These are called with every record, in the ledger's order, once we have read it.
        self.on_read: list[Callable[[Job], None]] = []
        # Gives the rows of a checkpoint and its version, which then spare the first read most work.
        self.load_checkpoint: Callable[[], Awaitable[tuple[Iterable[list[JobRow]], int]]] | None = (
            None
        )
        self.good_builds = GoodBuilds()
        self.on_read.append(self.good_builds.take_job)
        self._ledger = ledger
        self.read_up_to = EMPTY
        self.newest_write = EMPTY  # the ledger's version after our own latest write
        # In a file, a full or bad disk would corrupt the table, and with it every answer.
        self._database = sqlite3.connect(":memory:", isolation_level=None)
        self._database.execute("PRAGMA journal_mode = OFF")
        self._database.execute("PRAGMA temp_store = MEMORY")
        self._database.executescript(_SCHEMA)
        self._database.execute("BEGIN")  # and never commit, which would only cost time
        # For each job whose latest record, at this version, only changed its count of replays: the
        # version of its last record that changed more.
        self._counts: dict[tuple[str, int], int] = {}
        self._reads = SharedRead(self._read)
        self._squeezer = Squeezer()

    async def refresh(self) -> None:
        await self._reads.join()

    def get(self, job_id: str) -> Job | None:
        record, _ = self._look_up(job_id)
        return self.stand_ins.get(job_id) if record is None else _decoder.decode(record)

    def lacks_field(self, job_id: str, name: str) -> bool:
        """Whether the job's record is from a release that did not have this field yet."""
        record, _ = self._look_up(job_id)
        return record is not None and f'"{name}":'.encode() not in record

    def starting_with(
        self, short: str, column: Literal["job", "trace"], team: str | None = None
    ) -> list[str]:
        """Up to five ids of jobs, or of their traces, that begin with `short`."""
        query = f"""SELECT DISTINCT {column} FROM jobs
            WHERE {column} BETWEEN ? AND ? AND {_OF_TEAM} LIMIT 5"""
        rows = self._database.execute(query, [short, f"{short}~", team])
        return ids.starting_with(short, (each for (each,) in rows))

    def find(self, short: str, team: str | None) -> Job | None:
        """The job whose id is `short` or begins with it. Raises BadInputError if several do."""
        job = self.get(ids.the_only(short, self.starting_with(short, "job", team)) or short)
        return job if job and team in (None, job.team) else None

    def teams_with(self, digest: str) -> set[str]:
        """The teams of which a job has had this file."""
        rows = self._database.execute("SELECT team FROM holdings WHERE digest = ?", [digest])
        return {team for (team,) in rows}

    def records(
        self, filters: dict[str, str], before: str | None, limit: int
    ) -> list[tuple[str, bytes]]:
        """The id and JSON of up to `limit` jobs that are older than `before`, newest first.

        Each filter gives the value that a column, such as `state`, must have.
        """
        conditions = [f"{column} = ?" for column in filters]
        values: list[str | int] = list(filters.values())
        if before is not None:
            conditions.append("first < (SELECT first FROM jobs WHERE job = ?)")
            values.append(before)
        where = " AND ".join(conditions) or "1"
        query = f"SELECT job, record FROM jobs WHERE {where} ORDER BY first DESC LIMIT ?"
        rows = self._database.execute(query, [*values, limit])
        return [(job, self._squeezer.restore(kept)) for job, kept in rows]

    def jobs(self, **filters: str) -> Iterator[Job]:
        """Every job whose columns have these values, newest first."""
        return (_decoder.decode(record) for _, record in self.records(filters, None, -1))

    def campaigns_since(self, since_unix_s: float, team: str) -> list[tuple[Job, int]]:
        """The campaigns that are still open, or ended at or after that time, the newest first.

        Of those that a tally counts alike, it gives only the newest, with their number.
        """
        query = """SELECT job, max(first) AS newest, count(*) FROM runs
            WHERE team = ? AND until >= ? GROUP BY likeness, found ORDER BY newest DESC"""
        rows = self._database.execute(query, [team, since_unix_s]).fetchall()
        return [(job, count) for job_id, _, count in rows if (job := self.get(job_id))]

    def parts_of(self, night: str, after: int = EMPTY) -> list[tuple[Job, int]]:
        """The jobs within an overnight fuzzing job that have changed since the log's version
        `after`.

        Each comes with the version of its last change, the oldest change first. This coordinator's
        own writes are left out until it has read up to them. So a caller that carries on from the
        last version that it got misses no job.
        """
        query = """SELECT record, last FROM jobs
            WHERE part_of = ? AND last > ? AND last <= ? ORDER BY last"""
        rows = self._database.execute(query, [night, after, self.read_up_to])
        return [(_decoder.decode(self._squeezer.restore(kept)), version) for kept, version in rows]

    def ids_in(self, night: str, kind: str) -> list[str]:
        query = "SELECT job FROM jobs WHERE part_of = ? AND kind = ?"
        return [job for (job,) in self._database.execute(query, [night, kind])]

    def count_failures_in(self, night: Job) -> int:
        """How many failing traces the farm has taken for a night, one by one or in packs."""
        query = """SELECT count(DISTINCT trace) FROM jobs
            WHERE part_of = ? AND kind = 'minimize' AND +submitted_by GLOB 'campaign *[^)]'"""
        alone = int(self._database.execute(query, [night.job]).fetchone()[0])
        return alone + (night.night.packed if night.night else 0)

    def count_found_by(self, campaign: str) -> int:
        """How many failing traces the fuzzing job `campaign` has uploaded."""
        query = "SELECT count(*) FROM jobs WHERE submitted_by = ?"
        return int(self._database.execute(query, [f"campaign {campaign}"]).fetchone()[0])

    def lacks_a_finding(self, campaign: Job) -> bool:
        """Whether a fuzzing job is known to have found a failing trace that has no job yet."""
        if campaign.has_turned_away and not self.count_found_by(campaign.job):
            return True
        return any(self.get(finding_id_for(trace)) is None for trace in campaign.turned_away)

    def nights(self) -> Iterator[Job]:
        """The record of every overnight fuzzing job, the newest first."""
        return self.jobs(job_group=NIGHTS)

    def count_by_state(self, team: str | None = None) -> dict[str, int]:
        query = f"SELECT state, count(*) FROM jobs WHERE {_OF_TEAM} GROUP BY state"
        return dict(self._database.execute(query, [team]))

    def is_in_use(self, trace: str) -> bool:
        """Whether some job still needs this trace, so that it must not be deleted.

        So does one whose end we have written and not yet read back, since only then is it sorted
        into a bug, which may keep the trace as its original.
        """
        return any(
            job.is_open or job.owner is not None or self._look_up(job.job)[1] > self.read_up_to
            for job in self.jobs(trace=trace)
        )

    async def create(self, job: Job) -> Job:
        """Saves a new job and gives it back. If its id is taken, gives the existing job instead."""
        if self.get(job.job) is not None:
            await self.refresh()  # a client may have seen a later record at another coordinator
        while (existing := self.get(job.job)) is None:
            if await self._write(job.job, encode_readable(job), EMPTY):
                return job
            if self.get(job.job) is None:
                raise BadInputError(f"job {job.job} has ended long ago, and is archived")
        return existing

    async def point_to_archive(self, job: Job, blob: str) -> None:
        """Replaces a job's log by a pointer to the blob with this record, if that is its latest."""
        if self.get(job.job) == job:
            log, after = f"job.{job.job}", self._look_up(job.job)[1]
            with suppress(ConflictError):
                await append_settled(self._ledger, log, ARCHIVED + blob.encode(), after, EMPTY)

    async def update(self, job_id: str, change: Callable[[Job], Job]) -> Job:
        """Replaces a job's record with what `change` makes of it, and returns the new record.

        If another coordinator writes first, `change` is called again on the newer record. If it
        returns the record unchanged, nothing is written.
        """
        while True:
            record, version = self._look_up(job_id)
            if record is None:
                raise BadInputError(f"job {job_id} has ended long ago, and is archived")
            job = _decoder.decode(record)
            changed = change(job)
            if changed == job:
                return job
            is_count = replace(changed, **{name: getattr(job, name) for name in _PROGRESS}) == job
            changed = replace(changed, version=job.version + 1)
            if await self._write(job_id, _rewritten(record, job, changed), version, is_count):
                return changed

    async def _write(self, job_id: str, record: bytes, after: int, is_count: bool = False) -> bool:
        """Saves a job's new record if the job is still at version `after`, and returns whether it
        was.

        A record that only tells of progress replaces earlier such records, to save room.
        All others are kept, since failures are sorted into bugs in the order in which their jobs
        changed.
        """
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
        return True

    async def _read(self) -> None:
        if self.load_checkpoint:
            pieces, version = await self.load_checkpoint()
            for rows in pieces:
                self._take_rows(rows)
                await asyncio.sleep(0)
            self.load_checkpoint, self.read_up_to = None, version
        while True:
            page = await self._ledger.read("job.*", self.read_up_to, PAGE)
            self._take_rows(map(JobRow.of, page.appends))
            self.read_up_to = page.version
            if len(page.appends) < PAGE:
                return

    def _take_rows(self, rows: Iterable[JobRow]) -> None:
        for row in rows:
            if row.record.startswith(ARCHIVED):
                self._forget(row.job)
                continue
            job, record = self._decode(row.job, row.record)
            self._take(job, record, row.last, row.first)
            _tell(self.on_read, job)

    def _forget(self, job_id: str) -> None:
        job = self.get(job_id)
        self._database.execute("DELETE FROM jobs WHERE job = ?", [job_id])
        self._database.execute("DELETE FROM runs WHERE job = ?", [job_id])
        if job:
            self._count_anew_for_the_finder_of(job)
        self.held.pop(job_id, None)
        if job and (job.is_open or job.owner):  # we were away for so long that we missed its end
            _tell(self.on_read, replace(job, state="cancelled", owner=None))

    def _decode(self, job_id: str, record: bytes) -> tuple[Job, bytes]:
        """Gives a job and a readable record of it. One bad record must not stop the whole farm."""
        try:
            return _decoder.decode(record), record
        except UNREADABLE as error:
            logger.error("a record of job %s cannot be read: %s", job_id, error)
            job = salvage_job(job_id, record, self.get(job_id), str(error))
            return job, msgspec.json.encode(job)

    def _look_up(self, job_id: str) -> tuple[bytes | None, int]:
        query = "SELECT record, last FROM jobs WHERE job = ?"
        row = self._database.execute(query, [job_id]).fetchone()
        return (None, EMPTY) if row is None else (self._squeezer.restore(row[0]), row[1])

    def _take(self, job: Job, record: bytes, version: int, first: int = EMPTY) -> None:
        """Caches a job's record, unless a newer one is cached already."""
        columns = job.state, job.kind, job.group, job.trace, job.part_of, job.submitted_by
        kept = self._squeezer.squeeze(job, record)
        row = [job.job, first or version, version, *columns, job.team, kept]
        build = job.replaying.build if job.replaying else None
        plans = [job.campaign.plan] if job.campaign else []
        plans += job.night.plans.values() if job.night else ()
        named = filter(
            None, (job.trace, job.result, job.uncertified, job.explanation, build, *plans)
        )
        holdings = [(digest, job.team) for digest in named]
        self._database.executemany("INSERT OR IGNORE INTO holdings VALUES (?, ?)", holdings)
        if not self._database.execute(_UPSERT, row).rowcount:
            return
        if job.kind == "campaign":
            until = math.inf if job.is_open else job.ended_unix_s or job.submitted_unix_s
            likeness = likeness_of(job, has_counts=b'"clean_runs":' in record)
            self._database.execute(_UPSERT_RUN, [*row[:2], job.team, likeness, until])
        self._count_anew_for_the_finder_of(job)
        before = self.held.pop(job.job, None)
        if job.owner is not None:
            self.held[job.job] = job
            if before is None or before.tenure != job.tenure:
                self.on_claim(job.owner)

    def _count_anew_for_the_finder_of(self, job: Job) -> None:
        if (finder := job.submitted_by.removeprefix("campaign ")) != job.submitted_by:
            self._database.execute(f"UPDATE runs SET found = {_FOUND} WHERE job = ?1", [finder])
