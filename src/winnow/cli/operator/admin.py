"""The commands `winnow token` and `winnow workers`, which manage API tokens and list workers."""

import secrets
import time
from collections import Counter
from typing import Annotated, Literal

import typer

from winnow.cli.connection import connect
from winnow.cli.output import Status, example, finish, note
from winnow.farm.model.pools import voice_of
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

app = typer.Typer()
tokens = typer.Typer(
    no_args_is_help=True,
    help="Make, list and revoke tokens, with no restart. This needs an admin token.",
    epilog=example("winnow token make nightly-ci --right submit"),
)
app.add_typer(tokens, name="token")

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="Who will use the token.")]


@tokens.command(epilog=example("winnow token make nightly-ci --right submit"))
def make(
    name: NameArgument,
    right: Annotated[
        Literal["read", "submit", "admin", "join"],
        typer.Option(
            help="Whoever may submit can run programs on the workers. Machines enrol with a token "
            "that may join."
        ),
    ] = "read",
    team: Annotated[
        str | None, typer.Option(help="Whose work it sees, and adds to. Default: your own team.")
    ] = None,
) -> None:
    """Make a token, and print its secret. The farm keeps only a hash of it."""
    secret = secrets.token_hex(24)
    made = connect().make_token(name, right, secret, team)
    note(f"The token {name!r} may {right}. Its secret is not shown again:")
    finish(
        secret, {"name": name, "right": right, "team": made.team, "secret": secret, "token": secret}
    )


@tokens.command("list", epilog=example("winnow token list"))
def list_tokens() -> None:
    """List the tokens that are in force."""
    found = connect().tokens()
    lines = []
    for token in found:
        day = time.strftime("%Y-%m-%d", time.localtime(token.made_unix_s))
        origin = f"made by {token.made_by} on {day}" if token.made_by else "in coordinator.json"
        lines.append(f"{token.name:24} {token.right:7} {token.team:12} {origin}")
    finish("\n".join(lines), {"tokens": found})


@tokens.command(epilog=example("winnow token revoke nightly-ci"))
def revoke(name: NameArgument) -> None:
    """End a token, and sign out whoever uses it on the pages.

    This also works for the tokens in coordinator.json.
    """
    connect().revoke_token(name)
    finish(f"The token {name!r} is revoked.", {"name": name})


@app.command(epilog=example("winnow teams", "winnow teams routing --weight 2"))
def teams(
    team: Annotated[str | None, typer.Argument(help="The team whose weight is set.")] = None,
    weight: Annotated[
        float | None,
        typer.Option(min=0.01, max=1000, help="Its part of the workers. Each team begins with 1."),
    ] = None,
) -> None:
    """List the teams that share the farm, or set the weight of one."""
    if (team is None) != (weight is None):
        raise BadInputError("to set a weight, give both the team and --weight")
    listing = connect().weigh_team(team, weight) if team and weight else connect().teams()
    finish("\n".join(f"{each.team:24} weight {each.weight:g}" for each in listing.teams), listing)


@app.command(epilog=example("winnow workers", "winnow workers --revoke w7"))
def workers(
    # This clears the list, and the alert, of workers that are gone; that gain was not measured. It
    # is off because a worker that has died would go unnoticed. Turn it on once you have retired
    # machines. See journal/operating.md.
    forget_missing: Annotated[
        bool, typer.Option("--forget-missing", help="Take the missing workers off the list.")
    ] = False,
    revoke: Annotated[
        str | None,
        typer.Option(
            metavar="MACHINE", help="Shut this machine out for good. Give its host or id."
        ),
    ] = None,
    take_back: Annotated[
        str | None,
        typer.Option(metavar="ID", help="Let in this new key of a host that has been revoked."),
    ] = None,
) -> None:
    """List each worker, with its machine and its version. Exits with 3 if any is missing."""
    client = connect()
    listing = client.revoke_machine(revoke) if revoke else client.workers()
    listing = client.take_machine_back(take_back) if take_back else listing
    listing = client.forget_missing_workers() if forget_missing else listing
    found = listing.workers
    lines = [
        f"{each.name:32} {each.state:8} {each.version:10} {each.machine:24} {each.host}"
        for each in found
    ]
    states = Counter(each.state for each in found)
    lines.append(f"{counted(states['present'], 'worker')} present, {states['missing']} missing.")
    lines += [f"Revoked: {', '.join(listing.revoked)}."] if listing.revoked else []
    if revoke and any(
        each.state == "revoked" and voice_of(each.machine) != each.machine for each in found
    ):
        lines.append("With its pool's token, it can join under another name: revoke that too.")
    lines += [listing.shortage] if listing.shortage else []
    status = Status.REFUSED if states["missing"] and not (revoke or take_back) else Status.DONE
    finish("\n".join(lines), listing, status)
