"""Varies the CPU that a replay gets, so that a minimized trace does not fail only on a machine of
one particular speed.
"""

import os
import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

# It ends by itself if the replay's process is killed.
_BUSY_LOOP = ("sh", "-c", 'while kill -0 "$PPID"; do :; done')


@contextmanager
def on_one_core() -> Iterator[None]:
    """Keeps this thread to one of its cores, and with it every process that it starts meanwhile."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [random.SystemRandom().choice(sorted(cores))])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


@contextmanager
def beside_a_busy_loop() -> Iterator[None]:
    """Runs a process that takes all the CPU it can get, and so delays each wake-up of the others.

    It has a session of its own, as each replica has, since many kernels share a core by session.
    """
    with subprocess.Popen(_BUSY_LOOP, start_new_session=True, stderr=subprocess.DEVNULL) as loop:
        try:
            yield
        finally:
            loop.kill()
