"""The record of a run: every request with its answer, every fault, and every replay that began.

Times are the checker's own, but for those that say `unix_s`: they are by some node's clock.
"""

import io
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, Literal, TypeVar

import msgspec
import zstandard
from msgspec import Struct

from chaos.answers import JobLog, Replayed, Result, Status

FILE_NAME = "history.jsonl.zst"

# The client that reads everything back once the faults are over.
AUDITOR = "auditor"
# How a client's name begins if it reads while only one store runs.
PROBER = "prober"
# How the names begin of the client that stores builds, and of their targets.
BUILDER = "builder"

# Jobs look alike only if their targets have one name, and all such names begin with this. Every
# other target is named by its label.
FLOOD_TARGET = "flood"

# How the targets' names begin of the nights that go on until they are cancelled.
ENDLESS = "endless"

# How the labels begin of jobs whose controllers go past a worker's limit. Its name comes next.
GREEDY = "greedy"

# How the targets' names begin of the files that are made to harm the farm.
HOSTILE = "hostile"

# What a user can say of a bug. A check is one that found it fixed, and is known by its reason.
NOTES = ("title", "ticket", "muted", "check")

# Clocks are only ever skewed by whole hours, so that the true time can be worked out afterwards.
SKEW_STEP_S = 3600

# In "one-machine" all workers have one key. In "hogged", a worker takes all that it can of stores.
# In "no-ledger" three stores are wholly out of reach, whereas "no-quorum" may be about blobs alone.
# In "besieged" the farm is sent hostile input, and has no other fault.
SpellKind = Literal[
    "no-quorum", "no-ledger", "no-room", "two-lost", "one-machine", "hogged", "besieged"
]
Outcome = Literal["ok", "refused", "unknown", "not-found", "rejected", "broken"]


class Call(Struct, frozen=True, omit_defaults=True):
    """One request. If it was `refused` it has changed nothing; if `unknown`, it may have."""

    client: str
    coordinator: str
    sent_s: float
    answered_s: float
    outcome: Outcome
    code: str = ""  # the API's word for a failure, or "no-answer"
    error: str = ""

    @property
    def is_ok(self) -> bool:
        return self.outcome == "ok"


class _Event(Struct, frozen=True, tag=True, tag_field="event", omit_defaults=True):
    pass


class Submitted(_Event, frozen=True):
    call: Call
    key: str
    sha256: str
    label: str | None  # None if it asks for no job
    trace: str | None = None
    job: str | None = None


class Launched(_Event, frozen=True):
    """A campaign, a night or a job of replays was asked for."""

    call: Call
    key: str
    label: str
    count: int
    jobs: tuple[str, ...] = ()


class KeyReused(_Event, frozen=True):
    """A key that the farm had accepted was sent again with other content, which is a mistake."""

    call: Call
    key: str


class NightMeasured(_Event, frozen=True):
    """How many campaigns a night had open, at its best in some seconds of looking."""

    job: str
    at_s: float
    campaigns: int
    due: int  # the farm's workers, divided among the nights that were open


class Polled(_Event, frozen=True):
    call: Call
    job: str
    status: Status | None = None
    is_cancel: bool = False


class Listed(_Event, frozen=True):
    call: Call
    statuses: tuple[Status, ...] = ()
    is_complete: bool = False


class Fetched(_Event, frozen=True):
    call: Call
    trace: str
    sha256: str = ""


class Inspected(_Event, frozen=True):
    call: Call
    job: str
    log: JobLog | None = None


class Examined(_Event, frozen=True):
    """A result was fetched: by its id, or else as the job's best."""

    call: Call
    job: str
    result_id: str | None = None
    result: Result | None = None


class Regrouped(_Event, frozen=True):
    """A client asked to merge `bug` into another, or to undo that if it should lead to itself."""

    call: Call
    bug: str
    should_lead_to: str


class Followed(_Event, frozen=True):
    call: Call
    bug: str
    leads_to: str | None = None
    failures: tuple[str, ...] = ()  # their jobs
    notes: dict[str, str] = {}
    state: str = ""


class Edited(_Event, frozen=True):
    """A client asked to set a note on a bug. Each request has a text of its own."""

    call: Call
    bug: str
    note: str
    text: str


class AttemptsListed(_Event, frozen=True):
    call: Call
    job: str
    attempts: tuple[Replayed, ...] = ()


class BuildStored(_Event, frozen=True):
    call: Call
    target: str
    blob: str | None = None


class BuildsListed(_Event, frozen=True):
    call: Call
    targets: tuple[str, ...] = ()


class SplitOff(_Event, frozen=True):
    """A client asked to make one failure into a bug of its own."""

    call: Call
    job: str
    bug: str | None = None


class BugsListed(_Event, frozen=True):
    call: Call
    bugs: tuple[str, ...] = ()  # without the unsorted
    unsorted: tuple[str, ...] = ()


class PackedListed(_Event, frozen=True):
    """The traces of one bug that lie in packs."""

    call: Call
    traces: tuple[str, ...] = ()


class Announced(_Event, frozen=True):
    """A post to the webhook."""

    bug: str
    at_s: float
    is_taken: bool
    flaw: str = ""
    news: str = "new-bug"


class Planted(_Event, frozen=True):
    label: str
    cause: tuple[int, ...]
    is_certain: bool


class ReplayStarted(_Event, frozen=True):
    """A line of a worker's replays.jsonl."""

    worker: str
    job: str
    attempt: int
    subsequence: str
    unix_s: float


class ControllerStarts(_Event, frozen=True):
    """How often the test controller of one job was started, by its own count."""

    label: str
    count: int


class Struck(_Event, frozen=True):
    fault: str
    machines: tuple[str, ...]
    at_s: float
    detail: str = ""


class Spell(_Event, frozen=True):
    """A stretch of time during all of which a fault was certainly in force, such as no quorum."""

    kind: SpellKind
    began_s: float
    ended_s: float
    machines: tuple[str, ...] = ()


class Exited(_Event, frozen=True):
    """A node ended by itself, and was started again as systemd would."""

    machine: str
    status: int
    at_s: float


class Stuck(_Event, frozen=True):
    """With no fault in force, the farm did not get back to health."""

    what: str
    at_s: float


class Trespassed(_Event, frozen=True):
    """A token or a key was tried well after it had been revoked, or without the farm's TLS."""

    what: str
    at_s: float
    was_let_in: bool


class LedgerHead(Struct, frozen=True):
    epoch: int
    version: int
    digest: str


class Counted(_Event, frozen=True):
    """What was on the stores' disks just after the farm had called itself whole."""

    at_s: float
    blobs: int  # that had been acknowledged
    too_few: dict[str, int]  # the number of copies of each that had under three
    ledgers: dict[str, LedgerHead]
    misplaced: list[str] = []  # the blobs that were in too few zones


class BackedUp(_Event, frozen=True):
    """`winnow backup` said that it had succeeded."""

    began_s: float
    lacking: tuple[str, ...] = ()  # of the blobs that had been acknowledged before it began


class Restored(_Event, frozen=True):
    """What the farm had once the last backup was restored to empty disks, and its jobs ended."""

    statuses: tuple[Status, ...]
    unreadable: tuple[str, ...] = ()  # of the traces that had been acknowledged before the backup


_AboutJobs = (
    Submitted | Launched | Polled | Listed | Fetched | Inspected | Examined | AttemptsListed
)
_AboutBugs = Regrouped | Followed | SplitOff | BugsListed | Edited | BuildStored | BuildsListed
Request = _AboutJobs | _AboutBugs | PackedListed
_Note = Planted | ReplayStarted | ControllerStarts | Struck | Spell | Exited | Stuck | Announced
_Trial = Counted | BackedUp | Restored | Trespassed | KeyReused | NightMeasured
Event = Request | _Note | _Trial

Kind = TypeVar("Kind", bound=_Event)


class Recorder:
    """Appends events to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._stream: BinaryIO = zstandard.ZstdCompressor().stream_writer(path.open("ab"))
        self._acknowledged: set[str] = set()

    def add(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with self._lock:
            self._stream.write(line)
            if isinstance(event, Submitted) and event.trace:
                self._acknowledged.add(event.trace)

    def acknowledged_traces(self) -> set[str]:
        with self._lock:
            return set(self._acknowledged)

    def close(self) -> None:
        with self._lock:
            self._stream.close()


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.events = list(events)
        self._by_kind: dict[type, list[Event]] = defaultdict(list)
        for event in self.events:
            self._by_kind[type(event)].append(event)

    def of(self, kind: type[Kind]) -> list[Kind]:
        return [event for event in self._by_kind[kind] if isinstance(event, kind)]

    def calls(self) -> list[Call]:
        return [event.call for event in self.events if isinstance(event, Request)]

    def final_statuses(self) -> dict[str, Status]:
        """Each job's status in the last full list that was read after the faults had ended."""
        lists = [each for each in self.of(Listed) if each.is_complete]
        audited = [each.statuses for each in lists if each.call.client == AUDITOR]
        return {status.job: status for status in audited[-1]} if audited else {}

    def final_labels(self) -> dict[str, str]:
        """The label under which each job was submitted.

        The jobs of a flood all have one target name, so they are told apart by their traces'
        hashes.
        """
        by_hash = {each.sha256: each.label for each in self.of(Submitted)}
        by_trace = {
            each.trace: by_hash.get(each.sha256) for each in self.of(Fetched) if each.sha256
        }
        return {
            job: (status.target.startswith(FLOOD_TARGET) and by_trace.get(status.trace or ""))
            or status.target
            for job, status in self.final_statuses().items()
        }

    def final_logs(self) -> dict[str, JobLog]:
        audited = [each for each in self.of(Inspected) if each.call.client == AUDITOR]
        return {each.job: each.log for each in audited if each.log is not None}


def read_events(path: Path) -> Iterator[Event]:
    decoder: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
    with path.open("rb") as packed:
        stream = zstandard.ZstdDecompressor().stream_reader(packed, read_across_frames=True)
        for line in io.BufferedReader(stream):
            yield decoder.decode(line)


def unskewed(unix_s: float, near_s: float) -> float:
    """The true time of a reading of a skewed clock.

    Clocks are skewed by whole hours, so it is enough to know a true time within half an hour of it.
    """
    return unix_s - round((unix_s - near_s) / SKEW_STEP_S) * SKEW_STEP_S
