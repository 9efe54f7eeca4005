"""A farm on this machine, set up as an operator would, with a pretend machine for each node.

As root, each gets a network namespace and a file system of its own. Without that right they share
the loopback and use plain folders, which rules out partitions, power loss, and full or slow disks.
"""

import asyncio
import itertools
import json
import os
import random
import re
import secrets
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import msgspec

from bench.storage.blob_rig import S3Server
from chaos import network
from chaos.client import WINNOW, read_access
from chaos.disks import Disk, ImageDisk, only_seeing
from chaos.history import Counted, Exited, LedgerHead, Recorder, Stuck
from chaos.machine import Machine, Role

# A store refuses new work once it has less than this free.
RESERVE_BYTES = 256 * 2**20
# What a job may take of a worker. It is less than the default, so that this machine is spared.
LIMITS = {"memory_bytes": 2**30, "disk_bytes": 2**28, "files": 5000, "threads": 200}

_INSIDE = "CHAOS_IS_ISOLATED"
# With its own process namespace, nothing that the run starts can outlive it.
_ISOLATE = ("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
_LEADER = re.compile(rb"leads epoch (\d+)")
_ZONES = "abc"
_LOG_TAIL_BYTES = 2**19
_PORTS = 50
_COPIES = 3
# So that a wrong clock has something to delete. Only `one-wrong-clock` skews any by as much.
_RETENTION_DAYS = 30
_HEALING_S = 180
_SPREADING_S = 30
# What a coordinator says of the stores may be two seconds old.
_STALENESS_S = 2.5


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
    def __init__(
        self,
        folder: Path,
        workers: int,
        is_isolated: bool,
        stores: int = 6,
        has_bucket: bool = False,
        has_tls: bool = False,
    ) -> None:
        self.folder = folder
        self.has_tls = has_tls
        self.scheme = "https" if has_tls else "http"
        self.is_isolated = is_isolated
        for part in ("logs", "clocks", "networks"):
            (folder / part).mkdir(parents=True)
        if is_isolated:
            network.build_router()
        self._is_stuck = False
        self.machines: list[Machine] = []
        self._cables = 0
        self._zones = itertools.cycle(_ZONES)
        self.stores = self._add("store", stores)
        self.coordinators = self._add("coordinator", 3)
        self.workers = self._add("worker", workers)
        self.starts = folder.resolve() / "tripwire-starts"  # where controllers note each start
        self._host = network.gateway_of(1) if is_isolated else "127.0.0.1"  # the clients' own
        self.bucket = S3Server(folder / "disks" / "bucket", self._host) if has_bucket else None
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
            if self.bucket:
                asyncio.run(self.bucket.start())
            for machine in self.machines:
                machine.disk.prepare()
                machine.start()
            yield
        finally:
            is_over.set()
            supervisor.join()
            for machine in self.machines:
                machine.kill()
            if self.bucket:
                self.bucket.close()

    def await_health(self, recorder: Recorder, may_workers_rest: bool) -> bool:
        """Waits for the farm to be healthy, and says whether it became so.

        If it does not in time, the reason is recorded, and no later call waits again.
        """
        deadline_s = time.monotonic() + _HEALING_S
        well_since_s = time.monotonic()
        while not self._is_stuck:
            ailment = self._ailment(may_workers_rest)
            if ailment is None and time.monotonic() - well_since_s > _STALENESS_S:
                return True
            if ailment and time.monotonic() > deadline_s:
                recorder.add(Stuck(f"after {_HEALING_S} s without a fault, {ailment}", time.time()))
                self._is_stuck = True
            time.sleep(0.5)
            if ailment:
                well_since_s = time.monotonic()
        return False

    def _ailment(self, may_workers_rest: bool) -> str | None:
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
            if view.get("resting_workers") and not may_workers_rest:
                return f"{url} sees {view['resting_workers']} workers that take no task"
        if damaged := [each.name for each in self.stores if each.disk.has_unnoticed_damage()]:
            return f"{damaged} has not found its damaged blob"
        stores = self.operate("stores", "--wait", "0")
        return f"not every store is whole: {stores.stdout}" if stores.returncode else None

    def operate(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Runs one of the operator's commands."""
        return subprocess.run(self.operators_command(*arguments), capture_output=True, text=True)

    def operators_command(self, *arguments: str) -> list[str]:
        return [*WINNOW, *arguments, "--config", str(self.folder / "config" / "store.json")]

    def connect(self, host: str, port: int, timeout_s: float = 5) -> socket.socket:
        """Opens a connection to one of the farm's ports, with TLS if the farm has it."""
        connection = socket.create_connection((host, port), timeout_s)
        if not self.has_tls:
            return connection
        tls = ssl.create_default_context(cafile=self.access.authority)
        return tls.wrap_socket(connection, server_hostname=host)

    def api_addresses(self) -> list[tuple[str, int]]:
        coordinators = self.settings("coordinator")["coordinators"]
        return [(each["host"], each["port"]) for each in coordinators]

    def blobs_url(self, store: dict[str, Any]) -> str:
        return f"{self.scheme}://{store['host']}:{store['blob_port']}/{store['name']}"

    def ledgers(self) -> dict[str, LedgerHead]:
        """How far each store's ledger has got, for the stores that answer."""
        rows = json.loads(self.operate("stores", "--json").stdout)["stores"]
        return {row["name"]: LedgerHead(**row["ledger"]) for row in rows if row.get("ledger")}

    def count_copies(self, blobs: list[str]) -> Counted:
        at_s, held = time.time(), [store.disk.blob_ids() for store in self.stores]
        scarce = {blob for blob in blobs if sum(blob in ids for ids in held) < _COPIES}
        # A copy may have moved to a store that was looked at. It is made before one is dropped.
        if scarce:
            held = [ids | each.disk.blob_ids() for ids, each in zip(held, self.stores, strict=True)]
        counts = {blob: sum(blob in ids for ids in held) for blob in scarce}
        too_few = {blob: count for blob, count in counts.items() if count < _COPIES}
        # Repair may still be bringing a copy to the third zone, but the second cannot wait.
        misplaced, deadline_s = self._in_fewer_zones(blobs, 2), time.monotonic() + _SPREADING_S
        while (late := self._in_fewer_zones(blobs, 3)) and time.monotonic() < deadline_s:
            time.sleep(1)
        return Counted(at_s, len(blobs), too_few, self.ledgers(), sorted(misplaced | late))

    def _in_fewer_zones(self, blobs: list[str], wanted: int) -> set[str]:
        held: dict[str, set[str]] = {store.zone: set() for store in self.stores}
        for store in self.stores * 2:  # a copy may move to a store that was looked at
            held[store.zone] |= store.disk.blob_ids()
        wanted = min(wanted, len(held))
        return {blob for blob in blobs if sum(blob in ids for ids in held.values()) < wanted}

    def settings(self, role: Role) -> dict[str, Any]:
        settings: dict[str, Any] = json.loads((self.folder / f"config/{role}.json").read_text())
        return settings

    def key_for(self, host: str) -> str:
        """Adds a workers' machine as an operator would, unless it has been, and gives its key."""
        config = self.folder / "config"
        command = [*WINNOW, "configure", "-o", str(config), "--workers", host]
        path = config / f"machines/{host}.key"
        if not path.exists():
            subprocess.run(command, check=True, capture_output=True)
        return path.read_text().strip()

    def give_key(self, worker: Machine, key: str) -> None:
        (self.folder / "config" / worker.name / "machine.key").write_text(key)

    def store_port(self, kind: str) -> int:
        """The number of one of a store's four ports. It is the same on every store's machine."""
        return int(self.settings("store")["access"]["stores"][0][f"{kind}_port"])

    @property
    def voters(self) -> list[Machine]:
        return self.stores[:6]

    def leader(self, among: list[Machine] | None = None) -> Machine:
        """The store that has said in its log that it leads the latest epoch."""

        def last_led(store: Machine) -> int:
            with store.log.open("rb") as log:
                log.seek(max(0, store.log.stat().st_size - _LOG_TAIL_BYTES))
                return max(map(int, _LEADER.findall(log.read())), default=0)

        return max(among or self.voters, key=last_led)

    def replace(self, old: Machine) -> Machine:
        """Gives a store's place to a new machine, as an operator would, and starts that."""
        new = self._build(old.name, "store", f"{old.name}-{self._cables}", old.zone)
        self.reconfigure("--replace-store", f"{old.name}={new.address}")
        new.disk.prepare()
        new.start()
        for machines in (self.machines, self.stores):
            machines[machines.index(old)] = new
        return new

    def reconfigure(self, *options: str) -> None:
        command = [*WINNOW, "configure", "-o", str(self.folder / "config"), *options]
        subprocess.run(command, check=True, capture_output=True)

    def _add(self, role: Role, count: int) -> list[Machine]:
        for name in (f"{role}{number + 1}" for number in range(count)):
            zone = next(self._zones) if role == "store" else ""
            self.machines.append(self._build(name, role, name, zone))
        return self.machines[-count:]

    def _build(self, name: str, role: Role, label: str, zone: str) -> Machine:
        """`label` names the machine's disk and network, which a replacement must not share."""
        root = self.folder / "disks" / label
        if not self.is_isolated:
            return Machine(name, role, "127.0.0.1", (), Disk(root), self.folder, zone)
        self._cables += 1
        inside = network.plug_in(self._cables, self.folder / "networks" / label) + only_seeing(root)
        address = network.address_of(self._cables)
        return Machine(name, role, address, inside, ImageDisk(root), self.folder, zone)

    def _configure(self) -> None:
        config = self.folder / "config"
        port = _free_ports()
        command = [*WINNOW, "configure", "-o", str(config), "--port", str(port)]
        command += ["--stores", ",".join(each.address for each in self.stores)]
        command += ["--coordinators", ",".join(each.address for each in self.coordinators)]
        command += ["--workers", ",".join(each.name for each in self.workers)]
        if zones := ",".join(f"{each.name}={each.zone}" for each in self.stores if each.zone):
            command += ["--zones", zones]
        command += ["--tls" if self.has_tls else "--no-tls"]
        if self.bucket:
            command += ["--bucket", self.bucket.bucket.url]
        subprocess.run(command, check=True, capture_output=True)
        _add_setting(config / "store.json", "reserve_bytes", RESERVE_BYTES)
        if self.bucket:
            _add_setting(config / "store.json", "bucket", msgspec.to_builtins(self.bucket.bucket))
        webhook = {
            "url": f"http://{self._host}:{port + _PORTS - 1}/",
            "secret": secrets.token_hex(),
        }
        _add_setting(config / "coordinator.json", "webhook", webhook)
        _add_setting(config / "coordinator.json", "retention_days", _RETENTION_DAYS)
        self.starts.touch()
        self.starts.chmod(0o666)
        _add_setting(config / "worker.json", "shared", [str(self.starts)])
        _add_setting(config / "worker.json", "limits", LIMITS)
        for worker in self.workers:
            (config / worker.name).mkdir()
            shutil.copy(config / "worker.json", config / worker.name)
            self.give_key(worker, self.key_for(worker.name))


def _add_setting(path: Path, key: str, value: object) -> None:
    path.write_text(json.dumps(json.loads(path.read_text()) | {key: value}))


def _free_ports() -> int:
    """Finds a block of free ports, below those that the kernel hands out, and gives the first."""
    while True:
        first = random.SystemRandom().randrange(11_000, 16_000, _PORTS)
        try:
            for port in range(first, first + _PORTS):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first
