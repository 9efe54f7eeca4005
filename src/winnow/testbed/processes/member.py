"""One process of the target, such as the controller of replica 0, and how it is started and
stopped.
"""

import os
import signal
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from winnow.builds.records import Image
from winnow.builds.view import resolve
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.logs.log_files import LinePattern, LogFile
from winnow.testbed.options import Options
from winnow.testbed.processes.node_root import Root
from winnow.testbed.processes.output import without_colours
from winnow.testbed.processes.process import Process
from winnow.testbed.processes.readiness import ReadinessProbe
from winnow.testbed.processes.servers import servers_among
from winnow.testbed.processes.unflushed import lacks_the_library, unflushed_lines
from winnow.testbed.processes.workspace import empty_folder
from winnow.testbed.system.addresses import COMMANDS, ProcessId
from winnow.testbed.system.deaths import mark_as_server
from winnow.testbed.system.poller import Poller
from winnow.testbed.system.reaper import FELLOW_VARIABLE
from winnow.testbed.wire.wiring import ProcessWiring
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target

_IN_A_LONG_LINE = "in a line of over 64 KiB, whose end is not searched (log it in shorter lines)"
_IN_A_COPY = "in a file that was copied or compressed before it was read (rotate it by renaming)"
OVER_ITS_LIKE = "over the same text in an old log (open a log for appending, or empty it)"


class Surroundings(NamedTuple):
    """The settings, and the parts of the testbed, that all the processes of a run share."""

    target: Target
    options: Options
    poller: Poller
    on_state: Callable[[int, str, tuple[tuple[str, str], ...], str], None]
    on_output: Callable[[ProcessId, str], None]
    clock: SkippingClock
    on_lost_state: Callable[[ProcessId, str, str], None]
    wiring: ProcessWiring
    on_unsure_output: Callable[[ProcessId, str], None]


class CommandContext(NamedTuple):
    """What a command gets from a build: its variables, its placeholders and its working folder."""

    env: Mapping[str, str]
    placeholders: Mapping[str, str]
    folder: Path


def _identity_of(path: Path) -> object:
    """The two builds of an upgrade have one log under two paths."""
    with suppress(OSError):
        return (found := path.stat()).st_dev, found.st_ino
    return path


@dataclass(eq=False)
class Member:
    """One named process of one replica or other machine, such as replica 0's etcd.

    The same object lasts through the process's crashes and restarts.
    """

    id: ProcessId
    spec: ProcessSpec
    placeholders: Mapping[str, str]
    around: Surroundings
    place_of: Callable[[str], str]  # see `BuildView`
    new_root: Callable[[Image | None, Mapping[str, str]], Root | None]
    machines_env: Mapping[str, str]  # for all that runs outside an image
    process: Process | None = None  # from the latest start, which may have ended
    is_alive: bool = False
    is_due: bool = False  # it is to start once the processes that it needs are ready
    is_paused: bool = False
    is_stopping: bool = False  # it has been told to end, so its exit is no crash
    is_overdue: bool = False  # it has had all of `startup` to get ready, and gets no more
    started_s: float = 0.0

    def __post_init__(self) -> None:
        seeds = self.around.options.seeds
        self._seeds = {seed.name: seed.value_for(self.id.machine) for seed in seeds}
        self.logs: list[LogFile] = []  # those of its present build come first
        self._pids_at_rest: list[int] = []
        self._may_be_asked_until_s = 0.0
        self._roots: dict[bool, Root | None] = {}  # by whether it is the old build's
        self.run_as(self.around.target, self.spec, self.placeholders)
        self._context = self.own_context  # the commands of inputs and invariants always have this

    def run_as(self, build: Target, spec: ProcessSpec, placeholders: Mapping[str, str]) -> None:
        """Makes the process start as this build from now on: the target, or its old build."""
        around, here = self.around, Path(placeholders["here"])
        env = {name: expand(text, placeholders) for name, text in (build.env | spec.env).items()}
        self.build, self.spec = build, spec
        is_old = build is not around.target
        if is_old not in self._roots:
            self._roots[is_old] = self.new_root(spec.image, placeholders)
        self._root = self._roots.get(is_old)
        place_of = self._root.place_of if self._root else self.place_of
        self.own_context = CommandContext(env, placeholders, here)
        its_own = {state.name for state in build.states}
        self._patterns = [
            (state.name, LinePattern(state.pattern))
            for state in (
                *build.states,
                *(it for it in around.target.states if it.name not in its_own),
            )
            if state.process in ("", spec.name)
        ]
        # A relative path starts from the process's working folder.
        folder = Path(spec.image.folder) if spec.image else here
        paths = (str(folder / expand(each, placeholders)) for each in spec.logs)
        paths = (self._root.inside(each) if self._root else each for each in paths)
        self._follow_logs([partial(resolve, path, place_of) for path in paths])
        port = spec.ready.port
        dial = around.wiring.dial(self.id, int(placeholders[f"{port}_port"])) if port else None
        self.readiness = ReadinessProbe(
            spec.ready, dial, partial(self.run, context=self.own_context, in_image=True)
        )

    def _follow_logs(self, finders: Sequence[Callable[[], Path]]) -> None:
        """A file that the build before has logged to is read on from where it was."""
        earlier, self.logs = {_identity_of(log.find()): log for log in self.logs}, []
        for place, find in {_identity_of(find()): find for find in finders}.items():
            if not (log := earlier.pop(place, None)):
                readers = self._read_logged_line, self._read_late_line, self._read_unsure_line
                log = LogFile(find, *readers)
                log.pass_over()  # it may have come with the build
            log.find = find
            self.logs.append(log)
        for log in earlier.values():
            if self.process and log.has_existed:
                self.logs.append(log)
            else:
                log.close()

    def __str__(self) -> str:
        replica = f"replica {self.id.machine}"
        return f"process {self.id.name} of {replica}" if self.around.target.processes else replica

    @property
    def is_wanted(self) -> bool:
        """Whether the process is alive, or will be started once the processes that it needs are
        ready.
        """
        return self.is_alive or self.is_due

    @property
    def is_running(self) -> bool:
        return self.is_alive and not self.is_paused

    @property
    def is_ready(self) -> bool:
        return self.is_alive and not self.readiness.missing

    @property
    def has_exited(self) -> bool:
        """Whether the process has exited by itself, and the supervisor has not dealt with
        that yet.
        """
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

    def run(
        self,
        command: Sequence[str],
        pid: int | None = None,
        is_own: bool = False,
        context: CommandContext | None = None,
        in_image: bool = False,
        is_untraced: bool = False,
    ) -> Process:
        """Starts a command with this process's environment, and its values for variables such as
        {replica}, unless it is given another `context`.

        `is_own` says that the command starts the process itself. It then runs in the process's
        network, and its output is searched for state changes.
        """
        context, added = context or self._context, self.around.options.env
        in_image |= bool(self.around.target.nodes)  # a lab's commands run in its nodes
        root = self._root if (is_own or in_image) and command[0] != "{python}" else None
        if root:
            self._fill_volumes(root)
        inherited = root.env if root else {**os.environ, **self.machines_env}
        # A state change that sat in an output buffer would be seen late, or never.
        env = {"PYTHONUNBUFFERED": "1", **inherited}
        pinned = self.spec.image.variables if root and self.spec.image else {}
        env |= {**self._seeds, **pinned, **context.env}
        env |= {name: expand(text, context.placeholders) for name, text in added.items()}
        if root and self.is_alive and not is_own and (pids := self.pids()):
            env[FELLOW_VARIABLE] = str(pids[0])
        # For a dead replica {pid} is a word, so that `kill {pid}` cannot hit some other process.
        values = {**context.placeholders, "pid": str(pid or "none")}
        written = (*self.around.options.wrapper, *command)
        words = [expand(word, values) for word in written]
        if root:
            words = [*map(root.inside, words)]
            env |= {name: root.inside(env[name]) for name in (*context.env, *added)}
        on_line = self._read_line if is_own else lambda line: None
        poller, clock = self.around.poller, self.around.clock
        entrance = self.around.wiring.entrance(
            self.id if is_own else self.id._replace(name=COMMANDS)
        )
        flushes = is_own and self.around.options.flushes_lines
        is_untraced |= is_own and self.id == self.around.options.untraced
        may_watch = is_own and not (is_untraced or self.around.options.is_debugged)
        kind = flushes, is_own, may_watch, is_untraced
        return Process(words, env, context.folder, poller, clock, on_line, self.id, entrance, *kind)

    def _fill_volumes(self, root: Root) -> None:
        for volume in root.fill_new_volumes():
            for log in (each for each in self.logs if each.find().is_relative_to(volume)):
                log.note_wipe() if log.has_existed else log.pass_over()

    def start(self) -> None:
        self.started_s = self.around.poller.tick()
        self.readiness.restart()
        for log in self.logs:
            log.note_start()
        if self._root:
            self._root.clear_shared_memory()
        self.process = self.run(self.spec.command, is_own=True, context=self.own_context)
        seeks_crashes = "crash" in self.around.target.check.invariants
        self.process.ends_with_any_death = seeks_crashes and self.around.options.sees_children_die
        self.is_alive, self.is_due, self.is_overdue = True, False, False

    def let_servers_end(self, within_s: float) -> None:
        """For so long, the exit of one may be what it was asked for, and is no crash."""
        self._may_be_asked_until_s, self._pids_at_rest = self.around.poller.now_s + within_s, []
        if self.process:
            self.process.let_servers_go()

    def find_servers(self, is_settled: bool) -> None:
        """Looks for the children that serve its ports, unless they are the same as last time."""
        process, wiring = self.process, self.around.wiring
        if not (process and self.is_running and self.around.options.sees_servers_fail):
            return
        may_fail = process.ends_with_any_death
        may_fail &= self.around.poller.now_s >= self._may_be_asked_until_s
        pids = process.probe.descendants() if may_fail else []
        if len(pids) < 2 or (is_settled and pids == self._pids_at_rest):
            return
        self._pids_at_rest = pids if is_settled else []
        of_switches = wiring.addresses.openflow_ports[self.id.machine] if is_settled else None
        sockets = wiring.dial(self.id, 0).stack.tcp_sockets()
        found = servers_among(pids, sockets, wiring.addresses.ports_of(self.id), of_switches)
        for pid in found - process.servers - {pids[0]}:
            process.servers.add(pid)
            mark_as_server(pid)

    def kill(self) -> None:
        if self.process:
            clock = self.around.clock  # which may have been closed, once this process has ended
            unflushed = self._unflushed_lines(bool(clock.tracing)) if self.is_alive else []
            self.process.kill()
            for line in unflushed:
                self.around.on_output(self.id, line)
            self.read_logs(is_last=True)
            # Only if it ended by itself, since a kill may have cut a line in two.
            for log in self.logs if self.has_exited else ():
                log.end_line()
        self.readiness.cancel()
        self.is_alive = self.is_due = self.is_paused = self.is_stopping = False

    def wipe(self) -> None:
        """Destroys the data that are this process's own. Call it once that has ended."""
        empty_folder(Path(self.placeholders["data_dir"]))
        if self._root:
            self._root.wipe_volumes()

    def tell_to_stop(self) -> None:
        """Sends SIGTERM to the process and all that it has started, as systemd would. In an image,
        only the first process gets a signal, which the image may choose, as under Docker.
        """
        if self.process and self.is_alive:
            self.is_stopping, self.process.ends_with_any_death = True, False
            self.let_servers_end(0.0)
            image = self.spec.image
            number = (image and image.stop_signal) or signal.SIGTERM
            self.process.send_signal(number, is_for_all=not image)
        self.set_paused(False)
        self.is_due = False

    def await_end(self) -> None:
        if self.process:
            self.process.wait_keeping_up()

    def set_paused(self, paused: bool) -> bool:
        """Sends SIGSTOP or SIGCONT, and returns whether that changed anything. A process that is
        still waiting to start is paused by not being started.
        """
        if not self.is_wanted or paused == self.is_paused:
            return False
        if self.process and self.is_alive:
            self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)
        self.is_paused = paused
        return True

    def is_idle(self, heard: int) -> bool:
        return not (self.process and self.is_running) or self.process.is_idle(heard)

    def read_logs(self, is_last: bool = False) -> None:
        for log in self.logs:
            log.read(is_last)

    def last_words(self) -> list[str]:
        """Reads the logs to their ends, and returns the last lines that have no newline."""
        self.read_logs(is_last=True)
        printed = self.process.last_words if self.process else ""
        lines = [each for each in (printed, *(log.last_words for log in self.logs)) if each]
        return lines + self._unflushed_lines()

    def _unflushed_lines(self, trusts_the_library: bool = False) -> list[str]:
        if not (self.around.target.check.never and self.around.options.flushes_lines):
            return []
        pids = filter(lacks_the_library, self.pids()) if trusts_the_library else self.pids()
        return [line for pid in pids for line in unflushed_lines(pid)]

    def close(self) -> None:
        for log in self.logs:
            log.close()

    def _read_logged_line(self, line: str) -> None:
        if self.process:
            self.process.keep_line(line)
        self._read_line(line)

    def _read_late_line(self, line: str) -> None:
        self.around.on_output(self.id, line)
        self._lose_states_in(line, _IN_A_COPY)

    def _read_unsure_line(self, line: str) -> None:
        self.around.on_unsure_output(self.id, line)
        self._lose_states_in(line, OVER_ITS_LIKE)

    def _lose_states_in(self, line: str, where: str) -> None:
        for name, pattern in self._patterns:
            if pattern.search(line) or pattern.search(without_colours(line)):
                self.around.on_lost_state(self.id, name, where)

    def _read_line(self, line: str) -> None:
        self.around.on_output(self.id, line)
        plain = without_colours(line)
        # A program may colour its lines for a pipe too, and a pattern may have the colours in it.
        forms = (line,) if plain is line else (plain, line)
        for form in forms:
            self.readiness.saw(form)
        states = []
        for name, pattern in self._patterns:
            if found := next(filter(None, map(pattern.search, forms)), None):
                states.append((name, tuple(found.groupdict("").items())))
            elif pattern.may_be_in_the_end_of(line):
                self.around.on_lost_state(self.id, name, _IN_A_LONG_LINE)
        judging = self.around.target.judging
        if len(states) > 1 and judging and judging.interface != "recorded":
            states = [*dict(states).items()]  # a new judge has two builds' patterns for each state
        for name, groups in states:
            self.around.on_state(self.id.machine, name, groups, self.id.name)
