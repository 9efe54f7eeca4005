"""Works out which blobs the ledger names. A farm or a backup is whole only with all of them.

The listings of the stores cannot show that: a blob that was lost is in none of them. Only the
fields that name blobs are decoded here, so that the records of any release can be read. A new field
that names a blob must be added to these shapes.
"""

import contextlib
import sqlite3
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import zstandard
from msgspec import Struct

from winnow.farm.model.jobs import OPEN_STATES
from winnow.farm.records import job_archives, night_log
from winnow.farm.records.catalog import ARCHIVED
from winnow.farm.storage.access.calls import Write
from winnow.farm.storage.access.interface import EMPTY, Append
from winnow.farm.storage.access.ledger import RECORD_FORMAT
from winnow.trace.hashing import is_blob_id
from winnow.trace.slim import files_named_by

NAMING_LOGS = ("trace.*", "bundle.*", "job.*", "search.*", "night.*", "triage")
# Each entry of this log has a blob that an operator has given up, and the version of the ledger
# that had last named it. One that is named again later has been saved again, and counts as ever.
GIVEN_UP_LOG = "given-up"
# A restore that puts such a blob back writes this in place of a version.
_NEVER = -1
MOST_IN_AN_APPEND = 2000


class _TraceMark(Struct):
    type: str


class _CampaignBlobs(Struct):
    plan: str


class _ReplayingBlobs(Struct):
    build: str | None = None


class _NightBlobs(Struct):
    plans: dict[str, str]
    book: str
    booked_up_to: int = 0
    shifts_booked: int = 0


class _JobBlobs(Struct):
    job: str
    state: str = "queued"
    trace: str | None = None
    result: str | None = None
    explanation: str | None = None
    uncertified: str | None = None
    campaign: _CampaignBlobs | None = None
    replaying: _ReplayingBlobs | None = None
    night: _NightBlobs | None = None
    part_of: str | None = None
    lesson: str | None = None


class _HistoryEntry(Struct):
    entry: str
    blob: str | None = None
    explanation: str | None = None


class _BuildBlob(Struct):
    blob: str


class _DecisionBlobs(Struct):
    stored: _BuildBlob | None = None


class _TriageEntry(Struct):
    decision: _DecisionBlobs


_history_decoder = msgspec.msgpack.Decoder(tuple[float, _HistoryEntry])


class NamedBlobs:
    """The blobs that a ledger names and that the farm has not deleted on purpose."""

    def __init__(self) -> None:
        self.newest_format = 0
        # The histories of ended jobs and the volumes of nights' logs, which name more blobs.
        self.archives: set[str] = set()
        self._for_good: dict[str, int] = {}  # with the version that last named each
        self._of_open_jobs: dict[str, str | None] = {}  # the trace of each
        self._saved: dict[str, int] = {}  # with the version of each trace's mark
        self._deleted: set[str] = set()
        self._given_up: dict[str, int] = {}
        self._given_up_version = EMPTY
        self._nights: dict[str, _NightBlobs] = {}
        self._lessons: dict[str, dict[str, int]] = {}  # of open nights, with their versions
        self._volumes: dict[str, tuple[night_log.Volume, ...]] = {}  # these two by night
        self._recent: dict[str, list[night_log.Entry]] = {}
        self._packs_in: dict[str, set[str]] = {}  # by volume
        self._jobs_of_replays: set[str] = set()
        self._named_by: dict[str, set[str]] = {}  # by a job's history, or by an archive
        self._read_up_to = EMPTY
        self._version = EMPTY  # of the append that is being taken in

    def fleeting(self) -> set[str]:
        """Those that a night deletes within seconds, once it has saved newer ones."""
        blobs = {night.book for night in self._nights.values()}
        for job, lessons in self._lessons.items():
            booked_up_to = self._nights[job].booked_up_to
            blobs |= {lesson for lesson, version in lessons.items() if version > booked_up_to}
            archived = max((each.end for each in self._volumes.get(job, ())), default=0)
            booked = max(self._nights[job].shifts_booked - archived, 0)
            for entry in self._recent.get(job, [])[booked:]:
                shifts = entry.ended if isinstance(entry, night_log.Worked) else ()
                blobs |= {shift.lesson for shift in shifts if shift.lesson}
        return _ids_among(blobs)

    def all(self) -> set[str]:
        traces = {*self._saved, *self._of_open_jobs.values()} - self._deleted
        of_nights = self._packs(are_kept=True).union(
            self._packs_in, *map(_packs_among, self._recent.values())
        )
        return self._for_good.keys() | _ids_among(traces) | self.fleeting() | of_nights

    def logs_of_replays(self) -> set[str]:
        """These may be slim, and name their build's files. Take the archives in first."""
        logs: set[str] = set()
        for job in self._jobs_of_replays:
            for blob in self._named_by.get(job, ()):
                logs |= self._named_by.get(blob, {blob})
        return logs - self.archives

    def _packs(self, *, are_kept: bool) -> set[str]:
        volumes = (each for of_night in self._volumes.values() for each in of_night)
        chosen = (each.blob for each in volumes if (each.packs == "kept") == are_kept)
        return set[str]().union(*map(self._packs_in.__getitem__, chosen))

    def deleted(self) -> set[str]:
        """The traces and packs that the retention has deleted, and that nothing else names."""
        return (self._deleted | self._packs(are_kept=False)) - self.all()

    def marked_at(self, trace: str) -> int:
        """The version of the mark that calls this trace saved, if there is one."""
        return self._saved.get(trace, EMPTY)

    def named_at(self, blob: str) -> int:
        return max(self._for_good.get(blob, EMPTY), self.marked_at(blob))

    def is_given_up(self, blob: str) -> bool:
        return self._given_up.get(blob, _NEVER) >= self.named_at(blob)

    def wanted_again(self, blobs: Iterable[str], version: int) -> list[Write]:
        """The writes after which those of these blobs that were given up count as ever.

        They must be the next writes of a ledger that is at this version.
        """
        entries = [msgspec.json.encode((blob, _NEVER)) for blob in blobs if self.is_given_up(blob)]
        writes, after = [], self._given_up_version
        for start in range(0, len(entries), MOST_IN_AN_APPEND):
            some = tuple(entries[start : start + MOST_IN_AN_APPEND])
            writes.append(Write(GIVEN_UP_LOG, after, uuid.uuid4().hex, some, RECORD_FORMAT))
            after = version + len(writes)
        return writes

    def read_ledger(self, path: Path) -> None:
        """Takes in the rows that have been added since the last call. It blocks."""
        for version, write in writes_in(path, self._read_up_to):
            self.newest_format = max(self.newest_format, write.format)
            self.take(Append(write.log, version, write.entries))
            self._read_up_to = version

    def take(self, append: Append) -> None:
        """The appends that match one of NAMING_LOGS must come in the order of their versions."""
        self._version = append.version
        if append.log == GIVEN_UP_LOG:
            self._given_up_version = append.version
        for entry in append.entries:
            # The farm can make nothing of a record of another shape either.
            with contextlib.suppress(msgspec.DecodeError, RecursionError):
                self._take(append.log, entry)

    def read_archive(self, path: Path) -> None:
        """Takes in a history that was moved to a blob. It blocks."""
        self.take_archive(path.name, blobs_in_archive(path.read_bytes()))

    def take_archive(self, archive: str, blobs: Iterable[str]) -> None:
        if archive in self._packs_in:
            self._packs_in[archive] = set(blobs)
        else:
            self._named_by[archive] = set(blobs)
            self._keep(self._named_by[archive], self.named_at(archive))

    def read_log(self, path: Path) -> None:
        """Takes in one of `logs_of_replays`. It blocks."""
        self.take_log(path.name, blobs_in_log(path.read_bytes()))

    def take_log(self, log: str, blobs: Iterable[str]) -> None:
        self._keep(blobs, self.named_at(log))

    def _keep(self, names: Iterable[str | None], version: int) -> None:
        for blob in _ids_among(names):
            self._for_good[blob] = max(version, self._for_good.get(blob, EMPTY))

    def _take(self, log: str, entry: bytes) -> None:
        kind, _, name = log.partition(".")
        if kind == "trace":
            self._take_mark(name, msgspec.json.decode(entry, type=_TraceMark))
        elif kind == "bundle":
            self._keep([name], self._version)
        elif kind == "job" and entry.startswith(ARCHIVED):
            archive = entry.removeprefix(ARCHIVED).decode()
            self._keep([archive], self._version)
            self.archives.add(archive)
            self._of_open_jobs.pop(name, None)
        elif kind == "job":
            self._take_job(msgspec.json.decode(entry, type=_JobBlobs))
        elif kind == "search":
            self._take_history(name, entry)
        elif kind == "night":
            self._take_of_night(name, night_log.decoder.decode(entry))
        elif kind == "triage":
            stored = msgspec.json.decode(entry, type=_TriageEntry).decision.stored
            self._keep([stored.blob if stored else None], self._version)
        elif log == GIVEN_UP_LOG:
            blob, version = msgspec.json.decode(entry, type=tuple[str, int])
            self._given_up[blob] = version

    def _take_of_night(self, night: str, entry: night_log.Entry | night_log.Volumes) -> None:
        if not isinstance(entry, night_log.Volumes):
            self._recent.setdefault(night, []).append(entry)
            return
        self._volumes[night], self._recent[night] = entry.volumes, []
        for volume in entry.volumes:
            self.archives.add(volume.blob)
            self._packs_in.setdefault(volume.blob, set())

    def _take_mark(self, trace: str, mark: _TraceMark) -> None:
        if mark.type == "Saved":
            self._saved[trace] = self._version
            self._deleted.discard(trace)
        else:
            self._saved.pop(trace, None)
            self._deleted.add(trace)

    def _take_job(self, job: _JobBlobs) -> None:
        blobs = [job.result, job.explanation, job.uncertified]
        blobs += [job.campaign.plan] if job.campaign else []
        blobs += [job.replaying.build] if job.replaying else []
        blobs += job.night.plans.values() if job.night else []
        self._keep(blobs, self._version)
        if job.replaying:
            self._jobs_of_replays.add(job.job)
        if job.night:
            self._nights[job.job] = job.night
        if job.state in OPEN_STATES:
            self._of_open_jobs[job.job] = job.trace
            if job.night:
                self._lessons.setdefault(job.job, {})
        else:
            self._of_open_jobs.pop(job.job, None)
            self._lessons.pop(job.job, None)
        if job.lesson and job.part_of and job.part_of in self._lessons:
            self._lessons[job.part_of][job.lesson] = self._version

    def _take_history(self, job: str, stamped: bytes) -> None:
        _, entry = _history_decoder.decode(stamped)
        self._keep([entry.blob, entry.explanation], self._version)
        if entry.blob:
            self._named_by.setdefault(job, set()).update(_ids_among([entry.blob]))
        if entry.entry == "archived":
            self.archives |= _ids_among([entry.blob])


def writes_in(ledger: Path, after: int = EMPTY) -> Iterator[tuple[int, Write]]:
    """The writes in a ledger's file, with their versions. It blocks."""
    query = "SELECT version, record FROM appends WHERE version > ? ORDER BY version"
    with contextlib.closing(sqlite3.connect(ledger)) as database:
        for version, record in database.execute(query, [after]):
            yield version, msgspec.msgpack.decode(record, type=Write)


def blobs_in_archive(packed: bytes) -> set[str]:
    """The blobs that are named by records which were themselves moved to a blob."""
    if packed.startswith(job_archives.MAGIC):
        jobs = job_archives.jobs_in(packed)
        return _ids_among(
            it for job in jobs for it in (job.result, job.explanation, job.uncertified)
        )
    if packed.startswith(night_log.VOLUME_MAGIC):
        return _packs_among(night_log.entries_in(packed))
    names = []
    for stamped in msgspec.msgpack.decode(zstandard.decompress(packed), type=list[bytes]):
        with contextlib.suppress(msgspec.DecodeError, RecursionError):
            _, entry = _history_decoder.decode(stamped)
            names += [entry.blob, entry.explanation]
    return _ids_among(names)


def blobs_in_log(log: bytes) -> set[str]:
    return _ids_among([files_named_by(log)])


def _packs_among(entries: Iterable[night_log.Entry]) -> set[str]:
    return {each.key for each in entries if isinstance(each, night_log.PackSaved)}


def _ids_among(names: Iterable[str | None]) -> set[str]:
    return {name for name in names if name and is_blob_id(name)}
