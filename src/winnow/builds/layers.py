"""A *layer* is a frozen folder of a build, which all runs on a machine share: an unpacked bundle,
or what an `install` command has made. Beside the folder NAME lie:

    NAME.tar.zst    its archive, from which it is repaired. A worker leaves a bundle's on the farm
    NAME.hashes     the hash of each file, link and folder
    NAME.checked    how the folder looked when it last matched those, and when to read it again
    NAME.mended     touched whenever it is repaired, so that the runs under way learn of that
    NAME.wrong      touched whenever a file is missing or has other bytes, and not merely unreadable
    NAME.damaged/   the files that were replaced, in case somebody had changed them on purpose

A layer is checked in two ways. Any program that changes a file also changes its ctime, so a look at
the files' statuses finds that, at about 4 microseconds a file. A disk's own damage shows only when
every file is read, which is therefore done as often as a budget of time allows.
Files that were added to the folder are left alone.
"""

import fcntl
import hashlib
import json
import os
import shutil
import stat
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from winnow.builds.store import draft_file, locks_folder
from winnow.trace.removal import locked

# Reading a layer back takes at most this share of one core, so a large one is read seldom.
READING_SHARE = 0.02
# So much of that time may be spent in advance, on the runs that speak against the build.
_READING_IN_RESERVE_S = 60.0


# When a check reads every file, although their statuses are unchanged: never, if the budget allows,
# or even out of the reserve, as before a failure is reported.
Reading = Literal["never", "if-due", "urgent"]
_MOST_OVERDRAWN_S = {"never": -1.0, "if-due": 0.0, "urgent": _READING_IN_RESERVE_S}
_CHUNK_BYTES = 2**16
_FOLDER, _MISSING, _UNREADABLE = "folder", "missing", "unreadable"  # in place of a hash


class _Checked(msgspec.Struct, frozen=True):
    statuses: str = ""
    at_unix_s: float = 0.0
    overdrawn_s: float = 0.0  # how far reading had then run ahead of its budget


# Stands in for NAME.checked where the folder of installs is read-only.
_unsaved_checks: dict[Path, _Checked] = {}


@dataclass(frozen=True)
class Layer:
    folder: Path

    @property
    def archive(self) -> Path:
        return self.folder.with_suffix(".tar.zst")

    @property
    def is_listed(self) -> bool:
        return self.folder.with_suffix(".hashes").exists()

    def lock(self) -> AbstractContextManager[None]:
        """Lets only one run or worker on this machine make or repair the layer at a time."""
        for folder in (locks_folder(), self.folder.parent):
            folder.mkdir(parents=True, exist_ok=True)
        return locked(locks_folder() / f"{self.folder.name}.lock", fcntl.LOCK_EX)

    def list_files(self, correct_copy: Path) -> None:
        """Notes what the layer must hold from now on. The list ends with a hash of itself."""
        whole = hashlib.sha256()
        with draft_file() as draft:
            with draft.open("w") as hashes:
                for entry in files_in(correct_copy):
                    name = entry.path.removeprefix(f"{correct_copy}/")
                    line = json.dumps([name, _hash_of(entry.path)]) + "\n"
                    whole.update(line.encode())
                    hashes.write(line)
                hashes.write(whole.hexdigest())
            draft.rename(self.folder.with_suffix(".hashes"))

    def damaged_files(self, reading: Reading) -> list[Path] | None:
        """The files that differ from the list, or None if there is no list that can be trusted."""
        last, now_unix_s = self._last_check(), time.time()
        earned_s = abs(now_unix_s - last.at_unix_s) * READING_SHARE
        overdrawn_s = max(last.overdrawn_s - earned_s, 0.0)
        try:
            statuses = self._statuses()
            if statuses == last.statuses and overdrawn_s > _MOST_OVERDRAWN_S[reading]:
                return []
            began_s = time.monotonic()
            damaged = list(self._differing())
        except (OSError, ValueError, TypeError):
            self._note_check(_Checked())
            return None
        overdrawn_s += time.monotonic() - began_s
        self._note_check(_Checked("" if damaged else statuses, now_unix_s, overdrawn_s))
        return damaged

    def repair(self, correct_copy: Path) -> None:
        """Moves in the files that differ. The folder stays in place, since runs may be using it.

        The caller must hold the lock.
        """
        self.list_files(correct_copy)
        aside = self.folder.with_suffix(".damaged")
        for path in self._differing():
            name = path.relative_to(self.folder)
            is_folder = _hash_of(str(correct_copy / name)) == _FOLDER
            needed = name if is_folder else name.parent
            with self.changing(), _real_folder(self.folder, needed) as parent:
                if is_folder:
                    continue
                with suppress(OSError):
                    (aside / name).parent.mkdir(parents=True, exist_ok=True)
                    (aside / name).unlink(missing_ok=True)
                    os.link(name.name, aside / name, src_dir_fd=parent, follow_symlinks=False)
                shutil.rmtree(name.name, ignore_errors=True, dir_fd=parent)  # if it is a folder now
                os.replace(correct_copy / name, name.name, dst_dir_fd=parent)

    @contextmanager
    def changing(self) -> Iterator[None]:
        """Marks a change before and after, for the runs that end or begin meanwhile."""
        self.folder.with_suffix(".mended").touch()
        try:
            yield
        finally:
            self.folder.with_suffix(".mended").touch()

    def note_as_wrong(self) -> None:
        with suppress(OSError):
            self.folder.with_suffix(".wrong").touch()

    def last_changed_ns(self) -> int | None:
        return self._last_touched_ns(".mended")

    def last_wrong_ns(self) -> int | None:
        return self._last_touched_ns(".wrong")

    def _last_touched_ns(self, suffix: str) -> int | None:
        with suppress(OSError):
            return self.folder.with_suffix(suffix).stat().st_mtime_ns
        return None

    def _differing(self) -> Iterator[Path]:
        whole = hashlib.sha256()
        with self.folder.with_suffix(".hashes").open() as lines:
            for line in lines:
                if line == whole.hexdigest():
                    return
                whole.update(line.encode())
                name, hashed = map(str, json.loads(line))
                if (found := _hash_of(f"{self.folder}/{name}")) != hashed:
                    if _UNREADABLE not in (found, hashed):
                        self.note_as_wrong()
                    yield self.folder / name
        raise ValueError("the list of hashes is cut short")

    def _statuses(self) -> str:
        whole = hashlib.sha256()
        for entry in files_in(self.folder):
            with suppress(FileNotFoundError):
                found = entry.stat(follow_symlinks=False)
                whole.update(os.fsencode(f"{entry.path} {found.st_ino} {found.st_ctime_ns}\0"))
        return whole.hexdigest()

    def _last_check(self) -> _Checked:
        if self.folder not in _unsaved_checks:
            with suppress(OSError, ValueError, msgspec.DecodeError):
                saved = self.folder.with_suffix(".checked").read_bytes()
                return msgspec.json.decode(saved, type=_Checked)
        return _unsaved_checks.get(self.folder, _Checked())

    def _note_check(self, check: _Checked) -> None:
        try:
            with draft_file() as draft:
                draft.write_bytes(msgspec.json.encode(check))
                draft.rename(self.folder.with_suffix(".checked"))
            _unsaved_checks.pop(self.folder, None)
        except OSError:
            _unsaved_checks[self.folder] = check


def files_in(folder: Path) -> Iterator[os.DirEntry[str]]:
    """Yields files, links and folders. It does not recurse, since folders may nest very deeply."""
    waiting = [str(folder)]
    while waiting:
        with suppress(FileNotFoundError, PermissionError), os.scandir(waiting.pop()) as entries:
            for entry in entries:
                if entry.is_dir(follow_symlinks=False):
                    waiting.append(entry.path)
                if entry.is_symlink() or entry.is_file() or entry.is_dir():
                    yield entry


@contextmanager
def _real_folder(top: Path, relative: Path) -> Iterator[int]:
    """Opens a folder, making it anew where need be. It follows no link, since a controller with no
    sandbox may have left one there for the worker to write through.
    """
    folder = os.open(top, os.O_DIRECTORY)
    try:
        for part in relative.parts:
            with suppress(OSError):
                os.unlink(part, dir_fd=folder)  # which spares only a real folder
            with suppress(FileExistsError):
                os.mkdir(part, dir_fd=folder)
            outer, folder = folder, os.open(part, os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=folder)
            os.close(outer)
        yield folder
    finally:
        os.close(folder)


def _hash_of(path: str) -> str:
    """It uses no `Path`, which would take longer than reading most files does."""
    try:
        mode = os.lstat(path).st_mode
        if stat.S_ISDIR(mode):
            return _FOLDER
        if stat.S_ISLNK(mode):
            return f"link to {Path(path).readlink()}"
        if stat.S_ISREG(mode):
            content = hashlib.sha256()
            with open(path, "rb", buffering=0) as stream:  # noqa: PTH123
                while chunk := stream.read(_CHUNK_BYTES):
                    content.update(chunk)
            return f"{'executable ' if mode & stat.S_IXUSR else ''}{content.hexdigest()}"
    except (FileNotFoundError, NotADirectoryError):
        return _MISSING
    except OSError:
        return _UNREADABLE
    return "another kind of file"
