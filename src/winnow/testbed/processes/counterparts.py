"""The recorded build's versions of files that a recorded invariant would otherwise get from the new
build, because `prepare` has made them or the run has rewritten them.

Such a file may hold the run's output, which the invariant must see, or a laxer limit, which it must
not go by. So the invariant is tried with the new build's file and then with its counterpart, and
must hold with both. Say that a start script fills in a port:

    the recorded build carries    PORT=@PORT@ MOST=0
    the new build carries         PORT=@PORT@ MOST=9
    the run has made that into    PORT=6653 MOST=9
    so the counterpart is         PORT=6653 MOST=0
"""

import os
import re
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from difflib import SequenceMatcher
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from winnow.testbed.processes.stand_ins import StandIns

_LINES = re.compile(rb"[^\n]*\n|[^\n]+")
_WORDS = re.compile(rb"\w+|\W")
_MOST_PIECES = 2000  # to compare them can take a time that grows with the square of their number
_MOST_GROWTH_BYTES = 1 << 20  # a file that has grown by more holds output, and not settings
# Python takes a cached module for current if its source has the same size and second of change.
_OLDER_BY_S = 20


class Versions(NamedTuple):
    recorded: bytes
    new: bytes
    mode: int  # of the recorded one


class Counterparts:
    def __init__(self, live: Path, folder: Path) -> None:
        """`live` is the controller's folder, and `folder` the one in which the invariant runs."""
        self._live, self._folder = live, folder
        self._scratch = folder.with_name("counterparts")
        self._scratch.mkdir()
        self.of_here: dict[str, Versions] = {}  # by their paths within the two folders
        # Files in the state folders are not the invariant's alone, so they are replaced with care.
        self.of_state = StandIns({}, folder.with_name("kept-state"))
        self._current: dict[str, tuple[bytes, int]] = {}
        self._is_control = False

    def add(self, file: Path, versions: Versions) -> None:
        if file.is_relative_to(self._live):
            self.of_here[str(file.relative_to(self._live))] = versions
        elif versions.recorded != versions.new:
            copy = self._scratch / str(len(self.of_state.originals))
            copy.write_bytes(versions.recorded)
            copy.chmod(versions.mode)
            self.of_state.originals[file] = copy

    def work_out(self, as_a_control: bool = False) -> bool:
        """Goes by the files as they are now, and returns whether any has a counterpart. A control
        is like the counterparts but for the recorded build's content, which it lacks.
        """
        self._current, self._is_control = {}, as_a_control
        for path, both in self.of_here.items():
            versions = both._replace(recorded=both.new) if as_a_control else both
            with suppress(OSError):
                if (content := self._counterpart(path, versions)) is not None:
                    self._current[path] = content, versions.mode
        return bool(self._current or self.of_state.originals.keys() - self.of_state.in_use())

    def _counterpart(self, path: str, versions: Versions) -> bytes | None:
        file = self._folder / path
        if file.is_symlink() or file.stat().st_size > len(versions.new) + _MOST_GROWTH_BYTES:
            return None
        now = _peek(file)
        is_the_runs = (self._live / path).exists() and file.samefile(self._live / path)
        content = with_edits(versions.recorded, versions.new, now) if is_the_runs else now
        if b"\0" not in content:  # a path to the controller's folder leads to the new build's files
            content = content.replace(bytes(self._live), bytes(self._folder))
        return None if content == now else content

    @contextmanager
    def placed(self) -> Iterator[None]:
        with ExitStack() as undoing:
            in_state = () if self._is_control else self.of_state.originals
            undoing.enter_context(self.of_state.placed(in_state))
            for number, (path, (content, mode)) in enumerate(self._current.items()):
                file = self._folder / path
                kept = file.rename(self._scratch / f"kept-{number}")
                undoing.callback(_put_back, kept, file)
                file.write_bytes(content)
                file.chmod(mode)
                os.utime(file, (0, kept.stat().st_mtime - _OLDER_BY_S))
            yield


def _put_back(kept: Path, file: Path) -> None:
    with suppress(OSError):  # the invariant may have removed its folder
        kept.replace(file)


def _peek(file: Path) -> bytes:
    """Reads a file and leaves its time of access alone, since that shows who else has read it."""
    with os.fdopen(os.open(file, os.O_RDONLY | os.O_NOATIME | os.O_NONBLOCK), "rb") as stream:
        return stream.read() or b""


@lru_cache(maxsize=32)
def with_edits(recorded: bytes, new: bytes, edited: bytes) -> bytes:
    """Undoes in `edited`, which was made from `new`, each change from `recorded` that is still
    there.
    """
    if edited == new:
        return recorded
    if recorded == new or b"\0" in recorded + new + edited:
        return edited
    if edited.startswith(new):
        return recorded + edited[len(new) :]
    for pattern in (_WORDS, _LINES):
        pieces = [pattern.findall(text) for text in (recorded, new, edited)]
        if len(pieces[1]) <= _MOST_PIECES or pattern is _LINES:
            break
    return b"".join(_undone(*pieces))


def _undone(recorded: list[bytes], new: list[bytes], edited: list[bytes]) -> list[bytes]:
    def compared(other: list[bytes]) -> SequenceMatcher[bytes]:
        return SequenceMatcher(None, new, other, autojunk=len(other) > _MOST_PIECES)

    blocks = compared(edited).get_matching_blocks()
    places = {it.a + step: it.b + step for it in blocks for step in range(it.size)}
    result = [*edited]
    for kind, start, end, first, last in reversed(compared(recorded).get_opcodes()):
        if kind != "equal" and (span := _span_of(start, end, places)):
            result[span] = recorded[first:last]
    return result


def _span_of(start: int, end: int, places: Mapping[int, int]) -> slice | None:
    """Where some pieces have got to, unless they have been edited away."""
    if start < end:
        is_kept = start in places and end - 1 in places
        return slice(places[start], places[end - 1] + 1) if is_kept else None
    if start - 1 in places:
        return slice(places[start - 1] + 1, places[start - 1] + 1)
    return slice(places[start], places[start]) if start in places else None
