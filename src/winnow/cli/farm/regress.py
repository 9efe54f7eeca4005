"""`winnow regress`, which checks that a build, such as a pull request, brings no fixed bug back."""

import dataclasses
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from msgspec.structs import replace

from winnow.cli import options
from winnow.cli.connection import PriorityOption, connect
from winnow.cli.farm import fixes
from winnow.cli.output import Status, example, finish, note
from winnow.farm.bugs.records import COMMIT
from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance
from winnow.fixes.reports import FixReport, verdict_on
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build, build_of, has_commit
from winnow.trace.targets.projects import begin_alike, is_one_project, may_be_compared
from winnow.trace.targets.target import Judging, Target
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.bugs.records import Bug
    from winnow.farm.client import Client
    from winnow.fixes.replaying import ReplaySite, TracesOfBug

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
@options.interrupted_by_sigterm()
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
    max_seconds: fixes.MaxSecondsOption = None,
    on_farm: Annotated[
        bool | None,
        typer.Option("--on-farm/--here", help="Default: the farm's workers for a farm's bugs."),
    ] = None,
    judge: options.JudgeOption = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    jobs: fixes.JobsOption = None,
    junit: options.JunitOption = None,
    priority: PriorityOption = "normal",
) -> None:
    """Replay the bugs that were fixed against a build, and see that none is back.

    RESULTS are result files, or folders of them. Each bug is judged as by `winnow fixed`, and one
    that would need more time than --seconds is inconclusive. No bug's state is changed, since the
    build may never be merged.

    It exits with 1 if a bug is back, and otherwise with 4 if one could not be judged.
    """
    from winnow.farm.rechecks.bug_traces import fetch_bundles
    from winnow.farm.rechecks.originals import after_a_glance_at_originals
    from winnow.fixes.clearing import check_bugs

    began_s, deadline_s = time.monotonic(), fixes.deadline_after(max_seconds)
    seconds = min(seconds, deadline_s - began_s)
    target = options.load_target_with(target_path, env, build)
    bugs = {} if results else _fixed_bugs(connect(), target, target_path)
    traces, others = (_traces_in(results), []) if results else _traces_of(connect(), bugs, target)
    options.prepare_junit(junit)
    judged, site = fixes.under(judge, target), None
    recorded = (trace.cover.header.target for each in traces.values() for trace in each.found)
    if bugs and not all(may_be_compared(each, target) for each in recorded):
        judged = _of_any_project(judged)
    if traces and (on_farm or (on_farm is None and not results)):
        latest_s = min(began_s + seconds + _OVERRUN_S, deadline_s)
        site = _farm_site(connect(), target, bool(on_farm), latest_s)
    if traces and site is None:
        fixes.install_by(deadline_s, target)
        if not results:
            fetch_bundles(connect(), (trace for each in traces.values() for trace in each.found))
    site, assurance = site or fixes.replays_here(jobs, deadline_s), Assurance(confidence, times)
    found = check_bugs(traces, judged, site, assurance, began_s + seconds - time.monotonic())
    if bugs:
        found = after_a_glance_at_originals(connect(), bugs, found, judged, site, began_s + seconds)
    # These come last. With no time left they are inconclusive, while an original is just left out.
    found |= _shown_all_the_same(others, target, jobs, began_s + seconds)
    _report(target, found, bugs, time.monotonic() - began_s, junit)


def _traces_in(paths: list[Path]) -> dict[str, "TracesOfBug"]:
    from winnow.fixes.replaying import FailingTrace, TracesOfBug
    from winnow.minimize.local.work_folder import is_log_of_a_search
    from winnow.trace.file import is_trace_file, read_trace_bytes

    files = []
    for path in paths:
        # A file that is only named like a trace, such as a Git LFS pointer, must cause an error.
        traces = (it for it in _files_in(path, set()) if it.suffix == ".trace" or is_trace_file(it))
        within = [it for it in traces if not is_log_of_a_search(it)] if path.is_dir() else [path]
        if not within:
            raise BadInputError(f"{path}: it holds no trace (`winnow fetch BUG` gives a bug's)")
        files += within
    return {
        str(file): TracesOfBug([FailingTrace(f"trace {file}", read_trace_bytes(file))])
        for file in files
    }


def _files_in(folder: Path, seen: set[Path]) -> Iterator[Path]:
    """Yields all the files under a folder, and follows links.

    What cannot be looked into is refused, since it may hold a bug that is back.
    """
    seen.add(folder.resolve())
    try:
        entries = sorted(folder.iterdir())
    except OSError as error:
        raise BadInputError(f"{folder}: cannot be read: {error.strerror}") from error
    for entry in entries:
        if not entry.exists():
            raise BadInputError(f"{entry}: this link leads nowhere (mend it or remove it)")
        if not entry.is_dir():
            yield entry
        elif entry.resolve() not in seen:
            yield from _files_in(entry, seen)


def _fixed_bugs(client: "Client", target: Target, checkout: Path) -> dict[str, "Bug"]:
    """The bugs that are not muted, and whose fixes this build should have."""
    with_nights, build = {each.target for each in client.builds_with_nights()}, build_of(target)

    def should_have(bug: "Bug", fix: Build) -> bool:
        """A fix that never reached the current build holds only for the builds that follow it."""
        if bug.was_closed or fix.digest == build.digest or fix.has_lower_version_than(build):
            return True
        if commit := COMMIT.fullmatch(fix.label):  # if it is dirty, that commit lacks the fix
            return fix.label == build.label if commit[2] else has_commit(checkout, commit[1])
        return bug.target not in with_nights  # as in farm/bugs/states.py

    bugs = {}
    for bug in client.bugs().bugs:
        if bug.fixed_build and not bug.muted:
            if should_have(bug, bug.fixed_build):
                bugs[bug.bug] = bug
            elif bug.is_of(target.filed_under):
                note(f"Leaving out bug {bug.bug}: its fix in {bug.fixed_build} may be unmerged.")
    return bugs


def _of_any_project(build: Target) -> Target:
    return replace(build, judging=replace(build.judging or Judging(), is_of_any_project=True))


def _traces_of(
    client: "Client", bugs: dict[str, "Bug"], target: Target
) -> tuple[dict[str, "TracesOfBug"], list["Bug"]]:
    """Fetches the traces of the bugs of this target's project, and lists the others that are to be
    tried on it.

    A target that declares no project, and has a name of which the farm knows no bug, may be any
    controller. It is checked for every bug that can be replayed on it.
    """
    from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES, traces_of_bug
    from winnow.farm.rechecks.other_projects import may_have
    from winnow.fixes.replaying import TracesOfBug

    is_new_name = not any(begin_alike(bug.target, target.name) for bug in client.bugs().bugs)
    own, others, left_out = {}, [], set()
    for name, bug in bugs.items():
        traces = TracesOfBug(
            dataclasses.replace(each, name=f"{each.name} of {bug.bug}")
            for each in traces_of_bug(
                client,
                bug,
                with_original=False,
                other_shapes=MOST_OTHER_SHAPES,
                to_check=target,
                warn=note,
            )
        )
        result = traces.found[0] if traces.found else None
        recorded = result.cover.header.target if result else Target(bug.target)
        is_possible = result is not None and may_have(target, result)
        if is_one_project(recorded, target) or (is_possible and is_new_name):
            own[name] = traces
        elif is_possible:
            others.append(bug)
        else:
            left_out.add(bug.target)
    if left_out:
        names = ", ".join(sorted(left_out))
        if target.project and not own and not _knows(client, target.project):
            raise BadInputError(
                f'the farm has no project "{target.project}", so no fixed bug would be replayed '
                f"(it has those of {names}; a first night or campaign adds a new project)"
            )
        note(f"Leaving out the fixed bugs of other projects: {names}.")
    return own, others


def _knows(client: "Client", project: str) -> bool:
    has_bugs = any(bug.target == project for bug in client.bugs().bugs)
    return has_bugs or any(each.target == project for each in client.builds())


def _shown_all_the_same(
    others: list["Bug"], target: Target, jobs: int | None, deadline_s: float
) -> dict[str, FixReport]:
    """Finds the bugs of other names that this build has. One with no time left is inconclusive."""
    from winnow.farm.rechecks.bug_traces import fetch_bundles, traces_of_bug
    from winnow.farm.rechecks.other_projects import report_if_shown
    from winnow.fixes.replaying import TracesOfBug

    shown, site = {}, fixes.replays_here(jobs)
    for bug in others:
        if time.monotonic() >= deadline_s:
            reason = f'no time was left to try this bug of "{bug.target}"'
            shown[bug.bug] = FixReport("inconclusive", f"{reason} (declare the target's `project`)")
            continue
        note(f'Trying bug {bug.bug} of "{bug.target}" too, since the target declares no `project`.')
        traces = TracesOfBug(traces_of_bug(connect(), bug, with_original=True, other_shapes=0))
        options.install_aloud(target)
        fetch_bundles(connect(), traces.found)
        if report := report_if_shown(traces.found, target, site):
            shown[bug.bug] = report
    return shown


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
    finish("\n".join(lines), result, Status.of(verdict_on(*found.values())))
