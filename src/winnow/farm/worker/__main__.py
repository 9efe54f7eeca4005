"""Runs a machine's agent, with one worker or with one on each of some cores."""

import asyncio
import fcntl
import logging
import random
import socket
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from winnow import __version__
from winnow.farm.config import WorkerConfig
from winnow.farm.messages import WORKER_PROTOCOL, new_session, worker_session
from winnow.farm.records.roster import Presence, keep_present
from winnow.farm.runtime import service
from winnow.farm.runtime.tasks import keep_running, start_watched, stop
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import Storage
from winnow.farm.storage.machines.keys import load_worker_config, machine_named_in
from winnow.farm.worker.agent import Agent
from winnow.farm.worker.disk import clear_scratch, gather_folders_of_cores, watch_disk
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.left_traces import rescue_left_traces
from winnow.farm.worker.node import Worker
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import Commons, SandboxedPerformer
from winnow.farm.worker.reach import WatchedBlobs
from winnow.farm.worker.sandbox import Sandbox, end_stranded_sandboxes, sandbox_for
from winnow.trace.errors import BadInputError

THREADS_FOR_EACH_WORKER = 8

logger = logging.getLogger(__name__)


async def serve(config_path: Path, name: str, folder: Path, cores: Sequence[int] = ()) -> None:
    config = load_worker_config(config_path)
    # Each worker needs threads of its own, or one job's slow files would hold up all the others.
    threads = ThreadPoolExecutor(THREADS_FOR_EACH_WORKER * (len(cores) + 1))
    asyncio.get_running_loop().set_default_executor(threads)
    machine = machine_named_in(config.access.password)
    with (folder / "worker.lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInputError(f"{folder}: another worker uses it (give each its own)") from None
        end_stranded_sandboxes(folder)
        rescue_left_traces(folder)
        clear_scratch(folder / "scratch")
        gather_folders_of_cores(folder)
        sandbox = await _wait_for_sandbox(config, config_path, folder)
        if sandbox.warning:
            logger.warning(sandbox.warning)
        async with connect(config.access, folder) as storage:
            await work(storage, sandbox, name, machine, config.may_install, cores)


async def work(
    storage: Storage,
    sandbox: Sandbox,
    name: str,
    machine: str,
    may_install: bool,
    cores: Sequence[int] = (),
) -> None:
    """Asks the coordinators for tasks and carries them out, until it is cancelled.

    Each of the `cores` gets a worker that is pinned to it. With none, there is one unpinned worker.
    """
    folder = sandbox.folder
    agent = Agent(new_session(name, machine), storage.bus, random.Random())
    blobs = WatchedBlobs(storage.blobs)
    outbox = Outbox(folder / "outbox", blobs, agent.offer, agent.tell_of, agent.offer_pack)
    commons = Commons(folder, blobs, {worker_session(agent.session, it): it for it in cores})
    performers: dict[Worker, SandboxedPerformer] = {}
    for core in tuple(cores) or (None,):
        worker, pinned, notes = agent.add_worker(core), sandbox, folder
        worker.limits = sandbox.limits
        logger.info("worker %s, with the sandbox %s", worker.session, sandbox.kind)
        if core is not None:
            pinned, notes = replace(sandbox, cores=(core,)), folder / f"core-{core}"
            notes.mkdir(exist_ok=True)
        installer = Installer(pinned, blobs, may_install)
        performers[worker] = SandboxedPerformer(
            pinned, installer, blobs, outbox, notes, worker.session, worker.meter, commons
        )
    host = socket.gethostname()[:64]
    presence = Presence(name[:100], host, __version__, machine, WORKER_PROTOCOL, tuple(cores))
    duties = keep_running(
        outbox.deliver(at_once=len(performers)),
        keep_present(storage.bus, presence),
        watch_disk(folder, agent.note_fitness),
        blobs.watch(agent.note_reach),
    )
    on_duty = start_watched(duties)  # also while the agent is leaving
    try:
        await keep_running(agent.serve(performers, outbox.hand_in_all))
    finally:
        await stop(on_duty)
        await asyncio.gather(*(each.close() for each in performers.values()))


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
