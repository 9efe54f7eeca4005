"""Wherever a command reads a trace, the id of a farm's trace, job or bug will do too."""

import os
import re
from itertools import count
from pathlib import Path
from typing import Annotated

import typer

from winnow.cli.connection import connect
from winnow.cli.output import note
from winnow.trace.saving import save


def is_an_id(word: str) -> bool:
    """Whether a command's argument looks like the id of something on a farm, and is no
    file's name.
    """
    return (
        bool(re.fullmatch("[0-9a-f]{4,64}(-[0-9]+-[0-9a-f]{16})?", word))
        and not Path(word).exists()
    )


def _fetched(context: typer.Context, path: Path) -> Path:
    """Downloads the trace if `path` is really an id on the farm, and returns the file to read.

    The file is kept in the current folder, so that commands which Winnow suggests in its output can
    name it. It replaces no other file, which may be the user's only copy of a failure.

    A command that needs the trace's build also gets its bundle, which may be large.
    """
    if context.resilient_parsing or not (is_an_id(str(path)) and os.environ.get("WINNOW_URL")):
        return path
    client = connect()
    data = client.fetch(str(path))
    files = (Path(f"{path}-{each}.trace" if each > 1 else f"{path}.trace") for each in count(1))
    file = next(it for it in files if not it.exists() or (it.is_file() and it.read_bytes() == data))
    save(file, data)
    if context.info_name in ("replay", "minimize") or context.params.get("kind") == "standalone":
        client.fetch_bundle_of(data)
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
