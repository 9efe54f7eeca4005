"""Runs one of the target's commands under a wrapper process, the *reaper*, which in the end kills
everything that the command started.
"""

import os
import resource
import select
import signal
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from winnow.testbed.clock.skipping import TIMEKEEPER, SkippingClock
from winnow.testbed.processes.output import Output, with_line_buffers
from winnow.testbed.processes.tethers import Tethers
from winnow.testbed.system import reaper, syscalls
from winnow.testbed.system.deaths import (
    WATCHED_VARIABLE,
    Death,
    Deaths,
    can_watch,
    mark_as_server,
    start_watcher,
)
from winnow.testbed.system.idleness import IdleProbe, are_stopped, count_awake
from winnow.testbed.system.namespaces import WINNOWS_OWN, Entrance
from winnow.testbed.system.poller import Poller
from winnow.trace.crashes import SHORTENED_LINE, TAIL_LINES

_LONGEST_STOPPING_S = 0.1
_LOG_LINES = 5000  # enough for the longest stack that a crash is likely to print
_WHOLE_LINES = 100  # the latest of those, which are not shortened
_KEEP_UP_EVERY_S = 0.01
_MOST_NEWS_BYTES = 1 << 16
_REAPER_PATIENCE_S = 30.0
# After its server's failure, a wrapper may rest and work for so long before it exits.
_WRAPPERS_REST_S, _WRAPPERS_WORK_S = 1.2, 10.0
_MOST_READS = 32  # which empty a pipe


class Process:
    """A running command and all its descendants.

    Its output and its exit status are read by Winnow's event loop, the poller.
    """

    def __init__(
        self,
        command: Sequence[str],
        env: Mapping[str, str],
        folder: Path,
        poller: Poller,
        clock: SkippingClock,
        on_line: Callable[[str], None] = lambda line: None,
        owner: Hashable = None,
        entrance: Entrance = WINNOWS_OWN,
        flushes_lines: bool = False,
        is_targets: bool = False,
        may_watch: bool = False,
        is_untraced: bool = False,
    ) -> None:
        """Starts the command, and calls `on_line` with each line of its output.

        All processes that are started with the same `owner` share a monotonic clock, whose speed
        Winnow can change. With `flushes_lines`, they keep no line in a buffer (see output.py).
        With `may_watch`, their deaths are seen even on the machine's clock (see deaths.py).
        """
        env = with_line_buffers(env) if flushes_lines else env
        # The reaper is traced too, since no time may be skipped while it starts or ends a command.
        tracing = "" if is_untraced else clock.tracing
        watches = may_watch and not tracing and can_watch(TIMEKEEPER)
        env = {**env, reaper.TRACING_VARIABLE: f"{os.getpid()}:" if watches else tracing}
        env |= {WATCHED_VARIABLE: "1"} if watches else {}
        if entrance.words:  # the folder may exist only there
            env[reaper.ENTRANCE_VARIABLE], folder = f"{entrance.words}:{folder}", Path("/")
        self._poller = poller
        self._clock = clock
        self._on_line = on_line
        self._lifeline, reapers_end = socket.socketpair()
        self._output = Output(self._take_line)
        with reapers_end, os.fdopen(self._output.writing_end, "wb", 0) as printing:
            ends = reapers_end.fileno(), printing.fileno(), printing.fileno()
            forked = entrance.forker and entrance.forker.fork_reaper(command, env, *ends)
            self._reaper = forked or subprocess.Popen(
                [sys.executable, "-I", "-S", reaper.__file__, *command],
                stdin=ends[0],
                stdout=printing,
                stderr=printing,
                env=env,
                cwd=folder,
                start_new_session=True,
            )
            self._lifeline.settimeout(_REAPER_PATIENCE_S)
            self._watcher = self._start_watcher(reapers_end) if watches else None
        clock.has_untraced_commands |= not tracing
        if tracing:
            clock.adopt(self._reaper.pid, self._lifeline, owner, flushes_lines, is_targets)
        self.probe = IdleProbe(self._reaper.pid)
        self._tethers = Tethers()
        self._report = b""
        self._is_born, self._is_watched = False, True
        self.tail: deque[str] = deque(maxlen=TAIL_LINES)
        self.log: deque[str] = deque(maxlen=_LOG_LINES)
        self._keeps_lines = True
        self.fresh_lines = 0  # how many have come since the latest group of inputs began
        self.deaths = Deaths()  # of its processes that have died of a fault
        self.ends_with_any_death = False  # and not only with that of the command's own process
        self.servers: set[int] = set()  # its children whose failing exit ends it; see servers.py
        self.exit_status: int | None = None  # negative for a signal
        self.has_lost_its_reaper = False  # as when a service manager stops all of Winnow
        poller.watch(self._output.descriptor, lambda: self._output.serve(poller))
        poller.watch(self._lifeline.fileno(), self._serve_lifeline)

    def _start_watcher(self, reapers_end: socket.socket) -> "subprocess.Popen[bytes] | None":
        """The reaper says when a tracer may attach, and waits to hear that it needs no filter."""
        self._await(self._lifeline.fileno())
        watcher = start_watcher(TIMEKEEPER, self._reaper.pid, reapers_end)
        with suppress(OSError):  # it has died, which its socket will tell
            self._lifeline.send(b"\0")
            self._lifeline.recv(1, socket.MSG_DONTWAIT)
        return watcher

    @property
    def ending(self) -> str:
        if self.exit_status is None:
            return "did not end in time"
        if self.exit_status < 0:
            place = f" {stack}" if (stack := self.death.stack) and stack.frames else ""
            note = " (a child's fault counts too)" if place and self.ends_with_any_death else ""
            return f"was killed by signal {-self.exit_status}{place}{note}"
        note = " (in the child that served its port)" if self.deaths.of_a_server is not None else ""
        return f"exited with status {self.exit_status}{note}"

    @property
    def ending_and_last_line(self) -> str:
        return f"{self.ending}: {self.tail[-1] if self.tail else 'no output'}"

    @property
    def death(self) -> Death:
        """How the command has ended. It has a stack if that was with a fault."""
        assert self.exit_status is not None
        counted = self.deaths.counted[:: 1 if self.ends_with_any_death else -1]
        deaths = *counted, *reversed(self.deaths.excused)
        plain = Death(self.exit_status, None)
        return next((it for it in deaths if it.status == self.exit_status), plain)

    @property
    def last_words(self) -> str:
        return self._output.lines.last_words

    @property
    def seen_cpu_ns(self) -> int:
        return self.probe.cpu_at_last_look_ns

    def pids(self) -> list[int]:
        return reaper.descendants(self._reaper.pid) if self._is_watched else []

    def is_awake(self) -> bool:
        """Whether the command has work to do, or its reaper has, as when that starts or ends it."""
        return self._is_watched and count_awake([self._reaper.pid, *self.pids()]) > 0

    def is_idle(self, heard: int) -> bool:
        if self.deaths.dying or (self._is_watched and not self.probe.is_idle(heard)):
            return False
        self._tethers.hold_only(self.probe.last_found)
        return True

    def _await_birth(self) -> None:
        if not self._is_born and self._is_watched:
            self._serve_lifeline()  # waits until the reaper has made the process

    def refuse_writes(self, are_refused: bool) -> None:
        """Sets the limit on the size of the command's files to 0, or back to Winnow's own."""
        self._await_birth()
        usual, highest = resource.getrlimit(resource.RLIMIT_FSIZE)
        done: set[int] = set()
        while pids := set(self.pids()) - done:  # one may have been born with the old limit
            done |= pids
            for pid in pids:
                with suppress(OSError):
                    resource.prlimit(
                        pid, resource.RLIMIT_FSIZE, (0 if are_refused else usual, highest)
                    )

    def send_signal(self, number: int, *, is_for_all: bool = True) -> None:
        self._await_birth()
        reaper.send_signal(pids := self.pids()[: None if is_for_all else 1], number)
        self._clock.has_signalled = True
        # A traced process stops only once the timekeeper has passed the signal on. Until then its
        # other threads run, and would read the very input that was to come after the pause.
        deadline_s = time.monotonic() + _LONGEST_STOPPING_S
        while number == signal.SIGSTOP and time.monotonic() < deadline_s and not are_stopped(pids):
            time.sleep(_LONGEST_STOPPING_S / 1000)

    def kill(self) -> None:
        """Sends SIGKILL to the command and its descendants, and returns at once.

        Use `wait` to wait until they have all ended.
        """
        if self._is_watched:
            reaper.send_signal(self.pids(), signal.SIGKILL)
            self._clock.has_signalled = True
            self._let_go()

    def wait(self) -> None:
        with suppress(subprocess.TimeoutExpired):
            self._reaper.wait(_REAPER_PATIENCE_S)

    def wait_keeping_up(self) -> None:
        """Waits as `wait` does, and passes the other processes' heartbeats on meanwhile."""
        deadline_s = time.monotonic() + _REAPER_PATIENCE_S
        while time.monotonic() < deadline_s:
            with suppress(subprocess.TimeoutExpired):
                self._reaper.wait(_KEEP_UP_EVERY_S)
                return
            self._poller.keep_up()

    def end(self) -> None:
        self.kill()
        self.wait()

    def _serve_lifeline(self) -> None:
        try:
            said = self._lifeline.recv(_MOST_NEWS_BYTES)
        except OSError:
            said = b""
        self._is_born = True
        *lines, self._report = (self._report + said).split(b"\n")
        for line in lines:
            self.deaths.feed(line)
        if not said:
            self._let_go()
            self.has_lost_its_reaper = not (status := self._report.strip()).lstrip(b"-").isdigit()
            self.exit_status = -signal.SIGKILL if self.has_lost_its_reaper else int(status)

    def read_news(self) -> None:
        while self._is_watched and _is_readable(self._lifeline.fileno(), 0):
            self._serve_lifeline()

    def see_deaths_out(self, may_excuse: Callable[[Death], bool] = lambda _death: False) -> None:
        """Waits for the processes that are held while their stacks are read. They would have died
        at once, so no input may go in meanwhile.
        """
        while self.deaths.dying:
            began_s = time.monotonic()
            with suppress(OSError):  # it has gone
                self._await(end := syscalls.pidfd_open(self.deaths.dying.pop(0)))
                os.close(end)
            self.read_news()
            self.deaths.excused += filter(may_excuse, self.deaths.counted)
            if self.ends_with_any_death and (deaths := self.deaths.counted):
                self._poller.note_aftermath(time.monotonic() - began_s)
                self.end_with(deaths[0].status)

    def let_servers_go(self) -> None:
        while self.servers:
            mark_as_server(self.servers.pop(), is_one=False)

    def see_its_server_out(self, status: int) -> None:
        """Ends the command, whose server is failing. A wrapper may report that and exit, and its
        words and status then count as ever. One that lives on, as to start another, has no say.
        """
        said = self.tail.copy(), self.log.copy(), self.fresh_lines
        self.let_servers_go()
        began_s = awake_s = time.monotonic()
        while self.exit_status is None and (now_s := time.monotonic()) < awake_s + _WRAPPERS_REST_S:
            if now_s < began_s + _WRAPPERS_WORK_S and self.is_awake():
                awake_s = now_s
            _is_readable(self._lifeline.fileno(), _KEEP_UP_EVERY_S)
            self._poller.keep_up()
            self.read_output()
            self.read_news()
        self._poller.note_aftermath(time.monotonic() - began_s)
        if self.exit_status is None:
            self.end_with(status)
            self.tail, self.log, self.fresh_lines = said
            self._keeps_lines = False
        else:
            self.deaths.of_a_server = None

    def read_output(self) -> None:
        for _ in range(_MOST_READS):
            if self._is_watched and _is_readable(self._output.descriptor, 0):
                self._output.serve(self._poller)

    def end_with(self, status: int) -> None:
        """Takes the end of one of the command's processes for that of the command."""
        self.kill()
        self.exit_status = status

    def _await(self, descriptor: int) -> None:
        deadline_s = time.monotonic() + _REAPER_PATIENCE_S
        while not _is_readable(descriptor, _KEEP_UP_EVERY_S) and time.monotonic() < deadline_s:
            self._poller.keep_up()

    def _let_go(self) -> None:
        self._is_watched = False
        if self._watcher:
            self._watcher.kill()
            self._watcher.wait()
        self._poller.forget(self._lifeline.fileno())
        self._lifeline.close()
        self.probe.close()
        self._tethers.hold_only(())
        self._output.close(self._poller)

    def keep_line(self, line: str) -> None:
        if not self._keeps_lines:
            return
        self.tail.append(line[:SHORTENED_LINE])
        if len(self.log) >= _WHOLE_LINES:
            self.log[-_WHOLE_LINES] = self.log[-_WHOLE_LINES][:SHORTENED_LINE]
        self.log.append(line[:])  # a copy, without the rest of a line that was cut
        self.fresh_lines += 1

    def _take_line(self, line: str) -> None:
        self.keep_line(line)
        self._on_line(line)


def _is_readable(descriptor: int, within_s: float) -> bool:
    waiting = select.poll()
    waiting.register(descriptor, select.POLLIN)
    return bool(waiting.poll(1000 * within_s))
