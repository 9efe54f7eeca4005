"""Decides which job a free worker serves, and which replay gives way to a job that cannot wait.

Each job has a *share*, which is the number of workers that it is due. Fuzzing jobs keep a fixed
part of the farm, which is divided equally among the nights. The rest is divided equally among
groups of similar failures, a group's share among its priority classes (lanes), and a lane's among
its jobs. What one of them cannot use goes to the others (max-min fairness).

A job that has had less than its share is *owed* the difference, in worker-seconds, and a free
worker goes to the job that is owed most. Speculative replays, whose answers may not be needed, get
only the workers that no job needs, and fuzzing gets whatever is left after that.

Each coordinator keeps a *claim* for each of its own jobs, which says what the job has and wants,
and sends them to the others in a *bulletin* several times a second. All work out the same shares
from these, so none is in charge. A stale bulletin makes the shares a little unfair, and the debts
then make up for it. A job's workers are kept on a few machines, as leases.py says.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from itertools import islice
from typing import Literal

from msgspec import Struct

from winnow.farm.coordinator.census import Census
from winnow.farm.jobs import CAMPAIGNS, Lane
from winnow.farm.messages import Place, machine_of

# Debts fade, so that time which no job got (while a worker changes jobs) does not pile up.
DEBT_FADES_S = 300.0
# A worker stays with the job whose trace it has loaded, unless another job is owed this much more.
# It is as slow to change coordinators, since a referral costs them as much as a task.
STAY_FOR_S = 6.0
# With more jobs than workers it stays less long, so that no job waits longer than this for it.
LONGEST_TURN_S = 8.0
# Shorter replays count as this long, or a job that is owed a little would draw every free worker.
LEAST_COST_S = 2.0
BULLETIN_LASTS_S = 3.0
PRE_EMPT_AGAIN_S = 0.5
# To sort all jobs for each free worker would be slow. Only this many are compared, from the top of
# the order that they had a moment ago.
SHORTLIST = 3
# The most workers that one search plans for. More would hardly shorten it, and would use up its
# budget of attempts in a few rounds.
MOST_SLOTS = 64
UNCONFINED = 2**31  # the `room` of a job that may use every machine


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
    machines: frozenset[str] = frozenset()  # that it has leased
    room: int = UNCONFINED  # how many more it may lease just now
    cores: int = 1  # that each task asks for. A task counts as that many in all the above

    def waits_for(self, place: Place | None) -> bool:
        return self.waiting > 0 and not (place and self.keeps_out(place, self.barred))

    def keeps_out(self, place: Place, names: Collection[str]) -> bool:
        return place.is_among(names) or not (self.room or place.machine in self.machines)

    def lease(self, machine: str) -> None:
        self.machines, self.room = self.machines | {machine}, max(self.room - 1, 0)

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
    def lacking(self) -> int:
        """How many more workers the job must have, even if other tasks are stopped for them.

        One that is due less than a worker waits its turn, unless it stands still: a campaign can
        hold a worker for hours.
        """
        due = math.ceil(self.share) if self.stands_still else math.floor(self.share)
        return min(self.waiting, max(due - self.running, self.urgent))

    def count_running(self, speculative: bool, change: int) -> None:
        if speculative:
            self.spare_running += change
        else:
            self.running += change

    def served(self) -> None:
        """Notes that the job has been given a worker, so that it no longer goes before the
        others."""
        self.urgent = max(self.urgent - 1, 0)
        self.is_resuming, self.overdue_s = False, 0.0

    def need(self) -> tuple[int, float, float]:
        return self.precedence, self.overdue_s, self.hunger()

    def must_yield_to(self, other: "Claim | None") -> bool:
        """Whether a free worker should go to the other job although it is ready to serve this one.

        To change jobs costs the time to load a trace, so the other must be owed clearly more.
        """
        stay_s = min(STAY_FOR_S, self.share * LONGEST_TURN_S) * (self.group != CAMPAIGNS)
        need = self.precedence, self.overdue_s, self.hunger() + stay_s
        return other is not None and other.need() > need

    def hunger(self) -> float:
        """How far the job is behind its fair share of the workers, in worker-seconds.

        It is reckoned as of half-way through one more task. A free worker goes to the job that is
        furthest behind.
        """
        return self.owed_s + (self.share - self.running - 0.5) * max(self.cost_s, LEAST_COST_S)


class HeadCount(Struct, frozen=True):
    """How many workers call one coordinator."""

    workers: int
    idle: int = 0
    sound: int = 0  # their last task did not fail
    resting: int = 0  # these take no task for now, and are not among the others
    passed_over: int = 0  # idle because the waiting tasks bar them; not among the `idle`
    places: list[Place] = []  # a few of the sound workers, for the census
    names: list[str] = []  # of every worker that has called lately, even if it has since moved on
    hung: list[str] = []  # the workers that its jobs avoid, since a task has hung there
    trusted: list[str] = []  # the machines whose logs have lately passed its jobs' checks


class Bulletin(Struct, frozen=True):
    """The report on its workers and jobs that a coordinator sends the others at every tick."""

    session: str
    heads: HeadCount
    claims: list[Claim]
    # Whether its coordinator can read the ledger, is waiting to, or has given up its jobs.
    standing: Literal["reading", "waiting", "resigned"] = "reading"
    has_seen_a_loss: bool = False  # of any machine, within the last second
    newest_write: int = 0  # the ledger's version after its coordinator last changed a job
    nights_given_up: list[str] = []  # that its coordinator cannot keep going (night_homes.py)


class Pick(Struct, frozen=True):
    claim: Claim
    speculative: bool = False


def fill(capacity: float, demands: Sequence[float]) -> list[float]:
    """Divides `capacity` equally, but gives nobody more than its demand (max-min fairness)."""
    shares = [0.0] * len(demands)
    modest_first = sorted(range(len(demands)), key=demands.__getitem__)
    for served, index in enumerate(modest_first):
        shares[index] = min(demands[index], capacity / (len(demands) - served))
        capacity -= shares[index]
    return shares


class Scheduler:
    def __init__(self, session: str, campaign_share: float) -> None:
        self.session = session
        self.own: dict[str, Claim] = {}
        self.claims: list[Claim] = []  # ours, and those in the others' latest bulletins
        self._campaigns: list[Claim] = []  # of those, one for each night and coordinator at most
        # The counts of HeadCount, for the whole farm.
        self.workers = self.idle = self.sound = self.resting = self.passed_over = 0
        self._counts: list[HeadCount] = []  # each coordinator's latest
        self.sizes: Counter[str] = Counter()  # how many workers each machine has
        self.census = Census()
        self.night_share = 0.0  # what campaigns keep while a night is open, if that is more
        self._campaign_share = campaign_share
        self._bulletins: dict[str, tuple[Bulletin, float]] = {}
        self._even_split: dict[str, float] = {}  # each claim's share, if all wanted more
        self._unclaimed_each = 0.0  # the workers that no job wants, for each job
        self._reckoned_s: float | None = None
        # Our own claims (True) and the others' (False), the neediest first as of the last bulletin.
        self._ranked: dict[bool, list[Claim]] = {}
        self._pre_empted_s: dict[str, float] = {}

    def open_claim(self, key: str, group: str, lane: Lane = "ordinary", night: str = "") -> Claim:
        if key not in self.own:
            self.own[key] = Claim(key, self.session, group, lane=lane, night=night)
            self._gather()
        return self.own[key]

    def close_claim(self, key: str) -> None:
        del self.own[key]
        self._gather()

    def hear(self, bulletin: Bulletin, now_s: float) -> None:
        self._bulletins[bulletin.session] = (bulletin, now_s)
        self._gather()

    def reckon(self, own: HeadCount, now_s: float) -> None:
        """Works out each job's fair share of the workers, and how far it has fallen behind that.

        `own` counts the workers that call this coordinator.
        """
        elapsed_s = 0.0 if self._reckoned_s is None else min(now_s - self._reckoned_s, 1.0)
        self._reckoned_s = now_s
        for claim in self.own.values():
            behind = claim.share - claim.running
            claim.owed_s += (behind - claim.owed_s / DEBT_FADES_S) * elapsed_s
        self._bulletins = {
            session: (bulletin, heard_s)
            for session, (bulletin, heard_s) in self._bulletins.items()
            if now_s - heard_s < BULLETIN_LASTS_S
        }
        counts = [own, *(bulletin.heads for bulletin, _ in self._bulletins.values())]
        self._counts = counts
        self.workers = sum(heads.workers for heads in counts)
        self.idle = sum(heads.idle for heads in counts)
        self.sound = sum(heads.sound for heads in counts)
        self.resting = sum(heads.resting for heads in counts)
        self.passed_over = sum(heads.passed_over for heads in counts)
        self.census.note((place for heads in counts for place in heads.places), now_s)
        self.census.health.hung_elsewhere = {name for heads in counts[1:] for name in heads.hung}
        self.census.trusted_elsewhere = {name for heads in counts[1:] for name in heads.trusted}
        self.sizes = Counter(map(machine_of, {name for heads in counts for name in heads.names}))
        self._gather()
        self._divide()

    def forget_debts(self) -> None:
        for claim in self.own.values():
            claim.owed_s = 0.0

    @property
    def has_sick_workers(self) -> bool:
        """Whether some workers keep calling, and yet do no work."""
        return bool(self.resting or self.sound < self.workers or self.census.health.hung)

    @property
    def is_any_idle_elsewhere(self) -> bool:
        return any(it.heads.idle or it.heads.passed_over for it, _ in self._bulletins.values())

    def count_by_name(self) -> int:
        """How many workers the farm has, for display.

        `workers` misses a worker, or counts it twice, while it moves between two coordinators.
        """
        return self.sizes.total()

    def slots_for(self, claim: Claim) -> int:
        """How many replays a minimization should have ready: a little more than its
        likely workers.
        """
        expected = max(claim.share, self._even_split.get(claim.key, 0.0)) + self._unclaimed_each
        return max(1, min(math.floor(expected) + 1, self.workers, MOST_SLOTS))

    def pick(
        self, warm_job: str | None, only_own: bool = False, place: Place | None = None
    ) -> Pick | None:
        """The job that a free worker should serve. `warm_job` is the one whose trace it has loaded.

        With `only_own`, the jobs of other coordinators are left out.
        """
        warm = self.own.get(warm_job or "")
        chosen = self._neediest(place, is_own=True)
        if warm is not None and warm.waits_for(place) and not warm.must_yield_to(chosen):
            chosen = warm
        other = None if only_own else self._neediest(place, is_own=False)
        if chosen is None or chosen.must_yield_to(other):
            chosen = other
        claims = list(self.own.values()) if only_own else self.claims
        lessees = [claim for claim in claims if place and place.machine in claim.machines]
        if chosen is not None:
            return Pick(_first_among_lessees(chosen, lessees, place))
        claims, lessees = (
            [claim for claim in some if not (place and claim.keeps_out(place, claim.shunned))]
            for some in (claims, lessees)
        )
        speculating = _best_speculation(lessees, warm_job) or _best_speculation(claims, warm_job)
        if speculating:
            return Pick(speculating, speculative=True)
        waiting = [claim for claim in claims if claim.waits_for(place)]
        return Pick(max(waiting, key=Claim.need)) if waiting else None

    def _neediest(self, place: Place | None, *, is_own: bool) -> Claim | None:
        if is_own not in self._ranked:
            claims = (each for each in self.claims if (each.session == self.session) == is_own)
            self._ranked[is_own] = sorted(claims, key=Claim.need, reverse=True)
        entitled = (
            claim
            for claim in self._ranked[is_own]
            if claim.waits_for(place) and (claim.group != CAMPAIGNS or self._is_due_more(claim))
        )
        return max(islice(entitled, SHORTLIST), key=Claim.need, default=None)

    def _is_due_more(self, campaigns: Claim) -> bool:
        return campaigns.running < campaigns.share and self._campaigns_surplus() < 0

    def _campaigns_surplus(self) -> int:
        """How many workers all campaigns have beyond their share, which is rounded up only once."""
        share = math.ceil(round(sum(claim.share for claim in self._campaigns), 6))
        return sum(claim.running for claim in self._campaigns) - share

    def bars(self, place: Place) -> bool:
        """Whether some job has a task that the worker at `place` may not have."""
        return any(
            claim.keeps_out(place, claim.barred if claim.waiting else claim.shunned)
            for claim in self.claims
            if claim.shunned or claim.waiting or claim.spare_waiting
        )

    def cannot_do_without(self, place: Place) -> bool:
        """Whether a job stands still whose task the resting worker at `place` may do, and no worker
        that is awake.
        """
        awake = [each for heads in self._counts for each in heads.places]
        return any(
            claim.waits_for(place) and not any(map(claim.waits_for, awake))
            for claim in self.claims
            if claim.stands_still
        )

    def barred_by_all(self) -> frozenset[str]:
        """The workers and machines that may serve no job which is short of workers.

        To stop a task on one of them would help nobody. The worker would only go to a job that has
        its share, and be stopped again.
        """
        bars = [each.barred for each in self.claims if each.lacking and each.group != CAMPAIGNS]
        return frozenset.intersection(*bars) if bars and all(bars) else frozenset()

    def count_on(self, pick: Pick, machine: str) -> None:
        """Notes that we sent a worker to another coordinator's job, so that we do not send too
        many.

        That coordinator's next report replaces this estimate.
        """
        claim = pick.claim
        if claim.group != CAMPAIGNS and machine not in claim.machines and self.sizes[machine] > 1:
            claim.lease(machine)
        claim.count_running(pick.speculative, +1)
        if pick.speculative:
            claim.spare_waiting -= 1
        else:
            claim.waiting -= 1
            claim.served()

    def victims(self, now_s: float) -> list[Pick]:
        """Picks the tasks of this coordinator that should stop now, to free workers for other jobs.

        It returns the job of each such task. Every coordinator works out the same list for the
        whole farm, and acts on its own part of it.
        """
        self._pre_empted_s = {
            key: at_s for key, at_s in self._pre_empted_s.items() if now_s - at_s < PRE_EMPT_AGAIN_S
        }
        short = [
            claim for claim in self.claims if claim.waiting and claim.key not in self._pre_empted_s
        ]
        urgent = sum(min(claim.urgent, claim.waiting) for claim in short)
        lacking = sum(claim.lacking for claim in short)
        if lacking <= self.idle:
            return []
        chosen = self._dispensable()[: lacking - self.idle]
        chosen += self._most_ahead(urgent - self.idle - len(chosen))
        if chosen:
            self._pre_empted_s.update((claim.key, now_s) for claim in short)
        return [pick for pick in chosen if pick.claim.session == self.session]

    def _dispensable(self) -> list[Pick]:
        """The running tasks that can best be spared, in the order in which to stop them.

        First come fuzzing tasks beyond fuzzing's share of the workers, and then speculative
        replays, whose answers may never be needed.
        """
        ranked = []
        for claim in self.claims:
            speculative = claim.group != CAMPAIGNS
            count = claim.spare_running if speculative else claim.running - math.ceil(claim.share)
            count = count if speculative else min(count, claim.running - claim.unfit)
            ranked += [(speculative, rank, claim.key, claim) for rank in range(count)]
        # Each night may be within its own share, rounded up, while all of them together are beyond
        # theirs, or while one of them has less than its own, rounded down.
        lacking = sum(claim.lacking for claim in self._campaigns)
        surplus = self._campaigns_surplus() + lacking - sum(not each[0] for each in ranked)
        others = [
            (False, -1, claim.key, claim)
            for claim in sorted(self._campaigns, key=lambda each: each.key)
            if claim.running > claim.share and claim.share % 1 and not claim.unfit
        ]
        ranked += others[: max(surplus, 0)]
        # Campaigns go first. They lose more work, but a user may be waiting for a search.
        ranked.sort(key=lambda each: (not each[0], *each[1:3]), reverse=True)
        return [Pick(claim, speculative) for speculative, _, _, claim in ranked]

    def _most_ahead(self, count: int) -> list[Pick]:
        """Picks `count` running tasks to stop, from the jobs that are furthest above their
        shares."""
        if count <= 0:
            return []
        # Shares are rounded, or coordinators that differ in the last bit could each leave it to the
        # other to stop a task.
        ranked = [
            ((round(claim.running - taken - claim.share, 6), -claim.owed_s), claim.key, claim)
            for claim in self.claims
            for taken in range(min(count, claim.running - claim.unfit))
            if claim.running - taken > claim.share and not claim.urgent
        ]
        ranked.sort(key=lambda each: each[:2], reverse=True)
        return [Pick(claim) for _, _, claim in ranked[:count]]

    def _gather(self) -> None:
        self._ranked.clear()
        self.claims = list(self.own.values())
        for bulletin, _ in self._bulletins.values():
            self.claims += bulletin.claims
        self._campaigns = [claim for claim in self.claims if claim.group == CAMPAIGNS]

    def _divide(self) -> None:
        """Works out how many workers each job is due, by the rules at the top of this file."""
        campaigns = self._campaigns
        jobs = [claim for claim in self.claims if claim.group != CAMPAIGNS]
        guesses = sum(claim.spare_running + claim.spare_waiting for claim in jobs)
        # A night keeps its larger share only of the workers that users' own jobs leave over.
        for_users = _demand_of([claim for claim in jobs if claim.lane == "ordinary"])
        for_night = self.night_share * (self.workers - for_users)
        kept = min(_demand_of(campaigns), max(self._campaign_share * self.workers, for_night))
        spare = self.workers - self.passed_over - _demand_of(jobs) - guesses
        self._even_split = {}
        _share_among_nights(max(kept, spare), campaigns)
        capacity = self.workers - kept
        self._share_out(capacity, capacity, jobs, "group", "lane", "key")
        self._unclaimed_each = max(capacity - _demand_of(jobs), 0) / max(len(jobs), 1)

    def _share_out(self, capacity: float, even: float, claims: list[Claim], *fields: str) -> None:
        """Divides `capacity` workers fairly among jobs, level by level, and sets each job's
        `share`.

        `fields` names the levels. With "group", "lane" and "key", the workers are divided among the
        groups of similar failures, then among each group's priority classes, then among single
        jobs. `even` is what these jobs would get together if every job wanted more than its share.
        """
        parts: dict[str, list[Claim]] = defaultdict(list)
        for claim in claims:
            parts[getattr(claim, fields[0])].append(claim)
        shares = fill(capacity, [_demand_of(part) for part in parts.values()])
        for part, share in zip(parts.values(), shares, strict=True):
            if fields[1:]:
                self._share_out(share, even / len(parts), part, *fields[1:])
            else:
                part[0].share, self._even_split[part[0].key] = share, even / len(parts)


def _demand_of(claims: list[Claim]) -> int:
    return sum(claim.demand for claim in claims)


def _share_among_nights(capacity: float, campaigns: list[Claim]) -> None:
    """Divides `capacity` workers fairly among the nights, and sets each claim's `share`.

    A night's share goes first to the tasks that it has running, whichever coordinators hold them.
    Otherwise one of its tasks would be stopped only to start another of the same night.
    """
    nights: dict[str, list[Claim]] = defaultdict(list)
    for claim in sorted(campaigns, key=lambda each: each.key):
        nights[claim.night].append(claim)
    shares = fill(capacity, [_demand_of(claims) for claims in nights.values()])
    for claims, left in zip(nights.values(), shares, strict=True):
        for claim in claims:
            claim.share = min(claim.running, left)
            left -= claim.share
        for claim in claims:
            further = min(claim.waiting, left)
            claim.share += further
            left -= further


def _first_among_lessees(neediest: Claim, lessees: list[Claim], place: Place | None) -> Claim:
    """A machine takes on a further job only if that is owed clearly more than those that it has."""
    if place is None or place.machine in neediest.machines or neediest.group == CAMPAIGNS:
        return neediest
    best = max((each for each in lessees if each.waits_for(place)), key=Claim.need, default=None)
    return neediest if best is None or best.must_yield_to(neediest) else best


def _best_speculation(claims: Collection[Claim], warm_job: str | None) -> Claim | None:
    """Picks the job for which a spare worker runs a speculative replay, one that may not be needed.

    That is the job whose trace the worker has loaded (`warm_job`), since such a replay is seldom
    worth the time that it takes to load another. But if that job has none to run, or has far more
    running than others, the job with the fewest is picked.
    """
    speculating = (claim for claim in claims if claim.spare_waiting)
    least = min(speculating, key=lambda each: each.spare_running, default=None)
    warm = next((claim for claim in claims if claim.key == warm_job), None) if least else None
    if least is None or warm is None:
        return least
    return (
        warm if warm.spare_waiting and warm.spare_running <= 2 * least.spare_running + 3 else least
    )
