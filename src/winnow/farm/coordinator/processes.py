"""Lets a coordinator use its machine's cores, by starting further processes as the farm grows.

One process can use only one core. On a farm of 600 workers, each of three coordinators runs five:

    the first process    serves clients, and starts the others again if they end or hang
    four further ones    hold the jobs, and speak to the workers

So no upload or status waits behind a search. A small farm has only the first, which does it all.
family.py has what they know of each other. See journal/a-coordinator-on-many-cores.md.
"""

import asyncio
import contextlib
import logging
import math
import os
import shutil
import sys
from asyncio.subprocess import Process
from pathlib import Path

from winnow.farm.config import CoordinatorConfig
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.messages import new_session
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.farm.storage.access.monitor import FLOOR_FILES
from winnow.farm.storage.ledger.watchdog import child

logger = logging.getLogger(__name__)

# A search keeps about 15 workers busy, and a process can begin three or four without delay.
WORKERS_FOR_A_PROCESS = 50
# Each process reads the bulletins of all the others, so more would gain little.
MOST_PROCESSES = 12
LOOK_EVERY_S = 1.0
HUNG_AFTER_LOOKS = 30
_SESSIONS_VARIABLE = "_WINNOW_COORDINATOR_SESSIONS"


def own_sessions(name: str) -> tuple[str, str]:
    """This process's session, and that of its coordinator's first process."""
    sessions = os.environ.get(_SESSIONS_VARIABLE, new_session(name)).split()
    return sessions[0], sessions[-1]


def further_processes(workers: float, cores: int) -> int:
    """How many a coordinator needs, if so many of the farm's workers and cores fall to it.

    One helps even on a single core, which the kernel then shares fairly between clients and jobs.
    """
    if workers <= WORKERS_FOR_A_PROCESS:
        return 0
    return min(math.ceil(workers / WORKERS_FOR_A_PROCESS), max(cores - 1, 1), MOST_PROCESSES)


def cores_for(config: CoordinatorConfig, name: str) -> int:
    """A coordinator shares its machine evenly with the other coordinators there."""
    hosts = {each.name: each.host for each in config.coordinators}
    return len(os.sched_getaffinity(0)) // [*hosts.values()].count(hosts[name])


class FurtherProcesses:
    def __init__(self, head: Coordinator, config_path: Path, name: str, folder: Path) -> None:
        self._head = head
        self._name = name
        self._folder = folder
        self._command = [sys.executable, "-P", "-m", "winnow.farm.coordinator"]
        self._command += ["--config", str(config_path), "--name", name]
        self._processes: dict[Path, Process] = {}  # the latest in each folder

    async def keep_enough(self, config: CoordinatorConfig) -> None:
        """None is ended when workers leave, since an idle one costs little."""
        keepers, cores = list[asyncio.Task[None]](), cores_for(config, self._name)
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                needed = further_processes(self._count_workers() / len(config.coordinators), cores)
                for number in range(len(keepers) + 1, needed + 1):
                    keepers.append(start_watched(self._keep_one(self._folder / f"jobs-{number}")))
        finally:
            await asyncio.gather(*map(stop, keepers))

    def stand_down(self) -> None:
        """Ends every further process at once, and so this one too unless it is the first."""
        if self._head.family.head != self._head.session:
            os._exit(0)
        for process in self._processes.values():
            with contextlib.suppress(ProcessLookupError, ChildProcessError):
                process.kill()
                os.waitpid(process.pid, 0)

    def _count_workers(self) -> int:
        """The roster knows them sooner after a restart, before the old jobs are shared out."""
        return max(self._head.dispatcher.scheduler.count_by_name(), self._head.roster.expected())

    async def _keep_one(self, folder: Path) -> None:
        while True:
            if self._head.is_current:
                try:
                    await self._run(new_session(self._name), folder)
                except OSError as error:
                    logger.warning("a process for jobs cannot be started: %s", error)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _run(self, session: str, folder: Path) -> None:
        """Returns once the process has ended. One that was heard, and then hangs, is ended."""
        await asyncio.to_thread(self._prepare, folder)
        environment = os.environ | {_SESSIONS_VARIABLE: f"{session} {self._head.session}"}
        command, peers = [*self._command, "--dir", str(folder)], self._head.peers
        async with child(command, environment=environment) as process:
            self._processes[folder], silent_looks, was_heard = process, 0, False
            while process.returncode is None and silent_looks < HUNG_AFTER_LOOKS:
                await asyncio.sleep(LOOK_EVERY_S)
                was_heard |= session in self._head.present()
                is_gone = peers.is_gone(session, asyncio.get_running_loop().time())
                silent_looks = silent_looks + 1 if was_heard and is_gone else 0
        logger.warning("its process %s ended with status %s", session, process.returncode)

    def _prepare(self, folder: Path) -> None:
        """Passes on how far the ledger has been seen to be, so that lost writes are noticed."""
        folder.mkdir(mode=0o700, exist_ok=True)
        for floor in self._folder.glob(f"{FLOOR_FILES}-*"):
            if not (folder / floor.name).exists():
                shutil.copy(floor, folder)
