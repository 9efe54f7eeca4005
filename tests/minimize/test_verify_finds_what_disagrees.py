"""`winnow verify` refuses a result that does not agree with itself, though its logs are real."""

import json
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.minimize.toy import make_target, winnow
from winnow.minimize.certificate import CERTIFICATE, attached_log, log_name, verify_trace
from winnow.minimize.entries import NumberedAttempt, Rate
from winnow.replay.attempt import ATTEMPT
from winnow.replay.plan import PLAN, ReplayPlan, stored_plan
from winnow.testbed.gate.player import Cue
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, read_trace
from winnow.trace.scenarios.lines import Line


@pytest.fixture(scope="module")
def results(tmp_path_factory: pytest.TempPathFactory) -> list[Trace]:
    """Two true results that only their logs tell apart. A search may end in either style."""
    pairs = (two_results(tmp_path_factory.mktemp("results")) for _ in range(10))
    return next(it for it in pairs if len({verify_trace(each).subsequence for each in it}) == 1)


def two_results(folder: Path) -> list[Trace]:
    """They are of one controller, with one input each: link 1-2 fails, or link 1-4."""
    target, made = make_target(folder / "toy", "def react(switch):\n    assert switch != 1"), []
    for end in (2, 4):
        scenario, trace, out = (folder / f"{end}.{kind}" for kind in ("jsonl", "trace", "result"))
        scenario.write_text(json.dumps({"do": "link-down", "a": 1, "b": end}))
        assert winnow("record", target, "-t", "ring:4", "-s", scenario, "-o", trace)[0] == 1
        status, _, errors = winnow("minimize", trace, "-o", out, "--no-topology")
        assert status == 0, errors
        made.append(read_trace(out))
    return made


def assert_refused(result: Trace, attachments: dict[str, bytes], folder: Path, why: str) -> None:
    path = folder / "doctored.trace"
    path.write_bytes(encode_trace(replace(result, attachments=result.attachments | attachments)))
    status, _, errors = winnow("verify", path)
    assert status == 2
    assert why in errors


def shown_in(result: Trace) -> NumberedAttempt:
    attempts = verify_trace(result).attempts
    return next(each for each in attempts if each.attempt.run_id == result.header.run_id)


def with_plan(result: Trace, plan: ReplayPlan | None, numbers: list[int]) -> dict[str, bytes]:
    """The attachments that give the result, and the logs of these attempts, another plan."""
    changed = {PLAN: msgpack.encode(plan)}
    logs = {name: attached_log(result, name) for name in map(log_name, numbers)}
    return changed | {
        name: encode_trace(replace(log, attachments=log.attachments | changed))
        for name, log in logs.items()
    }


def test_untouched_logs_of_another_input_do_not_count_among_the_five(
    results: list[Trace], tmp_path: Path
) -> None:
    result, other = results
    theirs = verify_trace(other).attempts[:4]
    logs = {log_name(100 + it.number): other.attachments[log_name(it.number)] for it in theirs}
    attempts = (shown_in(result), *(replace(it, number=100 + it.number) for it in theirs))
    claim = msgpack.encode(replace(verify_trace(result), attempts=attempts))
    assert_refused(result, logs | {CERTIFICATE: claim}, tmp_path, "not all of the same inputs")


def test_a_plan_of_other_inputs_than_the_story_tells_is_refused(
    results: list[Trace], tmp_path: Path
) -> None:
    """`show` would tell of link 1-2, while `replay`, `export` and `fixed` fail link 1-4."""
    result, other = results
    doctored = with_plan(result, stored_plan(other), [shown_in(result).number])
    assert_refused(result, doctored, tmp_path, "than its plan")


@pytest.mark.parametrize("number", [None, 0, 1])
def test_a_command_that_only_the_plans_have_is_refused(
    number: int | None, results: list[Trace], tmp_path: Path
) -> None:
    result, plan = results[0], stored_plan(results[0])
    assert plan is not None
    plan = replace(plan, cues=(*plan.cues, Cue(Line("run", command=("true",)), number)))
    numbers = [each.number for each in verify_trace(result).attempts]
    assert_refused(result, with_plan(result, plan, numbers), tmp_path, "plan")


def test_a_miss_that_was_replaced_is_refused(results: list[Trace], tmp_path: Path) -> None:
    result, hit = results[0], shown_in(results[0])
    miss = replace(hit.attempt, outcome="missed")
    log = encode_trace(replace(result, attachments={ATTEMPT: msgpack.encode(miss)}))
    for listed in (miss, replace(miss, outcome="inconclusive")):
        claim = replace(verify_trace(result), replaced=(NumberedAttempt(100, listed),))
        doctored = {CERTIFICATE: msgpack.encode(claim), log_name(100): log}
        assert_refused(result, doctored, tmp_path, "replaced")


def test_an_impossible_rate_is_refused(results: list[Trace], tmp_path: Path) -> None:
    claim = msgpack.encode(replace(verify_trace(results[0]), rate=Rate(2000, 1000)))
    assert_refused(results[0], {CERTIFICATE: claim}, tmp_path, "2000 of 1000")
