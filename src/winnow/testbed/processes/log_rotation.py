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

    def between(
        self, finished: os.stat_result | None, newest: os.stat_result, log: Path
    ) -> list[BinaryIO]:
        """Opens those that are unread, the oldest first. Call it whenever the log is opened."""
        is_first, self._has_looked = not self._has_looked, True
        forms = [re.escape(log.name) + _COUNT_OR_DATE]
        if finished:  # with no sign of a rotation, `app-1.log` is more likely another program's
            forms.append(re.escape(log.stem) + _COUNT_OR_DATE + re.escape(log.suffix))
            self._known.add(_identity(finished))
        unread: dict[tuple[int, int], BinaryIO] = {}
        # The names may shift meanwhile, so it lists them until nothing is new.
        while found := self._open_new(log.parent, "|".join(forms), newest):
            unread |= found
        if not (finished or is_first):  # the log was emptied, so they are copies of what was read
            while unread:
                unread.popitem()[1].close()
        return [unread[each] for each in sorted(unread)]

    def _open_new(
        self, folder: Path, form: str, newest: os.stat_result
    ) -> dict[tuple[int, int], BinaryIO]:
        opened: dict[tuple[int, int], BinaryIO] = {}
        for path in folder.iterdir():
            with suppress(OSError):
                if re.fullmatch(form, path.name) and path.is_file():
                    status = os.fstat((stream := path.open("rb")).fileno())
                    if _identity(status) in self._known or os.path.samestat(status, newest):
                        stream.close()
                    else:
                        self._known.add(_identity(status))
                        opened[_identity(status)] = stream
        return opened


def _identity(status: os.stat_result) -> tuple[int, int]:
    return status.st_mtime_ns, status.st_ino
