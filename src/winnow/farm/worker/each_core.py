"""Runs a worker on each core of this machine, and starts again any that ends.

Each is pinned to its core with its controllers, so that one replay cannot starve another. A replay
may borrow the cores of workers that are idle; see cores.py.
"""

import asyncio
import logging
import os
import sys
from pathlib import Path

from winnow.farm.machines.keys import load_worker_config
from winnow.farm.worker.cores import CORES_FOLDER
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

RESTART_S = 2.0
STOP_S = 15.0
# The status of a worker that cannot run as it is configured, and would fail in the same way again.
_BAD_INPUT = 2

logger = logging.getLogger(__name__)


async def serve(config_path: Path, name: str, folder: Path) -> None:
    load_worker_config(config_path)
    remove_folder(folder / CORES_FOLDER)  # it may have had other cores last time
    (folder / CORES_FOLDER).mkdir()
    workers = [
        asyncio.create_task(_keep(config_path, f"{name}-{core}", folder / f"core-{core}", core))
        for core in sorted(os.sched_getaffinity(0))
    ]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            if not worker.cancelling():
                worker.cancel()
        await asyncio.gather(*workers, return_exceptions=True)


async def _keep(config_path: Path, name: str, folder: Path, core: int) -> None:
    # setpriv: if this program is killed, its workers must not go on holding their folders.
    command = ["setpriv", "--pdeathsig", "TERM", "taskset", "--cpu-list", str(core)]
    command += [sys.executable, "-m", "winnow.farm.worker", "--config", str(config_path)]
    while True:
        worker = await asyncio.create_subprocess_exec(*command, "--name", name, "--dir", folder)
        try:
            status = await worker.wait()
        except asyncio.CancelledError:
            await _stop(worker)
            raise
        if status == _BAD_INPUT:
            raise BadInputError(f"the worker {name} cannot run, for the reason given above")
        logger.warning("the worker %s ended with status %d, and is started again", name, status)
        await asyncio.sleep(RESTART_S)


async def _stop(worker: asyncio.subprocess.Process) -> None:
    if worker.returncode is None:
        worker.terminate()
    try:
        async with asyncio.timeout(STOP_S):
            await worker.wait()
    except TimeoutError:
        worker.kill()
