"""What a sandboxed controller sees of the machine's files: nothing that is not listed here.

A list of what to hide is never complete, so the sandbox starts from an empty root. The result is a
list of steps for confine.py, each of a kind, a source and a place:

    read-only  /usr       /usr                 shows a file or a folder
    shared     SCRATCH    /tmp                 and lets the job write in it
    private    /opt/onos  /opt/onos            lets it write, but in an overlay of its own
    link       usr/bin    /bin                 makes a symbolic link
    text       localhost  /etc/hostname        makes a file
    entry      LINE       /etc/group           copies the machine's file, after that line
    empty      ""         /usr/local/secrets   hides a folder
    terminals  ""         /dev/pts
"""

import functools
import os
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import winnow
from winnow.farm.worker.confine import HOST_NAME, PRIVATE_WRITES, USER_ID

# The controller's own folder, as it sees it. The path is short, since a Unix socket's path must be.
SCRATCH_INSIDE = "/var/tmp"
_TEMPORARY = ("/tmp", SCRATCH_INSIDE, "/dev/shm")

_PROGRAMS = ("usr", "bin", "sbin", "lib", "lib32", "lib64", "libx32", "nix/store")
# Runtimes size their thread pools and heaps, and choose their clocks, by these.
_HARDWARE = (
    *(f"sys/devices/system/{name}" for name in ("cpu", "node", "clocksource")),
    "sys/kernel/mm",
    "sys/fs/cgroup",
)
_DEVICES = ("null", "zero", "full", "random", "urandom", "tty")
# Only these files of /etc are shown, since the rest may hold passwords and keys.
_SETTINGS = """
    alternatives ld.so.cache ld.so.conf ld.so.conf.d ld-musl-* nsswitch.conf hosts host.conf
    gai.conf protocols services networks ethertypes iproute2 localtime timezone locale.alias
    terminfo fonts *-release debian_version mime.types ssl/certs ssl/cert.pem ssl/openssl.cnf
    ca-certificates pki/ca-trust pki/java pki/tls/certs pki/tls/openssl.cnf crypto-policies
    java* python3* perl
"""
# What tells a program who and where it is must describe the sandbox, and not the machine.
_OWN_FILES = {
    "/etc/hostname": f"{HOST_NAME}\n",
    "/etc/machine-id": f"{b'a winnow sandbox'.hex()}\n",
}
_OWN_ENTRIES = {
    "/etc/passwd": f"winnow:x:{USER_ID}:{USER_ID}::{SCRATCH_INSIDE}:/bin/sh\n",
    "/etc/group": f"winnow:x:{USER_ID}:\n",
}
_OWN_LINKS = {
    "/etc/mtab": "/proc/self/mounts",
    "/dev/fd": "/proc/self/fd",
    "/dev/stdin": "/proc/self/fd/0",
    "/dev/stdout": "/proc/self/fd/1",
    "/dev/stderr": "/proc/self/fd/2",
    "/dev/ptmx": "pts/ptmx",
}
_FOR_INSTALLS = ("etc/resolv.conf", "etc/pip.conf", "etc/npmrc", "etc/uv")
_MOST_LINKS = 40  # in one path, as in the kernel
# A folder with more entries than this is too large to be shown one entry at a time.
_MOST_NEIGHBOURS = 500


class Mounts:
    """Collects the folders and files that a sandbox shows or hides."""

    def __init__(self, scratch: Path) -> None:
        steps = {place: ["text", text] for place, text in _OWN_FILES.items()}
        steps |= {place: ["entry", line] for place, line in _OWN_ENTRIES.items()}
        steps |= {place: ["link", path] for place, path in _OWN_LINKS.items()}
        steps |= {place: ["shared", str(scratch)] for place in _TEMPORARY}
        steps["/dev/pts"] = ["terminals", ""]
        self._by_place = {Path(place): step for place, step in steps.items()}
        self._shown: list[Path] = []
        self._with_hidden_files: set[Path] = set()

    def show(
        self, path: Path, kind: Literal["read-only", "private", "shared"] = "read-only"
    ) -> None:
        """Makes a path visible, along with any symbolic links that lead to it."""
        if not path.exists():
            return
        for link in _links_on_the_way(path.absolute()):
            self._by_place[link] = ["link", str(link.readlink())]
        real = path.resolve()
        if kind != "read-only" or not self._is_shown(real):
            self._by_place[real] = [kind, str(real)]
        for folder in _TEMPORARY if kind == "private" else ():
            self._by_place[Path(folder, PRIVATE_WRITES)] = ["empty", ""]
        self._shown.append(real)

    def hide(self, path: Path) -> None:
        """Hides a path that lies inside a folder that is shown.

        Call this after all calls of `show`.
        """
        if path.exists() and self._is_shown(path):
            self._by_place[path] = ["empty", ""] if path.is_dir() else ["read-only", os.devnull]
            if not path.is_dir():
                self._with_hidden_files.add(path.parent)
            # What was asked for by name stays, even inside a hidden folder.
            for inner in self._shown:
                if path in inner.parents:
                    self._by_place.setdefault(inner, ["read-only", str(inner)])

    def words(self) -> list[str]:
        """The mounts as confine.py's arguments, each folder before those inside it."""
        # A link or a file inside a folder that is shown is there already.
        by_place = {
            place: words
            for place, words in self._by_place.items()
            if words[0] not in ("link", "text", "entry") or not self._is_shown(place)
        }
        for folder in sorted(self._with_hidden_files):
            _show_entry_by_entry(folder, by_place)
        places = sorted(by_place, key=lambda place: len(place.parts))
        return [word for place in places for word in (*by_place[place], str(place))]

    def _is_shown(self, path: Path) -> bool:
        return any(path.parts[: len(folder.parts)] == folder.parts for folder in self._shown)


def _show_entry_by_entry(folder: Path, by_place: dict[Path, list[str]]) -> None:
    """Puts an empty folder in place of one with a hidden file, and shows in it what that has now.

    Linux drops a mount that covers a file once that file is replaced, as `winnow configure` does.
    A sandbox that showed the folder itself would then show the new secrets. So where this cannot
    be done, there must be no sandbox.
    """
    around = next((it for it in (folder, *folder.parents) if it in by_place), folder)
    binding, *source = by_place.get(around, [""])
    if source != [str(around)]:  # it is hidden already, or the scratch folder covers it
        return
    if binding != "read-only" and around == folder:
        raise _cannot_hide(folder, "is writable")
    try:
        entries = [each for each in folder.iterdir() if each.suffix != ".draft"]
    except PermissionError:  # it may be entered all the same
        raise _cannot_hide(folder, "cannot be listed") from None
    if len(entries) > _MOST_NEIGHBOURS:
        raise _cannot_hide(folder, f"has over {_MOST_NEIGHBOURS} entries")
    by_place[folder] = ["empty", ""]
    for entry in entries:
        words = ["link", str(entry.readlink())] if entry.is_symlink() else [binding, str(entry)]
        by_place.setdefault(entry, words)


def _cannot_hide(folder: Path, why: str) -> OSError:
    return PermissionError(
        f"a secret lies directly in {folder}, which {why}, so jobs could read it once it is "
        "replaced; move it into a folder of its own"
    )


def system_paths(*, for_an_install: bool) -> list[Path]:
    patterns = [*_PROGRAMS, *_HARDWARE, *(f"etc/{name}" for name in _SETTINGS.split())]
    patterns += (f"dev/{name}" for name in _DEVICES)
    patterns += _FOR_INSTALLS if for_an_install else ()
    return [path for pattern in patterns for path in sorted(Path("/").glob(pattern))]


@functools.cache
def python_paths() -> tuple[Path, ...]:
    """The folders that Python needs to run Winnow.

    A new Python process is asked for them, since this one's path may include the folder that it was
    started in. For the same reason, entries of PYTHONPATH such as "." are left out: a worker runs
    in "/", so they would show a controller the whole machine.
    """
    absolute = filter(os.path.isabs, os.environ.get("PYTHONPATH", "").split(os.pathsep))
    env = os.environ | {"PYTHONPATH": os.pathsep.join(absolute)}
    asked = [sys.executable, "-P", "-s", "-c", "import sys; print(*sys.path, sep='\\n')"]
    searched = subprocess.run(asked, capture_output=True, text=True, env=env).stdout.splitlines()
    own = (sys.base_prefix, sys.prefix, *searched, *winnow.__path__, sys.executable)
    return tuple(path for path in map(Path, own) if path.resolve() != Path("/"))


def _links_on_the_way(path: Path) -> Iterable[Path]:
    here, ahead, links = Path("/"), list(path.parts[1:]), 0
    while ahead and links < _MOST_LINKS:
        name = ahead.pop(0)
        step = here.parent if name == ".." else here / name
        if step.is_symlink():
            yield step
            links += 1
            # An absolute target begins with "/", which takes `here` back to the root.
            ahead = [*step.readlink().parts, *ahead]
        else:
            here = step
