"""Wherever a command reads a trace, the id of a farm's trace, job or bug will do too."""

import os
import re
from pathlib import Path
from typing import Annotated

import typer

from winnow.cli.output import CommandError, Status, note, write_file


def is_an_id(word: str) -> bool:
    """A file of that name comes first."""
    return bool(re.fullmatch("[0-9a-f]{4,64}", word)) and not Path(word).exists()


def _fetched(context: typer.Context, path: Path) -> Path:
    """It is kept as a file, since the commands that a page or a story suggests must name one."""
    if context.resilient_parsing or not (is_an_id(str(path)) and os.environ.get("WINNOW_URL")):
        return path
    from winnow.farm.client import Client, FarmError

    try:
        data = Client.from_environment().fetch(str(path))
    except FarmError as error:
        raise CommandError(f"refused: {error}", Status.REFUSED) from error
    file = Path(f"{path}.trace")
    write_file(file, data)
    note(f"Fetched it from the farm, as {file}.")
    return file


TraceArgument = Annotated[
    Path,
    typer.Argument(
        metavar="TRACE",
        callback=_fetched,
        help="A recording or a result; or the id of a farm's trace, job or bug.",
    ),
]
