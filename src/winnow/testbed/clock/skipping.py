"""Winnow's side of the clock that skips idle time. native/timekeeper.h explains the other side.

    real seconds        0.3 at work    0.001 asleep    0.1 at work
    the controller's    0.3            30              0.1

The controller's clock is ahead of the machine's by all the time that has been skipped. Winnow does
its waiting through `pass_time`, and time is skipped only during that call. Every time in a trace is
on the controller's clock.
"""

import logging
import os
import secrets
import select
import socket
import struct
import subprocess
import tempfile
import time
import zlib
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import NoReturn

from winnow.testbed.clock.shared_files import shared_among
from winnow.testbed.errors import ControllerError
from winnow.testbed.processes.output import LINE_BUFFERS
from winnow.testbed.system import syscalls
from winnow.testbed.system.deaths import tracers_env
from winnow.testbed.system.idleness import cpu_waits_s
from winnow.testbed.system.poller import Poller
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import LONGEST_JUMP_S

# If this is set to 1, no time is skipped. `--real-time` sets it, so that it reaches every child.
REAL_TIME_VARIABLE = "WINNOW_REAL_TIME"
TIMEKEEPER = Path(__file__).with_name("timekeeper")
TIME_OF_DAY = None  # in the place of an owner, for the clocks that all processes share

# The layouts of `struct request` and `struct answer` in native/main.c.
_REQUEST = struct.Struct("=iiiiqqq")
_ADOPT, _SET_SPEED, _WAIT_FOR_SLEEP, _SKIP, _WAIT_IN_REAL_TIME = range(5)
_SHIFT_TIME_OF_DAY, _EXPECT_REFUSED_WRITES, _TAKE_REFUSED_WRITE, _ADOPT_AND_FLUSH = range(5, 9)
_HAS_LEFT_OUT_A_PROGRAM, _BEGIN_A_BUILDS_START, _END_A_BUILDS_START, _LEAVE_REAL_TIME = range(9, 13)
_ANSWER = struct.Struct("=qqqqqqiiq200s")
_LEFT_OUT_A_PROGRAM = 1
_GAPS = {
    _LEFT_OUT_A_PROGRAM: "a program, such as one of 32 bits, went by the machine's clock",
    2: "a timer ran over while its signal was blocked",
    4: "a datagram socket could have asked a program outside the run",
    8: "this kernel's stamps on files are too coarse to tell their age",
}
_WAIT_FOR_A_START_MS, _MOST_WAITS_FOR_A_START = 10, 3000


class SkippingClock:
    """Starts the timekeeper, the C program that skips idle time, and passes requests to it.

    If the timekeeper cannot start, or meets a program whose waits it cannot see, the run goes on in
    real time, and `obstacle` says why.
    """

    def __init__(self, poller: Poller, steering_seed: int | None = None) -> None:
        """With a `steering_seed`, the target's random generators are seeded from that."""
        self._steering_seed, self._lives = steering_seed, Counter[Hashable]()
        self._poller = poller
        self._timekeeper: subprocess.Popen[bytes] | None = None
        self._socket, self._far_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.obstacle = ""  # why time is not skipped, though it was asked for
        self.waited_s = 0.0  # by the timekeeper, for a core; known once it is closed
        self.opened_listeners = 0  # `pass_time` returns as soon as this has grown
        self.closed_listeners = 0  # this grows before any time is skipped after a port has closed
        # Set this after sending a process a signal, which can wake a thread that nothing else can.
        self.has_signalled = False
        self.seen_cpu_ns = 0  # that the run had used when it was last found asleep
        # Whether it has flushed lines, as no untraced run could have.
        self.has_helped = self.has_untraced_commands = False
        self._has_refused_abstract_call = self._has_jumped = False
        self._is_starting_a_build, self._has_changed_the_day = True, False
        self._gaps, self._started_unix_s = 0, time.time()
        self._listing: int | None = None  # a file in which the timekeeper lists the opened files
        self._listed, self._notes_files = b"", False
        # Takes the paths of the refused renames, and names one that a plain folder would allow.
        self.blame_an_overlay: Callable[[Iterable[str]], str] = lambda _paths: ""
        self._awaited_s = 0.0  # how long Winnow has waited for the timekeeper's answers
        self._is_real_time = self._is_spoilt = self._has_adopted = False
        # The timekeeper makes this file if a process reads the uptime. See native/kernel_files.c.
        self._uptime = Path(tempfile.gettempdir(), f"winnow-uptime-{secrets.token_hex(6)}")
        self._paces: dict[Hashable, int] = {TIME_OF_DAY: 0}  # the timekeeper's numbers
        self.speeds: dict[Hashable, float] = {}  # of the owners whose clocks are fast or slow
        self._day_shifts_s: dict[Hashable, float] = {}

    def start(
        self,
        winnows_ports: Iterable[int] = (),
        real_time: bool = False,
        sets_speeds: bool = False,
        has_private_networks: bool = False,
        notes_opened_files: bool = False,
        file: Path | None = None,
        is_better_traced: Callable[[], bool] = lambda: False,
    ) -> None:
        """Starts the timekeeper, the program that skips the controller's idle time. It is not
        started if it would neither skip time, nor change any clock's speed, nor note any file.

        It is told `winnows_ports`, so that it does not take a connection to one of them for one
        that leads outside the run. It keeps the clock in `file`, or else in System V memory.
        """
        is_users_wish = os.environ.get(REAL_TIME_VARIABLE) == "1"
        self._is_real_time, self._notes_files = real_time or is_users_wish, notes_opened_files
        is_needed = not self._is_real_time or sets_speeds or notes_opened_files
        if not is_needed and (is_users_wish or not is_better_traced()):
            return
        self._listing = syscalls.memfd_create("opened-files")
        epoll, networks = self._poller.fileno(), "private" if has_private_networks else "shared"
        try:
            with self._far_end:
                self._timekeeper = subprocess.Popen(
                    [
                        TIMEKEEPER,
                        "serve",
                        self._mode,
                        str(epoll),
                        self._uptime,
                        networks,
                        LINE_BUFFERS,
                        file or "",
                        *map(str, winnows_ports),
                    ],
                    stdin=self._far_end.fileno(),
                    stdout=self._listing,
                    pass_fds=[epoll],
                    env=tracers_env(),
                    start_new_session=True,  # Ctrl-C is for Winnow alone
                )
            self._poller.core_waits.include(self._timekeeper.pid, lambda: self._awaited_s)
            self._read_answer()
        except FileNotFoundError:
            self._give_up("Winnow's timekeeper was not built (it needs x86-64 and a C compiler)")
        except (OSError, ControllerError) as error:
            self._give_up(f"Winnow's timekeeper does not run on this machine ({error})")
        if self.is_keeping_time:
            # If it dies, so do all replicas, and that must not be taken for a crash of theirs.
            self._poller.watch(self._socket.fileno(), self._complain)

    @property
    def is_keeping_time(self) -> bool:
        """Whether the timekeeper program is running and can see whenever the controller sleeps.

        If so, Winnow does its own waiting through `pass_time`.
        """
        return self._timekeeper is not None and not self.obstacle

    @property
    def is_skipping(self) -> bool:
        return self.is_keeping_time and not self._is_real_time

    @property
    def _mode(self) -> str:
        mode = "pace" if self._is_real_time else "skip"
        return mode + "+files" * self._notes_files + "+seeds" * (self._steering_seed is not None)

    @property
    def has_misled(self) -> bool:
        """Whether time was skipped before the controller was found to read a clock that stays
        behind, or an overlay has refused it a rename. The run then proves nothing, and should be
        made again in real time.
        """
        self._fetch_news()
        if name := self.blame_an_overlay(self._paths_listed_as(b"x")):
            self._give_up(f'the overlay on a large build refused to rename or link "{name}"')
        return bool(self._is_spoilt or name)

    def why_time_shows(self, own_folders: Iterable[Path]) -> str:
        """Says how the run can have seen that time was skipped. If it cannot, this is empty, and
        only then does a failure count without having come in real time.

        Any file outside `own_folders` that it writes may be a question to another program, and any
        that has changed under it an answer.
        """
        if not self._poller.skipped_s:
            return ""
        self._fetch_news()
        if gap := next((why for bit, why in _GAPS.items() if self._gaps & bit), ""):
            return gap
        shared = shared_among(self.opened_files(), own_folders, self._started_unix_s)
        return shared and f"the file {shared} could be shared with a program outside the run"

    def why_a_change_is_unseen(self) -> str:
        """Says so if some program has lacked a jump or a slowing of the time of day."""
        self._fetch_news()
        is_unseen = self._has_changed_the_day and self._gaps & _LEFT_OUT_A_PROGRAM
        return f"the time of day was changed, and {_GAPS[_LEFT_OUT_A_PROGRAM]}" if is_unseen else ""

    def may_have_refused_abstract_call(self) -> bool:
        """Whether a call to an abstract Unix socket was refused, or nobody was there to see it."""
        self._fetch_news()
        return bool(self._has_refused_abstract_call) or self.has_untraced_commands

    def _fetch_news(self) -> None:
        if self._timekeeper and self._has_adopted:  # only an answer brings the news
            self.pass_time(0, 0, may_skip=False)

    def opened_files(self) -> dict[Path, bool]:
        """The absolute paths that the run has tried to open or execute, each with whether that was
        ever for writing. It is empty without `notes_opened_files`, or if nothing could be traced.
        """
        read = dict.fromkeys(map(Path, self._paths_listed_as(b"r")), False)
        return read | dict.fromkeys(map(Path, self._paths_listed_as(b"w")), True)

    def outlets_of(self, owner: Hashable) -> list[Path]:
        """The files that a process of the target has tried to write, and the sockets that it has
        called, with a port as /dev/port/514. It is empty if that was not traced.
        """
        entries = (each.partition(" ") for each in self._paths_listed_as(b"t"))
        return [Path(path) for pace, _, path in entries if int(pace) == self._paces.get(owner)]

    def _paths_listed_as(self, use: bytes) -> list[str]:
        self._read_listing()
        return [os.fsdecode(it[1:]) for it in self._listed.split(b"\0")[:-1] if it[:1] == use]

    def _read_listing(self) -> None:
        if self._listing is not None:
            self._listed = os.pread(self._listing, os.fstat(self._listing).st_size, 0)

    @property
    def pids(self) -> list[int]:
        return [self._timekeeper.pid] if self._timekeeper else []

    @property
    def tracing(self) -> str:
        """What a reaper must be told so that its command runs on the controller's clock, which
        skips idle time. It is empty if the machine's clock will do.

        The new process must then be given to `adopt`. Once any time has been skipped, every later
        process needs this, even if skipping has stopped, or its clock would be behind the others'.
        """
        is_listing = self._notes_files and self._has_adopted
        is_needed = self.is_keeping_time or self._poller.skipped_s or is_listing
        return f"{self.pids[0]}:{_filter_for(self._mode)}" if is_needed else ""

    def adopt(
        self,
        pid: int,
        its_input: socket.socket,
        owner: Hashable = None,
        flushes_lines: bool = False,
        is_targets: bool = False,
    ) -> None:
        """Has the timekeeper, the program that skips idle time, attach to a process that was
        started with `tracing`.

        The process writes a byte to its standard input when it is ready, and waits to hear whether
        the timekeeper has attached. All processes of one `owner` share a monotonic clock. With
        `flushes_lines`, all that it starts sends each line at once (see native/line_buffering.c).
        `is_targets` says that it is one of the target's processes, and no passing command.
        """
        self.set_common_speed(1)
        self._has_adopted, kind = True, _ADOPT_AND_FLUSH if flushes_lines else _ADOPT
        waiting = select.poll()
        waiting.register(its_input, select.POLLIN)
        for _ in range(_MOST_WAITS_FOR_A_START):
            if waiting.poll(_WAIT_FOR_A_START_MS):
                break
            self._poller.keep_up()
        with suppress(OSError):  # it has died, which its owner will find out
            if its_input.recv(1):
                seed = self._seed_of_next_life(owner) if is_targets else 0
                is_adopted = self._ask(kind, pid, self._pace_of(owner), is_targets, seed, 0)
                self.has_untraced_commands |= not is_adopted
                its_input.send(bytes([is_adopted]))
                self.has_signalled = True

    def _seed_of_next_life(self, owner: Hashable) -> int:
        if self._steering_seed is None:
            return 0
        self._lives[owner] += 1
        name = zlib.crc32(str(owner).encode())
        return hash((self._steering_seed, name, self._lives[owner])) | 1

    def _pace_of(self, owner: Hashable) -> int:
        return self._paces.setdefault(owner, len(self._paces))

    def set_speeds(self, speeds: dict[Hashable, float]) -> None:
        """Sets how many times as fast as normal each listed process's monotonic clock runs.

        The keys are the owners that were given to `adopt`, or `TIME_OF_DAY`. All other clocks go
        back to normal speed.
        """
        if speeds:
            self.set_common_speed(1)
        for owner in {*speeds, *self.speeds} if self.tracing else ():
            if (speed := speeds.get(owner, 1)) != self.speeds.get(owner, 1):
                self._ask(_SET_SPEED, 0, self._pace_of(owner), round(100 * speed), 0, 0)
        self.speeds = speeds
        self._has_changed_the_day |= TIME_OF_DAY in speeds

    def set_common_speed(self, speed: float) -> None:
        """Sets the speed of all clocks alike, with Winnow's own. It does nothing where no time may
        be skipped. Call it only while no clock has a speed of its own.
        """
        speed = speed if self.is_skipping else 1
        if speed != self._poller.speed and (speed == 1 or self._ask_if_it_serves(_LEAVE_REAL_TIME)):
            for pace in self._paces.values():
                self._ask(_SET_SPEED, 0, pace, round(100 * speed), 0, 0)
            self._poller.set_speed(speed)

    @contextmanager
    def standing_still(self) -> Iterator[None]:
        """Stops Winnow's clock, and those of all traced processes, which still answer messages."""
        speeds = self.speeds
        self.set_speeds(dict.fromkeys(self._paces, 0.0))
        with self._poller.standing_still():
            yield
        self.set_speeds(speeds)

    def note_upgrade(self) -> None:
        """Call it before a process starts as another build, whose programs may lack this clock."""
        self._is_starting_a_build, self._has_jumped = True, any(self._day_shifts_s.values())
        self._ask_if_it_serves(_BEGIN_A_BUILDS_START)

    def note_started(self) -> None:
        """Only the programs of a build's start count as left out, so that a run and its replays get
        the same answer.
        """
        if self._is_starting_a_build:
            self._is_starting_a_build = False
            self._ask_if_it_serves(_END_A_BUILDS_START)

    def reaches_all_programs(self) -> bool:
        """Whether every program has been given this clock, as a 32-bit one cannot be."""
        return bool(self.tracing) and not self._ask_if_it_serves(_HAS_LEFT_OUT_A_PROGRAM)

    def why_unfaithful(self) -> str:
        """Says so if a build has started that cannot see a jump of its time of day."""
        if self._has_jumped and self._ask_if_it_serves(_HAS_LEFT_OUT_A_PROGRAM):
            return f"the new build could not be shown a clock-jump: {self.obstacle}"
        return ""

    def _ask_if_it_serves(self, kind: int) -> bool:
        return bool(self._timekeeper) and self._has_adopted and self._ask(kind, 0, 0, 0, 0, 0)

    def shift_time_of_day(self, owners: Iterable[Hashable], by_s: float | None) -> bool:
        """Makes the time of day of these processes jump, or with None sets it right again. Returns
        whether that changed anything.
        """
        has_changed = False
        for owner in owners:
            before_s = self._day_shifts_s.get(owner, 0.0)
            wanted_s = 0.0 if by_s is None else before_s + by_s
            shift_s = self._day_shifts_s[owner] = max(
                -LONGEST_JUMP_S, min(wanted_s, LONGEST_JUMP_S)
            )
            if shift_s != before_s:
                self._ask(_SHIFT_TIME_OF_DAY, 0, self._pace_of(owner), 0, round(1e9 * shift_s), 0)
                has_changed = self._has_jumped = self._has_changed_the_day = True
        return has_changed

    def expect_refused_writes(self, owner: Hashable) -> None:
        """From now on, a write of this process beyond its limit fails as on a full disk."""
        self._ask(_EXPECT_REFUSED_WRITES, 0, self._pace_of(owner), 0, 0, 0)

    def take_refused_write(self, owner: Hashable) -> bool:
        """Whether a write of this process has failed so since the last call."""
        return self._ask(_TAKE_REFUSED_WRITE, 0, self._pace_of(owner), 0, 0, 0)

    def pass_time(self, longest_s: float, longest_real_s: float, may_skip: bool) -> bool:
        """Waits until Winnow has something to read, or `longest_s` has passed on the controller's
        clock, or `longest_real_s` in real time.

        It returns whether every thread of the controller is asleep by then. Without `may_skip` it
        skips no idle time, and returns as soon as they all are.
        """
        kind = _WAIT_IN_REAL_TIME if self._is_real_time else _SKIP
        # Rounded up, or the end of a wait might never quite be reached.
        limits_ns = int(longest_s * 1e9) + 1, int(longest_real_s * 1e9)
        return self._ask(kind if may_skip else _WAIT_FOR_SLEEP, 0, 0, 0, *limits_ns)

    def _ask(self, *request: int) -> bool:
        asked_s = time.monotonic()
        with suppress(OSError):
            self._socket.send(_REQUEST.pack(*request, self.has_signalled))
        self.has_signalled = False
        is_yes = self._read_answer()
        self._awaited_s += time.monotonic() - asked_s
        return is_yes

    def _read_answer(self) -> bool:
        try:
            answer = self._socket.recv(_ANSWER.size)
            lead_ns, is_yes, *news, self.seen_cpu_ns, obstacle = _ANSWER.unpack(answer)
        except (OSError, struct.error):
            self._complain()
        self._poller.skipped_s = lead_ns / 1e9
        self.opened_listeners, self.closed_listeners, self._gaps, *flags = news
        self._is_spoilt, self.has_helped, self._has_refused_abstract_call = flags
        if obstacle[0] and not self.obstacle:
            self._give_up(obstacle.partition(b"\0")[0].decode(errors="replace"))
        return bool(is_yes)

    def _complain(self) -> NoReturn:
        text = "Winnow's timekeeper has died (--real-time does without it)"
        raise ControllerError(text, Reason.TESTBED_FAILED)

    def _give_up(self, obstacle: str) -> None:
        self.obstacle = obstacle
        _say_once(obstacle)

    def close(self) -> None:
        """Ends the timekeeper, the program that skips idle time.

        The kernel then kills every process that it was still attached to.
        """
        self._poller.forget(self._socket.fileno())
        self._socket.close()
        self._far_end.close()
        if self._timekeeper:
            self.waited_s = max(cpu_waits_s(self.pids).values(), default=0.0)
            self._timekeeper.kill()
            self._timekeeper.wait()
            self._timekeeper = None
            self._uptime.unlink(missing_ok=True)
        if self._listing is not None:
            self._read_listing()
            os.close(self._listing)
            self._listing = None


@cache
def _filter_for(mode: str) -> str:
    return subprocess.check_output([TIMEKEEPER, "filter", mode]).hex()


@cache
def _say_once(obstacle: str) -> None:
    logging.getLogger(__name__).warning("Running in real time, because %s.", obstacle)
