"""A sandboxed child that has done its imports and served nobody, for the worker's next job.

It is opened only while the worker is idle: on one core, it would otherwise slow a replay down by as
much as it saves.
"""

import asyncio
from contextlib import suppress

from winnow.farm.worker.booth import Booth
from winnow.farm.worker.sandbox import Sandbox

# A busy worker's next task comes sooner than this.
IDLE_AFTER_S = 0.15


class Spare:
    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self._opening: asyncio.Task[Booth] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self.open_if_idle()

    def open_if_idle(self) -> None:
        """Unless `put_off` is called soon."""
        # Children that only run as another user could reach each other.
        if self._opening is None and not self._sandbox.kind.startswith("user:"):
            self._timer = asyncio.get_running_loop().call_later(IDLE_AFTER_S, self._open)

    def put_off(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    async def take(self) -> Booth:
        """The spare, or a new child if there is none."""
        booth = await self._hand_over()
        if booth is not None and booth.has_ended:  # which must not be blamed on the job
            await booth.close()
            booth = None
        return booth or await Booth.open(self._sandbox)

    async def close(self) -> None:
        self.put_off()
        if booth := await self._hand_over():
            await booth.close()

    def _open(self) -> None:
        self._opening = asyncio.create_task(Booth.open(self._sandbox))

    async def _hand_over(self) -> Booth | None:
        if self._opening is None:
            return None
        await asyncio.wait([self._opening])
        opening, self._opening = self._opening, None
        with suppress(OSError):
            return opening.result()
        return None
