"""All that a bug's page shows, as one small record.

On a farm a worker makes it, so that no coordinator has to parse a trace. It holds only words and
numbers, never markup, and so a page need not trust it.
"""

from contextlib import suppress
from operator import attrgetter

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from winnow.minimize.certificate import Verified, read_certificate, verified
from winnow.minimize.entries import NumberedAttempt
from winnow.replay.attempt import Attempt
from winnow.replay.driver import stored_plan
from winnow.replay.learning import learn
from winnow.report.listing import Filter, nodes_of, rows_of
from winnow.report.orderings import orderings_in_words
from winnow.report.page.sketch import Sketch, sketch_of, switches_of
from winnow.report.page.timeline import Timeline, timeline_of
from winnow.report.shape import shape_of
from winnow.trace.events import Input, Settle, StateChange, Trace
from winnow.trace.violation import Violation
from winnow.trace.words import describe_doubt, describe_line

# Of a result, and of a trace that has not been minimized.
_MOST_STEPS = 60
_LAST_STEPS = 12
_MOST_ORDERINGS = 40
_MOST_LOG_LINES = 150
_MOST_TAIL_CHARS = 4000


class Step(Struct, frozen=True):
    number: int  # of the input, in the original trace
    text: str
    label: str
    is_after_a_settle: bool


class ReplayLog(Struct, frozen=True):
    number: int
    attempt: Attempt
    events: int
    lines: list[str]  # its inputs and changes of state
    log_tails: list[str]


class Proof(Struct, frozen=True):
    original_inputs: int
    original_events: int
    orderings: int
    logs: list[ReplayLog]

    @property
    def reproduced(self) -> int:
        return sum(log.attempt.outcome == "reproduced" for log in self.logs)


class Explanation(Struct, frozen=True):
    target: str
    switches: int
    inputs: int
    events: int
    violation: Violation | None
    steps: list[Step]  # the last ones, if there are too many
    orderings: list[str]
    timeline: Timeline
    sketch: Sketch
    log_tails: list[str]
    shape: str
    proof: Proof | None  # if it is a certified result
    doubt: str = ""  # why the violation may be the work of a starved machine
    unjudged: str = ""  # why the lack of a violation proves nothing


def explain(trace: Trace) -> Explanation:
    """Raises CertificateError for a result whose logs do not bear it out."""
    if read_certificate(trace.attachments) is None:
        return _explanation_of(trace, None)
    return explain_result(verified(trace))


def explain_result(checked: Verified) -> Explanation:
    certificate, original = checked.certificate, checked.certificate.original
    claims = sorted(certificate.attempts, key=attrgetter("number"))
    logs = [_log_of(checked.logs[claim.number], claim) for claim in claims]
    proof = Proof(original.inputs, original.events, certificate.orderings, logs)
    return _explanation_of(checked.result, proof)


def _explanation_of(trace: Trace, proof: Proof | None) -> Explanation:
    header, summary = trace.header, trace.summary
    inputs = {at: each for at, each in enumerate(trace.records) if isinstance(each, Input)}
    shown = list(inputs)[-(_MOST_STEPS if len(inputs) <= _MOST_STEPS or proof else _LAST_STEPS) :]
    start = shown[0] if shown else 0
    plan = stored_plan(trace)
    lore = learn(trace, header.target.fingerprints)
    if plan:
        # The original knows the controller best, but may have been too busy to show a slow poll.
        lore = replace(plan.lore, periodic=plan.lore.periodic | lore.periodic)

    violation = summary.violation
    at_fault = switches_of(violation.witnesses[0], violation.invariant) if violation else []
    named = [node for at in reversed(shown) for node in nodes_of(inputs[at]) if node >= 0]
    switches = [*at_fault, *named] if len(at_fault) <= 2 else [*named, *at_fault]
    orderings = orderings_in_words(trace) if len(shown) == len(inputs) else []
    if len(orderings) > _MOST_ORDERINGS:
        orderings[_MOST_ORDERINGS:] = [f"and {len(orderings) - _MOST_ORDERINGS:,} more"]
    return Explanation(
        target=header.target.name,
        switches=len(header.topology.switches),
        inputs=len(inputs),
        events=summary.events,
        violation=violation,
        unjudged=summary.unjudged,
        steps=_steps_from(trace, start),
        orderings=orderings,
        timeline=timeline_of(trace, start, switches, lore, plan.stages if plan else ()),
        sketch=sketch_of(trace, list(inputs.values()), len(inputs) - len(shown)),
        log_tails=_tails_of(trace),
        shape=shape_of(trace),
        proof=proof,
        doubt=summary.doubt and describe_doubt(summary.doubt),
    )


def decode_explanation(data: bytes) -> Explanation | None:
    """None if another version of Winnow made it."""
    with suppress(DecodeError):
        return msgpack.decode(data, type=Explanation)
    return None


def _steps_from(trace: Trace, start: int) -> list[Step]:
    steps, has_settled = [], False
    for record in trace.records[start:]:
        if isinstance(record, Settle):
            has_settled = True
        elif isinstance(record, Input):
            line = replace(record.line, wait_s=0.0, after=None, alias=None)
            text = describe_line(line)
            if line.replica is not None and line.replica == record.master:
                name = f"replica {line.replica}"
                text = text.replace(name, f"the master ({name})", 1)
            steps.append(Step(record.number, text, line.id or "", has_settled))
            has_settled = False
    return steps


def _log_of(log: Trace, claim: NumberedAttempt) -> ReplayLog:
    shown = [each for each in log.records if type(each) in (Input, Settle, StateChange)]
    rows = rows_of(replace(log, records=shown), Filter())
    lines = [f"{row.time_s:8.3f}  {row.text[:200]}" for row in rows][-_MOST_LOG_LINES:]
    return ReplayLog(claim.number, claim.attempt, log.summary.events, lines, _tails_of(log))


def _tails_of(trace: Trace) -> list[str]:
    return [tail[-_MOST_TAIL_CHARS:] for tail in trace.summary.log_tails]
