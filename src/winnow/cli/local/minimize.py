"""The commands `winnow minimize`, which shrinks a failing trace, and `winnow verify`, which checks
the certificate of a result.
"""

import os
import time
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer
from msgspec.structs import replace

from winnow.cli.options import (
    RealTimeFlag,
    install_aloud,
    interrupted_by_sigterm,
    jobs_option,
    output_option,
)
from winnow.cli.output import CommandError, Status, example, finish, made_folder, note
from winnow.cli.trace_argument import TraceArgument
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, read_trace
from winnow.trace.sameness import causes_of
from winnow.trace.saving import save
from winnow.trace.words import counted, describe_speed, describe_violation

if TYPE_CHECKING:
    from winnow.minimize.entries import Certificate
    from winnow.minimize.search import Search

app = typer.Typer()

# More replays at once than this seldom shorten the wait by much.
_MOST_JOBS_BY_DEFAULT = 32
_CAUSES_SHOWN = 5


@app.command(
    epilog=example(
        "winnow minimize failure.trace -o minimal.trace",
        "winnow minimize failure.trace -o minimal.trace --jobs 15 --max-seconds 60",
    )
)
@interrupted_by_sigterm()
def minimize(
    trace_path: Annotated[Path, typer.Argument(metavar="TRACE", help="A trace with a violation.")],
    out: Annotated[Path, output_option("RESULT", "Where to write the result.")],
    jobs: Annotated[int | None, jobs_option("Replays at a time. Default: half the cores.")] = None,
    max_replays: Annotated[
        int, typer.Option(min=12, metavar="N", help="Start no more replays than this in all.")
    ] = 5000,
    max_seconds: Annotated[
        float | None,
        typer.Option(min=0, metavar="S", help="End within this long, with the best result."),
    ] = None,
    topology: Annotated[
        bool, typer.Option(help="Whether to leave out the switches that the bug does not need.")
    ] = True,
    cause: Annotated[
        int,
        typer.Option(min=1, metavar="N", help="Which cause to keep, if the violation has several."),
    ] = 1,
    work: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            help="Keep the log of the search here. By default it is in RESULT.work until the end.",
        ),
    ] = None,
    learn_from: Annotated[
        list[Path] | None,
        typer.Option(
            metavar="RESULT",
            help="An earlier result of this controller. Inputs like its own are tried first.",
        ),
    ] = None,
    real_time: RealTimeFlag = False,
) -> None:
    """Shrink a failing trace to the few inputs and orderings that matter, and certify the result.

    An ordering is a rule that one event waits for another. A result is certified if at least three
    of five fresh replays reproduce the violation.

    RESULT is written again each time that a smaller one is certified. If the search is stopped in
    any way, the same command carries on with it. If nothing could be certified, it exits with 4,
    and the best trace that it has is beside RESULT, with `.uncertified` in its name.
    """
    began_s = time.monotonic()
    from winnow.cli.local.search_display import SearchDisplay
    from winnow.minimize.certificate import read_certificate
    from winnow.minimize.local.driver import Driver, check_outputs
    from winnow.minimize.local.work_folder import WorkFolder
    from winnow.minimize.outline import outline_of
    from winnow.minimize.search import Limits, Search
    from winnow.replay.driver import Replayer

    trace = read_trace(trace_path)
    if trace.summary.violation is None:
        raise BadInputError(f"{trace_path}: it has no violation, so there is nothing to minimize")
    trace = _following(trace, cause)
    install_aloud(trace.header.target)
    earlier = (read_certificate(read_trace(path).attachments) for path in learn_from or ())
    needed_kinds = tuple(kind for each in earlier if each for kind in each.kinds)
    check_outputs(out)
    limits = Limits(max_replays, topology, needed_kinds, is_local=True, overlaps=jobs is None)
    replayer = Replayer(trace)
    search = Search(outline_of(trace, replayer.study.profile), limits)
    heading = trace.header.run_id if cause == 1 else f"{trace.header.run_id}, cause {cause}"
    heading += "" if topology else ", on the whole topology"
    folder = WorkFolder(work or out.with_name(f"{out.name}.work"), heading)
    driver = Driver(search, folder, replayer.attempt, out)
    replayer.noise.may_repeat = driver.counter.claim
    if folder.entries:
        note(f"Carrying on from {folder.path}.")
    left_s = None if max_seconds is None else max_seconds - (time.monotonic() - began_s)
    with closing(folder), closing(SearchDisplay(search, out, began_s)) as display:
        try:
            driver.run(jobs or _default_jobs(), left_s, display.update)
        except KeyboardInterrupt:
            raise CommandError(_when_interrupted(driver.result, out), Status.INTERRUPTED) from None
        if driver.ran_to_its_end and work is None:
            folder.remove()
    _finish_search(search, driver.result, out, time.monotonic() - began_s, driver.ran_to_its_end)


@app.command(epilog=example("winnow verify minimal.trace"))
def verify(
    path: TraceArgument,
    logs: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Also unpack its logs into this folder.")
    ] = None,
) -> None:
    """Check a result's certificate against the five logs that it holds. Nothing is run.

    A minimized trace holds the logs of five fresh replays, and a certificate that says what they
    showed. It exits with 2 if the logs do not show what the certificate claims. It cannot detect
    logs that were forged with care. To be sure of a result from someone else, run `winnow replay`
    on it.
    """
    from winnow.minimize.certificate import (
        CertificateError,
        attached_log,
        check_recorded_crash,
        log_name,
        seeds_shared_by,
        verified,
    )
    from winnow.report.story import seeds_in_words

    result = read_trace(path)
    try:
        checked = verified(result)
        check_recorded_crash(checked)
    except CertificateError as error:
        raise BadInputError(f"{path}: not certified: {error}") from error
    certificate = checked.certificate
    fields = _fields_of(certificate)
    lines = [f"{path} is certified: {_size_of(certificate)}."]
    attempts = (*certificate.attempts, *certificate.replaced)
    for each in sorted(attempts, key=lambda each: each.number):
        attempt = each.attempt
        reason = f" ({attempt.reason})" if attempt.reason else ""
        lines.append(f"  attempt {each.number}: {attempt.outcome}, {attempt.seconds:.1f} s{reason}")
        if logs is not None and log_name(each.number) in result.attachments:
            log = encode_trace(attached_log(result, log_name(each.number)))
            save(made_folder(logs) / f"attempt-{each.number}.trace", log)
    seeds = seeds_shared_by(checked.logs.values())
    claim = [*seeds_in_words(seeds, certificate), str(fields["claim"])]
    fields |= {"claim": " ".join(claim), "rests_on_seeds": seeds}
    finish("\n".join([*lines, *claim]), {"ok": True, **fields})


def _default_jobs() -> int:
    return max(1, min(_MOST_JOBS_BY_DEFAULT, len(os.sched_getaffinity(0)) // 2))


def _following(trace: Trace, cause: int) -> Trace:
    assert trace.summary.violation is not None
    causes = causes_of(trace.summary.violation)
    if cause > len(causes):
        raise BadInputError(f"--cause {cause}: the violation has {counted(len(causes), 'cause')}")
    if len(causes) > 1:
        note("The violation may have several causes. The search follows one (--cause N):")
        for number, each in enumerate(causes[:_CAUSES_SHOWN], 1):
            note(f"{'>' if number == cause else ' '} {number}. {each.witnesses[0].text}")
    return replace(trace, summary=replace(trace.summary, violation=causes[cause - 1]))


def _finish_search(
    search: "Search", best: "Certificate | None", out: Path, seconds: float, is_complete: bool
) -> NoReturn:
    from winnow.diagnosis.road import road_of
    from winnow.minimize.local.driver import finding_path, uncertified_path
    from winnow.report.story import story_of

    ledger = search.ledger
    finished, replays = ledger.finished, ledger.replays + search.repetitions
    assert finished is not None
    cost = f"after {counted(replays, 'replay')} in {seconds:.0f} s"
    spent = f"{cost}: {finished.reason}."
    fields: dict[str, object] = {
        "certified": best is not None,
        "reason": finished.reason,
        "result": best and str(out),
        **_fields_of(best),
        "replays": replays,
        "seconds": round(seconds, 3),
        "uncertified": None,
    }
    if best is None:
        lines = [f"Not certified, {spent}"]
    else:
        result = read_trace(out)
        lines = [
            f"Certified, {cost}. The search has ended: {finished.reason}.",
            "",
            *story_of(result, best, str(out)),
        ]
        if best != ledger.best:
            lines[0] = f"Kept the earlier result in {out}. Nothing smaller was certified {spent}"
        fields["switches"] = len(result.header.topology.switches)
        fields["shape"] = road_of(result)
    if (trace := finished.uncertified) is not None:
        path = uncertified_path(out)
        lines.append(
            f"Its best trace is in {path}. That is uncertified: {counted(trace.inputs, 'input')}, "
            f"which came back in {trace.rate.hits} of {counted(trace.rate.replays, 'replay')}."
        )
        fields["uncertified"] = {"trace": str(path), "inputs": trace.inputs, "rate": trace.rate}
    findings = []
    for finding in ledger.findings.values():
        path = finding_path(out, finding.attempt_number)
        what = "bug with the same violation" if finding.is_a_look_alike else "violation"
        lines.append(f"Another {what}, in {path}: {describe_violation(finding.violation)}")
        findings.append({"trace": str(path), "invariant": finding.violation.invariant})
    if not is_complete:
        lines.append(
            "The same command carries on from here, given a larger budget if that ran out."
        )
    status = Status.DONE if best is not None else Status.NOT_CERTIFIED
    finish("\n".join(lines), fields | {"findings": findings}, status)


def _fields_of(certificate: "Certificate | None") -> dict[str, object]:
    from winnow.report.story import claim_in_words

    if certificate is None:
        return dict.fromkeys(["inputs", "orderings", "events", "repeat", "certificate"])
    return {
        "inputs": certificate.inputs,
        "orderings": certificate.orderings,
        "events": certificate.events,
        "repeat": certificate.subsequence.repeat,
        "rate": certificate.rate,
        "skipping_rate": certificate.skipping_rate,
        "round_rate": certificate.round_rate,
        "unsteered_rate": certificate.unsteered_rate,
        "is_random": certificate.is_random,
        "mistake": certificate.mistake,
        "diagnosis": certificate.diagnosis,
        "pattern": certificate.pattern,
        "claim": " ".join(claim_in_words(certificate)),
        "doubt": certificate.doubt,
        "certificate": {
            "replays": len(certificate.attempts),
            "reproduced": certificate.reproduced,
            "inconclusive": len(certificate.replaced) + certificate.more_replaced,
            "clock": "real" if certificate.original.speed == 1 else "faster",
            "speed": certificate.original.speed,
            "subsequence": certificate.subsequence,
        },
    }


def _size_of(certificate: "Certificate") -> str:
    return (
        f"{counted(certificate.inputs, 'input')} and {counted(certificate.orderings, 'ordering')}, "
        f"reproduced in {certificate.reproduced} of {len(certificate.attempts)} fresh replays"
        f"{describe_speed(certificate.original.speed)}"
    )


def _when_interrupted(best: "Certificate | None", out: Path) -> str:
    so_far = f"{out} has {_size_of(best)}" if best else "nothing is certified yet"
    return f"interrupted: {so_far}. The same command carries on from here."
