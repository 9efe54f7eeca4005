"""Winnow's side of clock/native/deaths.c, which reports each process that dies of a fault.

The timekeeper sees the deaths among the processes that it traces. Any other command of the target
gets a *watcher*, which traces it for that alone (clock/native/watching.c). Both write to the socket
of the command's reaper.
"""

import os
import resource
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from winnow.trace.stacks import CallStack

# If this is set to 1, no watcher is started, so that a debugger can attach from outside.
UNWATCHED_VARIABLE = "WINNOW_UNWATCHED"
WATCHED_VARIABLE = "WINNOW_WATCHED"  # is for processes/native/ignored_signals.c
# If this names a folder, a tracer leaves a core there of each process whose stack it reads.
CORES_VARIABLE = "WINNOW_CORES"
_RLIMIT_LOCKS = 10
UNREAD = CallStack(doubt="Winnow could not read its stack")


class Death(NamedTuple):
    status: int  # negative for a signal; otherwise the fault's handler has exited with it
    stack: CallStack | None  # None for an exit with no fault
    birth: tuple[int, int, int] | None = None  # see `unwinder.birth_of`
    pythons_stack: tuple[str, ...] = ()  # see processes/native/python_stack.c
    is_refusal: bool = False  # this machine lacks or forbids an instruction or a call that it made


class Deaths:
    """Reads what a tracer has written to one reaper's socket."""

    def __init__(self) -> None:
        self._statuses: dict[int, int] = {}  # by the process's id, as are the stacks
        self._stacks: dict[int, CallStack] = {}
        self._births: dict[int, tuple[int, int, int]] = {}
        self._pythons: dict[int, tuple[str, ...]] = {}
        self._refused: set[int] = set()
        self.excused: list[Death] = []  # see processes/feature_tests.py
        self.dying: list[int] = []  # the processes that nobody has waited for yet
        self.failures: list[int] = []  # the statuses of the latest exits with no fault
        self.of_a_server: int | None = None  # the status of its exit; see `mark_as_server`

    def feed(self, line: bytes) -> None:
        match line.split(b" ", 2):
            case [b"dying", pid, status]:
                self._statuses.setdefault(int(pid), int(status))
                self.dying.append(int(pid))
            case [b"failing", _, status] if int(status):
                self.failures.append(int(status))
            case [b"server", status]:
                self.of_a_server = self.of_a_server or int(status)
            case [b"refused", pid]:
                self._refused.add(int(pid))
            case [b"python", pid, found]:
                with suppress(msgspec.DecodeError):
                    self._pythons[int(pid)] = msgspec.json.decode(found, type=tuple[str, ...])
            case [b"birth", pid, found]:
                with suppress(msgspec.DecodeError):
                    self._births[int(pid)] = msgspec.json.decode(found, type=tuple[int, int, int])
            case [b"stack", pid, found]:
                with suppress(msgspec.DecodeError):
                    self._stacks.setdefault(int(pid), msgspec.json.decode(found, type=CallStack))

    @property
    def has_news(self) -> bool:
        return bool(self.dying or self.failures) or self.of_a_server is not None

    @property
    def all(self) -> list[Death]:
        """An exit counts only if its stack shows that it came in a fault's handler."""
        return [
            Death(
                status,
                self._stacks.get(pid, UNREAD),
                self._births.get(pid),
                self._pythons.get(pid, ()),
                pid in self._refused,
            )
            for pid, status in self._statuses.items()
            if (status < 0 and pid not in self.dying) or pid in self._stacks
        ]

    @property
    def counted(self) -> list[Death]:
        return [each for each in self.all if each not in self.excused]


def mark_as_server(pid: int, is_one: bool = True) -> None:
    """Has the tracer report the exit of this process, and hold it there while it is one."""
    with suppress(OSError, ValueError):
        _, highest = resource.prlimit(pid, _RLIMIT_LOCKS)
        resource.prlimit(pid, _RLIMIT_LOCKS, (pid if is_one else highest, highest))


def tracers_env() -> dict[str, str]:
    unwinder = str(Path(__file__).with_name("unwinder.py"))
    return {**os.environ, "WINNOW_PYTHON": sys.executable, "WINNOW_UNWINDER": unwinder}


def can_watch(timekeeper: Path) -> bool:
    return os.environ.get(UNWATCHED_VARIABLE) != "1" and os.access(timekeeper, os.X_OK)


def start_watcher(
    timekeeper: Path, reaper: int, reapers_end: socket.socket
) -> "subprocess.Popen[bytes] | None":
    """Returns once the watcher has attached, or failed to. It ends with the reaper."""
    with suppress(OSError):
        watcher = subprocess.Popen(
            [timekeeper, "watch", str(reaper)],
            stdin=subprocess.DEVNULL,
            stdout=reapers_end.fileno(),
            stderr=subprocess.PIPE,
            env=tracers_env(),
            start_new_session=True,  # Ctrl-C is for Winnow alone
        )
        assert watcher.stderr
        with watcher.stderr:
            watcher.stderr.read()
        return watcher
    return None
