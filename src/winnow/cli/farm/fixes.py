"""`winnow fixed`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli.farm.jobs import at_the_farm
from winnow.cli.local.runs import BuildOption, EnvOption, install_aloud, load_target_with
from winnow.cli.output import CommandError, JsonFlag, Status, example, finish, note, write_file
from winnow.cli.trace_argument import is_an_id
from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance, FixReport
from winnow.fixes.counts import Counts
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target

if TYPE_CHECKING:
    from winnow.farm.client import Client
    from winnow.fixes.replaying import FailingTrace, ReplaySite

app = typer.Typer()

_STATUSES = {"fixed": Status.DONE, "still-there": Status.VIOLATION}

BugArgument = Annotated[
    str, typer.Argument(metavar="BUG", help="A result's file, or the id of a bug on the farm.")
]
JobsOption = Annotated[
    int | None,
    typer.Option(
        "--jobs",
        "-j",
        min=1,
        metavar="N",
        help="Replays at a time. Default: one for four idle cores.",
    ),
]
ConfidenceOption = Annotated[
    float,
    typer.Option(
        min=0.5,
        max=0.999999,
        metavar="P",
        help="How sure it must be that a build which still has the bug does not pass.",
    ),
]
TimesOption = Annotated[
    int,
    typer.Option(
        min=1,
        metavar="N",
        help="At least so many clean replays of a result. The confidence may take more.",
    ),
]
JunitOption = Annotated[
    Path | None, typer.Option(metavar="PATH", help="Also write the outcome as JUnit XML.")
]


@app.command(
    epilog=example(
        "winnow fixed minimal.trace --original failure.trace --target mended/target.toml",
        "winnow fixed 3f9a1c07b2de --target target.toml --junit fix.xml",
    )
)
def fixed(
    bug: BugArgument,
    target_path: Annotated[Path, typer.Option("--target", metavar="TARGET", help="The new build.")],
    original: Annotated[
        Path | None,
        typer.Option(
            metavar="TRACE", help="The trace that was minimized. A farm's bug has its own."
        ),
    ] = None,
    env: EnvOption = None,
    label: BuildOption = None,
    confidence: ConfidenceOption = DEFAULT_CONFIDENCE,
    times: TimesOption = 1,
    on_farm: Annotated[
        bool, typer.Option("--on-farm", help="Replay on the farm's workers, and not here.")
    ] = False,
    jobs: JobsOption = None,
    junit: JunitOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Check whether a new build fixes a bug, with the build that the trace carries as a control.

    The new build must also survive a much longer ending, other waits and the nearby orders.
    It is judged by the trace's invariants and grace, whatever its own file says.
    It exits with 0 for fixed, 1 for still there, and 4 for inconclusive. For
    a bug on the farm, results of its other shapes are replayed too, and the verdict is recorded.
    """
    from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES
    from winnow.fixes.clearing import check_build
    from winnow.fixes.comparable import comparable_build
    from winnow.fixes.replaying import original_of
    from winnow.trace.file import read_trace_bytes

    began_s = time.monotonic()
    target = load_target_with(target_path, env, label)
    traces, bug_id = traces_of(
        bug, as_json, with_original=not original, other_shapes=MOST_OTHER_SHAPES
    )
    if original is not None:
        traces.insert(1, original_of(traces[0], read_trace_bytes(original)))
    recorded, assurance = traces[0].cover.header.target, Assurance(confidence, times)
    for trace in traces:
        comparable_build(trace.cover.header.target, target)  # refuses it before any replay
    if on_farm:
        from winnow.farm.rechecks.farm_replays import FarmReplays

        with at_the_farm(as_json) as client:
            finding = check_build(traces, target, FarmReplays(with_workers(client)), assurance)
    else:
        for build in (comparable_build(recorded, target), recorded):
            install_aloud(build)
        finding = check_build(traces, target, replays_here(jobs), assurance)
    text, seconds = _describe(finding), time.monotonic() - began_s
    if junit is not None:
        _write_junit(junit, f"{bug} is fixed", finding, text, seconds)
    if bug_id is not None:
        _tell_the_farm(bug_id, finding, target)
    result = {**msgspec.structs.asdict(finding), "bug": bug_id, "seconds": round(seconds, 3)}
    finish(text, result, as_json, _STATUSES.get(finding.verdict, Status.NOT_CERTIFIED))


def with_workers(client: "Client") -> "Client":
    if not client.farm().workers:
        raise CommandError("refused: the farm has no worker to replay on", Status.REFUSED)
    return client


def traces_of(
    bug: str, as_json: bool, *, with_original: bool, other_shapes: int
) -> tuple[list["FailingTrace"], str | None]:
    """The smallest first; and the bug's id, if it is a farm's."""
    from winnow.farm.rechecks.bug_traces import traces_of_bug
    from winnow.fixes.replaying import FailingTrace
    from winnow.minimize.certificate import CERTIFICATE
    from winnow.trace.file import read_trace_bytes

    if not is_an_id(bug):
        trace = FailingTrace(bug, read_trace_bytes(Path(bug)))
        name = "minimal trace" if CERTIFICATE in trace.cover.attachments else "trace"
        return [FailingTrace(name, trace.data)], None
    with at_the_farm(as_json) as client:
        found = client.bug(bug).bug
        traces = traces_of_bug(
            client, found, with_original=with_original, other_shapes=other_shapes, warn=note
        )
        return [*traces], found.bug


def replays_here(jobs: int | None) -> "ReplaySite":
    from winnow.fixes.replaying import LocalReplays

    return LocalReplays(
        jobs, lambda order, attempt: note(f"{order}: {attempt.outcome} in {attempt.seconds:.1f} s")
    )


def table_of_counts(rows: list[tuple[str, Counts]]) -> list[str]:
    width = max(len(label) for label, _ in rows)
    return [
        f"{'':{width}}  reproduced  clean  other violation  inconclusive",
        *(
            f"{label:{width}}  {counts.reproduced:>10}  {counts.clean:>5}  "
            f"{counts.other_violations:>15}  {counts.inconclusive:>12}"
            for label, counts in rows
        ),
    ]


def _describe(finding: FixReport) -> str:
    rows = [
        (f"{each.trace}, {build} build", counts)
        for each in finding.comparisons
        for build, counts in (("old", each.old), ("new", each.new))
    ]
    verdict = finding.verdict.replace("-", " ").capitalize()
    return "\n".join([*table_of_counts(rows), "", f"{verdict}: {finding.reason}."])


def _write_junit(path: Path, name: str, finding: FixReport, text: str, seconds: float) -> None:
    from winnow.report.junit import Case, junit_of

    case = {
        "fixed": Case(name, "passed", "", text),
        "still-there": Case(name, "failure", finding.reason, text),
        "inconclusive": Case(name, "error", finding.reason, text),
    }[finding.verdict]
    write_file(path, junit_of("winnow.fixed", [case], seconds))


def _tell_the_farm(bug: str, finding: FixReport, target: Target) -> None:
    """The verdict stands whether or not this works, as with a token that may only read."""
    from winnow.farm.client import Client, FarmError
    from winnow.farm.triage.records import FixCheck
    from winnow.trace.targets.build import build_of

    build = build_of(target)
    check = FixCheck(finding.verdict, build.label, finding.reason[:1000], build.digest)
    try:
        Client.from_environment().note_check(bug, check)
    except (FarmError, BadInputError) as error:
        note(f"The farm may not have recorded the verdict: {error}")
