"""Notices when a frozen build reads code from a working tree, and that code has changed.

Say that a start script runs /home/ann/project/lib/routes.py, which is in neither `files` nor the
bundle. The recording notes that file's hash. A week later Ann has edited it, and a replay passes.
That replay has not run the recorded build, so it is no evidence about that build.

Only files that a run really opens count, so the controller sees its machine as it always does.
Files that it also writes are its logs and its data. In a git repository every other file counts,
and elsewhere only programs and libraries do. See journal/a-build-is-a-frozen-tree.md.
"""

import os
import stat
import sys
import time
from collections import Counter
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

from winnow.builds.archive import real_path
from winnow.builds.records import UnfrozenFiles
from winnow.builds.store import installs_folder
from winnow.trace.hashing import blob_id, digest

_SYSTEMS_FOLDERS = ("/usr/", "/lib/", "/lib64/", "/bin/", "/sbin/", "/etc/", "/snap/", "/nix/")
_CODE_SUFFIXES = {
    f".{it}" for it in ("py", "pyc", "sh", "jar", "class", "js", "rb", "pl", "pm", "lua")
}
# A larger file that no run has opened is known by its size and its time of modification.
_LARGEST_NEIGHBOUR_TO_READ_BYTES = 2**20

_LARGEST_TABLE_BYTES = 2 * 2**20  # two such are half of what a trace's header or summary may hold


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
    read, hash_of, hashes = _read_outside(opened, runs_folder), cache(blob_id), {}
    for path, real in read.items():
        with suppress(OSError):
            hashes[os.fsencode(path)] = hash_of(real)
    kinds = sorted({_kind_of(path) for path in read if _is_named_as_code(path)})
    return UnfrozenFiles(time.time(), hashes, {os.fsencode(it): _digest_of(it) for it in kinds})


def _read_outside(opened: Mapping[Path, bool], runs_folder: Path) -> dict[Path, Path]:
    """The files that count, each with its real path. A file is listed under both of its names,
    since a link on the way may later lead to another file.
    """
    winnows = sys.prefix, sys.base_prefix, Path(__file__).parents[2], installs_folder(), runs_folder
    folders = {f"{real_path(Path(each))}/" for each in winnows} - {*_SYSTEMS_FOLDERS}
    ignored = ("/proc/", "/sys/", "/dev/", "/usr/lib/", "/usr/share/", *folders)
    # To resolve all paths would be slow.
    paths = [it for it in opened if ".." in it.parts or not str(it).startswith(ignored)]
    written = {real_path(path) for path in paths if opened[path]}
    repository_of, read = cache(_repository_of), {}
    for path in sorted({*map(_source_of, paths)}):
        real = real_path(path)
        if not (real in written or str(real).startswith(ignored) or ".git" in real.parts):
            with suppress(OSError):
                if real.is_file() and (repository_of(real.parent) or is_own_code(real)):
                    read[real] = read[path] = real
    return read


def _source_of(path: Path) -> Path:
    """Python's cached bytecode stands for its source, since each machine compiles its own."""
    if path.parent.name == "__pycache__" and path.suffix == ".pyc":
        return path.parents[1] / f"{path.name.partition('.')[0]}.py"
    return path


def _is_named_as_code(path: Path) -> bool:
    return path.suffix in _CODE_SUFFIXES or ".so" in path.suffixes


def is_own_code(path: Path) -> bool:
    """Whether a file is a program or a library, and none of the operating system's packages."""
    is_systems = str(path).startswith(_SYSTEMS_FOLDERS) and not path.is_relative_to("/usr/local")
    return not is_systems and (_is_named_as_code(path) or bool(path.stat().st_mode & stat.S_IXUSR))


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
    kinds = {os.fsencode(_kind_of(Path(os.fsdecode(name)))) for name in kept}
    neighbours = {kind: it for kind, it in read.neighbours.items() if kind in kinds}
    return UnfrozenFiles(read.at_unix_s, kept, neighbours)


def _kind_of(path: Path) -> Path:
    """A pattern for the files of this one's folder that have its suffix."""
    return path.with_name(f"*{path.suffix}")


def _digest_of(kind: Path) -> str:
    """Covers all files of that pattern. It is empty if one of them cannot be read."""
    parts: list[object] = []
    with suppress(OSError):
        for path in sorted(filter(Path.is_file, kind.parent.glob(kind.name))):
            status = path.stat()
            is_large = status.st_size > _LARGEST_NEIGHBOUR_TO_READ_BYTES
            parts += path.name, status.st_size, int(status.st_mtime) if is_large else blob_id(path)
        return digest(ascii(parts).encode())
    return ""


def first_change(recorded: UnfrozenFiles, opened: Mapping[Path, bool], runs_folder: Path) -> str:
    """Names a file that a replay has met otherwise than the recording can have. `opened` has all
    that the replay tried to open. It is empty if the replay could not be traced, which is then
    taken to have read what the recording did.

    Another machine rightly lacks some files, or has its own builds of a runtime. So a missing file
    counts only if its repository is there, or if the replay looked for it and found none of that
    name. Outside a repository, a file counts only if it is newer than the recording. So does one
    that the recording never read, unless it and its neighbours are a mere copy of what was there.
    """
    then = {Path(os.fsdecode(name)): it for name, it in recorded.hashes.items()}
    opened = opened or dict.fromkeys(filter(os.path.exists, then), False)
    now = _read_outside(opened, runs_folder)
    recorded_folders = {path.parent for path in then}
    repository_of, hash_of, digest_of = cache(_repository_of), cache(blob_id), cache(_digest_of)

    def is_changed(path: Path) -> bool:
        if path not in now:
            return not path.exists() and (
                _is_missed(path, opened) or bool(repository_of(path.parent))
            )
        is_newer = path.stat().st_ctime > recorded.at_unix_s
        is_in_a_repository = bool(repository_of(now[path].parent))
        if path in then:
            return (is_newer or is_in_a_repository) and hash_of(now[path]) != then[path]
        if not (is_newer and (is_in_a_repository or path.parent in recorded_folders or not then)):
            return False
        neighbours = recorded.neighbours.get(os.fsencode(_kind_of(path)))
        return not neighbours or neighbours != digest_of(_kind_of(path))

    for path in {**now, **then}:
        with suppress(OSError):
            if is_changed(path):
                return os.fsencode(path).decode(errors="replace")
    return ""


def _is_missed(path: Path, tried: Collection[Path]) -> bool:
    """Whether a run has looked for this file, and has found none of its name."""
    was_sought = any(it in tried and not it.exists() for it in (path, *path.parents))
    return was_sought and not any(
        it.name == path.name and it.exists() for it in map(_source_of, tried)
    )
