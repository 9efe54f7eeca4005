"""Stores *bundles*: builds of a controller that are too large to be carried in every trace.
A trace names a bundle by its hash, and each machine keeps one copy of it.

A target's `bundle = "venv"` is packed once, when the target is read, and every run gets it unpacked
as `{bundle}`. The archive may be the only copy, so Winnow never deletes it. The unpacked folder is
deleted when it has been idle for long, or room is short. A worker keeps only that folder, since the
farm has the archive.
"""

import fcntl
import hashlib
import os
import re
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from urllib.parse import unquote

import msgspec

from winnow.builds import archive
from winnow.builds.layers import Layer
from winnow.builds.records import Bundle
from winnow.builds.store import (
    SPARE_BYTES,
    draft_file,
    installs_folder,
    spares_folder,
)
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id, is_blob_id
from winnow.trace.removal import locked, remove_folder
from winnow.trace.saving import CannotSaveError, saving, sync

# Before a bundle is unpacked, those that no run has used for the first of these times are deleted.
# If the disk is short of room, the second time applies. A bundle that a run holds is never deleted.
IDLE_S = (3 * 86400.0, 600.0)

# Where Python's installers note the folder from which a package is imported in place.
_PATH_LINE = re.compile(r"^(/.*?)\s*$", re.MULTILINE)
_EDITABLE = re.compile(r'"editable":\s*true')
_FILE_URL = re.compile(r'"file://(/[^"]*)"')


def unpacked_folder(bundle: Bundle) -> Path:
    return installs_folder() / "bundles" / bundle.blob_id


def layer_of(bundle: Bundle) -> Layer:
    return Layer(unpacked_folder(bundle))


def archive_of(bundle: Bundle) -> Path:
    """The path at which this machine keeps the archive of a large build. The file may not exist."""
    return layer_of(bundle).archive


def has_archive(bundle: Bundle) -> bool:
    """Whether this machine has the archive, with the right hash, if need be from its spare copy."""
    path, spares = archive_of(bundle), spares_folder()
    if _is_archive_of(bundle, path):
        _keep_spares()
        return True
    if spares and _is_archive_of(bundle, spares / path.name):
        _copy(spares / path.name, path)
        return True
    return False


def _is_archive_of(bundle: Bundle, path: Path) -> bool:
    """A damaged file is set aside, so that the bundle can be packed or fetched again."""
    with suppress(OSError):
        if blob_id(path) == bundle.blob_id:
            return True
        path.rename(path.with_suffix(".damaged"))
    return False


def _keep_spares() -> None:
    if spares := spares_folder():
        for cached in (installs_folder() / "bundles").glob("*.tar.zst"):
            with suppress(OSError, CannotSaveError):  # a user with no home can still record
                if not (spares / cached.name).exists():
                    _copy(cached, spares / cached.name)


def _copy(source: Path, destination: Path) -> None:
    destination.parent.mkdir(parents=True, exist_ok=True)
    with source.open("rb") as content, saving(destination) as copy:
        shutil.copyfileobj(content, copy)


def require_archive(bundle: Bundle) -> Path:
    if not has_archive(bundle):
        if archive_of(bundle).with_suffix(".damaged").exists():
            raise _damaged(bundle)
        raise BadInputError(
            f"this machine does not have the build's bundle {bundle.blob_id[:12]} (`winnow fetch` "
            "brings it with a trace from a farm, and `winnow export --format standalone` where the "
            "trace was made puts both in one file)"
        )
    return archive_of(bundle)


def pack_bundle(folder: Path) -> Bundle:
    """Packs a folder with a large build of a controller into an archive, and returns its hash and
    sizes. If the folder is unchanged since it was last packed, the old archive is reused.
    """
    return packed_once(_state_of(folder), partial(archive.pack, folder))


def packed_once(state: str, pack: Callable[[Path], int]) -> Bundle:
    """`pack` writes the archive, and gives its unpacked size. `state` is a hash of its source."""
    memo = installs_folder() / "bundles" / "packed" / state
    with suppress(OSError, msgspec.DecodeError):
        bundle = msgspec.json.decode(memo.read_bytes(), type=Bundle)
        if has_archive(bundle):
            return bundle
    with draft_file() as draft:
        unpacked_bytes = pack(draft)
        bundle = Bundle(blob_id(draft), draft.stat().st_size, unpacked_bytes)
        _keep(draft, bundle)
    memo.parent.mkdir(exist_ok=True)
    memo.write_bytes(msgspec.json.encode(bundle))
    return bundle


def links_into(tree: Path, folder: Path) -> Iterator[Path]:
    """Yields the links in a bundle's folder that lead to the rest of `tree`.

    A root file system means an absolute path for itself, if it has something there.
    """
    for link in (Path(each.path) for each in archive.members_of(folder) if each.is_symlink()):
        written, place = link.readlink(), archive.real_path(link)
        leads_out = archive.goes_outside(link, folder) and not archive.inner_destination(
            link, folder
        )
        is_in_tree = leads_out and place.is_relative_to(tree) and place.exists()
        if is_in_tree and not os.path.lexists(f"{folder}{written}"):
            yield link


def editable_installs_of(tree: Path, folder: Path) -> Iterator[tuple[Path, Path]]:
    """Yields each file in a bundle's folder that has Python import from it or from `tree`, as
    after `pip install --editable`, with the place to which it leads.
    """
    for entry in archive.members_of(folder):
        if not (entry.name.endswith((".pth", ".egg-link")) or entry.name == "direct_url.json"):
            continue
        if not (entry.is_file() and ("-packages" in entry.path or ".dist-info" in entry.path)):
            continue
        text = Path(entry.path).read_text(errors="replace")
        urls = _FILE_URL.findall(text) if _EDITABLE.search(text) else ()
        for written in (*_PATH_LINE.findall(text), *map(unquote, urls)):
            if "\0" in written or os.path.lexists(f"{folder}{written}"):
                continue
            place = archive.real_path(Path(written))
            if any(map(place.is_relative_to, (tree, folder))) and place.exists():
                yield Path(entry.path), place


def keep_archive(draft: Path, bundle: Bundle) -> None:
    """Stores the archive of a large build that came from a farm or from a file, after checking it
    against its hash.
    """
    _require_hash(draft, bundle)
    _keep(draft, bundle)


def is_unpacked(bundle: Bundle) -> bool:
    """Whether this machine has this large build unpacked.

    If so, the folder is also marked as recently used, which keeps it from being cleared away.
    """
    with suppress(OSError):
        os.utime(unpacked_folder(bundle))
    return unpacked_folder(bundle).is_dir()


def unpack_bundle(bundle: Bundle, source: Path) -> None:
    """Makes or repairs a bundle's layer from the archive at `source`.

    The caller must hold the layer's lock.
    """
    _require_hash(source, bundle)
    layer = layer_of(bundle)
    copy = layer.folder.with_suffix(".partial")
    remove_folder(copy)
    _make_room(layer.folder.parent, bundle.unpacked_bytes + SPARE_BYTES)
    try:
        archive.unpack(source, copy, bundle.unpacked_bytes)
        if layer.folder.exists():
            layer.repair(copy)
        else:
            layer.list_files(copy)
            os.sync()  # or a power cut could leave the folder without its files
            copy.rename(layer.folder)
    finally:
        remove_folder(copy)


def _require_hash(source: Path, bundle: Bundle) -> None:
    if blob_id(source) != bundle.blob_id:
        raise _damaged(bundle)


def _damaged(bundle: Bundle) -> BadInputError:
    return BadInputError(f"the bundle {bundle.blob_id[:12]} is damaged (copy or fetch it again)")


@contextmanager
def hold(bundle: Bundle) -> Iterator[None]:
    """Keeps an unpacked build from being deleted while a run is using it.

    It never waits for the lock. Another job's controller could hold that for ever, and while it
    does, the build cannot be deleted either.
    """
    with ExitStack() as locks:
        with suppress(BlockingIOError):
            locks.enter_context(locked(unpacked_folder(bundle), fcntl.LOCK_SH | fcntl.LOCK_NB))
        yield


def _keep(draft: Path, bundle: Bundle) -> None:
    sync(draft)
    draft.rename(archive_of(bundle))
    _keep_spares()


def _state_of(folder: Path) -> str:
    # This hash changes with any edit, because no program can set a file's ctime back.
    state = hashlib.sha256()
    for entry in archive.members_of(folder):
        found = entry.stat(follow_symlinks=False)
        state.update(repr((entry.path, found.st_ino, found.st_size, found.st_ctime_ns)).encode())
        if entry.is_symlink():
            state.update(repr(archive.inner_destination(Path(entry.path), folder)).encode())
    return state.hexdigest()


def _make_room(bundles: Path, needed_bytes: int) -> None:
    for half_deleted in bundles.glob("*.gone"):
        remove_folder(half_deleted)
    unpacked = [path for path in bundles.iterdir() if is_blob_id(path.name)]
    for folder in sorted(unpacked, key=lambda path: path.stat().st_mtime):
        is_short = shutil.disk_usage(bundles).free < needed_bytes
        with suppress(OSError):
            if time.time() - folder.stat().st_mtime > IDLE_S[is_short]:
                with locked(folder, fcntl.LOCK_EX | fcntl.LOCK_NB):
                    # It is renamed first, so that no run can take a half-deleted bundle for whole.
                    remove_folder(folder.rename(folder.with_suffix(".gone")))
                    for suffix in (".hashes", ".checked"):
                        folder.with_suffix(suffix).unlink(missing_ok=True)
    if (free_bytes := shutil.disk_usage(bundles).free) < needed_bytes:
        raise OSError(0, f"it needs {needed_bytes >> 20} MiB, and {free_bytes >> 20} are free")
