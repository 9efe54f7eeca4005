"""A blob server takes uploads only while its store knows that no other machine has its place.

A copy on a replaced machine would count as one of three, and nobody would ever look for it there.
The store's launcher finds that out from the other stores (see launcher/addresses.py). It then gives
its blob server leave for some seconds, by writing a time in a file in memory that the two share.
So the leave also runs out if the launcher hangs, or the whole machine is cut off or paused.
"""

import asyncio
import math
import os
import struct
import time

from winnow.farm.store.interface import UnavailableError

# Names the file's descriptor. A blob server with no launcher, as in a benchmark, needs no leave.
VARIABLE = "WINNOW_UPLOAD_LEAVE"
# A store that has just started, or whose cut has just healed, is about to hear from the others.
WAIT_S = 3.0

_TIME = struct.Struct("d")


def give_leave(descriptor: int, until_s: float) -> None:
    """`until_s` is by the machine's monotonic clock."""
    os.pwrite(descriptor, _TIME.pack(until_s), 0)


async def require_leave() -> None:
    deadline_s = time.monotonic() + WAIT_S
    while time.monotonic() > _leave_until_s():
        if time.monotonic() > deadline_s:
            raise UnavailableError("it hears too few other stores to know that it was not replaced")
        await asyncio.sleep(0.05)


def _leave_until_s() -> float:
    if VARIABLE not in os.environ:
        return math.inf
    (until_s,) = _TIME.unpack(os.pread(int(os.environ[VARIABLE]), _TIME.size, 0))
    return float(until_s)
