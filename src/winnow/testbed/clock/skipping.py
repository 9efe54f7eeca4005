"""Winnow's side of the clock that skips idle time. native/timekeeper.h explains the other side.

    real seconds        0.3 at work    0.001 asleep    0.1 at work
    the controller's    0.3            30              0.1

The controller's clock is the machine's plus a lead. Winnow does its waiting through `pass_time`,
and only during that call can the lead grow. Every time in a trace is on the controller's clock.
"""

import logging
import os
import socket
import struct
import subprocess
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NoReturn

from winnow.testbed.channels.poller import Poller
from winnow.testbed.errors import ControllerError
from winnow.testbed.processes.idleness import cpu_waits_s

# If this is set to 1, no time is skipped. `--real-time` sets it, so that it reaches every child.
REAL_TIME_VARIABLE = "WINNOW_REAL_TIME"
TIMEKEEPER = Path(__file__).with_name("timekeeper")

# The layouts of `struct request` and `struct answer` in native/main.c.
_REQUEST = struct.Struct("=qqqq")
_ANSWER = struct.Struct("=qq200s")


class SkippingClock:
    """Until `start` has succeeded, and again once there is an `obstacle`, time is real."""

    def __init__(self, poller: Poller) -> None:
        self._poller = poller
        self._timekeeper: subprocess.Popen[bytes] | None = None
        self._socket, self._far_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.obstacle = ""  # why time is not skipped, though it was asked for
        self.waited_s = 0.0  # by the timekeeper, for a core; known once it is closed

    def start(self, winnows_ports: Iterable[int] = ()) -> None:
        """A connection to one of the ports is seen by Winnow, and so does not lead outside."""
        if os.environ.get(REAL_TIME_VARIABLE) == "1":
            return
        epoll = self._poller.fileno()
        try:
            with self._far_end:
                self._timekeeper = subprocess.Popen(
                    [TIMEKEEPER, "serve", str(epoll), *map(str, winnows_ports)],
                    stdin=self._far_end.fileno(),
                    stdout=subprocess.DEVNULL,
                    pass_fds=[epoll],
                    start_new_session=True,  # Ctrl-C is for Winnow alone
                )
            self._read_answer()
        except FileNotFoundError:
            self._give_up("Winnow's timekeeper was not built (it needs x86-64 and a C compiler)")
        except (OSError, ControllerError) as error:
            self._give_up(f"Winnow's timekeeper does not run on this machine ({error})")
        if self.is_skipping:
            # If it dies, so do all replicas, and that must not be taken for a crash of theirs.
            self._poller.watch(self._socket.fileno(), self._complain)

    @property
    def is_skipping(self) -> bool:
        return self._timekeeper is not None and not self.obstacle

    @property
    def pids(self) -> list[int]:
        return [self._timekeeper.pid] if self._timekeeper else []

    @property
    def launcher(self) -> list[str]:
        """Goes before a command, whose process must then be given to `adopt`.

        Once time has been skipped, every later process needs the lead, even after an obstacle.
        """
        is_needed = self.is_skipping or self._poller.skipped_s
        return [str(TIMEKEEPER), "launch", str(self.pids[0])] if is_needed else []

    def adopt(self, pid: int, its_input: socket.socket) -> None:
        """The launcher says when it is ready, and waits to hear whether it is being traced."""
        with suppress(OSError):  # it has died, which its owner will find out
            if its_input.recv(1):
                its_input.send(bytes([self._ask(pid, 0, 0, False)]))

    def pass_time(self, longest_s: float, longest_real_s: float, may_skip: bool) -> bool:
        """Waits until the poller has something to read, or either limit is reached.

        Returns whether everything is asleep by then. Without `may_skip`, it returns once it is.
        """
        # Rounded up, or the end of a wait might never quite be reached.
        return self._ask(0, int(longest_s * 1e9) + 1, int(longest_real_s * 1e9), may_skip)

    def _ask(self, *request: int) -> bool:
        with suppress(OSError):
            self._socket.send(_REQUEST.pack(*request))
        return self._read_answer()

    def _read_answer(self) -> bool:
        try:
            lead_ns, is_yes, obstacle = _ANSWER.unpack(self._socket.recv(_ANSWER.size))
        except (OSError, struct.error):
            self._complain()
        self._poller.skipped_s = lead_ns / 1e9
        if obstacle[0] and not self.obstacle:
            self._give_up(obstacle.partition(b"\0")[0].decode(errors="replace"))
        return bool(is_yes)

    def _complain(self) -> NoReturn:
        raise ControllerError("Winnow's timekeeper has died (--real-time does without it)")

    def _give_up(self, obstacle: str) -> None:
        self.obstacle = obstacle
        _say_once(obstacle)

    def close(self) -> None:
        """It kills whatever is still running."""
        self._poller.forget(self._socket.fileno())
        self._socket.close()
        self._far_end.close()
        if self._timekeeper:
            self.waited_s = max(cpu_waits_s(self.pids).values(), default=0.0)
            self._timekeeper.kill()
            self._timekeeper.wait()
            self._timekeeper = None


@cache
def _say_once(obstacle: str) -> None:
    logging.getLogger(__name__).warning("Running in real time, because %s.", obstacle)
