"""Bugs as clients see them, and the entries of the ledger's `triage` log."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from winnow.farm.jobs import State
from winnow.farm.run_tally import RunTally

LOG = "triage"
MAX_SPLIT_JOBS = 10_000

# Failures that have no certified result are `unsorted`: they look alike, and may be several bugs.
BugState = Literal["new", "came-back", "ongoing", "unsorted", "fixed"]
FixVerdict = Literal["fixed", "still-there", "inconclusive"]

Id = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,128}\Z")]
Words = Annotated[str, Meta(max_length=1000)]


class Failure(Struct, frozen=True, gc=False):
    """As much of a minimization job as sorting needs."""

    job: str
    state: State
    submitted_unix_s: float
    inputs: int | None
    orderings: int | None
    shape: str | None  # once the job is done


class FixCheck(Struct, frozen=True, forbid_unknown_fields=True):
    verdict: FixVerdict
    build: Words
    reason: Words


class Bug(Struct, frozen=True, kw_only=True):
    bug: str
    state: BugState
    target: str
    invariant: str
    symptom: str  # of its best job
    shape: str | None
    group: str  # bugs with the same one break the same invariant in the same way
    failures: int
    shapes: int = 1  # how many different ones its results have
    recent_failures: int
    open_jobs: int
    first_unix_s: float
    last_unix_s: float
    job: str  # the one with the smallest result, or else the oldest
    inputs: int | None
    orderings: int | None
    merged: tuple[str, ...] = ()  # the bugs that a user has merged into it
    check: FixCheck | None = None  # the latest
    checked_unix_s: float | None = None

    @property
    def family(self) -> str:
        """Crashes with the same error are most likely one bug, so they are listed together."""
        return self.group if self.invariant == "crash" else self.bug


class BugListing(Struct, frozen=True):
    since_unix_s: float  # what counts as new and as recent
    bugs: list[Bug]
    runs: RunTally = RunTally()  # since then


class BugDetail(Struct, frozen=True):
    bug: Bug
    failures: list[Failure]  # newest first


class MergeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    into: Id


class SplitRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """With no jobs, it undoes the merges into the bug."""

    jobs: Annotated[tuple[Id, ...], Meta(max_length=MAX_SPLIT_JOBS)] = ()


class Merged(Struct, frozen=True, tag=True):
    bug: str
    into: str


class Unmerged(Struct, frozen=True, tag=True):
    bug: str


class Split(Struct, frozen=True, tag=True):
    bug: str  # the new one
    jobs: tuple[str, ...]


class Checked(Struct, frozen=True, tag=True):
    bug: str
    check: FixCheck


class Announced(Struct, frozen=True, tag=True):
    """The webhook has accepted the news of this bug."""

    bug: str


Decision = Merged | Unmerged | Split | Checked | Announced


class Entry(Struct, frozen=True):
    key: str  # of the request, so that one which is repeated takes effect once
    by: str
    unix_s: float
    decision: Decision
