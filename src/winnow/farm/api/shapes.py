"""The bodies of requests and answers, shared by the server and the client."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from winnow.farm.config import Right
from winnow.farm.jobs import Job
from winnow.farm.records.roster import WorkerState
from winnow.farm.store.interface import StoreHealth
from winnow.farm.triage.records import Bug, StoredBuild
from winnow.night.coverage import Coverage
from winnow.night.shift import MOST_SIDE_BY_SIDE
from winnow.replay.attempt import Attempt
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

MAX_KEY_LENGTH = 200
KEY_PATTERN = r"^[^\x00-\x1f]+$"
MAX_RUNS = 10_000
MAX_PAGE = 10_000

BuildUse = Literal["replays", "campaign", "night"]

Code = Literal[
    "bad-input",
    "no-token",
    "not-allowed",
    "not-found",
    "key-in-use",
    "too-large",
    "busy",  # try again shortly
    "recovering",  # enough stores are there, and they are choosing a leader; try again shortly
    "refused",
    "unknown",
]


class Problem(Struct, frozen=True):
    """Unless the code is `unknown`, the request has changed nothing."""

    code: Code
    error: str


class CampaignRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Run number N, from 0, gets the seed `seed + N`."""

    target: Target
    topology: Topology
    seed: Annotated[int, Meta(ge=-(2**62), le=2**62)]
    events: Annotated[int, Meta(ge=0, le=10**9)]
    count: Annotated[int, Meta(ge=1, le=MAX_RUNS)] = 1


class BundleState(Struct, frozen=True):
    is_saved: bool


class NightRequest(Struct, frozen=True, forbid_unknown_fields=True):
    target: Target
    # By their names. The first is sure of a fair part of the night; the others get what they earn.
    topologies: Annotated[
        dict[Annotated[str, Meta(max_length=200)], Topology], Meta(min_length=1, max_length=32)
    ]
    seconds: Annotated[float, Meta(ge=0, le=30 * 86_400)]
    seed: Annotated[int, Meta(ge=-(2**62), le=2**62)]
    events: Annotated[int, Meta(ge=0, le=10**9)] = 200_000  # of one run, at most
    count: Annotated[int, Meta(ge=1, le=10**9)] | None = None  # of runs, at most
    runs_per_core: Annotated[int, Meta(ge=1, le=MOST_SIDE_BY_SIDE)] = MOST_SIDE_BY_SIDE  # at most


class NightReport(Struct, frozen=True):
    job: Job
    coverage: Coverage
    bugs: list[tuple[Bug, int]]  # each with its count of this night's failures
    unsettled: int  # failures that are still being probed or minimized, or wait for that
    setbacks: list[tuple[str, int]]  # why campaigns came to nothing, and how many; the commonest
    failing_runs: int  # fewer than the failures, if a run was made again and failed again


class CampaignReceipt(Struct, frozen=True):
    jobs: list[str]


class BuildListing(Struct, frozen=True):
    builds: list[StoredBuild]


class AttemptList(Struct, frozen=True):
    attempts: list[Attempt]


class FileName(Struct, frozen=True):
    trace: str


class JobPage(Struct, frozen=True):
    jobs: list[Job]
    next: str | None  # pass it as `before` for the next page


class Share(Struct, frozen=True):
    """What one job has just now; or, in the group `campaigns`, all of a coordinator's campaigns."""

    job: str
    group: str
    coordinator: str
    share: float  # in workers
    running: int
    speculating: int
    waiting: int


class FarmView(Struct, frozen=True):
    """As one coordinator sees it, up to a second or two ago."""

    coordinator: str
    coordinators: list[str]
    refusal: str | None
    stores: tuple[StoreHealth, ...]
    workers: int
    idle_workers: int
    resting_workers: (
        int  # idle ones that take no task for now, having been starved or having failed
    )
    jobs: dict[str, int]  # by state
    shares: list[Share]


class NewToken(Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9@._-]{0,63}$")]
    right: Right
    secret: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]{32,200}$")]


class Named(Struct, frozen=True, forbid_unknown_fields=True):
    name: str


class TokenInfo(Struct, frozen=True):
    name: str
    right: Right
    made_by: str  # empty for one from the coordinators' file
    made_unix_s: float


class TokenListing(Struct, frozen=True):
    tokens: list[TokenInfo]


class WorkerListing(Struct, frozen=True):
    workers: list[WorkerState]
    revoked: list[str] = []  # the identities of machines
    shortage: str = ""  # why no job can end, if it is for want of machines


class Ready(Struct, frozen=True):
    coordinator: str
