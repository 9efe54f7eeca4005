"""One machine of the farm: its node's process, its disk and its clock."""

import contextlib
import os
import signal
import struct
import subprocess
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal

from chaos.client import WINNOW
from chaos.disks import Disk

Role = Literal["store", "coordinator", "worker"]
# One process of a node. A store's main one is its launcher, and only a store has the other two.
Part = Literal["main", "nats", "blobs"]
PARTS: tuple[Part, ...] = ("main", "nats", "blobs")

_SKEW = Path(__file__).with_name("skew")


class Machine:
    def __init__(
        self,
        name: str,
        role: Role,
        address: str,
        inside: tuple[str, ...],
        disk: Disk,
        lab: Path,
        zone: str = "",
    ) -> None:
        self.name = name
        self.role = role
        self.address = address
        self.zone = zone
        self.disk = disk
        self.namespace = lab / "networks" / disk.root.name
        self.log = lab / "logs" / f"{name}.log"
        self.replay_lines: set[bytes] = set()
        # A worker has a folder of its own, with its machine's key beside the shared file.
        self.config = lab / "config" / (name if role == "worker" else "") / f"{role}.json"
        self.command = [*inside, *WINNOW, role, "--name", name]
        self.command += ["--dir", str(disk.folder)]
        self._clock = lab / "clocks" / name
        self._clock.write_bytes(struct.pack("q", 0))
        self._lock = threading.RLock()
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        path = os.pathsep.join(filter(None, (str(_SKEW), os.environ.get("PYTHONPATH"))))
        env = os.environ | {"PYTHONPATH": path, "CHAOS_CLOCK": str(self._clock)}
        with self._lock, self.log.open("ab") as log:
            self._process = self._process or subprocess.Popen(
                [*self.command, "--config", str(self.config)],
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def revive(self) -> int | None:
        """If the node has ended by itself, starts it again and gives its exit status."""
        with self._lock:
            status = self._process.poll() if self._process else None
            if status is not None:
                self.kill()
                self.start()
            return status

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def terminate(self) -> None:
        """Sends SIGTERM to the node's first process only, as systemd does."""
        with self._lock:
            if self._process:
                self._process.terminate()

    def stop(self, number: signal.Signals, *, to_every_process: bool) -> None:
        """Signals the node, and kills it 30 s later, as Slurm and Kubernetes do."""
        with self._lock, contextlib.suppress(subprocess.TimeoutExpired):
            if process := self._process:
                try:
                    family = _descendants(process.pid) if to_every_process else []
                    send_signal([*reversed(family), process.pid], number)
                    process.wait(30)
                finally:
                    self.kill()

    def kill(self) -> None:
        with self._lock:
            self._signal(signal.SIGKILL)
            if self._process:
                self._process.wait()
            self._process = None

    def pids_of(self, part: Part) -> list[int]:
        with self._lock:
            return pids_of(self._process.pid, part) if self._process else []

    def descendants(self) -> list[int]:
        with self._lock:
            return _descendants(self._process.pid) if self._process else []

    def watch_for(self, words: bytes) -> Callable[[], bool]:
        """Gives a function that says whether the node has logged these words since now.

        That is quicker than asking a coordinator, whose view of a store is seconds old.
        """
        start = self.log.stat().st_size

        def has_said() -> bool:
            with self.log.open("rb") as log:
                log.seek(start)
                return words in log.read()

        return has_said

    def skew_clock(self, offset_s: int) -> None:
        with self._clock.open("r+b") as clock:
            clock.write(struct.pack("q", offset_s))

    def keep_replay_lines(self) -> None:
        """Copies a worker's notes of its replays. Call it before any fault that could lose them."""
        for path in self.disk.folder.glob("replays*.jsonl"):
            self.replay_lines.update(path.read_bytes().splitlines())

    def _signal(self, number: signal.Signals) -> None:
        with self._lock:
            if self._process is None:
                return
            # A worker's sandbox and its controllers have process groups of their own.
            family = _descendants(self._process.pid)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, number)
            send_signal({*family, *_descendants(self._process.pid)}, number)


def pids_of(main_pid: int, part: Part) -> list[int]:
    if part == "main":
        return _launcher_of(main_pid) or [main_pid]
    word = b"nats-server" if part == "nats" else b"winnow.farm.storage.blobs"
    found = []
    for pid in _descendants(main_pid):
        with contextlib.suppress(OSError):
            found += [pid] if word in Path(f"/proc/{pid}/cmdline").read_bytes() else []
    return found


def _launcher_of(pid: int) -> list[int]:
    """The process id of a store's launcher, which is the child of the store's watchdog."""
    with contextlib.suppress(OSError):
        command = Path(f"/proc/{pid}/cmdline").read_bytes()
        if b"store.json" in command:
            for child in _descendants(pid)[:1]:
                return [child] if Path(f"/proc/{child}/cmdline").read_bytes() == command else []
    return []


def send_signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            children += map(int, (thread / "children").read_text().split())
    return [each for child in children for each in (child, *_descendants(child))]
