"""Describes the unexpected exit of a controller's process, so that different crashes can be told
apart and the same crash can be recognised in a replay.
"""

import re
from collections.abc import Sequence

from winnow.trace.violation import Violation, Witness

_FATAL = re.compile(r"exception|panic|fatal|assert|abort|(?<!de)fault", re.IGNORECASE)
_ERROR = re.compile(r"error", re.IGNORECASE)
_PYTHON_FRAME = re.compile(r'\s*File ".*", line \d+, in (\S+)')
_GO_PANIC = re.compile(r"panic: |fatal error: ")
_VALUE = re.compile(r"""'[^']*'|"[^"]*"|[\w:./-]*\d[\w:./-]*""")
_LINES_SEARCHED = 12
_MAX_PLACE_CHARS = 200


def crash_violation(
    replica: int, exit_status: int, log_tail: Sequence[str], process: str = ""
) -> Violation:
    """Makes the `crash` violation for a process that exited, from its exit status and the last
    error in its log. If the controller has several processes, `process` names the one that exited,
    so that crashes of different ones are never taken for the same bug.
    """
    kind = f"signal {-exit_status}" if exit_status < 0 else f"status {exit_status}"
    # A signal handler's "terminating with signal 11" is ignored. It adds nothing, and the process
    # sometimes dies before printing it, which would make one crash look like two.
    repeats_it = re.compile(rf"\bsignal {-exit_status}\b")
    error, function = _last_error([line for line in log_tail if not repeats_it.search(line)])
    place = _VALUE.sub("#", error)[:_MAX_PLACE_CHARS] + (f" in {function}" if function else "")
    who = f"replica {replica}"
    if process:
        who, place = f"process {process} of {who}", f"{process}: {place}".rstrip(": ")
    text = f"{who} exited with {kind}" + (f": {error}" if error else "")
    return Violation("crash", (Witness(kind=kind, place=place, text=text),))


def _last_error(lines: Sequence[str]) -> tuple[str, str]:
    """Finds the last line of a log that reports an error, and the function that raised it if the
    log shows that.
    """
    frames = [at for at, line in enumerate(lines) if _PYTHON_FRAME.match(line)]
    if frames and len(lines) - frames[-1] <= _LINES_SEARCHED:
        function = lines[frames[-1]].split()[-1]
        for line in lines[frames[-1] + 1 :]:
            if line and not line[0].isspace():
                return line, function
    if panics := [line for line in lines if _GO_PANIC.match(line)]:
        return panics[0].strip(), ""  # Go prints it above a stack trace that may be long
    # A controller survives many errors, so a mere error counts only if nothing was logged after it.
    said = [line for line in lines[-_LINES_SEARCHED:] if line.strip()]
    last_words = [line for line in said if not line[0].isspace()][-1:]
    errors = [line for line in said if _FATAL.search(line)]
    errors += [line for line in last_words if _ERROR.search(line)]
    return (errors[-1].strip() if errors else ""), ""
