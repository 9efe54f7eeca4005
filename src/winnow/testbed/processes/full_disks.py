"""Makes every write of a process to a file fail for a while, as if its disk were full.

The kernel does that once the process's limit on the size of a file is 0. The timekeeper changes the
error to ENOSPC, and holds back the signal that would kill the process (see clock/native/disks.c).

To exit is a correct answer to a failed write. Such an exit is therefore no crash, and the process
is started again once there is room, as its service manager would. It may first drain its work, for
up to `startup`. But if further inputs have come meanwhile, those may be why it has exited.

A segfault is never such an answer. Nor is a death with a stack that says nothing of a full disk,
once the process has had room again, has come to rest and has been given a further input.

The machine's own disk may be full for a moment too, which no look at its free room need see. The
only sign of that is a process that logs the system's words for it, with no fault to explain them.
"""

import re
import signal
from contextlib import suppress
from math import inf
from pathlib import Path

from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.member import Member
from winnow.testbed.processes.process import Process
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.crashes import frame_in
from winnow.trace.targets.target import Check

_LAST_LINES = 5  # a log that ends with a stack has a frame among so many
_FAULTS = signal.SIGSEGV, signal.SIGILL, signal.SIGFPE
_NO_SPACE = "o space left on device"  # Go begins it with a small letter
_NO_ROOM = re.compile("no space left|ENOSPC|file too large|EFBIG|disk (is )?full", re.IGNORECASE)


class FullDisks:
    def __init__(self, clock: SkippingClock, check: Check) -> None:
        self.members: set[Member] = set()  # those whose disks are full now
        self._clock, self._check = clock, check
        self._freed_s: dict[Member, float] = {}  # of those that have not been restarted since
        self._awaiting_room: set[Member] = set()
        self._hiding: set[Member] = set()  # those whose failed writes may leave no sign
        self._last_input_s = self._rested_s = self._rested_before_an_input_s = -inf
        self.doubt = ""
        self.has_met_a_real_one = False
        self._last_freed_s = -inf
        self._complainers: set[ProcessId] = set()  # of Winnow's fault, as they may for ever

    def fill(self, members: list[Member]) -> bool:
        newly_full = [each for each in members if each not in self.members]
        self.members.update(newly_full)
        for member in newly_full:
            self._refuse_writes(member, True)
        return bool(newly_full)

    def free(self, members: list[Member], now_s: float) -> bool:
        freed = self.members.intersection(members)
        for member in freed:
            self._refuse_writes(member, False)
            self._freed_s[member] = self._last_freed_s = now_s
            member.is_due |= member in self._awaiting_room
        self.members -= freed
        self._awaiting_room -= freed
        return bool(freed)

    def note_line(self, process: ProcessId, line: str, now_s: float) -> None:
        if _NO_SPACE in line:
            if self.members or now_s - self._last_freed_s < self._check.startup_s:
                self._complainers.add(process)
            self.has_met_a_real_one |= process not in self._complainers

    def note_settled(self, now_s: float) -> None:
        self._rested_s = now_s

    def note_input(self, now_s: float) -> None:
        self._last_input_s, self._rested_before_an_input_s = now_s, self._rested_s

    def note_started(self, member: Member) -> None:
        self._awaiting_room.discard(member)
        self._complainers.discard(member.id)
        if self._freed_s.pop(member, None) is not None or member in self.members:
            self._clock.take_refused_write(member.id)  # any such write was of its last life
        if member in self.members:
            self._refuse_writes(member, True)

    def excuses_exit(self, member: Member, now_s: float) -> bool:
        """Whether a process has exited over a failed write. If so, it will start again. If that
        cannot be told, `doubt` says why.
        """
        process = member.process
        assert process
        is_full, freed_s = member in self.members, self._freed_s.get(member, -inf)
        is_late = not is_full and now_s - freed_s >= self._check.grace_s
        if is_late and not (now_s - freed_s < self._check.startup_s and _chose_to_exit(process)):
            return False
        has_moved_on = not is_full and self._rested_before_an_input_s > freed_s
        is_plausible = _chose_to_exit(process) or any(map(_NO_ROOM.search, _fresh_lines(process)))
        if _has_faulted(process) or (has_moved_on and not is_plausible):
            return False
        if not self._clock.take_refused_write(member.id):
            if member in self._hiding:
                self.doubt = "its disk had been full, and its signalfd hides whether a write failed"
            return False
        if is_late and self._last_input_s > freed_s:
            self.doubt = "a write had failed on its full disk, and it may have drained since then"
            return False
        if is_full:
            self._awaiting_room.add(member)
        member.is_due = not is_full
        return True

    def _refuse_writes(self, member: Member, is_full: bool) -> None:
        if member.process and member.is_alive:
            self._clock.expect_refused_writes(member.id)
            if any(map(_reads_the_signal, member.pids())):
                self._hiding.add(member)
            member.process.refuse_writes(is_full)


def _has_faulted(process: Process) -> bool:
    """A shell passes its child's signal on as a status of 128 more."""
    return any(process.exit_status in (-each, 128 + each) for each in _FAULTS)


def _fresh_lines(process: Process) -> list[str]:
    """What it has logged since the latest inputs, the last line first."""
    return list(process.log)[::-1][: process.fresh_lines]


def _chose_to_exit(process: Process) -> bool:
    """Whether it has ended with neither a signal nor a stack."""
    has_a_stack = any(map(frame_in, _fresh_lines(process)[:_LAST_LINES]))
    return process.exit_status is not None and process.exit_status >= 0 and not has_a_stack


def _reads_the_signal(pid: int) -> bool:
    """Whether a signalfd takes the process's SIGXFSZ, which the timekeeper then never sees."""
    with suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if descriptor.readlink().name == "anon_inode:[signalfd]":
                    details = Path(f"/proc/{pid}/fdinfo", descriptor.name).read_text()
                    masks = re.findall(r"sigmask:\s*(\w+)", details)
                    if any(int(mask, 16) >> (signal.SIGXFSZ - 1) & 1 for mask in masks):
                        return True
    return False
