"""What every command shares: exit statuses, `--json`, and where text goes.

With `--json`, stdout gets one JSON object and nothing else.
"""

import json
import re
import sys
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import NoReturn

import msgspec
import typer

from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Verdict

# Control characters are never printed. Logs and traces come from other people's programs, and an
# escape sequence in them must not act on the user's terminal.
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

    @classmethod
    def of(cls, verdict: Verdict) -> "Status":
        return cls(verdict.exit_status)


class CommandError(Exception):
    """Ends a command with this text on stderr, and this status."""

    def __init__(self, text: str, status: Status) -> None:
        super().__init__(text)
        self.status = status


@dataclass
class Invocation:
    """The options of the current command that are needed to report its result or its failure."""

    wants_json: bool = False
    is_urgent: bool = False
    key: str | None = None  # with which a request whose outcome is unknown can be repeated


invocation = Invocation()


def example(*commands: str) -> str:
    """The examples at the end of a command's help."""
    return "\b\nExample:\n" + "\n".join(f"  {command}" for command in commands)


def printable(text: str) -> str:
    """Replaces control characters, and escapes those that the locale's encoding lacks."""
    plain = _UNPRINTABLE.sub("\N{REPLACEMENT CHARACTER}", text)
    return plain.encode(_encoding(), "backslashreplace").decode(_encoding())


def _encoding() -> str:
    return getattr(sys.stdout, "encoding", None) or "utf-8"  # it may be closed, or be no file


def note(text: str) -> None:
    """Prints progress or a warning, always on stderr. If that is full or closed, the command goes
    on without it, since its result does not depend on it.
    """
    with suppress(OSError):
        print(printable(text), file=sys.stderr, flush=True)


def tell_result(text: str, result: object) -> None:
    """Prints a result in words. With `--json` those go to stderr, and `result` to stdout.

    `result` is a record or a dictionary, whose values may be records too.
    """
    if text and invocation.wants_json:
        note(text)
    elif text:
        print(printable(text), flush=True)
    if invocation.wants_json:
        encoded = msgspec.json.encode(result).decode()
        print(encoded if _encoding() == "utf-8" else json.dumps(json.loads(encoded)), flush=True)


def finish(text: str, result: object, status: Status = Status.DONE) -> NoReturn:
    """Ends a command with its result, which `tell_result` prints, and this exit status."""
    try:
        tell_result(text, result)
    except OSError as error:
        if status == Status.DONE or isinstance(error, BrokenPipeError):
            raise
        note(f"{text}\nThat could not be written to stdout: {error.strerror}".lstrip())
    raise typer.Exit(status)


def made_folder(path: Path) -> Path:
    try:
        path.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise BadInputError(f"{path}: cannot be made: {error.strerror}") from error
    return path
