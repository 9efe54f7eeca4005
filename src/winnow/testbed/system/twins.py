"""Keeps two folders alike by hard links, so that a file in both is one file."""

import os
from contextlib import suppress
from pathlib import Path

from winnow.trace.removal import remove_folder

A_FOLDER = -1  # in the place of an inode, since folders cannot be linked

Inodes = dict[str, int]  # by relative paths, as text, since a target may have thousands of files


def carry(source: Path, to: Path, before: Inodes, now: Inodes) -> set[str]:
    """Makes in one folder the changes that have been made in another, and returns their paths."""
    changed = {path for path, _ in before.items() ^ now.items()}
    # Removals come first, while no link that has replaced a folder can lead them elsewhere.
    for path in (*sorted(changed - now.keys(), reverse=True), *sorted(changed & now.keys())):
        # The controller goes on running, and may have changed a file since it was seen.
        with suppress(FileNotFoundError, NotADirectoryError, FileExistsError):
            remove(to / path)
            if now.get(path) == A_FOLDER:
                (to / path).mkdir()
            elif path in now:
                os.link(source / path, to / path, follow_symlinks=False)
    return changed


def inodes_in(top: Path) -> Inodes:
    inodes, folders = {}, [""]
    for folder in folders:
        with suppress(OSError), os.scandir(top / folder) as entries:
            for entry in entries:
                if not entry.is_dir(follow_symlinks=False):
                    inodes[folder + entry.name] = entry.inode()
                elif entry.name != "__pycache__":  # which holds one side's own code
                    inodes[folder + entry.name] = A_FOLDER
                    folders.append(f"{folder}{entry.name}/")
    return inodes


def remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        remove_folder(path)
    else:
        path.unlink(missing_ok=True)
