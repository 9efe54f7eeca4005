"""Real stores on this machine, and the ways to hurt them. The tests use it too."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from msgspec import structs

from winnow.farm.operate import configure
from winnow.farm.operate.local import LocalFarm, Node
from winnow.farm.operate.readiness import bring_up
from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.client import ReplicatedStorage, connect
from winnow.farm.storage.access.interface import UnavailableError, UnknownOutcomeError

STORES = ("store1", "store2", "store3", "store4", "store5")

Result = TypeVar("Result")


class Rig:
    def __init__(self, folder: Path, tls: bool = False, voter_count: int = len(STORES)) -> None:
        """`voter_count` is for a new farm, which gets just so many stores."""
        self.farm = LocalFarm(folder)
        is_new = not self.farm.exists
        self.farm.create_if_new(tls, stores=voter_count)
        if is_new:
            self.reconfigure(voter_count=voter_count)

    @property
    def stores(self) -> tuple[str, ...]:
        return tuple(store.name for store in self.farm.config().coordinator.access.stores)

    def reconfigure(self, **changes: object) -> None:
        """Changes `Access` in the files of all roles."""
        config = self.farm.config()
        for role in (config.store, config.coordinator, config.worker):
            role.access = structs.replace(role.access, **changes)
        config.save(self.farm.config_folder)

    async def up(self) -> None:
        await bring_up(self.farm, [node for node in self.farm.plan(0) if node.role == "store"])

    async def add_store(self) -> None:
        """Adds a store that holds only blobs, even if it is the sixth."""
        grown = self.farm.config()
        grown.add_stores([configure.LOOPBACK])
        self.reconfigure(stores=grown.store.access.stores)
        await self.up()

    def client(
        self, name: str = "client"
    ) -> contextlib.AbstractAsyncContextManager[ReplicatedStorage]:
        return connect(self.farm.config().coordinator.access, self.farm.folder_of(name))

    def start(self, *names: str) -> None:
        self.farm.start([Node(name, "store") for name in names])

    def signal(self, number: int, *names: str) -> None:
        for node in self.farm.nodes():
            if node.name in names:
                node.signal(number)

    async def kill(self, *names: str) -> None:
        servers = [pid for name in names for pid in self.launchers(name) + self.children(name)]
        self.signal(signal.SIGKILL, *names)
        await until(lambda: not any(node.alive for node in self.farm.nodes() if node.name in names))
        await until(lambda: not any(map(_is_running, servers)))

    async def stop(self, *names: str) -> None:
        self.signal(signal.SIGTERM, *names)
        await until(lambda: not any(node.alive for node in self.farm.nodes() if node.name in names))

    def signal_launchers(self, number: int, *names: str) -> None:
        """And not their NATS servers or blob servers."""
        for pid in self.launchers(*names):
            os.kill(pid, number)

    def launchers(self, *names: str) -> list[int]:
        """A node's own pid is that of its watchdog."""
        watchdogs = [node.pid for node in self.farm.nodes() if node.name in names]
        return [pid for watchdog in watchdogs for pid in _children_of(watchdog)]

    def server_pids(self, name: str) -> list[int]:
        """Of its NATS server, if it has one."""
        return [pid for pid in self.children(name) if _is_nats(pid)]

    def children(self, name: str) -> list[int]:
        return [pid for launcher in self.launchers(name) for pid in _children_of(launcher)]

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.farm.folder_of(name))

    def back_up(self, *names: str) -> None:
        """Of a running store too, as a careless operator would."""
        for name in names:
            shutil.rmtree(self._backup_of(name), ignore_errors=True)
            with contextlib.suppress(shutil.Error):
                shutil.copytree(self.farm.folder_of(name), self._backup_of(name))

    def restore(self, *names: str, only: str = ".") -> None:
        """`only` is a folder within each store's."""
        for name in names:
            shutil.rmtree(self.farm.folder_of(name) / only)
            shutil.copytree(self._backup_of(name) / only, self.farm.folder_of(name) / only)

    def ledger_files(self, name: str) -> list[Path]:
        return sorted(self.farm.folder_of(name).glob("ledger/farm-*.sqlite*"))

    def corrupt(self, name: str, marker: bytes) -> None:
        """Flips a bit wherever its copy of the ledger holds these bytes."""
        if not self.holds(name, marker):
            raise LookupError(f"{name} does not hold {marker!r}")
        for path in self.ledger_files(name):
            for found in re.finditer(re.escape(marker), path.read_bytes()):
                flip_bit(path, found.start())

    def holds(self, name: str, marker: bytes) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return any(marker in path.read_bytes() for path in self.ledger_files(name))
        return False

    async def reports(self) -> dict[str, Report]:
        access = self.farm.config().coordinator.access
        async with contextlib.aclosing(Caller(access)) as caller:
            caller.learn(caller.members)  # so that no machine answers for its successor
            return await caller.reports(access.stores)

    async def leader(self) -> str:
        async with asyncio.timeout(120):
            while True:
                for name, report in (await self.reports()).items():
                    if report.leads and report.is_confirmed:
                        return name
                await asyncio.sleep(0.1)

    async def wait_for(
        self, holds: Callable[[Report], bool], *names: str, timeout_s: float = 120
    ) -> dict[str, Report]:
        deadline_s = time.monotonic() + timeout_s
        while True:
            reports = await self.reports()
            if all(name in reports and holds(reports[name]) for name in names):
                return reports
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the stores say: {reports}")
            await asyncio.sleep(0.1)

    async def whole(self, *names: str, timeout_s: float = 120) -> dict[str, Report]:
        return await self.wait_for(lambda report: report.is_whole, *names, timeout_s=timeout_s)

    async def serving(self, *names: str, timeout_s: float = 120) -> None:
        await self.wait_for(
            lambda report: report.is_serving and report.takes_blobs, *names, timeout_s=timeout_s
        )

    def _backup_of(self, name: str) -> Path:
        return self.farm.folder / "backups" / name


@contextlib.asynccontextmanager
async def running_stores(
    folder: Path, tls: bool = False, voter_count: int = len(STORES)
) -> AsyncIterator[Rig]:
    """Their data is deleted afterwards. Their logs stay."""
    rig = Rig(folder, tls, voter_count)
    try:
        await rig.up()
        yield rig
    finally:
        await rig.kill(*(node.name for node in rig.farm.nodes()))
        for name in ("nodes", "backups", "config"):
            shutil.rmtree(folder / name, ignore_errors=True)


async def patiently(call: Callable[[], Awaitable[Result]], timeout_s: float = 120) -> Result:
    """Waits out elections and restarts. Damage and absence are answers, and are not retried."""
    async with asyncio.timeout(timeout_s):
        while True:
            with contextlib.suppress(UnavailableError, UnknownOutcomeError):
                return await call()
            await asyncio.sleep(0.1)


def flip_bit(path: Path, offset: int, bit: int = 0) -> None:
    with path.open("r+b") as stream:
        stream.seek(offset)
        (byte,) = stream.read(1)
        stream.seek(offset)
        stream.write(bytes([byte ^ 1 << bit]))


async def until(holds: Callable[[], bool], timeout_s: float = 120) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not holds():
        if time.monotonic() > deadline_s:
            raise TimeoutError
        await asyncio.sleep(0.02)


def _children_of(pid: int) -> list[int]:
    try:
        return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    except OSError:
        return []


def _is_nats(pid: int) -> bool:
    try:
        return b"winnow.farm" not in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def _is_running(pid: int) -> bool:
    """A process has closed its ports only once its last thread has ended."""
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False
