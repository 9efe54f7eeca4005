"""Checks the files that other workers have made. It runs in a worker's sandboxed child.

A result is the log of one replay, and `winnow replay` plays the plan in that log on a developer's
machine. So it is not enough that a file agrees with itself. All that can be worked out from the
submitted trace is worked out again here, and compared.
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis
from winnow.farm.messages import Audit, CleanRun
from winnow.farm.model.jobs import CampaignPlan
from winnow.minimize.certificate import (
    CERTIFICATE,
    Verified,
    assemble,
    audit_log,
    audit_result,
    verified,
)
from winnow.replay.attempt import ATTEMPT
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN, ReplayPlan, stored_plan, whole_of
from winnow.report.evidence import require_plain_archive
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import parse_cover, parse_trace
from winnow.trace.output import EVIDENCE, OUTPUT
from winnow.trace.targets.target import Target


def check_log(
    audit: Audit, original: Trace, replayer: Replayer, build: Target | None, data: bytes
) -> None:
    """Raises BadInputError unless the log is of just the replay that was asked for.

    `replayer` is of the `original` trace, on the `build` if there is one.
    """
    assert audit.replayed is not None
    subsequence, attempt = audit.replayed
    if audit.is_whole:
        subsequence, plan = whole_of(original), replayer.whole_plan()
    else:
        plan = replayer.planner.plan(subsequence)
    audit_log(original, subsequence, attempt, data, build)
    log = parse_trace(data)
    inputs = sum(isinstance(record, Input) for record in log.records)
    has_skipped = log.summary.clock != "real" and not plan.is_neighbour
    attachments = {ATTEMPT, PLAN, OUTPUT, *[EVIDENCE] * audit.keeps_evidence}
    flaws = {
        "has another plan than the trace gives": not _is_same_plan(stored_plan(log), plan),
        "is of another topology": log.header.topology != replayer.planner.topology_of(subsequence),
        "has attachments of its own": not log.attachments.keys() <= attachments,
        "miscounts its inputs": log.summary.inputs != inputs,
        "miscounts its orderings": attempt.orderings != plan.orderings,
        "ran on another clock": log.summary.speed != 1 or (audit.real_time and has_skipped),
    }
    for flaw, is_there in flaws.items():
        if is_there:
            raise BadInputError(f"its log {flaw}")
    if EVIDENCE in log.attachments:
        require_plain_archive(log.attachments[EVIDENCE])


def _is_same_plan(logged: ReplayPlan | None, derived: ReplayPlan) -> bool:
    """Whether a log's plan is the derived one, but for which replica took which role."""
    as_stored = msgspec.msgpack.decode(msgspec.msgpack.encode(derived), type=ReplayPlan)
    return logged is not None and replace(logged, casts={}) == replace(as_stored, casts={})


def check_result(audit: Audit, original: bytes, logs: Mapping[int, bytes], data: bytes) -> Verified:
    """Raises BadInputError unless the result is the very one that these checked logs make."""
    assert audit.certificate is not None
    audit_result(parse_cover(original), audit.certificate, data)
    result = parse_trace(data)
    if not logs:  # a coordinator that has yet to be upgraded names none
        return verified(result)
    expected = assemble(audit.certificate, logs)
    made, due = result.attachments, expected.result.attachments
    is_same = replace(result, attachments=due) == expected.result and made.keys() == due.keys()
    if not (is_same and all(_is_same_attachment(name, made[name], due[name]) for name in due)):
        raise BadInputError("it is not made of the logs that were checked")
    return expected


def _is_same_attachment(name: str, made: bytes, due: bytes) -> bool:
    """Two machines may encode one thing differently. `audit_result` has read the certificate."""
    if made == due or name == CERTIFICATE:
        return True
    return name.startswith("log/") and parse_trace(made) == parse_trace(due)


def check_first_guess(claim: Diagnosis, data: bytes) -> None:
    """Raises BadInputError unless the trace's own diagnosis has the same look-alikes as `claim`."""
    found = diagnose(parse_trace(data))
    if found is None or (found.signature, found.traits) != (claim.signature, claim.traits):
        raise BadInputError("its trace shows another mistake than the diagnosis that came with it")


def check_clean_run(packed_plan: bytes, claim: CleanRun, data: bytes) -> None:
    plan, cover = msgspec.msgpack.decode(packed_plan, type=CampaignPlan), parse_cover(data)
    header, summary = cover.header, cover.summary
    is_this_run = (header.made_by, header.target, header.topology) == (
        "fuzz",
        plan.target,
        plan.topology,
    )
    if not is_this_run or claim.seed not in (None, header.seed):
        raise BadInputError("its trace is of another run")
    if summary.violation or summary.unjudged or summary.events < claim.least_events:
        raise BadInputError(f"its trace does not show {claim.least_events} clean events")
