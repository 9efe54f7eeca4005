"""Decides which job a free worker serves, and which replay gives way to a job that cannot wait.

Shares are max-min: first among groups of look-alike failures, then among a group's lanes, and then
among jobs. Campaigns keep a set part.

A job is owed the worker-seconds by which it has fallen behind its share, and a
free worker goes where it evens that out most. Speculation gets only what no job needs, and
campaigns get what is left after that.

Each coordinator keeps the claims of its own jobs, and hears the others' in bulletins. All of them
work out the same shares, so none is in charge. A stale bulletin costs a little fairness, which the
debts then make up.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import islice

from msgspec import Struct

from winnow.farm.coordinator.census import Census
from winnow.farm.jobs import CAMPAIGNS, Lane
from winnow.farm.messages import Place

# Debts fade, so that time which nobody got (a worker between two jobs) does not pile up.
DEBT_FADES_S = 300.0
# A worker stays with the trace that it has parsed, unless another job is owed this much more.
# It is as slow to leave its coordinator, to whom a referral costs as much as a task.
STAY_FOR_S = 6.0
# With many jobs to a worker it stays for less, so that staying holds none up for longer than this.
LONGEST_TURN_S = 8.0
# A replay cheaper than this is priced at this, or a small debt would draw every free worker.
LEAST_COST_S = 2.0
BULLETIN_LASTS_S = 3.0
PRE_EMPT_AGAIN_S = 0.5
# A free worker is offered to its own job, and to so many of those that were neediest a moment ago.
SHORTLIST = 3
# More hardly shorten a search, and would use up its budget of attempts in a few rounds.
MOST_SLOTS = 64


class Claim(Struct, array_like=True, gc=False):
    """What one job, or all of a coordinator's campaigns, has and could use."""

    key: str
    session: str
    group: str
    running: int = 0
    waiting: int = 0
    spare_running: int = 0  # speculative
    spare_waiting: int = 0
    cost_s: float = 0.0  # of its next task
    owed_s: float = 0.0
    urgent: int = 0  # tasks that may not wait for a worker to come free
    is_resuming: bool = False  # it lost a coordinator or a worker, and awaits its next replay
    share: float = 0.0
    lane: Lane = "ordinary"
    overdue_s: float = 0.0  # after a loss, how long it has gone without a replay, if too long
    # Workers and machines that may have none of the tasks it needs; or no guess either (audits.py).
    barred: frozenset[str] = frozenset()
    shunned: frozenset[str] = frozenset()
    unfit: int = 0  # of its running tasks, those on workers that no waiting job could use

    def waits_for(self, place: Place | None) -> bool:
        return self.waiting > 0 and not (self.barred and place and place.is_among(self.barred))

    @property
    def precedence(self) -> int:
        if self.urgent:
            return 3
        return 2 if self.is_resuming else int(self.overdue_s > 0)

    @property
    def demand(self) -> int:
        return self.running + self.waiting

    def served(self) -> None:
        self.urgent = max(self.urgent - 1, 0)
        self.is_resuming, self.overdue_s = False, 0.0

    def need(self) -> tuple[int, float, float]:
        return self.precedence, self.overdue_s, self.hunger()

    def must_yield_to(self, other: "Claim | None") -> bool:
        """Whether a worker that is at hand for this claim should go to the other."""
        stay_s = min(STAY_FOR_S, self.share * LONGEST_TURN_S) * (self.group != CAMPAIGNS)
        need = self.precedence, self.overdue_s, self.hunger() + stay_s
        return other is not None and other.need() > need

    def hunger(self) -> float:
        """What it would be owed half-way through one more task."""
        return self.owed_s + (self.share - self.running - 0.5) * max(self.cost_s, LEAST_COST_S)


class HeadCount(Struct, frozen=True):
    workers: int
    idle: int = 0
    sound: int = 0  # their last task did not fail
    resting: int = 0  # these take no task for now, and are not among the others
    passed_over: int = 0  # idle, though there are tasks for others; not among the `idle`
    places: list[Place] = []  # of some that are sound


class Bulletin(Struct, frozen=True):
    session: str
    heads: HeadCount
    claims: list[Claim]


class Pick(Struct, frozen=True):
    claim: Claim
    speculative: bool = False


def fill(capacity: float, demands: Sequence[float]) -> list[float]:
    """Max-min shares: equal, except that nobody gets more than it asks for."""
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
        self.workers = 0
        self.idle = 0
        self.sound = 0
        self.resting = 0
        self.census = Census()
        self._passed_over = 0
        self._campaign_share = campaign_share
        self._bulletins: dict[str, tuple[Bulletin, float]] = {}
        self._claims: list[Claim] = []
        self._even_split: dict[tuple[str, Lane], float] = {}
        self._unclaimed_each = 0.0
        self._reckoned_s: float | None = None
        # Our own claims and the others': the neediest first, when last we looked.
        self._ranked: dict[bool, list[Claim]] = {}
        self._pre_empted_s: dict[str, float] = {}

    @property
    def claims(self) -> list[Claim]:
        return self._claims

    def open_claim(self, key: str, group: str, lane: Lane = "ordinary") -> Claim:
        if key not in self.own:
            self.own[key] = Claim(key, self.session, group, lane=lane)
            self._gather()
        return self.own[key]

    def close_claim(self, key: str) -> None:
        del self.own[key]
        self._gather()

    def hear(self, bulletin: Bulletin, now_s: float) -> None:
        self._bulletins[bulletin.session] = (bulletin, now_s)
        self._gather()

    def reckon(self, own: HeadCount, now_s: float) -> None:
        """Brings the debts up to date, and divides the farm anew."""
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
        self.workers = sum(heads.workers for heads in counts)
        self.idle = sum(heads.idle for heads in counts)
        self.sound = sum(heads.sound for heads in counts)
        self.resting = sum(heads.resting for heads in counts)
        self._passed_over = sum(heads.passed_over for heads in counts)
        self.census.note((place for heads in counts for place in heads.places), now_s)
        self._gather()
        self._divide()

    def slots_for(self, claim: Claim) -> int:
        """How many workers a job should plan for: a little more than it can expect."""
        even_split = self._even_split.get((claim.group, claim.lane), 0.0)
        expected = max(claim.share, even_split) + self._unclaimed_each
        return max(1, min(math.floor(expected) + 1, self.workers, MOST_SLOTS))

    def pick(
        self, warm_job: str | None, only_own: bool = False, place: Place | None = None
    ) -> Pick | None:
        warm = self.own.get(warm_job or "")
        if warm is not None and warm.waits_for(place) and warm.lane == "probing":
            return Pick(warm)  # it is nearly over, and loading the trace was most of its cost
        chosen = self._neediest(place, is_own=True)
        if warm is not None and warm.waits_for(place) and not warm.must_yield_to(chosen):
            chosen = warm
        other = None if only_own else self._neediest(place, is_own=False)
        if chosen is None or chosen.must_yield_to(other):
            chosen = other
        if chosen is not None:
            return Pick(chosen)
        claims = [
            claim
            for claim in (self.own.values() if only_own else self._claims)
            if not (claim.shunned and place and place.is_among(claim.shunned))
        ]
        if speculating := _best_speculation(claims, warm_job):
            return Pick(speculating, speculative=True)
        return next((Pick(claim) for claim in claims if claim.waits_for(place)), None)

    def _neediest(self, place: Place | None, *, is_own: bool) -> Claim | None:
        if is_own not in self._ranked:
            claims = (each for each in self._claims if (each.session == self.session) == is_own)
            self._ranked[is_own] = sorted(claims, key=Claim.need, reverse=True)
        entitled = (
            claim
            for claim in self._ranked[is_own]
            if claim.waits_for(place) and (claim.group != CAMPAIGNS or claim.running < claim.share)
        )
        return max(islice(entitled, SHORTLIST), key=Claim.need, default=None)

    def bars(self, place: Place) -> bool:
        """Whether some job has a task, but not for a worker there."""
        return any(
            place.is_among(claim.barred if claim.waiting else claim.shunned)
            for claim in self._claims
            if claim.barred or claim.shunned
        )

    def barred_by_all(self) -> frozenset[str]:
        """The workers and machines that no waiting job could use, so that to free one is futile."""
        bars = [each.barred for each in self._claims if each.waiting and each.group != CAMPAIGNS]
        return frozenset.intersection(*bars) if bars and all(bars) else frozenset()

    def count_on(self, pick: Pick) -> None:
        """Notes a worker sent to another coordinator's job, until its next bulletin says so."""
        claim = pick.claim
        if pick.speculative:
            claim.spare_waiting -= 1
            claim.spare_running += 1
        else:
            claim.waiting -= 1
            claim.running += 1
            claim.served()

    def victims(self, now_s: float) -> list[Pick]:
        """One entry for each task of our own that should stop now, for the sake of another job.

        Every coordinator goes through the same list, and acts on its own part of it.
        """
        self._pre_empted_s = {
            key: at_s for key, at_s in self._pre_empted_s.items() if now_s - at_s < PRE_EMPT_AGAIN_S
        }
        short = [
            claim for claim in self._claims if claim.waiting and claim.key not in self._pre_empted_s
        ]
        urgent = sum(min(claim.urgent, claim.waiting) for claim in short)
        lacking = sum(
            min(claim.waiting, max(math.floor(claim.share) - claim.running, claim.urgent))
            for claim in short
        )
        if lacking <= self.idle:
            return []
        chosen = self._dispensable()[: lacking - self.idle]
        chosen += self._most_ahead(urgent - self.idle - len(chosen))
        if chosen:
            self._pre_empted_s.update((claim.key, now_s) for claim in short)
        return [pick for pick in chosen if pick.claim.session == self.session]

    def _dispensable(self) -> list[Pick]:
        """Tasks that hold a worker only because nobody needed it."""
        ranked = []
        for claim in self._claims:
            speculative = claim.group != CAMPAIGNS
            count = claim.spare_running if speculative else claim.running - math.ceil(claim.share)
            count = count if speculative else min(count, claim.running - claim.unfit)
            ranked += [(speculative, rank, claim.key, claim) for rank in range(count)]
        # Campaigns first: they lose more when they are stopped, but somebody waits for a guess.
        ranked.sort(key=lambda each: (not each[0], *each[1:3]), reverse=True)
        return [Pick(claim, speculative) for speculative, _, _, claim in ranked]

    def _most_ahead(self, count: int) -> list[Pick]:
        if count <= 0:
            return []
        # Rounded: coordinators differ in the last bit of a share, and each might pick another's.
        ranked = [
            ((round(claim.running - taken - claim.share, 6), -claim.owed_s), claim.key, claim)
            for claim in self._claims
            for taken in range(min(count, claim.running - claim.unfit))
            if claim.running - taken > claim.share and not claim.urgent
        ]
        ranked.sort(key=lambda each: each[:2], reverse=True)
        return [Pick(claim) for _, _, claim in ranked[:count]]

    def _gather(self) -> None:
        self._ranked.clear()
        self._claims = list(self.own.values())
        for bulletin, _ in self._bulletins.values():
            self._claims += bulletin.claims

    def _divide(self) -> None:
        groups: dict[str, list[Claim]] = defaultdict(list)
        for claim in self._claims:
            groups[claim.group].append(claim)
        campaigns = groups.pop(CAMPAIGNS, [])
        demands = [sum(claim.demand for claim in claims) for claims in groups.values()]
        guesses = sum(claim.spare_running + claim.spare_waiting for claim in self._claims)
        wanted = sum(claim.demand for claim in campaigns)
        kept = min(wanted, self._campaign_share * self.workers)
        spare = self.workers - self._passed_over - sum(demands) - guesses
        _share_out(max(kept, spare), campaigns)

        capacity = self.workers - kept
        shares = fill(capacity, demands)
        self._even_split = {}
        for (group, claims), share in zip(groups.items(), shares, strict=True):
            lanes = _share_among_lanes(share, claims)
            for lane, in_lane in lanes.items():
                self._even_split[group, lane] = capacity / len(groups) / len(lanes) / len(in_lane)
        unclaimed = capacity - sum(shares)
        self._unclaimed_each = unclaimed / max(sum(map(len, groups.values())), 1)


def _best_speculation(claims: Collection[Claim], warm_job: str | None) -> Claim | None:
    """A guess is seldom worth the loading of another trace, so these are shared only roughly."""
    speculating = (claim for claim in claims if claim.spare_waiting)
    least = min(speculating, key=lambda each: each.spare_running, default=None)
    warm = next((claim for claim in claims if claim.key == warm_job), None) if least else None
    if least is None or warm is None:
        return least
    return (
        warm if warm.spare_waiting and warm.spare_running <= 2 * least.spare_running + 3 else least
    )


def _share_among_lanes(capacity: float, claims: list[Claim]) -> dict[Lane, list[Claim]]:
    """Gives the claims in each."""
    lanes: dict[Lane, list[Claim]] = defaultdict(list)
    for claim in claims:
        lanes[claim.lane].append(claim)
    demands = [sum(claim.demand for claim in lane) for lane in lanes.values()]
    for lane, share in zip(lanes.values(), fill(capacity, demands), strict=True):
        _share_out(share, lane)
    return lanes


def _share_out(capacity: float, claims: list[Claim]) -> None:
    shares = fill(capacity, [claim.demand for claim in claims])
    for claim, share in zip(claims, shares, strict=True):
        claim.share = share
