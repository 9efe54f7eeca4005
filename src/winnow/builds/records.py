"""The parts of a build that a target holds or names."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

from msgspec import UNSET, Struct, UnsetType

from winnow.trace.flaws import limited

MAX_BUNDLE_BYTES = 32 * 2**30

_BundleBytes = Annotated[int, limited("is too large for a bundle", ge=0, le=MAX_BUNDLE_BYTES)]


class TargetFile(Struct, frozen=True):
    path: str  # relative, and never leading out of the target's folder
    content: bytes
    executable: bool = False


class Bundle(Struct, frozen=True):
    """A build too large to travel in each trace: an archive of a folder, named by its hash."""

    blob_id: Annotated[str, limited("is no hash", pattern=r"^[0-9a-f]{64}\Z")]
    size_bytes: _BundleBytes
    unpacked_bytes: _BundleBytes


class Image(Struct, frozen=True):
    """The container image that a process runs from."""

    bundle: Bundle  # its merged layers
    variables: dict[str, str]  # of its environment. Braces in them are no placeholders
    folder: str  # in which the process starts
    mounts: dict[str, str] = {}  # what lies at each of these paths, such as {data_dir}
    volumes: tuple[str, ...] | UnsetType = UNSET  # the folders in which it says that it keeps data
    stop_signal: Annotated[int, limited("is no signal", ge=1, le=64)] | UnsetType = UNSET


class UnfrozenFiles(Struct, frozen=True, omit_defaults=True):
    """The files of working trees that a run has read, and that are no part of its build."""

    at_unix_s: float
    hashes: dict[bytes, str]  # by absolute path
    # Digests of the code beside those files, by patterns such as /opt/lib/*.py.
    neighbours: dict[bytes, str] = {}


def write_files(files: Iterable[TargetFile], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for file in files:
        path = folder / file.path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(file.content)
        path.chmod(0o755 if file.executable else 0o644)
