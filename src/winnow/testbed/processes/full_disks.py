"""Makes every write of a process to a file fail for a while, as if its disk were full.

The kernel does that once the process's limit on the size of a file is 0. The timekeeper changes the
error to ENOSPC, and holds back the signal that would kill the process (see clock/native/disks.c).

To exit is a correct answer to a failed write. Such an exit is therefore no crash, and the process
is started again once there is room, as its service manager would.
"""

from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.member import Member


class FullDisks:
    def __init__(self, clock: SkippingClock, grace_s: float) -> None:
        self.members: set[Member] = set()  # those whose disks are full now
        self._clock, self._grace_s = clock, grace_s
        self._freed_s: dict[Member, float] = {}  # of those that have not been restarted since
        self._awaiting_room: set[Member] = set()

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
            self._freed_s[member] = now_s
            member.is_due |= member in self._awaiting_room
        self.members -= freed
        self._awaiting_room -= freed
        return bool(freed)

    def note_started(self, member: Member) -> None:
        self._awaiting_room.discard(member)
        if self._freed_s.pop(member, None) is not None or member in self.members:
            self._clock.take_refused_write(member.id)  # any such write was of its last life
        if member in self.members:
            self._refuse_writes(member, True)

    def excuses_exit(self, member: Member, now_s: float) -> bool:
        """Whether a process may have exited over a failed write. If so, it will start again."""
        is_full = member in self.members
        was_full = member in self._freed_s and now_s - self._freed_s[member] < self._grace_s
        if not ((is_full or was_full) and self._clock.take_refused_write(member.id)):
            return False
        if is_full:
            self._awaiting_room.add(member)
        member.is_due = not is_full
        return True

    def _refuse_writes(self, member: Member, is_full: bool) -> None:
        if member.process and member.is_alive:
            self._clock.expect_refused_writes(member.id)
            member.process.refuse_writes(is_full)
