"""The bodies of requests and answers, shared by the server and the client."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from winnow.farm.bugs.records import MAX_SUSPECTS, Bug, Id, StoredBuild
from winnow.farm.config import TokenRight
from winnow.farm.model.jobs import Job, JobVerdict, NightTerms
from winnow.farm.model.teams import DEFAULT_TEAM, TeamName, Weight
from winnow.farm.records.roster import WorkerState
from winnow.farm.storage.access.interface import StoreHealth
from winnow.night.coverage import Coverage
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import OutcomeTally
from winnow.trace.targets.build import Build
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

MAX_RUNS = 10_000
LONGEST_NIGHT_S = 30 * 86_400

BuildUse = Literal["replays", "campaign", "night"]

# The code of each kind of failure, and its HTTP status.
STATUS_OF = {
    "bad-input": 400,
    "no-token": 401,
    "not-allowed": 403,
    "not-found": 404,
    "key-in-use": 409,
    "too-large": 413,
    "busy": 429,  # try again shortly
    "recovering": 503,  # enough stores are there, and they are choosing a leader; try again shortly
    "refused": 503,
    "unknown": 504,
}


class ApiError(Exception):
    """Ends a request with one of the codes of STATUS_OF, and a text for the user."""

    def __init__(self, code: str, text: str, retry_after_s: int = 1) -> None:
        super().__init__(text)
        self.code = code
        self.retry_after_s = retry_after_s


class Problem(Struct, frozen=True):
    """The answer to a request that failed. Unless the code is `unknown`, nothing was changed."""

    code: Annotated[str, Meta(extra_json_schema={"enum": list(STATUS_OF)})]
    error: str


class CampaignRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Asks for `count` fuzzing runs. The first gets the seed `seed`, the next `seed + 1`."""

    target: Target
    topology: Topology
    seed: Annotated[int, Meta(ge=-(2**62), le=2**62)]
    events: Annotated[int, Meta(ge=0, le=10**9)]
    count: Annotated[int, Meta(ge=1, le=MAX_RUNS)] = 1


class BundleState(Struct, frozen=True):
    is_saved: bool


class NightRequest(Struct, frozen=True, forbid_unknown_fields=True):
    target: Target
    # The networks to fuzz on, by name. The first is the main one, which always gets some runs.
    topologies: Annotated[
        dict[Annotated[str, Meta(max_length=200)], Topology], Meta(min_length=1, max_length=32)
    ]
    seconds: Annotated[float, Meta(ge=0, le=LONGEST_NIGHT_S)]
    seed: Annotated[int, Meta(ge=-(2**62), le=2**62)]
    events: Annotated[int, Meta(ge=0, le=10**9)] = 200_000  # of one run, at most
    count: Annotated[int, Meta(ge=1, le=10**9)] | None = None  # of runs, at most
    terms: NightTerms = NightTerms()
    # The build then becomes the current one. Known bugs are replayed on it, and new ones bisected.
    with_checks: bool = False


Finding = Literal["gone", "back", "still-there", "still-fixed", "inconclusive"]
LONGEST_REASON = 4000
_Reason = Annotated[str, Meta(max_length=LONGEST_REASON)]


class Recheck(Struct, frozen=True):
    """What the replays of a known bug have shown of a night's build."""

    bug: Bug
    finding: Finding
    reason: str


class ReplayedBug(Struct, frozen=True, forbid_unknown_fields=True):
    """The same as it is stored. A bug of another controller has no finding."""

    bug: Id
    finding: Finding | None
    reason: _Reason
    parts: Annotated[tuple[Id, ...], Meta(max_length=5000)]  # the `needs` that it answers


class Origin(Struct, frozen=True, forbid_unknown_fields=True):
    """The outcome of bisecting one bug: the builds that may have brought it in."""

    bug: Id
    # One of these brought it in. It is empty if that could not be told.
    suspects: Annotated[list[Build], Meta(max_length=MAX_SUSPECTS)]
    reason: _Reason


class CheckOutcome(Struct, frozen=True, forbid_unknown_fields=True):
    replayed: ReplayedBug | None = None
    origin: Origin | None = None


class DueReplay(Struct, frozen=True):
    bug: Bug
    needs: str  # a digest of what has yet to be replayed of it
    may_fix: bool  # whether its replays may mark it as fixed, or split it


class DueChecks(Struct, frozen=True):
    build: StoredBuild
    replays: list[DueReplay]
    bisections: list[Bug]
    left_s: float  # for the replays
    began_unix_s: float  # when the night was stored
    # If they were asked for again after the night's end, the time by which they must end.
    repeated_until_unix_s: float | None = None


class NightReport(Struct, frozen=True):
    job: Job
    coverage: Coverage
    bugs: list[tuple[Bug, int]]  # each with its count of this night's failures
    unsettled: int  # failures that are still being minimized, or wait for that
    setbacks: list[tuple[str, int]]  # the commonest reasons why campaigns failed, with counts
    failing_runs: int  # fewer than the failures, if a run was made again and failed again
    clean_runs: int = 0
    unjudged_runs: int = 0
    lost_reports: int = 0  # how often a worker's fuzzing was cut off, and its counts were lost
    missing_failures: int = 0  # failing runs that workers have counted, and that have no job
    idle_s: float = 0.0  # of its time for fuzzing: when no work was done that has been reported
    # Those of `bugs` that are unsorted, and hold a failure of tonight's that is like no result.
    unlike_any: tuple[str, ...] = ()
    outcomes: OutcomeTally = field(default_factory=OutcomeTally)  # all its runs, by reason
    spent_s: float = 0.0  # the workers' time that went to fuzzing
    judged_s: float = 0.0  # the part of that which went to runs that were judged
    faults: tuple[str, ...] = ()  # a few traces that show the build at fault
    verdict: JobVerdict | None = None  # None while it is open
    known: list[Recheck] = []
    bisected: list[Origin] = []

    @property
    def terms(self) -> NightTerms:
        return self.job.night.terms if self.job.night else NightTerms()


class CampaignReceipt(Struct, frozen=True):
    jobs: list[str]


class BuildListing(Struct, frozen=True):
    builds: list[StoredBuild]
    with_nights: list[str] = []  # the digests of those that have had a night


class AttemptList(Struct, frozen=True):
    attempts: list[Attempt]
    traces: list[str] = []  # that each of them has replayed


class FileName(Struct, frozen=True):
    trace: str


class DuplicatePage(Struct, frozen=True):
    traces: list[str]
    next: str | None  # pass it as `after` for the next page


class Unpacked(Struct, frozen=True):
    jobs: int  # that were made. Repeat the request until this is 0


class JobPage(Struct, frozen=True):
    jobs: list[Job]
    next: str | None  # pass it as `before` for the next page


class Share(Struct, frozen=True):
    """How many workers one job is due, and how many it has.

    One night's fuzzing jobs at one coordinator are listed together, as if they were one job.
    """

    job: str
    group: str
    coordinator: str
    share: float  # how many workers it is due
    running: int  # tasks that it needs
    speculating: int  # replays that it may turn out not to need
    waiting: int  # tasks that have no worker yet
    team: str = DEFAULT_TEAM
    night: str = ""  # of fuzzing: the night's id, or else the hash of the campaigns' plan


class FarmView(Struct, frozen=True):
    """The state of the farm as one coordinator sees it. It may be a second or two old."""

    coordinator: str
    coordinators: list[str]
    refusal: str | None  # why new work is refused, if it is
    stores: tuple[StoreHealth, ...]
    workers: int
    idle_workers: int
    resting_workers: int  # those of the idle that pause for a failed task, or lack CPU or blobs
    jobs: dict[str, int]  # by state
    shares: list[Share]
    unheard_coordinators: list[str] = []  # they are in the configuration, and are down or cut off


class NewToken(Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9@._-]{0,63}$")]
    right: TokenRight
    secret: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{32,200}$")]
    team: TeamName | None = None  # by default, that of the admin who makes it


class TeamWeight(Struct, frozen=True, forbid_unknown_fields=True):
    """While several teams want workers, each gets them in proportion to its weight."""

    team: TeamName
    weight: Weight


class TeamListing(Struct, frozen=True):
    teams: list[TeamWeight]


class Named(Struct, frozen=True, forbid_unknown_fields=True):
    name: str


class TokenInfo(Struct, frozen=True):
    name: str
    right: TokenRight
    made_by: str  # empty for a token from coordinator.json
    made_unix_s: float
    team: str


class TokenListing(Struct, frozen=True):
    tokens: list[TokenInfo]


class WorkerListing(Struct, frozen=True):
    workers: list[WorkerState]
    revoked: list[str] = []  # the identities of machines
    shortage: str = ""  # a warning, if too few machines have workers to certify a result


class Ready(Struct, frozen=True):
    coordinator: str


def needs_room(path: str) -> bool:
    """Whether a write to this path under /v1/ is refused while the disks are down to their reserve.

    That reserve is there for small records, such as a revocation.
    """
    return path.partition("/")[0] not in ("tokens", "teams", "workers", "bugs")
