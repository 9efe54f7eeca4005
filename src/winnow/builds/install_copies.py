"""Keeps a copy of what an `install` command has made, by which a worker mends a damaged file.

To run the command again would not do. It may need the network, it need not make the same files
twice, and it would take the folder away from the runs that use it. So in the folder of installs:

    NAME.zip        each plain file, with its checksum, its mode and the time of its last change
    NAME.mended     touched whenever a file is put back
    NAME.damaged/   the files that were replaced, in case somebody had changed them on purpose

Files that were added since the install are left alone.
"""

import os
import shutil
import stat
import time
import zlib
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, unquote_to_bytes
from zipfile import ZIP_DEFLATED, BadZipFile, ZipFile, ZipInfo

from winnow.builds.bundles import SPARE_BYTES, draft_file, files_in

_CHUNK_BYTES = 2**20
_UNREADABLE = (OSError, BadZipFile, zlib.error, EOFError, ValueError, RuntimeError)


def keep_copy(folder: Path) -> None:
    """Does nothing if there is too little room. The caller must hold the folder's lock."""
    folder.with_suffix(".zip").unlink(missing_ok=True)
    with suppress(OSError), draft_file() as draft:
        found = {path: path.lstat() for path in files_in(folder) if os.access(path, os.R_OK)}
        plain = {path: it for path, it in found.items() if stat.S_ISREG(it.st_mode)}
        if shutil.disk_usage(folder).free < sum(it.st_size for it in plain.values()) + SPARE_BYTES:
            return
        with ZipFile(draft, "w") as copy:
            for path, status in plain.items():
                entry = ZipInfo(quote(os.fsencode(path.relative_to(folder))))
                entry.compress_type, entry.file_size = ZIP_DEFLATED, status.st_size
                entry.external_attr, entry.comment = (
                    status.st_mode << 16,
                    b"%d" % status.st_mtime_ns,
                )
                with path.open("rb") as source, copy.open(entry, "w") as sink:
                    shutil.copyfileobj(source, sink)
        draft.rename(folder.with_suffix(".zip"))


def is_undamaged(folder: Path) -> bool:
    """Whether every file of an install is known to be as it was. It reads them all."""
    with suppress(*_UNREADABLE), ZipFile(folder.with_suffix(".zip")) as copy:
        return all(_is_sound(folder, entry) for entry in copy.infolist())
    return False


def has_copy(folder: Path) -> bool:
    with suppress(*_UNREADABLE), ZipFile(folder.with_suffix(".zip")):
        return True
    return False


def mend(folder: Path) -> None:
    """Puts back the damaged files, or raises OSError. The caller must hold the folder's lock."""
    try:
        with ZipFile(folder.with_suffix(".zip")) as copy:
            for entry in copy.infolist():
                if not (_is_sound(folder, entry) or _has_only_a_bad_checksum(folder, copy, entry)):
                    _put_back(folder, copy, entry)
    except _UNREADABLE as error:
        raise OSError(
            f"the install in {folder} is damaged, and cannot be mended: {error} "
            f"(remove {folder.with_suffix('.done')}, and install it again)"
        ) from error


def _path_of(folder: Path, entry: ZipInfo) -> Path:
    return folder / os.fsdecode(unquote_to_bytes(entry.filename))


def _is_sound(folder: Path, entry: ZipInfo) -> bool:
    path = _path_of(folder, entry)
    is_cached = path.parent.name == "__pycache__"
    try:
        status = path.lstat()
        if is_cached and status.st_mtime_ns != int(entry.comment):
            return True  # Python has compiled it anew, in a run with no sandbox
        checksum = _checksum_of(path)
    except OSError as error:
        return is_cached and isinstance(error, FileNotFoundError)
    has_lost_its_bit = entry.external_attr >> 16 & ~status.st_mode & stat.S_IXUSR
    return checksum == entry.CRC and not has_lost_its_bit


def _has_only_a_bad_checksum(folder: Path, copy: ZipFile, entry: ZipInfo) -> bool:
    """Whether the file and its copy agree with each other, and it is the list that is damaged."""
    listed = entry.CRC
    with suppress(*_UNREADABLE):
        entry.CRC = _checksum_of(_path_of(folder, entry))
        with copy.open(entry) as source:
            while source.read(_CHUNK_BYTES):  # this raises at the end, unless the checksum fits
                pass
        if _is_sound(folder, entry):
            return True
    entry.CRC = listed
    return False


def _checksum_of(path: Path) -> int:
    if not stat.S_ISREG(path.lstat().st_mode):
        raise OSError(f"{path} is no plain file")
    checksum = 0
    with path.open("rb") as stream:
        while chunk := stream.read(_CHUNK_BYTES):
            checksum = zlib.crc32(chunk, checksum)
    return checksum


def _put_back(folder: Path, copy: ZipFile, entry: ZipInfo) -> None:
    path, aside = _path_of(folder, entry), folder.with_suffix(".damaged")
    # Before and after, for the runs that end or begin meanwhile.
    folder.with_suffix(".mended").touch()
    with draft_file() as draft:
        with copy.open(entry) as source, draft.open("wb") as sink:
            shutil.copyfileobj(source, sink)
        draft.chmod(entry.external_attr >> 16 & 0o777)
        aside.mkdir(exist_ok=True)
        with suppress(OSError):
            os.link(path, aside / f"{time.time_ns()}-{path.name[-50:]}", follow_symlinks=False)
        path.parent.mkdir(parents=True, exist_ok=True)
        draft.replace(path)
    os.utime(path, ns=(time.time_ns(), int(entry.comment)))  # compiled Python goes by it
    folder.with_suffix(".mended").touch()
