"""What the commands of one run see of a build. They may write in it, and that ends with the run.

A run gets a plain copy of each layer, in its own folder. A large layer takes too long to copy for
every trial of a search, so there an overlay stands in for the copy. That differs in one way: it
refuses some renames. So only a traced run, which sees such a refusal, may have an overlay, and if
it meets one it is made again with a copy.

The commands see all other files as the user does, since a missing file can change a verdict with no
sign. See journal/a-build-is-a-frozen-tree.md and journal/runs-like-real-machines.md.
"""

import os
import re
import subprocess
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import Protocol

from winnow.builds.layers import Layer, files_in
from winnow.builds.store import COPY_ROOM_VARIABLE

_MOST_LINKS = 40  # on one path, as in Linux
_BIND = 0x1000  # a flag of mount(2)
# A traced run copies a layer of up to the first size. For one over the second, a run is traced.
_QUICK_COPY_BYTES, _LARGE_COPY_BYTES = 8 * 2**20, 512 * 2**20
_FILE_BYTES = 2**14  # to make a file takes about as long as to copy so much

# The layers whose overlay has refused a rename. This process copies them from then on.
_never_overlaid: set[Path] = set()


class MountNamespace(Protocol):
    pid: int  # of a process that lives in it

    def mount(
        self, source: Path | str, target: Path | str, kind: str, flags: int, options: str
    ) -> None: ...


def is_hard_to_copy(layer: Layer, runs_folder: Path, room_bytes: int = _LARGE_COPY_BYTES) -> bool:
    """Whether a layer is too large for that, or its programs could not be run from the copy."""
    if _is_noexec(runs_folder):
        return True
    room_bytes = min(room_bytes, int(os.environ.get(COPY_ROOM_VARIABLE, room_bytes)))
    for entry in files_in(layer.folder):
        room_bytes -= entry.stat(follow_symlinks=False).st_size + _FILE_BYTES
        if room_bytes < 0:
            return True
    return False


def _is_noexec(folder: Path) -> bool:
    return bool(os.statvfs(folder).f_flag & os.ST_NOEXEC)


class BuildView:
    """With no `namespace`, a path that is written into a layer leads to the machine's own."""

    def __init__(self, namespace: MountNamespace | None, runs_folder: Path) -> None:
        self.is_private = True  # whether no command can change a layer
        self._namespace = namespace
        self._copies, self.written = runs_folder / "build", runs_folder / "written"
        self.covered: list[Path] = []  # the layers at whose own paths the commands find the run's
        self.places: dict[Path, Path] = {}  # of the copies, by their layers' folders
        self._numbers = count()

    def add(self, layer: Layer, *, is_traced: bool) -> None:
        """Gives the run its own version of a layer. Raises OSError if that cannot be done."""
        is_hard = partial(is_hard_to_copy, layer, self._copies.parent)
        may_be_overlaid = is_traced and layer.folder not in _never_overlaid
        wants_overlay = may_be_overlaid and is_hard(_QUICK_COPY_BYTES)
        if wants_overlay and self._mount_overlay(layer, self._new_folder(), layer.folder):
            self.covered.append(layer.folder)
        elif self._namespace or not is_hard():
            self._copy(layer)
        self.is_private &= layer.folder in self.covered

    def _copy(self, layer: Layer) -> None:
        """A rename never crosses a mount, so the placeholders lead to the copy itself."""
        if _is_noexec(self._copies.parent):
            raise OSError("no program may run from TMPDIR (set it to a folder without noexec)")
        copy = self.places[layer.folder] = self._copies / layer.folder.name[:24]
        self._copies.mkdir(exist_ok=True)
        options = "-RP", "--preserve=mode,timestamps,links", "--reflink=auto"
        done = subprocess.run(["cp", *options, layer.folder, copy], capture_output=True)
        if done.returncode:
            raise OSError(done.stderr.decode(errors="replace").partition("\n")[0])
        if self._namespace:  # `install` may have written the layer's own path into its scripts
            self._namespace.mount(copy, layer.folder, "", _BIND, "")
            self.covered.append(layer.folder)

    def refused_by_an_overlay(self, paths: Iterable[str]) -> str:
        """Takes the paths of the renames that have failed with EXDEV, and names one of a layer."""
        for path in paths:
            found = resolve(os.path.dirname(path), self.place_of)  # noqa: PTH120
            for folder in {*self.covered} - self.places.keys():
                if found.is_relative_to(self.place_of(str(folder))):
                    _never_overlaid.add(folder)
                    return Path(path).name
        return ""

    def root_of(self, layer: Layer) -> Path | None:
        """Makes an overlay for one process of an image, as a container has. Gives its place."""
        own = self._new_folder()
        (root := own / "root").mkdir(parents=True)
        return root if self._mount_overlay(layer, own, root) else None

    def _new_folder(self) -> Path:
        return self.written / str(next(self._numbers))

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
