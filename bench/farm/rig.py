"""A farm on this machine for the length of a benchmark, with real or stand-in workers."""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import msgspec

from bench.farm.fleet import Sighting, Transfer
from winnow.farm.client import Client
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm, Node
from winnow.farm.runtime.service import write_private

WORKERS_IN_A_FLEET = 250
LOG_TAIL_CHARACTERS = 2000


class Rig:
    def __init__(self, farm: LocalFarm) -> None:
        self.farm = farm
        self.client = self.new_client()

    def new_client(self, token: str = "") -> Client:
        """Each stays with one coordinator, chosen at random."""
        config, authority = self.farm.config(), self.farm.config_folder / "authority.pem"
        return Client(config.urls, token or config.token("admin"), str(authority))

    def nodes(self, role: str) -> list[Node]:
        return [node for node in self.farm.nodes() if node.role == role]

    @contextmanager
    def standins(
        self, workers: int, machines: int = 0, fleets: int = 0, first_machine: int = 0
    ) -> Iterator[list[subprocess.Popen[bytes]]]:
        """Each fleet is one process, which runs some of the machines. Those are of one size."""
        machines = machines or -(-workers // WORKERS_IN_A_FLEET)
        fleets, each = fleets or machines, workers // machines
        before, workers = self.client.farm().workers, each * machines
        configs = [str(self.config_of_machine(first_machine + it)) for it in range(machines)]
        command = sys.executable, "-m", "bench.farm.fleet"
        processes = [
            subprocess.Popen(
                [
                    *command,
                    self.farm.folder / f"fleet{first_machine + at}",
                    str(each),
                    *configs[at::fleets],
                ]
            )
            for at in range(fleets)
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

    def cpu_by_role_s(self, fleets: Sequence[subprocess.Popen[bytes]] = ()) -> Counter[str]:
        """A store's blob server and its NATS server are in its process group."""
        groups, spent_s = {node.pid: node.role for node in self.farm.nodes()}, Counter[str]()
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                pid, command = int(path.name), (path / "cmdline").read_text()
                role: str | None = groups.get(os.getpgid(pid))
                if role == "store":
                    role = next((it for it in ("nats", "blobs") if it in command), "ledger")
                if role or pid in (each.pid for each in fleets):
                    spent_s[role or "stand-ins"] += cpu_s(pid)  # type: ignore[assignment]
        return spent_s

    def config_of_machine(self, number: int) -> Path:
        farm, path = self.farm.config(), self.farm.folder / f"machine{number}.json"
        farm.worker.access = farm.new_worker_access()
        write_private(path, msgspec.json.encode(farm.worker))
        return path

    def sightings(self) -> list[Sighting]:
        sightings = map(msgspec.json.Decoder(Sighting).decode, self._notes("sightings"))
        return sorted(sightings, key=lambda each: each.at_s)

    def transfers(self) -> list[Transfer]:
        return [*map(msgspec.json.Decoder(Transfer).decode, self._notes("transfers"))]

    def _notes(self, name: str) -> list[bytes]:
        paths = self.farm.folder.glob(f"fleet*/{name}.jsonl")
        return [line for path in paths for line in path.read_bytes().split(b"\n")[:-1]]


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
        except Exception as error:
            for node in farm.nodes():  # their logs go with the folder
                log = farm.log_of(node.name).read_text(errors="replace")
                error.add_note(f"The end of {node.name}'s log:\n{log[-LOG_TAIL_CHARACTERS:]}")
            raise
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
    """One that runs elsewhere, so the rig has no nodes.

    For fewer than three machines, it must have been configured with --trust-one-machine.
    """
    with tempfile.TemporaryDirectory(prefix="winnow-farm-") as folder:
        farm = LocalFarm(Path(folder))
        farm.config_folder.symlink_to(config_folder.resolve())
        yield Rig(farm)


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
