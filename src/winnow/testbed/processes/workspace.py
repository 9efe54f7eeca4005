"""The temporary folder of one run. It holds a copy of the build, the topology file, and
the state folder of each replica.
"""

import os
import shutil
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from winnow.builds import bundles
from winnow.builds.view import BuildView, MountNamespace, is_hard_to_copy
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.installs import installed_folder, tree_of
from winnow.testbed.processes.upgrade_folders import UpgradeFolders
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.namespaces import testbed_failure
from winnow.trace.own_folders import new_own_folder, remove_abandoned
from winnow.trace.removal import remove_folder
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import unpack_files, uses_own_keys
from winnow.trace.targets.upgrades import upgraded_from
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import format_topology

_PREFIX = "winnow-run-"
_LEAST_FREE_BYTES = 1 << 20


class Workspace:
    # Whether a run leaves its folder behind if the disk is full. It is off, since nobody would
    # clear that away. A worker's child turns it on: its worker must see who has filled the disk.
    stays_on_a_full_disk = False

    def __init__(self, target: Target, topology: Topology, resources: ExitStack) -> None:
        """Makes the run's temporary folder and fills it. Closing `resources` removes it again."""
        temporary = Path(tempfile.gettempdir())
        remove_abandoned(temporary, _PREFIX)
        self._target = target
        # An error may quote this path. Words with a digit are masked when errors are compared, so
        # the process id keeps the random name from making one fault look like many.
        self.folder = new_own_folder(temporary, f"{_PREFIX}{os.getpid()}_", resources)
        resources.callback(self._clear_away)
        self.here, self.clock_file = self.folder / "target", self.folder / "clock"
        for bundle in target.bundles:
            resources.enter_context(bundles.hold(bundle))
        unpack_files(upgraded_from(None, target), self.here)
        self.folders = UpgradeFolders(target, self.here)
        # Each process of an image gets an overlay of its own instead.
        of_images = [bundles.layer_of(each.bundle) for each in target.images]
        self._layers = [each for each in tree_of(target).layers if each not in of_images]
        self.topology = self.folder / "topology.json"
        # A controller may refuse a key that it does not know.
        self.topology.write_text(format_topology(replace(topology, lab=UNSET)))
        self._keys: dict[str, str] = {}
        if uses_own_keys(target):
            from winnow.testbed.wire.tls import make_keys

            self._keys = make_keys(self.folder, Layout(target, topology.switches).hosts)

    @property
    def needs_an_overlay(self) -> bool:
        """Whether the run should be traced even in real time, so that it may have an overlay."""
        return any(is_hard_to_copy(layer, self.folder) for layer in self._layers)

    def freeze_build(self, namespace: MountNamespace | None, clock: SkippingClock) -> None:
        """Gives the run its own build. Call it once the clock has started, before any command."""
        self.view = BuildView(namespace, self.folder)
        clock.blame_an_overlay = self.view.refused_by_an_overlay
        for layer in self._layers:
            try:
                self.view.add(layer, is_traced=clock.is_keeping_time)
            except OSError as error:
                raise testbed_failure(f"the run's copy of the build failed: {error}") from error

    def placeholders(self, machine: int) -> dict[str, str]:
        own = {"topology": str(self.topology), "state_dir": str(self.state_dir(machine))}
        return self.places_of(self._target) | own | self._keys

    def places_of(self, build: Target) -> dict[str, str]:
        """The placeholders that lead to the files of the target, or of its judge."""
        installed = installed_folder(build)
        bundle = build.bundle and bundles.unpacked_folder(build.bundle)
        return {
            "here": str(self.here),
            "installed": str(self.view.places.get(installed, installed)),
            "bundle": str(bundle and self.view.places.get(bundle, bundle)),
        }

    def places_of_old_build(self, old: Target) -> dict[str, str]:
        return self.places_of(old) | {"here": str(self.folders.old)}

    def state_dir(self, machine: int) -> Path:
        return _made(self.folder / f"state-{machine}")

    def temporary_dir(self, machine: int) -> Path:
        return _made(self.folder / f"tmp-{machine}")

    def data_dir(self, machine: int, process: str) -> Path:
        return _made(self.folder / f"data-{machine}-{process}")

    def volumes_of(self, process: ProcessId) -> Path:
        """The folder for the volumes of an image's process that the target does not name."""
        return self.folder / f"volumes-{process.machine}-{process.name}"

    def _clear_away(self) -> None:
        with suppress(OSError):
            if (
                self.stays_on_a_full_disk
                and shutil.disk_usage(self.folder).free < _LEAST_FREE_BYTES
            ):
                return
        remove_folder(self.folder)

    def is_disk_full(self) -> bool:
        disk = os.statvfs(self.folder)
        free_blocks = disk.f_bavail if os.geteuid() else disk.f_bfree  # root may use the reserve
        # A file system that has no fixed number of blocks or of files reports a total of 0.
        lacks_bytes = disk.f_blocks > 0 and free_blocks * disk.f_frsize < _LEAST_FREE_BYTES
        return lacks_bytes or (disk.f_files > 0 and disk.f_ffree == 0)


def empty_folder(folder: Path) -> None:
    remove_folder(folder)
    _made(folder)


def _made(folder: Path) -> Path:
    folder.mkdir(mode=0o700, exist_ok=True)  # etcd insists on that mode
    return folder
