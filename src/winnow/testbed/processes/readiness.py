"""Finds out when a process has finished starting, by the `ready` tests that its target gives: a
line in its log, a port that accepts connections, or a command that succeeds.
"""

import shlex
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from winnow.testbed.logs.log_files import LinePattern
from winnow.testbed.processes.process import Process
from winnow.testbed.system.dialing import Dial
from winnow.trace.targets.processes import Readiness

_DIAL_EVERY_S = 0.005
# A `ready` command takes CPU time from the process that is starting, so it is tried less often.
_RUN_EVERY_S = 0.1


@dataclass(eq=False)
class ReadinessProbe:
    tests: Readiness
    _dial: Dial | None  # to the port that `tests` names
    run: Callable[[Sequence[str]], Process]

    def __post_init__(self) -> None:
        self._command: Process | None = None
        self._pattern = LinePattern(self.tests.log)
        self._next_try_s = 0.0
        # The tests that have yet to pass since the last start, each with a complaint for the user.
        self.missing: dict[str, str] = {}

    def restart(self) -> None:
        tests = self.tests
        complaints = {
            "log": f"no line of its log has matched '{tests.log}'",
            "port": f"nothing listens on {{{tests.port}_port}}",
            "command": f"`{shlex.join(tests.command)}` has not ended",
        }
        self.missing = {test: text for test, text in complaints.items() if getattr(tests, test)}

    def saw(self, line: str) -> None:
        if "log" in self.missing and self._pattern.search(line):
            del self.missing["log"]

    def look(self, now_s: float) -> None:
        """Tests again, without blocking, whether a starting process is ready: whether its port
        accepts a connection, and whether its `ready` command succeeds. The command is tried only
        after the other tests have passed.
        """
        if now_s < self._next_try_s:
            return
        if self._dial and "port" in self.missing:
            self._next_try_s = now_s + _DIAL_EVERY_S
            if connection := self._dial.attempt(now_s):
                connection.close()
                del self.missing["port"]
        elif list(self.missing) == ["command"]:
            self._look_at_command(now_s)

    def _look_at_command(self, now_s: float) -> None:
        command = self._command = self._command or self.run(self.tests.command)
        if command.exit_status is None:
            return
        self.cancel()
        if command.exit_status == 0:
            del self.missing["command"]
        else:
            words = shlex.join(self.tests.command)
            self.missing["command"] = f"`{words}` {command.ending_and_last_line}"
            self._next_try_s = now_s + _RUN_EVERY_S

    def cancel(self) -> None:
        if self._dial:
            self._dial.cancel()
        if self._command:
            self._command.end()
            self._command = None
