"""A file that holds both a trace and the large builds that it names, so that it needs nothing else.

    MAGIC, the trace's length in 8 bytes, the trace, the archive of each build

Reading such a file stores the builds with the others on this machine, and gives the plain trace.
"""

import shutil
from pathlib import Path
from typing import BinaryIO

from winnow.builds import bundles
from winnow.builds.store import draft_file
from winnow.trace.saving import save, saving
from winnow.trace.targets.target import Bundle

MAGIC = b"\x89WINNOW+"
_PIECE_BYTES = 2**20


def write_standalone(trace: bytes, named: list[Bundle], path: Path) -> None:
    if not named:
        save(path, trace)
        return
    archives = [*map(bundles.require_archive, named)]
    with saving(path) as stream:
        stream.write(MAGIC + len(trace).to_bytes(8) + trace)
        for archive in archives:
            with archive.open("rb") as source:
                shutil.copyfileobj(source, stream)


def keep_enclosed_bundles(stream: BinaryIO, named: list[Bundle]) -> None:
    """Stores on this machine the controller's builds that follow the trace in a standalone trace
    file. The stream must be positioned just past the trace.
    """
    for number, bundle in enumerate(named):
        if all(map(bundles.has_archive, named[number:])):
            return
        with draft_file() as draft:
            with draft.open("wb") as copy:
                while piece := stream.read(min(bundle.size_bytes - copy.tell(), _PIECE_BYTES)):
                    copy.write(piece)
            if number and not draft.stat().st_size:
                return  # an earlier version enclosed only the first
            bundles.keep_archive(draft, bundle)
