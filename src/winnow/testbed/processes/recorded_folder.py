"""The folder in which a recorded invariant's command runs while another build is being judged.

In the recording, `{here}` held the old build's files and whatever the run wrote beside them. The
command must find the same now: its own script as it was, and what the new controller has written.
So it gets a folder with the old files, and a hard link to each file that the run has made or
changed. Symbolic links would not do, since `find` and `grep -r` pass over them.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import unpack_files

_A_FOLDER = -1


class _Stamp(NamedTuple):
    inode: int
    changed_ns: int = 0
    size_bytes: int = 0


class RecordedFolder:
    def __init__(self, recorded: Target, build: Target, live: Path, parent: Path) -> None:
        """`live` holds the files of the new `build`, and nothing has run in it yet."""
        self._live = live
        self.path = parent / live.name  # a complaint that quotes a path reads as it did
        unpack_files(recorded, self.path)
        for file in set(recorded.files) & set(build.files):  # either side may write to these
            _link(live / file.path, self.path / file.path)
        self._live_before = _stamps_in(live)

    @contextmanager
    def shared(self) -> Iterator[None]:
        """Brings in what the run has written. Afterwards, the run gets the files that were made
        or removed here within the block.
        """
        for neighbour in self._live.parent.iterdir():  # for a path that begins with ".."
            with suppress(FileExistsError):
                (self.path.parent / neighbour.name).symlink_to(neighbour)
        before, self._live_before = self._live_before, _stamps_in(self._live)
        _carry(self._live, self.path, before, self._live_before)
        # Only inodes count. A linked file also changes when the controller writes to it, and to
        # link it back could undo a later rename.
        own_before = _inodes_in(self.path)
        yield
        _carry(self.path, self._live, own_before, _inodes_in(self.path))


def _stamps_in(top: Path) -> dict[str, _Stamp]:
    """The keys are relative paths, as text, since a target may have thousands of files."""
    stamps, folders = {}, [""]
    for folder in folders:
        with suppress(OSError), os.scandir(top / folder) as entries:
            for entry in entries:
                path = folder + entry.name
                if not entry.is_dir(follow_symlinks=False):
                    with suppress(FileNotFoundError):
                        found = entry.stat(follow_symlinks=False)
                        stamps[path] = _Stamp(found.st_ino, found.st_mtime_ns, found.st_size)
                elif entry.name != "__pycache__":  # which holds one build's own code
                    stamps[path] = _Stamp(_A_FOLDER)
                    folders.append(f"{path}/")
    return stamps


def _inodes_in(folder: Path) -> dict[str, _Stamp]:
    return {path: _Stamp(stamp.inode) for path, stamp in _stamps_in(folder).items()}


def _carry(source: Path, to: Path, before: dict[str, _Stamp], now: dict[str, _Stamp]) -> None:
    """Makes in one folder the changes that have been made in another."""
    # Removals come first, while no link that has replaced a folder can lead them elsewhere.
    removed = sorted(before.keys() - now.keys(), reverse=True)
    for path in (*removed, *sorted(path for path in now if now[path] != before.get(path))):
        # The controller goes on running, and may have changed a file since it was seen.
        with suppress(FileNotFoundError, NotADirectoryError, FileExistsError):
            if path not in now:
                _remove(to / path)
            elif now[path].inode != _A_FOLDER:
                _link(source / path, to / path)
            elif not _is_folder(to / path):
                _remove(to / path)
                (to / path).mkdir(parents=True)


def _link(original: Path, copy: Path) -> None:
    with suppress(FileNotFoundError):
        if original.lstat().st_ino == copy.lstat().st_ino:
            return
    _remove(copy)
    copy.parent.mkdir(parents=True, exist_ok=True)
    os.link(original, copy, follow_symlinks=False)


def _remove(path: Path) -> None:
    if _is_folder(path):
        remove_folder(path)
    else:
        path.unlink(missing_ok=True)


def _is_folder(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()
