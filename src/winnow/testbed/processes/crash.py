"""Describes the unexpected exit of a controller's process, so that different crashes can be told
apart and the same crash can be recognised in a replay (see trace/crashes.py).
"""

from collections.abc import Sequence

from msgspec.structs import replace

from winnow.testbed.logs.log_files import LinePattern
from winnow.trace.crashes import SHORTENED_LINE, TAIL_LINES, read_crash, with_details
from winnow.trace.signal_dumps import FAULTS, OVERFLOW, endless_recursion, interrupted_function
from winnow.trace.violation import Violation, Witness

_LONGEST_NAME = 200


def crash_violation(
    replica: int,
    exit_status: int,
    log: Sequence[str],
    process: str = "",
    stale_lines: int = 0,
    pattern: str = "",
) -> Violation:
    """Makes the `crash` violation for a process that exited, from its exit status and its log.

    If the controller has several processes, `process` names the one that exited, so that crashes of
    different ones are never taken for the same bug. The first `stale_lines` of the log were printed
    before the latest group of inputs. `pattern` is the target's `crash_name`.
    """
    kind = _kind_of(exit_status)
    reading = read_crash(log, kind, stale_lines)
    name, line = _declared_name(pattern, log[stale_lines:]) if pattern else (None, "")
    who, place, error = (
        f"replica {replica}",
        name or reading.last_words.names,
        line or reading.error,
    )
    if process:
        who, place = f"process {process} of {who}", f"{process}: {place}".rstrip(": ")
    text = f"{who} exited with {kind}" + (f": {error}" if error else "")
    last_words = with_details(reading.last_words, log, stale_lines)
    interrupted = interrupted_function(log[stale_lines:]) if -exit_status in FAULTS else ""
    last_words = replace(last_words, process=process, declared=name, interrupted=interrupted)
    if -exit_status in FAULTS or OVERFLOW.search(reading.error):
        # A segfault outside the cycle may be any fault at the end of a deep walk.
        recursion = endless_recursion(log[stale_lines:])
        if interrupted in ("", *recursion):
            last_words = replace(last_words, recursion=recursion)
    return Violation("crash", (Witness(kind, place, text, last_words=last_words),))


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
