"""Makes the working folders of an upgrade's two builds behave as one.

Each build needs its own files under the same names, so each has a {here} unless those are equal.
All else that is made in one folder gets a link in the other, before each command and upgrade. Where
that is not enough, the run gets no verdict.
"""

import os
import re
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from winnow.builds.working_trees import is_own_code
from winnow.testbed.system.folder_news import OPENED, FolderNews
from winnow.testbed.system.poller import Poller
from winnow.trace.targets.target import OLD_BUILDS_FOLDER, Target

_NEVER_SHARED = {OLD_BUILDS_FOLDER, "__pycache__"}  # the second holds one build's code
_OF_SCRIPTS = {".py", ".js", ".lua", ".rb", ".sh"}
_COMPLAINT_OF_A_LINK = re.compile(
    r"sym(?:bolic )?link|\b(?:ELOOP|ENOTDIR)\b|not a (?:dir|directory|regular|socket)\b", re.I
)
_COMPLAINT_OF_A_LACK = re.compile(r"no ?such ?file|not ?found|not exist|\bENOENT\b", re.I)


class WorkingFolders:
    def __init__(self, target: Target, here: Path) -> None:
        self._old_build = old = target.old_build
        self._new = self.old = here
        its_files = {it for it in target.files if not it.path.startswith(f"{OLD_BUILDS_FOLDER}/")}
        if old and {*old.files} != its_files:
            self.old = here / OLD_BUILDS_FOLDER
            self.old.mkdir(exist_ok=True)
        files = {here / file.path for file in target.files} if old else set()
        self._shipped = files | {folder for path in files for folder in path.parents}
        self._links: dict[Path, Path] = {}  # those that Winnow has made, with where each leads
        self._news: FolderNews | None = None
        self._stale: set[Path] = set()  # files whose links the other build has removed or replaced
        self._opened_stale: set[Path] = set()
        self._before_command: dict[Path, int] | None = None
        self._missed = self._prepared_program = ""
        self.why_old_code_runs = ""

    def note_prepared(self) -> None:
        """Looks for a program that the old build's `prepare` has made. No upgrade makes it anew."""
        run = self._new.parent
        folders = (self.old, *run.glob("state-*"), *run.glob("data-*")) if self._old_build else ()
        for path in (each for folder in folders for each in folder.rglob("*")):
            is_made = not (
                path in self._shipped or path.is_symlink() or "__pycache__" in path.parts
            )
            # Settings in a state folder are often written in the controller's own language.
            is_settings = path.suffix in _OF_SCRIPTS and self.old not in path.parents
            if is_made and path.is_file() and is_own_code(path) and not is_settings:
                self._prepared_program = path.name

    def note_upgrade(self, poller: Poller, *, is_of_all: bool) -> None:
        """If all processes are upgraded at once, the new build gets the files themselves."""
        if is_of_all:
            self.share()
            for link, path in list(self._links.items()):
                if path.is_relative_to(self.old) and link.is_symlink():
                    self._remove(link)
                    with suppress(OSError):  # a folder that is read-only stays, and is linked again
                        path.rename(link)
        if self.old != self._new and not self._news:
            folders = {it for it in self._shipped if it.is_relative_to(self._new) and it.is_dir()}
            with suppress(OSError):  # the user has too many such watches
                news = self._news = FolderNews({*folders, self.old, self._new})
                poller.watch(news.descriptor, partial(self._follow, news))
        self.share()
        if self._prepared_program:
            self.why_old_code_runs = (
                f'the new build got the program "{self._prepared_program}" from the old one\'s '
                "`prepare` (make it in `install`)"
            )

    def share(self) -> None:
        for link, path in list(self._links.items()):
            if not (os.path.lexists(link) and os.path.lexists(path)):
                self._remove(link)
        for top in (self.old, self._new):
            for path in {*self._entries_of(top)} - self._shipped:
                self._link_to(path)

    def _follow(self, news: FolderNews) -> None:
        for path, kind in news.read():
            if kind & OPENED:
                self._opened_stale |= self._stale & {path}
            elif path in self._links and not path.is_symlink():
                self._stale.add(self._links[path])

    def _folder_of(self, path: Path) -> Path:
        return self.old if path.is_relative_to(self.old) else self._new

    def _twin_of(self, path: Path) -> Path:
        if path.is_relative_to(self.old):
            return self._new / path.relative_to(self.old)
        return self.old / path.relative_to(self._new)

    def _link_to(self, path: Path) -> None:
        link = self._twin_of(path)
        with suppress(FileExistsError, NotADirectoryError):
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(path)
            self._links[link] = path

    def _remove(self, link: Path) -> None:
        del self._links[link]
        if link.is_symlink():
            link.unlink(missing_ok=True)

    def close(self) -> None:
        if self._news:
            self._news.close()

    def _entries_of(self, top: Path) -> Iterator[Path]:
        """All in one build's shipped folders, but for those folders and Winnow's links."""
        folders = [top] if self.old != self._new else []
        for path in (each for folder in folders for each in folder.glob("*")):
            if path.name in _NEVER_SHARED or path in self._links:
                continue
            if path in self._shipped and path.is_dir():
                folders.append(path)
            else:
                yield path

    @contextmanager
    def watching_a_command(self) -> Iterator[None]:
        """For an input's command at a machine that still runs the old build."""
        self.share()
        self._before_command = self._versions()
        try:
            yield
        finally:
            self._missed, self._before_command = self._missed_file(), None
            self.share()

    def _versions(self) -> dict[Path, int]:
        versions = {}
        for path in self._entries_of(self._new):
            with suppress(OSError):
                status = path.lstat()  # the old build sees edits of a linked file
                versions[path] = status.st_mtime_ns if path in self._shipped else 0
        return versions | {link: 0 for link in self._links if not link.is_symlink()}

    def _missed_file(self) -> str:
        before = self._before_command
        changes = () if before is None else before.items() ^ self._versions().items()
        return self._missed or min((path.name for path, _ in changes), default="")

    def _lacked_in(self, folder: Path, last_words: str) -> set[str]:
        """The files that a log calls missing, and that only the other build's folder has."""
        complaints = " ".join(filter(_COMPLAINT_OF_A_LACK.search, last_words.splitlines()))
        others = self._entries_of(self._new if folder == self.old else self.old)
        unlinked = {
            it.name for it in others if not (it in self._shipped or self._twin_of(it).exists())
        }
        return unlinked.intersection(re.findall(r"[\w.+@-]+", complaints))

    def doubt(self, last_words: Mapping[Path, str]) -> str:
        """Says so if a build may have failed only because it has a folder of its own. It takes the
        folder of each crashed process, with the end of that one's log.
        """
        if self._news:
            self._follow(self._news)
        cut = (path for link, path in self._links.items() if not link.is_symlink())
        stale = self._opened_stale if self._news else filter(Path.exists, cut)
        names = (path.name for path in stale if self._folder_of(path) in last_words)
        lacked = (name for each in last_words.items() for name in self._lacked_in(*each))
        if name := self._missed_file() or min([*names, *lacked], default=""):
            return (
                f'something has written "{name}" in one build\'s {{here}}, where the other did not '
                "see it in time (keep that file in {state_dir})"
            )
        if self._links and any(map(_COMPLAINT_OF_A_LINK.search, last_words.values())):
            return (
                "its {here} has only links to what the other build has made (keep such files in "
                "{state_dir})"
            )
        return ""
