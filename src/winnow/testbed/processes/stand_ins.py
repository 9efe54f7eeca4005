"""Puts a recorded build's files in the place of the new build's, while a recorded command runs.

A command that needs a file which the controller has only just written must run in the controller's
own folder. There it would find the new build's scripts, which may be laxer. So the recorded ones
stand in for them until the command ends.

The controller runs meanwhile, and must go on seeing its own files. So a file is never replaced if
anything but such a command has read it, as its time of access shows. Where those times are not
kept, every file counts as read.
"""

import glob
import os
import shutil
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

# Python takes a cached module for current if its source has the same size and second of change.
_OLDER_BY_NS = 10**10


class StandIns:
    def __init__(self, originals: dict[Path, Path], scratch: Path) -> None:
        """`originals` gives the recorded file for each path at which the two builds differ. Either
        of the two may not exist. `scratch` is a folder to make, on the same disk.
        """
        self.originals = originals
        self._scratch = scratch
        self._versions: dict[Path, tuple[int, int] | None] = {}
        self._in_use: set[Path] = set()
        self.were_read: set[Path] = set()  # the new build's files, during the latest `placed` block

    def watch(self) -> None:
        """Notes from now on which files are used. What `prepare` has done so far is no use."""
        for file in self.originals.keys() - self._in_use:
            self._versions[file] = _version(file)
            if not forget_reads(file):
                self._in_use.add(file)

    def in_use(self) -> set[Path]:
        """The files that must stay as they are, since the run reads or writes them."""
        for file in self._versions.keys() - self._in_use:
            if was_read(file) or _version(file) not in (None, self._versions[file]):
                self._in_use.add(file)
        return self._in_use

    @contextmanager
    def placed(self, wanted: Iterable[Path]) -> Iterator[None]:
        """Within the block, these files are as the recorded build had them, unless they are in
        use.
        """
        replaced = {*wanted} - self.in_use()
        others = self.originals.keys() - replaced
        unwatched = {file for file in self._in_use if not forget_reads(file)}
        with ExitStack() as undoing:
            for number, file in enumerate(sorted(replaced)):
                self._replace(file, self._scratch / str(number), undoing)
            yield
        self.were_read = unwatched | {*filter(was_read, others)}
        for file in self.originals.keys() - self._in_use:  # these reads were the command's own
            forget_reads(file)

    def _replace(self, file: Path, kept: Path, undoing: ExitStack) -> None:
        original, copy = self.originals[file], self._scratch / "copy"
        self._scratch.mkdir(exist_ok=True)
        if file.is_dir():
            return
        if file.exists():
            os.link(file, kept)
        with suppress(NotADirectoryError, FileExistsError):  # a folder has become a file
            if original.is_file():
                for folder in reversed([each for each in file.parents if not each.exists()]):
                    folder.mkdir()
                    undoing.callback(_remove_if_empty, folder)
                shutil.copy(original, copy)
                os.utime(copy, ns=(0, original.stat().st_mtime_ns - _OLDER_BY_NS))
                copy.replace(file)
            else:
                file.unlink(missing_ok=True)
        undoing.callback(_put_back, file, kept, _version(file))


def _put_back(file: Path, kept: Path, stand_in: tuple[int, int] | None) -> None:
    if _version(file) == stand_in:  # or else the run has written a file of its own there
        with suppress(FileNotFoundError, NotADirectoryError):
            if kept.exists():
                kept.replace(file)
            else:
                file.unlink()
    kept.unlink(missing_ok=True)


def _remove_if_empty(folder: Path) -> None:
    with suppress(OSError):
        folder.rmdir()


def _version(file: Path) -> tuple[int, int] | None:
    try:
        found = file.lstat()
    except OSError:
        return None
    return found.st_ino, found.st_mtime_ns


def _with_caches(file: Path) -> list[Path]:
    """Python reads a module's cache, and then never opens its source."""
    caches = (file.parent / "__pycache__").glob(f"{glob.escape(file.stem)}.*")
    return [each for each in (file, *(caches if file.suffix == ".py" else ())) if each.is_file()]


def forget_reads(file: Path) -> bool:
    """Returns whether the next read of this file will show."""
    try:
        for each in _with_caches(file):
            times_ns = (0, each.stat().st_mtime_ns)
            os.utime(each, ns=times_ns)
            with each.open("rb", buffering=0) as stream:
                stream.read(1)
            if not each.stat().st_atime_ns:
                return False
            os.utime(each, ns=times_ns)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return True


def was_read(file: Path) -> bool:
    try:
        return any(each.stat().st_atime_ns for each in _with_caches(file))
    except OSError:
        return False
