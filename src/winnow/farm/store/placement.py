"""Which groups of stores should get no new blobs, being full or without a quorum.

Coordinators know from the roll call. Workers are not part of that, so coordinators tell them. It is
only advice: a blob is found in whichever group it went to.
"""

import asyncio
import math
import time

import msgspec

from winnow.farm.store.interface import Bus
from winnow.farm.store.witness import Witness

UNFIT_GROUPS = "winnow.worker.unfit-groups"
TELL_EVERY_S = 0.5
HOLDS_S = 5.0


async def keep_telling_workers(witness: Witness, bus: Bus) -> None:
    while True:
        await asyncio.sleep(TELL_EVERY_S)
        # One that hears from no store at all has nothing to tell.
        if witness.hears_stores() and (unfit := witness.unfit_groups()):
            await bus.publish(UNFIT_GROUPS, msgspec.json.encode(unfit))


class Hearsay:
    """What a worker has been told."""

    def __init__(self) -> None:
        self._unfit: set[int] = set()
        self._heard_at_s = -math.inf

    def hear(self, message: bytes) -> None:
        self._unfit = msgspec.json.decode(message, type=set[int])
        self._heard_at_s = time.monotonic()

    def unfit_groups(self) -> set[int]:
        return self._unfit if time.monotonic() - self._heard_at_s < HOLDS_S else set()
