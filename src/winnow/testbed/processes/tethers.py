"""Has the kernel kill a command's processes when Winnow ends, even if its reaper is killed too.

The timekeeper does that for all that it traces, and a reaper for its command's process group. That
leaves a daemon of an untraced run. Each process gets a pipe that sends it SIGKILL as it closes.
"""

import fcntl
import os
import signal
from collections.abc import Collection


class Tethers:
    def __init__(self) -> None:
        self._pipes: dict[int, tuple[int, int]] = {}

    def hold_only(self, pids: Collection[int]) -> None:
        for pid in self._pipes.keys() - pids:
            ends = self._pipes.pop(pid)
            for end in ends:
                fcntl.fcntl(end, fcntl.F_SETFL, 0)
            for end in ends:
                os.close(end)
        for pid in pids - self._pipes.keys():
            self._pipes[pid] = os.pipe()
            for end in self._pipes[pid]:
                try:
                    fcntl.fcntl(end, fcntl.F_SETOWN, pid)
                except ProcessLookupError:
                    break
                fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
                fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)
