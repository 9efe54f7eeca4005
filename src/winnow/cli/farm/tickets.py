"""`winnow tickets`: files the farm's bugs as GitHub issues, and keeps those up to date."""

import os
import re
from typing import Annotated

import typer

from winnow.cli.connection import connect
from winnow.cli.output import CommandError, Status, example, finish
from winnow.farm.bugs.records import Bug
from winnow.trace.errors import BadInputError

app = typer.Typer()


@app.command(
    epilog=example(
        "GITHUB_TOKEN=... winnow tickets example/controller",
        "GITHUB_TOKEN=... winnow tickets example/controller 3f9a1c",
    )
)
def tickets(
    repository: Annotated[str, typer.Argument(metavar="OWNER/NAME", help="A GitHub repository.")],
    bugs: Annotated[
        list[str] | None, typer.Argument(metavar="[BUG]...", help="Default: all of the farm's.")
    ] = None,
    target: Annotated[str, typer.Option(metavar="NAME", help="Only this target's bugs.")] = "",
    most_new: Annotated[
        int, typer.Option(min=0, metavar="N", help="File no more new issues than this.")
    ] = 10,
) -> None:
    """File a GitHub issue for each bug, keep it up to date, and close it once the bug is fixed.

    Run it after each night. It needs a token that may write the repository's issues, in
    GITHUB_TOKEN. For GitHub Enterprise Server, set GITHUB_API_URL as well.
    """
    from winnow.farm.client import RefusedError
    from winnow.farm.tickets.github import GitHub, GitHubError
    from winnow.farm.tickets.keeping import TicketKeeper
    from winnow.minimize.certificate import read_certificate
    from winnow.report.story import story_of
    from winnow.trace.file import parse_trace

    token = os.environ.get("GITHUB_TOKEN", "").strip()
    if not token or not re.fullmatch(r"[\w.-]+/[\w.-]+", repository):
        raise BadInputError("name the repository as OWNER/NAME, and set GITHUB_TOKEN")
    if not (token.isascii() and token.isprintable()):
        raise BadInputError("GITHUB_TOKEN has a character that no token has, such as a curly quote")
    github = GitHub(os.environ.get("GITHUB_API_URL", "https://api.github.com"), repository, token)

    def tell(bug: Bug) -> str:
        if bug.inputs is None:  # none of its failures has a result
            return bug.symptom
        result = parse_trace(client.fetch(bug.job))
        certificate = read_certificate(result.attachments)
        story = story_of(result, certificate, f"{bug.bug}.trace") if certificate else [bug.symptom]
        return "\n".join(story)

    rows, lines = [], []
    client = connect()
    chosen = [client.bug(each).bug for each in bugs] if bugs else client.bugs().bugs
    for each in chosen if bugs else ():
        each.require_sorted()
    try:
        keeper = TicketKeeper(github, client.urls[0], tell, client.edit_as_seen)
    except GitHubError as error:
        raise CommandError(f"GitHub: {error}", Status.REFUSED) from error
    for name in {each.bug: each for each in chosen if not target or each.is_of(target)}:
        bug = client.bug(name).bug  # people go on editing and merging while the command runs
        if bug.bug != name:
            continue
        is_wanted = bool(bugs) or bug.state not in ("unsorted", "muted", "fixed")
        try:
            kept, done = keeper.keep(bug, may_file=is_wanted and most_new > 0)
            refusal = ""
        except (GitHubError, BadInputError, RefusedError) as error:
            # One bad owner, or one lost result, must not hold up the other bugs.
            kept, done, refusal = client.bug(bug.bug).bug, [], str(error)
        most_new -= kept.ticket != bug.ticket or bool(refusal and not kept.ticket)
        if kept.ticket or is_wanted:
            rows.append({"bug": bug.bug, "ticket": kept.ticket, "done": done, "error": refusal})
            nothing = "no change" if kept.ticket else "not filed yet, because of --most-new"
            lines.append(f"{bug.bug}  {kept.ticket}  {refusal or ', '.join(done) or nothing}")
    status = Status.REFUSED if any(each["error"] for each in rows) else Status.DONE
    finish("\n".join(lines) or "No bug needs an issue.", {"tickets": rows}, status)
