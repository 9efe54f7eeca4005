"""The two working folders of an upgrade whose builds have different `files`.

Each build needs its own files under the same names, so each has a {here}. All else in them is
shared by hard links, which are brought up to date before each input and each command:

    path            the old build's   the new build's
    controller.py   its own           its own           the builds differ in it
    acl.yaml        one file for both                   they do not
    control.sock    one file for both                   the run has made it

In between, a build does not see the names that the other makes or removes. That is harmless unless
it is running then. If it is, it may have missed something, and its failure gives no verdict.
"""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from winnow.builds.working_trees import is_own_code
from winnow.testbed.system.twins import A_FOLDER, Inodes, carry, inodes_in
from winnow.trace.targets.target import OLD_BUILDS_FOLDER, Target
from winnow.trace.targets.target_file import unpack_files

_OF_SCRIPTS = {".py", ".js", ".lua", ".rb", ".sh"}


class UpgradeFolders:
    def __init__(self, target: Target, here: Path) -> None:
        """Writes the old build's files. `here` must have the new build's."""
        self._new = self.old = here
        self._has_old_build = bool(old := target.old_build)
        self._shipped = {file.path.removeprefix(f"{OLD_BUILDS_FOLDER}/") for file in target.files}
        self._missed: dict[Path, str] = {}  # by the folder of the build that may have missed it
        self._prepared_program = self.why_old_code_runs = ""
        if not old or {*old.files} == {*target.own_files}:
            return
        self.old = here.with_name("old-target")
        unpack_files(old, self.old)
        self._apart = {file.path for file in {*old.files} ^ {*target.own_files}}
        for folder, files in ((here, target.own_files), (self.old, old.files)):
            for script in (folder / file.path for file in files if file.path.endswith(".py")):
                script.with_name("__pycache__").mkdir(exist_ok=True)  # or that would be a change
        before, after = inodes_in(self.old), inodes_in(here)
        self._apart |= before.keys() ^ after.keys()  # folders that only one build has
        carry(here, self.old, self._shareable(self.old), self._shareable(here))
        self._known = {folder: self._shareable(folder) for folder in (here, self.old)}
        self._stamps = {folder: self._stamps_in(folder) for folder in self._known}

    def note_prepared(self) -> None:
        """Looks for a program that the old build's `prepare` has made. No upgrade makes it anew."""
        run = self._new.parent
        folders = (self.old, *run.glob("state-*"), *run.glob("data-*"))
        for folder in folders if self._has_old_build else ():
            for name in inodes_in(folder).keys() - (self._shipped if folder == self.old else ()):
                path = folder / name
                # Settings in a state folder are often written in the controller's own language.
                is_settings = path.suffix in _OF_SCRIPTS and folder != self.old
                if path.is_file() and not (path.is_symlink() or is_settings) and is_own_code(path):
                    self._prepared_program = path.name

    def note_upgrade(self) -> None:
        if self._prepared_program:
            self.why_old_code_runs = (
                f'the new build got the program "{self._prepared_program}" from the old one\'s '
                "`prepare` (make it in `install`)"
            )

    def share(self, in_use: Collection[Path]) -> None:
        """Gives each folder the other's changes. `in_use` has those in which a process lives."""
        if self.old == self._new:
            return
        both = (self.old, self._new), (self._new, self.old)
        for folder, other in both:
            changes = self._stamps[folder].items() ^ self._stamps_in(folder).items()
            if changes and other in in_use:
                self._missed.setdefault(other, max(changes)[0] or ".")
        for folder, other in both:
            self._pass_on(folder, other)
        self._stamps = {folder: self._stamps_in(folder) for folder in self._known}

    def _pass_on(self, source: Path, to: Path) -> None:
        def among_the_changed(inodes: Inodes) -> Inodes:
            return {path: inodes[path] for path in changed & inodes.keys()}

        before, now = self._known[source], self._shareable(source)
        changed = {path for path, _ in before.items() ^ now.items()}
        for path in changed & now.keys():  # it may lie in a folder that only one build has
            with suppress(OSError):
                (to / path).parent.mkdir(parents=True, exist_ok=True)
        carry(source, to, among_the_changed(self._shareable(to)), among_the_changed(now))
        unchanged = {path: it for path, it in self._known[to].items() if path not in changed}
        self._known = {source: now, to: unchanged | among_the_changed(self._shareable(to))}

    def doubt(self, crashed: Collection[Path]) -> str:
        """Says so if a build may have failed only because it has a folder of its own. `crashed` has
        the folder of each process that has crashed, and is empty for any other violation.
        """
        for folder, name in self._missed.items():
            if folder in crashed or not crashed:
                return (
                    f'something has written "{name}" in one build\'s {{here}}, where the other did '
                    "not see it at once (keep that file in {state_dir})"
                )
        return ""

    def _shareable(self, folder: Path) -> Inodes:
        return {path: it for path, it in inodes_in(folder).items() if path not in self._apart}

    def _stamps_in(self, folder: Path) -> dict[str, tuple[int, int]]:
        """A folder's time also shows a name that has come and gone, as a lock's does."""
        stamps = {}
        for path, inode in {"": A_FOLDER, **inodes_in(folder)}.items():
            is_its_own = inode == A_FOLDER or path in self._apart
            with suppress(OSError):
                stamps[path] = inode, (folder / path).lstat().st_mtime_ns if is_its_own else 0
        return stamps
