"""Lets test processes reserve cores, so that a heavy test cannot starve a sensitive one.

The cores are divided into pairs, since every test may count on two. Light tests share a pair, and a
heavy one has one or two pairs to itself. A reservation is a lock on a file for each half of a core,
so it ends with a process that crashes.
"""

import fcntl
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

_RETRY_S = 0.02


def pairs_of(cores: Sequence[int]) -> list[Sequence[int]]:
    """An odd core goes with the last pair."""
    count = max(len(cores) // 2, 1)
    return [cores[len(cores) * at // count : len(cores) * (at + 1) // count] for at in range(count)]


@contextmanager
def reserving(
    wanted: float, cores: Sequence[int], folder: Path, is_bursty: bool = False
) -> Iterator[list[int]]:
    """Waits until `wanted` of the cores are free, or all of them, and yields those to run on.

    A bursty test shares a pair only with other bursty ones.
    """
    with ExitStack() as reservation:
        # Only one process looks for cores at a time, or light tests would always get there first.
        with _locking(folder / "queue", fcntl.LOCK_EX):
            taken: list[int] = []
            while len(taken) < min(wanted, len(cores)):
                for pair in pairs_of(cores):
                    if locks := _try_pair(pair, min(wanted, len(pair)), folder, is_bursty):
                        reservation.push(locks)
                        taken += pair
                        break
                else:
                    time.sleep(_RETRY_S)
        yield taken


def _try_pair(
    pair: Sequence[int], wanted: float, folder: Path, is_bursty: bool
) -> ExitStack | None:
    lacking = math.ceil(2 * wanted)
    others = _locking(folder / f"{pair[0]}-{not is_bursty}", fcntl.LOCK_EX | fcntl.LOCK_NB)
    with suppress(BlockingIOError), others, ExitStack() as locks:
        locks.enter_context(_locking(folder / f"{pair[0]}-{is_bursty}", fcntl.LOCK_SH))
        for half in range(2 * len(pair)):
            with suppress(BlockingIOError):
                path = folder / f"{pair[0]}-{half}"
                locks.enter_context(_locking(path, fcntl.LOCK_EX | fcntl.LOCK_NB))
                lacking -= 1
            if not lacking:
                return locks.pop_all()
    return None


@contextmanager
def _locking(path: Path, how: int) -> Iterator[None]:
    with path.open("w") as file:
        fcntl.flock(file, how)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # a forked child may still have the file open
