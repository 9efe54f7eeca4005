"""A result file, and the check of its certificate against its logs.

A result is the log of one replay that reproduced. Its attachments add the certificate, and the log
of every attempt in the batch, misses included.
"""

from collections.abc import Mapping

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.minimize.entries import BATCH_SIZE, HITS_TO_CERTIFY, Certificate, NumberedAttempt
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence
from winnow.replay.plan import whole_inputs
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import Cover, encode_trace, parse_cover, parse_trace
from winnow.trace.sameness import same_violation
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation

CERTIFICATE = "certificate"
# Version 0.1 kept a replay's plan under this name, and no later one does.
_PLAN_OF_VERSION_0_1 = "plan"
OLD_RESULT = (
    "it is a result of Winnow 0.1, whose certificates this version cannot check "
    "(it still replays, and `winnow minimize` certifies it anew)"
)


class CertificateError(BadInputError):
    """The file has no certificate, or its logs do not bear it out."""


class Verified(Struct, frozen=True):
    """A result whose logs bear its certificate out."""

    result: Trace
    certificate: Certificate
    logs: dict[int, Trace]  # of the batch, by number


def log_name(number: int) -> str:
    """The attachment that holds this attempt's log."""
    return f"log/{number}"


def build_result(certificate: Certificate, logs: Mapping[int, bytes]) -> bytes:
    """`logs` has the batch's logs by number, and any others of `certificate.logged`."""
    return encode_trace(assemble(certificate, logs).result)


def assemble(certificate: Certificate, logs: Mapping[int, bytes]) -> Verified:
    hits = [each for each in certificate.attempts if each.attempt.outcome == "reproduced"]
    # A replay stops at its violation, which in some may come before the last inputs.
    number = max((each.number for each in hits), key=lambda at: _inputs_in(logs[at], at))
    shown = parse_trace(logs[number], f"the log of attempt {number}")
    attachments = {**shown.attachments, CERTIFICATE: msgpack.encode(certificate)}
    attachments |= {log_name(each.number): logs[each.number] for each in certificate.attempts}
    for each in certificate.replaced:
        if each.number in logs:
            attachments[log_name(each.number)] = logs[each.number]
    passing = [logs[number] for number in certificate.passing if number in logs]
    attachments |= {f"log/passing/{index}": log for index, log in enumerate(passing)}
    return verified(replace(shown, attachments=attachments))


def _inputs_in(log: bytes, number: int) -> int:
    return parse_cover(log, f"the log of attempt {number}").summary.inputs


def is_old_result(attachments: Mapping[str, bytes]) -> bool:
    return CERTIFICATE in attachments and _PLAN_OF_VERSION_0_1 in attachments


def read_certificate(attachments: Mapping[str, bytes]) -> Certificate | None:
    """What a trace claims, unchecked. None if it is not a result, or is an old one."""
    if CERTIFICATE not in attachments or is_old_result(attachments):
        return None
    try:
        return msgpack.decode(attachments[CERTIFICATE], type=Certificate)
    except DecodeError as error:
        raise CertificateError(f"its certificate cannot be read: {error}") from error


def verify(data: bytes) -> Certificate:
    return verify_trace(parse_trace(data))


def verify_trace(result: Trace) -> Certificate:
    return verified(result).certificate


def verified(result: Trace) -> Verified:
    _require(not is_old_result(result.attachments), OLD_RESULT)
    certificate = read_certificate(result.attachments)
    if certificate is None:
        raise CertificateError("it has no certificate (`winnow minimize` makes one)")
    attempts = certificate.attempts
    _require(len(attempts) == BATCH_SIZE, f"its batch has {len(attempts)} attempts, not five")
    logs = [_checked_log(result, certificate, each) for each in attempts]
    run_ids = {log.header.run_id for log in logs} - {certificate.original.run_id}
    _require(len(run_ids) == BATCH_SIZE, "its logs are not of five fresh runs")
    _require(
        certificate.reproduced >= HITS_TO_CERTIFY,
        f"only {certificate.reproduced} of its five replays reproduced the violation",
    )
    own = {
        name: content
        for name, content in result.attachments.items()
        if name != CERTIFICATE and not name.startswith("log/")
    }
    shown = replace(result, attachments=own)
    _require(
        any(
            each.attempt.outcome == "reproduced" and log == shown
            for each, log in zip(attempts, logs, strict=True)
        ),
        "the run that it shows is not one of those that reproduced",
    )
    numbers = (each.number for each in attempts)
    return Verified(result, certificate, dict(zip(numbers, logs, strict=True)))


def audit_log(
    original: Cover,
    subsequence: Subsequence,
    attempt: Attempt,
    data: bytes,
    build: Target | None = None,
) -> None:
    """For one who did not make the log, and has the original trace to hold it against."""
    violation = original.summary.violation
    assert violation is not None
    log = _log_of(data, "its log", subsequence, attempt, violation)
    target = build or original.header.target
    _require(log.header.target == target, "its log is of another controller")
    _require(log.header.run_id != original.header.run_id, "its log is not of a fresh run")
    _audit_diagnosis(attempt, log)


def audit_whole_log(original: bytes, build: Target | None, attempt: Attempt, data: bytes) -> None:
    """The same for a replay of all of a trace, on its own build or another."""
    whole = Subsequence(whole_inputs(parse_trace(original)))
    audit_log(parse_cover(original), whole, attempt, data, build)


def audit_result(original: Cover, certificate: Certificate | None, data: bytes) -> None:
    """`winnow verify` shows that a result agrees with itself. This also ties it to its job."""
    checked = verified(parse_trace(data))
    _require(checked.certificate == certificate, "it holds another certificate")
    claimed, header = checked.certificate.original, original.header
    _require(
        (claimed.run_id, claimed.violation, checked.result.header.target)
        == (header.run_id, original.summary.violation, header.target),
        "it is the result of another trace",
    )
    for each in checked.certificate.attempts:
        _audit_diagnosis(each.attempt, checked.logs[each.number])


def _audit_diagnosis(attempt: Attempt, log: Trace) -> None:
    """By it a result joins a bug, and a failure becomes a duplicate. `winnow verify` leaves it
    alone, since a later version of Winnow may diagnose better."""
    is_borne_out = attempt.diagnosis is None or attempt.diagnosis == diagnose(log)
    _require(is_borne_out, "its log has another diagnosis")


def _checked_log(result: Trace, certificate: Certificate, claim: NumberedAttempt) -> Trace:
    name, attempt = f"the log of attempt {claim.number}", claim.attempt
    data = result.attachments.get(log_name(claim.number))
    if data is None:
        raise CertificateError(f"{name} is missing")
    log = _log_of(data, name, certificate.subsequence, attempt, certificate.original.violation)
    _require(
        (log.header.target, log.header.topology) == (result.header.target, result.header.topology),
        f"{name} is of another controller or topology",
    )
    _require(log.summary.clock == "real", f"{name} did not run in real time")
    _require(log.summary.speed == certificate.original.speed, f"{name} ran at another speed")
    if attempt.outcome == "reproduced":
        _require(attempt.orderings <= certificate.orderings, f"{name} needed more orderings")
    return log


def _log_of(
    data: bytes, name: str, subsequence: Subsequence, attempt: Attempt, recorded: Violation
) -> Trace:
    """Parses it, and requires that it shows this attempt of this subsequence."""
    try:
        log = parse_trace(data)
        logged = msgpack.decode(log.attachments[ATTEMPT], type=Attempt)
    except (BadInputError, DecodeError, KeyError) as error:
        raise CertificateError(f"{name} is not a replay's log: {error}") from error
    _require(
        logged == attempt
        and (log.header.run_id, log.summary.skipped_s) == (attempt.run_id, attempt.skipped_s),
        f"{name} tells of another run or outcome than the certificate does",
    )
    _require(set(subsequence.seeds or ()) <= set(log.header.seeds), f"{name} had other seeds")
    _require(attempt.outcome != "inconclusive", f"{name} is inconclusive, and does not count")
    applied = {record.number for record in log.records if isinstance(record, Input)}
    _require(
        attempt.subsequence == subsequence.identity() and applied <= set(subsequence.inputs),
        f"{name} is of another subsequence",
    )
    if attempt.outcome == "reproduced":
        seen = log.summary.violation
        _require(
            seen is not None and same_violation(recorded, seen),
            f"{name} does not end in the recorded violation",
        )
    return log


def _require(holds: bool, complaint: str) -> None:
    if not holds:
        raise CertificateError(complaint)
