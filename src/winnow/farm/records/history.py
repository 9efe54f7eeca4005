"""The entries of the log that each job keeps on the stores, and the tables that clients see.

The log has the minimizer's own entries (minimize/entries.py), with the farm's between them.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec
from msgspec import Struct

from winnow.farm.messages import Place, Replayed, Timing
from winnow.minimize import entries as search
from winnow.minimize.certificate import decode_any_version
from winnow.minimize.entries import Verdict
from winnow.replay.attempt import Attempt, Phases


class FarmEntry(Struct, frozen=True, tag=str.lower, tag_field="entry"):
    """An entry that the farm adds to a job's log for its own bookkeeping.

    The minimizer never sees it.
    """


class Cancelled(FarmEntry, frozen=True):
    """A user is ending the job. Every write is a compare-and-set, so its owner can log no more."""


class Claimed(FarmEntry, frozen=True):
    """A log entry: a coordinator took the job over.

    No write of an earlier one succeeds after this.
    """

    session: str
    tenure: int


class Outlined(FarmEntry, frozen=True):
    """A log entry: a worker has read the trace and listed its inputs.

    Minimizing starts from the first such list that confirms an earlier one, by another machine.
    """

    outline: bytes  # packed
    timing: Timing | None = None
    study: str | None = None  # the blob of what the worker worked out, for the others
    maker: Place | None = None  # None in the logs of earlier versions, which confirmed nothing
    is_confirmed: bool = True


class Permitted(FarmEntry, frozen=True):
    """A log entry: this worker may start the replay with this number.

    The worker is told so only once the entry is saved, which proves that no other coordinator has
    taken the job over.
    """

    number: int
    worker: str
    place: Place | None = None


class Discredited(FarmEntry, frozen=True):
    """A log entry: this machine or worker was found to be faulty.

    The minimizer forgets its answers, except those on which a certification rests.
    """

    name: str = msgspec.field(name="worker")  # either of the two in a Place
    # Its replays for a certificate that has no verdict yet are forgotten too. Earlier versions kept
    # them, and their logs must still add up.
    voids_open_batches: bool = False


class Probed(FarmEntry, frozen=True):
    """A log entry: this replay's answer is held back while its machine is retried (replay_run.py).

    The logs of earlier versions have such entries with no `answer`. Those are ignored.
    """

    number: int
    answer: Replayed | None = None


class Logged(FarmEntry, frozen=True):
    """A log entry: the trace that replay `number` recorded is stored in the file `blob`."""

    number: int
    blob: str


class Timed(FarmEntry, frozen=True):
    """A log entry: how the worker that ran replay `number` spent its time."""

    number: int
    timing: Timing


class Published(FarmEntry, frozen=True):
    """A log entry: a certified, minimized trace is now stored as a file.

    Only then do clients see it.
    """

    subsequence: str
    blob: str
    shape: str = ""
    explanation: str = ""
    timing: Timing | None = None


class Archived(FarmEntry, frozen=True):
    """A log entry: the job is over, and all its earlier entries have been moved to the
    file `blob`.
    """

    blob: str


Entry = (
    search.Entry
    | Discredited
    | Archived
    | Cancelled
    | Claimed
    | Outlined
    | Permitted
    | Probed
    | Logged
    | Timed
    | Published
)


class Stamped(Struct, frozen=True, array_like=True):
    unix_s: float  # when the entry was made. It is only shown, and decides nothing
    entry: Entry


def log_name(job_id: str) -> str:
    return f"search.{job_id}"


def encode(entry: Entry, unix_s: float) -> bytes:
    return msgspec.msgpack.encode(Stamped(unix_s, entry))


def decode(data: bytes) -> Stamped:
    return decode_any_version(data, Stamped)


class AttemptRow(Struct):
    number: int
    subsequence: str
    inputs: int
    in_batch: bool
    position: int  # of its start in the job's log; verdicts and reports have theirs too
    started_unix_s: float
    outcome: Literal["running", "reproduced", "missed", "inconclusive", "lost"] = "running"
    worker: str | None = None
    machine: str | None = None
    ended_unix_s: float | None = None
    reason: str = ""
    run_id: str = ""
    seconds: float = 0.0
    cpu_s: float = 0.0
    invariant: str | None = None  # that it broke; after a miss, this is another bug
    log: str | None = None
    timing: Timing | None = None
    phases: Phases | None = None  # of `seconds`
    voided: bool = False  # its worker was found faulty before the verdict that it was for


class ChoreRow(Struct):
    """A row of a job's history for a task other than a replay: reading the trace, or making a
    result's file.
    """

    chore: Literal["survey", "assemble"]
    position: int
    unix_s: float  # when its answer was recorded
    timing: Timing | None


class VerdictRow(Struct):
    subsequence: str
    verdict: Verdict
    misses: int
    position: int
    unix_s: float


class ReportRow(Struct):
    subsequence: str
    inputs: int
    orderings: int
    attempts: list[int]  # the numbers of the five replays that certify it
    reproduced: int
    position: int
    unix_s: float
    result: str | None = None  # its file, unless a smaller result came before that was made
    repeat: int = 1


class TenureRow(Struct):
    coordinator: str
    tenure: int
    position: int
    unix_s: float


class JobHistory(Struct):
    """A job's log, laid out for reading."""

    job: str
    attempts: list[AttemptRow] = []
    verdicts: list[VerdictRow] = []
    reports: list[ReportRow] = []
    tenures: list[TenureRow] = []
    chores: list[ChoreRow] = []


def history_of(job_id: str, log: Iterable[bytes]) -> JobHistory:
    history = JobHistory(job_id)
    attempts: dict[int, AttemptRow] = {}
    makers: dict[int, Place] = {}
    for position, stamped in enumerate(map(decode, log)):
        entry, unix_s = stamped.entry, stamped.unix_s
        match entry:
            case search.Started(number, kept, in_batch):
                attempts[number] = AttemptRow(
                    number, kept.identity(), len(kept.inputs), in_batch, position, unix_s
                )
            case Permitted(number, worker, place):
                attempts[number].worker = worker
                attempts[number].machine = place.machine if place else None
                makers[number] = place or Place(worker, worker)
            case Discredited(name, voids_open_batches=True):
                judged = {each.subsequence for each in history.verdicts}
                for row in (attempts[at] for at, maker in makers.items() if maker.is_among([name])):
                    is_undecided = row.in_batch and row.subsequence not in judged
                    row.voided |= is_undecided and row.outcome in ("reproduced", "missed")
            case Logged(number, blob):
                attempts[number].log = blob
            case Timed(number, timing):
                attempts[number].timing = timing
            case Outlined():
                history.chores.append(ChoreRow("survey", position, unix_s, entry.timing))
            case search.Ended() | search.Lost():
                _close(attempts[entry.number], entry, unix_s)
            case search.Sealed(subsequence, verdict, misses):
                history.verdicts.append(VerdictRow(subsequence, verdict, misses, position, unix_s))
            case search.Reported():
                history.reports.append(_report_row(entry, position, unix_s))
            case Published(subsequence, blob):
                history.chores.append(ChoreRow("assemble", position, unix_s, entry.timing))
                for report in history.reports:
                    if report.subsequence == subsequence:
                        report.result = blob
            case Claimed(session, tenure):
                history.tenures.append(TenureRow(session, tenure, position, unix_s))
    history.attempts = list(attempts.values())
    return history


def attempts_in(log: Iterable[bytes]) -> list[tuple[str, Attempt]]:
    """The answers of a job's replays, without those that it has since taken back as lost. Each
    comes after the `kind` that its replay was started with.
    """
    kinds: dict[int, str] = {}
    attempts: dict[int, tuple[str, Attempt]] = {}
    for stamped in map(decode, log):
        match stamped.entry:
            case search.Started(number) as started:
                kinds[number] = started.kind
            case search.Ended(number, attempt):
                attempts[number] = kinds.get(number, ""), attempt
            case search.Lost(number):
                attempts.pop(number, None)
    return list(attempts.values())


def _close(row: AttemptRow, entry: search.Ended | search.Lost, unix_s: float) -> None:
    if isinstance(entry, search.Lost) and row.outcome not in ("running", "lost"):
        row.voided = True
        return
    row.ended_unix_s = unix_s
    if isinstance(entry, search.Lost):
        row.outcome, row.reason = "lost", entry.reason
        return
    attempt = entry.attempt
    row.outcome, row.reason, row.run_id = attempt.outcome, attempt.reason, attempt.run_id
    row.seconds, row.cpu_s, row.phases = attempt.seconds, attempt.cpu_s, attempt.phases
    row.invariant = attempt.violation.invariant if attempt.violation else None


def _report_row(reported: search.Reported, position: int, unix_s: float) -> ReportRow:
    certificate = reported.certificate
    return ReportRow(
        subsequence=certificate.subsequence.identity(),
        inputs=certificate.inputs,
        orderings=certificate.orderings,
        repeat=certificate.subsequence.repeat,
        attempts=[each.number for each in certificate.attempts],
        reproduced=certificate.reproduced,
        position=position,
        unix_s=unix_s,
    )
