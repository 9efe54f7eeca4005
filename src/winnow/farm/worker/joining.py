"""Lets a machine enrol itself with a pool's token, in place of the files of `winnow configure`."""

import logging
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.farm.config import Access, WorkerConfig, WorkerSettings, load_config
from winnow.farm.runtime.service import write_private
from winnow.trace.removal import remove_folder

CONFIG_FILE = "joined.json"

logger = logging.getLogger(__name__)


class _GivenFile(WorkerSettings):
    access: Access | None = None  # the farm's answer takes its place


@contextmanager
def own_folder(given: Path | None) -> Iterator[Path]:
    """Gives the folder that the user named, or else a temporary one.

    That is removed at the end, unless it holds a failing trace that the farm has not taken.
    """
    folder = given or Path(tempfile.mkdtemp(prefix="winnow-worker-"))
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    try:
        yield folder
    finally:
        if any(path.is_file() for path in folder.glob("outbox/**/*")):
            logger.warning("some failures are not handed in yet: start again with --dir %s", folder)
        elif given is None:
            remove_folder(folder)


def enrol(ask: Callable[[str], Access], folder: Path, settings_path: Path | None) -> Path:
    """Writes a worker's configuration into its folder, and gives the path of that file.

    `ask` gets the key of this folder's last enrolment, so that the machine keeps its identity.
    """
    settings = _GivenFile()
    if settings_path is not None:
        settings = load_config(settings_path, _GivenFile)
        settings = replace(settings, hide=(*settings.hide, str(settings_path.absolute())))
    path = folder / CONFIG_FILE
    access = ask(load_config(path, WorkerConfig).access.password if path.exists() else "")
    write_private(path, msgspec.json.encode(replace(settings, access=access)))
    return path
