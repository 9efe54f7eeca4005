"""The table that turns the outcomes of runs into verdicts."""

import msgspec
import pytest

from winnow.trace.outcome import (
    CLEAN,
    FAILED,
    PASSED,
    UNJUDGED,
    OutcomeTally,
    Reason,
    RunOutcome,
    verdict_of,
)


def among_clean_runs(reason: Reason, times: int = 1, clean: int = 990) -> OutcomeTally:
    return OutcomeTally.of([CLEAN] * clean + [RunOutcome(reason)] * times)


@pytest.mark.parametrize("reason", Reason)
def test_one_run_has_the_same_verdict_alone_and_in_a_tally(reason: Reason) -> None:
    assert among_clean_runs(reason, clean=0).verdict() == verdict_of(reason)
    assert (verdict_of(reason).exit_status == 0) == (reason is Reason.INVARIANTS_HELD)


def test_one_violation_fails_whatever_became_of_the_other_runs() -> None:
    assert OutcomeTally.of(map(RunOutcome, Reason)).verdict(allowed_lost_share=1) == FAILED


def test_no_allowance_for_lost_runs_passes_an_unknown_one() -> None:
    unknown = [reason for reason in Reason if reason.ending == "unknown"]
    assert {among_clean_runs(each).verdict(allowed_lost_share=1) for each in unknown} == {UNJUDGED}


def test_lost_runs_pass_only_up_to_the_allowed_share() -> None:
    assert among_clean_runs(Reason.WORKER_LOST, 10).verdict(0.01) == PASSED
    assert among_clean_runs(Reason.WORKER_LOST, 11).verdict(0.01) == UNJUDGED
    assert among_clean_runs(Reason.WORKER_LOST).verdict() == UNJUDGED


def test_nothing_passes_without_a_judged_run() -> None:
    assert OutcomeTally().verdict() == UNJUDGED
    assert among_clean_runs(Reason.FROZEN, clean=0).verdict(allowed_lost_share=1) == UNJUDGED


def test_tallies_add_up_after_they_have_been_sent() -> None:
    tally = OutcomeTally.of(
        [CLEAN, RunOutcome(Reason.FAILED_START, "log\n" * 1000 + "no such key")]
    )
    tally.absorb(msgspec.json.decode(msgspec.json.encode(tally), type=OutcomeTally))
    assert (tally.total, tally.judged, tally.count("unknown")) == (4, 2, 2)
    assert tally.examples[Reason.FAILED_START].endswith("no such key")
