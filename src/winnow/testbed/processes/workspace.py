"""The temporary folder of one run. It holds a copy of the target's files, the topology file, and
the state folder of each replica.
"""

import fcntl
import importlib.util
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, redirect_stdout, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from winnow.builds import bundles
from winnow.builds.view import BuildView, MountNamespace
from winnow.testbed.options import Options
from winnow.testbed.processes.installs import installed_folder, tree_of
from winnow.testbed.processes.named_paths import named_paths
from winnow.testbed.processes.own_imports import OwnImports
from winnow.testbed.processes.recorded_folder import RecordedFolder
from winnow.trace.errors import BadInputError
from winnow.trace.removal import locked, remove_folder
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import INVARIANTS, RECORDED_FILES, Target
from winnow.trace.targets.target_file import unpack_files, uses_own_keys
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import format_topology

_PREFIX = "winnow-run-"
_SURELY_LOCKED_AFTER_S = 60
_LEAST_FREE_BYTES = 1 << 20
_STDOUT, _STDERR = 1, 2


class Workspace:
    # Whether a run leaves its folder behind if the disk is full. It is off, since nobody would
    # clear that away. A worker's child turns it on: its worker must see who has filled the disk.
    stays_on_a_full_disk = False

    def __init__(self, target: Target, topology: Topology, resources: ExitStack) -> None:
        """Makes the run's temporary folder and fills it. Closing `resources` removes it again."""
        _remove_abandoned()
        self._target = target
        # An error may quote this path. Words with a digit are masked when errors are compared, so
        # the process id keeps the random name from making one fault look like many.
        self.folder = Path(tempfile.mkdtemp(prefix=f"{_PREFIX}{os.getpid()}_"))
        resources.enter_context(locked(self.folder, fcntl.LOCK_EX))
        resources.callback(self._clear_away)
        self.here = self.folder / "target"
        for bundle in target.bundles:
            resources.enter_context(bundles.hold(bundle))
        unpack_files(target, self.here)
        self._recorded = [
            (build, RecordedFolder(build, target, self.here, self.folder / f"recorded-{number}"))
            for number, build in enumerate(target.earlier_builds)
        ]
        self.topology = self.folder / "topology.json"
        self.topology.write_text(format_topology(topology))
        self._keys: dict[str, str] = {}
        self._imports: dict[Path, OwnImports] = {}
        if uses_own_keys(target):
            from winnow.testbed.channels.tls import make_keys

            self._keys = make_keys(self.folder, Layout(target).hosts)

    def freeze_build(self, namespace: MountNamespace | None, options: Options) -> None:
        """Arranges what the run's commands see of the build. Call it before the first starts."""
        self.view = BuildView(namespace, self.folder)
        for layer in tree_of(self._target).layers:
            self.view.cover(layer)
        if working_tree := self._target.working_tree:
            needed = named_paths(self._target, (*options.env.values(), *options.wrapper))
            self.view.hide(Path(os.fsdecode(working_tree)), chain(needed, [str(self.folder)]))

    def placeholders(self, machine: int) -> dict[str, str]:
        state_dir = _made(self.folder / f"state-{machine}")
        own = {"topology": str(self.topology), "state_dir": str(state_dir)}
        return self.places_of(self._target) | own | self._keys

    def places_of(self, build: Target) -> dict[str, str]:
        """The placeholders that lead to the files of the target, or of an earlier build of it."""
        return {
            "here": str(self.here if build is self._target else self.folder_of(build).path),
            "installed": str(installed_folder(build)),
            "bundle": str(build.bundle and bundles.unpacked_folder(build.bundle)),
        }

    @property
    def recorded_folders(self) -> list[RecordedFolder]:
        return [folder for _, folder in self._recorded]

    def folder_of(self, earlier_build: Target) -> RecordedFolder:
        return next(folder for build, folder in self._recorded if build is earlier_build)

    @contextmanager
    def unwatched(self) -> Iterator[None]:
        """For an invariant that the build has added. What it reads is not the controller's."""
        with ExitStack() as stack:
            for folder in self.recorded_folders:
                stack.enter_context(folder.unwatched())
            yield

    def data_dir(self, machine: int, process: str) -> Path:
        return _made(self.folder / f"data-{machine}-{process}")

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

    def custom_invariants(self) -> dict[str, Callable[[Any], str | None]]:
        names = self._target.check.invariants
        functions = {}
        for name in (name for name in names if name not in INVARIANTS):
            is_own = self._target.author_of(name) is self._target
            functions[name] = (self._load_own if is_own else self._load_recorded)(name)
        return functions

    def _load_own(self, name: str) -> Callable[[Any], str | None]:
        return self.unwatched()(self._load_function(name))

    def _load_recorded(self, name: str) -> Callable[[Any], str | None]:
        """A file that a recorded module opens must be the one to which the controller writes."""
        folder = self.folder_of(self._target.author_of(name))
        with folder.importing():
            function = self._load_function(name)
        held = folder.files_held_open()

        def call(network: Any) -> str | Exception | None:
            try:
                return function(network)
            except Exception as error:  # it may only have missed a file
                return error

        def call_live(network: Any) -> str | Exception | None:
            with folder.leading_to_live():
                return call(network)

        def call_recorded(network: Any) -> str | Exception | None:
            nonlocal function
            if written := [it for it in held if it.exists() and it.stat().st_ino != held[it]]:
                function = self._load_function(name)
                for file in written:
                    del held[file]
            with folder.kept_in_step():
                return call(network)

        def judge(network: Any) -> str | None:
            found = folder.ask(partial(call_recorded, network), lambda: partial(call_live, network))
            if isinstance(found, Exception):
                raise found
            return found

        return judge

    def _load_function(self, name: str) -> Callable[[Any], str | None]:
        file, _, function_name = name.rpartition(":")
        author = self._target.author_of(name)
        here = Path(self.places_of(author)["here"])
        recorded = here / RECORDED_FILES / file
        path = recorded if recorded.exists() else here / file
        spec = importlib.util.spec_from_file_location("winnow_invariant", path)
        if spec is None or spec.loader is None:
            raise BadInputError(f"invariant {name}: {file} is not a Python file")
        imports = self._imports.setdefault(here, OwnImports(here))
        try:
            with imports.in_force(), _printing_to_stderr():
                module = importlib.util.module_from_spec(spec)
                sys.modules[spec.name] = module  # where `dataclass`, for one, looks for it
                spec.loader.exec_module(module)
            function: Callable[[Any], str | None] = getattr(module, function_name)
        except (Exception, SystemExit) as error:
            raise BadInputError(f"invariant {name} cannot be loaded: {error!r}") from error

        def judge(network: Any) -> str | None:
            with imports.in_force(), _printing_to_stderr():
                return function(network)

        return judge


@contextmanager
def _printing_to_stderr() -> Iterator[None]:
    """Standard output is Winnow's own, and may have to hold nothing but JSON. A program that is
    started within the block inherits the descriptor, so that is pointed elsewhere too.
    """
    with ExitStack() as undoing:
        with suppress(OSError):  # one of the two is closed
            kept = os.dup(_STDOUT)
            undoing.callback(os.close, kept)
            undoing.callback(os.dup2, kept, _STDOUT)
            os.dup2(_STDERR, _STDOUT)
        with redirect_stdout(sys.stderr):
            yield


def empty_folder(folder: Path) -> None:
    remove_folder(folder)
    _made(folder)


def _made(folder: Path) -> Path:
    folder.mkdir(mode=0o700, exist_ok=True)  # etcd insists on that mode
    return folder


def _remove_abandoned() -> None:
    """Removes the folders of runs that were killed. A live run keeps its own folder locked."""
    for folder in Path(tempfile.gettempdir()).glob(f"{_PREFIX}*"):
        with suppress(OSError):
            if time.time() - folder.stat().st_mtime > _SURELY_LOCKED_AFTER_S:
                with locked(folder, fcntl.LOCK_EX | fcntl.LOCK_NB):
                    remove_folder(folder)
