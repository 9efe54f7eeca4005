"""Runs one worker."""

import asyncio
import fcntl
import logging
import random
import socket
from pathlib import Path

from winnow import __version__
from winnow.farm import service
from winnow.farm.config import WorkerConfig
from winnow.farm.machines.keys import load_worker_config, machine_named_in
from winnow.farm.messages import new_session
from winnow.farm.records.roster import Presence, keep_present
from winnow.farm.store.client import connect
from winnow.farm.worker.disk import Outbox
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.node import Worker
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox, sandbox_for
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

logger = logging.getLogger(__name__)


async def serve(config_path: Path, name: str, folder: Path) -> None:
    config = load_worker_config(config_path)
    machine = machine_named_in(config.access.password)
    with (folder / "worker.lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInputError(f"{folder}: another worker uses it (give each its own)") from None
        remove_folder(folder / "scratch")
        sandbox = await _wait_for_sandbox(config, config_path, folder)
        if sandbox.warning:
            logger.warning(sandbox.warning)
        async with connect(config.access, folder) as storage:
            worker = Worker(new_session(name, machine), storage.bus, random.Random())
            logger.info("worker %s, with the sandbox %s", worker.session, sandbox.kind)
            outbox = Outbox(folder / "outbox", storage.blobs, worker.offer)
            installer = Installer(sandbox, storage.blobs, config.may_install)
            performer = SandboxedPerformer(
                sandbox, installer, storage.blobs, outbox, folder, worker.session, worker.meter
            )
            presence = Presence(name[:100], socket.gethostname()[:64], __version__, machine)
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(outbox.deliver())
                    tasks.create_task(keep_present(storage.bus, presence))
                    tasks.create_task(worker.serve(performer))
            finally:
                await performer.close()


async def _wait_for_sandbox(config: WorkerConfig, config_path: Path, folder: Path) -> Sandbox:
    while True:
        try:
            return sandbox_for(config, config_path, folder)
        except OSError as error:
            logger.warning("this worker must wait: %s", error)
            await asyncio.sleep(5)


if __name__ == "__main__":
    service.main(serve)
