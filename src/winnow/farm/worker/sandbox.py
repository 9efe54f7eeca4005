"""Starts a command where it cannot read the farm's secrets. See docs/farm.md."""

import errno
import logging
import os
import pwd
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import winnow
from winnow.farm.worker import confine
from winnow.trace.bundles import INSTALLS_VARIABLE, installs_folder
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

LEAST_FREE_BYTES = 16 * 2**20

_AUTOMATIC = ("bubblewrap", "unshare", "user:nobody")
_PASSED_ON = ("PATH", "LANG", "LC_ALL", "TZ", "PYTHONPATH", "LD_LIBRARY_PATH")
# Short, since a controller may put a Unix socket in its folder.
_SCRATCH_INSIDE = "/var/tmp"


@dataclass(frozen=True)
class Sandbox:
    kind: str
    secrets: tuple[Path, ...]
    folder: Path  # the worker's own

    def require_room(self) -> None:
        for folder in (self.folder, tempfile.gettempdir()):
            if shutil.disk_usage(folder).free < LEAST_FREE_BYTES:
                raise OSError(errno.ENOSPC, "its disk is nearly full", str(folder))

    def make_scratch(self) -> Path:
        if not self.kind.startswith("user:"):
            (self.folder / "scratch").mkdir(exist_ok=True)
            return Path(tempfile.mkdtemp(dir=self.folder / "scratch"))
        # The other user cannot get into the worker's folder.
        scratch = Path(tempfile.mkdtemp(prefix="winnow-scratch-"))
        self.hand_over(scratch)
        return scratch

    def hand_over(self, folder: Path) -> None:
        """Lets the sandbox's user write in this folder."""
        if self.kind.startswith("user:"):
            shutil.chown(folder, self.kind.removeprefix("user:"))

    def environment(self, scratch: Path) -> dict[str, str]:
        home = _SCRATCH_INSIDE if self.kind in ("bubblewrap", "unshare") else str(scratch)
        passed_on = {name: os.environ[name] for name in _PASSED_ON if name in os.environ}
        return passed_on | {"HOME": home, "TMPDIR": home, INSTALLS_VARIABLE: str(installs_folder())}

    def command(
        self, scratch: Path, inner: Sequence[str], filling: Path | None = None
    ) -> list[str]:
        """An install, which is `filling` a folder, may write there and use the network."""
        mounts = self._mounts(scratch, filling)
        if self.kind == "bubblewrap":
            walls = "--unshare-all --unshare-user --die-with-parent --cap-drop ALL --chdir /"
            walls += " --share-net" if filling else ""
            base = "--ro-bind / / --dev /dev --proc /proc"
            return ["bwrap", *walls.split(), *base.split(), *mounts, "--", *inner]
        if self.kind == "unshare":
            walls = "--user --map-root-user --mount --pid --ipc --fork --kill-child"
            walls += "" if filling else " --net"
            setup = [sys.executable, "-I", "-S", confine.__file__, *mounts]
            return ["unshare", *walls.split(), *setup, "--", *inner]
        if self.kind.startswith("user:"):
            user = pwd.getpwnam(self.kind.removeprefix("user:"))
            identity = [f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
            return ["setpriv", *identity, "--no-new-privs", "--inh-caps=-all", *inner]
        return list(inner)

    def _mounts(self, scratch: Path, filling: Path | None) -> list[str]:
        """In bubblewrap's words, the outermost first. The rest is there, read-only."""
        mounts = {
            "/tmp": ["--bind", "/tmp"],
            "/run": ["--tmpfs"],
            _SCRATCH_INSIDE: ["--bind", str(scratch)],
        }
        for code in (sys.base_prefix, sys.prefix, Path(winnow.__file__).parent):
            path = str(Path(code).resolve())
            mounts[path] = ["--ro-bind", path]
        if installs_folder().is_dir():
            mounts[str(installs_folder())] = ["--ro-bind", str(installs_folder())]
        if filling:
            mounts[str(filling)] = ["--bind", str(filling)]
            # The resolver's configuration is often a link into /run, which is hidden.
            if (resolver := Path("/etc/resolv.conf").resolve()).is_file():
                mounts[str(resolver)] = ["--ro-bind", str(resolver)]
        for secret in (self.folder, *self.secrets):
            if secret.exists():
                mounts[str(secret)] = ["--tmpfs"] if secret.is_dir() else ["--ro-bind", os.devnull]
        return [word for path in sorted(mounts, key=len) for word in (*mounts[path], path)]

    def flaw(self) -> str | None:
        """Tries it out: it must run Winnow, and must keep the secrets."""
        files = [str(path) for path in self.secrets if path.is_file()]
        probe = [sys.executable, "-P", "-c", _PROBE, *(files if self.kind != "none" else [])]
        try:
            scratch = self.make_scratch()
            try:
                command, env = self.command(scratch, probe), self.environment(scratch)
                tried = subprocess.run(command, env=env, cwd="/", capture_output=True, text=True)
            finally:
                shutil.rmtree(scratch)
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


def choose_sandbox(wanted: str, secrets: Sequence[Path], folder: Path) -> Sandbox:
    if wanted not in ("auto", "bubblewrap", "unshare", "none") and not wanted.startswith("user:"):
        raise BadInputError(f"sandbox {wanted!r}: use auto, bubblewrap, unshare, user:NAME or none")
    resolved = tuple(path.resolve() for path in secrets)
    flaws = []
    for kind in _AUTOMATIC if wanted == "auto" else (wanted,):
        sandbox = Sandbox(kind, resolved, folder.resolve())
        if (flaw := sandbox.flaw()) is None:
            return sandbox
        sandbox.require_room()  # a full disk is no reason to settle for less
        flaws.append(f"{kind}: {flaw}")
    if wanted != "auto":
        raise BadInputError(f"the sandbox does not work on this machine: {flaws[0]}")
    logger.warning(
        "NO SANDBOX works here, so controllers can read this worker's credential (%s). "
        "Install bubblewrap; or name a sandbox in the configuration, to refuse to run without it.",
        "; ".join(flaws),
    )
    return Sandbox("none", resolved, folder.resolve())
