"""Finds the files into which a log was rotated before Winnow could open them."""

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

_COUNT_OR_DATE = r"[._-]\d[\d._:T-]*"


class RotatedFiles:
    """The files beside `app.log` that are named like `app.log.1` or `app-2026-01-31.log`."""

    def __init__(self) -> None:
        self._known: set[tuple[int, int]] = set()
        self._has_looked = False

    def pass_over(self, log: Path) -> None:
        """Takes those that exist now for read, and any later ones for unread."""
        self._has_looked = log.exists()
        for stream in self._open_new(log.parent, _names_of_rotations(log), None).values():
            stream.close()

    def between(
        self, finished: os.stat_result | None, newest: os.stat_result, log: Path
    ) -> list[BinaryIO]:
        """Opens those that are unread, the oldest first. Call it whenever the log is opened."""
        is_first, self._has_looked = not self._has_looked, True
        if finished:
            self._known.add(_identity(finished))
        # With no sign of a rotation, `app-1.log` is more likely another program's.
        forms = _names_of_rotations(log)[: 2 if finished else 1]
        unread: dict[tuple[int, int], BinaryIO] = {}
        # The names may shift meanwhile, so it lists them until nothing is new.
        while found := self._open_new(log.parent, forms, newest):
            unread |= found
        if not (finished or is_first):  # the log was emptied, so they are copies of what was read
            while unread:
                unread.popitem()[1].close()
        return [unread[each] for each in sorted(unread)]

    def _open_new(
        self, folder: Path, forms: list[str], newest: os.stat_result | None
    ) -> dict[tuple[int, int], BinaryIO]:
        opened: dict[tuple[int, int], BinaryIO] = {}
        for path in folder.iterdir():
            with suppress(OSError):
                if re.fullmatch("|".join(forms), path.name) and path.is_file():
                    status = os.fstat((stream := path.open("rb")).fileno())
                    is_newest = newest and os.path.samestat(status, newest)
                    if is_newest or _identity(status) in self._known:
                        stream.close()
                    else:
                        self._known.add(_identity(status))
                        opened[_identity(status)] = stream
        return opened


def _names_of_rotations(log: Path) -> list[str]:
    name, stem, suffix = map(re.escape, (log.name, log.stem, log.suffix))
    return [name + _COUNT_OR_DATE, stem + _COUNT_OR_DATE + suffix]


def _identity(status: os.stat_result) -> tuple[int, int]:
    return status.st_mtime_ns, status.st_ino
