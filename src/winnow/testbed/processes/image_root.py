"""The root folder of one process that runs from a container image.

It is an overlay of that process's own, so what it writes outlasts its restarts and ends with the
run. The run's folder lies in it at the usual path, so that all placeholders keep their meaning.
"""

import os
import shutil
import socket
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from winnow.builds import bundles
from winnow.builds.image_layers import MODES_FILE
from winnow.builds.records import Image
from winnow.builds.view import resolve
from winnow.testbed.processes.output import LINE_BUFFERS
from winnow.testbed.processes.workspace import Workspace, empty_folder
from winnow.testbed.system import reaper
from winnow.testbed.system.namespaces import HOW_TO_ALLOW, testbed_failure
from winnow.trace.removal import remove_folder
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand

_OF_THE_KERNEL = Path("/proc"), Path("/dev"), Path("/sys")
_SHARED_MEMORY = Path("/dev/shm")
_USUAL_ENV = {
    "PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": "/root",
}


class ImageRoot:
    def __init__(
        self,
        workspace: Workspace,
        layout: Layout,
        machine: int,
        image: Image,
        placeholders: Mapping[str, str],
    ) -> None:
        self._layer, self._volumes = bundles.layer_of(image.bundle), image.volumes or ()
        root = workspace.view.copy_of(self._layer)
        if root is None:
            why = "an image needs user namespaces, and a TMPDIR on which an overlay can be made"
            raise testbed_failure(f"{why}. {HOW_TO_ALLOW}")
        self._root, self._view = root, workspace.view
        hosts = root.with_name("hosts")
        hosts.write_text(_hosts_for(layout, machine))
        shared = (*_OF_THE_KERNEL, LINE_BUFFERS, *workspace.view.covered, workspace.folder)
        # The run's folder is often below /tmp, which an image may empty. Nothing can remove a
        # mount point, or reach the overlays' files under an empty folder.
        self._mounts = {each: each for each in (*shared, workspace.clock_file) if each.exists()}
        self._mounts[workspace.view.written] = root.with_name("empty")
        self._mounts[Path("/etc/hosts")] = hosts
        if _SHARED_MEMORY.is_dir():
            self._mounts[_SHARED_MEMORY] = root.with_name("shm")
        for place, source in image.mounts.items():
            self._mounts[Path(place)] = workspace.here / expand(source, placeholders)
        paths = (
            root,
            Path(image.folder),
            *(it for pair in sorted(self._mounts.items()) for it in pair),
        )
        self.env = _USUAL_ENV | {"HOSTNAME": layout.name_of(machine)} | image.variables
        self.env[reaper.ROOT_VARIABLE] = b"\0".join(map(os.fsencode, paths)).hex()

    def clear_shared_memory(self) -> None:
        """A container begins each of its lives with an empty /dev/shm."""
        empty_folder(own := self._root.with_name("shm"))
        own.chmod(0o1777)

    def wipe_volumes(self) -> None:
        """Puts the image's own files back in each of its volumes, as in a new container."""
        original, own = self._layer.folder, Path(self._view.place_of(str(self._root)))
        for volume in self._volumes:
            source = resolve(volume, lambda path: f"{original}{path}")
            place = resolve(volume, lambda path: f"{own}{path}")
            if own in place.parents:
                remove_folder(place)
                place.mkdir(parents=True, exist_ok=True)
                if source.is_dir():
                    shutil.copytree(source, place, symlinks=True, dirs_exist_ok=True)
                with suppress(FileNotFoundError):
                    (own / MODES_FILE).unlink(missing_ok=True)
                    shutil.copyfile(original / MODES_FILE, own / MODES_FILE, follow_symlinks=False)

    def place_of(self, path: str) -> str:
        """Where Winnow finds what the process has at this path, if no link is on the way."""
        for place, source in sorted(self._mounts.items(), reverse=True):
            if Path(path).is_relative_to(place):
                return str(
                    resolve(str(source), self._view.place_of) / Path(path).relative_to(place)
                )
        return self._view.place_of(f"{self._root}{path}")


def _hosts_for(layout: Layout, machine: int) -> str:
    """Each process's name is a host name too, as a service's is under Compose."""
    addresses = {layout.name_of(it): layout.ip_of(it) for it in range(len(layout.groups))}
    for process in layout.processes.values():
        machines = layout.machines_of(process)
        addresses[process.name] = layout.ip_of(machine if machine in machines else machines[0])
    if not layout.uses_addresses:  # then each process finds all the run's ports on its loopback
        names = [layout.name_of(machine)] if layout.target.routers else addresses
        addresses = dict.fromkeys([socket.gethostname(), *names], "127.0.0.1")
    lines = [f"{address} {name}\n" for name, address in addresses.items()]
    return "".join(["127.0.0.1 localhost\n", *lines])
