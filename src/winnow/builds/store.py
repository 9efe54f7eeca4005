"""The folder of installs, in which a machine keeps the builds that its runs share.

bundles/ID/            an unpacked bundle, which is a layer (see layers.py)
NAME/                  what an `install` command has made, which is a layer too
bundles/packed/HASH    which archive a folder gave, by the hash of its files' sizes and times
bundles/drafts/        files that are being written
locks/NAME.lock        held while a layer is made or repaired
"""

import os
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

INSTALLS_VARIABLE = "WINNOW_INSTALLS"
# A worker sets this for its child, since it provides and checks each build from outside.
PROVIDED_VARIABLE = "WINNOW_BUILDS_ARE_PROVIDED"
# And this, to the size of the largest layer that a run may copy within the job's limit on disk.
COPY_ROOM_VARIABLE = "WINNOW_COPY_ROOM"
# So much of the disk must stay free after a build is stored, for the runs themselves.
SPARE_BYTES = 2**30
_ABANDONED_AFTER_S = 600.0


def installs_folder() -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return Path(os.environ.get(INSTALLS_VARIABLE) or cache / "winnow" / "installs").resolve()


def spares_folder() -> Path | None:
    """Where a second copy of each bundle's archive is kept. The first may be a trace's only build,
    and people clear their caches. A folder of installs that they have named is no cache.
    """
    if os.environ.get(INSTALLS_VARIABLE):
        return None
    return Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local/share") / "winnow/bundles"


def locks_folder() -> Path:
    """No sandbox shows this folder, since whoever can read a file can also lock it."""
    return installs_folder() / "locks"


@contextmanager
def draft_file() -> Iterator[Path]:
    """Gives a temporary path for an archive that is being written, and removes it afterwards."""
    drafts = installs_folder() / "bundles" / "drafts"
    drafts.mkdir(parents=True, exist_ok=True)
    for abandoned in drafts.iterdir():
        with suppress(OSError):
            if time.time() - abandoned.stat().st_mtime > _ABANDONED_AFTER_S:
                abandoned.unlink()
    draft = drafts / secrets.token_hex(8)
    try:
        yield draft
    finally:
        draft.unlink(missing_ok=True)
