"""Runs the steps of a benchmark side by side, each on cores of its own."""

import math
import multiprocessing
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed

from bench.found.steps import CommandFailedError


def run_all(
    work: Sequence[tuple[str, Callable[[], object]]], cores_each: int, within_s: float = math.inf
) -> int:
    """Gives the exit status: 1 if any command failed. The rest of the work is still done.

    A step whose turn has not come after `within_s` is left for the next run.
    """
    latest_s = time.monotonic() + within_s
    cores = sorted(os.sched_getaffinity(0))
    workers = max(1, len(cores) // cores_each)
    shares: multiprocessing.Queue[list[int]] = multiprocessing.Queue()
    for worker in range(workers):
        shares.put(cores[worker * cores_each : (worker + 1) * cores_each])
    status = 0
    with ProcessPoolExecutor(workers, initializer=_take_cores, initargs=(shares,)) as pool:
        names = {pool.submit(_unless_late, step, latest_s): name for name, step in work}
        for done in as_completed(names):
            try:
                if (answer := done.result()) is not None:
                    print(f"{names[done]}: {answer}", flush=True)
            except CommandFailedError as error:
                print(f"{names[done]}: FAILED: {error}", flush=True)
                status = 1
    return status


def _unless_late(step: Callable[[], object], latest_s: float) -> object:
    return step() if time.monotonic() < latest_s else None


def _take_cores(shares: "multiprocessing.Queue[list[int]]") -> None:
    os.sched_setaffinity(0, shares.get())
