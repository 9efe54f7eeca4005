"""Locks and removes the folders that runs work in, where a controller may have written anything."""

import fcntl
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def remove_folder(folder: Path) -> None:
    """Removes a folder, and never raises. It also copes with folders that are nested thousands
    deep, or whose permissions let nobody enter.
    """
    with suppress(RecursionError):
        shutil.rmtree(folder, ignore_errors=True)
    if folder.exists():
        # Unlike Python's, these two programs have no limit on depth.
        for command in (["chmod", "-R", "u+rwx"], ["rm", "-rf"]):
            with suppress(OSError):
                subprocess.run([*command, "--", folder], stderr=subprocess.DEVNULL)


@contextmanager
def locked(path: Path, kind: int) -> Iterator[None]:
    """Holds a `flock` of this kind on a folder, or on a lock file, which is made if need be.

    The kernel drops the lock when its holder dies. So a folder that can be locked is not in use.
    """
    descriptor = os.open(path, os.O_RDONLY | (os.O_CREAT if path.suffix == ".lock" else 0), 0o666)
    try:
        fcntl.flock(descriptor, kind)
        yield
    finally:
        os.close(descriptor)
