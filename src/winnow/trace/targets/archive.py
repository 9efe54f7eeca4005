"""Packs a folder into a compressed tar file, and unpacks one that may come from anyone.

A root file system or a virtual environment is full of symbolic links to absolute paths, which the
standard library's safe filter refuses. They are allowed here, under one rule that makes them
harmless: each member must be new, and must lie in a real folder that the archive itself made.
"""

import os
import shutil
import stat
import tarfile
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import zstandard

from winnow.trace.errors import BadInputError

# Each file or folder is charged this much disk space besides its contents. That puts a limit on how
# many of them an archive can hold.
MEMBER_BYTES = 4096

_COPY_BYTES = 2**20
_TOP = PurePosixPath()
_DAMAGE = (tarfile.TarError, zstandard.ZstdError, ValueError, OverflowError, FileExistsError)


def members_of(folder: Path) -> Iterator[os.DirEntry[str]]:
    """Yields all files, links and folders below a folder in a fixed order, parents first."""
    for entry in sorted(os.scandir(folder), key=lambda each: each.name):
        if entry.is_dir(follow_symlinks=False):
            yield entry
            yield from members_of(Path(entry.path))
        elif entry.is_symlink() or entry.is_file():
            yield entry


def pack(folder: Path, archive: Path) -> int:
    """Packs a folder into an archive, and returns how many bytes it will need when unpacked.

    The same folder always gives the same archive. The files' times are kept, because Python and the
    JVM distrust their caches without them.
    """
    unpacked_bytes = 0
    compressor = zstandard.ZstdCompressor(level=3, threads=max(len(os.sched_getaffinity(0)), 1))
    with (
        compressor.stream_writer(archive.open("wb")) as stream,
        tarfile.open(fileobj=stream, mode="w|", bufsize=_COPY_BYTES) as tar,
    ):
        for entry in members_of(folder):
            member = tar.gettarinfo(entry.path, os.path.relpath(entry.path, folder))
            member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
            member.mode = _plain_mode(member)
            member.mtime = int(member.mtime) if member.isfile() else 0
            unpacked_bytes += member.size + MEMBER_BYTES
            if member.isfile():
                with Path(entry.path).open("rb") as content:
                    tar.addfile(member, content)
            else:
                tar.addfile(member)
    return unpacked_bytes


def unpack(archive: Path, folder: Path, most_bytes: int) -> None:
    """Unpacks an archive into a new folder. It is refused if it would take over `most_bytes`."""
    folder.mkdir()
    folder.chmod(0o755)
    folders, files = {_TOP}, set[PurePosixPath]()
    try:
        with (
            zstandard.ZstdDecompressor().stream_reader(archive.open("rb")) as stream,
            tarfile.open(fileobj=_Bounded(stream, 2 * most_bytes + 2**21), mode="r|") as tar,  # type: ignore[call-overload]
        ):
            for member in tar:
                name, most_bytes = PurePosixPath(member.name), most_bytes - member.size
                most_bytes -= MEMBER_BYTES
                if most_bytes < 0 or member.size < 0:
                    raise ValueError("it is larger than it is said to be")
                if name.parent not in folders or name.name in ("", ".."):
                    raise ValueError(f"{member.name!r} is outside its folders")
                if member.isdir():
                    (folder / name).mkdir()
                    (folder / name).chmod(0o755)
                    folders.add(name)
                elif member.issym():
                    (folder / name).symlink_to(member.linkname)
                elif member.islnk() and PurePosixPath(member.linkname) in files:
                    (folder / name).hardlink_to(folder / member.linkname)
                elif member.isfile():
                    _write(tar, member, folder / name)
                    files.add(name)
                else:
                    raise ValueError(f"{member.name!r} is no file, folder or link within it")
    except _DAMAGE as error:
        raise BadInputError(f"the build's bundle cannot be unpacked: {error}") from error


def _write(tar: tarfile.TarFile, member: tarfile.TarInfo, path: Path) -> None:
    content = tar.extractfile(member)
    assert content is not None
    with path.open("xb") as stream:
        shutil.copyfileobj(content, stream, _COPY_BYTES)
    path.chmod(_plain_mode(member))
    os.utime(path, (member.mtime, member.mtime))


def _plain_mode(member: tarfile.TarInfo) -> int:
    """The permissions for an unpacked file. All may read it, since a sandbox may run as another
    user, and it is never set-uid.
    """
    return 0o755 if member.isdir() or member.mode & stat.S_IXUSR else 0o644


class _Bounded:
    """Limits how much can be read from a stream. A tar header can claim any length, and `tarfile`
    would read all of it into memory before we could check it.
    """

    def __init__(self, stream: zstandard.ZstdDecompressionReader, most_bytes: int) -> None:
        self._stream = stream
        self._left_bytes = most_bytes

    def read(self, size_bytes: int) -> bytes:
        data = self._stream.read(size_bytes)
        self._left_bytes -= len(data)
        if self._left_bytes < 0:
            raise ValueError("it is larger than it is said to be")
        return data
