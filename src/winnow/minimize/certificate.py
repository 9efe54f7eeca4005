"""Builds the file that holds a minimized trace, and checks the proof in it (its certificate).

A result is the log of one replay that reproduced the bug. Its attachments add the certificate, and
the logs of all the five replays that it rests on, misses included.

Teams keep results for years, as regression tests. So the check rests on nothing that a later
version of Winnow may lay out differently, such as the search's own notes on each attempt.
"""

from collections.abc import Mapping
from typing import Any, TypeVar

from msgspec import DecodeError, Raw, Struct, ValidationError, msgpack
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.minimize.entries import BATCH_SIZE, HITS_TO_CERTIFY, Certificate, NumberedAttempt
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence
from winnow.replay.plan import whole_inputs
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import Cover, encode_trace, parse_cover, parse_trace
from winnow.trace.sameness import same_violation
from winnow.trace.scenarios.lines import SETTLE
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation

CERTIFICATE = "certificate"
# Version 0.1 kept a replay's plan under this name, and no later one does.
_PLAN_OF_VERSION_0_1 = "plan"
OLD_RESULT = (
    "it is a result of Winnow 0.1, whose certificates this version cannot check "
    "(it still replays, and `winnow minimize` certifies it anew)"
)


Decoded = TypeVar("Decoded")


class CertificateError(BadInputError):
    """A file has no certificate (the proof that a minimized trace reproduces its bug), or the
    replay logs in the file contradict that certificate.
    """


class Verified(Struct, frozen=True):
    """A minimized trace, with the replay logs that were checked and found to back up its claim to
    reproduce the bug.
    """

    result: Trace
    certificate: Certificate
    logs: dict[int, Trace]  # of the batch, by number


def log_name(number: int) -> str:
    """Returns the name under which a result file stores the log of the replay with this number."""
    return f"log/{number}"


def build_result(certificate: Certificate, logs: Mapping[int, bytes]) -> bytes:
    """Returns the bytes of a result file: a minimized trace, with the proof that it reproduces.

    `logs` has the logs of the replays that `certificate.logged` lists, by their numbers.
    """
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
    """Reads the proof that is attached to a minimized trace, without checking it.

    Returns None if there is none, or if Winnow 0.1 wrote it.
    """
    if CERTIFICATE not in attachments or is_old_result(attachments):
        return None
    try:
        return decode_any_version(attachments[CERTIFICATE], Certificate)
    except (DecodeError, RecursionError) as error:
        raise CertificateError(f"its certificate cannot be read: {error}") from error


def decode_any_version(data: bytes, kind: type[Decoded]) -> Decoded:
    """Decodes a record that any version of Winnow may have written.

    If the record does not fit today's types, it is decoded again without the optional notes on each
    replay (`history` and `diagnosis`), whose layout may differ between versions.
    """

    def without_notes(value: Any) -> Any:
        if isinstance(value, dict):
            kept = value.keys() - {"history", "diagnosis"}
            return {key: without_notes(value[key]) for key in kept}
        return [*map(without_notes, value)] if isinstance(value, list) else value

    try:
        return msgpack.decode(data, type=kind)
    except ValidationError:
        return msgpack.decode(msgpack.encode(without_notes(msgpack.decode(data))), type=kind)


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
    """Checks the log that a worker sent against what that worker claims about its replay.

    The log must show a fresh run of the right controller, with the inputs that were asked for and
    the claimed outcome. Raises CertificateError otherwise.
    """
    violation = original.summary.violation
    assert violation is not None
    log = _log_of(data, "its log", subsequence, attempt, violation)
    target = build or original.header.target
    _require(log.header.target == target, "its log is of another controller")
    _require(log.header.run_id != original.header.run_id, "its log is not of a fresh run")
    _audit_diagnosis(attempt, log)


def audit_whole_log(original: bytes, build: Target | None, attempt: Attempt, data: bytes) -> None:
    """Checks another worker's log of a replay of a whole trace, on its own build or another."""
    whole = Subsequence(whole_inputs(parse_trace(original)))
    audit_log(parse_cover(original), whole, attempt, data, build)


def audit_result(original: Cover, certificate: Certificate | None, data: bytes) -> None:
    """Checks that a result file is sound, and that it answers the job that asked for it.

    `winnow verify` only shows that the file agrees with itself. This also requires that it holds
    the expected certificate, and was minimized from the `original` trace.
    """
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
    """Checks a worker's account of what the controller did wrong, by working it out again from the
    replay's log. That diagnosis decides which bug a result is filed under.
    """
    is_borne_out = attempt.diagnosis is None or attempt.diagnosis == diagnose(log)
    _require(is_borne_out, "its log has another diagnosis")


def _checked_log(result: Trace, certificate: Certificate, claim: NumberedAttempt) -> Trace:
    name, attempt = f"the log of attempt {claim.number}", claim.attempt
    data = result.attachments.get(log_name(claim.number))
    if data is None:
        raise CertificateError(f"{name} is missing")
    stored = _as_stored(certificate.subsequence, result.attachments[CERTIFICATE])
    violation = certificate.original.violation
    log = _log_of(data, name, certificate.subsequence, attempt, violation, stored)
    _require(
        (log.header.target, log.header.topology) == (result.header.target, result.header.topology),
        f"{name} is of another controller or topology",
    )
    _require(log.summary.clock == "real", f"{name} did not run in real time")
    _require(log.summary.speed == certificate.original.speed, f"{name} ran at another speed")
    if attempt.outcome == "reproduced":
        _require(attempt.orderings <= certificate.orderings, f"{name} needed more orderings")
    return log


def _as_stored(subsequence: Subsequence, certificate: bytes) -> dict[str, object]:
    """Returns the fields of a shortened trace, in the encoding that was hashed when it was
    certified.

    An older version of Winnow may have encoded them differently, so the bytes are taken from the
    stored certificate. Only the waits of rewritten inputs are reset, since the hash ignores them.
    """
    encoded = msgpack.decode(certificate, type=dict[str, Raw])["subsequence"]
    fields = msgpack.decode(encoded, type=dict[str, Raw])
    encoded = fields.get("rewrites", Raw(msgpack.encode([])))
    lines = msgpack.decode(encoded, type=list[tuple[int, dict[str, Raw]]])
    rewrites = []
    for (at, line), (_, stored) in zip(subsequence.rewrites, lines, strict=True):
        selectors = {key: stored[key] for key in stored.keys() & {"selector", "after", "orderings"}}
        rewrites.append((at, replace(line, wait_s=SETTLE.wait_s, **selectors)))
    return {**fields, "rewrites": rewrites}


def _log_of(
    data: bytes,
    name: str,
    subsequence: Subsequence,
    attempt: Attempt,
    recorded: Violation,
    stored: Mapping[str, object] | None = None,
) -> Trace:
    """Parses a replay's log, and checks that it shows the claimed outcome for the claimed inputs.

    Raises CertificateError if it does not.
    """
    try:
        log = parse_trace(data)
        logged = decode_any_version(log.attachments[ATTEMPT], Attempt)
    except (BadInputError, DecodeError, KeyError, RecursionError) as error:
        raise CertificateError(f"{name} is not a replay's log: {error}") from error
    _require(
        attempt in (logged, replace(logged, history=None, diagnosis=None))
        and (log.header.run_id, log.summary.skipped_s) == (attempt.run_id, attempt.skipped_s),
        f"{name} tells of another run or outcome than the certificate does",
    )
    _require(set(subsequence.seeds or ()) <= set(log.header.seeds), f"{name} had other seeds")
    _require(attempt.outcome != "inconclusive", f"{name} is inconclusive, and does not count")
    applied = {record.number for record in log.records if isinstance(record, Input)}
    _require(
        attempt.subsequence in (subsequence.identity(), subsequence.identity(stored))
        and applied <= set(subsequence.inputs),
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
