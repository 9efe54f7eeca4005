"""The `winnow` command, but each replay that it forks keeps to a core of its own, as on a farm.

    python bench/found/one_core.py LOCK_FOLDER minimize failure.trace -j 4

It imports nothing from bench/, so that the Python of any build can run it.
"""

import fcntl
import os
import sys
import time
from itertools import cycle
from pathlib import Path

from winnow.cli.main import main


def _take_a_core(locks: Path, cores: list[int]) -> None:
    """The lock ends with the process. One that has been dismissed may keep it a moment longer."""
    if len(os.sched_getaffinity(0)) == 1:
        return
    for core in cycle(cores):
        lock = os.open(locks / str(core), os.O_CREAT | os.O_WRONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(lock)
            time.sleep(0.005)
        else:
            os.sched_setaffinity(0, [core])
            return


if __name__ == "__main__":
    folder, allowed = Path(sys.argv.pop(1)), sorted(os.sched_getaffinity(0))
    os.register_at_fork(after_in_child=lambda: _take_a_core(folder, allowed))
    main()
