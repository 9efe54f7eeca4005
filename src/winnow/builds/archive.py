"""Packs a folder into a compressed tar file, and unpacks one that may come from anyone.

A root file system or a virtual environment is full of symbolic links to absolute paths, which the
standard library's safe filter refuses. They are allowed here, under one rule that makes them
harmless: each member must be new, and must lie in a real folder that the archive itself made.
"""

import errno
import os
import re
import shutil
import stat
import tarfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import IO

import zstandard

from winnow.builds.records import MAX_BUNDLE_BYTES
from winnow.trace.errors import BadInputError

# Each file or folder is charged this much disk space besides its contents. That puts a limit on how
# many of them an archive can hold.
MEMBER_BYTES = 4096

# A checkout's folder or file of this name holds its whole history, and often a token to push with.
# Traces are passed around and published, so no build has it, at any depth.
GIT = ".git"
GITS_NAMES = {GIT, ".git-credentials"}
_OF_A_NEW_BARE_REPOSITORY = re.compile(
    rb"\s*(\[(core|extensions|receive|gc)\]|(?!bare *= *false)\w+ *= *\w{1,8})?\s*", re.IGNORECASE
)
_GIT_TOKEN = re.compile(rb"https?://[^/@\s]{1,999}@|extraheader *=", re.IGNORECASE)

# Enough for a member's name and link, of 4 KiB each, and for what `tarfile` reads ahead.
_HEADER_BYTES = 2**15
_COPY_BYTES = 2**20
_MTIME_NS = "WINNOW.mtime_ns"
_DAMAGE = (tarfile.TarError, zstandard.ZstdError, ValueError, OverflowError, RecursionError)
# With these errors the file system objects to the archive. Any other is the machine's trouble.
_REFUSALS = (errno.EEXIST, errno.ENAMETOOLONG, errno.EMLINK, errno.EILSEQ, errno.EINVAL)


def members_of(folder: Path, *, with_git: bool = False) -> Iterator[os.DirEntry[str]]:
    """Yields the files, links and folders below a folder in a fixed order, parents first."""
    for entry in sorted(os.scandir(folder), key=lambda each: each.name):
        if not with_git and _is_gits_own(entry.path):
            continue
        if entry.is_dir(follow_symlinks=False):
            yield entry
            yield from members_of(Path(entry.path), with_git=with_git)
        elif entry.is_symlink() or entry.is_file():
            yield entry


def is_gits(path: Path, top: Path) -> bool:
    """Whether a path from the folder `top` leads into a `.git`, by its own name or by a link."""
    real = real_path(path)
    below_top = real.relative_to(os.path.commonpath((real, real_path(top))))
    names = *path.relative_to(top).parts, *below_top.parts
    folders = real.parents[: max(len(below_top.parts) - 1, 0)]
    return bool(GITS_NAMES.intersection(names)) or any(map(_is_gits_own, map(str, folders)))


def _is_gits_own(path: str) -> bool:
    """A checkout's `.git` may have another name."""
    if os.path.isfile(f"{path}/HEAD") and os.path.isdir(f"{path}/objects"):  # noqa: PTH112, PTH113
        with suppress(OSError):
            if is_a_copy_of_sources(Path(path, "config").read_bytes()):
                return True
    return path.rpartition("/")[2] in GITS_NAMES


def is_a_copy_of_sources(config: bytes) -> bool:
    """Takes a repository's configuration. One just as `git init --bare` leaves it may be that of a
    program's data. Any other belongs to a checkout or a clone, or has room for a token.
    """
    return not all(map(_OF_A_NEW_BARE_REPOSITORY.fullmatch, config.splitlines()))


def inner_destination(link: Path, folder: Path) -> str | None:
    """The relative path for a symbolic link that leads back into its folder from outside.

    A copy of the folder would otherwise run whatever is built in the original later, or nothing.
    """
    if goes_outside(link, folder):
        written = link.parent / link.readlink()
        for place in (real_path(written.parent) / written.name, real_path(written)):
            if Path(os.path.normpath(place)).is_relative_to(folder):
                return os.path.relpath(place, link.parent)
    return None


def goes_outside(link: Path, folder: Path) -> bool:
    """Whether a symbolic link's path is absolute, or climbs out of the folder."""
    written = link.readlink()
    from_top = Path(os.path.normpath(link.parent.relative_to(folder) / written))
    return _is_fixed_place(written) or from_top.parts[:1] == ("..",)


def _is_fixed_place(path: Path) -> bool:
    """Whether a path is absolute, and unlike /dev/stdout means the same to every process."""
    own = ("/proc", "/dev/fd", "/dev/stdin", "/dev/stdout", "/dev/stderr")
    return path.is_absolute() and not any(map(path.is_relative_to, own))


def real_path(path: Path) -> Path:
    """Unlike `resolve`, it raises no error for a loop of links."""
    return Path(os.path.realpath(path))


def pack(folder: Path, archive: Path, *, is_exact: bool = False) -> int:
    """Packs a folder into an archive, and returns how many bytes it will need when unpacked.

    The same folder always gives the same archive. The files' times are kept, because Python and the
    JVM distrust their caches without them. An archive that `is_exact` never leaves its machine, and
    also keeps permissions, fractions of seconds, links and any `.git` just as they are.
    """
    unpacked_bytes = 0
    compressor = zstandard.ZstdCompressor(
        level=3, write_checksum=is_exact, threads=max(len(os.sched_getaffinity(0)), 1)
    )
    with (
        compressor.stream_writer(archive.open("wb")) as stream,
        tarfile.open(fileobj=stream, mode="w|", bufsize=_COPY_BYTES) as tar,
    ):
        for entry in members_of(folder, with_git=is_exact):
            member = tar.gettarinfo(entry.path, os.path.relpath(entry.path, folder))
            member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
            if is_exact:
                mtime_ns = entry.stat(follow_symlinks=False).st_mtime_ns
                member.pax_headers = {_MTIME_NS: str(mtime_ns)}
            else:
                _make_portable(member, Path(entry.path), folder)
            unpacked_bytes += member.size + MEMBER_BYTES
            if member.isfile():
                with Path(entry.path).open("rb") as content:
                    tar.addfile(member, content)
            else:
                tar.addfile(member)
            # A member refers back to the archive. That cycle would keep the compressor's threads
            # until the next collection, and a process forked before it would crash in joining them.
            tar.members.clear()  # type: ignore[attr-defined]
    return unpacked_bytes


def _make_portable(member: tarfile.TarInfo, path: Path, folder: Path) -> None:
    member.mode = _plain_mode(member)
    member.mtime = int(member.mtime) if member.isfile() else 0
    if member.issym() and (inner := inner_destination(path, folder)):
        member.linkname = inner


def unpack(archive: Path, folder: Path, most_bytes: int, *, is_exact: bool = False) -> None:
    """Unpacks an archive into a new folder. It is refused if it would take over `most_bytes`."""
    folder.mkdir()
    folder.chmod(0o755)
    try:
        with zstandard.ZstdDecompressor().stream_reader(archive.open("rb")) as stream:
            _unpack_members(_Bounded(stream), folder.resolve(), most_bytes, is_exact)
            if is_exact:
                stream.readall()  # the checksum comes last
    except (*_DAMAGE, OSError) as error:
        if isinstance(error, OSError) and error.errno not in _REFUSALS:
            raise
        raise BadInputError(f"the build's bundle cannot be unpacked: {error}") from error


def git_token_in(archive: IO[bytes]) -> str | None:
    """The name of a member that holds git's credentials, as earlier releases' archives may.

    It blocks. An archive that cannot be unpacked is read only as far as it can be.
    """
    with suppress(*_DAMAGE), zstandard.ZstdDecompressor().stream_reader(archive) as unpacked:
        stream, left_bytes = _Bounded(unpacked), MAX_BUNDLE_BYTES
        with tarfile.open(fileobj=stream, mode="r|") as tar:  # type: ignore[call-overload]
            while (member := tar.next()) and 0 <= member.size <= left_bytes:
                tar.members.clear()
                tar.pax_headers.clear()
                left_bytes -= member.size + MEMBER_BYTES
                stream.left_bytes = member.size + 2 * _HEADER_BYTES
                is_gits_file = PurePosixPath(member.name).name in ("config", ".git-credentials")
                is_read = member.isfile() and is_gits_file and ".git" in member.name
                if is_read and _GIT_TOKEN.search(tar.extractfile(member).read(_COPY_BYTES)):
                    return str(member.name)
    return None


def _unpack_members(stream: "_Bounded", folder: Path, most_bytes: int, is_exact: bool) -> None:
    """Unpacks each member in turn. It remembers none, so its memory is the same for millions."""
    with tarfile.open(fileobj=stream, mode="r|") as tar:  # type: ignore[call-overload]
        while member := tar.next():
            tar.members.clear()
            tar.pax_headers.clear()
            most_bytes -= member.size + MEMBER_BYTES
            if most_bytes < 0 or member.size < 0:
                raise ValueError("it is larger than it is said to be")
            path = _place_of(member.name, folder)
            if member.isdir():
                path.mkdir()
                path.chmod(0o755)
            elif member.issym() and member.linkname:
                path.symlink_to(member.linkname)
            elif member.islnk() and _is_plain_file(source := _place_of(member.linkname, folder)):
                path.hardlink_to(source)
            elif member.isfile():
                stream.left_bytes = member.size + _HEADER_BYTES
                _write(tar, member, path)
                if is_exact:
                    path.chmod(member.mode & 0o777)
                    os.utime(path, ns=(0, int(member.pax_headers.get(_MTIME_NS, ""))))
            else:
                raise ValueError(f"{member.name!r} is no file, folder or link within it")
            stream.left_bytes = _HEADER_BYTES


def _place_of(name: str, folder: Path) -> Path:
    """The path of a member. It must lie in a folder that exists, with no link on the way there."""
    relative = PurePosixPath(name)
    parent = folder / relative.parent
    is_plain = relative.parts and not relative.is_absolute() and ".." not in relative.parts
    if not (is_plain and parent.is_dir() and parent.resolve() == parent):
        raise ValueError(f"{name!r} is outside its folders")
    return folder / relative


def _is_plain_file(path: Path) -> bool:
    return path.is_file() and not path.is_symlink()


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

    def __init__(self, stream: zstandard.ZstdDecompressionReader) -> None:
        self.left_bytes = _HEADER_BYTES
        self._stream = stream

    def read(self, size_bytes: int) -> bytes:
        data = self._stream.read(size_bytes)
        self.left_bytes -= len(data)
        if self.left_bytes < 0:
            raise ValueError("the header of a member is too long")
        return data
