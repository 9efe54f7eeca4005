"""A command of the target's, run under a reaper."""

import os
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from winnow.testbed.channels.poller import Poller
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes import reaper
from winnow.testbed.processes.idleness import IdleProbe

_TAIL_LINES = 40
_MAX_LINE_BYTES = 4096
_READ_BYTES = 1 << 16
_KEEPER_PATIENCE_S = 30.0


class Process:
    """A process tree. Its output and its end arrive through the poller."""

    def __init__(
        self,
        command: Sequence[str],
        env: Mapping[str, str],
        folder: Path,
        poller: Poller,
        clock: SkippingClock,
        on_line: Callable[[str], None] = lambda line: None,
    ) -> None:
        self._poller = poller
        self._on_line = on_line
        self._lifeline, reapers_end = socket.socketpair()
        self._output, writing_end = os.pipe()
        # The reaper is traced too, since no time may be skipped while it starts or diverts.
        launcher = clock.launcher
        with reapers_end, open(writing_end, "wb") as output:  # noqa: PTH123
            self._reaper = subprocess.Popen(
                [*launcher, sys.executable, "-I", "-S", reaper.__file__, *command],
                stdin=reapers_end.fileno(),
                stdout=output,
                stderr=output,
                env=env,
                cwd=folder,
                start_new_session=True,
            )
        os.set_blocking(self._output, False)
        self._lifeline.settimeout(_KEEPER_PATIENCE_S)
        if launcher:
            clock.adopt(self._reaper.pid, self._lifeline)
        self._probe = IdleProbe(self._reaper.pid)
        self._news = b""
        self._unfinished_line = b""
        self._is_watched = True
        self.tail: deque[str] = deque(maxlen=_TAIL_LINES)
        self.exit_status: int | None = None  # negative for a signal
        poller.watch(self._output, self._serve_output)
        poller.watch(self._lifeline.fileno(), self._serve_lifeline)

    @property
    def ending(self) -> str:
        if self.exit_status is None:
            return "did not end in time"
        if self.exit_status < 0:
            return f"was killed by signal {-self.exit_status}"
        return f"exited with status {self.exit_status}"

    def pids(self) -> list[int]:
        return reaper.descendants(self._reaper.pid) if self._is_watched else []

    def is_idle(self, heard: int) -> bool:
        return not self._is_watched or self._probe.is_idle(heard)

    def send_signal(self, number: signal.Signals) -> None:
        if not self._news and self._is_watched:
            self._serve_lifeline()  # waits until the reaper has made the process
        reaper.send_signal(self.pids(), number)

    def kill(self) -> None:
        """Returns at once. The reaper finishes the work, and `wait` waits for that."""
        if self._is_watched:
            reaper.send_signal(self.pids(), signal.SIGKILL)
            self._let_go()

    def wait(self) -> None:
        with suppress(subprocess.TimeoutExpired):
            self._reaper.wait(_KEEPER_PATIENCE_S)

    def _serve_lifeline(self) -> None:
        try:
            news = self._lifeline.recv(64)
        except OSError:
            news = b""
        self._news += news
        if not news:
            self._let_go()
            self.exit_status = int(self._news.strip() or -signal.SIGKILL)

    def _let_go(self) -> None:
        self._is_watched = False
        self._poller.forget(self._lifeline.fileno())
        self._lifeline.close()
        self._probe.close()
        self._serve_output()
        if self._unfinished_line:
            self._take_line(self._unfinished_line)
        self._poller.forget(self._output)
        os.close(self._output)

    def _serve_output(self) -> None:
        try:
            data = os.read(self._output, _READ_BYTES)
        except BlockingIOError:
            return
        if not data:
            self._poller.forget(self._output)
        *lines, rest = (self._unfinished_line + data).split(b"\n")
        self._unfinished_line = rest[:_MAX_LINE_BYTES]
        for line in lines:
            self._take_line(line)

    def _take_line(self, line: bytes) -> None:
        text = line[:_MAX_LINE_BYTES].decode(errors="replace").rstrip("\r")
        self.tail.append(text)
        self._on_line(text)
