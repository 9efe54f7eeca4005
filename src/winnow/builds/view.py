"""What the commands of one run see of a build: each layer under an overlay of the run's own.

What they write in a layer goes to RUN/written/N/upper. They see all other files as the user does,
since a missing file can change a verdict with no sign. See journal/a-build-is-a-frozen-tree.md.
"""

import os
import re
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Protocol

from winnow.builds.layers import Layer

_MOST_LINKS = 40  # on one path, as in Linux


class MountNamespace(Protocol):
    pid: int  # of a process that lives in it

    def mount(
        self, source: Path | str, target: Path | str, kind: str, flags: int, options: str
    ) -> None: ...


class BuildView:
    """With no `namespace` it changes nothing, and commands see the machine's own folders."""

    def __init__(self, namespace: MountNamespace | None, runs_folder: Path) -> None:
        self.is_private = True  # whether no command can change a layer
        self._namespace = namespace
        self.written = runs_folder / "written"
        self.covered: list[Path] = []
        self._numbers = count()

    def cover(self, layer: Layer) -> None:
        """Lays an overlay on a layer, where the kernel and the run's file system allow one."""
        own = self._new_folder()
        if self._mount_overlay(layer, own, layer.folder):
            self.covered.append(layer.folder)
        self.is_private &= layer.folder in self.covered

    def copy_of(self, layer: Layer) -> Path | None:
        """Makes an overlay elsewhere. Gives its place, or None."""
        own = self._new_folder()
        (root := own / "root").mkdir(parents=True)
        return root if self._mount_overlay(layer, own, root) else None

    def _new_folder(self) -> Path:
        return self.written / str(next(self._numbers))

    def _mount_overlay(self, layer: Layer, own: Path, place: Path) -> bool:
        if self._namespace is None:
            return False
        # By this name, testbed/clock/native/renames.c knows where to make up for a failed rename.
        name = "winnow-build" if place == layer.folder else "overlay"
        upper, work = own / "upper", own / "work"
        folders = {"lowerdir": layer.folder, "upperdir": upper, "workdir": work}
        options = [f"{name}={_escaped(path)}" for name, path in folders.items()]
        # Without `volatile`, the end of each run would wait for its whole disk to be synced.
        options += ["userxattr", "volatile"]
        for folder in (upper, work):
            folder.mkdir(parents=True, exist_ok=True)
        try:
            self._namespace.mount(name, place, "overlay", 0, ",".join(options))
        except OSError:
            return False
        # The kernel lets nobody into these, which would slow measuring and removing them.
        with suppress(OSError):
            for name in ("work", "work/incompat", "work/incompat/volatile"):
                (work / name).chmod(0o700)
        return True

    def place_of(self, path: str) -> str:
        """Where Winnow finds what a command has at this absolute path, if no link is on the way."""
        return f"/proc/{self._namespace.pid}/root{path}" if self._namespace else path


def resolve(path: str, place_of: Callable[[str], str]) -> Path:
    """Where Winnow finds the file that a process opens as `path`.

    The kernel would follow a link with an absolute path from Winnow's own root, so links are
    followed here, one at a time. One into /proc, as /dev/stdout is, leads to no file of its own.
    """
    reached, ahead, links = "", path.split("/")[::-1], 0
    while ahead and reached != "/proc" and links <= _MOST_LINKS:
        name = ahead.pop()
        if name == "..":
            reached = reached.rpartition("/")[0]
        elif name not in ("", "."):
            try:
                link = os.readlink(place_of(f"{reached}/{name}"))  # noqa: PTH115
            except OSError:
                reached += f"/{name}"
            else:
                reached = "" if link.startswith("/") else reached
                ahead += link.split("/")[::-1]
                links += 1
    return Path(os.devnull if reached == "/proc" else place_of(reached))


def _escaped(path: Path) -> str:
    return re.sub(r"[\\,:]", r"\\\g<0>", str(path))
