"""Finds out when a process that has been started is ready, by the tests that its target gives."""

import re
import shlex
from collections.abc import Callable, Mapping, Sequence

from winnow.testbed.channels.dialing import Dial
from winnow.testbed.processes.process import Process
from winnow.trace.targets.processes import Readiness

_DIAL_EVERY_S = 0.005
# A command takes a core from the process that it is waiting for, so it is tried less often.
_RUN_EVERY_S = 0.1


class ReadinessProbe:
    def __init__(
        self,
        tests: Readiness,
        placeholders: Mapping[str, str],
        run: Callable[[Sequence[str]], Process],
    ) -> None:
        self._tests = tests
        self._pattern = re.compile(tests.log)
        self._dial = Dial(int(placeholders[f"{tests.port}_port"])) if tests.port else None
        self._run = run
        self._command: Process | None = None
        self._next_try_s = 0.0
        # The tests that have yet to pass since the last start, each with what is amiss.
        self.missing: dict[str, str] = {}

    def restart(self) -> None:
        tests = self._tests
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
        """Never waits. The command is tried only once the other tests have passed."""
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
        command = self._command = self._command or self._run(self._tests.command)
        if command.exit_status is None:
            return
        self.cancel()
        if command.exit_status == 0:
            del self.missing["command"]
        else:
            last_words = command.tail[-1] if command.tail else "no output"
            words = shlex.join(self._tests.command)
            self.missing["command"] = f"`{words}` {command.ending}: {last_words}"
            self._next_try_s = now_s + _RUN_EVERY_S

    def cancel(self) -> None:
        if self._dial:
            self._dial.cancel()
        if self._command:
            self._command.kill()
            self._command.wait()
            self._command = None
