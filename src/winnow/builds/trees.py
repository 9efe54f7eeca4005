"""Makes a build's layers whole before a run, and says afterwards whether they have stayed so.

A developer's machine and a worker do this in the same way. They differ only in their `Supplies`.
"""

import os
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from winnow.builds import bundles
from winnow.builds.layers import Layer, Reading
from winnow.builds.recipes import InstallRunner, Recipe
from winnow.builds.records import Bundle
from winnow.builds.store import installs_folder
from winnow.trace.errors import BadInputError

# A file's ctime comes from a clock that may lag by one tick of the kernel's.
_TICK_NS = 10_000_000


class Supplies(NamedTuple):
    """Where a layer comes from when this machine lacks it, or has damaged it."""

    archive_of: Callable[[Bundle], AbstractContextManager[Path]]
    run_install: InstallRunner | None  # None if no `install` command may be run here


@dataclass(frozen=True)
class Tree:
    """The layers that a run needs. It gets a copy of its own of the target's other files."""

    bundles: tuple[Bundle, ...] = ()
    recipes: tuple[Recipe, ...] = ()

    @property
    def layers(self) -> list[Layer]:
        return [*map(bundles.layer_of, self.bundles), *(each.layer for each in self.recipes)]

    @property
    def is_present(self) -> bool:
        is_made = all(each.is_made() for each in self.recipes)
        return all(map(bundles.is_unpacked, self.bundles)) and is_made

    def provide(self, supplies: Supplies, reading: Reading) -> "ProvidedTree":
        """Makes the layers that are missing, and repairs those that are damaged."""

        def unpack(bundle: Bundle) -> None:
            with supplies.archive_of(bundle) as source:
                bundles.unpack_bundle(bundle, source)

        for bundle in self.bundles:
            is_there = partial(bundles.is_unpacked, bundle)
            _provide(bundles.layer_of(bundle), reading, is_there, partial(unpack, bundle))
        for each in self.recipes:
            _provide(
                each.layer, reading, each.is_made, partial(each.make_correct, supplies.run_install)
            )
        changed_ns = {layer: layer.last_changed_ns() for layer in self.layers}
        wrong_ns = {layer: layer.last_wrong_ns() for layer in self.layers}
        return ProvidedTree(self, changed_ns, wrong_ns, time.time_ns() - _TICK_NS)


def _provide(
    layer: Layer, reading: Reading, is_there: Callable[[], bool], make_correct: Callable[[], None]
) -> None:
    if is_there():
        damaged = layer.damaged_files(reading)
        # Nobody can list a layer in a read-only folder, and nothing is known against it.
        if damaged == [] or not (damaged or os.access(layer.folder.parent, os.W_OK)):
            return
    with layer.lock():
        if not is_there():
            layer.note_as_wrong()
        if not is_there() or layer.damaged_files("never") != []:  # another may have done it
            make_correct()
            layer.damaged_files("never")  # notes the statuses, so that no run need read it


class ProvidedTree(NamedTuple):
    """The layers of a tree, at a moment when they were all found to be correct."""

    tree: Tree
    changed_ns: dict[Layer, int | None]
    wrong_ns: dict[Layer, int | None]
    at_unix_ns: int

    @property
    def was_found_wrong(self) -> bool:
        """Whether its `damage` is proven. Otherwise the disk may only have failed to read it."""
        return any(layer.last_wrong_ns() != then for layer, then in self.wrong_ns.items())

    def damage(self, supplies: Supplies, reading: Reading, *, was_private: bool) -> str:
        """Says why a run since then was not of the build that its trace names, or gives "".

        `was_private` is whether the run had overlays. Without them, a file that has been written
        or removed since may be the controller's own doing, and only the disk's damage counts.
        """
        layers = self.tree.layers
        if not was_private:
            damaged = (path for layer in layers for path in layer.damaged_files(reading) or ())
            if not any(map(self._is_untouched, damaged)):
                return ""
        what = f"this machine had damaged its copy of the build in {installs_folder()}"
        try:
            is_same = self.tree.provide(supplies, reading).changed_ns == self.changed_ns
        except (BadInputError, OSError) as error:
            return f"{what}, and cannot repair it: {error}"
        return "" if is_same else f"{what}, and has now repaired it"

    def _is_untouched(self, path: Path) -> bool:
        return os.path.lexists(path) and path.lstat().st_ctime_ns < self.at_unix_ns
