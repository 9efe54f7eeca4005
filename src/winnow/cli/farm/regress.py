"""`winnow regress`: the check for a pull request."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from winnow.cli.farm.fixes import (
    ConfidenceOption,
    JobsOption,
    JunitOption,
    TimesOption,
    replays_here,
)
from winnow.cli.farm.jobs import at_the_farm
from winnow.cli.local.runs import (
    BuildOption,
    EnvOption,
    TargetArgument,
    install_aloud,
    load_target_with,
)
from winnow.cli.output import JsonFlag, Status, example, finish, note, write_file
from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance, FixReport
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.client import Client
    from winnow.farm.triage.records import Bug
    from winnow.fixes.replaying import FailingTrace, ReplaySite

app = typer.Typer()

# Replays on a farm that have not ended so long after the budget are given up.
_OVERRUN_S = 300

# The verdicts of a check, as they are called here, where the bug had been fixed before.
_VERDICTS = {"fixed": "clean", "still-there": "back", "inconclusive": "inconclusive"}
_JUNIT_OUTCOMES: dict[str, Literal["passed", "failure", "error"]] = {
    "fixed": "passed",
    "still-there": "failure",
    "inconclusive": "error",
}


@app.command(
    epilog=example(
        "winnow regress target.toml --junit regress.xml",
        "winnow regress target.toml tests/fixed-bugs/",
    )
)
def regress(
    target_path: TargetArgument,
    results: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[RESULTS]...", help="Results, or folders of them, in place of a farm's bugs."
        ),
    ] = None,
    confidence: ConfidenceOption = DEFAULT_CONFIDENCE,
    times: TimesOption = 1,
    seconds: Annotated[
        float,
        typer.Option(
            min=0,
            metavar="S",
            help="Begin no more replays after this long. A bug that needs more is inconclusive.",
        ),
    ] = 1800,
    on_farm: Annotated[
        bool | None,
        typer.Option(
            "--on-farm/--here",
            help="Where the replays run. Default: a farm's bugs on its workers, if it has any.",
        ),
    ] = None,
    env: EnvOption = None,
    build: BuildOption = None,
    jobs: JobsOption = None,
    junit: JunitOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Replay the bugs that were fixed against a build, and see that none is back.

    Each is judged as by `winnow fixed`. It exits with 1 if one is back, and otherwise with 4 if one
    could not be judged. It changes no bug's state, since the build may never be merged.
    """
    from winnow.fixes.clearing import check_bugs

    began_s = time.monotonic()
    target = load_target_with(target_path, env, build)
    deadline_s = began_s + seconds + _OVERRUN_S

    def look(traces: dict[str, list["FailingTrace"]], site: "ReplaySite | None") -> None:
        if site is None and traces:
            install_aloud(target)
        budget_s = began_s + seconds - time.monotonic()
        site, assurance = site or replays_here(jobs), Assurance(confidence, times)
        found.update(check_bugs(traces, target, site, assurance, budget_s))

    found: dict[str, FixReport] = {}
    bugs: dict[str, Bug] = {}
    if results and not on_farm:
        look(_traces_in(results), None)
    else:
        with at_the_farm(as_json) as client:
            bugs = {} if results else _fixed_bugs(client)
            traces = _traces_in(results) if results else _traces_of(client, bugs, target)
            look(traces, _farm_site(client, target, on_farm, deadline_s) if traces else None)
    _report(target, found, bugs, time.monotonic() - began_s, junit, as_json)


def _traces_in(paths: list[Path]) -> dict[str, list["FailingTrace"]]:
    from winnow.fixes.replaying import FailingTrace
    from winnow.trace.file import is_trace_file, read_trace_bytes

    files = []
    for path in paths:
        # One that has only the name of a trace, such as a pointer of Git LFS, must not be skipped.
        traces = (
            each for each in path.rglob("*") if each.suffix == ".trace" or is_trace_file(each)
        )
        within = sorted(traces) if path.is_dir() else [path]
        if not within:
            raise BadInputError(f"{path}: it holds no trace (`winnow fetch BUG` gives a bug's)")
        files += within
    return {str(file): [FailingTrace(f"trace {file}", read_trace_bytes(file))] for file in files}


def _fixed_bugs(client: "Client") -> dict[str, "Bug"]:
    """With those that have come back since."""
    return {bug.bug: bug for bug in client.bugs().bugs if bug.fixed_build and not bug.muted}


def _traces_of(
    client: "Client", bugs: dict[str, "Bug"], target: Target
) -> dict[str, list["FailingTrace"]]:
    """Of this controller's bugs. Its name may have changed, as "faucet-1.9" to "faucet-1.10"."""
    from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES, traces_of_bug
    from winnow.fixes.comparable import is_one_controller
    from winnow.fixes.replaying import FailingTrace

    own, others = {}, set()
    for name, bug in bugs.items():
        traces = [*traces_of_bug(client, bug, with_original=False, other_shapes=MOST_OTHER_SHAPES)]
        # A build of it that cannot be compared is not left out: that bug is inconclusive.
        if bug.target == target.name or is_one_controller(traces[0].cover.header.target, target):
            own[name] = [
                FailingTrace(f"{each.name} of {name}", each.data, each.blob) for each in traces
            ]
        else:
            others.add(bug.target)
    if others:
        note(f"Leaving out the fixed bugs of other controllers: {', '.join(sorted(others))}.")
    return own


def _farm_site(
    client: "Client", target: Target, on_farm: bool | None, deadline_s: float
) -> "ReplaySite | None":
    """None if the replays are to run here."""
    from winnow.farm.client import RefusedError
    from winnow.farm.rechecks.farm_replays import FarmReplays

    if on_farm is False or (on_farm is None and not client.farm().workers):
        return None
    try:
        stored = client.store_build(target, "replays")
    except RefusedError as error:
        if on_farm:
            raise
        # A pull request's CI is often given a token that may only read.
        note(f"Replaying here, since the farm will not: {error}.")
        return None
    return FarmReplays(client, deadline_s=deadline_s, stored=[stored])


def _report(
    target: Target,
    found: dict[str, FixReport],
    bugs: dict[str, "Bug"],
    seconds: float,
    junit: Path | None,
    as_json: bool,
) -> None:
    from winnow.report.junit import Case, junit_of
    from winnow.trace.targets.build import build_of

    verdicts = [each.verdict for each in found.values()]
    back, doubtful = verdicts.count("still-there"), verdicts.count("inconclusive")
    titles = {name: f"{name} {bugs[name].name}" if name in bugs else name for name in found}
    lines = [
        f"{_VERDICTS[each.verdict]:<12}  {titles[name]}\n{'':14}{each.reason}"
        for name, each in found.items()
    ]
    lines.append(
        f"{counted(len(found), 'fixed bug')} of {target.name} in {seconds:.0f} s: {back} back"
        + (f", {doubtful} inconclusive." if doubtful else ".")
    )
    if junit is not None:
        cases = [
            Case(titles[name], _JUNIT_OUTCOMES[each.verdict], each.reason)
            for name, each in found.items()
        ]
        write_file(junit, junit_of(f"winnow.regress.{target.name}", cases, seconds))
    rows = [
        (msgspec.structs.asdict(bugs[name]) if name in bugs else {"bug": name})
        | msgspec.structs.asdict(each)
        | {"verdict": _VERDICTS[each.verdict]}
        for name, each in found.items()
    ]
    result = {"bugs": rows, "back": back, "build": build_of(target), "seconds": round(seconds, 3)}
    status = Status.VIOLATION if back else Status.NOT_CERTIFIED if doubtful else Status.DONE
    finish("\n".join(lines), result, as_json, status)
