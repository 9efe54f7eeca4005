"""All that a bug's page shows, as one small record.

On a farm a worker makes it, so that no coordinator has to parse a trace. It holds only words and
numbers, never markup, and so a page need not trust it.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from operator import attrgetter

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.road import road_of
from winnow.diagnosis.stack import crash_output_of
from winnow.diagnosis.wording import sentence_of
from winnow.minimize.certificate import PASSING, Verified, attached_log, read_certificate, verified
from winnow.minimize.entries import NumberedAttempt
from winnow.replay.attempt import Attempt
from winnow.replay.plan import stored_plan
from winnow.report.listing import Filter, nodes_of, rows_of
from winnow.report.orderings import has_a_burst, orderings_in_words
from winnow.report.page.sketch import Sketch, sketch_of
from winnow.report.page.timeline import Timeline, timeline_of
from winnow.report.story import (
    claim_in_words,
    early_hits_in_words,
    rate_in_words,
    rounds_in_words,
    starts_in_words,
    steps_of,
)
from winnow.report.why.blame import Blame, blame_of
from winnow.report.why.comparison import Comparer, Comparison
from winnow.report.why.happenings import ToldRun, Viewpoint
from winnow.report.why.rows import trim_folds
from winnow.report.why.sources import SourceFile
from winnow.report.why.wording import describe_input
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Settle, StateChange, Trace
from winnow.trace.scenarios.rounds import start_of_last_round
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
    orderings: int
    logs: list[ShownReplay]
    rate: list[str]  # sentences
    starts: list[str]  # sentences, if it failed early, if hosts start elsewhere, or if it repeats
    is_early: bool  # the search had not ended, so some of the result may be needless
    doubt: str = ""  # why it may be another bug than the original's
    claim: str = ""  # what the replays show, and what they cannot
    repeat: int = 1  # for how many rounds it is played at most
    added_inputs: int = 0  # which the original does not have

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
    crash_places: list[str] = []  # "path:number" of the traceback's frames that are in `code`
    code: list[SourceFile] = []


def explain(trace: Trace, beside: Trace | None = None) -> Explanation:
    """Works out all that the page of a failing trace shows, whether or not it was minimized.

    `beside` is a passing run of the same inputs, to compare with in place of those that a minimized
    trace holds. Raises CertificateError if the replay logs in a minimized trace do not support its
    claim to reproduce the bug.
    """
    if read_certificate(trace.attachments) is None:
        return _explanation_of(trace, None, [], [beside] if beside else [])
    return explain_result(verified(trace), beside)


def explain_result(checked: Verified, beside: Trace | None = None) -> Explanation:
    certificate, original = checked.certificate, checked.certificate.original
    claims = sorted(certificate.attempts, key=attrgetter("number"))
    logs = [_log_of(checked.logs[claim.number], claim) for claim in claims]
    plan = stored_plan(checked.result)
    added = len(plan.extra_inputs) if plan else 0
    proof = Proof(
        original.inputs,
        certificate.orderings - added,  # the page counts those among the inputs
        logs,
        rate_in_words(certificate),
        [
            *early_hits_in_words(certificate),
            *starts_in_words(certificate, checked.result),
            *rounds_in_words(certificate, checked.result),
        ],
        certificate.is_early,
        certificate.doubt,
        " ".join(claim_in_words(certificate)),
        certificate.subsequence.repeat,
        added,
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
    """Yields the stored logs of passing runs that lacked just one of a minimized trace's inputs or
    timing constraints. The bug's page compares the failing run with them.

    They are no part of the result's proof, so one that is damaged is left out and is no error.
    """
    for name in sorted(name for name in result.attachments if name.startswith(PASSING)):
        with suppress(BadInputError):
            log = attached_log(result, name)
            if log.summary.violation is None and not log.summary.unjudged:
                yield log


def _explanation_of(
    trace: Trace, proof: Proof | None, also_failing: list[Trace], passing: list[Trace]
) -> Explanation:
    header, summary = trace.header, trace.summary
    of_last_round = islice(enumerate(trace.records), start_of_last_round(trace.records), None)
    inputs = {at: each for at, each in of_last_round if type(each) is Input}
    shown = list(inputs)[-(_MOST_STEPS if len(inputs) <= _MOST_STEPS or proof else _LAST_STEPS) :]
    start = shown[0] if shown else 0
    steps = {inputs[at].number: step for step, at in enumerate(shown, 1)}
    viewpoint = Viewpoint(trace, steps)
    run = ToldRun(trace, start, viewpoint)
    blame = blame_of(run)
    certificate = read_certificate(trace.attachments)
    diagnosis = (certificate and certificate.diagnosis) or diagnose(trace)
    at_fault = run.suspects.named
    named = [node for at in reversed(shown) for node in nodes_of(inputs[at]) if node >= 0]
    switches = [*at_fault, *named] if len(at_fault) <= 2 else [*named, *at_fault]
    orderings = orderings_in_words(trace) if len(shown) == len(inputs) else []
    if len(orderings) > _MOST_ORDERINGS:
        orderings[_MOST_ORDERINGS:] = [f"and {len(orderings) - _MOST_ORDERINGS:,} more"]
    told, traceback = _story_steps(trace), _traceback_of(trace)
    return Explanation(
        target=header.target.name,
        switches=len(header.topology.switches),
        inputs=len(told),
        events=summary.events,
        violation=summary.violation,
        unjudged="" if summary.doubt and not summary.is_excused else summary.outcome.detail,
        steps=told[len(inputs) - len(shown) :],
        orderings=orderings,
        has_a_burst=has_a_burst(trace),
        timeline=timeline_of(run, switches, blame),
        sketch=sketch_of(run, list(inputs.values()), len(inputs) - len(shown)),
        log_tails=_tails_of(trace),
        shape=road_of(trace),
        proof=proof,
        mistake=sentence_of(diagnosis) if diagnosis else "",
        traceback=traceback,
        crash_places=run.sources.places_named_in(traceback),
        blame=blame,
        comparisons=_comparisons(run, also_failing, passing, viewpoint),
        doubt=summary.doubt and describe_doubt(summary.doubt),
        code=run.sources.linked_files(),
    )


def _comparisons(
    run: ToldRun, also_failing: Sequence[Trace], passing: Sequence[Trace], viewpoint: Viewpoint
) -> list[Comparison]:
    def told(trace: Trace) -> ToldRun:
        inputs = ((at, each) for at, each in enumerate(trace.records) if type(each) is Input)
        shared = (at for at, each in inputs if each.number in run.steps)
        return ToldRun(trace, next(shared, len(trace.records)), viewpoint)

    if not (passing and run.steps and run.trace.summary.violation):
        return []
    comparer = Comparer([run, *map(told, also_failing)])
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
    """Decodes the contents of a bug's page, which a worker has worked out and saved.

    Returns None if another version of Winnow wrote it.
    """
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
    text = "\n".join([*before[-_LINES_BEFORE:], *crash])
    return re.sub(r'/[^\s"]*winnow-run-\w+/target/', "", text)[:_MOST_TRACEBACK_CHARS]


def _tails_of(trace: Trace) -> list[str]:
    return [tail[-_MOST_TAIL_CHARS:] for tail in trace.summary.log_tails]
