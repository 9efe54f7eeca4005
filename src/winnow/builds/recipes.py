"""Runs a target's `install` command once on each machine, and freezes what it makes as a layer.

A trace carries the command and not its output, which may be far too large, and often fits only the
machine that made it. The folder is named by a hash of the command and of the files that it reads,
so one target cannot spoil what another has installed.
"""

import hashlib
import os
import shutil
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import msgspec

from winnow.builds import archive
from winnow.builds.layers import Layer, files_in
from winnow.builds.records import TargetFile, write_files
from winnow.builds.store import SPARE_BYTES, draft_file, installs_folder
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

# Takes the command, and the folders that are its {here} and its {installed}. Runs the command, and
# raises BadInputError if that fails.
InstallRunner = Callable[[Sequence[str], Path, Path], None]


class NotInstalledError(BadInputError):
    """An `install` command has yet to be run, and may not be run here."""


@dataclass(frozen=True)
class Recipe:
    command: tuple[str, ...]
    files: tuple[TargetFile, ...]  # the command sees no others

    @cached_property
    def layer(self) -> Layer:
        # A virtual environment works only with the Python that made it.
        parts = (self.command, self.files, sys.base_prefix, sys.version_info[:2])
        name = hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:24]
        return Layer(installs_folder() / name)

    def is_made(self) -> bool:
        return self._mark.exists()

    @property
    def _mark(self) -> Path:
        return self.layer.folder.with_suffix(".done")

    def make_correct(self, run: InstallRunner | None) -> None:
        """Makes or repairs the layer, whose lock the caller must hold.

        The archive is tried first. The command may need the network, need not make the same files
        twice, and takes the folder away from the runs that use it.
        """
        if self.is_made() and self._repair_from_archive():
            return
        try:
            self._install(run)
        except BadInputError:
            if not self.is_made() or self.layer.is_listed:
                raise
            self._freeze()  # nothing is known against it, and nothing better can be had

    def _repair_from_archive(self) -> bool:
        copy = self.layer.folder.with_suffix(".partial")
        remove_folder(copy)
        try:
            with suppress(BadInputError, FileNotFoundError, IsADirectoryError):
                archive.unpack(self.layer.archive, copy, sys.maxsize, is_exact=True)
                self.layer.repair(copy)
                return True
        finally:
            remove_folder(copy)
        return False

    def _install(self, run: InstallRunner | None) -> None:
        """If the command fails, an earlier install is put back."""
        if run is None:
            raise NotInstalledError("its `install` command has to be run")
        folder, was_made = self.layer.folder, self.is_made() and self.layer.folder.exists()
        earlier = folder.with_suffix(".earlier")
        with self.layer.changing():
            remove_folder(earlier)
            self._mark.unlink(missing_ok=True)
            folder.rename(earlier) if was_made else remove_folder(folder)
            try:
                write_files(self.files, folder / ".recipe")
                run(self.command, folder / ".recipe", folder)
            except BaseException:
                remove_folder(folder)
                if was_made:
                    earlier.rename(folder)
                    self._mark.touch()
                raise
            remove_folder(earlier)
            self._freeze()

    def _freeze(self) -> None:
        layer = self.layer
        layer.list_files(layer.folder)
        size_bytes = sum(it.stat(follow_symlinks=False).st_size for it in files_in(layer.folder))
        # A layer with no archive is still checked, and can be installed again.
        with suppress(OSError), draft_file() as draft:
            layer.archive.unlink(missing_ok=True)
            if shutil.disk_usage(layer.folder).free > size_bytes + SPARE_BYTES:
                archive.pack(layer.folder, draft, is_exact=True)
                draft.rename(layer.archive)
        os.sync()  # or a power cut could leave the mark without the installed files
        self._mark.touch()
