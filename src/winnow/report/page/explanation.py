"""All that a bug's page shows, as one small record.

On a farm a worker makes it, so that no coordinator has to parse a trace. It holds only words and
numbers, never markup, and so a page need not trust it.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from operator import attrgetter

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.stack import crash_output_of
from winnow.diagnosis.wording import sentence_of
from winnow.minimize.certificate import Verified, read_certificate, verified
from winnow.minimize.entries import NumberedAttempt
from winnow.replay.attempt import Attempt
from winnow.report.listing import Filter, nodes_of, rows_of
from winnow.report.orderings import has_a_burst, orderings_in_words
from winnow.report.page.sketch import Sketch, sketch_of, switches_of
from winnow.report.page.timeline import Timeline, timeline_of
from winnow.report.shape import shape_of
from winnow.report.story import early_hits_in_words, rate_in_words, starts_in_words, steps_of
from winnow.report.why.blame import Blame, blame_of
from winnow.report.why.chatter import Chatter
from winnow.report.why.comparison import Comparer, Comparison
from winnow.report.why.happenings import ToldRun
from winnow.report.why.rows import trim_folds
from winnow.report.why.suspects import Suspects
from winnow.report.why.wording import describe_input
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Settle, StateChange, Trace
from winnow.trace.file import parse_trace
from winnow.trace.violation import Violation
from winnow.trace.words import describe_doubt

# Of a result, and of a trace that has not been minimized.
_MOST_STEPS = 60
_LAST_STEPS = 12
_MOST_ORDERINGS = 40
_MOST_LOG_LINES = 150
_MOST_TAIL_CHARS = 4000
_LINES_BEFORE = 4  # a traceback
_MOST_TRACEBACK_CHARS = 12_000
_MOST_COMPARISONS = 4
_MOST_COMPARED_CHARS = 80_000  # in the folds of each

# The attachments of a result that hold logs of runs which were one input or ordering short of it.
_PASSING = "log/passing/"


class StoryStep(Struct, frozen=True):
    number: int  # of the input, in the original trace
    text: str
    label: str
    is_after_a_settle: bool


class ShownReplay(Struct, frozen=True):
    number: int
    attempt: Attempt
    events: int
    lines: list[str]  # its inputs and changes of state
    log_tails: list[str]


class Proof(Struct, frozen=True):
    original_inputs: int
    original_events: int
    orderings: int
    logs: list[ShownReplay]
    rate: list[str]  # sentences
    starts: list[str]  # sentences, if it failed early or hosts start elsewhere than in the original
    doubt: str = ""  # why it may be another bug than the original's

    @property
    def reproduced(self) -> int:
        return sum(log.attempt.outcome == "reproduced" for log in self.logs)


class Explanation(Struct, frozen=True):
    target: str
    switches: int
    inputs: int
    events: int
    violation: Violation | None
    steps: list[StoryStep]  # the last ones, if there are too many
    orderings: list[str]
    has_a_burst: bool
    timeline: Timeline
    sketch: Sketch | None  # None if the target brings its own switches
    log_tails: list[str]
    shape: str
    proof: Proof | None  # if it is a certified result
    traceback: str
    blame: Blame | None
    comparisons: list[Comparison]  # with runs that pass, the most telling first
    doubt: str = ""  # why the violation may be the work of a starved machine
    unjudged: str = ""  # why the lack of a violation proves nothing
    mistake: str = ""  # the diagnosis, as a sentence


def explain(trace: Trace, beside: Trace | None = None) -> Explanation:
    """Raises CertificateError for a result whose logs do not bear it out.

    `beside` is a run of the same inputs that passes, to compare with in place of the result's own.
    """
    if read_certificate(trace.attachments) is None:
        return _explanation_of(trace, None, [], [beside] if beside else [])
    return explain_result(verified(trace), beside)


def explain_result(checked: Verified, beside: Trace | None = None) -> Explanation:
    certificate, original = checked.certificate, checked.certificate.original
    claims = sorted(certificate.attempts, key=attrgetter("number"))
    logs = [_log_of(checked.logs[claim.number], claim) for claim in claims]
    proof = Proof(
        original.inputs,
        original.events,
        certificate.orderings,
        logs,
        rate_in_words(certificate),
        early_hits_in_words(certificate) + starts_in_words(certificate, checked.result),
        certificate.doubt,
    )
    failing, passing = [], [*_passing_runs(checked.result)]
    for claim in claims:
        log = checked.logs[claim.number]
        if claim.attempt.outcome != "reproduced":
            passing += [] if log.summary.violation else [log]
        elif log.header.run_id != checked.result.header.run_id:
            failing.append(log)
    return _explanation_of(checked.result, proof, failing, [beside] if beside else passing)


def _passing_runs(result: Trace) -> Iterator[Trace]:
    """The certificate says nothing of these, so one that makes no sense is only left out."""
    for name in sorted(name for name in result.attachments if name.startswith(_PASSING)):
        with suppress(BadInputError):
            log = parse_trace(result.attachments[name])
            if log.summary.violation is None and not log.summary.unjudged:
                yield log


def _explanation_of(
    trace: Trace, proof: Proof | None, also_failing: list[Trace], passing: list[Trace]
) -> Explanation:
    header, summary = trace.header, trace.summary
    inputs = {at: each for at, each in enumerate(trace.records) if isinstance(each, Input)}
    shown = list(inputs)[-(_MOST_STEPS if len(inputs) <= _MOST_STEPS or proof else _LAST_STEPS) :]
    start = shown[0] if shown else 0
    steps = {inputs[at].number: step for step, at in enumerate(shown, 1)}
    chatter, suspects = Chatter(trace), Suspects(trace)
    run = ToldRun(trace, start, chatter)
    blame = blame_of(run, suspects, steps)
    violation = summary.violation
    certificate = read_certificate(trace.attachments)
    diagnosis = (certificate and certificate.diagnosis) or diagnose(trace)
    at_fault = switches_of(violation.witnesses[0], violation.invariant) if violation else []
    named = [node for at in reversed(shown) for node in nodes_of(inputs[at]) if node >= 0]
    switches = [*at_fault, *named] if len(at_fault) <= 2 else [*named, *at_fault]
    orderings = orderings_in_words(trace) if len(shown) == len(inputs) else []
    if len(orderings) > _MOST_ORDERINGS:
        orderings[_MOST_ORDERINGS:] = [f"and {len(orderings) - _MOST_ORDERINGS:,} more"]
    told = _story_steps(trace)
    return Explanation(
        target=header.target.name,
        switches=len(header.topology.switches),
        inputs=len(told),
        events=summary.events,
        violation=violation,
        unjudged=summary.unjudged,
        steps=told[len(inputs) - len(shown) :],
        orderings=orderings,
        has_a_burst=has_a_burst(trace),
        timeline=timeline_of(run, suspects, steps, switches, blame),
        sketch=sketch_of(trace, list(inputs.values()), len(inputs) - len(shown))
        if trace.header.topology.switches
        else None,
        log_tails=_tails_of(trace),
        shape=shape_of(trace),
        proof=proof,
        mistake=sentence_of(diagnosis) if diagnosis else "",
        traceback=_traceback_of(trace),
        blame=blame,
        comparisons=_comparisons(run, also_failing, passing, chatter, suspects, steps),
        doubt=summary.doubt and describe_doubt(summary.doubt),
    )


def _comparisons(
    run: ToldRun,
    also_failing: Sequence[Trace],
    passing: Sequence[Trace],
    chatter: Chatter,
    suspects: Suspects,
    steps: dict[int, int],
) -> list[Comparison]:
    def told(trace: Trace) -> ToldRun:
        shared = (
            at
            for at, each in enumerate(trace.records)
            if type(each) is Input and each.number in steps
        )
        return ToldRun(trace, next(shared, len(trace.records)), chatter)

    if not (passing and steps and run.trace.summary.violation):
        return []
    comparer = Comparer([run, *map(told, also_failing)], suspects, steps)
    comparisons = [*filter(None, map(comparer.beside, map(told, passing[: 2 * _MOST_COMPARISONS])))]
    comparisons.sort(key=attrgetter("merit"), reverse=True)
    distinct = {tuple(each.without_steps): each for each in reversed(comparisons)}
    comparisons = [each for each in comparisons if distinct[tuple(each.without_steps)] is each]
    comparisons = [each for each in comparisons if each.differences] or comparisons[:1]
    for each in comparisons:
        rows = [row for pair in each.pairs for row in (*pair.failing, *(pair.passing or ()))]
        trim_folds(rows, _MOST_COMPARED_CHARS)
    return comparisons[:_MOST_COMPARISONS]


def decode_explanation(data: bytes) -> Explanation | None:
    """None if another version of Winnow made it."""
    with suppress(DecodeError):
        return msgpack.decode(data, type=Explanation)
    return None


def _story_steps(trace: Trace) -> list[StoryStep]:
    steps: list[StoryStep] = []
    has_settled = False
    for record in steps_of(trace):
        if isinstance(record, Settle):
            has_settled = bool(steps)
        else:
            text = describe_input(record)
            steps.append(StoryStep(record.number, text, record.line.id or "", has_settled))
            has_settled = False
    return steps


def _log_of(log: Trace, claim: NumberedAttempt) -> ShownReplay:
    shown = [each for each in log.records if type(each) in (Input, Settle, StateChange)]
    rows = rows_of(replace(log, records=shown), Filter())
    lines = [f"{row.time_s:8.3f}  {row.text[:200]}" for row in rows][-_MOST_LOG_LINES:]
    return ShownReplay(claim.number, claim.attempt, log.summary.events, lines, _tails_of(log))


def _traceback_of(trace: Trace) -> str:
    before, crash = crash_output_of(trace)
    # Each run has a folder of its own, whose name says nothing.
    text = re.sub(
        r'/[^\s"]*winnow-run-\w+/target/', "", "\n".join([*before[-_LINES_BEFORE:], *crash])
    )
    return text[:_MOST_TRACEBACK_CHARS]


def _tails_of(trace: Trace) -> list[str]:
    return [tail[-_MOST_TAIL_CHARS:] for tail in trace.summary.log_tails]
