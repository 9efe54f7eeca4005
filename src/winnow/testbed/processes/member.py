"""One named process of one machine, through its starts, pauses and crashes."""

import os
import re
import signal
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from winnow.testbed.channels.addresses import ProcessId
from winnow.testbed.channels.poller import Poller
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.options import Options
from winnow.testbed.processes.log_files import LogFile
from winnow.testbed.processes.process import Process
from winnow.testbed.processes.readiness import ReadinessProbe
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target


class Surroundings(NamedTuple):
    """What all the processes of a run have in common."""

    target: Target
    options: Options
    poller: Poller
    on_state: Callable[[int, str, tuple[tuple[str, str], ...], str], None]
    on_output: Callable[[ProcessId, str], None]
    clock: SkippingClock


class Member:
    def __init__(
        self,
        machine: int,
        spec: ProcessSpec,
        placeholders: Mapping[str, str],
        reapers_env: Mapping[str, str],
        around: Surroundings,
    ) -> None:
        target = around.target
        self.id = ProcessId(machine, spec.name)
        self.spec = spec
        self.placeholders = placeholders
        self._reapers_env = reapers_env
        self._around = around
        self._here = Path(placeholders["here"])
        seeds = {seed.name: seed.value_for(machine) for seed in around.options.seeds}
        self._env = seeds | target.env | spec.env | around.options.env
        self._patterns = [
            (state.name, re.compile(state.pattern))
            for state in target.states
            if state.process in ("", spec.name)
        ]
        self._logs = [
            LogFile(self._here / expand(path, placeholders), self._read_logged_line)
            for path in spec.logs
        ]
        self.readiness = ReadinessProbe(spec.ready, placeholders, self.run)
        self.process: Process | None = None  # the latest, which may have ended
        self.is_alive = False
        self.is_due = False  # it is to start once the processes that it needs are ready
        self.is_paused = False
        self.is_overdue = False  # it has had all of `startup` to get ready, and gets no more
        self.started_s = 0.0

    def __str__(self) -> str:
        replica = f"replica {self.id.machine}"
        return f"process {self.id.name} of {replica}" if self._around.target.processes else replica

    @property
    def is_running(self) -> bool:
        return self.is_alive and not self.is_paused

    @property
    def is_ready(self) -> bool:
        return self.is_alive and not self.readiness.missing

    @property
    def has_exited(self) -> bool:
        """By itself, and that has not been dealt with yet."""
        return self.is_alive and self.process is not None and self.process.exit_status is not None

    @property
    def why_unready(self) -> str:
        if self.is_due:
            return f"it is waiting for {' and '.join(self.spec.needs)}"
        return next(iter(self.readiness.missing.values()), "")

    @property
    def log_tail(self) -> str:
        return "\n".join(self.process.tail) if self.process else ""

    def pids(self) -> list[int]:
        return self.process.pids() if self.process else []

    def run(self, command: Sequence[str], pid: int | None = None) -> Process:
        """Runs any command with this process's placeholders and environment."""
        return self._spawn(command, pid, {}, lambda line: None)

    def _spawn(
        self,
        command: Sequence[str],
        pid: int | None,
        reapers_env: Mapping[str, str],
        on_line: Callable[[str], None],
    ) -> Process:
        # A state change that sat in an output buffer would be seen late, or never.
        env = {"PYTHONUNBUFFERED": "1", **os.environ, **reapers_env}
        env |= {name: expand(value, self.placeholders) for name, value in self._env.items()}
        # A word and no number, so that a signal for a dead replica can reach nobody else.
        values = {**self.placeholders, "pid": str(pid or "none")}
        words = [expand(word, values) for word in (*self._around.options.wrapper, *command)]
        return Process(words, env, self._here, self._around.poller, self._around.clock, on_line)

    def start(self) -> None:
        self.await_end()  # until then, the old process may hold the ports
        now_s = self._around.poller.tick()
        self.readiness.restart()
        self.process = self._spawn(self.spec.command, None, self._reapers_env, self._read_line)
        self.is_alive, self.is_due, self.is_overdue = True, False, False
        self.started_s = now_s

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.read_logs()
        self.readiness.cancel()
        self.is_alive = self.is_due = self.is_paused = False

    def await_end(self) -> None:
        if self.process:
            self.process.wait()

    def set_paused(self, paused: bool) -> bool:
        """One that is only due to start is paused by not being started."""
        if not (self.is_alive or self.is_due) or paused == self.is_paused:
            return False
        if self.process and self.is_alive:
            self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)
        self.is_paused = paused
        return True

    def is_idle(self, heard: int) -> bool:
        return not (self.process and self.is_running) or self.process.is_idle(heard)

    def read_logs(self) -> None:
        for log in self._logs:
            log.read()

    def close(self) -> None:
        for log in self._logs:
            log.close()

    def _read_logged_line(self, line: str) -> None:
        if self.process:
            self.process.tail.append(line)
        self._read_line(line)

    def _read_line(self, line: str) -> None:
        self._around.on_output(self.id, line)
        self.readiness.saw(line)
        for name, pattern in self._patterns:
            if found := pattern.search(line):
                groups = tuple(found.groupdict("").items())
                self._around.on_state(self.id.machine, name, groups, self.id.name)
