"""Notices that the kernel has killed a process because memory had run out."""

import re
import signal
from contextlib import suppress
from pathlib import Path

from winnow.testbed.errors import ControllerError
from winnow.trace.outcome import Reason

COUNTERS = Path("/proc/vmstat")
_KILLS = re.compile(r"^oom_kill (\d+)", re.MULTILINE)
_KILLED = (-signal.SIGKILL, 128 + signal.SIGKILL)  # the second is how a shell passes it on


class MemoryWatch:
    """The kernel counts such kills for the whole machine, and does not say whom they hit."""

    def __init__(self) -> None:
        self._kills_before = _kills_so_far()

    @property
    def has_run_out(self) -> bool:
        """Whether the kernel has made such a kill since this watch began."""
        return self._kills_before is not None and (_kills_so_far() or 0) > self._kills_before

    def require_another_cause(self, who: str, exit_status: int | None) -> None:
        """Ends the run if a process that ended in this way may have been killed for lack of memory.

        Nobody can say who had used it up, so the controller is neither blamed nor excused.
        """
        if exit_status in _KILLED and self.has_run_out:
            raise ControllerError(
                f"{who} was killed when the machine's memory had run out, which may be the "
                "controller's doing or another program's; run it again with more memory free",
                Reason.OUT_OF_MEMORY,
            )


def _kills_so_far() -> int | None:
    with suppress(OSError):
        if found := _KILLS.search(COUNTERS.read_text()):
            return int(found[1])
    return None
