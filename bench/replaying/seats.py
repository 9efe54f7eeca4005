"""Runs tasks side by side, each on the cores of its seat."""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import get_context
from queue import SimpleQueue
from typing import TypeVar

Answer = TypeVar("Answer")


def in_processes(
    tasks: Sequence[Callable[[], Answer]], jobs: int, pins: bool, own_session: bool
) -> Iterator[Answer]:
    """Each in a fresh process."""
    cores = sorted(os.sched_getaffinity(0))
    seats: SimpleQueue[set[int]] = SimpleQueue()
    for job in range(jobs):
        seats.put({cores[job % len(cores)]} if pins else set(cores))

    def run(task: Callable[[], Answer]) -> Answer:
        seat = seats.get()
        try:
            with get_context("spawn").Pool(1, _take_seat, (seat, own_session)) as pool:
                return pool.apply(task)
        finally:
            seats.put(seat)

    with ThreadPoolExecutor(jobs) as threads:
        yield from threads.map(run, tasks)


def _take_seat(cores: set[int], own_session: bool) -> None:
    """Some kernels share a core by session, so runs in one session lose it to their controllers."""
    os.sched_setaffinity(0, cores)
    if own_session:
        os.setsid()
