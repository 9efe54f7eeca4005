"""How much of one store a worker's machine may use, so that there is always room for users."""

import asyncio
import contextlib
import errno
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator

from winnow.farm.store.interface import UnavailableError

# One machine may hold this part of the slots that are for workers. For each of those slots it may
# have this many calls under way or waiting, and more are refused.
SHARE_OF_SLOTS = 1 / 4
CALLS_FOR_A_SLOT = 16
# One machine may fill this part of a store's free room in a day.
SHARE_OF_ROOM = 0.1
DAY_S = 86_400


class Slots:
    """Limits how many calls of one kind a blob server serves at once. More wait for their turn.

    Coordinators and stores have `count` slots, which no worker can take. Workers have as many
    again, and one machine can take only a quarter of those.
    """

    def __init__(self, count: int) -> None:
        self._each = int(count * SHARE_OF_SLOTS)
        self._of_the_farm = asyncio.Semaphore(count)
        self._of_workers = asyncio.Semaphore(count)
        self._of_machine: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(self._each)
        )
        self._calls: Counter[str] = Counter()
        self._last_given_s = 0.0  # when a coordinator or a store last got a slot

    def is_jammed(self, for_s: float) -> bool:
        """Whether calls from coordinators and stores are stuck at the limit of how many may run at
        once.

        That is so if the limit is reached, and no call has been let in for `for_s` seconds.
        """
        return self._of_the_farm.locked() and time.monotonic() - self._last_given_s > for_s

    @contextlib.asynccontextmanager
    async def taken_by(self, machine: str | None) -> AsyncIterator[None]:
        """Waits until this caller may have one more call under way, and counts it until the block
        ends.

        `machine` is the calling worker's machine, or None for a coordinator or a store.
        """
        if machine is None:
            async with self._of_the_farm:
                self._last_given_s = time.monotonic()
                yield
            return
        if self._calls[machine] >= self._each * CALLS_FOR_A_SLOT:
            raise UnavailableError(f"the machine {machine} has too many calls under way")
        self._calls[machine] += 1
        try:
            async with self._of_machine[machine], self._of_workers:
                yield
        finally:
            self._calls[machine] -= 1


class DiskQuotas:
    """Limits how much each workers' machine may write to one store in a day.

    A write is charged as a part of the room that is free at that moment. So the quota needs no
    setting, whatever the size of the disks, and what a machine wrote while there was plenty of room
    counts for little. Charges fade over a day.
    """

    def __init__(self) -> None:
        self._paid_off_at_s: dict[str, float] = {}  # when each machine's charges will have faded

    def charge(self, machine: str, size_bytes: int, room_bytes: int) -> None:
        if machine in self.used_up():
            reason = f"the machine {machine} has filled {SHARE_OF_ROOM:.0%} of its room in a day"
            raise OSError(errno.EDQUOT, reason)
        owed_s = DAY_S * size_bytes / max(room_bytes * SHARE_OF_ROOM, 1)
        since_s = max(self._paid_off_at_s.get(machine, 0.0), time.monotonic())
        self._paid_off_at_s[machine] = since_s + min(owed_s, 2 * DAY_S)

    def used_up(self, part: float = 1.0) -> tuple[str, ...]:
        """The machines that have used more than this part of their quotas."""
        limit_s = time.monotonic() + part * DAY_S
        return tuple(name for name, at_s in self._paid_off_at_s.items() if at_s > limit_s)
