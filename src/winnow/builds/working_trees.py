"""Notices when a frozen build reads code from a working tree, and that code has changed.

Say that a start script runs /home/ann/project/lib/routes.py, which is in neither `files` nor the
bundle. The recording notes that file's hash. A week later Ann has edited it, and a replay passes.
That replay has not run the recorded build, so it is no evidence about that build.

Only files that a run really opens count, so the controller sees its machine as it always does.
Files that it also writes are its logs and its data. See journal/a-build-is-a-frozen-tree.md.
"""

import os
import sys
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

from winnow.builds.archive import real_path
from winnow.builds.records import UnfrozenFiles
from winnow.builds.store import installs_folder
from winnow.trace.hashing import blob_id

_LARGEST_TABLE_BYTES = 4 * 2**20  # half of what a trace's header or summary may hold


def working_tree_of(folder: Path) -> Path | None:
    """The git repository that a target's folder is in, or else that folder."""
    return _repository_of(folder) or next(iter(_places_below_home(folder)), None)


def _repository_of(folder: Path) -> Path | None:
    return next((it for it in _places_below_home(folder) if os.path.lexists(it / ".git")), None)


def _places_below_home(folder: Path) -> list[Path]:
    """The home folder and those above it do not count, since installed software lives there too."""
    home = real_path(Path(os.path.expanduser("~")))  # noqa: PTH111 (there may be none)
    return [each for each in (folder, *folder.parents) if not home.is_relative_to(each)]


def unfrozen_among(opened: Mapping[Path, bool], runs_folder: Path) -> UnfrozenFiles:
    """`opened` has each path that a run has opened, and whether it did so for writing."""
    winnows = sys.prefix, sys.base_prefix, Path(__file__).parents[2], installs_folder(), runs_folder
    ignored = ("/proc/", "/sys/", "/dev/", *(f"{real_path(Path(each))}/" for each in winnows))
    real_paths = {
        path: real_path(path)
        for path in sorted(opened)
        if ".." in path.parts or not str(path).startswith(ignored)  # to resolve all would be slow
    }
    written = {real for path, real in real_paths.items() if opened[path]}
    repository_of, hashes = cache(_repository_of), {}
    for path, real in real_paths.items():
        if not (real in written or str(real).startswith(ignored) or ".git" in real.parts):
            with suppress(OSError):
                if real.is_file() and repository_of(real.parent):
                    # Both names are kept, since a link on the way may later lead to another file.
                    hashes[os.fsencode(real)] = hashes[os.fsencode(path)] = blob_id(real)
    return UnfrozenFiles(time.time(), hashes)


def cut_to_fit(read: UnfrozenFiles) -> UnfrozenFiles:
    """Keeps as many hashes as a trace has room for. `first_change` judges the other files by the
    times of their last change. Small folders come first, since a huge one is more likely data.
    """
    folder_of = {name: name.rpartition(b"/")[0] for name in read.hashes}
    files_in = Counter(folder_of.values())
    kept, room_bytes = {}, _LARGEST_TABLE_BYTES
    for name in sorted(read.hashes, key=lambda name: files_in[folder_of[name]]):
        room_bytes -= len(name) + len(read.hashes[name])
        if room_bytes < 0:
            break
        kept[name] = read.hashes[name]
    return UnfrozenFiles(read.at_unix_s, kept)


def first_change(recorded: UnfrozenFiles, read: UnfrozenFiles) -> str:
    """Names a file that a replay has met otherwise than the recording can have.

    A missing file counts only where its repository is, since a worker rightly has none.
    """
    for name in read.hashes | recorded.hashes:
        path = Path(os.fsdecode(name))
        with suppress(OSError):
            if name not in read.hashes:
                is_changed = not path.exists() and bool(_repository_of(path.parent))
            elif name not in recorded.hashes:
                is_changed = path.stat().st_ctime > recorded.at_unix_s
            else:
                is_changed = read.hashes[name] != recorded.hashes[name]
            if is_changed:
                return name.decode(errors="replace")
    return ""
