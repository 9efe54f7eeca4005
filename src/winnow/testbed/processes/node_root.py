"""Says which files a process sees: the machine's, its image's, or those of a lab's node.

A node may run the machine's own programs, and still have its configuration at the usual place. Its
root is then a folder of the run, in which all that the machine has is mounted piece by piece:

    mounts = { "/etc/frr" = ..., "/setup.sh" = ... }

    /             the node's own, since /setup.sh must be made there
    /usr, /etc    the machine's
    /etc/frr      the mount
    /run          empty, so that no node meets another's sockets, or those of the machine's daemons
"""

import os
from collections.abc import Mapping
from pathlib import Path

from winnow.builds.records import Image
from winnow.builds.view import resolve
from winnow.testbed.processes.image_root import ImageRoot, hosts_for
from winnow.testbed.processes.output import LINE_BUFFERS
from winnow.testbed.processes.workspace import Workspace
from winnow.testbed.system import reaper
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand

_EMPTY_AT_FIRST = ("/run", "/tmp", "/var/tmp", "/var/log")


class MountedRoot:
    def __init__(
        self,
        workspace: Workspace,
        layout: Layout,
        machine: int,
        placeholders: Mapping[str, str],
        env: Mapping[str, str],
    ) -> None:
        self._view, self._root = workspace.view, workspace.view.written / f"node-{machine}/root"
        self._root.mkdir(parents=True)
        (hosts := self._root.with_name("hosts")).write_text(hosts_for(layout, machine))
        own = {Path("/etc/hosts").resolve(): hosts}
        own |= {
            Path(it).resolve(): self._root.with_name(it.replace("/", "-")) for it in _EMPTY_AT_FIRST
        }
        for folder in [*own.values()][1:]:
            folder.mkdir()
            folder.chmod(0o1777)  # a daemon may become another user
        of_the_run = filter(Path.exists, (workspace.folder, LINE_BUFFERS, *workspace.view.covered))
        own |= {each.resolve(): each for each in of_the_run}
        own[workspace.view.written.resolve()] = self._root.with_name("empty")  # which has all roots
        for place, source in layout.nodes[machine].mounts.items():
            own[Path(os.path.realpath(place))] = workspace.here / expand(source, placeholders)
        self._mounts = dict(own)
        outermost = [it for it in own if own.keys().isdisjoint(it.parents)]
        opened = {up for it in outermost if not os.path.exists(it) for up in it.parents}  # noqa: PTH110
        for folder in sorted(opened | {Path("/")}):
            self._show_entries(folder, but_for={*opened, *own})
        paths = (each for pair in sorted(self._mounts.items()) for each in pair)
        described = b"\0".join(map(os.fsencode, (self._root, workspace.here, *paths)))
        self.env = {**os.environ, **env, "HOME": "/tmp", reaper.ROOT_VARIABLE: described.hex()}

    def _show_entries(self, folder: Path, but_for: set[Path]) -> None:
        Path(f"{self._root}{folder}").mkdir(exist_ok=True)
        is_readable = folder.is_dir() and os.access(folder, os.R_OK | os.X_OK)
        for entry in {*folder.iterdir()} - but_for if is_readable else ():
            if entry.is_symlink():
                Path(f"{self._root}{entry}").symlink_to(entry.readlink())
            else:
                self._mounts[entry] = entry

    def place_of(self, path: str) -> str:
        """Where Winnow finds what the process has at this path, if no link is on the way."""
        for place, source in sorted(self._mounts.items(), reverse=True):
            if Path(path).is_relative_to(place):
                found = resolve(str(source), self._view.place_of)
                return str(found / Path(path).relative_to(place))
        return f"{self._root}{path}"

    def inside(self, text: str) -> str:
        return text

    def fill_new_volumes(self) -> list[Path]:
        return []

    def _keep(self) -> None:
        """It has no volumes, and its shared memory is the machine's."""

    clear_shared_memory = wipe_volumes = _keep


Root = ImageRoot | MountedRoot


def private_places(layout: Layout) -> list[Path]:
    """The paths that mean a lab's own files to its nodes, whatever the machine has there."""
    nodes = layout.nodes.values()
    # Beside images, a node with neither an image nor mounts is a bridge.
    if any(each.image for each in nodes) and not any(each.mounts for each in nodes):
        return [Path("/")]
    places = (place for each in nodes for place in (*_EMPTY_AT_FIRST, "/var/run", *each.mounts))
    return [*map(Path, set(places))]


class Roots:
    """Makes the roots of one machine's processes. Those of a lab's node share one."""

    def __init__(self, workspace: Workspace, layout: Layout, env: Mapping[str, str]) -> None:
        self._workspace, self._layout, self._env = workspace, layout, env
        self._shared: Root | None = None

    def of(
        self, process: ProcessId, image: Image | None, placeholders: Mapping[str, str]
    ) -> Root | None:
        workspace, layout, machine = self._workspace, self._layout, process.machine
        root = self._shared
        if image and not root:
            root = ImageRoot(workspace, layout, process, image, placeholders)
        if machine in layout.nodes:
            self._shared = root or MountedRoot(workspace, layout, machine, placeholders, self._env)
        return self._shared or root
