"""`winnow fixed` and `winnow bisect`."""

import os
import re
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli.jobs import at_the_farm
from winnow.cli.output import JsonFlag, Status, example, finish, note, write_file
from winnow.cli.runs import BuildOption, EnvOption, install_aloud, load_target_with
from winnow.fixes.bisecting import Bisection
from winnow.fixes.checking import Build, Finding, check_fix
from winnow.fixes.comparable import comparable_build
from winnow.fixes.counts import Counts
from winnow.replay.attempt import Attempt
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.target import Target

if TYPE_CHECKING:
    from winnow.replay.driver import Replayer

app = typer.Typer()

MOST_OTHER_SHAPES = 8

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
    times: Annotated[
        int,
        typer.Option(
            min=5, metavar="N", help="Replays of the result on each build; a third of the original."
        ),
    ] = 10,
    jobs: JobsOption = None,
    junit: JunitOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Check whether a new build fixes a bug, with the build that the trace carries as a control.

    The new build is judged by the trace's invariants and grace, whatever its own file says.
    It exits with 0 for fixed, 1 for still there, and 4 for inconclusive. The replays run here. For
    a bug on the farm, results of its other shapes are replayed too, and the verdict is recorded.
    """
    from winnow.replay.driver import Replayer
    from winnow.trace.file import read_trace

    began_s = time.monotonic()
    target = load_target_with(target_path, env, label)
    traces, bug_id = _traces_of(bug, as_json)
    if original is not None:
        traces["original"] = _failing(read_trace(original), str(original))
    if bug_id is not None:
        traces |= _other_shapes_of(bug_id, as_json)
    names, recorded = list(traces), list(traces.values())
    replayers = [
        {
            "old": Replayer(trace),
            "new": Replayer(trace, comparable_build(trace.header.target, target)),
        }
        for trace in recorded
    ]
    for build in (recorded[0].header.target, target):
        install_aloud(build)

    def replay(wanted: Sequence[tuple[int, Build]]) -> list[Attempt]:
        labels = [f"{names[index]}, {build} build" for index, build in wanted]
        chosen = [replayers[index][build] for index, build in wanted]
        return _replay(chosen, labels, recorded[wanted[0][0]], jobs)

    rounds = {name: times if name == names[0] else times // 3 for name in names}
    finding = check_fix(rounds, replay)
    text, seconds = _describe(finding), time.monotonic() - began_s
    if junit is not None:
        _write_junit(junit, f"{bug} is fixed", finding, text, seconds)
    if bug_id is not None:
        _tell_the_farm(bug_id, finding, target)
    result = {**msgspec.structs.asdict(finding), "bug": bug_id, "seconds": round(seconds, 3)}
    finish(text, result, as_json, _STATUSES.get(finding.verdict, Status.NOT_CERTIFIED))


@app.command(epilog=example("winnow bisect minimal.trace builds/1.0 builds/1.1 builds/1.2"))
def bisect(
    bug: BugArgument,
    builds: Annotated[
        list[Path], typer.Argument(metavar="TARGET...", help="The builds, from oldest to newest.")
    ],
    jobs: JobsOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Find the first of some builds that has a bug.

    A build that does not start, or breaks in another way, is passed over. It exits with 4 if the
    newest build does not show the bug, or if more than one build may have brought it in.
    """
    from winnow.fixes import bisecting
    from winnow.replay.driver import Replayer
    from winnow.trace.target_file import load_target

    trace = next(iter(_traces_of(bug, as_json)[0].values()))
    targets = [comparable_build(trace.header.target, load_target(path)) for path in builds]

    def replay(build: int, times: int) -> list[Attempt]:
        replayers = [Replayer(trace, targets[build])] * times
        return _replay(replayers, [str(builds[build])] * times, trace, jobs)

    found = bisecting.bisect(len(builds), replay, jobs or _default_jobs())
    suspects = [str(builds[build]) for build in found.suspects]
    result = {
        "first_bad": suspects[0] if len(suspects) == 1 else None,
        "suspects": suspects,
        "probes": [
            {"build": str(builds[probe.build]), "verdict": probe.verdict, "counts": probe.counts}
            for probe in found.probes
        ],
    }
    status = Status.DONE if len(suspects) == 1 else Status.NOT_CERTIFIED
    finish(_describe_bisection(found, builds), result, as_json, status)


def _traces_of(bug: str, as_json: bool) -> tuple[dict[str, Trace], str | None]:
    """By what to call them, the smallest first; and the bug's id, if it is a farm's."""
    from winnow.minimize.certificate import CERTIFICATE
    from winnow.trace.file import parse_trace, read_trace

    if Path(bug).exists() or not re.fullmatch("[0-9a-f]{4,20}", bug):
        trace = _failing(read_trace(Path(bug)), bug)
        return {"minimal trace" if CERTIFICATE in trace.attachments else "trace": trace}, None
    with at_the_farm(as_json) as client:
        found = client.bug(bug).bug
        if found.state == "unsorted":
            raise BadInputError(f"{bug} may be several bugs (give it a trace of one, as a file)")
        job = client.status(found.job)
        traces = {"minimal trace": parse_trace(client.fetch(job.result))} if job.result else {}
        try:
            traces["original"] = parse_trace(client.fetch(job.trace or ""))
        except BadInputError as error:
            if not traces:
                raise
            note(f"Going on without the original: {error}")
    return traces, found.bug


def _other_shapes_of(bug: str, as_json: bool) -> dict[str, Trace]:
    """Any of them may be another bug. The latest are taken, so one that came back is among them."""
    from winnow.trace.file import parse_trace

    traces = {}
    with at_the_farm(as_json) as client:
        detail = client.bug(bug)
        latest: dict[str, str] = {}
        for failure in detail.failures:
            if failure.shape and failure.shape != detail.bug.shape:
                latest.setdefault(failure.shape, failure.job)
        for job in list(latest.values())[:MOST_OTHER_SHAPES]:
            try:
                traces[f"result of job {job}"] = parse_trace(client.fetch(job))
            except BadInputError as error:
                note(f"Going on without the result of job {job}: {error}")
    if len(traces) < len(latest):
        note(f"Of its {len(latest)} other shapes, {len(traces)} are replayed.")
    return traces


def _failing(trace: Trace, name: str) -> Trace:
    if trace.summary.violation is None:
        raise BadInputError(f"{name}: it has no violation, so there is no bug to look for")
    return trace


def _default_jobs() -> int:
    """A starved replay is inconclusive, so on a busy machine they go one at a time."""
    return max(1, int(len(os.sched_getaffinity(0)) - os.getloadavg()[0]) // 4)


def _replay(
    replayers: list["Replayer"], labels: list[str], trace: Trace, jobs: int | None
) -> list[Attempt]:
    from winnow.fixes.replaying import replay_all

    def tell(number: int, attempt: Attempt) -> None:
        note(f"{labels[number]}: {attempt.outcome} in {attempt.seconds:.1f} s")

    # A build's first replay may have to install it.
    patience_s = 900 + 10 * trace.summary.seconds
    return replay_all(replayers, jobs or _default_jobs(), patience_s, tell)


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


def _describe(finding: Finding) -> str:
    rows = [
        (f"{each.trace}, {build} build", counts)
        for each in finding.comparisons
        for build, counts in (("old", each.old), ("new", each.new))
    ]
    verdict = finding.verdict.replace("-", " ").capitalize()
    return "\n".join([*_table(rows), "", f"{verdict}: {finding.reason}."])


def _describe_bisection(found: Bisection, builds: list[Path]) -> str:
    probes = sorted(found.probes, key=lambda probe: probe.build)
    table = _table([(f"{probe.verdict:8}{builds[probe.build]}", probe.counts) for probe in probes])
    match found.suspects:
        case []:
            answer = "The newest build does not show the bug."
        case [0]:
            answer = f"The bug is already in the oldest build, {builds[0]}."
        case [first]:
            answer = f"The first bad build is {builds[first]}."
        case several:
            answer = (
                f"The first bad build is one of {', '.join(str(builds[at]) for at in several)}."
            )
    return "\n".join([*table, "", answer])


def _write_junit(path: Path, name: str, finding: Finding, text: str, seconds: float) -> None:
    from winnow.report.junit import Case, junit_of

    case = {
        "fixed": Case(name, "passed", "", text),
        "still-there": Case(name, "failure", finding.reason, text),
        "inconclusive": Case(name, "error", finding.reason, text),
    }[finding.verdict]
    write_file(path, junit_of("winnow.fixed", [case], seconds))


def _tell_the_farm(bug: str, finding: Finding, target: Target) -> None:
    """The verdict stands whether or not this works, as with a token that may only read."""
    from winnow.farm.client import Client, FarmError
    from winnow.farm.triage.records import FixCheck
    from winnow.trace.build import build_of

    build = build_of(target)
    check = FixCheck(finding.verdict, build.label, finding.reason[:1000], build.digest)
    try:
        Client.from_environment().note_check(bug, check)
    except (FarmError, BadInputError) as error:
        note(f"The farm may not have recorded the verdict: {error}")
