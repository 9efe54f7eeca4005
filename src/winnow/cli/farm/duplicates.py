"""The command that lists the traces of a bug's duplicates which have no jobs."""

from typing import Annotated

import typer

from winnow.cli.connection import connect
from winnow.cli.output import example, finish

app = typer.Typer()


@app.command(epilog=example("winnow duplicates 3f9a1c07b2de"))
def duplicates(
    bug: Annotated[str, typer.Argument(metavar="BUG", help="A bug's id, or the start of it.")],
    after: Annotated[str | None, typer.Option(metavar="ID", help="Go on after this one.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=10_000, metavar="N", help="How many.")] = 100,
) -> None:
    """List the ids of a bug's failing traces that lie in packs.

    `winnow fetch ID` downloads one, and `winnow submit ID` minimizes it.
    """
    page = connect().duplicates(bug, after, limit)
    finish("\n".join(page.traces) or "No trace of this bug lies in a pack.", page)
