"""The earlier way to keep a child ready: it is started with each task, at the lowest priority.

    python -m bench.alternatives.humble_spare {humble,plain,none} [options of bench.task_cost]

It gets only the CPU that a replay leaves unused, and a replay that skips idle time leaves little.
See journal/cost-of-a-replay.md.
"""

import asyncio
import sys
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from bench import task_cost
from winnow.farm.worker import child_requests, performer
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.sandbox import Sandbox
from winnow.farm.worker.spare import Spare

SPARE_CHILD = (
    sys.executable,
    "-P",
    "-c",
    Path(__file__).with_name("humble_spare_child.py").read_text(),
)
# On a machine with no CPU to spare it may never be ready, and a new child is then quicker.
READY_WITHIN_S = 0.5

_HUMBLE, _ORDINARY = 19, 0
# Without privileges, the whole machine may change a session's priority ten times a second.
_RENICE_TRIES, _RENICE_AGAIN_S = 4, 0.05


class HumbleSpare:
    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self._opening: asyncio.Task[ChildHandle] | None = None
        self._is_humble = False

    def prepare(self) -> None:
        # Children that only run as another user could reach each other.
        if self._opening is None and not self._sandbox.kind.startswith("user:"):
            self._opening = asyncio.create_task(self._open())

    async def take(self) -> ChildHandle:
        child = await self._take()
        self.prepare()
        return child

    async def _take(self) -> ChildHandle:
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


class NoSpare(Spare):
    def prepare(self) -> None:
        pass


if __name__ == "__main__":
    WAYS = {"humble": HumbleSpare, "plain": Spare, "none": NoSpare}
    with patch.object(performer, "Spare", WAYS[sys.argv.pop(1)]):
        task_cost.main()
