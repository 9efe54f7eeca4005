"""Stand-ins for builds, whose replays end as they are told to."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.pairs import PairedReplays
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt, Tally
from winnow.trace.violation import Violation, Witness

CRASH = Violation("crash", (Witness("status 1", "KeyError", "replica 0 exited"),))


@dataclass(frozen=True)
class FakeBuild:
    rate: float = 0.0
    starts: bool = True
    starved_share: float = 0.0
    crashes: bool = False
    sends_what_is_awaited: bool = True

    def attempt(self, chance: random.Random) -> Attempt:
        if not self.starts:
            return Attempt("inconclusive", "", reason="it did not start", has_run=False)
        tally = Tally(matched=1) if self.sends_what_is_awaited else Tally(given_up=1)
        if chance.random() < self.rate:
            return Attempt("reproduced", "", tally=tally)
        if chance.random() < self.starved_share:
            return Attempt("inconclusive", "", reason="it was starved", tally=tally)
        return Attempt("missed", "", violation=CRASH if self.crashes else None, tally=tally)


RECORDED = Violation("loop", (Witness("loop", "switch 1", "A frame goes round."),))


def checked(
    pairs: Sequence[tuple[FakeBuild, FakeBuild]],
    chance: random.Random,
    assurance: Assurance = Assurance(),  # noqa: B008 (frozen)
) -> FixReport:
    """An old and a new build for each trace of a bug."""
    names = ("minimal trace", "original")
    builds = {PairedReplays(name, RECORDED): pair for name, pair in zip(names, pairs, strict=False)}
    check = BugCheck(builds, assurance)
    while wanted := check.wanted():
        for trial, is_old in wanted:
            old, new = builds[trial]
            (trial.old if is_old else trial.new).append((old if is_old else new).attempt(chance))
    return check.report()
