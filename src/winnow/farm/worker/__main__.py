"""Runs one worker."""

import asyncio
import fcntl
import logging
import random
import socket
from pathlib import Path

from winnow import __version__
from winnow.farm import service
from winnow.farm.config import WorkerConfig, load_config
from winnow.farm.messages import Place, new_session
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
    config = load_config(config_path, WorkerConfig)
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
            worker = Worker(new_session(name), storage.bus, random.Random(), _place_of(name))
            logger.info("worker %s, with the sandbox %s", worker.session, sandbox.kind)
            outbox = Outbox(folder / "outbox", storage.blobs, worker.offer)
            installer = Installer(sandbox, storage.blobs, config.may_install)
            performer = SandboxedPerformer(
                sandbox, installer, storage.blobs, outbox, folder, worker.session, worker.meter
            )
            presence = Presence(name[:100], socket.gethostname()[:64], __version__)
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(outbox.deliver())
                    tasks.create_task(keep_present(storage.bus, presence))
                    tasks.create_task(worker.serve(performer))
            finally:
                await performer.close()


def _place_of(name: str) -> Place:
    # Not the host name: containers on one machine differ in that, and clones of an image do not.
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
    return Place(f"machine-{boot_id}", f"{name[:200]}@{socket.gethostname()}-{boot_id}")


async def _wait_for_sandbox(config: WorkerConfig, config_path: Path, folder: Path) -> Sandbox:
    while True:
        try:
            return sandbox_for(config, config_path, folder)
        except OSError as error:
            logger.warning("this worker must wait: %s", error)
            await asyncio.sleep(5)


if __name__ == "__main__":
    service.main(serve)
