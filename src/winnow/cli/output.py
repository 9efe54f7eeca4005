"""What every command shares: exit statuses, `--json`, and where text goes.

With `--json`, stdout gets one JSON object and nothing else.
"""

import re
import sys
from collections.abc import Mapping
from enum import IntEnum
from pathlib import Path
from typing import Annotated, NoReturn, TextIO

import msgspec
import typer

from winnow.trace.errors import BadInputError

JSON_WANTED = "winnow.json"

# Logs and traces come from other people's programs, and must not steer the user's terminal.
_UNPRINTABLE = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\ud800-\udfff]")


class Status(IntEnum):
    DONE = 0
    VIOLATION = 1
    BAD_INPUT = 2
    REFUSED = 3  # or unreachable
    NOT_CERTIFIED = 4
    INTERNAL_ERROR = 70  # EX_SOFTWARE
    INTERRUPTED = 130  # as a shell reports SIGINT
    OUTPUT_CLOSED = 141  # as a shell reports SIGPIPE


class CommandError(Exception):
    """Ends a command with this text on stderr, and this status."""

    def __init__(self, text: str, status: Status) -> None:
        super().__init__(text)
        self.status = status


def _remember_json(context: typer.Context, as_json: bool) -> bool:
    context.meta[JSON_WANTED] = as_json
    return as_json


JsonFlag = Annotated[
    bool,
    typer.Option(
        "--json",
        is_eager=True,  # so that a mistake in an argument before it is told in JSON too
        callback=_remember_json,
        help="Print one JSON object on stdout, and all else on stderr.",
    ),
]


def example(*commands: str) -> str:
    """The epilog of a command's help."""
    return "\b\nExample:\n" + "\n".join(f"  {command}" for command in commands)


def printable(text: str) -> str:
    return _UNPRINTABLE.sub("\N{REPLACEMENT CHARACTER}", text)


def note(text: str) -> None:
    """Progress and warnings, which always go to stderr."""
    _print(text, sys.stderr)


def say(text: str, as_json: bool = False) -> None:
    """A result in words: on stdout, unless that is kept for JSON."""
    _print(text, sys.stderr if as_json else sys.stdout)


def print_json(result: Mapping[str, object]) -> None:
    """The values may be records."""
    print(msgspec.json.encode(result).decode(), flush=True)


def finish(
    text: str, result: Mapping[str, object], as_json: bool, status: Status = Status.DONE
) -> NoReturn:
    """Ends a command with its result, in words and if wanted as JSON."""
    if text:
        say(text, as_json)
    if as_json:
        print_json(result)
    raise typer.Exit(status)


def write_file(path: Path, content: bytes) -> None:
    try:
        path.write_bytes(content)
    except OSError as error:
        raise BadInputError(f"{path}: cannot be written: {error.strerror}") from error


def _print(text: str, stream: TextIO) -> None:
    print(printable(text), file=stream, flush=True)
