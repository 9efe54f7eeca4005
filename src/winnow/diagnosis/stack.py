"""Where in its source a replica crashed, as far as its log tells."""

import re
from itertools import takewhile

from winnow.trace.events import Trace

# Python prints the line's text too, which stays the same in a build where its number does not.
_PYTHON_FRAME = re.compile(r'File ".*?([^/"]+)", line \d+, in (\S+)(?:\n {4,}(?!File ")(.*))?')
_FRAME = re.compile(r"[\w$-]+\.(?:c|cc|cpp|h|hpp|go|rs|java|kt|scala|js|ts|rb|erl|ex|ml):\d+")


def stack_of(trace: Trace) -> list[str]:
    """Empty unless the trace ends in a crash whose error came with places in the source."""
    tail, error = _log_and_error(trace)
    if not error or error not in tail:
        return []
    before, _, after = tail.rpartition(error)
    return _python_frames(before) or _FRAME.findall(error + after)


def crash_output_of(trace: Trace) -> tuple[list[str], list[str]]:
    """The last lines of a replica that crashed: those before its error, and those that tell it."""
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
    """Of the replica that crashed. Another may have logged the same error, and lived."""
    violation = trace.summary.violation
    if violation is None or violation.invariant != "crash":
        return "", ""
    witness, tails = violation.witnesses[0], trace.summary.log_tails
    who, _, error = witness.text.partition(f"{witness.kind}: ")
    own = (tail for at, tail in enumerate(tails) if f"replica {at} " in who)
    return next(own, ""), error.strip()


def _python_frames(before_error: str) -> list[str]:
    """Only the indented lines just above the error, and not those of one that it lived through."""
    lines = takewhile(lambda line: line.startswith(" "), reversed(before_error.splitlines()))
    return [" ".join(frame) for frame in _PYTHON_FRAME.findall("\n".join([*lines][::-1]))]
