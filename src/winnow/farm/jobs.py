"""A job as the ledger holds it and as clients see it."""

import hashlib
from typing import Literal

from msgspec import Struct

from winnow.minimize.causes import Cause
from winnow.minimize.entries import SearchProgress
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation
from winnow.trace.words import counted

Kind = Literal["minimize", "campaign", "replay", "night"]
State = Literal["queued", "running", "done", "duplicate", "not-certified", "failed", "cancelled"]
# A group's share is divided among its lanes. All its jobs are ordinary unless some have to wait.
Lane = Literal["ordinary", "probing", "front"]
Line = Literal["unprobed", "novel", "unexplained", "alike", "duplicate", "set-aside"]

OPEN_STATES = ("queued", "running")

# Campaigns take their turns together, whatever their targets.
CAMPAIGNS = "campaigns"
# So do the jobs that only replay, such as those that check a fix.
REPLAYS = "replays"
# A night needs no worker itself: it starts campaigns.
NIGHTS = "nights"

# Why a night's campaign was cancelled, if all went well.
NIGHT_IS_OVER = "its night has no more time for it"

# The `recorded_unix_s` of a trace whose date cannot be believed. It is not taken for a later one.
UNDATED = 0.0

_WAITS: dict[Line, str] = {
    "unprobed": "it waits for a place among the active jobs",
    "novel": "it waits ahead of its look-alikes",
    "unexplained": "it waits ahead of the duplicates",
    "alike": "it waits between the unexplained and the duplicates",
    "duplicate": "it waits behind those that may be new",
    "set-aside": "it has been set aside",
}


class NotFoundError(BadInputError):
    pass


class CampaignPlan(Struct, frozen=True):
    """What the runs of a campaign share. It is saved as a blob, which pins them to one build."""

    target: Target
    topology: Topology


class Campaign(Struct, frozen=True):
    plan: str  # the blob that holds its CampaignPlan
    seed: int
    events: int
    topology: str = ""  # in a night, the name that its book has for the plan's topology


class Night(Struct, frozen=True, kw_only=True):
    """What a job of the kind `night` was asked to do, and how far it has come."""

    plans: dict[str, str]  # a CampaignPlan's blob, by the name of its topology; the main one first
    seed: int
    events: int  # of one run, at most
    most_campaigns: int | None = None
    fuzz_until_unix_s: float
    until_unix_s: float
    kinds: tuple[str, ...] = ()  # the faults that the target allows
    states: tuple[str, ...] = ()  # that it declares
    book: str  # the blob of its night.book.Book
    earlier_book: str | None = None  # workers may still be fetching it
    booked_up_to: int = 0  # the book has every job of the night that ended by this ledger version
    workers: int = 0  # that it could count on, when it was last saved
    # From the book, for those who only ask for the job.
    runs: int = 0
    faults: int = 0
    situations: int = 0
    failures: int = 0  # that have been settled


class Replaying(Struct, frozen=True):
    """What a job of the kind `replay` does with its trace."""

    times: int
    build: str | None = None  # the blob of a Target, in place of the one that the trace carries


class Ranking(Struct, frozen=True):
    """Why a job waits where it does. It bears on the order of work, and on no result."""

    line: Line
    why: str
    like: str | None = None  # the job whose cause it seems to share
    probed_for: tuple[str, ...] = ()  # the identities of causes


class Job(Struct, frozen=True, kw_only=True):
    """A minimization, a campaign, some replays or a night. Each change gets a new `version`."""

    job: str
    kind: Kind
    state: State = "queued"
    version: int = 1
    reason: str = ""  # why it ended as it did; while it is open, why it cannot go on
    target: str
    build: Build | None = None
    recorded_unix_s: float | None = None  # when the trace that it minimizes was
    group: str  # of look-alike failures, which share one turn
    invariant: str | None = None
    symptom: str = ""  # the violation, in a sentence
    trace: str | None = None  # that it minimizes; or, for a campaign, that it found
    original_inputs: int | None = None
    inputs: int | None = None  # of the best result yet
    orderings: int | None = None
    result: str | None = None
    shape: str | None = None  # of that result: what was done, whichever switches it was done to
    pattern: str | None = None  # of that result's diagnosis, by which failures are grouped
    mistake: str | None = None  # of that result: its diagnosis, as a sentence
    doubt: str | None = None  # why that result may show another bug than its trace, if it may
    cause: Cause | None = None  # of the final result, for probing the group's other jobs
    explanation: str | None = None  # the blob that its page is drawn from
    uncertified: str | None = None  # the best trace of a job that is not certified; never a result
    lead: SearchProgress | None = None  # what its search builds on. It is no result, and may grow
    replays: int = 0
    worker_s: float = 0.0
    campaign: Campaign | None = None
    replaying: Replaying | None = None
    found_job: str | None = None  # the minimization of what a campaign found
    night: Night | None = None
    part_of: str | None = None  # the night, of a campaign or of what it found
    lesson: str | None = None  # the blob of what a night's campaign learned, until it is booked
    suspected: Cause | None = None  # of its smallest hit. Nights steer round it until it is done
    may_be_duplicate: bool = False  # whether a probe may settle it, with no search of its own
    duplicate_of: str | None = None  # the job whose result explains it
    submitted_by: str
    submitted_unix_s: float
    started_unix_s: float | None = None
    ended_unix_s: float | None = None
    lane: Lane = "ordinary"  # in its latest tenure
    ranking: Ranking | None = None
    owner: str | None = None  # the coordinator that is at work on it
    tenure: int = 0  # how many times a coordinator has taken it

    @property
    def is_open(self) -> bool:
        return self.state in OPEN_STATES

    @property
    def is_active(self) -> bool:
        """Open, and neither waiting for a blob that no store can give, nor resting."""
        return self.is_open and not self.reason

    def standing(self) -> str:
        """Why it waits, or has been moved up; empty if there is nothing to tell."""
        why = f": {self.ranking.why}" if self.ranking else ""
        if not self.is_open or self.kind != "minimize":
            return ""
        if self.owner is None and self.may_be_duplicate:
            return "it waits for a probe, or for the results of its look-alikes" + why
        if self.owner is None:
            return _WAITS[self.ranking.line if self.ranking else "unprobed"] + why
        if self.lane == "probing":
            return "a probe is looking for a known cause in it"
        if self.lane == "front":
            return "it was moved to the front" + (why or ": its group has no known cause yet")
        return ""

    def describe_lead(self) -> str:
        """Empty if it has none, or has ended."""
        if self.lead is None or not self.is_open:
            return ""
        lead, rate = self.lead, self.lead.lead_rate
        return (
            f"its best lead, which is not certified, has {counted(lead.lead_inputs, 'input')} and "
            f"{counted(lead.lead_orderings or 0, 'ordering')}, and came back in {rate.hits} of "
            f"{counted(rate.replays, 'replay')}"
        )

    def file(self) -> str:
        """The id of its best result yet; or, for a campaign, of the failing trace."""
        blob = self.trace if self.kind == "campaign" else self.result
        if self.state == "duplicate":
            raise NotFoundError(f"job {self.job} has no result: {self.reason}")
        if blob is None:
            why = "yet" if self.is_open else f"({self.state}: {self.reason})"
            raise NotFoundError(f"job {self.job} has no result {why}")
        return blob


class Receipt(Struct, frozen=True):
    """The acknowledgement of a trace."""

    trace: str
    job: str | None


def job_id_for(key: str, run: int = 0) -> str:
    """A request's key names its jobs, so a request that is repeated finds them already there."""
    return _short_hash(key, str(run))


def group_of(target_name: str, violation: Violation) -> str:
    """The same for failures that look alike, whichever switches they happened on."""
    witness = violation.witnesses[0]
    # The place of a crash is its error, with the numbers masked.
    error = witness.place if violation.invariant == "crash" else ""
    return _short_hash(target_name, violation.invariant, witness.kind, error)


def _short_hash(*parts: str) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()[:20]
