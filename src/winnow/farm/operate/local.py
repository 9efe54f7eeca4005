"""A whole farm on one machine, in one folder, as `winnow up` runs it.

config/        the files that `winnow configure` would make, and this machine's machine.key
config/host    the name by which other machines reach this one, if the farm is shared
nodes/NAME/    each node's disk
logs/NAME.log  each node's output
nodes.json     the process of each node
moves/NAME     the successor that `winnow grow` has given to this machine's store
"""

import contextlib
import fcntl
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from winnow.farm.config import BucketConfig, Token
from winnow.farm.operate import configure
from winnow.farm.operate.configure import Farm
from winnow.farm.operate.environments import environment_of
from winnow.farm.runtime import ports
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.machines.keys import KEY_FILE
from winnow.farm.worker.sandbox import sandbox_for
from winnow.trace.errors import BadInputError

Role = Literal["store", "coordinator", "worker"]

STOP_S = 15.0

_HOST_FILE = "host"
_MODULES = {"store": "storage.ledger", "coordinator": "coordinator", "worker": "worker"}
# A node waits for a line on its input, which it gets once its process is on the list. If we are
# killed before that, it exits. So no node ever runs that `winnow down` does not know of.
_ONCE_LISTED = ("/bin/sh", "-c", 'read -r _ && exec "$@" </dev/null', "winnow")


class SharedAddress(Struct, frozen=True):
    """Where other machines reach a farm that begins on one server."""

    host: str
    listen: str | None = None  # by default, the host's own address
    port: int = configure.FIRST_PORT


def _shared_farm(address: SharedAddress, stores: int, coordinators: int) -> Farm:
    hosts = (address.host,)
    farm = configure.new_farm(hosts * stores, hosts * coordinators, address.port, tls=True)
    farm.store.listen = farm.coordinator.listen = address.listen
    farm.coordinator.tokens += (Token("join", "join", secrets.token_hex(24)),)
    ports.require_to_be_reached(address.host, address.listen)
    for store in farm.store.access.stores:
        ports.require_free(address.listen or address.host, store)
    return farm


class Node(Struct, frozen=True):
    name: str
    role: Role
    pid: int = 0  # leads the node's process group
    birth: str = ""  # tells this process from a later one with the same pid

    @property
    def alive(self) -> bool:
        return self._state() not in (None, "Z", "X")

    @property
    def paused(self) -> bool:
        return self._state() == "T"

    def signal(self, number: int) -> None:
        if self._state() is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def _state(self) -> str | None:
        state, birth = _inspect(self.pid)
        return state if birth == self.birth else None


def _inspect(pid: int) -> tuple[str | None, str]:
    """A process's state letter in /proc, and the boot and time at which it started."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None, ""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return fields[0], f"{boot} {fields[19]}"


def _folders_of_running_stores() -> set[Path]:
    """The folders of the farms for which `winnow up` has a store running in our network."""
    folders = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            match os.fsdecode((process / "cmdline").read_bytes()).split("\0"):
                case [_, "-m", "winnow.farm.storage.ledger", "--config", config, *_]:
                    folder = Path(config).parent.parent
                    is_in_reach = (process / "ns/net").samefile("/proc/self/ns/net")
                    if is_in_reach and (folder / "nodes.json").exists():
                        folders.add(folder)
    return folders


class LocalFarm:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.config_folder = self.folder / "config"
        self._children: list[subprocess.Popen[bytes]] = []
        self._starting = contextlib.ExitStack()  # keeps other farms off the ports of a new one

    @property
    def exists(self) -> bool:
        return (self.config_folder / configure.STORE_FILE).exists()

    @property
    def host(self) -> str | None:
        for folder in (self.config_folder, self.folder):  # the second is where 8211b88c kept it
            with contextlib.suppress(FileNotFoundError):
                return (folder / _HOST_FILE).read_text()
        return None

    def complete_the_config(self, named_host: str | None) -> None:
        """Brings the folder of an earlier release, or a kept copy of its config/, up to date.

        A shared farm's first coordinator is on its server, which shows whether `named_host` is.
        """
        with self._locked():
            farm, host = self.config(), self.host
            if farm.store.access.authority and named_host == farm.coordinator.coordinators[0].host:
                host = host or named_host
            if host is not None and not (self.config_folder / _HOST_FILE).exists():
                write_private(self.config_folder / _HOST_FILE, host.encode())
            if not (self.config_folder / KEY_FILE).exists():
                key = farm.worker.access.password or farm.new_worker_access().password
                write_private(self.config_folder / KEY_FILE, key.encode())
            if (written := self._settings(configure.WORKER_FILE)["access"])["password"]:
                self._change(configure.WORKER_FILE, access=written | {"password": ""})

    @contextlib.contextmanager
    def changing_the_config(self) -> Iterator[Farm]:
        with self._locked():
            yield (config := self.config())
            config.save(self.config_folder)

    def config(self) -> Farm:
        if not self.exists:
            raise BadInputError(f"{self.folder} holds no farm (`winnow up --dir` makes one)")
        return configure.load_farm(self.config_folder)

    def require_no_running_twin(self) -> None:
        """Raises BadInputError if a copy of this folder, or its original, has a store running.

        That has the same ports and secrets, so it would answer whatever is asked of this farm.
        """
        ours = self.config().store.access
        ports = {(store.host, store.ledger_port) for store in ours.stores}
        for twin in map(LocalFarm, _folders_of_running_stores() - {self.folder}):
            try:
                theirs = twin.config().store.access
            except (BadInputError, OSError):
                continue
            shares_a_port = any((it.host, it.ledger_port) in ports for it in theirs.stores)
            is_twin = shares_a_port and theirs.ledger_secret == ours.ledger_secret
            if is_twin and not twin.folder.samefile(self.folder):
                raise BadInputError(
                    f"the farm in {twin.folder} is running on the same ports as that in "
                    f"{self.folder} (`winnow down --dir {twin.folder}` stops it)"
                )

    def has_a_store_running(self) -> bool:
        """Unlike the list of nodes, this is not fooled by a copy of a running farm's folder."""
        return self.folder in _folders_of_running_stores()

    def create_if_new(
        self,
        tls: bool = False,
        coordinators: int = 3,
        bucket: BucketConfig | None = None,
        stores: int = len(configure.LOCAL_STORES),
        address: SharedAddress | None = None,
    ) -> None:
        try:
            self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError as error:
            raise BadInputError(f"{self.folder}: {error.strerror}") from error
        with self._locked():
            if self.exists:
                return
            if self.nodes():  # otherwise its making was only interrupted
                configure.require_no_secrets(self.config_folder)
            self.config_folder.mkdir(mode=0o700, exist_ok=True)
            for folder in (self.config_folder, self.folder):
                (folder / _HOST_FILE).unlink(missing_ok=True)
            if address is None:
                port = ports.claim_block(self.config_folder, self._starting)
                hosts = (configure.LOOPBACK,)
                farm = configure.new_farm(hosts * stores, hosts * coordinators, port, tls)
                # It listens on loopback, so whoever submits can run programs here anyway.
                farm.worker.sandbox, farm.worker.may_install = "if-possible", True
            else:
                farm = _shared_farm(address, stores, coordinators)
                write_private(self.config_folder / _HOST_FILE, address.host.encode())
            farm.coordinator.trust_one_machine = True
            farm.worker.access = farm.new_worker_access()
            farm.worker.hide = (str(self.folder),)
            if bucket:
                farm.use_bucket(bucket)
            farm.save(self.config_folder)

    def settle_sandbox(self) -> bool:
        """Makes sure that nobody else's controller runs here without a sandbox, unless the operator
        has chosen that. Returns whether the farm must therefore serve only its owner.

        A farm whose sandbox has once worked may have been shared, so it never falls back again.
        """
        with self._locked(), tempfile.TemporaryDirectory() as scratch:
            farm, warning = self.config(), ""
            if farm.worker.sandbox == "if-possible":
                worker_file = self.config_folder / configure.WORKER_FILE
                warning = sandbox_for(farm.worker, worker_file, Path(scratch)).warning
                if not warning:
                    self._change(configure.WORKER_FILE, sandbox="auto")
            if warning and not farm.is_all_on_loopback:
                raise BadInputError(
                    f"{warning}. So this farm may listen only on loopback (allow user namespaces, "
                    f"or choose a `sandbox` in {worker_file})"
                )
            if farm.coordinator.serves_only_its_owner != bool(warning):
                self._stop([node for node in self.nodes() if node.role != "store"])
                self._change(configure.COORDINATOR_FILE, serves_only_its_owner=bool(warning))
            return bool(warning)

    def _change(self, file: str, **settings: object) -> None:
        changed = msgspec.json.encode(self._settings(file) | settings)
        write_private(self.config_folder / file, msgspec.json.format(changed) + b"\n")

    def _settings(self, file: str) -> dict[str, Any]:
        return msgspec.json.decode((self.config_folder / file).read_bytes(), type=dict[str, Any])

    def folder_of(self, name: str) -> Path:
        return self.folder / "nodes" / name

    def log_of(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def ledger_size_bytes(self) -> int:
        """The size of the largest copy of the ledger that any store has."""
        sizes = [0]
        for path in self.folder.glob("nodes/*/ledger/farm-*.sqlite"):
            with contextlib.suppress(OSError):
                sizes.append(path.stat().st_size)
        return max(sizes)

    def nodes(self) -> list[Node]:
        """The nodes as they were last started, whether or not they still run."""
        for child in self._children:
            child.poll()
        try:
            return msgspec.json.decode((self.folder / "nodes.json").read_bytes(), type=list[Node])
        except FileNotFoundError:
            return []

    def plan(self, workers: int | None) -> list[Node]:
        """Lists the stores, coordinators and workers that should run on this machine.

        If `workers` is None, the farm keeps as many as it had, and a new one gets a default number.
        """
        config, known = self.config(), self.nodes()
        if workers is None:
            had = sum(node.role == "worker" for node in known)
            is_first_start = all(node.role == "store" for node in known)
            workers = max(2, len(os.sched_getaffinity(0)) // 2) if is_first_start else had
        stores, coordinators = config.store.access.stores, config.coordinator.coordinators
        return [
            *(Node(it.name, "store") for it in stores if self.host in (None, it.host)),
            *(Node(it.name, "coordinator") for it in coordinators if self.host in (None, it.host)),
            *(Node(f"worker{number + 1}", "worker") for number in range(workers)),
        ]

    def start(self, wanted: Sequence[Node]) -> None:
        """Starts each of these nodes that is not running. It does not wait until they are ready."""
        with self._locked():
            nodes = {node.name: node for node in self.nodes()}
            for node in wanted:
                if node.name not in nodes or not nodes[node.name].alive:
                    waits_on, go_ahead = os.pipe()
                    try:
                        nodes[node.name] = self._spawn(node, waits_on)
                        self._save(list(nodes.values()))
                        os.write(go_ahead, b"\n")
                    finally:
                        os.close(waits_on)
                        os.close(go_ahead)

    def retire(self, unwanted: Sequence[Node]) -> None:
        """Stops these nodes, and takes them off the list."""
        with self._locked():
            self._stop(unwanted)
            self._save([node for node in self.nodes() if node not in unwanted])

    def stop(self, only: Sequence[Node] | None = None) -> None:
        """Stops these nodes, or all. The stores go last, so that the others can save their work."""
        with self._locked():
            self._starting.close()
            nodes = self.nodes() if only is None else only
            for role in ("worker", "coordinator", "store"):
                self._stop([node for node in nodes if node.role == role])

    def _stop(self, nodes: Sequence[Node]) -> None:
        for numbers in ([signal.SIGTERM, signal.SIGCONT], [signal.SIGKILL]):
            for node in nodes:
                for number in numbers:
                    node.signal(number)
            deadline_s = time.monotonic() + STOP_S
            while any(node.alive for node in nodes) and time.monotonic() < deadline_s:
                time.sleep(0.02)
        for child in self._children:
            child.poll()

    def _spawn(self, node: Node, waits_on: int) -> Node:
        folder, log_path = self.folder_of(node.name), self.log_of(node.name)
        for needed in (folder.parent, folder, log_path.parent):
            needed.mkdir(mode=0o700, exist_ok=True)
        command = [
            *_ONCE_LISTED,
            *(sys.executable, "-m", f"winnow.farm.{_MODULES[node.role]}"),
            *("--config", str(self.config_folder / f"{node.role}.json")),
            *("--name", node.name, "--dir", str(folder)),
        ]
        with log_path.open("ab") as log:
            child = subprocess.Popen(
                command,
                stdin=waits_on,
                stdout=log,
                stderr=log,
                cwd="/",
                env=environment_of(node.role, os.environ),
                start_new_session=True,
            )
        self._children.append(child)
        return Node(node.name, node.role, child.pid, _inspect(child.pid)[1])

    def _save(self, nodes: list[Node]) -> None:
        write_private(self.folder / "nodes.json", msgspec.json.encode(nodes))

    @contextlib.contextmanager
    def _locked(self) -> Iterator[None]:
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)
