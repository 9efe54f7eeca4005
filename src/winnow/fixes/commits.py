"""The commits of a git repository, as builds to bisect.

They are checked out and built in a clone, so the user's own files and branch are never touched.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import tomllib
from contextlib import suppress
from pathlib import Path

from winnow.testbed.system.reaper import descendants, send_signal
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import read_text
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target

_LINES_OF_A_FAILED_BUILD = 5
# A file of the year 2000 is older than any template from which `make` would make it.
_LONG_AGO_UNIX_S = 946_684_800
# These hold settings, such as `safe.directory`, and name no repository.
_SETTINGS = ("GIT_CONFIG_PARAMETERS", "GIT_CONFIG_COUNT")


class Repository:
    def __init__(self, folder: Path, scratch: Path) -> None:
        """Opens the git repository that contains `folder`, whose commits are built in `scratch`."""
        _forget_the_callers_repository(folder)
        self._top = Path(_git(folder, "rev-parse", "--show-toplevel"))
        # A target with no `name` is called after its folder.
        self._clone = scratch / "clone" / self._top.name
        self._cloned_ns = 0

    def commit_of(self, revision: str) -> str:
        try:
            return _git(self._top, "rev-parse", "--verify", "-q", f"{revision}^{{commit}}")
        except BadInputError:
            raise BadInputError(f"{revision} is no commit of the repository {self._top}") from None

    def leading_to(self, last: str, after: str, *others: str) -> list[str]:
        """Lists the commits up to `last` that `after` and the `others` lack, oldest first, behind
        the one on which they build. That one need not be `after`, which may be on another branch.

        It follows first parents only, so a merge stands for the whole branch that it brought in.
        The list is empty if `after` lacks none.
        """
        words = ("rev-list", "--first-parent", "--reverse", last, "--not", after, *others)
        commits = _git(self._top, *words).split()
        return [*self._parents_of(commits[0])[:1], *commits] if commits else []

    def merged_by(self, commit: str, good: str) -> list[list[str]]:
        """Lists the commits of each branch that this commit merged, behind the one where it began.

        It goes back no further than `good`. There are none if the commit is not a merge.
        """
        parents = self._parents_of(commit)
        return [*filter(None, (self.leading_to(tip, parents[0], good) for tip in parents[1:]))]

    def came_with(self, merge: str, commit: str) -> bool:
        """Whether the merge brought this commit in, so that its first parent lacks it."""
        return bool(self.leading_to(commit, self._parents_of(merge)[0]))

    def _parents_of(self, commit: str) -> list[str]:
        return _git(self._top, "rev-parse", f"{commit}^@").split()

    def describe(self, commit: str) -> str:
        words = "log", "-1", "--encoding=UTF-8", "--format=%h (%s)", "--abbrev=10", commit
        return os.fsencode(_git(self._top, *words)).decode(errors="replace")

    def path_of(self, target_file: Path) -> Path:
        """Gives the path of a target file, relative to the top of the repository.

        Links within the repository are kept in it, since they may lead elsewhere in other commits.
        """
        path = (target_file / "target.toml" if target_file.is_dir() else target_file).absolute()
        if not path.resolve().is_relative_to(self._top):
            raise BadInputError(f"{target_file} is outside the repository {self._top}")
        for folder in reversed(path.parents):
            rest = path.relative_to(folder)
            if folder.resolve().is_relative_to(self._top) and ".." not in rest.parts:
                return folder.resolve().relative_to(self._top) / rest
        return path.resolve().relative_to(self._top)

    def find_target(self, recorded: Target) -> Path:
        """Finds the repository's target file that has the trace's project or name.

        Of several, it takes the one with the same `env`.
        """
        listed = _git(self._top, "ls-files", "-z", "-co", "--exclude-standard", "*.toml")
        targets = _targets_among(self._top, listed)
        named = {path: it for path, it in targets.items() if _is_named_as(recorded, it)}
        found = [path for path in named if named[path].env == recorded.env] or list(named)
        if len(found) != 1:
            raise BadInputError(
                f"{len(found)} target files under {self._top} are named {recorded.filed_under!r} "
                "(say which one to use, with --target)"
            )
        return found[0]

    def build(self, commit: str, target_file: Path, command: str | None) -> Path:
        """Checks the commit out, builds it, and returns its target file.

        Raises BadInputError if it does not build.
        """
        # The build may make the target file, and would take today's for one that is up to date.
        self._check_out(commit)
        failure = self._run(command)
        path, todays = self._place_of(target_file), self._top / target_file
        if not path.exists() and (former := self._former_place(commit, target_file)):
            path = former
        elif todays.exists() and not path.exists():  # the bug may be older than the use of Winnow
            self._check_out(commit)  # and the build may need that file, or change it
            path = self._place_of(target_file)
            if not self._is_in_the_clone(path):
                raise BadInputError(f"its {target_file} is behind a link that leads nowhere")
            path.resolve().parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(todays, path)
            os.utime(path, (_LONG_AGO_UNIX_S, _LONG_AGO_UNIX_S))
            failure = self._run(command)
        if failure:
            raise BadInputError(failure)
        return path

    def _former_place(self, commit: str, target_file: Path) -> Path | None:
        """Where the clone has the target file under another name, if it has been moved since."""
        words = "diff", "-z", "--name-only", "--no-renames", "--diff-filter=D", commit
        gone = _targets_among(self._clone, _git(self._top, *words, "--", "*.toml"))
        gone = {at: it for at, it in gone.items() if not self._stood_beside(at, target_file)}
        if not gone:
            return None
        todays = _targets_among(self._top, str(target_file)).values()
        alike = [at for at, it in gone.items() if any(_is_named_as(each, it) for each in todays)]
        alike = [at for at in alike if at.name == target_file.name] or alike
        if len(alike) != 1:
            names = " or ".join(map(str, alike or gone))
            raise BadInputError(f"it has no {target_file}, which may or may not have been {names}")
        return self._clone / alike[0]

    def _stood_beside(self, gone: Path, other: Path) -> bool:
        """Whether the other file was already there when this one was deleted."""
        words = "log", "-1", "--no-renames", "--diff-filter=D", "--format=%H", "--", str(gone)
        deletion = _git(self._top, *words)
        return bool(deletion and _git(self._top, "ls-tree", f"{deletion}^", "--", str(other)))

    def _check_out(self, commit: str) -> None:
        # In a used clone, another commit's submodules and outputs would be judged with this one.
        remove_folder(self._clone)
        _git(self._top, "clone", "--quiet", "--shared", "--no-checkout", ".", str(self._clone))
        _git(self._clone, "checkout", "--quiet", "--force", "--detach", commit)
        self._cloned_ns = self._clone.stat().st_ctime_ns

    def _run(self, command: str | None) -> str:
        """Runs the build command in the clone, and says why it failed, if it did."""
        if not command:
            return ""
        # A pipe would stay open for as long as any daemon that the build has left behind.
        with tempfile.TemporaryFile() as log:
            built = subprocess.Popen(
                command,
                shell=True,
                executable=shutil.which("bash"),  # as in the GitHub Action, or else /bin/sh
                cwd=self._clone,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
            )
            try:
                built.wait()
            except BaseException:  # Ctrl-C, or the end of its time
                send_signal([built.pid, *descendants(built.pid)], signal.SIGKILL)
                built.wait()
                raise
            log.seek(0)
            output = log.read().decode(errors="replace").splitlines()
        tail = "".join(f"\n    {line}" for line in output[-_LINES_OF_A_FAILED_BUILD:])
        return f"its build exited with status {built.returncode}{tail}" if built.returncode else ""

    def _place_of(self, target_file: Path) -> Path:
        """Where the clone has the target file, or would have it.

        The commit's own links lead there. Today's count only if it has none that stay in the clone.
        """
        own, todays = self._clone / target_file, self._clone / self._behind_links(target_file)
        usable = [path for path in (own, todays) if self._is_in_the_clone(path)]
        if not usable:
            return own
        is_led_elsewhere = own.resolve() != self._clone.resolve() / target_file
        return usable[0] if own.exists() or is_led_elsewhere else usable[-1]

    def _is_in_the_clone(self, path: Path) -> bool:
        return path.resolve().is_relative_to(self._clone.resolve())

    def _behind_links(self, target_file: Path) -> Path:
        """Where a path leads today, unless that is outside. Both are relative to the top."""
        path = (self._top / target_file).resolve()
        return path.relative_to(self._top) if path.is_relative_to(self._top) else target_file

    def doubt_about(self, path: Path, target: Target, command: str | None) -> str:
        """Says why the commit just built may run a program that was made from today's source.

        Nothing in a target shows all that its processes start or load. So only a build command can
        answer for that, and `true` says that nothing is built. But what another command leaves
        untouched in today's working tree is today's.
        """
        if not command:
            return "no build command was given"
        bundle = tomllib.loads(read_text(path, "target")).get("bundle", "")
        names = (bundle, *(file.path for file in target.files))
        places = ((path.parent / name).resolve() for name in names)
        outside = (place for place in places if not self._is_in_the_clone(place))
        todays = (
            None if command == "true" else next(filter(self._is_left_as_it_is_today, outside), None)
        )
        return f"its build has left {todays} as it is" if todays else ""

    def _is_left_as_it_is_today(self, place: Path) -> bool:
        return place.is_relative_to(self._top) and all(
            each.lstat().st_ctime_ns < self._cloned_ns for each in (place, *place.rglob("*"))
        )


def _targets_among(top: Path, listed: str) -> dict[Path, Target]:
    """Loads those of the files that `git -z` has listed which are target files."""
    targets = {}
    for path in map(Path, filter(None, listed.split("\0"))):
        with suppress(BadInputError):
            targets[path] = load_target(top / path)
    return targets


def _is_named_as(recorded: Target, target: Target) -> bool:
    return target.name == recorded.name or target.filed_under == recorded.filed_under


def _forget_the_callers_repository(folder: Path) -> None:
    """Takes GIT_DIR and its kin out of this process's environment, for good.

    git sets them for an alias or a hook. They would turn every git command on the user's own files:
    ours, the build command's, and those in a target's `install` or `prepare`.
    """
    for name in _git(folder, "rev-parse", "--local-env-vars").split():
        if name not in _SETTINGS:
            os.environ.pop(name, None)


def _git(folder: Path, *words: str) -> str:
    try:
        done = subprocess.run(["git", *words], cwd=folder, capture_output=True)
    except OSError as error:
        raise BadInputError(f"git cannot be run: {error.strerror} (install it)") from error
    if done.returncode:
        complaint = done.stderr.decode(errors="replace").strip()
        raise BadInputError(f"git {words[0]} failed in {folder}: {complaint}")
    return os.fsdecode(done.stdout).strip()
