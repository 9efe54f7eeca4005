"""Keeps what a developer needs after a failure, and a run would otherwise clear away.

machine-0/controller.log    all that the process printed and logged, over all its starts
machine-0/state/            {state_dir}, as a kill of all processes left it
machine-0/controller-data/  {data_dir}; an image's volumes are in controller-volumes/
machine-0/collected.txt     the output of the target's `collect` command
here/                       {here}, which is the processes' working folder
cores/                      a core of each process that died of a fault, and its program
left-out.txt                whatever did not fit or could not be read
"""

import os
import shutil
import stat
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import BinaryIO

from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.workspace import Workspace
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.deaths import CORES_VARIABLE

LEFT_OUT = "left-out.txt"
MOST_LOG_BYTES = 256 << 20  # for each process. The earlier half of a longer log is dropped
MOST_FOLDER_BYTES = 1 << 30  # for all the folders together


class EvidenceFolder:
    def __init__(self, folder: Path, workspace: Workspace, resources: ExitStack) -> None:
        """Make it before any process, so that `resources` have ended those when it copies."""
        self.machines: list[Machine] = []
        self._folder, self._workspace = folder, workspace
        self._logs: dict[Path, BinaryIO] = {}
        self._left_out: dict[Path, str] = {}
        self._room_bytes = MOST_FOLDER_BYTES
        folder.mkdir(parents=True)
        os.environ[CORES_VARIABLE] = str(folder / "cores")
        resources.callback(os.environ.pop, CORES_VARIABLE)
        resources.callback(self._finish)

    def note_line(self, process: ProcessId, time_us: int, line: str) -> None:
        path = self._of_machine(process.machine) / f"{process.name}.log"
        self._append(path, f"{time_us / 1e6:11.6f} {line}")

    def note_collected(self, machine: int, line: str) -> None:
        self._append(self._of_machine(machine) / "collected.txt", line)

    def _of_machine(self, number: int) -> Path:
        return self._folder / f"machine-{number}"

    def _append(self, path: Path, line: str) -> None:
        """A full disk costs evidence, and never the run's verdict."""
        try:
            if (log := self._logs.get(path)) and log.tell() > MOST_LOG_BYTES // 2:
                self._logs.pop(path).close()
                if (earlier := path.with_name(f"{path.name}.1")).exists():
                    self._left_out[path] = "its earliest lines, since it is too long"
                path.replace(earlier)
            if path not in self._logs:
                path.parent.mkdir(exist_ok=True)
                self._logs[path] = path.open("ab")
            self._logs[path].write(f"{line}\n".encode(errors="replace"))
        except OSError as error:
            self._left_out[path] = f"some lines: {error.strerror}"

    def _finish(self) -> None:
        for path, log in self._logs.items():
            try:
                log.close()
            except OSError as error:
                self._left_out[path] = f"its last lines: {error.strerror}"
        for source, copy in self._folders():
            try:
                shutil.copytree(source, copy, symlinks=True, copy_function=self._copy)
            except (OSError, RecursionError) as error:
                self._left_out[copy] = f"some files: {error}"
        lines = (f"{it.relative_to(self._folder)}: {why}\n" for it, why in self._left_out.items())
        with suppress(OSError):
            if text := "".join(lines):
                with (self._folder / LEFT_OUT).open("a", errors="replace") as listing:
                    listing.write(text)  # after what a core has lost

    def _folders(self) -> Iterable[tuple[Path, Path]]:
        """Each folder that holds anything, once, and where its copy goes."""
        copies: dict[Path, Path] = {}
        for machine in self.machines:
            own = self._of_machine(machine.number)
            copies[Path(machine.main.placeholders["state_dir"])] = own / "state"
            for name, member in machine.members.items():
                copies[Path(member.placeholders["data_dir"])] = own / f"{name}-data"
                copies[self._workspace.volumes_of(member.id)] = own / f"{name}-volumes"
            copies.setdefault(Path(machine.main.placeholders["here"]), self._folder / "here")
        return [each for each in copies.items() if next(each[0].glob("*"), None)]

    def _copy(self, source: str, copy: str) -> None:
        details = Path(source).stat()
        if details.st_size > self._room_bytes:
            self._left_out[Path(copy)] = f"all its {details.st_size:,} bytes, which are too many"
        elif stat.S_ISREG(details.st_mode):  # a socket or a pipe holds nothing
            self._room_bytes -= details.st_size
            shutil.copy2(source, copy)
