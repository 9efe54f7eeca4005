"""The commands that list a farm's bugs, and record what users decide about them."""

import time
from typing import Annotated, NoReturn

import typer

from winnow.cli.bug_line import describe_bug
from winnow.cli.connection import KeyOption, connect
from winnow.cli.farm.jobs import LISTED
from winnow.cli.output import example, finish
from winnow.farm.bugs.records import Bug, BugDetail, BugEdit, BugFilter, BugState
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

app = typer.Typer()

BugArgument = Annotated[str, typer.Argument(metavar="BUG", help="As `winnow bugs` lists it.")]


@app.command(
    epilog=example(
        "winnow bugs --hours 12",
        "winnow bugs --state new --search 'link down'",
        "winnow bugs 3f9a1c07b2de",
    )
)
def bugs(
    bug: Annotated[str | None, typer.Argument(metavar="[BUG]")] = None,
    hours: Annotated[
        float,
        typer.Option(min=0, metavar="H", help="A bug is new if first seen within H hours."),
    ] = 24,
    search: Annotated[
        str, typer.Option(metavar="WORDS", help="Only those with all of these words.")
    ] = "",
    state: Annotated[BugState | None, typer.Option(help="Only those in this state.")] = None,
    target: Annotated[str, typer.Option(metavar="NAME", help="Only those of this target.")] = "",
    invariant: Annotated[str, typer.Option(metavar="NAME", help="Only those that break it.")] = "",
    build: Annotated[
        str, typer.Option(metavar="LABEL", help="Only those seen in this build (label or digest).")
    ] = "",
) -> None:
    """List the farm's distinct bugs, or one bug's failures.

    Two failures are one bug if they show the same mistake of the controller, in the same
    circumstances. Different inputs may lead to one bug, and are listed as its triggers.
    """
    client = connect()
    if bug is not None:
        detail = client.bug(bug)
        finish(_describe_failures(detail), detail)
    wanted = BugFilter(search, state, target, invariant, build)
    listing = client.bugs(max(time.time() - 3600 * hours, 0), wanted)
    nothing = "No bug has been found." if wanted == BugFilter() else "No bug is like that."
    lines = [*map(describe_bug, listing.bugs)] or [nothing]
    runs = listing.runs
    lines.append(runs.warning() or f"Runs: {runs.clean:,} clean, {runs.failing:,} failing.")
    lines += [
        f"{counted(each.runs, 'run')} of {each.target}: {each.reason}" for each in runs.setbacks
    ]
    finish("\n".join(lines), listing)


@app.command(epilog=example("winnow builds"))
def builds() -> None:
    """List the builds that the farm has fuzzed, oldest first."""
    stored = list(dict.fromkeys(connect().builds()))
    lines = [f"{each.build.digest[:12]}  {each.target}  {each.build.label}" for each in stored]
    finish("\n".join(lines) or "There are none.", {"builds": stored})


@app.command(epilog=example("winnow rename 3f9a1c 'A flap is lost while it is replicated'"))
def rename(
    bug: BugArgument,
    title: Annotated[str, typer.Argument(metavar="TITLE", help="An empty one takes it away.")],
    key: KeyOption = "",
) -> None:
    """Give a bug a title, which lists and pages show in place of Winnow's own description."""
    _edit(bug, BugEdit(title=title.strip()), key)


@app.command(epilog=example("winnow link 3f9a1c https://tracker.example.org/NET-412"))
def link(
    bug: BugArgument,
    ticket: Annotated[
        str, typer.Argument(metavar="TICKET", help="A URL or a name. An empty one takes it away.")
    ],
    key: KeyOption = "",
) -> None:
    """Link a bug to its ticket."""
    _edit(bug, BugEdit(ticket=ticket.strip()), key)


@app.command(epilog=example("winnow assign 3f9a1c routing-lead"))
def assign(
    bug: BugArgument,
    owner: Annotated[
        str,
        typer.Argument(
            metavar="OWNER", help="A name, or a login on GitHub. An empty one takes it away."
        ),
    ],
    key: KeyOption = "",
) -> None:
    """Say who is to fix a bug."""
    _edit(bug, BugEdit(owner=owner.strip().removeprefix("@")), key)


@app.command(epilog=example("winnow mute 3f9a1c --reason 'Waits for the new election code'"))
def mute(
    bug: BugArgument,
    reason: Annotated[str, typer.Option(metavar="TEXT", help="Shown beside the bug.")],
    key: KeyOption = "",
) -> None:
    """Silence a bug.

    It is still counted, but is not announced, and does not make `winnow night` or `winnow regress`
    fail.
    """
    if not reason.strip():
        raise BadInputError("--reason: say why, for whoever finds the bug muted")
    _edit(bug, BugEdit(muted=reason.strip()), key)


@app.command(epilog=example("winnow unmute 3f9a1c"))
def unmute(bug: BugArgument, key: KeyOption = "") -> None:
    """Undo `winnow mute`."""
    _edit(bug, BugEdit(muted=""), key)


def _edit(bug: str, edit: BugEdit, key: str) -> NoReturn:
    edited = connect().edit(bug, edit, key)
    finish("\n".join(_describe_record(edited)), edited)


@app.command(epilog=example("winnow merge 3f9a1c07b2de 81d0c4e6a975"))
def merge(
    bugs: Annotated[
        list[str], typer.Argument(metavar="BUG...", help="As `winnow bugs` lists them.")
    ],
    into: Annotated[str, typer.Argument(metavar="INTO", help="The bug that they become part of.")],
    key: KeyOption = "",
) -> None:
    """Make several bugs one. Later failures of any of them go to it too.

    If INTO is muted, they are all muted. Otherwise none of them is.
    """
    client = connect()
    if len(bugs) > 1:  # each is a request of its own, so a mistyped id must be found first
        for bug in bugs:
            client.bug(bug).bug.require_sorted()
    for bug in bugs:
        merged = client.merge(bug, into, key)
    finish("\n".join(_describe_record(merged)), merged)


@app.command(
    epilog=example("winnow split 3f9a1c07b2de 5c1e0a7b9d3f42e68a10", "winnow split 81d0c4e6a975")
)
def split(
    bug: BugArgument,
    jobs: Annotated[
        list[str] | None, typer.Argument(metavar="[JOB]...", help="The failures to take out.")
    ] = None,
    key: KeyOption = "",
) -> None:
    """Make a new bug of some of a bug's failures; or, with no jobs, undo the merges into it."""
    made = connect().split(bug, jobs or (), key)
    finish(describe_bug(made), made)


def _describe_record(bug: Bug) -> list[str]:
    check = bug.check
    facts = {
        "Ticket": bug.ticket,
        "Owner": bug.owner,
        "Muted": bug.muted,
        "Brought in by": " or ".join(map(str, bug.brought_in)),
        "First seen in": bug.first_build,
        "Last seen in": bug.last_build,
        "Fixed in": bug.fixed_build,
        "Came back in": bug.back_build,
        "Last checked in": check and f"{check.checked_build}: {check.verdict}: {check.reason}",
    }
    told = [f"  {name:<16} {value}" for name, value in facts.items() if value]
    roads = [f"  {counted(each.results, 'result')} by: {each.shape}" for each in bug.roads]
    return [describe_bug(bug), f"  {bug.symptom}", *told, *roads]


def _describe_failures(detail: BugDetail) -> str:
    bug = detail.bug
    lines = _describe_record(bug)
    if bug.inputs is not None:
        lines.append(f"  Its smallest trace: winnow fetch {bug.bug} -o {bug.bug}.trace")
    lines += [
        f"{each.job}  {each.state:<13}  {each.build or ''}  {each.shape or ''}"
        + "never examined" * each.is_unexamined
        + f" ({each.count:,} in packs)" * each.is_packed
        + (" (in doubt: see `winnow status`)" if each.is_in_doubt else "")
        for each in detail.failures[:LISTED]
    ]
    if more := sum(each.count for each in detail.failures[LISTED:]):
        lines.append(f"and {more:,} more (--json gives them all)")
    if any(each.is_packed for each in detail.failures):
        lines.append(f"`winnow duplicates {bug.bug}` lists the traces that lie in packs.")
    return "\n".join(lines)
