"""Says whether a replay has brought the recorded bug back, from its facts alone. No I/O.

The first of these that applies decides:

1. It is *inconclusive* if it never ran the build in question.
2. It is *inconclusive* if Winnow or the machine may have caused what it saw, or if the recorded
   violation stayed away and something may have hidden it.
3. It has *missed* if it saw no violation or another, or if a search's own cuts made the violation
   one that no controller could avoid, or one of another bug.
4. Otherwise it has *reproduced* the bug.

Say that a search's replay saw the recorded black hole while Winnow was frozen for a second. Rule 2
makes it inconclusive, and keeps the violation as a doubted one.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from winnow.replay.attempt import ANOTHER_BUG, ON_THE_WAY, UNFAIR_EARLIER, Attempt
from winnow.testbed.judgement import Facts, Judgement, judge
from winnow.trace.outcome import Reason, RunOutcome, Trouble
from winnow.trace.sameness import same_violation
from winnow.trace.targets.target import AT_ONCE
from winnow.trace.violation import Violation
from winnow.trace.words import describe_violation

# A correct build may break an invariant too if an input comes before it is ready, or misses it.
_UNFIT_JUDGE = RunOutcome(
    Reason.UNFIT_JUDGE,
    "the bug shows only with the recorded commands of its inputs, `ready`, `needs` or patterns, so "
    "the new target file may be what hides it",
)
_UNPROVOKED = RunOutcome(Reason.UNPROVOKED, "an invariant was violated before any input")
_WITHOUT_THE_NEW_BUILD = "it ended before any replica was upgraded to this build"
_WAS_STOPPED = "it was stopped on the way, which may have changed its timing"


@dataclass(frozen=True)
class ReplayFacts:
    """What is known of a replay that has ended. An empty text says that there is no such fact."""

    run: Facts
    sought: Violation | None
    has_inputs: bool = True  # its plan has some
    rounds: int = 1
    drift: str = ""  # when the master changed with no input's help
    departure: str = ""  # where it left the recording
    passed: Violation | None = None  # the first other violation, past which it carried on
    is_played_out: bool = False  # it met another violation, and yet went on to its end
    # It failed while a round was undone, or among overlapped bursts, so after inputs that the
    # recording may not have in that order. Those may set off another bug, which a search must not
    # follow. The check of a build counts it.
    is_astray: bool = False
    was_stopped: bool = False  # for a developer to look around
    must_upgrade: bool = False  # it begins as an old build, and is to judge the new one
    judge_may_not_fit: bool = False  # the recorded judge is used on a build with another
    # What it asks of the controller beyond both its target and the recording (demands.py). That is
    # given only for a search's replay, and for a variation that checks a fix.
    excess: str = ""
    is_excess_past: bool = False  # the controller has passed a settle since then
    # The rest are given only for a search's replay of a shortened trace.
    needs_every_round: bool = True  # as a certificate and the check of a build do
    is_long: bool = False  # too long to become a result
    other_bug: str = ""  # how the cause of its violation differs from the recorded one's

    @property
    def shows_the_sought(self) -> bool:
        seen = self.run.violation
        if not (self.sought and seen) or self.is_astray:
            return False
        # What fails before the first of its inputs says nothing of them, however alike it looks.
        is_too_soon = seen.after_input is None and self.has_inputs
        return not is_too_soon and same_violation(self.sought, seen)


def judge_replay(attempt: Attempt, facts: ReplayFacts) -> Attempt:
    """Fills in the outcome of `attempt`, which is inconclusive so far, with its reason."""
    judgement, seen = judge(facts.run), facts.run.violation
    why = judgement.doubt or _obstacle(facts, judgement)
    attempt = replace(
        attempt,
        rounds=facts.rounds,
        idle_invariants=_idle_invariants(facts),
        was_starved=_was_starved(facts),
    )
    if facts.must_upgrade and facts.run.coverage.ran_only_old_build:
        return replace(attempt, reason=_WITHOUT_THE_NEW_BUILD, cause=why.reason if why else None)
    if why and facts.rounds > 1 and not (facts.needs_every_round or facts.run.strain.trouble):
        reason = f"round {facts.rounds} could not be judged: {why.detail}"
        return replace(attempt, outcome="missed", reason=reason, rounds=facts.rounds - 1)
    if why:
        attempt = replace(attempt, reason=why.detail, cause=why.reason)
        if judgement.doubt:
            return replace(attempt, doubted_violation=seen)
        return replace(attempt, violation=seen)
    return _hit_or_miss(attempt, facts)


def _obstacle(facts: ReplayFacts, judgement: Judgement) -> RunOutcome | Trouble | None:
    seen, strain = facts.run.violation, facts.run.strain
    if seen and facts.shows_the_sought:
        return _UNFIT_JUDGE if facts.judge_may_not_fit and seen.invariant not in AT_ONCE else None
    unprovoked = _UNPROVOKED if seen and seen.after_input is None else None
    # A load that is too mild to count as trouble can still cause an election.
    cause = Reason.OVERLOADED if strain.usage.is_crowded else Reason.UNPROVOKED
    drift = RunOutcome(cause, facts.drift) if facts.drift else None
    return strain.trouble or unprovoked or judgement.obstacle or drift


def _hit_or_miss(attempt: Attempt, facts: ReplayFacts) -> Attempt:
    seen = facts.run.violation
    miss = replace(attempt, outcome="missed", is_played_out=facts.is_played_out)
    # A long trace may still guide the cuts, if its excess has done no harm.
    is_harmless = facts.is_long and facts.is_excess_past and facts.shows_the_sought
    if seen and facts.excess and not is_harmless:
        return replace(miss, reason=f"the target does not claim to survive {facts.excess}")
    if not facts.shows_the_sought:
        if facts.was_stopped:
            return replace(attempt, violation=seen, reason=f"{_WAS_STOPPED}; {facts.departure}")
        return replace(miss, violation=seen, reason=facts.departure)
    if facts.other_bug:  # it keeps its violation, as a finding
        return replace(miss, violation=seen, reason=f"{ANOTHER_BUG}: {facts.other_bug}")
    taint = facts.excess and f"{UNFAIR_EARLIER}: {facts.excess}"
    if facts.passed:
        taint = f"{ON_THE_WAY}: {describe_violation(facts.passed)}"
    return replace(attempt, outcome="reproduced", violation=seen, reason=taint)


def _idle_invariants(facts: ReplayFacts) -> tuple[str, ...]:
    coverage, sought = facts.run.coverage, facts.sought
    idle = coverage.without_work
    if not sought or facts.run.violation or sought.invariant in idle:
        return idle
    was_checked = coverage.was_checked_after(sought.invariant, sought.after_input)
    return idle if was_checked else (*idle, sought.invariant)


def _was_starved(facts: ReplayFacts) -> bool:
    """An election that other programs may have caused voids a miss, and so a hit too."""
    strain = facts.run.strain
    return strain.is_by_others or (bool(facts.drift) and strain.usage.is_crowded)
