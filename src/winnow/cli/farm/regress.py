"""`winnow regress`, which checks that a build, such as a pull request, brings no fixed bug back."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli import options
from winnow.cli.connection import connect
from winnow.cli.farm import fixes
from winnow.cli.output import Status, example, finish, note
from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance, FixReport
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.client import Client
    from winnow.farm.triage.records import Bug
    from winnow.fixes.replaying import FailingTrace, ReplaySite

app = typer.Typer()

# Replays on a farm that have not ended so long after the budget are given up.
_OVERRUN_S = 300

# What this command calls the verdicts of `winnow fixed`, since here each bug was fixed before.
_VERDICTS = {"fixed": "clean", "still-there": "back", "inconclusive": "inconclusive"}


@app.command(
    epilog=example(
        "winnow regress target.toml --junit regress.xml",
        "winnow regress target.toml tests/fixed-bugs/",
    )
)
def regress(
    target_path: options.TargetArgument,
    results: Annotated[
        list[Path] | None, typer.Argument(metavar="[RESULTS]...", help="Default: the farm's bugs.")
    ] = None,
    confidence: fixes.ConfidenceOption = DEFAULT_CONFIDENCE,
    times: fixes.TimesOption = 1,
    seconds: Annotated[
        float, typer.Option(min=0, metavar="S", help="Begin no more replays after this long.")
    ] = 1800,
    on_farm: Annotated[
        bool | None,
        typer.Option("--on-farm/--here", help="Default: the farm's workers for a farm's bugs."),
    ] = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    jobs: fixes.JobsOption = None,
    junit: options.JunitOption = None,
) -> None:
    """Replay the bugs that were fixed against a build, and see that none is back.

    RESULTS are result files, or folders of them. Each bug is judged as by `winnow fixed`, and one
    that would need more time than --seconds is inconclusive. No bug's state is changed, since the
    build may never be merged.

    It exits with 1 if a bug is back, and otherwise with 4 if one could not be judged.
    """
    from winnow.fixes.clearing import check_bugs

    began_s = time.monotonic()
    target = options.load_target_with(target_path, env, build)
    bugs = {} if results else _fixed_bugs(connect())
    traces = _traces_in(results) if results else _traces_of(connect(), bugs, target)
    site = None
    if traces and (on_farm or (on_farm is None and not results)):
        site = _farm_site(connect(), target, bool(on_farm), began_s + seconds + _OVERRUN_S)
    if traces and site is None:
        options.install_aloud(target)
    site, assurance = site or fixes.replays_here(jobs), Assurance(confidence, times)
    found = check_bugs(traces, target, site, assurance, began_s + seconds - time.monotonic())
    _report(target, found, bugs, time.monotonic() - began_s, junit)


def _traces_in(paths: list[Path]) -> dict[str, list["FailingTrace"]]:
    from winnow.fixes.replaying import FailingTrace
    from winnow.trace.file import is_trace_file, read_trace_bytes

    files = []
    for path in paths:
        # A file that is only named like a trace, such as a Git LFS pointer, must cause an error.
        traces = (
            each for each in path.rglob("*") if each.suffix == ".trace" or is_trace_file(each)
        )
        within = sorted(traces) if path.is_dir() else [path]
        if not within:
            raise BadInputError(f"{path}: it holds no trace (`winnow fetch BUG` gives a bug's)")
        files += within
    return {str(file): [FailingTrace(f"trace {file}", read_trace_bytes(file))] for file in files}


def _fixed_bugs(client: "Client") -> dict[str, "Bug"]:
    """The bugs that were fixed at some time and are not muted, even if they have come back."""
    return {bug.bug: bug for bug in client.bugs().bugs if bug.fixed_build and not bug.muted}


def _traces_of(
    client: "Client", bugs: dict[str, "Bug"], target: Target
) -> dict[str, list["FailingTrace"]]:
    """Fetches the traces of those bugs that belong to this target's controller.

    The target's name may have changed since, as from "faucet-1.9" to "faucet-1.10".
    """
    from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES, traces_of_bug
    from winnow.fixes.comparable import is_one_controller
    from winnow.fixes.replaying import FailingTrace

    own, others = {}, set()
    for name, bug in bugs.items():
        traces = [*traces_of_bug(client, bug, with_original=False, other_shapes=MOST_OTHER_SHAPES)]
        # A bug of the same name stays in even if its build cannot be compared: it is inconclusive.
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
    client: "Client", target: Target, is_required: bool, deadline_s: float
) -> "ReplaySite | None":
    """Prepares to run the replays on the farm's workers.

    Gives None if the farm has no workers or refuses, unless `--on-farm` has required it.
    """
    from winnow.farm.client import RefusedError
    from winnow.farm.rechecks.farm_replays import FarmReplays

    if not is_required and not client.farm().workers:
        return None
    try:
        stored = client.store_build(target, "replays")
    except RefusedError as error:
        if is_required:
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
) -> None:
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
    cases = {titles[name]: each for name, each in found.items()}
    fixes.write_junit(junit, f"winnow.regress.{target.name}", cases, seconds)
    rows = [
        (msgspec.structs.asdict(bugs[name]) if name in bugs else {"bug": name})
        | msgspec.structs.asdict(each)
        | {"verdict": _VERDICTS[each.verdict]}
        for name, each in found.items()
    ]
    result = {"bugs": rows, "back": back, "build": build_of(target), "seconds": round(seconds, 3)}
    status = Status.VIOLATION if back else Status.NOT_CERTIFIED if doubtful else Status.DONE
    finish("\n".join(lines), result, status)
