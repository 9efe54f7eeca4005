"""Finds a file through which a run may talk to a program that lives in real time."""

import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from winnow.builds.archive import real_path

_OF_THE_KERNEL = "/proc/", "/sys/", "/dev/"
_CACHES_OF_RUNTIMES = "/__pycache__", "/hsperfdata_"  # Python and the JVM write these unasked


def shared_among(
    opened: Mapping[Path, bool], own_folders: Iterable[Path], since_unix_s: float
) -> str:
    """Names an outside file that the run has written, or that has changed while it was read.

    `opened` has each path that the run has tried to open, and whether that was for writing.
    """
    own = tuple(str(it).rstrip("/") + "/" for each in own_folders for it in (each, real_path(each)))
    for path, is_written in opened.items():
        name = os.path.normpath(path)
        is_kernels = name.startswith(_OF_THE_KERNEL) and not name.startswith("/dev/shm/")
        if is_kernels or name.startswith(own) or any(it in name for it in _CACHES_OF_RUNTIMES):
            continue
        with suppress(OSError):
            # One that is gone may have been taken by its reader, which has changed its folder.
            witness = path if path.exists() or not is_written else path.parent
            has_changed = witness.stat().st_ctime >= since_unix_s and not path.is_dir()
            is_shared = has_changed or (is_written and path.is_fifo())
            if is_shared and not f"{real_path(path)}/".startswith((*own, "/proc/")):
                return os.fsencode(name).decode(errors="replace")
    return ""
