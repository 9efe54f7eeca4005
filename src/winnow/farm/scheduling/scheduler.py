"""Decides which job a free worker serves. No I/O.

Each job has a share of the workers (shares.py). One that has had less is *owed* the difference, in
worker-seconds. A free worker goes to the job that is furthest behind (accounts.py), of those that
have leased its machine (leases.py). Speculative replays, whose answers may not be needed, get only
the workers that no job needs, and fuzzing gets whatever is left after that.

Each coordinator keeps a *claim* for each of its own jobs, which says what the job has and wants,
and sends them to the others in a *bulletin* several times a second. All work out the same shares
from these, so none is in charge. A stale bulletin makes the shares a little unfair, and the debts
then make up for it.

Claims are looked up by machine. So to place a worker costs the same on a farm of any size.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from functools import cached_property
from itertools import islice

from winnow.farm.messages import Place, machine_of
from winnow.farm.model.jobs import CAMPAIGNS, Lane
from winnow.farm.scheduling.accounts import KIND, Accounts
from winnow.farm.scheduling.census import Census
from winnow.farm.scheduling.claims import Bulletin, Claim, HeadCount, Pick
from winnow.farm.scheduling.shares import Shares
from winnow.farm.scheduling.victims import Loss, Victims

# Debts fade, so that time which no job got (while a worker changes jobs) does not pile up.
# They last for at least so many rounds of one task for each job, or a dear task would go unpaid.
DEBT_FADES_S, DEBT_FADES_ROUNDS = 300.0, 2
BULLETIN_LASTS_S = 3.0
PRE_EMPT_AGAIN_S = 0.5
# A job for which a needed task was stopped has the first call on a free worker for this long.
PROMISED_FOR_S = 15.0
# To sort all jobs for each free worker would be slow. Only this many are compared, from the top of
# the order that they had a moment ago.
SHORTLIST = 3
# The most workers that one search plans for. More would hardly shorten it, and would use up its
# budget of attempts in a few rounds.
MOST_SLOTS = 64


class _Claims:
    """One coordinator's claims, and the ways to find them."""

    def __init__(self, claims: Iterable[Claim]) -> None:
        self.all = list(claims)
        self.open = [claim for claim in self.all if claim.is_open]

    @cached_property
    def lessees(self) -> dict[str, list[Claim]]:
        lessees = defaultdict(list)
        for claim in self.all:
            for machine in claim.machines:
                lessees[machine].append(claim)
        return lessees


class Scheduler:
    def __init__(self, session: str, campaign_share: float) -> None:
        self.session = session
        self.own: dict[str, Claim] = {}
        self.claims: list[Claim] = []  # ours, and those in the others' latest bulletins
        self.campaigns: list[Claim] = []  # of those, one for each night and coordinator at most
        # The counts of HeadCount, for the whole farm.
        self.workers = self.idle = self.sound = self.resting = self.passed_over = 0
        self.idle_on: Counter[str] = Counter()
        self.fuzzing_on: Counter[str] = Counter()
        self.sizes: Counter[str] = Counter()  # how many workers each machine has
        self.census = Census()
        self.shares = Shares(campaign_share)
        self.accounts = Accounts()
        self.night_share = 0.0  # as in Shares
        self._counts: list[HeadCount] = []  # each coordinator's latest
        self._bulletins: dict[str, tuple[HeadCount, float]] = {}
        self._by_session = {session: _Claims(())}
        self._open: list[Claim] = []
        self._reckoned_s: float | None = None
        # The neediest first, as of the last bulletin: by whether they are ours, and are all open.
        self._ranked: dict[tuple[bool, bool], list[Claim]] = {}
        self._pre_empted_s: dict[str, float] = {}  # these two are by the claim that was helped
        self._promised_s: dict[str, float] = {}

    def open_claim(self, key: str, group: str, lane: Lane = "ordinary", night: str = "") -> Claim:
        if key not in self.own:
            self.own[key] = Claim(key, self.session, group, lane=lane, night=night)
            self.note_new_leases()
        return self.own[key]

    def close_claim(self, key: str) -> None:
        del self.own[key]
        self.note_new_leases()

    def note_new_leases(self) -> None:
        """Call it after a change to the `machines` or to `is_open` of one of our claims."""
        self._by_session[self.session] = _Claims(self.own.values())
        self._gather()

    def hear(self, bulletin: Bulletin, now_s: float) -> None:
        self._bulletins[bulletin.session] = (bulletin.heads, now_s)
        self._by_session[bulletin.session] = _Claims(bulletin.claims)
        self._gather()

    def reckon(self, own: HeadCount, now_s: float) -> None:
        """Works out each job's fair share of the workers, and how far it has fallen behind that.

        `own` counts the workers that call this coordinator.
        """
        elapsed_s = 0.0 if self._reckoned_s is None else min(now_s - self._reckoned_s, 1.0)
        self._reckoned_s = now_s
        round_s = sum(claim.cost_s for claim in self.claims) / max(self.workers, 1)
        kept = 1 - elapsed_s / max(DEBT_FADES_S, DEBT_FADES_ROUNDS * round_s)
        for claim in self.own.values():
            claim.owed_s = kept * claim.owed_s + (claim.share - claim.running) * elapsed_s
            claim.handicap_s *= kept
        for session, (_, heard_s) in list(self._bulletins.items()):
            if now_s - heard_s >= BULLETIN_LASTS_S:
                del self._bulletins[session], self._by_session[session]
        self._add_up([own, *(heads for heads, _ in self._bulletins.values())], now_s)
        self._gather()
        self.shares.night_share = self.night_share
        self.shares.divide(self.claims, self.workers, self.passed_over)
        self.accounts.add_up(self.claims, kept)
        if self._promised_s:
            self._promised_s = {
                claim.key: at_s
                for claim in self.claims
                if now_s - (at_s := self._promised_s.get(claim.key, -math.inf)) < PROMISED_FOR_S
                if claim.starves and claim.lacking
            }

    def _add_up(self, counts: list[HeadCount], now_s: float) -> None:
        self._counts = counts
        self.workers = sum(heads.workers for heads in counts)
        self.idle = sum(heads.idle for heads in counts)
        self.sound = sum(heads.sound for heads in counts)
        self.resting = sum(heads.resting for heads in counts)
        self.passed_over = sum(heads.passed_over for heads in counts)
        self.census.note((place for heads in counts for place in heads.places), now_s)
        self.census.health.hung_elsewhere = {name for heads in counts[1:] for name in heads.hung}
        self.census.trusted_elsewhere = {name for heads in counts[1:] for name in heads.trusted}
        self.census.doubted_elsewhere = {name for heads in counts[1:] for name in heads.doubted}
        self.idle_on, self.fuzzing_on, self.sizes = Counter(), Counter(), Counter()
        agents: dict[str, int] = {}
        for heads in counts:
            self.idle_on.update(heads.idle_on)
            self.fuzzing_on.update(heads.fuzzing_on)
            for limits, voices in heads.limits:
                for voice in voices:
                    self.census.health.note_limits(voice, limits, now_s)
            for agent, workers in heads.agents.items():  # one that is leaving says that it has none
                agents[agent] = min(workers, agents.get(agent, workers))
        for agent, workers in agents.items():
            self.sizes[machine_of(agent)] += workers

    def forget_debts(self) -> None:
        self.accounts.forget()
        for claim in self.own.values():
            claim.owed_s = claim.handicap_s = 0.0

    @property
    def has_sick_workers(self) -> bool:
        """Whether some workers keep calling, and yet do no work."""
        return bool(self.resting or self.sound < self.workers or self.census.health.hung)

    def could_use_others_workers(self, claim: Claim) -> bool:
        """Whether another coordinator may have an idle worker for this job of ours."""
        others = (heads for heads, _ in self._bulletins.values())
        if claim.is_open:
            return any(heads.idle or heads.passed_over for heads in others)
        return any(heads.idle_on.get(machine) for heads in others for machine in claim.machines)

    def count_by_name(self) -> int:
        """How many workers the farm has, for display.

        `workers` misses a worker, or counts it twice, while it moves between two coordinators.
        """
        return self.sizes.total()

    def slots_for(self, claim: Claim) -> int:
        """How many replays a minimization should have ready: a little more than its
        likely workers.
        """
        expected = self.shares.expected.get(claim.key, 0.0)
        return max(1, min(math.floor(expected) + 1, self.workers, MOST_SLOTS))

    def is_shared(self, machine: str) -> bool:
        """A machine with one worker has nobody to share a trace with, so any job may use it."""
        return self.sizes.get(machine, 0) > 1

    def lessees_of(self, machine: str) -> list[Claim]:
        return [
            it for claims in self._by_session.values() for it in claims.lessees.get(machine, ())
        ]

    def claims_on(self, machine: str) -> list[Claim]:
        """The jobs that this machine's workers may serve. One may be there twice."""
        return self.lessees_of(machine) + self._open if self.is_shared(machine) else self.claims

    def pick(
        self, warm_job: str | None, only_own: bool = False, place: Place | None = None
    ) -> Pick | None:
        """The job that a free worker should serve. `warm_job` is the one whose trace it has loaded.

        With `only_own`, the jobs of other coordinators are left out.
        """
        for claim in self._open if self._promised_s else ():
            is_promised = claim.key in self._promised_s and claim.lacking
            if is_promised and claim.waits_for(place) and (claim.key in self.own or not only_own):
                return Pick(claim)
        must_yield = self.accounts.must_yield
        is_shared = place is not None and self.is_shared(place.machine)
        lessees = self.lessees_of(place.machine) if place and is_shared else []
        own_lessees = [claim for claim in lessees if claim.session == self.session]
        warm = self.own.get(warm_job or "")
        if warm and place and is_shared and not (warm.is_open or place.machine in warm.machines):
            warm = None
        chosen = self._neediest(place, own_lessees, is_own=True, is_shared=is_shared)
        if warm is not None and warm.waits_for(place) and not must_yield(warm, chosen):
            chosen = warm
        if not only_own:
            others = [claim for claim in lessees if claim.session != self.session]
            other = self._neediest(place, others, is_own=False, is_shared=is_shared)
            chosen = other if chosen is None or must_yield(chosen, other) else chosen
        lessees = own_lessees if only_own else lessees
        if chosen is not None:
            return Pick(self._at_home(self._first_among_lessees(chosen, lessees, place), place))
        claims = [each for each in self._open if each.is_open] if is_shared else self.claims
        claims, lessees = (
            [
                claim
                for claim in some
                if claim.has_tasks and (claim.session == self.session or not only_own)
                if not (place and claim.shunned and place.is_among(claim.shunned))
            ]
            for some in (claims, lessees)
        )
        speculating = _best_speculation(lessees, warm_job) or _best_speculation(claims, warm_job)
        if speculating:
            return Pick(speculating, speculative=True)
        waiting = [claim for claim in claims if claim.waits_for(place)]
        neediest = max(waiting, key=self.accounts.need, default=None)
        return Pick(self._at_home(neediest, place)) if neediest else None

    def _neediest(
        self, place: Place | None, lessees: list[Claim], *, is_own: bool, is_shared: bool
    ) -> Claim | None:
        if (is_own, is_shared) not in self._ranked:
            claims = self._open if is_shared else self.claims
            claims = [each for each in claims if (each.session == self.session) == is_own]
            self._ranked[is_own, is_shared] = sorted(claims, key=self.accounts.need, reverse=True)
        entitled = (
            claim
            for claim in self._ranked[is_own, is_shared]
            if claim.waits_for(place) and (claim.is_open or not is_shared)
            if claim.group != CAMPAIGNS or self._is_due_more(claim)
        )
        waiting = (claim for claim in lessees if claim.waits_for(place))
        return max((*islice(entitled, SHORTLIST), *waiting), key=self.accounts.need, default=None)

    def _first_among_lessees(
        self, neediest: Claim, lessees: list[Claim], place: Place | None
    ) -> Claim:
        """A machine takes on a further job only if that is owed clearly more than those it has."""
        if place is None or place.machine in neediest.machines or neediest.group == CAMPAIGNS:
            return neediest
        waiting = (each for each in lessees if each.waits_for(place))
        best = max(waiting, key=self.accounts.need, default=None)
        return neediest if best is None or self.accounts.must_yield(best, neediest) else best

    def _at_home(self, claim: Claim, place: Place | None) -> Claim:
        """A night that has about as much to do here keeps its worker here, with its machine."""
        if claim.group == CAMPAIGNS and claim.session != self.session:
            for own in self.campaigns:
                is_same = own.session == self.session and own.line == claim.line
                if is_same and own.waits_for(place) and 2 * own.waiting >= claim.waiting:
                    return own
        return claim

    def _is_due_more(self, campaigns: Claim) -> bool:
        fuzzing = self.accounts.holder(campaigns, KIND)
        return campaigns.running < campaigns.share and fuzzing.running < round(fuzzing.share, 6)

    def campaigns_surplus(self) -> int:
        """How many workers all campaigns have beyond their share, which is rounded up only once."""
        share = math.ceil(round(sum(claim.share for claim in self.campaigns), 6))
        return sum(claim.running for claim in self.campaigns) - share

    def bars(self, place: Place) -> bool:
        """Whether some job of that machine has a task that the worker at `place` may not have."""
        return any(
            place.is_among(claim.barred if claim.waiting else claim.shunned)
            for claim in self.claims_on(place.machine)
            if claim.barred or claim.shunned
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
        """The workers and machines that may serve none of the jobs which are shortest of workers.

        To stop a task on one of them would help nobody. The worker would only go to a job that has
        its share, and be stopped again.
        """
        short = [it for it in self._open if it.lacking and it.group != CAMPAIGNS]
        urgent = [it for it in short if it.urgent and self.census.has_others_than(it.barred)]
        bars = [claim.barred for claim in urgent or short]
        return frozenset.intersection(*bars) if bars and all(bars) else frozenset()

    def count_on(self, pick: Pick) -> None:
        """Notes that we sent a worker to another coordinator's job, so that we do not send too
        many.

        That coordinator's next report replaces this estimate.
        """
        claim = pick.claim
        self.accounts.count_running(claim, pick.speculative, +1)
        if pick.speculative:
            claim.spare_waiting -= 1
        else:
            claim.waiting -= 1
            claim.served()

    def victims(self, now_s: float) -> list[Pick]:
        """Picks the tasks of this coordinator that should stop now, to free workers for the jobs
        that may use any machine.

        It returns the job of each such task. Every coordinator works out the same list for the
        whole farm, and acts on its own part of it.
        """
        self._pre_empted_s = {
            key: at_s for key, at_s in self._pre_empted_s.items() if now_s - at_s < PRE_EMPT_AGAIN_S
        }
        short = [it for it in self._open if it.lacking and it.key not in self._pre_empted_s]
        if sum(claim.lacking for claim in short) <= self.idle:
            return []
        stops = Victims(self.accounts, self.claims).choose(short, self.idle)
        if stops:
            self._pre_empted_s.update((claim.key, now_s) for claim in short)
        for stop in stops:
            if stop.loss is Loss.NEEDED and stop.taker.starves:
                self._promised_s[stop.taker.key] = now_s
        return [stop.victim for stop in stops if stop.victim.claim.session == self.session]

    def _gather(self) -> None:
        self._ranked.clear()
        self.claims, self._open = [], []
        for claims in self._by_session.values():
            self.claims += claims.all
            self._open += claims.open
        self.campaigns = [claim for claim in self._open if claim.group == CAMPAIGNS]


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
