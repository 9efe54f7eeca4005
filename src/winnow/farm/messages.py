"""What workers and coordinators say to each other, over a bus that may lose or reorder anything.

A worker repeats where it stands (a Call), and its coordinator answers with where it should stand
(an Order). Two rules let a coordinator know that a replay will never start:

- A worker takes a new task only from an answer to its latest call.
- A replay starts only under a permit, which runs out PERMIT_S after the call that earned it, by
  the worker's own clock. A worker is written off after a longer silence than that.
"""

import re
import secrets
from collections.abc import Collection
from typing import Annotated, Literal

import msgspec
import zstandard
from msgspec import Meta, Struct

from winnow.farm.jobs import Campaign, Receipt
from winnow.minimize.entries import Certificate
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Subsequence

CALL_EVERY_S = 1.0
PERMIT_S = 4.0
WRITE_OFF_S = 6.0

ROLL = "winnow.roll"  # each coordinator says its session's name here, for workers to find it
BULLETINS = "winnow.bulletins"
NEWS = "winnow.news"  # the ledger's version, once a job's record has changed


# Safe as a word of a subject.
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,100}\Z")]
# A worker's session: its machine's identity, its own name, and a word for this life of it.
WorkerSession = Annotated[
    str, Meta(pattern=r"^[A-Za-z0-9_-]{1,100}(\.[A-Za-z0-9_-]{1,100}){0,2}\Z")
]
BlobId = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]


def new_session(name: str, machine: str = "") -> str:
    """A name for one life of a coordinator, or of a worker on that machine."""
    word, life = re.sub("[^A-Za-z0-9_-]", "-", name)[:80], secrets.token_hex(4)
    return f"{machine}.{word}.{life}" if machine else f"{word}-{life}"


def machine_of(worker: str) -> str:
    return worker.partition(".")[0]


def coordinator_subject(session: str) -> str:
    return f"winnow.coordinator.{session}"


def worker_subject(worker: str) -> str:
    return f"winnow.worker.{worker}"


def pack_outline(outline: Outline) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(outline))


def unpack_outline(packed: bytes) -> Outline:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=Outline)


class Place(Struct, frozen=True, array_like=True, gc=False):
    """Where a worker is. Both names are unique in the farm, and outlast the worker's restart."""

    machine: Annotated[str, Meta(max_length=200)]
    worker: Annotated[str, Meta(max_length=400)]

    def is_among(self, names: Collection[str]) -> bool:
        return self.machine in names or self.worker in names


class _Tagged(Struct, frozen=True, tag=True, omit_defaults=True):
    pass


class Survey(_Tagged, frozen=True):
    """Work out the trace's outline, so that no coordinator has to parse its records."""

    trace: str


class Replay(_Tagged, frozen=True):
    trace: str
    number: int
    subsequence: Subsequence
    keep_log: bool
    study: str | None = None  # the survey's; without it, a worker studies the trace itself
    is_whole: bool = False  # all of the trace, and not `subsequence`; a result as it was certified
    build: str | None = None  # the blob of a Target, in place of the one that the trace carries
    real_time: bool = False


class Assemble(_Tagged, frozen=True):
    """Make the result file out of a certificate and its logs."""

    certificate: Certificate
    logs: dict[int, str]  # a blob for each attempt's number


class CleanRun(Struct, frozen=True):
    """A fuzzing run with no violation."""

    least_events: int
    seed: int | None = None  # None for any


class Audit(_Tagged, frozen=True):
    """Check another worker's file: a replay's log, a result, or the trace of a clean run."""

    trace: str  # the original; for a clean run, the campaign's plan
    file: str
    replayed: tuple[Subsequence, Attempt] | None = None  # what a log is said to show
    certificate: Certificate | None = None  # what a result is said to hold
    is_whole: bool = False  # these two are as in the Replay that made a log
    build: str | None = None
    clean: CleanRun | None = None


class Fuzz(_Tagged, frozen=True):
    campaign: Campaign
    # For a shift of a night, which has many runs: the night's book, and how long it lasts.
    book: str | None = None
    seconds: float = 0.0
    is_one_run: bool = True  # which hands in its trace even if it is clean


Work = Survey | Replay | Assemble | Audit | Fuzz


class Task(Struct, frozen=True):
    id: str
    job: str
    work: Work
    limit_s: float  # far more than it should take


# "load" is starting a sandbox, parsing the trace and preparing its replays.
Activity = Literal[
    "idle", "fetch", "load", "permit", "replay", "save", "survey", "assemble", "audit", "fuzz"
]


class Timing(Struct, frozen=True):
    """Where a task's time went, by its worker's clock. Nothing is decided by it."""

    began_unix_s: float
    ended_unix_s: float
    seconds: dict[Activity, float]  # "idle" is the time since the worker's task before


class Surveyed(_Tagged, frozen=True):
    outline: bytes  # packed
    timing: Timing | None = None
    study: BlobId | None = None


class Assembled(_Tagged, frozen=True):
    blob: str
    shape: str = ""  # these two are empty if the result could not be explained
    explanation: str = ""
    timing: Timing | None = None


class Audited(_Tagged, frozen=True):
    objection: str = ""  # empty if the file bears the claim out
    timing: Timing | None = None


class Replayed(_Tagged, frozen=True):
    attempt: Attempt
    log: str | None = None
    timing: Timing | None = None


class Fuzzed(_Tagged, frozen=True):
    events: int
    invariant: str | None = None
    receipt: Receipt | None = None
    lesson: BlobId | None = None  # of a shift
    unjudged: str = ""  # why the lack of a violation proves nothing, if it does not
    log: BlobId | None = None  # the trace of a single run that was clean

    @property
    def is_clean(self) -> bool:
        return self.receipt is None and not self.unjudged


class Failed(_Tagged, frozen=True):
    reason: str
    # "task" if it may be the job's doing; "blob" if no store in reach has a good copy of one.
    blame: Literal["task", "worker", "blob"]


Outcome = Surveyed | Assembled | Audited | Replayed | Fuzzed | Failed


class Call(_Tagged, frozen=True):
    worker: WorkerSession
    serial: int
    clock_s: float  # the worker's own
    task: str | None = None
    outcome: Outcome | None = None
    wants_permit: bool = False
    has_started: bool = False  # it has used a permit for that task
    warm_job: str | None = None  # whose trace it has parsed
    referrals: int = 0  # since its last task
    failures: int = 0  # of its latest tasks, in a row
    resting: bool = False  # it takes no task for now
    spent_s: dict[Activity, float] = {}  # since its last call

    @property
    def is_suspect(self) -> bool:
        """Whether it has failed several tasks in a row, as a broken worker does."""
        return self.failures > 1

    @property
    def where(self) -> Place:
        """The coordinator has checked the machine. The worker's own name is only its word."""
        return Place(machine_of(self.worker), self.worker.rpartition(".")[0] or self.worker)


class Order(_Tagged, frozen=True):
    session: str
    answers: int  # a call's serial
    task_id: str | None = None  # any other task that the worker holds must stop
    task: Task | None = None  # left out once the worker has it
    permit_until_s: float | None = None  # by the worker's clock
    refer_to: str | None = None  # the session of a coordinator with a hungrier job


class Found(_Tagged, frozen=True):
    """A worker has saved a campaign's failing trace as a blob, and asks for a job for it."""

    worker: WorkerSession
    campaign: Name
    trace: BlobId


class Taken(_Tagged, frozen=True):
    """The answer to Found. The worker may delete its copy, unless there is a complaint."""

    receipt: Receipt
    complaint: str = ""


ToCoordinator = Call | Found
ToWorker = Order | Taken
