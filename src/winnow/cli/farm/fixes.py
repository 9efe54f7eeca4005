"""`winnow fixed`, which checks a fix, and the code that `regress` and `bisect` share with it."""

import math
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from msgspec.structs import replace

from winnow.cli import options
from winnow.cli.connection import PriorityOption, connect
from winnow.cli.output import CommandError, Status, example, finish, note
from winnow.cli.trace_argument import is_an_id
from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance
from winnow.fixes.counts import Counts
from winnow.fixes.reports import FixReport, verdict_on
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of, lacks_commits
from winnow.trace.targets.target import Target

if TYPE_CHECKING:
    from winnow.farm.bugs.records import Bug, BugDetail, CheckRequest
    from winnow.farm.client import Client
    from winnow.fixes.replaying import ReplaySite, TracesOfBug

app = typer.Typer()

_WORKERS_TO_HURRY = 14  # or cores: the pairs of a dependable result can then all run at once
_CORES_TO_HURRY_LONG_REPLAYS = 4
_TELL_EVERY_S = 3.0

BugArgument = Annotated[
    str, typer.Argument(metavar="BUG", help="A result's file, or the id of a bug on the farm.")
]
JobsOption = Annotated[
    int | None, options.jobs_option("Replays at a time. Default: one for each idle core.")
]
ConfidenceOption = Annotated[
    float,
    typer.Option(min=0.5, max=0.999999, metavar="P", help="How sure a pass must be to be right."),
]
MaxSecondsOption = Annotated[
    float | None,
    typer.Option(min=0, metavar="S", help="Stop after this long. That clears no build."),
]
TimesOption = Annotated[
    int, typer.Option(min=1, metavar="N", help="Clean replays to ask for, at the least.")
]


@app.command(
    epilog=example(
        "winnow fixed minimal.trace --original failure.trace --target mended/target.toml",
        "winnow fixed 3f9a1c07b2de --target target.toml --junit fix.xml",
    )
)
@options.interrupted_by_sigterm()
def fixed(
    bug: BugArgument,
    target_path: Annotated[Path, typer.Option("--target", metavar="TARGET", help="The new build.")],
    original: Annotated[
        Path | None, typer.Option(metavar="TRACE", help="The trace that BUG was minimized from.")
    ] = None,
    judge: options.JudgeOption = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    current: Annotated[
        bool, typer.Option("--current", help="This is the project's current build: close the bug.")
    ] = False,
    confidence: ConfidenceOption = DEFAULT_CONFIDENCE,
    times: TimesOption = 1,
    max_seconds: MaxSecondsOption = None,
    # The farm's workers replay side by side; that gain was not measured. It is off because it
    # uploads the build, and needs a farm with workers to spare. Turn it on if the check is too slow
    # here. See journal/builds-and-reopening.md.
    on_farm: Annotated[
        bool, typer.Option("--on-farm", help="Replay on the farm's workers, and not here.")
    ] = False,
    jobs: JobsOption = None,
    junit: options.JunitOption = None,
    priority: PriorityOption = "normal",
) -> None:
    """Check whether a new build fixes a bug, with the build that the trace carries as a control.

    The new build must also pass variants of the trace, with a much longer ending, with other waits,
    and with events in a slightly different order. Both builds are judged by the trace's
    target, or else by --judge, and the old one must fail.

    It exits with 0 for fixed, 1 for still there, and 4 for inconclusive. For a bug on the farm,
    traces that reach it by other inputs are replayed too, and the verdict is recorded. If only some
    of those still fail, they become a bug of their own. A fixed bug is closed once a night's build
    has passed too, or at once with --current.
    """
    from winnow.farm.rechecks.bug_traces import MOST_OTHER_SHAPES
    from winnow.fixes.clearing import Pace, as_judged_in, check_build
    from winnow.fixes.comparable import comparable_build
    from winnow.fixes.replaying import LocalReplays, original_of
    from winnow.fixes.searches import after_a_search
    from winnow.trace.file import read_trace_bytes

    began_s, deadline_s = time.monotonic(), deadline_after(max_seconds)
    target = options.load_target_with(target_path, env, build)
    judged = under(judge, target)
    traces, known = traces_of(
        bug,
        with_original=not original,
        other_shapes=MOST_OTHER_SHAPES,
        to_run_here=not on_farm,
        to_check=target,
    )
    result_trace = traces.found[0]
    if original is not None:
        traces.found.insert(1, original_of(result_trace, read_trace_bytes(original)))
    recorded, assurance = result_trace.cover.header.target, Assurance(confidence, times)
    for trace in traces.found:
        comparable_build(trace.cover.header.target, judged)  # refuses it before any replay
    options.prepare_junit(junit)
    progress = _Progress()
    site: ReplaySite
    if on_farm:
        from winnow.farm.rechecks.farm_replays import FarmReplays

        client = with_workers(connect())
        site = FarmReplays(client, deadline_s=deadline_s, tell=progress.count)
        is_hurried = client.farm().workers >= _WORKERS_TO_HURRY
    else:
        install_by(deadline_s, comparable_build(recorded, judged), recorded)
        site = LocalReplays(jobs, lambda *_: progress.count(1), deadline_s)
        is_hurried = is_worth_hurrying(site, recorded)
    pace = Pace(is_hurried, progress.expect)
    finding = check_build(traces, judged, site, assurance, pace, deadline_s - time.monotonic())
    search = partial(
        after_a_search, traces=traces.found, build=judged, site=site, deadline_s=deadline_s
    )
    if known is None:
        finding = search(finding)
    else:
        judged = as_judged_in(finding, judged)
        finding = _tell_the_farm(
            known, finding, target, judged, current, target_path, deadline_s, search
        )
    seconds = time.monotonic() - began_s
    write_junit(junit, "winnow.fixed", {f"{bug} is fixed": finding}, seconds)
    result = {
        **msgspec.structs.asdict(finding),
        "bug": known and known.bug,
        "seconds": round(seconds, 3),
    }
    finish(_describe(finding), result, Status.of(verdict_on(finding)))


class _Progress:
    """Says now and then how far a check has come."""

    def __init__(self) -> None:
        self._ended = self._total = 0
        self._began_s = self._told_s = time.monotonic()

    def expect(self, left: int) -> None:
        self._total = self._ended + left

    def count(self, ended: int) -> None:
        self._ended, now_s = self._ended + ended, time.monotonic()
        if now_s >= self._told_s + _TELL_EVERY_S and self._total > 1:
            self._told_s, total = now_s, max(self._total, self._ended)
            note(f"{now_s - self._began_s:4.0f} s: {self._ended} of at least {total} replays")


def is_worth_hurrying(site: "ReplaySite", recorded: Target) -> bool:
    """A few cores would otherwise wait for the first replay, which matters if that is long."""
    from winnow.fixes.replaying import LONG_GRACE_S

    is_long = recorded.check.grace_s > LONG_GRACE_S
    return site.at_once >= (_CORES_TO_HURRY_LONG_REPLAYS if is_long else _WORKERS_TO_HURRY)


def deadline_after(max_seconds: float | None) -> float:
    return math.inf if max_seconds is None else time.monotonic() + max_seconds


class OutOfTimeError(BadInputError):
    pass


class _TimeIsUp(BaseException):
    """Like Ctrl-C, it passes through all that would take an error for the build's."""


@contextmanager
def stopped_at(deadline_s: float) -> Iterator[None]:
    """Interrupts a build or an install at the deadline, and raises OutOfTimeError."""

    def interrupt(*_: object) -> None:
        raise _TimeIsUp

    if deadline_s == math.inf:
        yield
        return
    earlier = signal.signal(signal.SIGALRM, interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, max(deadline_s - time.monotonic(), 1e-3))
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    except _TimeIsUp:
        raise OutOfTimeError("the time ran out before it was built") from None
    finally:
        signal.signal(signal.SIGALRM, earlier)


def install_by(deadline_s: float, *builds: Target) -> None:
    """If the time runs out, no replay is made, and the check says so."""
    with suppress(OutOfTimeError), stopped_at(deadline_s):
        for build in builds:
            options.install_aloud(build)


def under(judge: Path | None, build: Target) -> Target:
    from winnow.fixes.judging import judged_by

    return judged_by(options.load_target_with(judge, None) if judge else None, build)


def with_workers(client: "Client") -> "Client":
    """Refuses a farm that has no workers, on which replays would wait for ever."""
    if not client.farm().workers:
        raise CommandError("refused: the farm has no worker to replay on", Status.REFUSED)
    return client


def traces_of(
    bug: str,
    *,
    with_original: bool,
    other_shapes: int,
    to_run_here: bool,
    to_check: Target | None = None,
) -> tuple["TracesOfBug", "Bug | None"]:
    """Loads the traces to replay for `bug`, which is a file or the id of a bug on the farm.

    Returns them with the smallest first, and the bug as it was then, if it came from the farm.
    """
    from winnow.farm.rechecks.bug_traces import fetch_bundles, traces_of_bug
    from winnow.fixes.replaying import FailingTrace, TracesOfBug
    from winnow.trace.file import read_trace_bytes

    if not is_an_id(bug):
        trace = FailingTrace(bug, read_trace_bytes(Path(bug)))
        name = "minimal trace" if trace.is_minimal else "trace"
        return TracesOfBug([FailingTrace(name, trace.data)]), None
    client = connect()
    found = client.bug(bug).bug.as_noted()
    traces = TracesOfBug(
        traces_of_bug(
            client,
            found,
            with_original=with_original,
            other_shapes=other_shapes,
            to_check=to_check,
            warn=note,
        )
    )
    if traces.error and not traces.found:
        raise traces.error
    if to_run_here:
        fetch_bundles(client, traces.found)
    return traces, found


def replays_here(jobs: int | None, deadline_s: float = math.inf) -> "ReplaySite":
    from winnow.fixes.replaying import LocalReplays

    return LocalReplays(
        jobs,
        lambda order, attempt: note(f"{order}: {attempt.outcome} in {attempt.seconds:.1f} s"),
        deadline_s,
    )


def table_of_counts(rows: list[tuple[str, Counts]]) -> list[str]:
    width = max((len(label) for label, _ in rows), default=0)
    return [
        f"{'':{width}}  reproduced  clean  other violation  inconclusive",
        *(
            f"{label:{width}}  {counts.reproduced:>10}  {counts.clean:>5}  "
            f"{counts.other_violations:>15}  {counts.inconclusive:>12}"
            for label, counts in rows
        ),
    ]


def _describe(finding: FixReport) -> str:
    """Leaves out each variation of the result in which both builds were always clean."""
    compared = finding.comparisons
    rows = [
        (f"{each.trace}, {build} build", counts)
        for each in compared
        if not each.trace.startswith(f"{compared[0].trace} with ")
        or each.old.clean + each.new.clean < each.old.replays + each.new.replays
        for build, counts in (("old", each.old), ("new", each.new))
    ]
    grounds, *limits = finding.reason.split("; ", -1 if finding.verdict == "fixed" else 0)
    verdict = f"{finding.verdict.replace('-', ' ').capitalize()}: {grounds}."
    remarks = (f"- {each[:1].upper()}{each[1:]}." for each in limits)
    return "\n".join([*table_of_counts(rows), "", verdict, *remarks])


def write_junit(path: Path | None, suite: str, found: dict[str, FixReport], seconds: float) -> None:
    """Writes a JUnit file with one test case for each check of a fix, named by its key
    in `found`.
    """
    from winnow.report.junit import Case, junit_of

    cases = [
        Case(name, verdict_on(each).junit, each.reason, _describe(each))
        for name, each in found.items()
    ]
    if path is not None:
        options.save_junit(path, junit_of(suite, cases, seconds))


def _tell_the_farm(
    known: "Bug",
    finding: FixReport,
    target: Target,
    judged: Target | None = None,
    is_current: bool = False,
    checkout: Path | None = None,
    deadline_s: float = math.inf,
    search: Callable[[FixReport], FixReport] = lambda finding: finding,
) -> FixReport:
    """Records on the farm whether a build has fixed the bug. If that fails, it warns.

    `known` is the record whose traces were checked, and other failures may have joined it since. A
    fix is recorded only once those have been replayed too, which takes a token that may submit.
    Then comes the `search` for it nearby. Returns the finding, which those may have overturned.
    """
    from winnow.farm.bugs.records import CheckRequest
    from winnow.farm.client import FarmError
    from winnow.farm.rechecks.bug_traces import failing_jobs, has_open_look_alike
    from winnow.farm.rechecks.leftovers import NotFixedError, is_gone_by_its_own_road

    build, hits, cleared = build_of(target), failing_jobs(finding, known), [known.job]
    is_settled = False  # whether the finding stands, whatever becomes of the farm
    try:
        client, told = connect(), finding
        try:
            if is_gone_by_its_own_road(finding):
                cleared = _replay_others(client, known, finding, judged or target, deadline_s)
                if not has_open_look_alike(client, known):
                    finding = told = search(finding)
                    hits = failing_jobs(finding, known)
                if not cleared:
                    return finding
        except NotFixedError as error:
            hits += error.jobs
            if finding.verdict == "fixed" or error.jobs:
                finding = told = replace(finding, verdict=error.verdict, reason=str(error))
        else:
            # What failed is then another bug's. To note it here would keep this one open.
            if finding.verdict == "still-there" and client.bug(known.bug).bug.shapes < known.shapes:
                reason = "only roads that have now been split off still failed"
                told = replace(finding, verdict="inconclusive", reason=reason)
        is_settled = True
        check = CheckRequest(
            *(told.verdict, build.label, told.reason[:1000], build.digest, is_current),
            is_older=checkout is not None and lacks_commits(checkout, known.commits),
            cleared=tuple(cleared) if told.verdict == "fixed" else (),
        )
        client.note_check(known.bug, check, jobs=hits)
        if told.verdict == "fixed":
            return _as_recorded(finding, client.bug(known.bug), check)
    except (FarmError, BadInputError) as error:
        note(f"The farm may not have recorded the verdict: {error}")
        if not is_settled and finding.verdict == "fixed":
            reason = f"it passes here, but any other failures of the bug were not replayed: {error}"
            return replace(finding, verdict="inconclusive", reason=reason)
    return finding


def _replay_others(
    client: "Client", bug: "Bug", finding: FixReport, target: Target, deadline_s: float
) -> list[str]:
    """Has the farm replay the bug's other failures, and returns the jobs of all that were clean.

    If it cannot, the check may do without that for a closed bug whose failures have all passed on
    a current build. The list is then empty.
    """
    from winnow.farm.client import FarmError, TokenError
    from winnow.farm.rechecks.farm_replays import FarmReplays
    from winnow.farm.rechecks.leftovers import NotFixedError, sort_leftovers

    listed = client.bug(bug.bug)
    if all(each.job == bug.job and not each.is_packed for each in listed.possible_failures):
        return [bug.job]
    have_passed = all(each.job in listed.retired for each in listed.failures)
    may_do_without = finding.verdict == "fixed" and have_passed
    if not client.farm().workers:
        if may_do_without:
            return []
        raise NotFixedError(
            "inconclusive",
            "it passes here, but the farm has no worker to replay the bug's other failures "
            "(start one, and check it again)",
        )
    note("The farm is replaying the bug's other failures on this build.")
    try:
        site = FarmReplays(client, deadline_s=deadline_s)
        told, cleared = sort_leftovers(client, bug, target, site, report=finding)
    except (FarmError, BadInputError) as error:
        if isinstance(error, TokenError) and may_do_without:
            note(f"The farm has not recorded the verdict: {error}")
            return []
        reason = f"the bug's other failures could not be replayed: {error}"
        raise NotFixedError("inconclusive", reason) from error
    if time.monotonic() > deadline_s:
        reason = "the time ran out while the bug's other failures were replayed"
        raise NotFixedError("inconclusive", f"{reason}. {told}" if told else reason)
    note(told or "None fails.")
    return cleared


def _as_recorded(finding: FixReport, listed: "BugDetail", check: "CheckRequest") -> FixReport:
    """Says what the farm has made of a clean check, by the rules in `farm/bugs/states.py`.

    The build does not pass if the farm knows more against it than the check did.
    """
    bug, roads = listed.bug, {it.shape for it in listed.failures if it.job in check.cleared}
    if check.digest in listed.seen_in:
        reason = "it passes now, but the bug has been seen in this very build"
    elif any(each.shape not in roads for each in listed.failures if each.shape):
        reason = "it passes, but a result has just joined the bug (check it again)"
    else:
        if bug.state != "fixed":
            note(
                f"The fix is not recorded: this build is older than {bug.first_build}, in which "
                "the bug was first seen. If it is the fix, say --current, or run a night on it."
            )
        elif not bug.is_closed:
            note("The bug stays open until a night's build passes too, or you say --current.")
        return finding
    note(f"The fix is not recorded: {reason}.")
    return replace(finding, verdict="inconclusive", reason=reason)
