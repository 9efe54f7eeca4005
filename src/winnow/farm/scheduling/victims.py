"""Decides whose task is stopped for a job that is short of workers. No I/O.

There is one rule: where two branches of the tree part (accounts.py), the one that is above its
share gives a worker to the other. What a stop costs decides how short the other must be:

    SURPLUS  fuzzing that keeps its share without the task    for any job that lacks a worker
    GUESS    a speculative replay                             for any job that lacks a worker
    NEEDED   any other task                                   for a job that is urgent or starves

A job that starves stops only fuzzing, since that may hold a worker for hours while other tasks end
soon. Its branch must also be worse off than the other will be afterwards, or the two would stop
each other in turn. Say that four workers have three searches and one campaign, whose share is 0.4.
A fourth search waits for its turn, because the searches have 3 of their 3.6 workers, and fuzzing
would be left with none. An urgent search stops a replay, which loses less work than a run does.

Shares count workers, and not which ones. A check may not run on the machine that made its file, and
all others may be fuzzing within their shares. Once such a job starves, it stops one of them anyway.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.scheduling.accounts import JOB, KIND, Accounts, Holder
from winnow.farm.scheduling.claims import Claim, Pick

# To choose a needed task takes a look at every job, so no more are chosen in one tick.
_MOST_NEEDED_AT_ONCE = 64
# Branches that take turns on a worker are ahead or behind by about this much all the time.
_CLEARLY_BEHIND_S = 5.0


class Loss(IntEnum):
    """Fuzzing goes first. It loses more work than a guess, but a user may wait for a search."""

    SURPLUS = 0
    GUESS = 1
    NEEDED = 2


class ChosenStop(NamedTuple):
    victim: Pick
    loss: Loss
    taker: Claim


def loss_of(accounts: Accounts, victim: Claim, taker: Claim, is_urgent: bool) -> Loss | None:
    """What it costs to stop a needed task of `victim` for `taker`. None if that is not allowed."""
    level = accounts.parting(victim, taker)
    if victim is taker or (victim.group == taker.group == CAMPAIGNS and victim.line == taker.line):
        return None
    # A night has a claim at each coordinator, and any of them may give up a task for all.
    last = KIND + 1 if victim.group == CAMPAIGNS else JOB
    givers = [accounts.holder(victim, each) for each in range(level, last + 1)]
    if any(it.running <= _share(it) for it in givers):
        return None
    if victim.group == CAMPAIGNS:
        fuzzing = accounts.holder(victim, max(level, KIND))
        if fuzzing.running - victim.cores >= _share(fuzzing):
            return Loss.SURPLUS
    gainer = accounts.holder(taker, level)
    if gainer.running >= _share(gainer) and not (is_urgent and gainer is taker):
        return None
    if victim.group != CAMPAIGNS:
        return Loss.NEEDED if is_urgent and not victim.urgent else None
    is_fairer = _comfort(givers[0], victim.cores) > _comfort(gainer, 0)
    cannot_wait = is_urgent and taker.group != CAMPAIGNS and not gainer.running
    starves = taker.starves and gainer.behind_s > givers[0].behind_s + _CLEARLY_BEHIND_S
    return Loss.NEEDED if cannot_wait or (is_fairer and (is_urgent or starves)) else None


def lead_of(accounts: Accounts, victim: Claim, taker: Claim) -> tuple[object, ...]:
    """A sort key that is highest for the job that can best spare a task for `taker`."""
    giver = accounts.holder(victim, accounts.parting(victim, taker))
    left = [_comfort(it, victim.cores)[0] for it in (giver, victim)]
    spare = round(victim.running - victim.share, 6)
    return min(left[1], 1), *left, victim.group != CAMPAIGNS, spare, -victim.owed_s, victim.key


def _share(holder: Holder) -> float:
    """Coordinators that differ in the last bit could each leave it to the other to stop a task."""
    return round(holder.share, 6)


def _comfort(holder: Holder, given_up: int) -> tuple[float, float]:
    """The part of its share that a branch has. Of two with nothing, the larger is worse off."""
    share = _share(holder)
    return max(holder.running - given_up, 0) / max(share, 1e-6), -share


class Victims:
    """Chooses the stops of one tick, for the jobs that may use any machine."""

    def __init__(self, accounts: Accounts, claims: Sequence[Claim]) -> None:
        self._accounts = accounts
        self._claims = claims
        self._fuzzing = [it for it in claims if it.group == CAMPAIGNS and it.running > it.unfit]
        jobs = (it for it in claims if it.group != CAMPAIGNS)
        self._ahead = self._fuzzing + [it for it in jobs if it.running > max(it.share, it.unfit)]
        guesses = [(at, it.key, it) for it in claims for at in range(0, it.spare_running, it.cores)]
        self._guesses = [claim for *_, claim in sorted(guesses, key=lambda each: each[:2])]
        self._moved: list[tuple[Claim, int]] = []
        self._losses = Counter[Loss]()

    def choose(self, takers: Sequence[Claim], idle: int) -> list[ChosenStop]:
        """The idle workers go to the first of the takers, and tasks are stopped for the others."""
        stops: list[ChosenStop] = []
        helpless = set[tuple[str, bool]]()
        for taker, is_urgent in _wants_of(takers):
            if idle <= 0 and (taker.key, is_urgent) not in helpless:
                if stop := self._stop_for(taker, is_urgent):
                    stops.append(stop)
                    self._losses[stop.loss] += 1
                    idle += stop.victim.claim.cores
                    if not stop.victim.speculative:
                        self._move(stop.victim.claim, -stop.victim.claim.cores)
                else:
                    helpless.add((taker.key, is_urgent))
            if idle > 0:
                idle -= 1
                self._move(taker, +1)
        for claim, change in self._moved:
            self._accounts.count_running(claim, False, -change)
        return stops

    def _move(self, claim: Claim, change: int) -> None:
        """Counts a stop as done, until all have been chosen."""
        self._accounts.count_running(claim, False, change)
        self._moved.append((claim, change))

    def _stop_for(self, taker: Claim, is_urgent: bool) -> ChosenStop | None:
        fuzzing = self._best_of(self._fuzzing, taker, is_urgent)
        if self._guesses and not (fuzzing and fuzzing.loss < Loss.GUESS):
            return ChosenStop(Pick(self._guesses.pop(), speculative=True), Loss.GUESS, taker)
        if fuzzing and fuzzing.loss < Loss.NEEDED:
            return fuzzing
        if self._losses[Loss.NEEDED] >= _MOST_NEEDED_AT_ONCE:
            return None
        best = self._best_of(self._ahead, taker, is_urgent) if is_urgent else fuzzing
        return best or self._on_another_machine(taker)

    def _on_another_machine(self, taker: Claim) -> ChosenStop | None:
        if not (taker.barred and taker.starves) or taker.running:
            return None
        jobs = (it for it in self._claims if it.group != CAMPAIGNS)
        if any(it.running + it.hurried > it.unfit for it in jobs):
            return None  # a worker that it may use comes free soon
        if not (usable := [it for it in self._fuzzing if it.running > it.unfit]):
            return None
        victim = max(usable, key=lambda claim: lead_of(self._accounts, claim, taker))
        return ChosenStop(Pick(victim), Loss.NEEDED, taker)

    def _best_of(self, claims: list[Claim], taker: Claim, is_urgent: bool) -> ChosenStop | None:
        stops = [
            ChosenStop(Pick(claim), loss, taker)
            for claim in claims
            if claim.running > claim.unfit
            if (loss := loss_of(self._accounts, claim, taker, is_urgent)) is not None
        ]
        return max(
            stops,
            key=lambda it: (-it.loss, lead_of(self._accounts, it.victim.claim, taker)),
            default=None,
        )


def _wants_of(takers: Sequence[Claim]) -> Iterator[tuple[Claim, bool]]:
    """Yields each job once for each worker that it lacks, with whether that one is urgent."""
    wants = [(it, min(it.urgent, it.waiting), it.lacking) for it in takers]
    wants.sort(key=lambda each: each[0].key)
    for claim, urgent, _ in wants:
        yield from [(claim, True)] * urgent
    for claim, urgent, lacking in wants:
        yield from [(claim, False)] * (lacking - urgent)
