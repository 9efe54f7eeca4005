"""Runs this machine's agent with a worker on each core, and starts it again if it ends.

Run as a program, this file is that agent.
"""

import asyncio
import logging
import os
import sys
from functools import partial
from pathlib import Path

from winnow.farm.model.pools import is_ephemeral
from winnow.farm.runtime import service
from winnow.farm.storage.ledger.watchdog import child
from winnow.farm.storage.machines.keys import load_worker_config, machine_named_in
from winnow.farm.worker.agent import EPHEMERAL_STAYS_FOR_S
from winnow.trace.errors import BadInputError

RESTART_S = 2.0
# How long the agent may take, after SIGTERM, to stop its tasks and tell the coordinators.
STOP_S = 15.0

logger = logging.getLogger(__name__)


async def serve(config_path: Path, name: str, folder: Path) -> None:
    machine = machine_named_in(load_worker_config(config_path).access.password)
    stop_s = STOP_S + EPHEMERAL_STAYS_FOR_S * is_ephemeral(machine)
    command = [sys.executable, "-P", "-m", __name__]
    command += ["--config", str(config_path), "--name", name, "--dir", str(folder)]
    while True:
        async with child(command, stop_s=stop_s) as agent:
            status = await agent.wait()
        if status == service.BAD_INPUT_STATUS:
            raise BadInputError(f"the workers of {name} cannot run, for the reason given above")
        logger.warning("the agent of %s ended with status %d, and is started again", name, status)
        await asyncio.sleep(RESTART_S)


if __name__ == "__main__":
    from winnow.farm.worker.__main__ import serve as serve_as_agent

    service.main(partial(serve_as_agent, cores=sorted(os.sched_getaffinity(0))))
