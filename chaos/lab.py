"""A farm on this machine, set up as an operator would, with a pretend machine for each node.

As root, each gets a network namespace and a file system of its own. Without that right they share
the loopback and use plain folders, which rules out partitions, power loss, and full or slow disks.
"""

import json
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx

from chaos import network
from chaos.client import WINNOW, read_access
from chaos.disks import Disk, ImageDisk, only_seeing
from chaos.history import Exited, Recorder
from chaos.machine import Machine, Role

# A store refuses new work once it has less than this free.
RESERVE_BYTES = 256 * 2**20

_INSIDE = "CHAOS_IS_ISOLATED"
# With its own process namespace, nothing that the run starts can outlive it.
_ISOLATE = ("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
_LEADER = re.compile(rb"\] (\S+ \S+) \[INF\] JetStream cluster new stream leader for '(\w+)")
_LOG_TAIL_BYTES = 2**19


def isolate() -> bool:
    """Runs this program anew in namespaces of its own, if it may. Says whether it is in them."""
    if _INSIDE in os.environ:
        return True
    if _may_isolate():
        reaper = ("bash", "-c", '"$@"; exit $?', "bash")
        command = [*_ISOLATE, *reaper, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {_INSIDE: "1"})
    return False


def _may_isolate() -> bool:
    with tempfile.TemporaryDirectory() as scratch:
        trial = (
            "ip link add name near type veth peer name far && ip rule add blackhole && "
            "mkfs.ext4 -q image 8M && mkdir disk && mount -o loop image disk"
        )
        command = ["sh", "-c", '"$@"', "sh", *_ISOLATE, "sh", "-c", trial]
        return subprocess.run(command, cwd=scratch, capture_output=True).returncode == 0


class Lab:
    def __init__(self, folder: Path, workers: int, is_isolated: bool, groups: int = 1) -> None:
        self.folder = folder
        self.is_isolated = is_isolated
        for part in ("logs", "clocks", "networks"):
            (folder / part).mkdir(parents=True)
        if is_isolated:
            network.build_router()
        self.machines: list[Machine] = []
        self.stores = self._add("store", 5 * groups)
        self.groups = [self.stores[first : first + 5] for first in range(0, 5 * groups, 5)]
        self.coordinators = self._add("coordinator", 3)
        self.workers = self._add("worker", workers)
        self._configure()
        self.access = read_access(folder / "config")

    @contextmanager
    def running(self, recorder: Recorder) -> Iterator[None]:
        is_over = threading.Event()

        def supervise() -> None:
            while not is_over.wait(2):
                for machine in self.machines:
                    if (status := machine.revive()) is not None:
                        recorder.add(Exited(machine.name, status, time.time()))

        supervisor = threading.Thread(target=supervise)
        supervisor.start()
        try:
            for machine in self.machines:
                machine.disk.prepare()
                machine.start()
            yield
        finally:
            is_over.set()
            supervisor.join()
            for machine in self.machines:
                machine.kill()

    def ailment(self) -> str | None:
        """What the farm says is wrong with it, if anything."""
        headers = {"Authorization": f"Bearer {self.access.token}"}
        for url in self.access.urls:
            try:
                with httpx.Client(headers=headers, trust_env=False, verify=False) as http:
                    view = http.get(f"{url}/v1/farm").raise_for_status().json()
                    ready = http.get(f"{url}/v1/ready?to_write=true")
            except httpx.HTTPError as error:
                return f"{url}: {error!r}"
            if ailing := [each for each in view["stores"] if each["state"] != "serving"]:
                return f"{url} sees {ailing}"
            if not ready.is_success:
                return f"{url} is not ready: {ready.text}"
            if view["workers"] < len(self.workers):
                return f"{url} sees only {view['workers']} workers"
        command = [*WINNOW, "stores", "--config", str(self.folder / "config" / "store.json")]
        stores = subprocess.run(command, capture_output=True, text=True)
        return f"not every store is whole: {stores.stdout}" if stores.returncode else None

    def leader(self, of: str, group: int = 1) -> Machine:
        """The store that last said in its log that it leads the `ledger`, or any of the `blobs`."""
        of = of if group == 1 else "blobs"  # only the first has a ledger

        def claimed_at(store: Machine) -> bytes:
            with store.log.open("rb") as log:
                log.seek(max(0, store.log.stat().st_size - _LOG_TAIL_BYTES))
                claims = _LEADER.findall(log.read())
            return max((when for when, what in claims if what.decode() == of), default=b"")

        return max(self.groups[group - 1], key=claimed_at)

    def _add(self, role: Role, count: int) -> list[Machine]:
        for name in (f"{role}{number + 1}" for number in range(count)):
            root, number = self.folder / "disks" / name, len(self.machines) + 1
            if self.is_isolated:
                inside = network.plug_in(number, self.folder / "networks" / name)
                inside += only_seeing(root)
                address = network.address_of(number)
                machine = Machine(name, role, address, inside, ImageDisk(root), self.folder)
            else:
                machine = Machine(name, role, "127.0.0.1", (), Disk(root), self.folder)
            self.machines.append(machine)
        return self.machines[-count:]

    def _configure(self) -> None:
        config = self.folder / "config"
        command = [*WINNOW, "configure", "-o", str(config), "--port", str(_free_ports())]
        command += ["--stores", ",".join(each.address for each in self.stores)]
        command += ["--coordinators", ",".join(each.address for each in self.coordinators)]
        subprocess.run(command, check=True, capture_output=True)
        settings = json.loads((config / "store.json").read_text())
        (config / "store.json").write_text(json.dumps(settings | {"reserve_bytes": RESERVE_BYTES}))


def _free_ports() -> int:
    """The first of thirty, below those that the kernel hands out."""
    while True:
        first = random.SystemRandom().randrange(11_000, 16_000, 50)
        try:
            for port in range(first, first + 30):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first
