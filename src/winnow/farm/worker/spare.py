"""A sandboxed child that has done its imports and served nobody, for the worker's next job.

It gets only the CPU that a replay leaves unused while it waits for timers. At the ordinary
priority it would slow that replay down by as much as it saves.
"""

import asyncio
import sys
from contextlib import suppress
from pathlib import Path

from winnow.farm.worker import child_requests
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.sandbox import Sandbox

SPARE_CHILD = (sys.executable, "-P", "-m", "winnow.farm.worker.spare_child")
# On a machine with no CPU to spare it may never be ready, and a new child is then quicker.
READY_WITHIN_S = 0.5

_HUMBLE, _ORDINARY = 19, 0
# Without privileges, the whole machine may change a session's priority ten times a second.
_RENICE_TRIES, _RENICE_AGAIN_S = 4, 0.05


class Spare:
    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self._opening: asyncio.Task[ChildHandle] | None = None
        self._is_humble = False

    def prepare(self) -> None:
        # Children that only run as another user could reach each other.
        if self._opening is None and not self._sandbox.kind.startswith("user:"):
            self._opening = asyncio.create_task(self._open())

    async def take(self) -> ChildHandle:
        """The spare, or a new child if it has died or is not ready. The job is never to blame."""
        if child := await self._hand_over():
            try:
                if not self._is_humble or await _renice_session(child, _ORDINARY):
                    await child.ask(child_requests.Greet(), READY_WITHIN_S)
                    return child
            except (ChildFailedError, OSError):
                pass
            except asyncio.CancelledError:
                await child.close()
                raise
            await child.close()
        return await ChildHandle.open(self._sandbox)

    async def close(self) -> None:
        if child := await self._hand_over():
            await child.close()

    async def _open(self) -> ChildHandle:
        child = await ChildHandle.open(self._sandbox, SPARE_CHILD)
        self._is_humble = await _renice_session(child, _HUMBLE)
        return child

    async def _hand_over(self) -> ChildHandle | None:
        if self._opening is None:
            return None
        await asyncio.wait([self._opening])
        opening, self._opening = self._opening, None
        with suppress(OSError):
            return opening.result()
        return None


async def _renice_session(child: ChildHandle, nice: int) -> bool:
    """Many kernels share a core out among sessions first, whatever their threads' priorities."""
    for _ in range(_RENICE_TRIES):
        if child.pid is None:
            return False
        try:
            Path(f"/proc/{child.pid}/autogroup").write_text(str(nice))
        except BlockingIOError:
            await asyncio.sleep(_RENICE_AGAIN_S)
        except OSError:
            return False
        else:
            return True
    return False
