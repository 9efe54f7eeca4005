"""Lets test processes reserve cores, so that a heavy test cannot starve a sensitive one.

The machine is divided into groups of four cores. A test reserves as many of one group's cores as it
needs, and is pinned to that whole group. A reservation is a lock on a file for each core, so it
ends with a process that crashes.
"""

import fcntl
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from tests.runner.costs import MOST_CORES

_RETRY_S = 0.02


def groups_of(cores: Sequence[int]) -> list[Sequence[int]]:
    count = max(len(cores) // MOST_CORES, 1)
    return [cores[len(cores) * at // count : len(cores) * (at + 1) // count] for at in range(count)]


@contextmanager
def reserving(wanted: int, cores: Sequence[int], folder: Path) -> Iterator[Sequence[int]]:
    """Waits until one group has `wanted` cores free, or all that it has, and yields that group."""
    with ExitStack() as reservation:
        # Only one process looks for cores at a time, or light tests would always get there first.
        with _locking(folder / "queue", fcntl.LOCK_EX):
            while (group := _try_groups(wanted, cores, folder, reservation)) is None:
                time.sleep(_RETRY_S)
        yield group


def _try_groups(
    wanted: int, cores: Sequence[int], folder: Path, reservation: ExitStack
) -> Sequence[int] | None:
    for group in groups_of(cores):
        lacking = min(wanted, len(group))
        for core in group:
            with suppress(BlockingIOError):
                lock = _locking(folder / str(core), fcntl.LOCK_EX | fcntl.LOCK_NB)
                reservation.enter_context(lock)
                lacking -= 1
            if not lacking:
                return group
        reservation.close()
    return None


@contextmanager
def _locking(path: Path, how: int) -> Iterator[None]:
    with path.open("w") as file:
        fcntl.flock(file, how)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may still have the file open
