"""Merges the layers of a container image into the archive of one bundle.

The merging is done on names in memory, so no member of an image can reach this machine's files.
"""

import io
import os
import stat
import tarfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath

import zstandard

from winnow.builds.archive import GITS_NAMES, MEMBER_BYTES, is_a_copy_of_sources

_LONGEST_CONFIG_BYTES = 2**20
_WHITEOUT, _OPAQUE = ".wh.", ".wh..wh..opq"
# All runs share a bundle, so all may read its files. This file of it lists the private and sticky
# permissions, which the first command in each copy of the image then sets (see reaper.py).
MODES_FILE = ".winnow-modes"
_MOST_LINKS = 40  # on one path, as in Linux


@dataclass(eq=False)
class _Node:
    """A folder, unless it has a member. All hard links to a file share its node."""

    member: tarfile.TarInfo | None = None
    layer: tarfile.TarFile | None = None
    children: dict[str, "_Node"] = field(default_factory=dict)
    mode: int = 0o755


class MergedLayers:
    def __init__(self) -> None:
        self._root = _Node()

    def add(self, layer: tarfile.TarFile) -> None:
        """Lays a layer over the earlier ones. It must stay open until `pack` is done."""
        members = [(PurePosixPath("/", each.name), each) for each in layer]
        # A whiteout hides only what earlier layers have, wherever it stands in its own.
        for path, _ in members:
            if path.name == _OPAQUE:
                self._folder(path.parent, follows_last=False).children.clear()
            elif path.name.startswith(_WHITEOUT):
                self._folder(path.parent).children.pop(path.name.removeprefix(_WHITEOUT), None)
        for path, member in members:
            if path.name not in ("", "..") and not path.name.startswith(_WHITEOUT):
                self._put(path, member, layer)

    def _put(self, path: PurePosixPath, member: tarfile.TarInfo, layer: tarfile.TarFile) -> None:
        """Devices and pipes are left out, since a run brings its own /dev."""
        siblings = self._folder(path.parent).children
        if member.isdir():
            self._folder(path, follows_last=False).mode = member.mode | stat.S_IRWXU
        elif member.islnk():
            source = PurePosixPath("/", member.linkname)
            linked = self._folder(source.parent).children.get(source.name)
            if linked is None or linked.member is None:
                raise ValueError(f"{path} is a link to {source}, which is no file of the image")
            siblings[path.name] = linked
        elif member.isfile() or member.issym():
            mode = 0o755 if member.issym() else member.mode & 0o777 | stat.S_IRUSR
            siblings[path.name] = _Node(member, layer, mode=mode)

    def _folder(self, path: PurePosixPath, follows_last: bool = True) -> _Node:
        """Finds or makes a folder, and follows symbolic links as a program in the image would."""
        trail, ahead, links = [self._root], [*reversed(path.parts)], 0
        while ahead:
            name = ahead.pop()
            node = trail[-1].children.get(name)
            if name.startswith("/"):
                trail = [self._root]
            elif name == "..":
                trail = trail[:-1] or trail
            elif node and node.member and node.member.issym() and (ahead or follows_last):
                if (links := links + 1) > _MOST_LINKS:
                    raise ValueError(f"{path} leads through a loop of links")
                ahead += reversed(PurePosixPath(node.member.linkname).parts)
            else:
                if node is None or node.member:
                    node = trail[-1].children[name] = _Node()
                trail.append(node)
        return trail[-1]

    def pack(self, archive: Path) -> int:
        """Writes the bundle's archive, and returns how many bytes it will need when unpacked."""
        first_names: dict[_Node, str] = {}
        unpacked_bytes = 0
        with (
            zstandard.ZstdCompressor(level=3).stream_writer(archive.open("wb")) as stream,
            tarfile.open(fileobj=stream, mode="w|") as tar,
        ):
            for name, node in _below(self._root, ""):
                member, content = tarfile.TarInfo(name), None
                if node.member is None or node.layer is None:
                    member.type = tarfile.DIRTYPE
                elif node.member.issym():
                    member.type, member.linkname = tarfile.SYMTYPE, node.member.linkname
                elif first_names.setdefault(node, name) != name:
                    member.type, member.linkname = tarfile.LNKTYPE, first_names[node]
                else:
                    member.size, member.mode = node.member.size, node.member.mode
                    member.mtime, content = (
                        int(node.member.mtime),
                        node.layer.extractfile(node.member),
                    )
                tar.addfile(member, content)
                unpacked_bytes += member.size + MEMBER_BYTES
            if modes := self._special_modes():
                (member := tarfile.TarInfo(MODES_FILE)).size = len(modes)
                tar.addfile(member, io.BytesIO(modes))
                unpacked_bytes += member.size + MEMBER_BYTES
        return unpacked_bytes

    def _special_modes(self) -> bytes:
        return b"".join(
            os.fsencode(f"{node.mode & 0o1777:o} /{name}\0")
            for name, node in _below(self._root, "")
            if node.mode & (stat.S_ISVTX | stat.S_IWOTH) or not node.mode & stat.S_IROTH
        )


def _is_a_clone(folder: _Node) -> bool:
    config = folder.children.get("config") if {"HEAD", "objects"} <= {*folder.children} else None
    if not (config and config.layer and config.member and config.member.isfile()):
        return False
    stream = config.layer.extractfile(config.member)
    return bool(stream and is_a_copy_of_sources(stream.read(_LONGEST_CONFIG_BYTES)))


def _below(folder: _Node, prefix: str) -> Iterator[tuple[str, _Node]]:
    for name, node in sorted(folder.children.items()):
        if not (name in GITS_NAMES or _is_a_clone(node)):  # which `COPY . .` brings into an image
            yield prefix + name, node
            yield from _below(node, f"{prefix}{name}/")
