"""How much of one store a worker's machine may use, so that there is always room for users."""

import asyncio
import contextlib
import errno
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec

from winnow.farm.model.pools import voice_of
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.interface import UnavailableError
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.hashing import digest

# One machine may hold this part of the slots that are for workers. For each of those slots it may
# have this many calls under way or waiting, and more are refused.
SHARE_OF_SLOTS = 1 / 4
CALLS_FOR_A_SLOT = 16
# One machine may fill this part of a store's free room in a day.
SHARE_OF_ROOM = 0.1
DAY_S = 86_400
# Charges are written to the disk this often, while a machine has used this part of its quota.
SAVE_EVERY_S = 5.0
WORTH_SAVING = 0.01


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
            if not self._calls[machine]:
                del self._calls[machine], self._of_machine[machine]


class DiskQuotas:
    """Limits how much each workers' machine may write to one store in a day.

    A write is charged as a part of the room that is free at that moment. So the quota needs no
    setting, whatever the size of the disks, and what a machine wrote while there was plenty of room
    counts for little. Charges fade over a day.
    """

    def __init__(self, path: Path | None = None) -> None:
        """The charges are kept in the file `path`, so that a restart does not forgive them."""
        self._path = path
        self._paid_off_at_s: dict[str, float] = {}  # when each machine's charges will have faded
        with contextlib.suppress(OSError, msgspec.DecodeError):
            if path is not None:
                self._load(path.read_bytes())

    @contextlib.contextmanager
    def charging(self, machine: str, size_bytes: int, room_bytes: int) -> Iterator[None]:
        """Lets a whole upload in or refuses it, and charges nothing unless it succeeds.

        A machine that has any quota left may send a blob as large as a trace. If it had to save up
        for one, its smaller uploads would use up the quota as it came back, and the trace would
        never get in.
        """
        machine = voice_of(machine)  # or a pool's token could buy more room with each new identity
        owed_s = min(DAY_S * size_bytes / max(room_bytes * SHARE_OF_ROOM, 1), 2 * DAY_S)
        since_s = max(self._paid_off_at_s.get(machine, 0.0), time.monotonic())
        needed_s = owed_s if size_bytes > MAX_FILE_BYTES else 0.0
        if since_s + needed_s > time.monotonic() + DAY_S:
            reason = f"the machine {machine} has filled {SHARE_OF_ROOM:.0%} of its room in a day"
            raise OSError(errno.EDQUOT, reason)
        self._paid_off_at_s[machine] = since_s + owed_s
        try:
            yield
        except BaseException:
            self._paid_off_at_s[machine] -= owed_s
            raise

    def used_up(self, part: float = 1.0) -> tuple[str, ...]:
        """The machines that have used more than this part of their quotas."""
        limit_s = time.monotonic() + part * DAY_S
        return tuple(name for name, at_s in self._paid_off_at_s.items() if at_s > limit_s)

    async def keep_saving(self) -> None:
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            if self._path is not None and self.used_up(WORTH_SAVING):
                with contextlib.suppress(OSError):  # a full disk takes no uploads either
                    await asyncio.to_thread(write_private, self._path, self._encode())

    def _encode(self) -> bytes:
        owed_s = {name: at_s - time.monotonic() for name, at_s in self._paid_off_at_s.items()}
        record = msgspec.json.encode(owed_s)
        return record + b"\n" + digest(record).encode()

    def _load(self, saved: bytes) -> None:
        record, _, checksum = saved.partition(b"\n")
        if digest(record).encode() == checksum:
            owed_s = msgspec.json.decode(record, type=dict[str, float])
            self._paid_off_at_s = {name: time.monotonic() + each for name, each in owed_s.items()}
