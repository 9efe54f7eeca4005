"""What the commands of one run see of a build: each layer under an overlay of the run's own.

What they write in a layer goes to RUN/written/N/upper. They see all other files as the user does,
since a missing file can change a verdict with no sign. See journal/a-build-is-a-frozen-tree.md.
"""

import re
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Protocol

from winnow.builds.layers import Layer


class MountNamespace(Protocol):
    def mount(
        self, source: Path | str, target: Path | str, kind: str, flags: int, options: str
    ) -> None: ...


class BuildView:
    """With no `namespace` it changes nothing, and commands see the machine's own folders."""

    def __init__(self, namespace: MountNamespace | None, runs_folder: Path) -> None:
        self.is_private = True  # whether no command can change a layer
        self._namespace = namespace
        self._runs_folder = runs_folder
        self._uppers: dict[Path, Path] = {}
        self._numbers = count()

    @property
    def covered(self) -> list[Path]:
        return [*self._uppers]

    def cover(self, layer: Layer) -> None:
        """Lays an overlay on a layer, where the kernel and the run's file system allow one."""
        own = self._new_folder()
        if self._mount_overlay(layer, own, layer.folder):
            self._uppers[layer.folder] = own / "upper"
        self.is_private &= layer.folder in self._uppers

    def copy_of(self, layer: Layer) -> tuple[Path, Path] | None:
        """Makes an overlay elsewhere. Gives its place and that of its writes, or None."""
        own = self._new_folder()
        (root := own / "root").mkdir(parents=True)
        return (root, own / "upper") if self._mount_overlay(layer, own, root) else None

    def _new_folder(self) -> Path:
        return self._runs_folder / "written" / str(next(self._numbers))

    def _mount_overlay(self, layer: Layer, own: Path, place: Path) -> bool:
        if self._namespace is None:
            return False
        upper, work = own / "upper", own / "work"
        folders = {"lowerdir": layer.folder, "upperdir": upper, "workdir": work}
        options = [f"{name}={_escaped(path)}" for name, path in folders.items()]
        # Without `volatile`, the end of each run would wait for its whole disk to be synced.
        options += ["userxattr", "volatile"]
        for folder in (upper, work):
            folder.mkdir(parents=True, exist_ok=True)
        try:
            self._namespace.mount("overlay", place, "overlay", 0, ",".join(options))
        except OSError:
            return False
        # The kernel lets nobody into these, which would slow measuring and removing them.
        with suppress(OSError):
            for name in ("work", "work/incompat", "work/incompat/volatile"):
                (work / name).chmod(0o700)
        return True

    def where_written(self, path: Path) -> Path:
        """Where Winnow finds the file that a command writes at `path`."""
        for folder, upper in self._uppers.items():
            if path.is_relative_to(folder):
                return upper / path.relative_to(folder)
        return path


def _escaped(path: Path) -> str:
    return re.sub(r"[\\,:]", r"\\\g<0>", str(path))
