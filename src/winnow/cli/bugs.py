"""`winnow bugs`, `winnow merge` and `winnow split`."""

import time
import uuid
from typing import Annotated

import msgspec
import typer

from winnow.cli.jobs import LISTED, KeyOption, at_the_farm
from winnow.cli.output import JsonFlag, counted, example, finish
from winnow.farm.triage.records import Bug, BugDetail

app = typer.Typer()

BugArgument = Annotated[str, typer.Argument(metavar="BUG", help="As `winnow bugs` lists it.")]


@app.command(epilog=example("winnow bugs --hours 12", "winnow bugs 3f9a1c07b2de"))
def bugs(
    bug: Annotated[str | None, typer.Argument(metavar="[BUG]")] = None,
    hours: Annotated[
        float,
        typer.Option(min=0, metavar="H", help="A bug is new if it was first seen this lately."),
    ] = 24,
    as_json: JsonFlag = False,
) -> None:
    """List the farm's distinct bugs, or one bug's failures.

    Two failures are one bug if they break the same invariant in the same way, and their minimal
    traces have the same shape, or one is the other with some inputs more.
    """
    with at_the_farm(as_json) as client:
        if bug is not None:
            detail = client.bug(bug)
            finish(_describe_failures(detail), msgspec.structs.asdict(detail), as_json)
        listing = client.bugs(max(time.time() - 3600 * hours, 0))
    lines = [*map(describe_bug, listing.bugs)] or ["No bug has been found."]
    runs = listing.runs
    lines.append(runs.warning() or f"Runs: {runs.clean:,} clean, {runs.failing:,} failing.")
    lines += [
        f"{counted(each.runs, 'run')} of {each.target}: {each.reason}" for each in runs.setbacks
    ]
    finish("\n".join(lines), msgspec.structs.asdict(listing), as_json)


@app.command(epilog=example("winnow merge 3f9a1c07b2de 81d0c4e6a975"))
def merge(
    bugs: Annotated[
        list[str], typer.Argument(metavar="BUG...", help="As `winnow bugs` lists them.")
    ],
    into: Annotated[str, typer.Argument(metavar="INTO", help="The bug that they become part of.")],
    key: KeyOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Make several bugs one. Later failures of any of them go to it too."""
    key = key or uuid.uuid4().hex
    with at_the_farm(as_json, key) as client:
        for bug in bugs:
            merged = client.merge(bug, into, key)
    finish(describe_bug(merged), msgspec.structs.asdict(merged), as_json)


@app.command(
    epilog=example("winnow split 3f9a1c07b2de 5c1e0a7b9d3f42e68a10", "winnow split 81d0c4e6a975")
)
def split(
    bug: BugArgument,
    jobs: Annotated[
        list[str] | None, typer.Argument(metavar="[JOB]...", help="The failures to take out.")
    ] = None,
    key: KeyOption = None,
    as_json: JsonFlag = False,
) -> None:
    """Make a new bug of some of a bug's failures; or, with no jobs, undo the merges into it."""
    key = key or uuid.uuid4().hex
    with at_the_farm(as_json, key) as client:
        made = client.split(bug, jobs or (), key)
    finish(describe_bug(made), msgspec.structs.asdict(made), as_json)


def describe_bug(bug: Bug) -> str:
    what = bug.shape or bug.symptom
    if bug.state == "unsorted":
        what = f"no minimal trace, {counted(bug.open_jobs, 'job')} at work"
    elif bug.shapes > 1:
        what += f" (and {counted(bug.shapes - 1, 'other shape')})"
    failures = counted(bug.failures, "failure")
    return f"{bug.bug}  {bug.state:<9}  {failures:>14}  {bug.invariant} in {bug.target}: {what}"


def _describe_failures(detail: BugDetail) -> str:
    bug = detail.bug
    lines = [describe_bug(bug), f"  {bug.symptom}"]
    if bug.check:
        lines.append(
            f"  Checked against {bug.check.build}: {bug.check.verdict}: {bug.check.reason}"
        )
    if bug.inputs is not None:
        lines.append(f"  Its smallest trace: winnow fetch {bug.job} -o {bug.bug}.trace")
    lines += [
        f"{each.job}  {each.state:<13}  {each.shape or ''}" for each in detail.failures[:LISTED]
    ]
    if bug.failures > LISTED:
        lines.append(f"and {bug.failures - LISTED:,} more (--json gives them all)")
    return "\n".join(lines)
