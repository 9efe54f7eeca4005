"""Real stores on this machine, and the ways to hurt them. The tests use it too."""

import asyncio
import contextlib
import shutil
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import TypeVar

from winnow.farm.operate import configure
from winnow.farm.operate.local import LocalFarm, Node
from winnow.farm.operate.readiness import bring_up, calling_the_roll
from winnow.farm.store.client import ReplicatedStorage, connect
from winnow.farm.store.interface import UnavailableError, UnknownOutcomeError
from winnow.farm.store.roll_call import Report
from winnow.farm.store.streams import Stream

STORES = ("store1", "store2", "store3", "store4", "store5")

Result = TypeVar("Result")


class Rig:
    def __init__(self, folder: Path, tls: bool = False) -> None:
        self.farm = LocalFarm(folder)
        self.farm.create_if_new(tls)

    async def up(self) -> None:
        await bring_up(self.farm, [node for node in self.farm.plan(0) if node.role == "store"])

    def plan_group(self) -> None:
        """Puts another group in the configuration. `up` starts it."""
        grown = configure.with_more_stores(self.farm.config(), [configure.LOOPBACK] * len(STORES))
        configure.save_farm(grown, self.farm.config_folder)

    async def add_group(self) -> None:
        self.plan_group()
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
        servers = [pid for name in names for pid in self.server_pids(name)]
        self.signal(signal.SIGKILL, *names)
        await until(lambda: not any(node.alive for node in self.farm.nodes() if node.name in names))
        await until(lambda: not any(map(_has_threads, servers)))

    async def stop(self, *names: str) -> None:
        self.signal(signal.SIGTERM, *names)
        await until(lambda: not any(node.alive for node in self.farm.nodes() if node.name in names))

    def server_pids(self, name: str) -> list[int]:
        (node,) = [node for node in self.farm.nodes() if node.name == name]
        try:
            children = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text()
        except OSError:
            return []
        return [int(pid) for pid in children.split()]

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.farm.folder_of(name))

    def back_up(self, *names: str) -> None:
        """Of a running store too, as a careless operator would."""
        for name in names:
            shutil.rmtree(self._backup_of(name), ignore_errors=True)
            with contextlib.suppress(shutil.Error):
                shutil.copytree(self.farm.folder_of(name), self._backup_of(name))

    def restore(self, *names: str) -> None:
        self.wipe(*names)
        for name in names:
            shutil.copytree(self._backup_of(name), self.farm.folder_of(name))

    def blocks(self, name: str) -> Iterator[Path]:
        return self.farm.folder_of(name).glob("jetstream/*/streams/*/msgs/*.blk")

    def corrupt(self, name: str, marker: bytes) -> None:
        """Flips a bit in the stored message that holds these bytes."""
        for block in self.blocks(name):
            if (offset := block.read_bytes().find(marker)) >= 0:
                return flip_bit(block, offset)
        raise LookupError(f"{name} does not hold {marker!r}")

    def holds(self, name: str, marker: bytes) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return any(marker in block.read_bytes() for block in self.blocks(name))
        return False

    async def wait_for(
        self, holds: Callable[[Report], bool], *names: str, timeout_s: float = 120
    ) -> dict[str, Report]:
        async with calling_the_roll(self.farm.config().coordinator.access) as roll_call:

            def all_hold() -> bool:
                reports = roll_call.reports()
                return all(name in reports and holds(reports[name]) for name in names)

            try:
                await until(all_hold, timeout_s)
            except TimeoutError:
                raise TimeoutError(f"the stores say: {roll_call.reports()}") from None
            return roll_call.reports()

    async def serving(self, *names: str, timeout_s: float = 120) -> None:
        await self.wait_for(lambda report: report.is_serving, *names, timeout_s=timeout_s)

    def _backup_of(self, name: str) -> Path:
        return self.farm.folder / "backups" / name


@contextlib.asynccontextmanager
async def running_stores(folder: Path, tls: bool = False) -> AsyncIterator[Rig]:
    """Their data is deleted afterwards. Their logs stay."""
    rig = Rig(folder, tls)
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


async def leader_of(stream: Stream) -> str:
    while "leader" not in (cluster := (await stream.manage("INFO", {}))["cluster"]):
        await asyncio.sleep(0.1)
    return str(cluster["leader"])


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


def _has_threads(pid: int) -> bool:
    try:
        return len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except OSError:
        return False
