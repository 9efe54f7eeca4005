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
from winnow.farm.messages import WORKER_PROTOCOL, new_session
from winnow.farm.records.roster import Presence, keep_present
from winnow.farm.store.client import connect
from winnow.farm.store.interface import Storage
from winnow.farm.tasks import keep_running
from winnow.farm.worker.disk import Outbox, watch_disk
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.node import Worker
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.reach import WatchedBlobs
from winnow.farm.worker.sandbox import Sandbox, end_stranded_sandboxes, sandbox_for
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
        end_stranded_sandboxes(folder)
        remove_folder(folder / "scratch")
        sandbox = await _wait_for_sandbox(config, config_path, folder)
        if sandbox.warning:
            logger.warning(sandbox.warning)
        async with connect(config.access, folder) as storage:
            await work(storage, sandbox, name, machine, config.may_install)


async def work(
    storage: Storage, sandbox: Sandbox, name: str, machine: str, may_install: bool
) -> None:
    """Asks the coordinators for tasks and carries them out, until it is cancelled."""
    folder = sandbox.folder
    worker = Worker(new_session(name, machine), storage.bus, random.Random())
    worker.limits = sandbox.limits
    logger.info("worker %s, with the sandbox %s", worker.session, sandbox.kind)
    blobs = WatchedBlobs(storage.blobs)
    outbox = Outbox(folder / "outbox", blobs, worker.offer, worker.tell_of)
    installer = Installer(sandbox, blobs, may_install)
    performer = SandboxedPerformer(
        sandbox, installer, blobs, outbox, folder, worker.session, worker.meter
    )
    presence = Presence(
        name[:100], socket.gethostname()[:64], __version__, machine, WORKER_PROTOCOL
    )
    try:
        await keep_running(
            outbox.deliver(),
            keep_present(storage.bus, presence),
            watch_disk(folder, worker.note_fitness),
            blobs.watch(worker.note_reach),
            worker.serve(performer),
        )
    finally:
        await performer.close()


async def _wait_for_sandbox(config: WorkerConfig, config_path: Path, folder: Path) -> Sandbox:
    """Chooses the sandbox, and tries again for as long as the disk is too full for that."""
    while True:
        try:
            return sandbox_for(config, config_path, folder)
        except OSError as error:
            logger.warning("this worker must wait: %s", error)
            await asyncio.sleep(5)


if __name__ == "__main__":
    service.main(serve)
