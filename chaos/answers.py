"""The farm's answers, as docs/farm-api.md describes them, and what a result file held."""

from msgspec import Struct

OPEN_STATES = ("queued", "running")


class Night(Struct, frozen=True):
    most_campaigns: int | None
    runs: int
    faults: int
    situations: int
    failures: int
    packed: int = 0


class Replaying(Struct, frozen=True):
    times: int


class Replayed(Struct, frozen=True):
    outcome: str
    run_id: str


class Status(Struct, frozen=True, omit_defaults=True):
    job: str
    kind: str
    state: str
    version: int
    target: str
    submitted_by: str
    reason: str = ""
    inputs: int | None = None
    orderings: int | None = None
    result: str | None = None
    replays: int = 0
    trace: str | None = None
    found_job: str | None = None
    duplicate_of: str | None = None
    owner: str | None = None
    lane: str = "ordinary"
    set_aside: str = ""
    night: Night | None = None
    part_of: str | None = None
    unpacked_from: str = ""
    replaying: Replaying | None = None
    digest: str = ""  # of the whole answer, with the fields that are not kept here

    @property
    def is_open(self) -> bool:
        return self.state in OPEN_STATES

    @property
    def is_set_aside(self) -> bool:
        """Whether the job's search was interrupted for other jobs, and waits for its turn."""
        return self.is_open and self.owner is None and bool(self.set_aside)


class AttemptRow(Struct, frozen=True, omit_defaults=True):
    number: int
    subsequence: str
    position: int
    in_batch: bool
    outcome: str = "running"
    run_id: str = ""
    log: str | None = None
    ended_unix_s: float | None = None
    is_probe: bool = False
    voided: bool = False


class VerdictRow(Struct, frozen=True):
    subsequence: str
    verdict: str
    position: int
    unix_s: float


class ReportRow(Struct, frozen=True):
    subsequence: str
    inputs: int
    orderings: int
    attempts: tuple[int, ...]
    position: int
    result: str | None = None


class JobLog(Struct, frozen=True):
    """What the API calls a job's history."""

    attempts: tuple[AttemptRow, ...] = ()
    verdicts: tuple[VerdictRow, ...] = ()
    reports: tuple[ReportRow, ...] = ()


class ReplayLog(Struct, frozen=True):
    """What one replay's log shows. It is read from the log, and not from the certificate."""

    number: int
    run_id: str
    inputs: tuple[int, ...]
    shows_the_violation: bool


class Result(Struct, frozen=True):
    sha256: str
    inputs: tuple[int, ...] = ()  # that its certificate says are kept
    logs: tuple[ReplayLog, ...] = ()  # of the batch
    original_run_id: str = ""
    flaw: str = ""  # why it could not be read
