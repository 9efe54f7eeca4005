"""The root folder of one process that runs from a container image.

It is an overlay of that process's own, so what it writes outlasts its restarts and ends with the
run. Its volumes are plain folders, which also outlast an upgrade.

The run's folder lies in it at the usual path, so that all placeholders keep their meaning. But an
image may empty its /tmp. So a folder from there is moved, and leaves only a link behind:

    outside                     in the image
    /tmp/winnow-run-1/state-0   /.winnow/tmp/winnow-run-1/state-0
"""

import os
import re
import shutil
import socket
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from winnow.builds import bundles
from winnow.builds.image_layers import MODES_FILE
from winnow.builds.records import Image
from winnow.builds.view import resolve
from winnow.testbed.processes.output import LINE_BUFFERS
from winnow.testbed.processes.workspace import Workspace, empty_folder
from winnow.testbed.system import reaper
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.namespaces import HOW_TO_ALLOW, testbed_failure
from winnow.trace.removal import remove_folder
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand

_OF_THE_KERNEL = Path("/proc"), Path("/dev"), Path("/sys")
_SHARED_MEMORY = Path("/dev/shm")
_TEMPORARY = Path("/tmp"), Path("/var/tmp"), Path("/run"), _SHARED_MEMORY
_USUAL_ENV = {
    "PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": "/root",
}


class ImageRoot:
    def __init__(
        self,
        workspace: Workspace,
        layout: Layout,
        process: ProcessId,
        image: Image,
        placeholders: Mapping[str, str],
    ) -> None:
        layer, view = bundles.layer_of(image.bundle), workspace.view
        if (root := view.root_of(layer)) is None:
            why = "an image needs user namespaces, and a TMPDIR on which an overlay can be made"
            raise testbed_failure(f"{why}. {HOW_TO_ALLOW}")
        self._original, self._root, self._view = layer.folder, root, view
        of_the_run = (*view.covered, workspace.folder)
        self._moved = [str(it) for it in of_the_run if any(map(it.is_relative_to, _TEMPORARY))]
        (hosts := root.with_name("hosts")).write_text(hosts_for(layout, process.machine))
        shared = filter(Path.exists, (*_OF_THE_KERNEL, LINE_BUFFERS, *of_the_run))
        self._mounts = {Path(self.inside(str(each))): each for each in shared}
        self._mounts[Path(self.inside(str(view.written)))] = root.with_name("empty")  # all roots
        self._mounts[Path("/etc/hosts")] = hosts
        if _SHARED_MEMORY.is_dir():
            self._mounts[_SHARED_MEMORY] = root.with_name("shm")
        self._volumes = {
            Path(place): workspace.here / expand(source, placeholders)
            for place, source in image.mounts.items()
        }
        self._unnamed = workspace.volumes_of(process)
        taken = [*map(self._real, (*self._mounts, *self._volumes))]
        for place in (self._real(Path("/", each)) for each in image.volumes or ()):
            is_a_file = Path(f"{self._original}{place}").is_file()
            if place.name and not (is_a_file or any(map(place.is_relative_to, taken))):
                self._volumes[place] = self._unnamed / quote(str(place), safe="")
        self._mounts |= self._volumes
        pairs = sorted(self._mounts.items(), key=lambda pair: self._real(pair[0]))
        paths = root, Path(image.folder), *(each for pair in pairs for each in pair)
        self.env = _USUAL_ENV | {"HOSTNAME": layout.name_of(process.machine)} | image.variables
        self.env[reaper.ROOT_VARIABLE] = b"\0".join(map(os.fsencode, paths)).hex()

    def inside(self, text: str) -> str:
        """Rewrites the paths of the run's folders in a text as the process has them."""
        moved = "|".join(map(re.escape, self._moved))
        return re.sub(moved, rf"{reaper.MOVED_TO}\g<0>", text) if moved else text

    def clear_shared_memory(self) -> None:
        """A container begins each of its lives with an empty /dev/shm."""
        empty_folder(own := self._root.with_name("shm"))
        own.chmod(0o1777)

    def fill_new_volumes(self) -> list[Path]:
        """Makes each volume that is not there, of what the image has in its place, as Docker does.
        Returns where Winnow finds those.
        """
        filled = []
        for place, volume in self._volumes.items():
            shipped = Path(f"{self._original}{self._real(place)}")
            if shipped.is_dir() and not os.path.lexists(volume):
                try:
                    shutil.copytree(shipped, volume, symlinks=True)
                except OSError as error:
                    raise testbed_failure(f"the volume {place} cannot be made: {error}") from error
                self._set_modes(self._real(place), volume)
                filled.append(Path(self.place_of(str(place))))
        return filled

    def _set_modes(self, place: Path, volume: Path) -> None:
        with suppress(FileNotFoundError):
            for entry in (self._original / MODES_FILE).read_bytes().split(b"\0")[:-1]:
                mode, _, name = os.fsdecode(entry).partition(" ")
                # A build may come from anyone, so no link in its list may lead out of the volume.
                if Path(name).is_relative_to(place) and self._real(Path(name)) == Path(name):
                    (volume / Path(name).relative_to(place)).chmod(int(mode, 8) & 0o1777)

    def wipe_volumes(self) -> None:
        remove_folder(self._unnamed)

    def _real(self, place: Path) -> Path:
        """Follows the links that the image came with."""
        found = resolve(str(place), lambda path: f"{self._original}{path}")
        return Path(str(found).removeprefix(str(self._original)) or "/")

    def place_of(self, path: str) -> str:
        """Where Winnow finds what the process has at this path, if no link is on the way."""
        for place, source in sorted(self._mounts.items(), reverse=True):
            if Path(path).is_relative_to(place):
                return str(
                    resolve(str(source), self._view.place_of) / Path(path).relative_to(place)
                )
        return self._view.place_of(f"{self._root}{path}")


def hosts_for(layout: Layout, machine: int) -> str:
    """Each process's name is a host name too, as a service's is under Compose."""
    addresses = {layout.name_of(it): layout.ip_of(it) for it in layout.machines}
    for process in layout.processes.values():
        if machines := layout.machines_of(process):
            there = machine if machine in machines else machines[0]
            addresses.setdefault(process.name, layout.ip_of(there))
    # Without addresses, each process finds all the run's ports on its loopback.
    if not (layout.uses_addresses or layout.has_management_network):
        names = [layout.name_of(machine)] if layout.target.routers else addresses
        addresses = dict.fromkeys([socket.gethostname(), *names], "127.0.0.1")
    lines = [f"{address} {name}\n" for name, address in addresses.items()]
    return "".join(["127.0.0.1 localhost\n", *lines])
