"""The records of bugs that clients see, and the log entries that store decisions about bugs."""

import re
from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from winnow.farm.model.ids import starting_with
from winnow.farm.model.jobs import Freeze, State
from winnow.farm.model.teams import DEFAULT_TEAM
from winnow.farm.records.run_tally import RunTally
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import MAX_LABEL_LENGTH, Build, Digest

LOG = "triage"
MAX_SPLIT_JOBS = 10_000
MAX_JOBS_OF_A_CHECK = 50  # that it has reproduced
MAX_CLEARED_JOBS = 10_000  # in one request
MAX_MET_VIOLATIONS = 8
MAX_REPLAYS_IN_A_JOB = 1000
MAX_TRACES_IN_A_JOB = 100
MAX_SUSPECTS = 1000

# A phrase in straight or typographic quotation marks, or else a word.
_TERM = re.compile(r'["“„]([^"“”]*)["”“]|([^\s"“”„]+)')
COMMIT = re.compile(r"([0-9a-f]{7,64})(-dirty)?")

# Failures that have no certified result are `unsorted`: they look alike, and may be several bugs.
BugState = Literal["new", "came-back", "ongoing", "unsorted", "muted", "fixed"]
FixVerdict = Literal["fixed", "still-there", "inconclusive"]

Id = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{1,128}\Z")]
BlobId = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Words = Annotated[str, Meta(max_length=1000)]
RoadInPile = tuple[str, str | None]  # the pile of a result's pattern, and its inputs in words


class Failure(Struct, frozen=True, gc=False):
    """One failing run as the list of bugs shows it: a few fields of its minimization job."""

    job: str
    state: State
    submitted_unix_s: float
    inputs: int | None
    orderings: int | None
    shape: str | None  # its result's inputs in words, once the job is done
    build: Build | None = None
    recorded_unix_s: float = 0.0
    is_in_doubt: bool = False  # its result may be of another bug than its trace
    is_unexamined: bool = False  # it ended with no replay, on its first diagnosis alone
    ended_unix_s: float = 0.0  # while its job is open, the time of its submission
    is_by_skipping: bool = False  # it came back while idle time was skipped, and never in real time
    freeze: Freeze = ""
    repeat: int = 1
    # A night's duplicates that lie in packs have no jobs. One record stands for `count` alike ones.
    is_packed: bool = False
    count: int = 1
    is_second_search: bool = False  # its `count` is 0, since the first search counts its run
    is_of_an_upgrade: bool = False  # an older build ran too, and the fault may be that one's


class Road(Struct, frozen=True):
    """One sequence of inputs that leads to a bug, in words, and how many results have it."""

    shape: str
    results: int


class FixCheck(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    verdict: FixVerdict
    build: Words  # the label of the build that was checked
    reason: Words
    digest: Digest = ""
    is_current: bool = False  # the caller states that this build is the project's current one
    is_older: bool = False  # or that it lacks the commits in which the bug was seen

    @property
    def checked_build(self) -> Build:
        return Build(self.digest, self.build[:MAX_LABEL_LENGTH])


class MetViolation(Struct, frozen=True, forbid_unknown_fields=True):
    """A violation that a replay has met while it looked for another."""

    # Its `group` under each of the names that its controller has had, as if of the default team.
    groups: Annotated[tuple[Id, ...], Meta(max_length=2)]
    words: Words


class CheckRequest(FixCheck, frozen=True, forbid_unknown_fields=True):
    """A check as it is sent to the farm, with the facts that it has found."""

    # The jobs of the failures that a clean check has replayed. With none it speaks of all.
    cleared: Annotated[tuple[Id, ...], Meta(max_length=MAX_CLEARED_JOBS)] = ()
    is_aside: bool = False  # it only says what this build has, and changes no bug's state
    met: Annotated[tuple[MetViolation, ...], Meta(max_length=MAX_MET_VIOLATIONS)] = ()


class StoredBuild(Struct, frozen=True):
    target: Annotated[str, Meta(max_length=200)]  # the name of the target
    build: Build
    blob: BlobId  # the blob that holds the whole Target


# A certified result may miss, and each replay that hits stores an archive.
REPLAYS_FOR_EVIDENCE = 3


class ReplayRequest(Struct, frozen=True, forbid_unknown_fields=True):
    trace: BlobId
    times: Annotated[int, Meta(ge=1, le=MAX_REPLAYS_IN_A_JOB)]
    build: StoredBuild | None = None  # by default, the one that the trace carries
    cores: Annotated[int, Meta(ge=1, le=64)] = 1  # for each replay
    real_time: bool = True  # or else idle time is skipped
    # Variations of a result that the same job replays as often, since a check has hundreds.
    others: Annotated[tuple[BlobId, ...], Meta(max_length=MAX_TRACES_IN_A_JOB - 1)] = ()
    keeps_evidence: bool = False  # of each replay that fails, as `winnow replay --keep` does

    @property
    def traces(self) -> tuple[str, ...]:
        return self.trace, *self.others


class Bug(Struct, frozen=True, kw_only=True):
    bug: str
    state: BugState
    target: str
    invariant: str
    symptom: str  # the violation of its best job, in a sentence
    shape: str | None  # the inputs of its smallest result, in words
    group: str  # bugs with the same one break the same invariant in the same way
    failures: int
    unexamined: int = 0  # how many of those were never replayed
    shapes: int = 1  # how many different roads its results have
    roads: tuple[Road, ...] = ()  # the commonest of those roads
    mistake: str = ""  # what the controller does wrong, by the diagnosis of its best job
    recent_failures: int = 0
    open_jobs: int
    first_unix_s: float
    last_unix_s: float
    job: str  # the one with the smallest result, or else the oldest
    inputs: int | None
    orderings: int | None
    merged: tuple[str, ...] = ()  # the bugs that a user has merged into it
    check: FixCheck | None = None  # the latest check of a fix
    checked_unix_s: float | None = None
    title: str = ""  # the title that a user gave it, if any
    ticket: str = ""
    merged_tickets: tuple[str, ...] = ()  # those of the bugs that were merged into it
    merged_titles: tuple[str, ...] = ()  # likewise, whether a user or their diagnosis gave them
    owner: str = ""  # who is to fix it; for `winnow tickets`, their login on GitHub
    muted: str = ""  # why it is muted; empty if it is not
    first_build: Build | None = None  # the oldest build in which it was seen
    last_build: Build | None = None
    fixed_build: Build | None = None  # the build of its latest fix, even if it has come back
    fixed_unix_s: float | None = None  # when that fix was checked
    back_build: Build | None = None  # the build in which it came back
    brought_in: tuple[Build, ...] = ()  # the first bad build is one of these, by bisection
    doubt: str = ""  # why its best result may show another bug than its failure did, if it may
    listed_unix_s: float | None = None  # when it got its first result, and so became a bug
    split_unix_s: float | None = None  # when the fix of another bug set it apart, if one did
    merged_jobs: tuple[str, ...] = ()  # the best job of each other bug that a merge has put in it
    returns: tuple[str, ...] = ()  # the job of the first result that undid each of its fixes
    # It is unsorted, and its failures came back only while idle time was skipped.
    is_by_skipping: bool = False
    freeze: Freeze = ""  # only if it is unsorted, and that holds of all its failures
    repeat: int = 1  # for how many rounds its best result is played at most
    second_searches: int = 0  # listed besides `failures`, since their runs are counted already
    other_targets: tuple[str, ...] = ()  # whose failures a merge has put in it
    is_closed: bool = False  # it is fixed, and the project's current build has passed too
    was_closed: bool = False  # at some time, even if it has come back since
    closed_unix_s: float | None = None  # when that first was
    # It is closed, but was seen in this build, of which it is not known whether it follows the fix.
    maybe_back_build: Build | None = None
    # The best result of the road that its ticket or mute was given to, if `job` has another road.
    noted_job: str = ""
    noted_shape: str = ""
    split_from: tuple[str, ...] = ()  # the bugs that its failures were listed under before

    def require_sorted(self) -> None:
        if self.state == "unsorted":
            raise BadInputError(
                f"{self.bug} is a group of failures that have no result, and they may be several "
                "bugs (wait for their jobs, or split some off first)"
            )

    def as_noted(self) -> "Bug":
        """The bug as a user means it, whose fix a check must show: the one that they have filed."""
        return replace(self, job=self.noted_job, shape=self.noted_shape) if self.noted_job else self

    def is_of(self, target: str) -> bool:
        return target == self.target or target in self.other_targets

    @property
    def commits(self) -> set[str]:
        """Those of the first and the last build that have shown it, if their labels tell."""
        builds = filter(None, (self.first_build, self.last_build))
        return {commit[1] for each in builds if (commit := COMMIT.fullmatch(each.label))}

    @property
    def name(self) -> str:
        return self.title or self.mistake or self.shape or self.symptom or self.invariant


class BugFilter(Struct, frozen=True):
    """Selects bugs from the list. A bug must match every field that is set."""

    search: str = ""  # words and "phrases", all of which its title, symptom and so on must have
    state: BugState | None = None
    target: str = ""
    invariant: str = ""
    build: str = ""  # the label, or the start of the digest, of a build in which it failed

    def passes(self, bug: Bug, failures: Sequence[Failure]) -> bool:
        said = (bug.bug, bug.title, bug.ticket, bug.owner, bug.muted, bug.target, bug.invariant)
        shown = (bug.symptom, bug.mistake, *(each.shape for each in bug.roads))
        text = " ".join((*said, *shown, *bug.merged_tickets, *bug.merged_titles)).casefold()
        builds = {bug.first_build, bug.last_build, *(each.build for each in failures)}
        return (
            all("".join(term) in text for term in _TERM.findall(self.search.casefold()))
            and self.state in (None, bug.state)
            and (not self.target or bug.is_of(self.target))
            and self.invariant in ("", bug.invariant)
            and (not self.build.strip() or any(map(self._is_build, filter(None, builds))))
        )

    def _is_build(self, build: Build) -> bool:
        """Whether the filter names the build as a page prints it, or by its label or digest.

        A label that is a commit's hash matches a longer or shorter form of that hash too.
        """
        asked = self.build.strip()
        if asked in (build.label, str(build)) or starting_with(asked.lower(), [build.digest]):
            return True
        commit = COMMIT.fullmatch(build.label)
        shorter, longer = sorted((asked.lower(), commit[1] if commit else ""), key=len)
        return bool(starting_with(shorter, [longer]))


class News(Struct, frozen=True):
    """An event that the webhook announces: a bug is new, has been fixed, or has come back."""

    bug: str
    event: Literal["new-bug", "fixed", "came-back"]
    build: Build | None = None
    since_unix_s: float = 0.0  # when it happened, which tells one fix of a bug from the next
    fixed_unix_s: float = 0.0  # the time of the fix that it tells of, or that it undoes

    @property
    def key(self) -> str:
        is_first = self.event == "new-bug"
        return self.bug if is_first else f"{self.bug}-{self.event}-{self.since_unix_s * 1000:.0f}"


class BugListing(Struct, frozen=True):
    since_unix_s: float  # what counts as new and as recent
    bugs: list[Bug]
    runs: RunTally = RunTally()  # of the fuzzing since that time


class UnsortedDuplicate(Struct, frozen=True):
    """A failure that a bug's results explain, though they are too few or other bugs' do too."""

    failure: Failure
    rivals: tuple[str, ...]  # for each of those other bugs, the job of one such result


class BugDetail(Struct, frozen=True):
    bug: Bug
    failures: list[Failure]  # newest first
    unsorted: list[UnsortedDuplicate] = []
    beyond_mute: list[str] = []  # if it is muted, the jobs of results that this does not cover
    # If it is closed: when each failure first passed on a current build, by its job.
    retired: dict[str, float] = {}
    seen_in: list[str] = []  # the digests of the builds that have shown it

    @property
    def possible_failures(self) -> list[Failure]:
        return [*self.failures, *(each.failure for each in self.unsorted)]


class MergeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    into: Id


class SplitRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Asks for a new bug that is made of these jobs, or with none, for merges to be undone."""

    jobs: Annotated[tuple[Id, ...], Meta(max_length=MAX_SPLIT_JOBS)] = ()
    with_roads: bool = False  # all other results of the same roads go too, now and later
    is_news: bool = False  # no person has asked for it, so the webhook is told of the new bug


class BugEdit(Struct, frozen=True, forbid_unknown_fields=True):
    """Changes to a bug's notes. A field that is left out stays, and an empty text clears it."""

    title: Words | None = None
    ticket: Words | None = None
    muted: Words | None = None  # the reason for muting it
    owner: Words | None = None


class SuspectBuilds(Struct, frozen=True, forbid_unknown_fields=True):
    """The outcome of a bisection: the build that brought a bug in is one of these."""

    builds: Annotated[tuple[Build, ...], Meta(max_length=MAX_SUSPECTS)]


class Merged(Struct, frozen=True, tag=True):
    bug: str
    into: str


class Unmerged(Struct, frozen=True, tag=True):
    bug: str


class Split(Struct, frozen=True, tag=True):
    bug: str  # the id of the new bug
    jobs: tuple[str, ...]
    with_roads: bool = False
    out_of: str = ""  # the bug that they were in; an earlier version did not note it
    is_news: bool = False
    # The roads that go with them, as they were then. An earlier version noted only `with_roads`.
    roads: tuple[RoadInPile, ...] = ()
    # A fix has set these unexamined traces apart, named by the starts of their ids. Their later
    # results go too, and so do the roads of those, unless the old bug has them among `roads_left`.
    traces: tuple[str, ...] = ()
    roads_left: tuple[RoadInPile, ...] = ()
    emptied: tuple[str, ...] = ()  # merged bugs that lose all failures. Their ids and notes go too


class Checked(Struct, frozen=True, tag=True):
    bug: str
    check: FixCheck
    jobs: tuple[str, ...] = ()  # whose failures it reproduced; an earlier version noted none
    closes: bool = True  # False if the project's current build was another at that time
    cleared: tuple[str, ...] = ()  # these three as in CheckRequest
    is_aside: bool = False
    met: tuple[MetViolation, ...] = ()

    @property
    def named_jobs(self) -> tuple[str, ...]:
        """Those of whose failures its verdict speaks."""
        return {"still-there": self.jobs, "fixed": self.cleared}.get(self.check.verdict, ())


class Edited(Struct, frozen=True, tag=True):
    bug: str
    edit: BugEdit


class Bisected(Struct, frozen=True, tag=True):
    bug: str
    suspects: tuple[Build, ...]


class Stored(Struct, frozen=True, tag=True):
    """A log entry which says that fuzzing has begun on this build, and where the build
    is stored.
    """

    stored: StoredBuild
    is_nights: bool


class Announced(Struct, frozen=True, tag=True):
    """The webhook has accepted an announcement about this bug, so it is not sent again."""

    bug: str
    key: str = ""  # the `key` of that News; empty if it announced that the bug is new


Decision = Merged | Unmerged | Split | Checked | Edited | Bisected | Stored | Announced


class Entry(Struct, frozen=True):
    key: str  # the key of the request, so that a repeated request takes effect once
    by: str
    unix_s: float
    decision: Decision
    team: str = DEFAULT_TEAM
