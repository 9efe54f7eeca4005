"""Builds the file that holds a minimized trace, and checks the proof in it (its certificate).

A result is the log of one replay that reproduced the bug. Its attachments add the certificate, and
the logs of all the five replays that it rests on, misses included. Every log has a copy of the
controller's files. If those are large, the attached logs go without, and `attached_log` puts the
result's own copy back.

Teams keep results for years, as regression tests. So the check rests on nothing that a later
version of Winnow may lay out differently, such as the search's own notes on each attempt.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from msgspec import DecodeError, Raw, Struct, ValidationError, msgpack
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import first_guess_in
from winnow.minimize.entries import BATCH_SIZE, HITS_TO_CERTIFY, Certificate, NumberedAttempt
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence, for_a_batch
from winnow.replay.elsewhere import Diagnosing, ends_as_recorded
from winnow.replay.plan import PLAN, ReplayPlan, stored_plan
from winnow.trace.abridging import ABRIDGED, KEPT_BYTES, abridged
from winnow.trace.blocks import MAX_FILE_BYTES, TraceTooLargeError
from winnow.trace.crash_names import with_remarks
from winnow.trace.crashes import possible_remarks, without_last_words
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import Cover, encode_trace, parse_cover, parse_trace
from winnow.trace.sameness import same_violation
from winnow.trace.scenarios.fairness import Faults
from winnow.trace.scenarios.kinds import undo_of
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.rounds import rounds_in, undoing_of
from winnow.trace.scenarios.selecting import renamed_line
from winnow.trace.seeds import STEERING, Seed, steering_seed_in
from winnow.trace.targets.target import Target, TargetFile
from winnow.trace.violation import Violation

CERTIFICATE = "certificate"
# Version 0.1 kept a replay's plan under this name, and no later one does.
_PLAN_OF_VERSION_0_1 = "plan"
PASSING = "log/passing/"  # the logs of runs that were one input or ordering short of the result
_MOST_REPEATED_FILES_BYTES = 2**20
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
    """A result holds six logs or more, each of which may be as large as any trace. So if they do
    not fit in one file, their long messages are cut short.
    """
    if 2 * sum(map(len, logs.values())) < MAX_FILE_BYTES:
        return _assembled(certificate, logs)
    for kept_bytes in KEPT_BYTES:
        with suppress(TraceTooLargeError):
            encode_trace((checked := _assembled(certificate, logs)).result)
            return checked
        logs = {number: _abridged_log(log, kept_bytes) for number, log in logs.items()}
    return _assembled(certificate, logs)


def _abridged_log(log: bytes, kept_bytes: int) -> bytes:
    with suppress(BadInputError):  # whoever reads it next says what is wrong with it
        return encode_trace(abridged(parse_trace(log), kept_bytes))
    return log


def _assembled(certificate: Certificate, logs: Mapping[int, bytes]) -> Verified:
    hits = [each for each in certificate.attempts if each.attempt.outcome == "reproduced"]
    # A hit in a later round may rest on the rounds before, so the earliest is shown.
    hits = [it for it in hits if it.attempt.rounds == min(each.attempt.rounds for each in hits)]
    # A replay stops at its violation, which in some may come before the last inputs.
    number = max((each.number for each in hits), key=lambda at: _inputs_in(logs[at], at))
    shown = parse_trace(logs[number], f"the log of attempt {number}")
    attachments = {**shown.attachments, CERTIFICATE: msgpack.encode(certificate)}
    for each in certificate.attempts:
        attachments[log_name(each.number)] = _to_attach(logs[each.number], shown)
    # The other logs are no part of the proof, so a flaw in one must not cost the result.
    for each in certificate.replaced:
        with suppress(KeyError, BadInputError):
            _check_replaced_log(parse_trace(logs[each.number]), each.number)
            attachments[log_name(each.number)] = _to_attach(logs[each.number], shown)
    for index, number in enumerate(each for each in certificate.passing if each in logs):
        with suppress(BadInputError):
            attachments[f"{PASSING}{index}"] = _to_attach(logs[number], shown)
    return verified(replace(shown, attachments=attachments))


def _to_attach(log: bytes, shown: Trace) -> bytes:
    files = shown.header.target.files
    _require(
        parse_cover(log).header.target.files == files, "one of its logs is of another controller"
    )
    if sum(len(each.content) for each in files) <= _MOST_REPEATED_FILES_BYTES:
        return log
    return encode_trace(_with_files(parse_trace(log), ()))


def attached_log(result: Trace | Cover, name: str) -> Trace:
    """Reads the log that is attached to a result under this name, with its controller's files."""
    log = parse_trace(result.attachments[name])
    return _with_files(log, log.header.target.files or result.header.target.files)


def _with_files(log: Trace, files: tuple[TargetFile, ...]) -> Trace:
    target = replace(log.header.target, files=files)
    return replace(log, header=replace(log.header, target=target))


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
        certificate = decode_any_version(attachments[CERTIFICATE], Certificate)
    except (DecodeError, RecursionError) as error:
        raise CertificateError(f"its certificate cannot be read: {error}") from error
    attempts = [each.attempt for each in (*certificate.attempts, *certificate.replaced)]
    violations = filter(None, [certificate.original.violation, *(it.violation for it in attempts)])
    _require(all(it.witnesses for it in violations), "its certificate has an empty violation")
    return certificate


def decode_any_version(data: bytes, kind: type[Decoded]) -> Decoded:
    """Decodes a record that any version of Winnow may have written.

    If the record does not fit today's types, it is decoded again without the optional notes on each
    replay and on the recording, whose layout may differ between versions.
    """

    def without_notes(value: Any) -> Any:
        if isinstance(value, dict):
            kept = value.keys() - {"history", "diagnosis", "mistake"}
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


def check_recorded_crash(checked: Verified) -> None:
    """Raises CertificateError if the certificate has only an older version's name for the recorded
    crash, and that leaves out the error by which its replays' crashes are known today. So it does
    if such a version has counted crashes whose last lines are not the recorded ones.
    """
    violation = checked.certificate.original.violation
    recorded = violation.witnesses[0]
    hits = (it.number for it in checked.certificate.attempts if it.attempt.outcome == "reproduced")
    ends = (checked.logs[number].summary.violation for number in hits)
    crashes = [with_remarks(it) for it in ends if it]
    excused = (
        with_remarks(it, absent=possible_remarks(recorded, it.witnesses[0])) for it in crashes
    )
    _require(
        sum(same_violation(violation, it) for it in excused) >= HITS_TO_CERTIFY,
        "an earlier version has counted crashes whose last lines are not the recorded ones "
        "(it still replays, and `winnow minimize` certifies its original anew)",
    )
    endings = (log.summary.violation for log in checked.logs.values())
    for seen in (each.witnesses[0] for each in endings if each and each.invariant == "crash"):
        if seen.last_words and not recorded.last_words and seen.place == recorded.place:
            _require(
                seen.last_words.names in recorded.place,
                "an earlier version has kept too little of the recorded crash to tell it from "
                "another (it still replays, and `winnow minimize` certifies its original anew)",
            )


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
    hits = (each.attempt for each in attempts if each.attempt.outcome == "reproduced")
    _require(
        sum(not each.is_tainted for each in hits) >= HITS_TO_CERTIFY,
        "its replays met another violation before the recorded one",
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
    _check_same_scenario(logs)
    if certificate.has_fresh_seeds and (seeds := seeds_shared_by(logs)):
        raise CertificateError(f"its replays rest on the seed {seeds[0]}")
    _check_figures(certificate)
    for each in certificate.replaced:
        if log_name(each.number) in result.attachments:
            _check_replaced_log(_attached(result, each.number), each.number)
    numbers = (each.number for each in attempts)
    return Verified(result, certificate, dict(zip(numbers, logs, strict=True)))


def seeds_shared_by(logs: Iterable[Trace]) -> list[Seed]:
    """The seeds that keep a certificate's replays from being five samples of an untouched
    controller: one that steers any of them, and any other that two of them have.
    """
    counts = Counter(seed for log in logs for seed in log.header.seeds)
    return [seed for seed, count in counts.items() if count > 1 or seed.name == STEERING]


def audit_log(
    original: Trace | Cover,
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
    try:
        log = parse_trace(data)
    except BadInputError as error:
        raise CertificateError(f"its log is not a replay's log: {error}") from error
    mistake = (
        partial(diagnose, original)
        if isinstance(original, Trace)
        else partial(first_guess_in, original.attachments)
    )
    _check_log(log, "its log", subsequence, attempt, violation, mistake)
    target = build or original.header.target
    _require(log.header.target == target, "its log is of another controller")
    _require(log.header.run_id != original.header.run_id, "its log is not of a fresh run")
    _audit_diagnosis(attempt, log)


def audit_result(original: Cover, certificate: Certificate | None, data: bytes) -> None:
    """Checks that a result file is sound, and that it answers the job that asked for it.

    `winnow verify` only shows that the file agrees with itself. This also requires that it holds
    the expected certificate, and was minimized from the `original` trace.
    """
    checked = verified(parse_trace(data))
    _require(checked.certificate == certificate, "it holds another certificate")
    claimed, header = checked.certificate.original, original.header
    violation = original.summary.violation
    _require(
        (claimed.run_id, without_last_words(claimed.violation), checked.result.header.target)
        == (header.run_id, violation and without_last_words(violation), header.target),
        "it is the result of another trace",
    )
    for each in checked.certificate.attempts:
        # A diagnosis may rest on what was cut. It has been checked against the whole log.
        if ABRIDGED not in (log := checked.logs[each.number]).summary.warnings:
            _audit_diagnosis(each.attempt, log)


def _audit_diagnosis(attempt: Attempt, log: Trace) -> None:
    """Checks a worker's account of what the controller did wrong, by working it out again from the
    replay's log. That diagnosis decides which bug a result is filed under.
    """
    is_borne_out = attempt.diagnosis is None or attempt.diagnosis.agrees_with(diagnose(log))
    _require(is_borne_out, "its log has another diagnosis")


def _checked_log(result: Trace, certificate: Certificate, claim: NumberedAttempt) -> Trace:
    name, attempt = f"the log of attempt {claim.number}", claim.attempt
    log = _attached(result, claim.number)
    stored = _as_stored(certificate.subsequence, result.attachments[CERTIFICATE])
    violation, mistake = certificate.original.violation, certificate.original.mistake
    _check_log(log, name, certificate.subsequence, attempt, violation, lambda: mistake, stored)
    _require(
        (log.header.target, log.header.topology) == (result.header.target, result.header.topology),
        f"{name} is of another controller or topology",
    )
    _require(log.summary.clock == "real", f"{name} did not run in real time")
    _require(log.summary.speed == certificate.original.speed, f"{name} ran at another speed")
    if attempt.outcome == "reproduced":
        _require(attempt.orderings <= certificate.orderings, f"{name} needed more orderings")
    return log


def _attached(result: Trace, number: int) -> Trace:
    name = f"the log of attempt {number}"
    _require(log_name(number) in result.attachments, f"{name} is missing")
    try:
        return attached_log(result, log_name(number))
    except BadInputError as error:
        raise CertificateError(f"{name} is not a replay's log: {error}") from error


def _attempt_in(log: Trace, name: str) -> Attempt:
    try:
        return decode_any_version(log.attachments[ATTEMPT], Attempt)
    except (DecodeError, KeyError, RecursionError) as error:
        raise CertificateError(f"{name} is not a replay's log: {error}") from error


def _check_replaced_log(log: Trace, number: int) -> None:
    name = f"the log of attempt {number}"
    logged = _attempt_in(log, name)
    is_fair = not (logged.skipped_s or logged.was_starved)
    _require(not (is_fair and logged.outcome == "missed"), f"{name} is a miss, and was replaced")


def _check_figures(certificate: Certificate) -> None:
    """Checks that what a certificate says beyond its five replays is at least possible."""
    _require(
        all(each.attempt.outcome == "inconclusive" for each in certificate.replaced),
        "it has replaced a replay that was conclusive",
    )
    for rate in filter(None, (certificate.rate, certificate.skipping_rate)):
        _require(0 <= rate.hits <= rate.replays, f"its rate is {rate.hits} of {rate.replays}")


def _check_same_scenario(logs: list[Trace]) -> None:
    """Checks that the five logs are of one scenario. An input's number does not say what it was."""
    plans = [_essence_of(plan) if (plan := stored_plan(log)) else None for log in logs]
    # A log with a plan has been checked against that, round by round.
    inputs = [_inputs_of(log) for log, plan in zip(logs, plans, strict=True) if plan is None]
    longest = max(inputs, key=len, default=[])
    _require(
        all(each == plans[0] for each in plans)
        and all(each == longest[: len(each)] for each in inputs),
        "its logs are not all of the same inputs and orderings",
    )


def _essence_of(plan: ReplayPlan) -> object:
    """All in a plan that steers a replay, and is the same in every replay that follows it."""
    lines = [(replace(cue.line, orderings=()), set(cue.line.orderings)) for cue in plan.cues]
    rest = [replace(cue, line=SETTLE) for cue in plan.cues]
    return lines, rest, plan.habits, plan.seeds, plan.is_neighbour, plan.part


def _inputs_of(log: Trace) -> list[tuple[int, Line]]:
    return [(each.number, _act_of(each.line)) for each in log.records if isinstance(each, Input)]


def _act_of(line: Line) -> Line:
    """What an input does, without when it goes in, or which replica has which role in one run."""
    untimed = replace(line, wait_s=SETTLE.wait_s, after=None, within_s=None, orderings=())
    return renamed_line(replace(untimed, replica=None, peer=None, alias=None, id=None), lambda _: 0)


def _check_plan(log: Trace, name: str, subsequence: Subsequence) -> None:
    """Checks a log's plan, which is what `winnow replay` and `winnow export` use, against the
    inputs that went in, and against the shortened trace that it claims to be of.
    """
    try:
        plan = stored_plan(log)
    except BadInputError as error:
        raise CertificateError(f"{name} is not a replay's log: {error}") from error
    if plan is None:
        return
    planned = [(cue.number, _act_of(cue.line)) for cue in plan.cues if cue.number is not None]
    _require(
        _follows(planned, plan.repeat, log)
        and all(cue.line.do == "settle" for cue in plan.cues if cue.number is None)
        and set(plan.seeds) <= set(log.header.seeds)
        and steering_seed_in(plan.seeds) == steering_seed_in(log.header.seeds),
        f"{name} has other inputs or seeds than its plan",
    )
    kept, rewrites = set(subsequence.inputs), dict(subsequence.rewrites)
    # Every plan ends the brief faults that the recording had no time to end.
    faults = Faults(log.header.target)
    for cue in plan.cues:
        if cue.number is not None and cue.number in kept:
            faults.take(cue.number, cue.line)
    recoveries = filter(None, (undo_of(faults.in_force[number]) for number in faults.brief))
    extras = Counter(map(_act_of, (*(each.line for each in subsequence.extras), *recoveries)))
    _require(
        len(dict(planned)) == len(planned)
        and all(act == _act_of(rewrites.get(at, act)) for at, act in planned)
        and Counter(act for at, act in planned if at not in kept) <= extras
        and (plan.variant, plan.repeat) == (subsequence.variant, subsequence.repeat),
        f"{name} has the plan of another subsequence",
    )


def _follows(planned: list[tuple[int, Line]], repeat: int, log: Trace) -> bool:
    """Whether each round of a log has the planned inputs, and then only those that undo them."""
    rounds = rounds_in(log.records)
    for inputs in rounds:
        body = inputs[: len(planned)]
        groups = undoing_of((each.line for each in body), log.header.topology) * (repeat > 1)
        due = [act for _, act in planned] + [_act_of(line) for group in groups for line in group]
        went_in = [_act_of(each.line) for each in inputs]
        if went_in != (due[: len(went_in)] if inputs is rounds[-1] else due):
            return False
    last = zip(rounds[-1] if rounds else (), planned, strict=False)
    return len(rounds) <= repeat and all(each.number == number for each, (number, _) in last)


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


def _check_log(
    log: Trace,
    name: str,
    subsequence: Subsequence,
    attempt: Attempt,
    recorded: Violation,
    mistake: Diagnosing,
    stored: Mapping[str, object] | None = None,
) -> None:
    """Checks that a replay's log shows the claimed outcome for the claimed inputs.

    Raises CertificateError if it does not.
    """
    logged = _attempt_in(log, name)
    readings = (logged, for_a_batch(logged))
    _require(
        any(attempt in (it, replace(it, history=None, diagnosis=None)) for it in readings)
        and (log.header.run_id, log.summary.skipped_s) == (attempt.run_id, attempt.skipped_s),
        f"{name} tells of another run or outcome than the certificate does",
    )
    _require(set(subsequence.seeds or ()) <= set(log.header.seeds), f"{name} had other seeds")
    _require(attempt.outcome != "inconclusive", f"{name} is inconclusive, and does not count")
    applied = {record.number for record in log.records if isinstance(record, Input)}
    # Inputs that the recording does not have are checked against the plan.
    has_more = PLAN in log.attachments and bool(subsequence.extras or subsequence.repeat > 1)
    _require(
        attempt.subsequence in (subsequence.identity(), subsequence.identity(stored))
        and (has_more or applied <= set(subsequence.inputs)),
        f"{name} is of another subsequence",
    )
    _check_plan(log, name, subsequence)
    if attempt.outcome == "reproduced":
        _require(
            ends_as_recorded(recorded, mistake, log),
            f"{name} does not end in the recorded violation",
        )


def _require(holds: bool, complaint: str) -> None:
    if not holds:
        raise CertificateError(complaint)
