"""Keeps a sandboxed child ready for the worker's next job, since one takes 0.2 to 0.3 s to start.

A child serves only one job. The spare is started when a task ends, so that it takes its CPU time
while the worker waits for the next task.
"""

import asyncio
from contextlib import suppress

from winnow.farm.worker import child_requests
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.sandbox import Sandbox

# A spare that does not answer within this time is replaced.
READY_WITHIN_S = 10.0


class Spare:
    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self._opening: asyncio.Task[ChildHandle] | None = None

    def prepare(self) -> None:
        """Starts a child process in advance, ready for the worker's next job.

        It does nothing if one is ready already, or if the sandbox could not keep two children
        apart.
        """
        if self._opening is None and self._sandbox.keeps_children_apart:
            self._opening = asyncio.create_task(ChildHandle.open(self._sandbox))

    async def take(self) -> ChildHandle:
        """Returns the child process that was started in advance, or a new one if that is of no use.

        It is tested first, so that no job is blamed for a child that was dead before the job began.
        """
        if child := await self._hand_over():
            with suppress(ChildFailedError, OSError):
                await child.ask(child_requests.Greet(), READY_WITHIN_S)
                if child.is_usable:
                    return child
                await child.close()
        return await ChildHandle.open(self._sandbox)

    async def close(self) -> None:
        if child := await self._hand_over():
            await child.close()

    async def _hand_over(self) -> ChildHandle | None:
        if self._opening is None:
            return None
        await asyncio.wait([self._opening])
        opening, self._opening = self._opening, None
        return None if opening.exception() else opening.result()
