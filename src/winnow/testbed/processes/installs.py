"""Says which layers a target's build has, and runs its `install` command. See winnow.builds."""

import os
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, nullcontext
from pathlib import Path

from winnow.builds import bundles
from winnow.builds.recipes import Recipe
from winnow.builds.store import INSTALLS_VARIABLE, PROVIDED_VARIABLE, installs_folder
from winnow.builds.trees import ProvidedTree, Supplies, Tree
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.errors import StartError
from winnow.testbed.processes.process import Process
from winnow.testbed.system.poller import Poller
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import files_named_in

_LONGEST_S = 1800

# Takes the folder to fill and the install command. Returns the command to run instead, such as one
# that runs it in a sandbox, and the environment for that.
Confinement = Callable[[Path, Sequence[str]], tuple[Sequence[str], Mapping[str, str]]]


def tree_of(target: Target) -> Tree:
    recipes = (_recipe_of(build) for build in target.builds_to_install if build.install)
    return Tree(tuple(target.bundles), tuple(dict.fromkeys(recipes)))


def _recipe_of(target: Target) -> Recipe:
    named = {path for word in target.install for path in files_named_in(word)}
    return Recipe(target.install, tuple(file for file in target.files if file.path in named))


def installed_folder(target: Target) -> Path:
    return _recipe_of(target).layer.folder


def is_installed(target: Target) -> bool:
    return tree_of(target).is_present


def install(target: Target) -> ProvidedTree:
    """Makes the target's build whole on this machine. If several runs start at once, one of them
    does it while the others wait.
    """
    tree = Tree() if os.environ.get(PROVIDED_VARIABLE) else tree_of(target)
    try:
        return tree.provide(local_supplies(), reading="never")
    except OSError as error:
        raise StartError(
            f"cannot install {target.name} in {installs_folder()}: {error.strerror} "
            f"(name a folder that can be written in {INSTALLS_VARIABLE})"
        ) from error


def local_supplies() -> Supplies:
    return Supplies(lambda bundle: nullcontext(bundles.require_archive(bundle)), run_install)


def _unconfined(folder: Path, command: Sequence[str]) -> tuple[Sequence[str], Mapping[str, str]]:
    return command, os.environ


def run_install(
    command: Sequence[str], here: Path, folder: Path, confine: Confinement = _unconfined
) -> None:
    values = {"python": sys.executable, "here": here, "installed": folder}
    words = [expand(word, values) for word in command]
    process = _run(*confine(folder, ["env", "--chdir", str(here), *words]))
    if process.exit_status != 0:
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
