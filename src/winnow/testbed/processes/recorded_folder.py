"""The folder in which a recorded invariant's command runs while another build is being judged.

In the recording, `{here}` held the old build's files and whatever the run wrote beside them. The
command must find the same now: its own script as it was, and what the new controller has written.
So it gets a folder with the old files, and a hard link to each file that the run has made or
changed. Symbolic links would not do, since `find` and `grep -r` pass over them.

The two folders are brought into step only between commands. So a command that asks the controller
for a dump does not see that file here. judges.py says what is done then.
"""

import glob
import os
import shutil
from collections.abc import Iterator, Set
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


_Stamps = dict[str, _Stamp]


class RecordedFolder:
    def __init__(self, recorded: Target, build: Target, live: Path, parent: Path) -> None:
        """`live` holds the files of the new `build`, and nothing has run in it yet."""
        self._live = live
        self.path = parent / live.name  # a complaint that quotes a path reads as it did
        unpack_files(recorded, self.path)
        self._unlinked = {file.path for file in set(recorded.files) & set(build.files)}
        self._live_before = _stamps_in(live)
        # The paths of the files that the new build has changed or dropped.
        self.own = {file.path for file in set(recorded.files) - set(build.files)}
        self._new_builds_own = {file.path for file in set(build.files) - set(recorded.files)}
        self.dropped = self.own - self._new_builds_own
        # A command can tell such builds apart without reading a file, which leaves no sign.
        self.listings_differ = _listing(recorded) != _listing(build)
        self._built: set[str] = set()
        # For each machine, copies of the programs that the recorded `prepare` left in {state_dir}.
        self.programs_of_state: dict[int, dict[str, Path]] = {}
        self.fell_out_of_step = False  # a file came or went during the latest `shared` block
        self.new_code_was_read = False  # during the latest `watching_new_code` block

    def keep_built(self, path: str) -> None:
        """Keeps a program that has been built here, whatever the new build makes by that name."""
        for paths in (self._built, self.own, self._new_builds_own):
            paths.add(path)

    def _link_unchanged(self) -> None:
        """Shares the files that both builds have, since either side may write to them.

        That waits until a judge needs them. One build's `prepare` must not write to the other's
        files, and gzip refuses a file that has a second link.
        """
        while self._unlinked:
            path = self._unlinked.pop()
            if (self._live / path).is_file():
                with suppress(FileNotFoundError):
                    _link(self._live / path, self.path / path)

    @contextmanager
    def lending_dropped(self) -> Iterator[None]:
        """Within the block, the live folder has copies of the files that the new build lacks."""
        lent = []
        for path in self.dropped:
            copy = self._live / path
            if missing := [each for each in (copy, *copy.parents) if not os.path.lexists(each)]:
                with suppress(FileNotFoundError, NotADirectoryError, FileExistsError):
                    copy.parent.mkdir(parents=True, exist_ok=True)
                    lent.append(missing[-1])
                    shutil.copy(self.path / path, copy)
        yield
        for each in reversed(lent):
            _remove(each)

    def catch_up(self) -> None:
        """Brings in what the run has written."""
        self._link_unchanged()
        for neighbour in self._live.parent.iterdir():  # for a path that begins with ".."
            with suppress(FileExistsError):
                (self.path.parent / neighbour.name).symlink_to(neighbour)
        before, self._live_before = self._live_before, _stamps_in(self._live)
        self._carry(self._live, self.path, before, self._live_before)

    @contextmanager
    def shared(self) -> Iterator[None]:
        """Catches up. Afterwards, the run gets the files that were made or removed here within the
        block.
        """
        self.catch_up()
        # Only inodes count. A linked file also changes when the controller writes to it, and to
        # link it back could undo a later rename.
        own_before = _inodes_in(self.path)
        yield
        own_now, live_now = _inodes_in(self.path), _inodes_in(self._live)
        renewed = {path for path, _ in live_now.items() ^ _inodes(self._live_before).items()}
        self.fell_out_of_step = bool(renewed) or own_now != own_before
        self._carry(self.path, self._live, own_before, own_now, renewed)

    def _carry(
        self, source: Path, to: Path, before: _Stamps, now: _Stamps, spared: Set[str] = frozenset()
    ) -> None:
        """Makes in one folder the changes that have been made in another."""
        changed = {path for path, _ in before.items() ^ now.items()} - spared - self._built
        # Removals come first, while no link that has replaced a folder can lead them elsewhere.
        for path in (*sorted(changed - now.keys(), reverse=True), *sorted(changed & now.keys())):
            # The controller goes on running, and may have changed a file since it was seen.
            with suppress(FileNotFoundError, NotADirectoryError, FileExistsError):
                if path not in now:
                    _remove(to / path)
                elif now[path].inode != _A_FOLDER:
                    _link(source / path, to / path)
                elif not _is_folder(to / path):
                    _remove(to / path)
                    (to / path).mkdir(parents=True)

    @contextmanager
    def watching_new_code(self) -> Iterator[None]:
        """Finds out, by their times of access, whether anything reads a file in the live folder
        that the recorded build did not have. Where such times are not kept, it must assume so.
        """
        files = [self._live / path for path in self._new_builds_own]
        for source in [file for file in files if file.suffix == ".py"]:  # Python reads its cache
            files += (source.parent / "__pycache__").glob(f"{glob.escape(source.stem)}.*")
        are_noted = all(map(_forget_reads, files))
        yield
        self.new_code_was_read = not are_noted or any(map(_was_read, files))


def _listing(build: Target) -> set[tuple[str, bool, bool]]:
    return {(file.path, file.executable, bool(file.content)) for file in build.files}


def _forget_reads(file: Path) -> bool:
    """Returns whether the next read of this file will show."""
    try:
        times_ns = (0, file.stat().st_mtime_ns)
        os.utime(file, ns=times_ns)
        with file.open("rb", buffering=0) as stream:
            stream.read(1)
        is_noted = _was_read(file)
        os.utime(file, ns=times_ns)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return is_noted


def _was_read(file: Path) -> bool:
    try:
        return file.stat().st_atime_ns != 0
    except OSError:
        return False


def _stamps_in(top: Path) -> _Stamps:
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


def _inodes_in(folder: Path) -> _Stamps:
    return _inodes(_stamps_in(folder))


def _inodes(stamps: _Stamps) -> _Stamps:
    return {path: _Stamp(stamp.inode) for path, stamp in stamps.items()}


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
