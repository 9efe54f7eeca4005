"""Unpacks a target's bundle and runs its `install` command, once for each machine.

A trace carries the recipe and not the software, which may be far too large. The folder that a
recipe fills is named by a hash of all that the recipe can read, so no target can spoil another's.
"""

import fcntl
import hashlib
import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec

from winnow.testbed.errors import StartError
from winnow.testbed.processes import reaper
from winnow.trace.removal import remove_folder
from winnow.trace.targets import bundles
from winnow.trace.targets.bundles import INSTALLS_VARIABLE, installs_folder
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import files_named_in, unpack_files

_LONGEST_S = 1800
_TAIL_LINES = 25

# Given the folder to fill and a command, says how to run that, and in which environment.
Confinement = Callable[[Path, Sequence[str]], tuple[Sequence[str], Mapping[str, str]]]


def installed_folder(target: Target) -> Path:
    recipe = _recipe(target)
    # A virtual environment works only with the Python that made it.
    parts = (recipe.install, recipe.files, sys.base_prefix, sys.version_info[:2])
    return installs_folder() / hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:24]


def is_installed(target: Target) -> bool:
    has_bundle = target.bundle is None or bundles.is_unpacked(target.bundle)
    return has_bundle and _has_run_recipe(target)


def _has_run_recipe(target: Target) -> bool:
    return not target.install or installed_folder(target).with_suffix(".done").exists()


def _unconfined(folder: Path, command: Sequence[str]) -> tuple[Sequence[str], Mapping[str, str]]:
    return command, os.environ


def install(target: Target, confine: Confinement = _unconfined) -> None:
    """Does nothing if it has been done. Of several runs that start at once, one does the work."""
    if is_installed(target):
        return
    folder = installed_folder(target)
    try:
        if (bundle := target.bundle) is not None:
            with bundles.unpacking_lock(bundle):
                if not bundles.is_unpacked(bundle):
                    bundles.unpack_bundle(bundle, bundles.require_archive(bundle))
        folder.parent.mkdir(parents=True, exist_ok=True)
        with folder.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not _has_run_recipe(target):
                _fill(folder, _recipe(target), confine)
                os.sync()  # or a power cut could leave the mark without the files
                folder.with_suffix(".done").write_text(f"{target.name}\n")
    except OSError as error:
        raise StartError(
            f"cannot install {target.name} in {folder.parent}: {error.strerror} "
            f"(name a folder that can be written in {INSTALLS_VARIABLE})"
        ) from error


def _recipe(target: Target) -> Target:
    named = {path for word in target.install for path in files_named_in(word)}
    files = tuple(file for file in target.files if file.path in named)
    return Target(target.name, target.command, install=target.install, files=files)


def _fill(folder: Path, recipe: Target, confine: Confinement) -> None:
    remove_folder(folder)
    here = folder / ".recipe"
    unpack_files(recipe, here)
    values = {"python": sys.executable, "here": here, "installed": folder}
    words = [expand(word, values) for word in recipe.install]
    command, env = confine(folder, ["env", "--chdir", str(here), *words])
    status, output = _run(command, env)
    if status != "0":
        remove_folder(folder)
        ending = f"exited with status {status}" if status else f"took over {_LONGEST_S} s"
        tail = "\n".join(output.splitlines()[-_TAIL_LINES:])
        raise StartError(f"`install` {ending}. The end of its output:\n{tail}")


def _run(command: Sequence[str], env: Mapping[str, str]) -> tuple[str, str]:
    """Under a reaper, since an install that outlived its lock would write beside the next one."""
    lifeline, reapers_end = socket.socketpair()
    with tempfile.TemporaryFile("w+", errors="replace") as output, lifeline:
        with reapers_end:
            process = subprocess.Popen(
                [sys.executable, "-I", "-S", reaper.__file__, *command],
                stdin=reapers_end.fileno(),
                stdout=output,
                stderr=output,
                env=env,
            )
        try:
            process.wait(_LONGEST_S)
        except subprocess.TimeoutExpired:
            process.terminate()
            process.wait()
        output.seek(0)
        return lifeline.recv(64).decode().strip(), output.read()
