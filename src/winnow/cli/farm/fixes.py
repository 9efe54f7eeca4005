"""`winnow fixed` and `winnow bisect`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli.farm.jobs import at_the_farm
from winnow.cli.local.runs import BuildOption, EnvOption, install_aloud, load_target_with
from winnow.cli.output import CommandError, JsonFlag, Status, example, finish, note, write_file
from winnow.cli.trace_argument import is_an_id
from winnow.fixes.bisecting import Bisection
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
    traces, bug_id = _traces_of(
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
            finding = check_build(traces, target, FarmReplays(_with_workers(client)), assurance)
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


@app.command(
    epilog=example(
        "winnow bisect minimal.trace builds/1.0 builds/1.1 builds/1.2", "winnow bisect 3f9a1c07b2de"
    )
)
def bisect(
    bug: BugArgument,
    builds: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[TARGET]...",
            help="The builds, from oldest to newest. Default: the farm's, on its workers.",
        ),
    ] = None,
    confidence: ConfidenceOption = DEFAULT_CONFIDENCE,
    jobs: JobsOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Find the first of some builds that has a bug.

    Each is judged as by `winnow fixed`, and one that is inconclusive is passed over. It exits with
    4 if the newest build does not show the bug, or if more than one may have brought it in.
    """
    assurance = Assurance(confidence)
    if builds:
        found, names = _bisect_here(bug, builds, assurance, jobs, as_json), [*map(str, builds)]
    else:
        found, names = _bisect_stored(bug, assurance, as_json)
    suspects = [names[build] for build in found.suspects]
    result = {
        "first_bad": suspects[0] if len(suspects) == 1 else None,
        "suspects": suspects,
        "probes": [
            msgspec.structs.asdict(probe) | {"build": names[probe.build]} for probe in found.probes
        ],
    }
    status = Status.DONE if len(suspects) == 1 else Status.NOT_CERTIFIED
    finish(_describe_bisection(found, names), result, as_json, status)


def _bisect_here(
    bug: str, builds: list[Path], assurance: Assurance, jobs: int | None, as_json: bool
) -> Bisection:
    from winnow.fixes import bisecting
    from winnow.fixes.clearing import check_build
    from winnow.fixes.comparable import comparable_build
    from winnow.trace.targets.target_file import load_target

    traces, _ = _traces_of(bug, as_json, with_original=False, other_shapes=0)
    targets, site = [*map(load_target, builds)], replays_here(jobs)
    for target in targets:
        comparable_build(traces[0].cover.header.target, target)  # refuses it before any replay

    def check(at: int) -> FixReport:
        note(f"{builds[at]}:")
        return check_build(traces, targets[at], site, assurance)

    return bisecting.bisect(len(builds), check)


def _bisect_stored(bug: str, assurance: Assurance, as_json: bool) -> tuple[Bisection, list[str]]:
    from winnow.farm.rechecks.farm_replays import FarmReplays
    from winnow.farm.rechecks.known_bugs import bisect_stored, builds_up_to

    if not is_an_id(bug):
        raise BadInputError("name the builds, from oldest to newest (or a farm's bug, for its own)")
    with at_the_farm(as_json) as client:
        found = client.bug(bug).bug
        stored = builds_up_to(client, found.target)
        # Bisection takes the builds to be good and then bad, so it must stop short of a fix.
        seen = [at for at, each in enumerate(stored) if each.build == found.first_build]
        stored = stored[: seen[0] + 1] if seen else stored
        if not stored:
            raise BadInputError(f"the farm has no build of {found.target} (nights store theirs)")
        site = FarmReplays(_with_workers(client))
        _, bisection = bisect_stored(client, found, stored, site, assurance)
    return bisection, [str(each.build) for each in stored]


def _with_workers(client: "Client") -> "Client":
    if not client.farm().workers:
        raise CommandError("refused: the farm has no worker to replay on", Status.REFUSED)
    return client


def _traces_of(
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


def _table(rows: list[tuple[str, Counts]]) -> list[str]:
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
    return "\n".join([*_table(rows), "", f"{verdict}: {finding.reason}."])


def _describe_bisection(found: Bisection, builds: list[str]) -> str:
    probes = sorted(found.probes, key=lambda probe: probe.build)
    table = _table([(f"{probe.verdict:8}{builds[probe.build]}", probe.counts) for probe in probes])
    match found.suspects:
        case [] if probes[-1].verdict == "unknown":
            answer = "So no build can be named."
        case []:
            answer = "The newest build does not show the bug."
        case [0]:
            answer = f"The bug is already in the oldest build, {builds[0]}."
        case [first]:
            answer = f"The first bad build is {builds[first]}."
        case several:
            answer = f"The first bad build is one of {', '.join(builds[at] for at in several)}."
    doubts = [
        f"{builds[probe.build]} could not be judged: {probe.reason}."
        for probe in probes
        if probe.verdict == "unknown"
    ]
    return "\n".join([*table, "", *doubts, answer])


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
