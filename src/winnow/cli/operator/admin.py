"""`winnow token` and `winnow workers`."""

import secrets
import time
from collections import Counter
from typing import Annotated, Literal

import typer

from winnow.cli.farm.jobs import at_the_farm
from winnow.cli.output import JsonFlag, Status, example, finish, note
from winnow.trace.words import counted

app = typer.Typer()
tokens = typer.Typer(
    no_args_is_help=True,
    help="Make, list and revoke tokens, with no restart. It takes an admin's token.",
    epilog=example("winnow token make nightly-ci --right submit"),
)
app.add_typer(tokens, name="token")

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="Of a person or a service.")]


@tokens.command(epilog=example("winnow token make nightly-ci --right submit"))
def make(
    name: NameArgument,
    right: Annotated[
        Literal["read", "submit", "admin"],
        typer.Option(help="Whoever may submit can run programs on the workers."),
    ] = "read",
    as_json: JsonFlag = False,
) -> None:
    """Make a token, and print its secret. The farm keeps only a hash of it."""
    secret = secrets.token_hex(24)
    with at_the_farm(as_json) as client:
        client.make_token(name, right, secret)
    note(f"The token {name!r} may {right}. Its secret is not shown again:")
    finish(secret, {"name": name, "right": right, "token": secret}, as_json)


@tokens.command("list", epilog=example("winnow token list"))
def list_tokens(as_json: JsonFlag = False) -> None:
    """List the tokens that are in force."""
    import msgspec

    with at_the_farm(as_json) as client:
        found = client.tokens()
    lines = []
    for token in found:
        day = time.strftime("%Y-%m-%d", time.localtime(token.made_unix_s))
        origin = f"made by {token.made_by} on {day}" if token.made_by else "in coordinator.json"
        lines.append(f"{token.name:24} {token.right:7} {origin}")
    finish("\n".join(lines), {"tokens": msgspec.to_builtins(found)}, as_json)


@tokens.command(epilog=example("winnow token revoke nightly-ci"))
def revoke(name: NameArgument, as_json: JsonFlag = False) -> None:
    """End a token, and its sessions on the pages. One from the coordinators' file too."""
    with at_the_farm(as_json) as client:
        client.revoke_token(name)
    finish(f"The token {name!r} is revoked.", {"name": name}, as_json)


@app.command(epilog=example("winnow workers", "winnow workers --revoke w7"))
def workers(
    forget_missing: Annotated[
        bool, typer.Option("--forget-missing", help="Their machines are gone for good.")
    ] = False,
    revoke: Annotated[
        str | None,
        typer.Option(metavar="MACHINE", help="Shut out that identity, or that host's, for good."),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """List each worker, with its machine and its version. Exits with 3 if any is missing."""
    import msgspec

    with at_the_farm(as_json) as client:
        listing = client.revoke_machine(revoke) if revoke else client.worker_listing()
        listing = client.forget_missing_workers() if forget_missing else listing
    found = listing.workers
    lines = [
        f"{each.name:32} {each.state:8} {each.version:10} {each.machine:24} {each.host}"
        for each in found
    ]
    states = Counter(each.state for each in found)
    lines.append(f"{counted(states['present'], 'worker')} present, {states['missing']} missing.")
    lines += [f"Revoked: {', '.join(listing.revoked)}."] if listing.revoked else []
    lines += [listing.shortage] if listing.shortage else []
    status = Status.REFUSED if states["missing"] and not revoke else Status.DONE
    finish("\n".join(lines), msgspec.to_builtins(listing), as_json, status)
