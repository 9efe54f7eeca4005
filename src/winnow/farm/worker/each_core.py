"""Runs a worker on each core of this machine, and starts again any that ends.

Each worker is pinned to its core with its controllers, so that one replay cannot starve another of
CPU. A replay may borrow the cores of workers that are idle; see cores.py.
"""

import asyncio
import logging
import os
import sys
from pathlib import Path

from winnow.farm.launcher.watchdog import child
from winnow.farm.machines.keys import load_worker_config
from winnow.farm.service import BAD_INPUT_STATUS
from winnow.farm.worker.cores import CORES_FOLDER
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

RESTART_S = 2.0
# How long a worker may take, after SIGTERM, to stop its task and tell its coordinator.
STOP_S = 15.0

logger = logging.getLogger(__name__)


async def serve(config_path: Path, name: str, folder: Path) -> None:
    load_worker_config(config_path)
    remove_folder(folder / CORES_FOLDER)  # it may have had other cores last time
    (folder / CORES_FOLDER).mkdir()
    try:
        async with asyncio.TaskGroup() as tasks:
            for core in sorted(os.sched_getaffinity(0)):
                tasks.create_task(_keep(config_path, f"{name}-{core}", folder, core))
    except* BadInputError as errors:
        raise errors.exceptions[0] from None


async def _keep(config_path: Path, name: str, folder: Path, core: int) -> None:
    command = ["taskset", "--cpu-list", str(core), sys.executable, "-m", "winnow.farm.worker"]
    command += ["--config", str(config_path), "--name", name, "--dir", f"{folder}/core-{core}"]
    while True:
        async with child(command, stop_s=STOP_S) as worker:
            status = await worker.wait()
        if status == BAD_INPUT_STATUS:
            raise BadInputError(f"the worker {name} cannot run, for the reason given above")
        logger.warning("the worker %s ended with status %d, and is started again", name, status)
        await asyncio.sleep(RESTART_S)
