"""The judge's twin of one of the build's folders, such as {here}.

Both start as their own target's files, and both are prepared. Where they then differ, the judge
keeps its own version, so nothing that the new build brings along can make it laxer. All else is
shared by hard links, so the judge sees what the controller writes:

    path          the build's, prepared   the judge's, prepared   the run      the judge sees
    check.sh      true                    test ! -e harm                       test ! -e harm
    skip          (empty)                                                      nothing
    limits.conf   PORT=@ MOST=9           PORT=@ MOST=0           sets PORT    PORT=80 MOST=0
    harm                                                          makes it     that very file

Files are linked only before and after the judge is asked. `catch_up` tells afterwards whether it
may have missed one.
"""

import os
import re
import stat
from collections.abc import Callable
from contextlib import suppress
from difflib import SequenceMatcher
from pathlib import Path
from typing import NamedTuple

from winnow.testbed.system.twins import A_FOLDER, Inodes, carry, inodes_in, remove

_LARGEST_TEXT_BYTES = 1 << 18
_WORD = re.compile(rb"\w+|\W")


class Version(NamedTuple):
    """What a file holds, or where a symbolic link leads."""

    content: bytes
    mode: int

    @property
    def is_text(self) -> bool:
        is_small = len(self.content) <= _LARGEST_TEXT_BYTES
        return stat.S_ISREG(self.mode) and is_small and b"\0" not in self.content


class Versions(NamedTuple):
    """The two versions of one path before the controller starts. None stands for no file."""

    builds: Version | None
    judges: Version | None


def differences(live: Path, twin: Path) -> dict[str, Versions]:
    paths = inodes_in(live).keys() | inodes_in(twin).keys()
    both = ((path, Versions(_read(live / path), _read(twin / path))) for path in paths)
    return {path: pair for path, pair in both if pair.builds != pair.judges}


def without_chance(first: dict[str, Versions], second: dict[str, Versions]) -> dict[str, Versions]:
    """Keeps what the judge's `prepare` has made alike in two runs. The rest, such as a fresh key,
    must be the build's, or the controller would turn the judge away.
    """
    kept = {}
    for path in first.keys() & second.keys():
        (builds, judges), again = first[path], second[path].judges
        if builds and judges and again and judges != again and judges.is_text:
            texts = [each.content.splitlines(keepends=True) for each in (builds, judges, again)]
            if len({*map(len, texts)}) > 1:
                continue
            lines = (one if one == two else its for its, one, two in zip(*texts, strict=True))
            judges = judges._replace(content=b"".join(lines))
        if judges != builds:
            kept[path] = Versions(builds, judges)
    return kept


def are_real(found: dict[str, Versions], translate: Callable[[bytes], bytes]) -> bool:
    """Whether any difference is left once the judge's paths are translated into the build's."""
    return any(
        builds != (judges and judges._replace(content=translate(judges.content)))
        for builds, judges in found.values()
    )


class JudgeFolder:
    def __init__(self, live: Path, twin: Path, own: dict[str, Versions]) -> None:
        """The judge keeps its version of the paths in `own`, and shares the others with `live`."""
        self._live, self._twin, self._own = live, twin, own
        self._seen: dict[str, object] = {}  # the build's file at each such path, when last merged
        self._restless: set[str] = set()  # the controller replaces these even as it is judged
        parents = {str(each) for path in own for each in Path(path).parents}
        self._own_folders = {each for each in parents if not (live / each).is_dir()}
        self._shared = self._shareable(twin)
        self.catch_up()

    def catch_up(self, has_just_asked: bool = False) -> str:
        """Brings in what the run has changed, and names one such file, if there is any."""
        now = self._shareable(self._live)
        changed = carry(self._live, self._twin, self._shared, now)
        for path in changed if has_just_asked else ():
            if A_FOLDER not in (now.get(path, A_FOLDER), self._shared.get(path, A_FOLDER)):
                # A symbolic link follows that, but is no default, since `grep -r` passes over it.
                remove(self._twin / path)
                (self._twin / path).symlink_to(self._live / path)
                self._restless.add(path)
                del now[path]
        self._shared = now
        return min((*changed, *filter(self._merge, self._own)), default="")

    def give_back(self) -> None:
        """Passes the files that the judge has made or removed on to the build."""
        self._restless = {path for path in self._restless if (self._twin / path).is_symlink()}
        now, live = self._shareable(self._twin), self._shareable(self._live)
        # Where both sides have been at work, the controller's file is the one that counts.
        contested = {path for path, _ in live.items() ^ self._shared.items()}
        now = {path: inode for path, inode in now.items() if path not in contested}
        now |= {path: self._shared[path] for path in contested & self._shared.keys()}
        carry(self._twin, self._live, self._shared, now)
        self._shared = now

    def let_go(self) -> None:
        """Removes the hard links, until it next catches up."""
        folders = {path: inode for path, inode in self._shared.items() if inode == A_FOLDER}
        carry(self._live, self._twin, self._shared, folders)
        self._shared = folders

    def _shareable(self, folder: Path) -> Inodes:
        apart = self._own.keys() | self._own_folders | self._restless
        return {path: inode for path, inode in inodes_in(folder).items() if path not in apart}

    def _merge(self, path: str) -> bool:
        """Gives the judge's version of a file the run's changes. Returns whether there were any."""
        stamp = _stamp_of(self._live / path)
        if path in self._seen and stamp == self._seen[path]:
            return False
        self._seen[path] = stamp
        merged = _with_the_runs_changes(self._own[path], _read(self._live / path))
        if has_changed := merged != _read(self._twin / path):
            with suppress(NotADirectoryError, FileExistsError):  # a folder has become a file
                _write(self._twin / path, merged)
        return has_changed


def _with_the_runs_changes(prepared: Versions, now: Version | None) -> Version | None:
    """A three-way merge, word by word. What the run has overwritten is its output, and stands."""
    builds, judges = prepared
    if now == builds:
        return judges
    if not (builds and judges and now and all(each.is_text for each in (builds, judges, now))):
        return now
    base, ours, merged = (_WORD.findall(each.content) for each in (builds, judges, now))
    untouched = SequenceMatcher(None, base, [*merged]).get_matching_blocks()[:-1]
    for tag, start, end, first, last in reversed(SequenceMatcher(None, base, ours).get_opcodes()):
        around = (each for each in untouched if each.a <= start and end <= each.a + each.size)
        if tag != "equal" and (block := next(around, None)):
            merged[start - block.a + block.b : end - block.a + block.b] = ours[first:last]
    return now._replace(content=b"".join(merged))


def _stamp_of(file: Path) -> object:
    with suppress(OSError):
        found = file.lstat()
        return found.st_ino, found.st_ctime_ns, found.st_size
    return None


def _read(file: Path) -> Version | None:
    with suppress(OSError):
        mode = file.lstat().st_mode
        if stat.S_ISLNK(mode):
            return Version(bytes(file.readlink()), mode)
        if stat.S_ISREG(mode):
            return Version(file.read_bytes(), mode)
    return None


def _write(file: Path, version: Version | None) -> None:
    """A plain file is written in place, since an invariant in Python may be holding it open."""
    is_plain = version is not None and stat.S_ISREG(version.mode)
    if file.is_symlink() or not (is_plain and os.access(file, os.W_OK)):
        with suppress(IsADirectoryError):  # the judge's own folder stays
            file.unlink(missing_ok=True)
    if version and not file.is_dir():
        file.parent.mkdir(parents=True, exist_ok=True)
        if is_plain:
            file.write_bytes(version.content)
            file.chmod(version.mode)
        else:
            file.symlink_to(os.fsdecode(version.content))
