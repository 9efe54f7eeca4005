"""Bugs as clients see them, and the entries of the ledger's `triage` log."""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from winnow.farm.ids import starting_with
from winnow.farm.jobs import State
from winnow.farm.run_tally import RunTally
from winnow.trace.targets.build import MAX_LABEL_LENGTH, Build, Digest

LOG = "triage"
MAX_SPLIT_JOBS = 10_000
MAX_REPLAYS_IN_A_JOB = 1000
MAX_SUSPECTS = 1000

# Failures that have no certified result are `unsorted`: they look alike, and may be several bugs.
BugState = Literal["new", "came-back", "ongoing", "unsorted", "muted", "fixed"]
FixVerdict = Literal["fixed", "still-there", "inconclusive"]

Id = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,128}\Z")]
BlobId = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Words = Annotated[str, Meta(max_length=1000)]


class Failure(Struct, frozen=True, gc=False):
    """As much of a minimization job as sorting needs."""

    job: str
    state: State
    submitted_unix_s: float
    inputs: int | None
    orderings: int | None
    shape: str | None  # once the job is done
    build: Build | None = None
    recorded_unix_s: float = 0.0
    is_in_doubt: bool = False  # its result may be of another bug than its trace


class Road(Struct, frozen=True):
    """One way to a bug."""

    shape: str
    results: int


class FixCheck(Struct, frozen=True, forbid_unknown_fields=True):
    verdict: FixVerdict
    build: Words  # its label
    reason: Words
    digest: Digest = ""

    @property
    def checked_build(self) -> Build:
        return Build(self.digest, self.build[:MAX_LABEL_LENGTH])


class StoredBuild(Struct, frozen=True):
    target: Annotated[str, Meta(max_length=200)]  # its name
    build: Build
    blob: BlobId  # holds the Target


class ReplayRequest(Struct, frozen=True, forbid_unknown_fields=True):
    trace: BlobId
    times: Annotated[int, Meta(ge=1, le=MAX_REPLAYS_IN_A_JOB)]
    build: StoredBuild | None = None  # by default, the one that the trace carries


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
    roads: tuple[Road, ...] = ()  # the commonest of those
    mistake: str = ""  # of its best job: what the controller does wrong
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
    title: str = ""  # that a user gave it
    ticket: str = ""
    muted: str = ""  # the reason; empty unless it is
    first_build: Build | None = None  # the oldest and the newest in which it was seen
    last_build: Build | None = None
    fixed_build: Build | None = None  # of its latest fix, even if it has come back since
    back_build: Build | None = None  # in which it came back
    brought_in: tuple[Build, ...] = ()  # the first bad build is one of these, by bisection

    @property
    def name(self) -> str:
        return self.title or self.mistake or self.shape or self.symptom or self.invariant

    @property
    def family(self) -> str:
        """Crashes with the same error are most likely one bug, so they are listed together."""
        return self.group if self.invariant == "crash" else self.bug


class BugFilter(Struct, frozen=True):
    """A bug must pass every field that is set."""

    search: str = ""  # words, each of which is somewhere in what the bug says of itself
    state: BugState | None = None
    target: str = ""
    invariant: str = ""
    build: str = ""  # the label, or the start of the digest, of one in which it failed

    def passes(self, bug: Bug, failures: Sequence[Failure]) -> bool:
        said = (bug.bug, bug.title, bug.ticket, bug.muted, bug.target, bug.invariant, bug.symptom)
        text = " ".join((*said, bug.mistake, *(each.shape for each in bug.roads))).casefold()
        return (
            all(word in text for word in self.search.casefold().split())
            and self.state in (None, bug.state)
            and self.target in ("", bug.target)
            and self.invariant in ("", bug.invariant)
            and (not self.build or any(map(self._is_build, _builds_of(bug, failures))))
        )

    def _is_build(self, build: Build) -> bool:
        return build.label == self.build or bool(starting_with(self.build, [build.digest]))


def _builds_of(bug: Bug, failures: Sequence[Failure]) -> set[Build]:
    builds = {bug.first_build, bug.last_build, *(each.build for each in failures)}
    return {each for each in builds if each is not None}


class News(Struct, frozen=True):
    """Something that the webhook tells of."""

    bug: str
    event: Literal["new-bug", "fixed", "came-back"]
    build: Build | None = None
    fixed_unix_s: float = 0.0  # tells one fix of a bug from the next

    @property
    def key(self) -> str:
        is_first = self.event == "new-bug"
        return self.bug if is_first else f"{self.bug}-{self.event}-{self.fixed_unix_s * 1000:.0f}"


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


class BugEdit(Struct, frozen=True, forbid_unknown_fields=True):
    """What is left out stays as it is, and an empty text takes it away."""

    title: Words | None = None
    ticket: Words | None = None
    muted: Words | None = None  # the reason


class SuspectBuilds(Struct, frozen=True, forbid_unknown_fields=True):
    """The first bad build is one of these."""

    builds: Annotated[tuple[Build, ...], Meta(max_length=MAX_SUSPECTS)]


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


class Edited(Struct, frozen=True, tag=True):
    bug: str
    edit: BugEdit


class Bisected(Struct, frozen=True, tag=True):
    bug: str
    suspects: tuple[Build, ...]


class Stored(Struct, frozen=True, tag=True):
    """A campaign or a night has begun on this build."""

    stored: StoredBuild
    is_nights: bool


class Announced(Struct, frozen=True, tag=True):
    """The webhook has accepted some news of this bug."""

    bug: str
    key: str = ""  # of that news, unless it was of the bug being new


Decision = Merged | Unmerged | Split | Checked | Edited | Bisected | Stored | Announced


class Entry(Struct, frozen=True):
    key: str  # of the request, so that one which is repeated takes effect once
    by: str
    unix_s: float
    decision: Decision
