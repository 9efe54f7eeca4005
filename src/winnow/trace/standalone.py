"""A file that holds both a trace and the large build that it names, so that it needs nothing else.

    MAGIC, the trace's length in 8 bytes, the trace, the archive of the build

Reading such a file stores the build with the others on this machine, and gives the plain trace.
"""

import shutil
from pathlib import Path
from typing import BinaryIO

from winnow.trace.saving import save, saving
from winnow.trace.targets import bundles
from winnow.trace.targets.target import Bundle

MAGIC = b"\x89WINNOW+"


def write_standalone(trace: bytes, bundle: Bundle | None, path: Path) -> None:
    if bundle is None:
        save(path, trace)
        return
    with bundles.require_archive(bundle).open("rb") as archive, saving(path) as stream:
        stream.write(MAGIC + len(trace).to_bytes(8) + trace)
        shutil.copyfileobj(archive, stream)


def keep_enclosed_bundle(stream: BinaryIO, bundle: Bundle | None) -> None:
    """Stores on this machine the controller's build that follows the trace in a standalone trace
    file. The stream must be positioned just past the trace.
    """
    if bundle is None or bundles.archive_of(bundle).exists():
        return
    with bundles.draft_file() as draft:
        with draft.open("wb") as copy:
            shutil.copyfileobj(stream, copy)
        bundles.keep_archive(draft, bundle)
