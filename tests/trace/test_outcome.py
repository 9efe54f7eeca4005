"""The table that turns the outcomes of runs into verdicts."""

import io
from pathlib import Path

import msgspec
import pytest

from winnow.trace.blocks import Kind
from winnow.trace.events import Header, Summary
from winnow.trace.file import TraceWriter, encode_trace, parse_trace
from winnow.trace.outcome import (
    CLEAN,
    FAILED,
    PASSED,
    UNJUDGED,
    OutcomeTally,
    Reason,
    RunOutcome,
    Trouble,
    verdict_of,
)
from winnow.trace.targets.target import Target
from winnow.trace.topologies.generators import generate
from winnow.trace.violation import Violation, Witness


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


@pytest.mark.parametrize(
    ("flags", "reason", "is_at_start"),
    [
        ({}, Reason.INVARIANTS_HELD, False),
        ({"unjudged": "at the start, no switch was taken on"}, Reason.UNEXPLAINED, True),
        ({"unjudged": "after input 2, it starved", "was_held_up": True}, Reason.OVERLOADED, False),
    ],
)
def test_an_earlier_releases_summary_gets_its_outcome_when_it_is_read(
    flags: dict[str, object], reason: Reason, is_at_start: bool
) -> None:
    summary = read_with(flags)
    assert summary.outcome == RunOutcome(reason, str(flags.get("unjudged", "")), is_at_start)


def test_an_earlier_releases_violation_keeps_its_doubt() -> None:
    violation = Violation("loop", (Witness("loop", "switch 1", "a frame loops"),), 0)
    summary = read_with({"violation": violation, "doubt": "Winnow was frozen for 2.0 s"})
    frozen = Trouble(Reason.FROZEN, "Winnow was frozen for 2.0 s")
    assert (summary.outcome.reason, summary.outcome.trouble) == (Reason.UNCONFIRMED, frozen)


def read_with(flags: dict[str, object]) -> Summary:
    """Reads a trace whose summary has these keys, and checks that it can be written again."""
    stream = io.BytesIO()
    writer = TraceWriter(
        stream, Header("id", "fuzz", 0, Target("toy", ("true",)), generate("ring:4"))
    )
    numbers = dict.fromkeys(("events", "inputs", "seconds", "startup_s", "quiet_s"), 1)
    writer._blocks.write(Kind.ATTACHMENTS, msgspec.msgpack.encode({}))
    writer._blocks.write(Kind.SUMMARY, msgspec.msgpack.encode({**numbers, **flags}))
    trace = parse_trace(stream.getvalue())
    assert parse_trace(encode_trace(trace)).summary == trace.summary
    return trace.summary


def test_the_reference_lists_every_reason_under_its_ending() -> None:
    reference = (Path(__file__).parents[2] / "docs" / "reference.md").read_text()
    rows = {line.split()[1]: line for line in reference.splitlines() if line.startswith("| ")}
    assert [reason for reason in Reason if f"`{reason}`" not in rows[reason.ending]] == []
