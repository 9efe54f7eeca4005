"""Tells the folders that Winnow has made for itself from its user's.

A name proves nothing: a user may call a folder `scratch` or `winnow-run-1` too. So Winnow puts a
mark in each folder that a later process may have to clear away, and clears away no other.
"""

import fcntl
import os
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

from winnow.trace.errors import BadInputError
from winnow.trace.removal import locked, remove_folder

MARK = ".made-by-winnow"
_OUTPUT_MARK = ".winnow-output"  # such a folder is the user's to remove, but is part of no build


def make_output_folder(folder: Path) -> None:
    """One that is there already may hold the user's own files too, and so gets no mark."""
    with suppress(FileExistsError):
        folder.mkdir(parents=True)
        (folder / _OUTPUT_MARK).touch()


def is_output_folder(folder: Path) -> bool:
    return os.path.lexists(folder / _OUTPUT_MARK)


def mark_as_own(folder: Path) -> None:
    (folder / MARK).write_bytes(_mark_of(folder))


def is_own(folder: Path) -> bool:
    """Whether Winnow has marked this very folder. A user's copy of such a folder is the user's."""
    mark = folder / MARK
    try:
        return not folder.is_symlink() and mark.is_file() and mark.read_bytes() == _mark_of(folder)
    except OSError:
        return False


def claim(folder: Path) -> None:
    """Makes and marks a folder with a fixed name, unless somebody else keeps files in it."""
    folder.mkdir(parents=True, exist_ok=True)
    if is_own(folder):
        return
    if any(each.name != MARK for each in folder.iterdir()):
        raise BadInputError(
            f"{folder} is needed for temporary files, and holds some that Winnow does not know "
            "for its own (move or remove it)"
        )
    mark_as_own(folder)


def new_own_folder(parent: Path, prefix: str, resources: ExitStack) -> Path:
    """Makes a marked folder, which counts as abandoned once `resources` are closed."""
    folder = Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
    resources.enter_context(locked(folder, fcntl.LOCK_EX))
    mark_as_own(folder)  # only now, so that nobody finds it marked and not yet locked
    return folder


def remove_abandoned(parent: Path, prefix: str) -> None:
    """Removes the folders that `new_own_folder` has made for processes that were then killed."""
    for folder in filter(is_own, parent.glob(f"{prefix}*")):
        with suppress(OSError), locked(folder, fcntl.LOCK_EX | fcntl.LOCK_NB):
            remove_folder(folder)


def _mark_of(folder: Path) -> bytes:
    return f"Winnow may delete the folder {folder.name!a}, inode {folder.stat().st_ino}.\n".encode()
