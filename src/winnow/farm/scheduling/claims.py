"""What coordinators tell each other: what each job has and wants, and which machines call them."""

import math
from typing import Literal

from msgspec import Struct

from winnow.farm.config import JobLimits
from winnow.farm.messages import Place
from winnow.farm.model.jobs import CAMPAIGNS, REPLAYS, Lane
from winnow.farm.model.pools import voice_of
from winnow.farm.model.teams import DEFAULT_TEAM, Priority

# A worker stays with the job whose trace it has loaded, unless another job is owed this much more.
# It is as slow to change coordinators, since a referral costs them as much as a task.
STAY_FOR_S = 6.0
# With more jobs than workers it stays less long, so that no job waits longer than this for it.
LONGEST_TURN_S = 8.0
# Shorter replays count as this long, or a job that is owed a little would draw every free worker.
LEAST_COST_S = 2.0

Branch = tuple[str, ...]  # a path in the tree of accounts.py, from the team down


def kind_of(group: str) -> str:
    """Fuzzing, jobs of replays and searches each have a share of their own."""
    return group if group in (CAMPAIGNS, REPLAYS) else "searches"


def behind_s(owed_s: float, share: float, running: int, cost_s: float) -> float:
    """For how many seconds a share has gone unserved, as of half-way through one more task.

    A job with no worker pays for its next task afterwards. Its cost is only a guess, and a small
    share might never save up for it.
    """
    short = share - running - 0.5 if running else max(share - 0.5, 0)
    return (owed_s + short * max(cost_s, LEAST_COST_S)) / (share or 1)


class Claim(Struct, array_like=True, gc=False):
    """How many workers one job has, could use, and is due.

    One night's fuzzing jobs at one coordinator are counted together, as if they were one job.
    """

    key: str  # the job's id
    session: str  # of its coordinator
    group: str
    running: int = 0  # tasks that it needs, and that have a worker
    waiting: int = 0  # tasks that it needs, and that have none yet
    spare_running: int = 0  # the same two counts for speculative tasks
    spare_waiting: int = 0
    cost_s: float = 0.0  # of its next task
    owed_s: float = 0.0
    urgent: int = 0  # tasks that may not wait for a worker to come free
    is_resuming: bool = False  # it lost a coordinator or a worker, and awaits its next replay
    share: float = 0.0
    lane: Lane = "ordinary"
    overdue_s: float = 0.0  # after a loss, how long it has gone without a replay, if too long
    # The workers and machines that may have none of the tasks that it needs, and those that may
    # have no speculative task either. audits.py says why.
    barred: frozenset[str] = frozenset()
    shunned: frozenset[str] = frozenset()
    unfit: int = 0  # of its running tasks, those that it would help no waiting job to stop
    stands_still: bool = False  # it has wanted a worker for a while, and has had none
    night: str = ""  # of fuzzing jobs: see `backlog.night_of`
    machines: tuple[str, ...] = ()  # that it has leased
    is_open: bool = True  # any other machine may serve it too, just now
    cores: int = 1  # that each task asks for. A task counts as that many in all the above
    team: str = DEFAULT_TEAM
    priority: Priority = "normal"
    is_starved: bool = False  # it has a campaign that any worker could serve, and none has for long
    shielded: int = 0  # the workers of its task that may not be stopped again (preemption.py)
    hurried: int = 0  # of its `unfit` tasks, those that are so only for their first seconds
    handicap_s: float = 0.0  # how far its branch was behind when it came. It fades as debts do

    @property
    def kind(self) -> str:
        return kind_of(self.group)

    @property
    def branch(self) -> Branch:
        group = self.night if self.group == CAMPAIGNS else self.group
        return self.team, self.priority, self.kind, group, self.lane, self.key

    @property
    def line(self) -> tuple[str, ...]:
        """What one night's claims at all coordinators have in common."""
        return self.team, self.priority, self.night

    def waits_for(self, place: Place | None) -> bool:
        return self.waiting > 0 and not (place and self.barred and place.is_among(self.barred))

    @property
    def usable_machines(self) -> list[str]:
        """Those of its machines that may have the tasks which are waiting."""
        return [machine for machine in self.machines if not self.bars(machine)]

    def bars(self, machine: str) -> bool:
        barred = self.barred if self.waiting else self.shunned
        return machine in barred or voice_of(machine) in barred

    @property
    def has_tasks(self) -> bool:
        return self.waiting > 0 or self.spare_waiting > 0

    @property
    def precedence(self) -> int:
        """The job's priority, from 0 to 3.

        The highest gets the next free worker, whatever its share.
        """
        if self.urgent:
            return 3
        return 2 if self.is_resuming else int(self.overdue_s > 0)

    @property
    def demand(self) -> int:
        return self.running + self.waiting

    @property
    def starves(self) -> bool:
        """Whether it has long had no worker, and has paid for those that it had before."""
        return self.is_starved or (self.stands_still and self.owed_s > 0)

    @property
    def lacking(self) -> int:
        """How many more workers the job must have, even if other tasks are stopped for them.

        One that is due less than a worker waits its turn, unless it stands still: a campaign can
        hold a worker for hours. Fuzzing is due only whole runs, or two that each need several
        cores would stop each other in turn.
        """
        due = math.ceil(self.share) if self.stands_still else math.floor(self.share)
        if self.group == CAMPAIGNS:
            due = max(due - due % self.cores, self.cores * (self.is_starved and self.share > 0))
        return min(self.waiting, max(due - self.running, self.urgent))

    def served(self) -> None:
        """Notes that the job has been given a worker, so that it no longer goes before the
        others."""
        self.urgent = max(self.urgent - 1, 0)
        self.is_resuming, self.overdue_s = False, 0.0

    @property
    def behind_s(self) -> float:
        return self.handicap_s + behind_s(self.owed_s, self.share, self.running, self.cost_s)

    @property
    def stay_s(self) -> float:
        """How much further behind another job must be, to get a worker that has this trace."""
        if self.group == CAMPAIGNS or not self.share:
            return 0
        return min(STAY_FOR_S / self.share, LONGEST_TURN_S)


class HeadCount(Struct, frozen=True):
    """How many workers call one coordinator."""

    workers: int
    idle: int = 0
    sound: int = 0  # their last task did not fail
    resting: int = 0  # these take no task for now, and are not among the others
    # These are idle, but the waiting tasks bar them, or they wait for their own job's next round.
    passed_over: int = 0  # not among the `idle`
    places: list[Place] = []  # a few of the sound workers, for the census
    agents: dict[str, int] = {}  # that have called lately, each with all the workers that it has
    idle_on: dict[str, int] = {}  # these two are by machine
    fuzzing_on: dict[str, int] = {}
    hung: list[str] = []  # the workers that its jobs avoid, since a task has hung there
    trusted: list[str] = []  # the machines whose logs have lately passed its jobs' checks
    doubted: list[str] = []  # and those whose files have lately failed them
    limits: list[tuple[JobLimits, set[str]]] = []  # that they set for a job, each with its voices


class Bulletin(Struct, frozen=True):
    """The report on its workers and jobs that a coordinator sends the others at every tick."""

    session: str
    heads: HeadCount
    claims: list[Claim]
    # Whether its coordinator can read the ledger, is waiting to, or has given up its jobs.
    standing: Literal["reading", "waiting", "resigned"] = "reading"
    has_seen_a_loss: bool = False  # of any machine, within the last second
    newest_write: int = 0  # the ledger's version after its coordinator last changed a job
    nights_given_up: list[str] = []  # that its coordinator cannot keep going (nights/homes.py)
    # These two are of a coordinator's further processes (coordinator/family.py).
    head: str = ""
    counts: bytes = b""


class Pick(Struct, frozen=True):
    claim: Claim
    speculative: bool = False
