"""The workers' machines of a flooded night, and a watch on the failing traces that they find."""

import os
import random
import signal
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from chaos.client import WINNOW
from chaos.flooded.caller import Caller
from chaos.lab import Lab
from chaos.machine import Machine
from winnow.trace.hashing import blob_id

FAULTS = ("kill", "pause", "terminate", "terminate-all", "terminate-all", "destroy")


def equip(lab: Lab, operator: Caller) -> None:
    """Restarts every worker under `--each-core`. Every other one joins a pool, and is ephemeral."""
    cores = sorted(os.sched_getaffinity(0))
    for number, machine in enumerate(lab.workers):
        own = ",".join(map(str, cores[number :: len(lab.workers)] or cores[:1]))
        prefix = ["taskset", "-c", own, "env", f"WINNOW_URL={','.join(lab.access.urls)}"]
        machine.kill()
        if number % 2:
            prefix += [f"WINNOW_JOIN_TOKEN={operator.make_token(machine.name, 'join')}"]
            machine.command += ["--ephemeral"]
        at = machine.command.index(WINNOW[0])
        machine.command[at:at] = prefix
        machine.command += ["--each-core"]
        machine.start()


class OutboxWatch:
    """Notes each failing trace that is seen on a worker's disk, without taking the farm's word.

    It may miss one that is handed in within milliseconds, so the farm may have more than these.
    """

    def __init__(self, workers: list[Machine]) -> None:
        self.seen: dict[str, set[str]] = defaultdict(set)  # the traces' ids, by night
        self.destroyed: set[str] = set()  # those that may have been on a disk when it was wiped
        self._found_on: dict[Path, list[str]] = defaultdict(list)
        self._outboxes = [each.disk.folder / "outbox" for each in workers]
        self._known: set[Path] = set()
        self._lock = threading.Lock()

    def keep_looking(self, is_over: threading.Event) -> None:
        while not is_over.wait(0.005):
            self._look()

    def _look(self) -> None:
        for outbox in self._outboxes:
            with self._lock, suppress(OSError):
                for path in {*outbox.iterdir()} - self._known:
                    if path.suffixes[1:] in ([".trace"], [".packable"]):
                        trace = blob_id(path.read_bytes())
                        self.seen[path.name.partition(".")[0]].add(trace)
                        self._found_on[outbox].append(trace)
                        self._known.add(path)

    def waiting(self) -> list[Path]:
        return [path for outbox in self._outboxes for path in outbox.glob("*")]

    def wipe(self, machine: Machine) -> None:
        """Empties a stopped machine's disk, and excuses just the traces that were still on it."""
        self._look()
        outbox = machine.disk.folder / "outbox"
        for data in map(Path.read_bytes, outbox.glob("*")):
            packed = (trace for trace in self._found_on[outbox] if trace.encode() in data)
            self.destroyed |= {blob_id(data), *packed}
        machine.disk.wipe()


def strike(machine: Machine, fault: str, watch: OutboxWatch, rng: random.Random) -> None:
    if fault == "pause":
        machine.pause()
        time.sleep(rng.uniform(1, 15))
        machine.resume()
        return
    if fault.startswith("terminate"):
        machine.stop(signal.SIGTERM, to_every_process=fault == "terminate-all")
    else:
        machine.pause()  # or the agent could see its controller die, as no machine's end lets it
    machine.kill()
    left = len([*machine.disk.folder.glob("outbox/*")])
    print(f"  after {fault}, {machine.name} has {left} files in its outbox", flush=True)
    if fault == "destroy" or (not left and "--ephemeral" in machine.command):
        watch.wipe(machine)
    time.sleep(rng.uniform(0, 8))
    machine.start()
