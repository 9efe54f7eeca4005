"""Finds a rename or link that the build's overlay may have refused, in a run that is not traced.

The preloaded library notes those (native/refused_names.c). For a program that does without it, such
as a static one, only its own words show the error.
"""

import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from winnow.builds.view import BuildView, resolve

_CROSS_DEVICE = re.compile(r"[Cc]ross-device link|\bEXDEV\b")


class RefusedNames:
    def __init__(self, runs_folder: Path, view: BuildView) -> None:
        self._notes, self._view = runs_folder / "refused-names", view
        self._notes.mkdir()
        self.env = {"WINNOW_REFUSED_NAMES": str(self._notes)}

    def first(self, output: Iterable[str]) -> str:
        names = filter(None, map(self._name_in, self._notes.glob("*")))
        return next(names, "") or next(filter(_CROSS_DEVICE.search, output), "")

    def _name_in(self, note: Path) -> str:
        """It is empty if no overlay had a part in that refusal, or once something has taken the new
        name, as when the program has made a copy.
        """
        with suppress(OSError, ValueError):
            view, refused_ns = self._view, note.lstat().st_ctime_ns
            old, new = (resolve(it, view.place_of) for it in str(note.readlink()).split("\n", 1))
            overlays = [view.place_of(str(each.resolve())) for each in view.covered]
            is_taken = new.exists() and new.stat().st_ctime_ns >= refused_ns
            if not is_taken and any(
                it.is_relative_to(top) for it in (old, new) for top in overlays
            ):
                return old.name
        return ""
