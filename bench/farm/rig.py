"""A farm on this machine for the length of a benchmark, with real or stand-in workers."""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import msgspec

from bench.farm.fleet import Sighting
from winnow.farm.client import Client
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm, Node
from winnow.farm.service import write_private

WORKERS_IN_A_FLEET = 250


class Rig:
    def __init__(self, farm: LocalFarm) -> None:
        self.farm = farm
        self.client = self.new_client()

    def new_client(self) -> Client:
        """Each stays with one coordinator, chosen at random."""
        config, authority = self.farm.config(), self.farm.config_folder / "authority.pem"
        return Client(config.urls, config.token("admin"), str(authority))

    def nodes(self, role: str) -> list[Node]:
        return [node for node in self.farm.nodes() if node.role == role]

    @contextmanager
    def standins(self, workers: int, fleets: int = 0) -> Iterator[list[subprocess.Popen[bytes]]]:
        """Each fleet is one process, whose workers share their connections and a machine's key."""
        fleets = fleets or -(-workers // WORKERS_IN_A_FLEET)
        before = self.client.farm().workers
        processes = [
            subprocess.Popen(
                [
                    *(sys.executable, "-m", "bench.farm.fleet"),
                    str(self._config_of_fleet(number)),
                    str(self.farm.folder / f"fleet{number}"),
                    str(len(range(number, workers, fleets))),
                ]
            )
            for number in range(fleets)
        ]
        try:
            # One that is on its way from one coordinator to another is counted by neither.
            present = before + workers - 5 * (workers // 100)
            wait_until(lambda: self.client.farm().workers >= present, 60)
            yield processes
        finally:
            for process in processes:
                process.kill()
                process.wait()

    def _config_of_fleet(self, number: int) -> Path:
        farm, path = self.farm.config(), self.farm.folder / f"worker-of-fleet{number}.json"
        if not farm.worker.access.password:
            farm.worker.access = farm.new_worker_access()
        write_private(path, msgspec.json.encode(farm.worker))
        return path

    def sightings(self) -> list[Sighting]:
        lines = [
            line
            for path in self.farm.folder.glob("fleet*/sightings.jsonl")
            for line in path.read_bytes().split(b"\n")[:-1]
        ]
        return sorted(map(msgspec.json.Decoder(Sighting).decode, lines), key=lambda each: each.at_s)


@contextmanager
def local_farm(workers: int, tls: bool = False, coordinators: int = 3) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(prefix="winnow-farm-") as folder:
        farm = LocalFarm(Path(folder))
        farm.create_if_new(tls, coordinators)
        try:
            asyncio.run(readiness.bring_up(farm, farm.plan(workers)))
            rig = Rig(farm)
            wait_until(lambda: rig.client.farm().workers >= workers, 120)
            yield rig
        finally:
            farm.stop()


@contextmanager
def farm_or_local(workers: int | None) -> Iterator[Rig | None]:
    """With a number of workers, starts a farm here and points the environment at it."""
    if workers is None:
        yield None
        return
    with local_farm(workers) as rig:
        config = rig.farm.config()
        address = {"WINNOW_URL": ",".join(config.urls), "WINNOW_TOKEN": config.token("admin")}
        with patch.dict(os.environ, address):
            yield rig


@contextmanager
def running_farm(config_folder: Path) -> Iterator[Rig]:
    """One that runs elsewhere, so the rig has no nodes. It should have no workers yet.

    For fewer than three fleets, it must have been configured with --trust-one-machine.
    """
    with tempfile.TemporaryDirectory(prefix="winnow-farm-") as folder:
        farm = LocalFarm(Path(folder))
        farm.config_folder.symlink_to(config_folder.resolve())
        rig = Rig(farm)
        wait_until(lambda: rig.client.farm().workers == 0, 60)
        yield rig


def wait_until(holds: Callable[[], object], within_s: float) -> float:
    """Gives the time that it took."""
    began_s = time.monotonic()
    while not holds():
        if time.monotonic() - began_s > within_s:
            raise TimeoutError(f"not within {within_s} s")
        time.sleep(0.1)
    return time.monotonic() - began_s


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def memory_mib(pid: int, field: str = "VmRSS") -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024


def percentile(values: Sequence[float], part: float) -> float:
    return sorted(values)[min(int(part * len(values)), len(values) - 1)]


def machine() -> str:
    return f"{os.cpu_count()} cores, load {os.getloadavg()[0]:.0f}"
