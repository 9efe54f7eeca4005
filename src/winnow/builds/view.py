"""What the commands of one run see of a build: each layer under an overlay of the run's own, and no
working tree.

    ~/.cache/winnow/installs/bundles/ID   the layer, but what is written goes to RUN/written/0/upper
    ~/project                             empty, so that no trace depends on what is there today
    ~/project/.venv                       still there, since Winnow's own Python lives in it
"""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from winnow.builds.archive import real_path
from winnow.builds.layers import Layer

_MS_RDONLY, _MS_REMOUNT, _MS_BIND, _MS_MOVE, _MS_REC = 0x1, 0x20, 0x1000, 0x2000, 0x4000
# These hold installed software, even where somebody keeps a target file or a repository in them.
_SYSTEM_FOLDERS = ("/", "/etc", "/opt", "/srv", "/tmp", "/usr", "/usr/local", "/var", "/var/tmp")


class MountNamespace(Protocol):
    def mount(
        self, source: Path | str, target: Path | str, kind: str, flags: int, options: str
    ) -> None: ...

    def seen_from_outside(self, path: Path) -> Path: ...


class BuildView:
    """With no `namespace` it changes nothing, and commands see the machine's own folders."""

    def __init__(self, namespace: MountNamespace | None, runs_folder: Path) -> None:
        self.is_private = True  # whether no command can change a layer
        self.hidden: Path | None = None
        self._namespace = namespace
        self._runs_folder = runs_folder
        self._uppers: dict[Path, Path] = {}

    def cover(self, layer: Layer) -> None:
        """Lays an overlay on a layer, where the kernel and the run's file system allow one."""
        own = self._runs_folder / "written" / str(len(self._uppers))
        upper, work = own / "upper", own / "work"
        folders = {"lowerdir": layer.folder, "upperdir": upper, "workdir": work}
        options = [f"{name}={_escaped(path)}" for name, path in folders.items()]
        # Without `volatile`, the end of each run would wait for its whole disk to be synced.
        options += ["userxattr", "volatile"]
        if self._namespace:
            for folder in (upper, work):
                folder.mkdir(parents=True, exist_ok=True)
            with suppress(OSError):
                self._namespace.mount("overlay", layer.folder, "overlay", 0, ",".join(options))
                self._uppers[layer.folder] = upper
                # The kernel lets nobody into these, which would slow measuring and removing them.
                for name in ("work", "work/incompat", "work/incompat/volatile"):
                    (work / name).chmod(0o700)
        self.is_private &= layer.folder in self._uppers

    def where_written(self, path: Path) -> Path:
        """Where Winnow finds the file that a command writes at `path`."""
        for folder, upper in self._uppers.items():
            if path.is_relative_to(folder):
                return upper / path.relative_to(folder)
        return path

    def hide(self, working_tree: Path, needed: Iterable[str]) -> None:
        """Hides all entries of a working tree but the folders that hold a `needed` path.

        A program may need any file beside it, so nothing is hidden if such a path lies at the top.
        """
        namespace = self._namespace
        if not (namespace and os.path.isdir(working_tree)):  # noqa: PTH112 - it may be unreadable
            return
        if real_path(working_tree) != working_tree:  # it is another machine's path
            return
        paths = (
            path
            for each in set(needed)
            for path in (Path(os.path.normpath(each)), real_path(Path(each)))
        )
        inside = (it.relative_to(working_tree) for it in paths if it.is_relative_to(working_tree))
        kept = {working_tree.joinpath(*each.parts[:1]) for each in inside}
        if working_tree in kept or not all(map(os.path.isdir, kept)):
            return
        with suppress(OSError):  # the run then goes on as it would with no namespace
            self._show_only(namespace, working_tree, kept)

    def _show_only(self, namespace: MountNamespace, working_tree: Path, kept: set[Path]) -> None:
        stand_in = self._runs_folder / "working-tree"
        stand_in.mkdir()
        namespace.mount("tmpfs", stand_in, "tmpfs", 0, "mode=755")
        for folder in kept:
            namespace.seen_from_outside(real_path(stand_in) / folder.name).mkdir()
            namespace.mount(folder, stand_in / folder.name, "", _MS_BIND | _MS_REC, "")
        namespace.mount("", stand_in, "", _MS_REMOUNT | _MS_RDONLY, "")
        namespace.mount(stand_in, working_tree, "", _MS_MOVE, "")
        self.hidden = working_tree

    def hint_for(self, output: str) -> str:
        """Explains a command's complaint about a path in the hidden working tree, or gives ""."""
        if self.hidden is None or f"{self.hidden}/" not in output:
            return ""
        return (
            f"{self.hidden} is hidden from the controller, so that a trace keeps its build (put "
            "what it needs from there in `files` or the `bundle`, or name its path in [env])"
        )


def _escaped(path: Path) -> str:
    return re.sub(r"[\\,:]", r"\\\g<0>", str(path))


def working_tree_of(folder: Path, *, has_bundle: bool) -> Path | None:
    """The git repository that a target's folder is in, or else that folder if a bundle is built in
    it. The home folder and those above it do not count, since installed software lives there too.
    """
    home = real_path(Path(os.path.expanduser("~")))  # noqa: PTH111 (there may be none)
    places = [
        each
        for each in (folder, *folder.parents)
        if not home.is_relative_to(each) and str(each) not in _SYSTEM_FOLDERS
    ]
    own = folder if has_bundle and folder in places else None
    return next((each for each in places if (each / ".git").exists()), own)
