"""Reads from a crashed replica's log where in its source it crashed."""

import re
from itertools import takewhile

from winnow.trace.events import Trace

# Python prints the line's text too, which stays the same when an edit changes its number.
_PYTHON_FRAME = re.compile(r'File ".*?([^/"]+)", line \d+, in (\S+)(?:\n {4,}(?!File ")(.*))?')
_FRAME = re.compile(r"[\w$-]+\.(?:c|cc|cpp|h|hpp|go|rs|java|kt|scala|js|ts|rb|erl|ex|ml):\d+")


def stack_of(trace: Trace) -> list[str]:
    """The frames of the stack that a crashed replica printed. Empty if it printed none."""
    tail, error = _log_and_error(trace)
    if not error or error not in tail:
        return []
    before, _, after = tail.rpartition(error)
    return _python_frames(before) or _FRAME.findall(error + after)


def crash_output_of(trace: Trace) -> tuple[list[str], list[str]]:
    """Returns the last lines that a crashed replica printed, in two parts: those before its error,
    and the error itself with its stack trace.
    """
    tail, error = _log_and_error(trace)
    lines = tail.splitlines()
    start = max(
        (at for at, line in enumerate(lines) if error and error in line), default=len(lines)
    )
    # Python prints its stack above the error, indented under a heading. Most others print it below.
    if start and lines[start - 1].startswith(" ") and lines[start:]:
        start = max((at for at in range(start) if not lines[at].startswith(" ")), default=0)
    return lines[:start], lines[start:]


def _log_and_error(trace: Trace) -> tuple[str, str]:
    """The end of the crashed replica's log, and its error. Only that replica's log is read,
    since another may have logged the same error and survived it."""
    violation = trace.summary.violation
    if violation is None or violation.invariant != "crash":
        return "", ""
    witness, tails = violation.witnesses[0], trace.summary.log_tails
    who, _, error = witness.text.partition(f"{witness.kind}: ")
    own = (tail for at, tail in enumerate(tails) if f"replica {at} " in who)
    return next(own, ""), error.strip()


def _python_frames(before_error: str) -> list[str]:
    """The frames of the Python traceback just above the error, and not those of any earlier
    error that the replica survived."""
    lines = takewhile(lambda line: line.startswith(" "), reversed(before_error.splitlines()))
    return [" ".join(frame) for frame in _PYTHON_FRAME.findall("\n".join([*lines][::-1]))]
