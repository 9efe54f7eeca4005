"""The verdict on a run and on a replay follows from its facts alone."""

from dataclasses import replace
from typing import Any

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from tests.testbed.faults.routers import router
from winnow.replay.attempt import Attempt
from winnow.replay.judgement import ReplayFacts, judge_replay
from winnow.testbed.judgement import Facts, judge
from winnow.testbed.settling.strain import Strain, Usage
from winnow.testbed.system.poller import Stalls
from winnow.testbed.verdict.coverage import NO_INVARIANT, RunCoverage
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.scenarios.lines import Line
from winnow.trace.violation import Violation, Witness

SOUGHT = Violation("blackhole", (Witness("no-entry", "switch 2", ""),), 0, 0)
ANOTHER = Violation("loop", (Witness("loop", "switch 3", ""),), 0, 0)
CALM = Strain(Usage(1.0, 1.0, 0.0), Stalls(), is_controller_starved=False)
FROZEN = replace(CALM, stalls=Stalls(frozen_s=2.0))
CROWDED = replace(CALM, usage=Usage(1.0, 1.0, 9.0))
HUNG = RunOutcome(Reason.HANG, "it reads nothing")

PAST_RACE = {"excess": "a race", "is_excess_past": True}


def facts_of(violation: Violation | None = None, strain: Strain = CALM, **more: Any) -> Facts:
    coverage = RunCoverage(router(), is_fuzzing=False)
    coverage.note_input(0, Line("link-down", a=1, b=2))
    coverage.note_checked(router().check.names)
    return Facts(violation, strain, coverage, **more)


def judged(run: Facts, **more: Any) -> Attempt:
    return judge_replay(Attempt("inconclusive", ""), ReplayFacts(run, SOUGHT, **more))


def test_a_run_that_stands_alone_passes_only_if_its_last_change_was_judged() -> None:
    facts = facts_of(stands_alone=True)
    assert judge(facts) == (None, None)
    facts.coverage.note_input(1, Line("link-up", a=1, b=2))
    obstacle = judge(facts).obstacle
    assert obstacle and obstacle.reason is Reason.NOTHING_JUDGED


def test_a_target_with_no_invariant_does_not_pass() -> None:
    facts = facts_of(stands_alone=True)
    check = structs.replace(router().check, invariants=(), never=(), declared=())
    facts.coverage.target = structs.replace(router(), check=check)
    assert judge(facts).obstacle == RunOutcome(Reason.NOTHING_JUDGED, NO_INVARIANT)


@pytest.mark.parametrize(
    ("more", "reason"),
    [
        ({"strain": CROWDED}, Reason.OVERLOADED),
        ({"strain": CROWDED, "may_have_looped": True}, Reason.BUSY_SPELL),
        ({"strain": CROWDED, "hang": "it read nothing"}, Reason.HANG),
        ({"may_have_looped": True}, Reason.HANG),
    ],
)
def test_other_programs_excuse_a_busy_controller_but_no_endless_loop(
    more: dict[str, Any], reason: Reason
) -> None:
    obstacle = judge(facts_of(obstacle=RunOutcome(Reason.BUSY_SPELL, "busy"), **more)).obstacle
    assert obstacle and obstacle.reason is reason


@pytest.mark.parametrize(
    ("run", "more", "outcome", "kept"),
    [
        (facts_of(SOUGHT), {}, "reproduced", SOUGHT),
        (facts_of(SOUGHT, obstacle=HUNG), {}, "reproduced", SOUGHT),
        (facts_of(), {}, "missed", None),
        (facts_of(ANOTHER), {}, "missed", ANOTHER),
        (facts_of(obstacle=HUNG), {}, "inconclusive", None),
        (facts_of(obstacle=HUNG), {"rounds": 3, "needs_every_round": False}, "missed", None),
        (facts_of(SOUGHT), {"excess": "two crashes"}, "missed", None),
        (facts_of(SOUGHT), PAST_RACE, "missed", None),
        (facts_of(SOUGHT), {"excess": "a race", "is_long": True}, "missed", None),
        (facts_of(SOUGHT), PAST_RACE | {"is_long": True}, "reproduced", SOUGHT),
        (facts_of(SOUGHT), {"other_bug": "another cause"}, "missed", SOUGHT),
        (facts_of(SOUGHT), {"judge_may_not_fit": True}, "inconclusive", SOUGHT),
        (facts_of(), {"was_stopped": True}, "inconclusive", None),
    ],
)
def test_the_first_rule_that_applies_decides_a_replay(
    run: Facts, more: dict[str, Any], outcome: str, kept: Violation | None
) -> None:
    attempt = judged(run, **more)
    assert (attempt.outcome, attempt.violation) == (outcome, kept)


_FLAGS = "is_astray", "was_stopped", "judge_may_not_fit", "needs_every_round", "is_excess_past"


@given(
    st.sampled_from([None, SOUGHT, ANOTHER]),
    st.fixed_dictionaries({"rounds": st.integers(1, 3)} | dict.fromkeys(_FLAGS, st.booleans())),
)
def test_no_other_fact_gives_a_verdict_to_a_replay_during_which_winnow_froze(
    seen: Violation | None, more: dict[str, Any]
) -> None:
    attempt = judged(facts_of(seen, FROZEN), **more)
    assert (attempt.outcome, attempt.cause) == ("inconclusive", Reason.FROZEN)
    assert (attempt.violation, attempt.doubted_violation) == (None, seen)
