"""What workers and coordinators say to each other, over messaging that may lose or reorder
anything.

A worker keeps saying which task it holds (a Call), and its coordinator answers with the task that
it should hold (an Order). A machine's agent sends the calls of all its workers together, and gets
their orders together. Two rules let a coordinator know that a replay will never start:

- A worker takes a new task only from an answer to its latest call.
- A replay starts only under a permit, which runs out PERMIT_S after the call that earned it, by the
  worker's own clock. A coordinator gives a worker up only after a longer silence than that.
"""

import math
import re
import secrets
from collections.abc import Collection, Iterable, Iterator
from typing import Annotated, Literal, TypeVar

import msgspec
import zstandard
from msgspec import Meta, Raw, Struct, field
from msgspec.structs import force_setattr

from winnow.diagnosis.record import Diagnosis
from winnow.diagnosis.road import MAX_ROAD_LENGTH
from winnow.farm.config import JobLimits
from winnow.farm.model.jobs import Campaign, Receipt
from winnow.farm.model.pools import voice_of
from winnow.farm.storage.access.interface import MAX_APPEND_BYTES
from winnow.minimize.entries import Certificate
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import is_blob_id
from winnow.trace.outcome import OutcomeTally, Reason

# Raise this for any change after which an old worker would misread a task, or would answer or check
# it otherwise than a new one. A coordinator gives tasks only to workers that have its own number.
# RECIPES.md says which changes need no new number.
WORKER_PROTOCOL = 10
MOST_UNJUDGED_JOBS = 4  # in one call
CALL_EVERY_S = 1.0
PERMIT_S = 4.0
WRITE_OFF_S = 6.0
MAX_COMPLAINT_LENGTH = 4000

# A certificate holds several attempts, and must fit in one entry of the ledger.
MAX_ATTEMPT_BYTES = MAX_APPEND_BYTES // 32
MAX_OUTLINE_BYTES = MAX_APPEND_BYTES - 2**12
MAX_UNPACKED_OUTLINE_BYTES = 64 * 2**20
# A larger pack would keep the heartbeats behind it waiting, and gains little by sharing a blob.
MAX_ENCLOSED_BYTES = 2**19

# The subjects on the bus that all coordinators publish to.
ROLL = "winnow.roll"  # the coordinator's session, so that workers can find it
BULLETINS = "winnow.bulletins"  # its workers and jobs, for the other coordinators' schedulers


# A name that is safe to use as one word of a NATS subject.
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,100}\Z")]
# A worker's session: its machine's identity, its own name, and a word that is new at each start.
WorkerSession = Annotated[
    str, Meta(pattern=r"^[A-Za-z0-9_-]{1,100}(\.[A-Za-z0-9_-]{1,100}){0,2}\Z")
]
BlobId = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Encoded = TypeVar("Encoded", bytes, Raw)


def new_session(name: str, machine: str = "") -> str:
    """A name for one run of a coordinator, or of an agent on `machine`, with a random ending.

    It is new at each start, so that a message from before a restart cannot be taken for a new one.
    """
    word, life = re.sub("[^A-Za-z0-9_-]", "-", name)[:80], secrets.token_hex(4)
    return f"{machine}.{word}.{life}" if machine else f"{word}-{life}"


def machine_of(worker: str) -> str:
    return worker.partition(".")[0]


def lasting_name(session: str) -> str:
    """An agent's or a worker's name, without the ending that changes at each restart."""
    return session.rpartition(".")[0] or session


def coordinator_subject(session: str) -> str:
    return f"winnow.coordinator.{session}"


def worker_name(agent: str, core: int | None) -> str:
    """The name of an agent's worker on that core, or else of its only one."""
    return agent if core is None else f"{agent}-{core}"


def worker_session(agent: str, core: int | None) -> str:
    name, dot, life = agent.rpartition(".")
    return f"{worker_name(name, core)}{dot}{life}"


def agent_subject(session: str) -> str:
    """Where an agent listens. It has the same machine and random ending as each of its workers."""
    return f"winnow.worker.{machine_of(session)}.{session.rpartition('.')[2]}"


def in_batches(encoded: Iterable[Encoded]) -> Iterator[list[Encoded]]:
    """Splits these into lists that each fit in one write to the ledger, and so in one message."""
    batch: list[Encoded] = []
    size_bytes = 0
    for data in encoded:
        if batch and size_bytes + len(data) > MAX_APPEND_BYTES:
            yield batch
            batch, size_bytes = [], 0
        batch.append(data)
        size_bytes += len(data)
    yield batch


def as_part(message: object) -> Raw:
    """Encodes one worker's part of a message. Each is decoded by itself, so that one which cannot
    be read does not silence the other workers of its machine.
    """
    return Raw(msgspec.msgpack.encode(message))


def shortened(complaint: str) -> str:
    """Makes an error's text fit to be sent. It may quote a hostile file at any length, and with
    characters that cannot be encoded.
    """
    if len(complaint) > MAX_COMPLAINT_LENGTH:
        kept = (MAX_COMPLAINT_LENGTH - len("...")) // 2
        complaint = f"{complaint[:kept]}...{complaint[-kept:]}"
    return complaint.encode(errors="replace").decode()


def pack_outline(outline: Outline) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(outline))


def unpack_outline(packed: bytes) -> Outline:
    """Raises BadInputError if it is no outline, or unpacks to more than any outline takes."""
    try:
        if not 0 <= zstandard.frame_content_size(packed) <= MAX_UNPACKED_OUTLINE_BYTES:
            raise BadInputError("the outline of its inputs is larger than a farm can minimize")
        return msgspec.msgpack.decode(zstandard.decompress(packed), type=Outline)
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise BadInputError(f"the outline of its inputs cannot be read: {error}") from error


def is_well_formed(attempt: Attempt, limit_s: float) -> bool:
    """Whether a search can take this report of a replay, which had `limit_s`, and record it."""
    violation, edges = attempt.violation, attempt.edges or ()
    times_s = (attempt.cpu_s, attempt.skipped_s, attempt.late_s or 0.0)
    return (
        (bool(violation.witnesses) if violation else attempt.outcome != "reproduced")
        and (attempt.doubted_violation is None or bool(attempt.doubted_violation.witnesses))
        and attempt.cause is not Reason.OVERDUE  # only a coordinator can tell that
        and 0 <= attempt.seconds <= limit_s
        and all(map(math.isfinite, (*times_s, *(edge.seconds for edge in edges))))
        and all(index >= 0 for index in attempt.binding)
        and len(msgspec.msgpack.encode(attempt)) <= MAX_ATTEMPT_BYTES
    )


class Place(Struct, frozen=True, array_like=True, gc=False):
    """Identifies a worker by its machine and its own name, both of which survive its restart."""

    machine: Annotated[str, Meta(max_length=200)]
    worker: Annotated[str, Meta(max_length=400)]

    @property
    def voice(self) -> str:
        """Machines that have enrolled with one token count as one, where others must agree."""
        return voice_of(self.machine)

    def is_among(self, names: Collection[str]) -> bool:
        return self.machine in names or self.worker in names or self.voice in names


class _Tagged(Struct, frozen=True, tag=True, omit_defaults=True):
    pass


class Survey(_Tagged, frozen=True):
    """A task for a worker: read a trace and list its inputs, so that no coordinator has to parse
    it.
    """

    trace: str


class Replay(_Tagged, frozen=True):
    """A task for a worker: replay a trace once, keeping only the parts that `subsequence` names.

    `number` identifies this replay within its job.
    """

    trace: str
    number: int
    subsequence: Subsequence
    keep_log: bool
    study: str | None = None  # a blob from the survey, which saves analysing the trace again
    is_whole: bool = False  # ignore `subsequence`, and replay the whole trace or result
    build: str | None = None  # the blob of a Target, in place of the one that the trace carries
    real_time: bool = False
    has_rival: bool = False  # a busy loop shares its core
    in_batch: bool = False  # it is one of the five for a certificate
    keeps_evidence: bool = False  # in its log, if it fails


class Assemble(_Tagged, frozen=True):
    """A task for a worker: make a minimized trace's file, from the five replays that
    certified it.
    """

    certificate: Certificate
    logs: dict[int, str]  # a blob for each attempt's number


class CleanRun(Struct, frozen=True):
    """A worker's claim that a fuzzing run had no violation in so many events, for another
    to check.
    """

    least_events: int
    seed: int | None = None  # None for any


class Audit(_Tagged, frozen=True):
    """A task for a worker: check that another worker's file shows what that worker claimed.

    The file is a replay's log, a minimized trace, the trace of a fuzzing run with no violation, or
    a failing trace that came with a diagnosis.
    """

    trace: str  # the original; for a clean run, the campaign's plan
    file: str
    replayed: tuple[Subsequence, Attempt] | None = None  # what a log is said to show
    certificate: Certificate | None = None  # what a result is said to hold
    is_whole: bool = False  # these two are as in the Replay that made a log
    build: str | None = None
    clean: CleanRun | None = None
    study: str | None = None  # and so are these two
    real_time: bool = False
    logs: dict[int, str] = {}  # the checked logs that a result must be made of, as in Assemble
    shape: str = ""  # these two are as in the Assembled that came with a result
    explanation: str = ""
    first_guess: Diagnosis | None = None  # what a failing trace is said to show
    # The places of the traces to check, if the file is a pack of a night. Its plans are in `logs`.
    in_pack: tuple[int, ...] = ()
    keeps_evidence: bool = False  # as in the Replay


class Fuzz(_Tagged, frozen=True):
    """A task for a worker: fuzz a controller, and upload the traces of the runs that fail."""

    campaign: Campaign
    # For a campaign of a night: the blob of what the night knows so far, and how long to fuzz.
    book: str | None = None
    seconds: float = 0.0
    is_one_run: bool = True  # if so, the run hands in its trace even if it is clean
    control: str | None = None  # the plan of another build of this controller, which starts
    usual_limits: JobLimits | None = None  # a run that passes lower ones is lost
    keeps_failed_start: bool = False  # a lost start may end the job, so its trace is wanted too
    must_prove_start: bool = False  # the build did not start elsewhere, and may seldom do so
    runs_made: int = 0  # of this shift, by earlier workers. It goes on with the next run's seed


Work = Survey | Replay | Assemble | Audit | Fuzz


class Task(Struct, frozen=True):
    id: str
    job: str
    work: Work
    limit_s: float  # after which the worker stops it. It is far more than the task should take
    helpers: tuple[str, ...] = ()  # workers of its machine that stay idle, to give it their cores


# "load" is starting a sandbox, parsing the trace and preparing its replays.
Activity = Literal[
    "idle", "fetch", "load", "permit", "replay", "save", "survey", "assemble", "audit", "fuzz"
]


class Timing(Struct, frozen=True):
    """How a task's time was spent, by its worker's clock. It is only shown, and decides nothing."""

    began_unix_s: float
    ended_unix_s: float
    seconds: dict[Activity, float]  # "idle" is the time since the worker's task before


class Surveyed(_Tagged, frozen=True):
    outline: bytes  # as `pack_outline` gives it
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
    doubts_explanation: bool = False  # the result is sound, but this worker explains it otherwise


class Replayed(_Tagged, frozen=True):
    attempt: Attempt
    log: str | None = None
    timing: Timing | None = None


class Fuzzed(_Tagged, frozen=True):
    events: int
    invariant: str | None = None
    receipt: Receipt | None = None
    lesson: BlobId | None = None  # what a night's campaign has counted
    outcomes: OutcomeTally = field(default_factory=OutcomeTally)  # of all the task's runs
    log: BlobId | None = None  # the trace of a single clean run, or of a run that went wrong
    is_cut_short: bool = False  # the worker was told to stop, or could not go on
    is_undelivered: bool = False  # a failing trace is still in its worker's outbox
    is_in_doubt: bool = False  # the failing trace says that its machine may have caused it

    @property
    def is_clean(self) -> bool:
        """Whether none of its runs may speak against the build."""
        has_failure = self.receipt or self.is_undelivered
        return not (has_failure or self.outcomes.count("violated", "unknown"))

    @property
    def unjudged(self) -> str:
        return complaint_in(self.outcomes)


def complaint_in(runs: OutcomeTally) -> str:
    """What went wrong in one of these runs that is neither lost nor a violation, if any."""
    unknown = (reason for reason in runs.runs if reason.ending == "unknown")
    reasons = (each for each in (Reason.BUILD_AT_FAULT, *unknown) if runs.runs.get(each))
    return next((runs.examples.get(each) or each.value for each in reasons), "")


class Failed(_Tagged, frozen=True):
    reason: str
    # "task" if the job may be at fault, "worker" if the worker is, and "blob" if no store in reach
    # has a good copy of a file that the task needs.
    blame: Literal["task", "worker", "blob"]
    # No build of the controller starts on this worker, which is otherwise healthy.
    is_failed_start: bool = False
    trace: BlobId | None = None  # of that start

    def __post_init__(self) -> None:
        force_setattr(self, "reason", shortened(self.reason))


Outcome = Surveyed | Assembled | Audited | Replayed | Fuzzed | Failed


def checked(outcome: Outcome, limit_s: float) -> Outcome:
    """A worker's answer to a task that had `limit_s`, or a failure if it is malformed.

    The coordinator records answers, and passes parts of them on to other workers. One that could
    not be recorded, or that broke every worker who checked it, would end its job.
    """
    files: tuple[str | None, ...] = ()
    is_sound = True
    match outcome:
        case Failed() | Fuzzed():
            return outcome
        case Replayed(attempt, log):
            files, is_sound = (log,), is_well_formed(attempt, limit_s)
        case Assembled(blob, shape, explanation):
            files, is_sound = (blob, explanation or None), len(shape) <= MAX_ROAD_LENGTH
    if timing := outcome.timing:
        times_s = (timing.began_unix_s, timing.ended_unix_s, *timing.seconds.values())
        is_sound &= all(map(math.isfinite, times_s))
    is_sound &= all(file is None or is_blob_id(file) for file in files)
    return outcome if is_sound else Failed("a worker's answer was malformed", "task")


class Call(Struct, frozen=True, omit_defaults=True):
    """What a worker tells its coordinator: which task it holds, and how far that has come.

    It sends one every second, and at once when something changes.
    """

    worker: WorkerSession
    serial: int  # rises with each call
    clock_s: float  # the worker's time since it booted, by which its permit will run out
    task: str | None = None  # the id of the one that it holds
    outcome: Outcome | None = None
    wants_permit: bool = False
    has_started: bool = False  # it has used a permit for that task
    warm_job: str | None = None  # the job whose trace it has loaded
    referrals: int = 0  # how often it was sent to another coordinator since its last task
    failures: int = 0  # how many of its latest tasks have failed in a row
    resting: bool = False  # it takes no task for now
    is_cut_off: bool = False  # it rests because the stores' blobs are out of its reach
    spent_s: dict[Activity, float] = {}  # since its last call
    runs: OutcomeTally | None = None  # those so far, if its task is to fuzz
    limits: JobLimits | None = None  # that it sets for a job
    # By job, what went wrong in a recent run. Nobody may have taken the outcome of that task.
    unjudged: Annotated[dict[Name, str], Meta(max_length=MOST_UNJUDGED_JOBS)] = {}

    @property
    def is_suspect(self) -> bool:
        """Whether the worker has failed several tasks in a row, as a broken one does."""
        return self.failures > 1

    @property
    def where(self) -> Place:
        """The worker's machine and its own name, without the ending that changes at each restart.

        The machine's name is proved by its key, but the worker can choose its own name freely.
        """
        return Place(machine_of(self.worker), lasting_name(self.worker))


class Heartbeat(_Tagged, frozen=True):
    """An agent's message to a coordinator, with the calls of the workers that serve it."""

    protocol: int
    calls: list[Raw]  # each is a Call
    agent: WorkerSession = "unknown"
    workers: Annotated[int, Meta(ge=0, le=4096)] = 0  # all that it has, or none if it is leaving


class Order(Struct, frozen=True, omit_defaults=True):
    """A coordinator's answer to a worker's regular call: the task that the worker should hold, if
    any.
    """

    session: str
    answers: int  # the serial of the call that this answers
    task_id: str | None = None  # any other task that the worker holds must stop
    task: Task | None = None  # left out once the worker has it
    permit_until_s: float | None = None  # by the worker's clock
    refer_to: str | None = None  # the session of a coordinator with a needier job
    is_needed: bool = False  # a job has stood still for want of this worker, so it may not rest


class Found(_Tagged, frozen=True):
    """A worker's message that fuzzing found a failing trace, now on the stores, which needs
    a job. If its upload is held up, the worker only tells of it, and gets no answer.
    """

    worker: WorkerSession
    campaign: Name
    trace: BlobId
    is_uploaded: bool = True
    is_pack: bool = False  # `trace` is a pack of many, which get no jobs (packs/file.py)
    # That pack, if it is so small that the coordinator is to save it along with others.
    enclosed: Annotated[bytes, Meta(max_length=MAX_ENCLOSED_BYTES)] = b""


class Taken(_Tagged, frozen=True):
    """A coordinator's answer to a worker that has reported a failing trace.

    Unless there is a complaint, the trace is safe, and the worker may delete its own copy.
    """

    receipt: Receipt
    complaint: str = ""
    wants_packs: bool = False  # the night has so many failures that further ones should be packed

    def __post_init__(self) -> None:
        force_setattr(self, "complaint", shortened(self.complaint))


class OtherRelease(_Tagged, frozen=True):
    """A coordinator's answer to a heartbeat that has another WORKER_PROTOCOL than its own."""

    protocol: int
    version: str


ToCoordinator = Heartbeat | Found
ToAgent = list[Raw] | Taken | OtherRelease  # each part is a worker's session and its Order
