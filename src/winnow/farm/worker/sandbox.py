"""Starts a command where it has neither the machine's files nor its network. See docs/farm.md."""

import errno
import os
import pwd
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from winnow.builds.store import (
    COPY_ROOM_VARIABLE,
    INSTALLS_VARIABLE,
    PROVIDED_VARIABLE,
    installs_folder,
)
from winnow.farm.config import JobLimits, WorkerConfig
from winnow.farm.worker import confine
from winnow.farm.worker.mounts import SCRATCH_INSIDE, Mounts, python_paths, system_paths
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

LEAST_FREE_BYTES = 16 * 2**20

# There is one sandbox, which confine.py builds. Either of these programs makes the empty namespaces
# for it: every machine has the first, but some allow only the second to make any. Neither makes a
# cgroup namespace, in which /proc/self/cgroup would contradict the mounts, and a JVM die of that.
_NAMESPACE_MAKERS = {
    "unshare": (
        "setpriv --pdeathsig KILL unshare --user --map-root-user --mount --pid --ipc --uts "
        "--fork --kill-child",
        "--net",
    ),
    "bubblewrap": (
        "bwrap --unshare-user --uid 0 --gid 0 --cap-add ALL --dev-bind / / --unshare-pid "
        "--as-pid-1 --unshare-ipc --unshare-uts --die-with-parent",
        "--unshare-net",
    ),
}
# The kinds that hide the machine's files and its network.
TIGHT = tuple(_NAMESPACE_MAKERS)
_TRIED_FOR = {"auto": TIGHT, "if-possible": (*TIGHT, "user:nobody", "none")}
_OTHER_ROLES_FILES = ("coordinator.json", "store.json", "authority.key", "machines")
_PASSED_ON = (
    "PATH",
    "LANG",
    "LC_ALL",
    "TZ",
    "PYTHONPATH",
    "LD_LIBRARY_PATH",
    "WINNOW_REAL_TIME",
    "WINNOW_NETWORK",
)


@dataclass(frozen=True)
class Sandbox:
    """One way to confine the processes in which a worker runs controllers.

    docs/farm.md describes each `kind`.
    """

    kind: str
    secrets: tuple[Path, ...]
    folder: Path  # the worker's own
    readable: tuple[Path, ...] = ()
    writable: tuple[Path, ...] = ()  # each under an overlay, which ends with the job
    limits: JobLimits = field(default_factory=JobLimits)
    shared: tuple[Path, ...] = ()
    cores: tuple[int, ...] = ()  # that it is pinned to, if any
    # Of the folder of installs, it shows only these layers. The others may be other teams'.
    layers: tuple[Path, ...] = ()

    @property
    def warning(self) -> str:
        if self.kind in TIGHT:
            return ""
        files = "every file of the worker's" if self.kind == "none" else "all that anyone may read"
        return f"NO SANDBOX ({self.kind}): a controller can use the network, and read {files}"

    @property
    def keeps_children_apart(self) -> bool:
        """Whether a worker may have several at once. Those of one other user could meddle."""
        return not self.kind.startswith("user:")

    def protects(self, folder: Path) -> bool:
        """Whether no controller can change this folder of the machine's."""
        shared = (each.resolve() for each in self.shared)
        is_shared = any(folder.is_relative_to(it) or it.is_relative_to(folder) for it in shared)
        return self.kind in TIGHT and not is_shared

    def require_room(self, wanted_bytes: int = LEAST_FREE_BYTES) -> int:
        """Gives the room on the disk of the scratch folders, which must be `wanted_bytes`."""
        free_bytes = {}
        for folder in (self.folder, Path(tempfile.gettempdir())):
            free_bytes[folder] = shutil.disk_usage(folder).free
            is_for_scratch = folder == self._scratch_disk
            needed_bytes = wanted_bytes if is_for_scratch else LEAST_FREE_BYTES
            if free_bytes[folder] < needed_bytes:
                why = f"its disk is nearly full, and it needs {needed_bytes >> 20} MiB free"
                raise OSError(errno.ENOSPC, why, str(folder))
        return free_bytes[self._scratch_disk]

    def room_for_fuzzing_bytes(self) -> int:
        """A worker with less room than this does not fuzz.

        If its disk became full, it could not tell a controller that writes without end from a sound
        one that needed the little that others had left.
        """
        disk = os.statvfs(self._scratch_disk)
        limit_bytes = min(self.limits.disk_bytes, JobLimits().disk_bytes)  # there may be no limit
        share_bytes = min(limit_bytes // 8, disk.f_blocks * disk.f_frsize // 4)
        return max(share_bytes, LEAST_FREE_BYTES)

    @property
    def _scratch_disk(self) -> Path:
        return Path(tempfile.gettempdir()) if self.kind.startswith("user:") else self.folder

    def make_scratch(self) -> Path:
        if not self.kind.startswith("user:"):
            (self.folder / "scratch").mkdir(exist_ok=True)
            return Path(tempfile.mkdtemp(dir=self.folder / "scratch"))
        # The other user cannot get into the worker's folder.
        scratch = Path(tempfile.mkdtemp(prefix="winnow-scratch-"))
        self.hand_over(scratch)
        return scratch

    def hand_over(self, folder: Path) -> None:
        """Gives a folder to the user as whom the sandbox runs, if that is not the worker's own."""
        if self.kind.startswith("user:"):
            shutil.chown(folder, self.kind.removeprefix("user:"))

    def environment(self, scratch: Path) -> dict[str, str]:
        home = SCRATCH_INSIDE if self.kind in TIGHT else str(scratch)
        passed_on = {name: os.environ[name] for name in _PASSED_ON if name in os.environ}
        return passed_on | {
            "HOME": home,
            "TMPDIR": home,
            INSTALLS_VARIABLE: str(installs_folder()),
            PROVIDED_VARIABLE: "1",
            COPY_ROOM_VARIABLE: str(self.limits.disk_bytes // 4),
        }

    def command(
        self, scratch: Path, inner: Sequence[str], filling: Path | None = None
    ) -> list[str]:
        """Wraps the command `inner` so that it runs in the sandbox, and may write in `scratch`.

        `filling` is given for a target's `install` command, which may also write in that folder and
        use the network.
        """
        pinning = ["taskset", "--cpu-list", ",".join(map(str, self.cores))] if self.cores else []
        return pinning + self._confined(scratch, inner, filling)

    def _confined(self, scratch: Path, inner: Sequence[str], filling: Path | None) -> list[str]:
        if self.kind in TIGHT:
            maker, own_network = _NAMESPACE_MAKERS[self.kind]
            words = [*maker.split(), *([] if filling else [own_network]), "--"]
            words += [sys.executable, "-I", "-S", confine.__file__, *self._mounts(scratch, filling)]
            return [*words, "--", "prlimit", f"--nproc={self._thread_ceiling()}", "--", *inner]
        if self.kind.startswith("user:"):
            user = pwd.getpwnam(self.kind.removeprefix("user:"))
            identity = [f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
            return ["setpriv", *identity, "--no-new-privs", "--inh-caps=-all", *inner]
        return list(inner)

    def _thread_ceiling(self) -> int:
        """The count of threads at which the kernel refuses more: twice the job's limit.

        A fork bomb grows faster than the worker can measure it.
        """
        _, allowed = resource.getrlimit(resource.RLIMIT_NPROC)
        ceiling = 2 * self.limits.threads
        return ceiling if allowed == resource.RLIM_INFINITY else min(ceiling, allowed)

    def _mounts(self, scratch: Path, filling: Path | None) -> list[str]:
        mounts = Mounts(scratch)
        system = system_paths(for_an_install=filling is not None)
        for path in (*system, *python_paths(), *self.readable, *self.layers):
            mounts.show(path)
        for path in self.writable:
            mounts.show(path, "private")
        for path in (*self.shared, *filter(None, [filling])):
            mounts.show(path, "shared")
        for secret in (self.folder, installs_folder(), *self.secrets):
            mounts.hide(secret)
        return mounts.words()

    def flaw(self) -> str | None:
        """Tries the sandbox out, and says why it will not do, or gives None if it will.

        It must be able to run Winnow, and must keep the worker's secrets from being read.
        """
        files = [str(path) for path in self.secrets if path.is_file()]
        probe = [sys.executable, "-P", "-c", _PROBE, *(files if self.kind != "none" else [])]
        try:
            scratch = self.make_scratch()
            try:
                command, env = self.command(scratch, probe), self.environment(scratch)
                tried = subprocess.run(command, env=env, cwd="/", capture_output=True, text=True)
            finally:
                remove_folder(scratch)
        except (OSError, LookupError) as error:
            return str(error)
        return (tried.stderr.strip() or "it failed").splitlines()[-1] if tried.returncode else None


_PROBE = """
import os, socket, subprocess, sys, winnow
# setpriv starts this Python with root's rights still in hand. A replay must start it without them.
subprocess.run([sys.executable, "-S", "-c", ""], check=True)
server = socket.create_server(("127.0.0.1", 0))
socket.create_connection(server.getsockname())
for path in sys.argv[1:]:
    if os.access(path, os.R_OK) and os.path.getsize(path):
        sys.exit(f"{path} can be read from inside")
"""


def end_stranded_sandboxes(folder: Path) -> None:
    """Kills the half-started sandboxes that an earlier worker with this folder has left.

    Bubblewrap makes a sandbox's first process, and then tells it to go on. If bubblewrap dies with
    its worker in between, that process waits for ever, since it has not yet tied itself to either.
    """
    scratch = os.fsencode(folder.resolve() / "scratch") + b"/"
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if _is_stranded(process) and b"\0" + scratch in (process / "cmdline").read_bytes():
                os.kill(int(process.name), signal.SIGKILL)


def _is_stranded(process: Path) -> bool:
    """Whether this is the first process of a sandbox, and the bubblewrap that made it has gone."""
    if (process / "comm").read_bytes() != b"bwrap\n":
        return False
    lines = (line.split() for line in (process / "status").read_text().splitlines())
    status = {name: values for name, *values in lines}
    is_first = status.get("NSpid:", [])[1:][-1:] == ["1"]
    return is_first and Path("/proc", *status["PPid:"], "comm").read_bytes() != b"bwrap\n"


def sandbox_for(config: WorkerConfig, config_path: Path, folder: Path) -> Sandbox:
    # The other roles' files, with their tokens and keys, are often kept beside the worker's.
    neighbours = map(config_path.with_name, _OTHER_ROLES_FILES)
    secrets = [config_path, *neighbours, *map(Path, config.hide)]
    readable, writable = list(map(Path, config.readable)), list(map(Path, config.writable))
    shared = list(map(Path, config.shared))
    sandbox = choose_sandbox(config.sandbox, secrets, folder, readable, writable, shared)
    return replace(sandbox, limits=config.limits)


def choose_sandbox(
    wanted: str,
    secrets: Sequence[Path],
    folder: Path,
    readable: Sequence[Path] = (),
    writable: Sequence[Path] = (),
    shared: Sequence[Path] = (),
) -> Sandbox:
    """Gives the sandbox that the configuration asks for, or raises BadInputError if none works.

    Only `if-possible` falls back to one that does not hide the machine's files and network.
    """
    if wanted not in (*_TRIED_FOR, *TIGHT, "none") and not wanted.startswith("user:"):
        raise BadInputError(
            f"sandbox {wanted!r}: use auto, bubblewrap, unshare, user:NAME, none or if-possible"
        )
    resolved = tuple(path.resolve() for path in secrets)
    flaws = []
    for kind in _TRIED_FOR.get(wanted, (wanted,)):
        sandbox = Sandbox(
            kind, resolved, folder.resolve(), tuple(readable), tuple(writable), shared=tuple(shared)
        )
        if (flaw := sandbox.flaw()) is None:
            return sandbox
        sandbox.require_room()  # a full disk is no reason to settle for less
        flaws.append(f"{kind}: {flaw}")
    raise BadInputError(
        f"the sandbox does not work on this machine ({'; '.join(flaws)}). "
        'Allow user namespaces; or set "sandbox": "none" in the configuration, if all who may '
        "submit may also read this worker's files and use its network"
    )
