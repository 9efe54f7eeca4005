"""Installs a controller, once on each machine: unpacks its large build, if it has one, and runs the
`install` command of its target file.

A trace carries the command and not the software that it installs, which may be far too large. The
folder that the command fills is named by a hash of the command and of the files that it reads, so
one target cannot spoil what another has installed.
"""

import hashlib
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from pathlib import Path

import msgspec

from winnow.builds import bundles
from winnow.builds.bundles import INSTALLS_VARIABLE, installs_folder
from winnow.builds.install_copies import keep_copy
from winnow.testbed.channels.poller import Poller
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.errors import StartError
from winnow.testbed.processes.process import Process
from winnow.trace.removal import remove_folder
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import files_named_in, unpack_files

_LONGEST_S = 1800

# Takes the folder to fill and the install command. Returns the command to run instead, such as one
# that runs it in a sandbox, and the environment for that.
Confinement = Callable[[Path, Sequence[str]], tuple[Sequence[str], Mapping[str, str]]]


def installed_folder(target: Target) -> Path:
    recipe = _recipe(target)
    # A virtual environment works only with the Python that made it.
    parts = (recipe.install, recipe.files, sys.base_prefix, sys.version_info[:2])
    return installs_folder() / hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:24]


def is_installed(target: Target) -> bool:
    return all(map(bundles.is_unpacked, target.bundles)) and all(
        map(_has_run_recipe, _builds_to_install(target))
    )


def installed_folders(target: Target) -> list[Path]:
    """The folders that `install` commands fill for a run of this target."""
    return [installed_folder(build) for build in _builds_to_install(target) if build.install]


def _builds_to_install(target: Target) -> list[Target]:
    return [target, *(each for each in target.earlier_builds if each.judges_with("installed"))]


def _has_run_recipe(target: Target) -> bool:
    return not target.install or installed_folder(target).with_suffix(".done").exists()


def _unconfined(folder: Path, command: Sequence[str]) -> tuple[Sequence[str], Mapping[str, str]]:
    return command, os.environ


def install(target: Target, confine: Confinement = _unconfined) -> None:
    """Installs the target, unless that has been done. If several runs start at once, one of them
    does it while the others wait.
    """
    if is_installed(target):
        return
    try:
        for bundle in target.bundles:
            with bundles.unpacking_lock(bundle):
                if not bundles.is_unpacked(bundle):
                    bundles.unpack_bundle(bundle, bundles.require_archive(bundle))
        for build in _builds_to_install(target):
            folder = installed_folder(build)
            with bundles.install_lock(folder.name):
                if not _has_run_recipe(build):
                    _fill(folder, _recipe(build), confine)
                    keep_copy(folder)
                    os.sync()  # or a power cut could leave the mark without the installed files
                    folder.with_suffix(".done").write_text(f"{build.name}\n")
    except OSError as error:
        raise StartError(
            f"cannot install {target.name} in {installs_folder()}: {error.strerror} "
            f"(name a folder that can be written in {INSTALLS_VARIABLE})"
        ) from error


def _recipe(target: Target) -> Target:
    """A copy of the target with only the files that its `install` command names.

    The command sees no others, so a change to any other file does not cause a new install.
    """
    named = {path for word in target.install for path in files_named_in(word)}
    files = tuple(file for file in target.files if file.path in named)
    return Target(target.name, target.command, install=target.install, files=files)


def _fill(folder: Path, recipe: Target, confine: Confinement) -> None:
    remove_folder(folder)
    here = folder / ".recipe"
    unpack_files(recipe, here)
    values = {"python": sys.executable, "here": here, "installed": folder}
    words = [expand(word, values) for word in recipe.install]
    process = _run(*confine(folder, ["env", "--chdir", str(here), *words]))
    if process.exit_status != 0:
        remove_folder(folder)
        what = f"`install` {process.ending}. The end of its output:"
        raise StartError("\n".join([what, *process.tail]))


def _run(command: Sequence[str], env: Mapping[str, str]) -> Process:
    """Runs an install command to its end, or until it has taken too long.

    A wrapper process kills it if Winnow dies. Otherwise it could go on writing while the next run
    installs.
    """
    with closing(Poller()) as poller, closing(SkippingClock(poller)) as unstarted_clock:
        process = Process(command, env, Path("/"), poller, unstarted_clock)
        try:
            while process.exit_status is None and poller.real_s < _LONGEST_S:
                poller.serve(poller.wait(1.0))
        finally:
            process.end()
    return process
