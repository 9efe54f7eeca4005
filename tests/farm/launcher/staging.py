"""Sets up a fault that the stores would mend by themselves, if they were given the time."""

import contextlib
import itertools
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar

from bench.storage.rig import Rig, running_stores

Fault = TypeVar("Fault")


def servers_of(rig: Rig, names: Sequence[str]) -> list[int]:
    return [pid for name in names for pid in rig.server_pids(name)]


def signal_servers(rig: Rig, number: int, names: Sequence[str]) -> None:
    """Signals only the stores' NATS servers. A store that stood still itself would restart."""
    for pid in servers_of(rig, names):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.asynccontextmanager
async def staged(
    folder: Path, stage: Callable[[Rig], Awaitable[Fault | None]]
) -> AsyncIterator[Fault]:
    """Runs `stage` on new stores until the fault that it makes is still there at its end.

    On a busy machine a frozen server may be replaced before the fault is complete, which leaves
    nothing to test. `stage` then returns None. An error of its own is never tried again.
    """
    for attempt in itertools.count():
        async with running_stores(folder / f"farm{attempt}") as rig:
            if (fault := await stage(rig)) is not None:
                yield fault
                return
