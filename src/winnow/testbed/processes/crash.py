"""Describes the unexpected exit of a controller's process, so that different crashes can be told
apart and the same crash can be recognised in a replay (see trace/crashes.py).
"""

from collections.abc import Sequence

from msgspec.structs import replace

from winnow.trace.crashes import TAIL_LINES, read_crash
from winnow.trace.violation import Violation, Witness


def crash_violation(
    replica: int, exit_status: int, log: Sequence[str], process: str = "", stale_lines: int = 0
) -> Violation:
    """Makes the `crash` violation for a process that exited, from its exit status and its log.

    If the controller has several processes, `process` names the one that exited, so that crashes of
    different ones are never taken for the same bug. The first `stale_lines` of the log were printed
    before the latest group of inputs.
    """
    kind = _kind_of(exit_status)
    reading = read_crash(log, kind, stale_lines)
    who, place = f"replica {replica}", reading.last_words.names
    if process:
        who, place = f"process {process} of {who}", f"{process}: {place}".rstrip(": ")
    text = f"{who} exited with {kind}" + (f": {reading.error}" if reading.error else "")
    last_words = replace(reading.last_words, process=process)
    return Violation("crash", (Witness(kind, place, text, last_words=last_words),))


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
