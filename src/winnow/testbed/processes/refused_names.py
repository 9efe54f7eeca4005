"""Finds a rename or link that the build's overlay may have refused, in a run that is not traced.

The preloaded library notes those (native/refused_names.c). For a program that does without it, such
as a static one, only its own words show the error.
"""

import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from winnow.builds.view import resolve

_CROSS_DEVICE = re.compile(r"[Cc]ross-device link|\bEXDEV\b")


class RefusedNames:
    def __init__(self, runs_folder: Path, place_of: Callable[[str], str]) -> None:
        self._notes, self._place_of = runs_folder / "refused-names", place_of
        self._notes.mkdir()
        self.env = {"WINNOW_REFUSED_NAMES": str(self._notes)}

    def first(self, output: Iterable[str]) -> str:
        names = (str(note.readlink()) for note in self._notes.glob("*") if self._stands(note))
        return next(names, "") or next(filter(_CROSS_DEVICE.search, output), "")

    def _stands(self, note: Path) -> bool:
        """It does not once something has taken that name, as when the program has made a copy."""
        with suppress(OSError):
            taken = resolve(str(note.readlink()), self._place_of).lstat()
            return taken.st_ctime_ns < note.lstat().st_ctime_ns
        return note.is_symlink()
