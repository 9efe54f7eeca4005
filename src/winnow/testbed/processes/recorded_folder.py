"""The folder in which a recorded invariant's command runs while another build is being judged.

In the recording, `{here}` held the old build's files and whatever the run wrote beside them. The
command must find the same now: its own script as it was, and what the new controller has written.
So it gets a folder with the old files, and a hard link to each file that the run has made or
changed. Symbolic links would not do, since `find` and `grep -r` pass over them.

The two folders are brought into step only between commands. So a command that asks the controller
for a dump does not see that file here. If a file came or went meanwhile, it is therefore run again
in the controller's own folder, where the recorded files stand in for the new ones. All this holds
for an invariant in Python too.
"""

import os
import shutil
import threading
from collections.abc import Callable, Iterator, Set
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

from winnow.testbed.processes.stand_ins import StandIns, forget_reads, was_read
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import unpack_files

_A_FOLDER = -1
_SHARED_EVERY_S = 0.1  # while a function is at work

Failure = TypeVar("Failure")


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
        self._own_before: _Stamps = {}  # as the latest `shared` block began
        self._built: set[str] = set()
        self._fell_out_of_step = False  # a file came or went during the latest `shared` block

        differing = {file.path for file in set(recorded.files) ^ set(build.files)}
        self.differing = differing
        self._stand_ins = StandIns({live / it: self.path / it for it in differing}, parent / "kept")
        # A command can tell that these differ without reading them, which leaves no sign.
        self._unlike = {live / path for path, *_ in _listing(recorded) ^ _listing(build)}
        added = differing - {file.path for file in recorded.files}
        # To hide a file may upset a controller that has yet to read it. So one that the command
        # knows nothing of is hidden only if the new build would fail otherwise.
        words = recorded.judges_words
        self._unheard_of = {live / it for it in added if self._first_new_name(it) not in words}
        # Those that the invariant names, or has been seen to read.
        self._judges_own = {live / it for it in differing if Path(it).name in words}
        self._awaits_prepare = bool(
            recorded.prepare or any(it.prepare for it in recorded.processes)
        )
        self._live_was_renewed = False

        # Programs that the recorded `prepare` left in {state_dir}, if the new one makes others.
        self.programs_of_state = StandIns({}, parent / "kept-programs")

    def _first_new_name(self, path: str) -> str:
        """The name of an added file, or of the added folder that it is in."""
        missing = (it for it in (Path(path), *Path(path).parents) if not (self.path / it).exists())
        return [Path(path), *missing][-1].name

    def keep_built(self, path: str) -> None:
        """Keeps a program that has been built here, whatever the new build makes by that name."""
        self._built.add(path)
        self._stand_ins.originals[self._live / path] = self.path / path
        self._judges_own.add(self._live / path)

    def note_own_prepare(self) -> None:
        """Call it once the recorded `prepare` has run here. A path that it has written into a file
        must lead to the controller's folder, as it did in the recording.
        """
        self._awaits_prepare = False
        for file in (self.path / path for path in self.differing):
            if (text := _content(file)) and b"\0" not in text and bytes(self.path) in text:
                file.write_bytes(text.replace(bytes(self.path), bytes(self._live)))

    def note_prepared(self) -> None:
        """Call it once the new build has been prepared, and before its controller starts."""
        programs = self.programs_of_state.originals
        for file in [it for it in programs if _content(it) == _content(programs[it])]:
            del programs[file]
        for original in self._stand_ins.originals.values():
            forget_reads(original)
        self._overlook_prepare(self.differing)

    def _overlook_prepare(self, paths: Set[str]) -> None:
        """A file of the new build is still its own once its `prepare` has edited it."""
        now = _stamps_in(self._live)
        if self._awaits_prepare:  # the recorded files may be mere templates
            paths = set()
        for path in paths:
            self._live_before.pop(path, None)
        self._live_before |= {path: now[path] for path in paths & now.keys()}
        self._stand_ins.watch()
        self.programs_of_state.watch()

    @contextmanager
    def preparing_again(self) -> Iterator[None]:
        self._catch_up()
        self._unlink()
        self.programs_of_state.in_use()
        self._stand_ins.in_use()
        yield
        self._overlook_prepare(self.differing - self._unlinked)  # but for what the run has written

    def files_in_use(self) -> dict[str, Path]:
        """The recorded files that cannot stand in for the new build's, since the run uses those."""
        originals = (self._stand_ins.originals[file] for file in self._stand_ins.in_use())
        return {str(it.relative_to(self.path)): it for it in originals if it.is_file()}

    def ask(
        self,
        run: Callable[[], Failure | None],
        live_run: Callable[[], Callable[[], Failure | None]],
        may_retry: bool = True,
    ) -> Failure | None:
        """Runs a recorded invariant, and returns what it has found wrong, if anything.

        `run` tries it in this folder. `live_run` gives a function that tries it in the live one.
        """
        with self.shared():
            failure = run()
        if not self._fell_out_of_step or (failure and not may_retry):
            return failure
        stand_ins, originals = self._stand_ins, self._stand_ins.originals
        self._judges_own |= {file for file in originals if was_read(originals[file])}
        unlike = self._unlike if failure else self._unlike - self._unheard_of
        is_sound_here = not (failure or self._live_was_renewed)
        while True:
            run = live_run()
            with stand_ins.placed(self._judges_own | unlike):
                live_failure = run()
            more = stand_ins.were_read - stand_ins.in_use() - self._judges_own
            self._judges_own |= more
            if not more or (live_failure and not may_retry):
                if isinstance(live_failure, Exception) and is_sound_here:
                    return None  # it had missed nothing, and has tripped over the new build's files
                # The new build's own files may convict it, but never acquit it.
                return failure if failure and self._new_files_were_seen else live_failure

    @contextmanager
    def unwatched(self) -> Iterator[None]:
        """What is read within the block does not count as in use by the controller."""
        with self._stand_ins.placed(()), self.programs_of_state.placed(()):
            yield

    @contextmanager
    def kept_in_step(self) -> Iterator[None]:
        """Passes files between the two folders while a function is at work in a `shared` block.
        Nothing could stop one that waited for a dump for ever.
        """
        is_over = threading.Event()
        thread = threading.Thread(target=self._keep_in_step, args=(is_over,), daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()

    def _keep_in_step(self, is_over: threading.Event) -> None:
        """Brings in the run's files, and passes on those that the function makes. Its other changes
        wait for the end of the block.
        """
        live_before, passed_on = self._live_before, _Stamps()
        has_more = not is_over.wait(_SHARED_EVERY_S)
        while has_more:
            has_more = not is_over.is_set()
            live_now = _stamps_in(self._live)
            functions = {path for path, _ in _inodes(live_now).items() & passed_on.items()}
            self._carry(self._live, self.path, live_before, live_now, functions)
            own_now = _inodes_in(self.path)
            new = own_now.keys() - self._own_before.keys() - live_now.keys()
            made = {path: own_now[path] for path in new}
            self._carry(self.path, self._live, {}, made)
            passed_on |= made
            live_before = live_now | made
            is_over.wait(_SHARED_EVERY_S)
        # Those are the function's own doing, and go from the live folder if it has removed them.
        still_there = dict(_inodes(live_before).items() & passed_on.items())
        self._own_before |= still_there
        self._live_before |= {path: live_before[path] for path in still_there}

    @contextmanager
    def leading_to_live(self) -> Iterator[None]:
        """Within the block, this folder's path leads to the live one."""
        aside = self.path.rename(self.path.with_name("aside"))
        self.path.symlink_to(self._live)
        try:
            yield
        finally:
            self.path.unlink()
            aside.rename(self.path)

    @property
    def _new_files_were_seen(self) -> bool:
        """Whether the latest run in the live folder may have gone by any file of the new build."""
        known = self._unlike - self._unheard_of
        in_new_folders = (it for it in known if not self._stand_ins.originals[it].parent.exists())
        return bool(
            self._stand_ins.were_read or known & self._stand_ins.in_use() or any(in_new_folders)
        )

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

    def _unlink(self) -> None:
        """Leaves copies here, until a judge next needs the files. A file that is open stays the
        run's own.
        """
        for path, stamp in _stamps_in(self.path).items():
            file, copy = self.path / path, self.path.parent / "copy"
            if _is_plain_file(file, stamp) and _is_plain_file(self._live / path, stamp):
                shutil.copy(file, copy)
                copy.replace(file)
                self._unlinked.add(path)

    @contextmanager
    def importing(self) -> Iterator[None]:
        """Shares the files for a while before anything has run, so that each one which is opened
        within the block is the run's own.
        """
        with self.shared():
            yield
        self._unlink()

    def files_held_open(self) -> dict[Path, int]:
        """The inodes of the recorded files that this process has open, and that the new build has
        changed. The run does not write to those.
        """
        held = {os.path.realpath(each) for each in Path("/proc/self/fd").iterdir()}
        originals = self._stand_ins.originals.values()
        return {it: it.stat().st_ino for it in originals if os.path.realpath(it) in held}

    def _catch_up(self) -> None:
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
        self._catch_up()
        # Only inodes count. A linked file also changes when the controller writes to it, and to
        # link it back could undo a later rename.
        own_before = self._own_before = _inodes_in(self.path)
        yield
        own_now, live_now = _inodes_in(self.path), _inodes_in(self._live)
        renewed = {path for path, _ in live_now.items() ^ _inodes(self._live_before).items()}
        self._live_was_renewed = bool(renewed)
        self._fell_out_of_step = bool(renewed) or own_now != own_before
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


def _listing(build: Target) -> set[tuple[str, bool, bool]]:
    return {(file.path, file.executable, bool(file.content)) for file in build.files}


def _content(file: Path) -> bytes | None:
    return file.read_bytes() if file.is_file() else None


def _is_plain_file(file: Path, stamp: _Stamp) -> bool:
    return file.is_file() and not file.is_symlink() and file.stat().st_ino == stamp.inode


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
