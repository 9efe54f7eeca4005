from collections.abc import Callable

import pytest
from msgspec import json, msgpack
from msgspec.structs import replace

from tests.minimize.logs import log_of
from tests.minimize.planted import ANOTHER, RECORDED, Bug
from winnow.cli.local.minimize import _fields_of
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.certificate import (
    CERTIFICATE,
    CertificateError,
    audit_log,
    audit_result,
    build_result,
    log_name,
    verify,
)
from winnow.minimize.entries import Certificate, NumberedAttempt
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence, for_a_batch
from winnow.trace.events import Trace
from winnow.trace.file import Cover, encode_trace, parse_trace
from winnow.trace.outcome import Reason

BUG = Bug(10, (frozenset([2, 5]),))
KEPT = Subsequence((2, 5), orderings=())


def batch(
    outcomes: str, diagnosis: Diagnosis | None = None
) -> tuple[Certificate, dict[int, bytes]]:
    hit = Attempt("reproduced", KEPT.identity(), violation=RECORDED, diagnosis=diagnosis)
    miss = Attempt("missed", KEPT.identity())
    attempts = tuple(
        NumberedAttempt(number, replace(hit if outcome == "h" else miss, run_id=f"run-{number}"))
        for number, outcome in enumerate(outcomes)
    )
    logs = {each.number: encode_trace(log_of(BUG, KEPT, each.attempt)) for each in attempts}
    return Certificate(KEPT, 0, attempts, (), BUG.outline().original), logs


CLAIM, LOGS = batch("mhhmh")


def test_a_result_shows_a_hit_and_holds_all_five_logs() -> None:
    data = build_result(CLAIM, LOGS)
    result = parse_trace(data)
    assert verify(data) == CLAIM
    assert result.summary.violation == RECORDED
    assert [result.attachments[log_name(number)] for number in LOGS] == list(LOGS.values())


def test_an_audit_ties_a_log_and_a_result_to_the_trace_that_was_submitted() -> None:
    hit, result = CLAIM.attempts[1], build_result(CLAIM, LOGS)
    log = parse_trace(LOGS[hit.number])
    original = Cover(replace(log.header, run_id=CLAIM.original.run_id), log.summary, {})
    audit_log(original, KEPT, hit.attempt, LOGS[hit.number])
    audit_result(original, CLAIM, result)

    other_build = replace(original.header.target, command=("other",))
    for other in (
        replace(original, header=replace(original.header, target=other_build)),
        replace(original, summary=replace(original.summary, violation=ANOTHER)),
    ):
        with pytest.raises(CertificateError):
            audit_log(other, KEPT, hit.attempt, LOGS[hit.number])
        with pytest.raises(CertificateError, match="another trace"):
            audit_result(other, CLAIM, result)
    with pytest.raises(CertificateError, match="another run"):
        audit_log(original, KEPT, hit.attempt, LOGS[0])
    with pytest.raises(CertificateError, match="another certificate"):
        audit_result(original, CLAIM, build_result(*batch("hhhhh")))


def test_an_audit_makes_the_diagnosis_again() -> None:
    honest = CLAIM.attempts[1]
    forged = replace(honest.attempt, diagnosis=Diagnosis("loop", "loop", course="undone"))
    log = parse_trace(LOGS[honest.number])
    original = Cover(replace(log.header, run_id=CLAIM.original.run_id), log.summary, {})
    data = encode_trace(replace(log, attachments={ATTEMPT: msgpack.encode(forged)}))
    with pytest.raises(CertificateError, match="another diagnosis"):
        audit_log(original, KEPT, forged, data)


def test_no_result_is_built_from_two_hits() -> None:
    with pytest.raises(CertificateError, match="only 2 of its five"):
        build_result(*batch("mhhmm"))


def attached(name: str, content: bytes | None) -> Callable[[Trace], Trace]:
    def forge(result: Trace) -> Trace:
        others = {key: value for key, value in result.attachments.items() if key != name}
        return replace(result, attachments=others if content is None else others | {name: content})

    return forge


def claiming(**changes: object) -> Callable[[Trace], Trace]:
    return attached(CERTIFICATE, msgpack.encode(replace(CLAIM, **changes)))


def with_last_log(forge: Callable[[Trace], Trace]) -> Callable[[Trace], Trace]:
    return attached(log_name(4), encode_trace(forge(parse_trace(LOGS[4]))))


def ending_otherwise(log: Trace) -> Trace:
    return replace(log, summary=replace(log.summary, violation=ANOTHER))


def of_another_build(log: Trace) -> Trace:
    target = replace(log.header.target, env={"BUILD": "other"})
    return replace(log, header=replace(log.header, target=target))


def with_more_inputs(_: Trace) -> Trace:
    return log_of(BUG, Subsequence((2, 5, 7)), CLAIM.attempts[4].attempt)


@pytest.mark.parametrize(
    ("forge", "complaint"),
    [
        (attached(CERTIFICATE, None), "no certificate"),
        (attached(CERTIFICATE, b"nonsense"), "cannot be read"),
        (attached(log_name(0), None), "attempt 0 is missing"),
        (attached(log_name(3), LOGS[3][:-9]), "not a replay's log"),
        (attached(log_name(0), LOGS[1]), "another run or outcome"),
        (claiming(attempts=batch("hhhhh")[0].attempts), "another run or outcome"),
        (claiming(attempts=CLAIM.attempts[1:]), "4 attempts"),
        (claiming(attempts=CLAIM.attempts[1:2] * 5), "five fresh runs"),
        (claiming(subsequence=Subsequence((2,), orderings=())), "another subsequence"),
        (with_last_log(with_more_inputs), "another subsequence"),
        (with_last_log(ending_otherwise), "recorded violation"),
        (with_last_log(of_another_build), "another controller"),
        (lambda result: replace(result, records=result.records[::-1]), "run that it shows"),
    ],
)
def test_a_forged_result_is_found_out(forge: Callable[[Trace], Trace], complaint: str) -> None:
    forged = encode_trace(forge(parse_trace(build_result(CLAIM, LOGS))))
    with pytest.raises(CertificateError, match=complaint):
        verify(forged)


def test_a_replay_that_skipped_time_has_no_place_in_a_certificate() -> None:
    honest = replace(CLAIM.attempts[4].attempt, skipped_s=1.5)
    assert for_a_batch(honest).outcome == "inconclusive"
    for attempt, complaint in ((honest, "real time"), (CLAIM.attempts[4].attempt, "another run")):
        log = log_of(BUG, KEPT, attempt)
        log = replace(log, summary=replace(log.summary, skipped_s=1.5))
        claim = replace(CLAIM, attempts=(*CLAIM.attempts[:4], NumberedAttempt(4, attempt)))
        with pytest.raises(CertificateError, match=complaint):
            build_result(claim, LOGS | {4: encode_trace(log)})


def test_an_old_certificate_that_was_earned_on_a_faster_clock_does_not_claim_real_time() -> None:
    old = replace(CLAIM, original=replace(CLAIM.original, speed=10))
    told = (json.decode(json.encode(_fields_of(each))) for each in (CLAIM, old))
    assert [each["certificate"]["clock"] for each in told] == ["real", "faster"]


def test_a_replay_that_the_controller_kept_from_a_verdict_is_a_miss_that_passes_its_audit() -> None:
    """A farm checks the log of each of the five, and that log still says "inconclusive"."""
    spun = replace(CLAIM.attempts[0].attempt, outcome="inconclusive", cause=Reason.HANG)
    log = log_of(BUG, KEPT, spun)
    original = Cover(log.header, replace(log.summary, violation=RECORDED), {})
    original = replace(original, header=replace(log.header, run_id=CLAIM.original.run_id))
    counted = for_a_batch(spun)
    assert counted.outcome == "missed"
    audit_log(original, KEPT, counted, encode_trace(log))
    claim = replace(CLAIM, attempts=(NumberedAttempt(0, counted), *CLAIM.attempts[1:]))
    assert verify(build_result(claim, LOGS | {0: encode_trace(log)})).reproduced == 3
    assert for_a_batch(replace(spun, cause=Reason.FROZEN)).outcome == "inconclusive"
