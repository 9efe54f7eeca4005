"""One replica of the controller, through its starts, pauses and crashes."""

import os
import re
import signal
import sys
from collections.abc import Callable, Sequence

from winnow.testbed.clock import FastClock
from winnow.testbed.log_files import LogFile
from winnow.testbed.options import Options
from winnow.testbed.poller import Poller
from winnow.testbed.process import Process
from winnow.testbed.workspace import Workspace
from winnow.trace.placeholders import expand
from winnow.trace.target import Target

StateHandler = Callable[[int, str, tuple[tuple[str, str], ...]], None]


class Replica:
    def __init__(
        self,
        number: int,
        target: Target,
        options: Options,
        workspace: Workspace,
        addresses: dict[str, str],
        poller: Poller,
        on_state: StateHandler,
        on_output: Callable[[int, str], None],
    ) -> None:
        self.number = number
        self._target = target
        self._options = options
        self._workspace = workspace
        self._poller = poller
        self._on_state = on_state
        self._on_output = on_output
        self._patterns = [(state.name, re.compile(state.pattern)) for state in target.states]
        self._values = {
            "python": sys.executable,
            "here": str(workspace.here),
            "replica": str(number),
            "topology": str(workspace.topology),
            "state_dir": str(workspace.state_dir(number)),
            "installed": str(workspace.installed),
            "bundle": str(workspace.bundle),
            **addresses,
        }
        self._logs = [
            LogFile(workspace.here / expand(path, self._values), self._read_logged_line)
            for path in target.logs
        ]
        preloaded = (target.env | options.env).get("LD_PRELOAD")
        self._clock = FastClock(target.speed, preloaded) if target.speed != 1 else None
        self.process: Process | None = None  # the latest, which may have ended
        self.is_alive = False
        self.is_paused = False
        self.started_s = 0.0

    @property
    def is_running(self) -> bool:
        return self.is_alive and not self.is_paused

    @property
    def log_tail(self) -> str:
        return "\n".join(self.process.tail) if self.process else ""

    def run(
        self,
        command: Sequence[str],
        on_line: Callable[[str], None] = lambda line: None,
        pid: int | None = None,
    ) -> Process:
        """Runs any command with this replica's placeholders and environment."""
        added = self._target.env | self._options.env
        # A state change that sat in an output buffer would be seen late, or never.
        env = {"PYTHONUNBUFFERED": "1", **os.environ}
        env |= {name: expand(value, self._values) for name, value in added.items()}
        # A word and no number, so that a signal for a dead replica can reach nobody else.
        values = self._values | {"pid": str(pid or "none")}
        words = [expand(word, values) for word in (*self._options.wrapper, *command)]
        return Process(words, env, self._workspace.here, self._poller, on_line)

    def start(self) -> None:
        if self.process:
            self.process.wait()  # until then, the old process may hold the ports
        clock = self._clock.prefix(self._poller.tick()) if self._clock else ()
        self.process = self.run((*clock, *self._target.command), self._read_line)
        self.is_alive = True
        self.started_s = self._poller.now_s

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.read_logs()
        self.is_alive = self.is_paused = False

    def read_logs(self) -> None:
        for log in self._logs:
            log.read()

    def close(self) -> None:
        for log in self._logs:
            log.close()

    def set_paused(self, paused: bool) -> bool:
        if not (self.process and self.is_alive) or paused == self.is_paused:
            return False
        self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)
        self.is_paused = paused
        return True

    def is_idle(self, heard: int) -> bool:
        return not (self.process and self.is_running) or self.process.is_idle(heard)

    def _read_logged_line(self, line: str) -> None:
        if self.process:
            self.process.tail.append(line)
        self._read_line(line)

    def _read_line(self, line: str) -> None:
        self._on_output(self.number, line)
        for name, pattern in self._patterns:
            if found := pattern.search(line):
                self._on_state(self.number, name, tuple(found.groupdict("").items()))
