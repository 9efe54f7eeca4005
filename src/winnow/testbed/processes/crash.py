"""Describes the unexpected exit of a controller's process, so that different crashes can be told
apart and the same crash can be recognised in a replay (see trace/crashes.py).
"""

import re
import signal
from collections.abc import Sequence

from msgspec.structs import replace

from winnow.testbed.logs.log_files import LinePattern
from winnow.testbed.logs.uncaught import ends_uncaught, recursion_in
from winnow.testbed.system.deaths import UNREAD
from winnow.trace.crashes import (
    SHORTENED_LINE,
    TAIL_LINES,
    frame_in,
    masked,
    read_crash,
    with_details,
)
from winnow.trace.stacks import BAD_INSTRUCTIONS, CallStack
from winnow.trace.violation import Violation, Witness

_LONGEST_NAME = 200
_FAULTS = *BAD_INSTRUCTIONS, signal.SIGILL, signal.SIGABRT, signal.SIGTRAP, signal.SIGSYS
_ASSERTION = re.compile(r"(?i)\bassert(?:ion)?\b.*\bfailed\b|\bcheck failed\b")
_PYTHONS_STACK = re.compile(r"^Current thread 0x.*:\n((?:  File .*\n)+)", re.MULTILINE)


def crash_violation(
    replica: int,
    exit_status: int,
    log: Sequence[str],
    process: str = "",
    stale_lines: int = 0,
    pattern: str = "",
    stack: CallStack | None = None,
    pythons_stack: Sequence[str] = (),
) -> Violation:
    """Makes the `crash` violation for a process that ended, from its status, stack and log.

    If the controller has several processes, `process` names the one that exited, so that crashes of
    different ones are never taken for the same bug. The first `stale_lines` of the log were printed
    before the latest group of inputs. `pattern` is the target's `crash_name`.
    """
    kind, fresh = _kind_of(exit_status), [line[:SHORTENED_LINE] for line in log[stale_lines:]]
    reading = read_crash(log, kind, stale_lines)
    name, line = _declared_name(pattern, log[stale_lines:]) if pattern else (None, "")
    stack = stack or (UNREAD if -exit_status in _FAULTS else None)
    is_by_its_stack = -exit_status in BAD_INSTRUCTIONS
    assertion = next(filter(_ASSERTION.search, reversed(fresh)), "") if stack else ""
    raised = f"{masked(reading.error).partition(': ')[0][:_LONGEST_NAME]} in {reading.function}"
    words = replace(
        with_details(reading.last_words, log, stale_lines),
        process=process,
        declared=name,
        stack=stack,
        assertion="" if is_by_its_stack else masked(assertion)[:_LONGEST_NAME],
        interrupted=_pythons_function([*fresh, *pythons_stack]) if is_by_its_stack else "",
        recursion=recursion_in(reading.error, fresh),
        uncaught=raised if reading.function and ends_uncaught(fresh) else "",
    )
    function = words.interrupted or (stack.function if stack else "")
    place = (function if is_by_its_stack else "") or words.names or words.assertion or function
    who, place = f"replica {replica}", name or place
    if process:
        who, place = f"process {process} of {who}", f"{process}: {place}".rstrip(": ")
    error = line or (words.assertion and assertion.strip()) or reading.error
    text = f"{who} exited with {kind}" + (f": {error}" if error else "")
    text += f" ({stack})" if stack and stack.frames else ""
    return Violation("crash", (Witness(kind, place, text, last_words=words),))


def _pythons_function(log: Sequence[str]) -> str:
    """An interpreter's own stack is alike for all of a program's functions. `faulthandler` prints
    which of those was running, to the log or else for Winnow (see native/python_stack.c).
    """
    stacks = _PYTHONS_STACK.findall("".join(f"{line}\n" for line in log))
    lines = re.sub(r"(, line \d+) in ", r"\1, in ", "".join(stacks[-1:])).splitlines()
    return next((name for name, is_own in filter(None, map(frame_in, lines)) if is_own), "")


def _declared_name(pattern: str, log: Sequence[str]) -> tuple[str, str]:
    """The name that a target's `crash_name` gives to a crash, and the line that it is from.

    That is the last line which matches. Both are "" if none does.
    """
    search = LinePattern(pattern).search
    for line in reversed(log):
        if found := search(line):
            name = " ".join(filter(None, found.groupdict().values())) or found[0]
            return name[:_LONGEST_NAME], line[:SHORTENED_LINE].strip()
    return "", ""


def tail_with_the_error(log: Sequence[str], exit_status: int) -> list[str]:
    """The end of a crashed process's log. If its stack is so long that the error would be missing,
    the middle of the stack is left out instead.
    """
    at, half = read_crash(log, _kind_of(exit_status)).at, TAIL_LINES // 2
    if at >= len(log) - TAIL_LINES:
        return list(log[-TAIL_LINES:])
    return [*log[at : at + half], "\t...", *log[1 - half :]]


def _kind_of(exit_status: int) -> str:
    return f"signal {-exit_status}" if exit_status < 0 else f"status {exit_status}"
