"""`winnow bisect`: finds the first commit, or the first of some builds, that has a bug."""

import tempfile
import time
from collections.abc import Callable
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli.connection import connect
from winnow.cli.farm import fixes
from winnow.cli.options import EnvOption, JudgeOption, interrupted_by_sigterm, load_target_with
from winnow.cli.output import Status, example, finish, note
from winnow.cli.trace_argument import is_an_id
from winnow.fixes import bisecting
from winnow.fixes.bisecting import Bisection
from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance
from winnow.fixes.reports import FixReport
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import PASSED, UNJUDGED
from winnow.trace.targets.target import Target

if TYPE_CHECKING:
    from winnow.fixes.commits import Repository

app = typer.Typer()

_REMEDY = "give a --build-command that builds and installs it, or `true` if nothing is built"

_WORST_FIRST = ("still-there", "inconclusive", "fixed")


@app.command(
    epilog=example(
        "winnow bisect minimal.trace --good v1.0 --bad HEAD --build-command make",
        "winnow bisect minimal.trace builds/1.0 builds/1.1 builds/1.2",
        "winnow bisect 3f9a1c07b2de",
    )
)
def bisect(
    bug: fixes.BugArgument,
    builds: Annotated[
        list[Path] | None, typer.Argument(metavar="[TARGET]...", help="Builds, the oldest first.")
    ] = None,
    good: Annotated[
        str | None, typer.Option(metavar="REV", help="A commit that does not have the bug.")
    ] = None,
    bad: Annotated[
        str, typer.Option(metavar="REV", help="A later commit that has the bug.")
    ] = "HEAD",
    target: Annotated[
        Path | None, typer.Option(metavar="PATH", help="The target file in the repository.")
    ] = None,
    build_command: Annotated[
        str | None, typer.Option(metavar="COMMAND", help="A shell command that builds a commit.")
    ] = None,
    judge: JudgeOption = None,
    env: EnvOption = None,
    confidence: fixes.ConfidenceOption = DEFAULT_CONFIDENCE,
    max_seconds: fixes.MaxSecondsOption = None,
    jobs: fixes.JobsOption = None,
) -> None:
    """Find the commit, or the first of some builds, that brought a bug in.

    With --good it bisects the git repository of the current folder. Each commit is checked out in a
    clone, at whose top --build-command is run. Without --target, the target file is the one that
    has the trace's name. With neither --good nor TARGETs, it bisects the farm's builds on its
    workers.

    A build is blamed only if the one before it passes as by `winnow fixed`. One that is
    inconclusive or does not build is passed over. It exits with 4 if the newest does not show the
    bug, if the commit that was called good does, or if more than one may have brought it in.
    """
    from winnow.fixes.clearing import Pace, check_build, seems_free_of
    from winnow.fixes.commits import Repository
    from winnow.fixes.comparable import comparable_build
    from winnow.fixes.judging import judged_by

    if (good and builds) or (not good and (target or build_command or bad != "HEAD")):
        raise BadInputError("give either the builds, or --good REV for a git repository")
    assurance, named = Assurance(confidence), load_target_with(judge, None) if judge else None
    deadline_s = fixes.deadline_after(max_seconds)
    if not (good or builds):
        found, names = _bisect_stored(bug, assurance, named, deadline_s)
        return _finish(found, names, names, has_good=True)
    traces, _ = fixes.traces_of(bug, with_original=False, other_shapes=0, to_run_here=True)
    recorded = traces.found[0].cover.header.target
    site = fixes.replays_here(jobs, deadline_s)
    pace = Pace(is_hurried=fixes.is_worth_hurrying(site, recorded))

    def check(build: Target) -> FixReport:
        left_s = deadline_s - time.monotonic()
        return check_build(traces, judged_by(named, build), site, assurance, pace, left_s)

    def seems_good(build: Target) -> bool:
        return seems_free_of(traces.found[0], judged_by(named, build), site)

    if not good:
        names = [str(each) for each in builds or ()]
        targets = [load_target_with(each, env) for each in builds or ()]
        for each in targets:
            comparable_build(recorded, each)  # refuses it before any replay

        @lru_cache(maxsize=1)
        def build_at(at: int) -> Target:
            note(f"{names[at]}:")
            return targets[at]

        found = bisecting.bisect(
            len(targets),
            lambda at: check(build_at(at)),
            lambda at: seems_good(build_at(at)),
            lambda: time.monotonic() >= deadline_s,
        )
        return _finish(found, names, names)
    with tempfile.TemporaryDirectory(prefix="winnow-bisect-") as scratch, interrupted_by_sigterm():
        repository = Repository(Path.cwd(), Path(scratch))
        path = repository.path_of(target) if target else repository.find_target(recorded)

        doubts: dict[str, str] = {}

        # Only the last commit that was built can be run, since a build may install its program.
        @lru_cache(maxsize=1)
        def load(commit: str) -> Target:
            note(f"{repository.describe(commit)}:")
            with fixes.stopped_at(deadline_s):
                place = repository.build(commit, path, build_command)
                built = load_target_with(place, env)
            doubts[commit] = repository.doubt_about(place, built, build_command)
            return built

        found, commits = _bisect_commits(
            repository,
            (good, bad),
            lambda commit: check(load(commit)),
            lambda commit: seems_good(load(commit)),
            deadline_s,
        )
        words = [*map(repository.describe, commits)]
        doubt = doubts.get(commits[0], "") if found.suspects == [0] else ""
    return _finish(found, commits, words, has_good=True, doubt=doubt)


def _bisect_commits(
    repository: "Repository",
    span: tuple[str, str],
    check: Callable[[str], FixReport],
    seems_good: Callable[[str], bool],
    deadline_s: float,
) -> tuple[Bisection, list[str]]:
    """Bisects the git commits from a good one to a bad one, and returns the outcome and the commits
    searched.

    If a merge is to blame, it goes on into the merged branch. A commit is blamed only if its own
    parent was found good, so the commit that is called good is not trusted.
    """
    good, bad = span
    commits = repository.leading_to(repository.commit_of(bad), after=repository.commit_of(good))
    if not commits:
        raise BadInputError(f"{bad} has no commit that {good} lacks (is --good the older one?)")
    reports: dict[str, FixReport] = {}

    def check_commit(commit: str) -> FixReport:
        if commit not in reports:
            try:
                reports[commit] = check(commit)
            except BadInputError as error:
                reports[commit] = FixReport("inconclusive", str(error))
        return reports[commit]

    def is_worth_passing(commit: str) -> bool:
        try:
            return commit not in reports and seems_good(commit)
        except BadInputError as error:
            reports[commit] = FixReport("inconclusive", str(error))
            return False

    def search(among: list[str]) -> Bisection:
        return bisecting.bisect(
            len(among),
            lambda at: check_commit(among[at]),
            lambda at: is_worth_passing(among[at]),
            lambda: time.monotonic() >= deadline_s,
        )

    found = search(commits)
    while True:
        first = found.suspects[0] if len(found.suspects) == 1 else 0
        branches = repository.merged_by(commits[first], repository.commit_of(good)) if first else []
        if len(branches) > 1:
            branches.sort(key=lambda each: _WORST_FIRST.index(check_commit(each[-1]).verdict))
        merged = branches[0] if branches else []
        if not merged or merged[-1] in commits:
            return found, commits
        # The bug came from a commit of the merged branch, or else from the merge itself.
        branch = [*merged, commits[first]]
        within = search(branch)
        if 0 in within.suspects and not repository.came_with(commits[first], branch[0]):
            # The branch may have had it from its start, and then the merge undid a fix.
            if within.suspects == [0]:
                return found, commits
            suspects = sorted({*within.suspects[1:], len(branch) - 1})
            return msgspec.structs.replace(within, suspects=suspects), branch
        found, commits = within, branch


def _finish(
    found: Bisection, names: list[str], words: list[str], has_good: bool = False, doubt: str = ""
) -> None:
    """Prints the outcome of a bisection, and ends the command.

    `names` names the builds for `--json`, and `words` for people. `has_good` says that the first
    build has others before it, so finding the bug already there counts as no answer. `doubt` says
    why that build may have run a later one's program.
    """
    suspects = [names[build] for build in found.suspects]
    is_named = len(suspects) == 1 and not (has_good and found.suspects == [0])
    result = {
        "first_bad": suspects[0] if is_named else None,
        "suspects": suspects,
        "doubt": doubt or None,
        "probes": [
            msgspec.structs.asdict(probe) | {"build": names[probe.build]} for probe in found.probes
        ],
    }
    status = Status.of(PASSED if is_named else UNJUDGED)
    text = _describe_bisection(found, words)
    if doubt:
        text += f" But it may have run today's program, since {doubt} ({_REMEDY})."
    finish(text, result, status)


def _bisect_stored(
    bug: str, assurance: Assurance, judge: Target | None, deadline_s: float
) -> tuple[Bisection, list[str]]:
    from winnow.farm.rechecks.farm_replays import FarmReplays
    from winnow.farm.rechecks.known_bugs import bisect_stored, builds_up_to

    if not is_an_id(bug):
        raise BadInputError("name the builds, from oldest to newest (or a farm's bug, for its own)")
    client = connect()
    found = client.bug(bug).bug
    stored = builds_up_to(client, found.target)
    # Bisection takes the builds to be good and then bad, so it must stop short of a fix.
    places = {each.build.digest: at for at, each in enumerate(stored)}
    if found.first_build and found.first_build.digest in places:
        stored = stored[: places[found.first_build.digest] + 1]
    elif found.fixed_build and found.fixed_build.digest in places:
        stored = stored[: places[found.fixed_build.digest]]
    if not stored:
        raise BadInputError(f"the farm has no build of {found.target} to try (nights store theirs)")
    site = FarmReplays(fixes.with_workers(client), deadline_s=deadline_s)
    _, bisection = bisect_stored(client, found, stored, site, assurance, judge=judge)
    return bisection, [str(each.build) for each in stored]


def _describe_bisection(found: Bisection, builds: list[str]) -> str:
    probes = sorted(found.probes, key=lambda probe: probe.build)
    table = fixes.table_of_counts(
        [(f"{probe.verdict:8}{builds[probe.build]}", probe.counts) for probe in probes]
    )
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
