"""Reads a container image from an OCI archive or from what `docker save` writes, with no daemon."""

import gzip
import hashlib
import platform
import shutil
import tarfile
import tempfile
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path, PurePosixPath
from typing import IO, Any, TypeVar

import msgspec
import zstandard
from msgspec import Struct

from winnow.builds.bundles import packed_once
from winnow.builds.image_layers import MergedLayers
from winnow.builds.records import Bundle
from winnow.trace.errors import BadInputError

_ARCHITECTURE = {"x86_64": "amd64", "aarch64": "arm64"}.get(platform.machine(), platform.machine())
_GZIP, _ZSTD = b"\x1f\x8b", b"\x28\xb5"
_DAMAGE = (tarfile.TarError, zlib.error, zstandard.ZstdError, msgspec.DecodeError, EOFError)
_HOW_TO_MAKE = "`docker save -o FILE IMAGE` makes one"

Record = TypeVar("Record")


class ImageSettings(Struct, frozen=True, rename="pascal"):
    entrypoint: tuple[str, ...] | None = None
    cmd: tuple[str, ...] | None = None
    env: tuple[str, ...] | None = None
    working_dir: str | None = None
    volumes: dict[str, Any] | None = None
    stop_signal: str | None = None
    exposed_ports: dict[str, Any] | None = None


class _Platform(Struct, frozen=True):
    architecture: str = _ARCHITECTURE
    os: str = "linux"


class _ImageConfig(_Platform, frozen=True):
    config: ImageSettings | None = None
    rootfs: dict[str, Any] = {}


class _Descriptor(Struct, frozen=True):
    digest: str
    platform: _Platform = _Platform()

    @property
    def path(self) -> str:
        return f"blobs/{self.digest.replace(':', '/')}"


class _OciManifest(Struct, frozen=True):
    """An index has `manifests`, and an image's own manifest has the rest."""

    manifests: tuple[_Descriptor, ...] = ()
    config: _Descriptor | None = None
    layers: tuple[_Descriptor, ...] = ()


class _ImageParts(Struct, frozen=True, rename="pascal"):
    """The names of an image's files in its archive, as Docker's manifest.json has them."""

    config: str
    layers: tuple[str, ...]


class _ImageArchive:
    def __init__(self, tar: tarfile.TarFile) -> None:
        self._tar = tar
        self._members = {str(PurePosixPath(each.name)): each for each in tar}
        if "manifest.json" in self._members:
            listed = self._read("manifest.json", list[_ImageParts])
        elif "index.json" in self._members:
            listed = [*self._images_under("index.json")]
        else:
            raise ValueError(f"it has neither index.json nor manifest.json ({_HOW_TO_MAKE})")
        configs = {parts: self._read(parts.config, _ImageConfig) for parts in listed}
        fitting = [
            (parts, config)
            for parts, config in configs.items()
            if _Platform(config.architecture, config.os) == _Platform()
        ]
        if len(fitting) != 1:
            raise ValueError(f"it has {len(fitting)} images for linux/{_ARCHITECTURE} (save one)")
        self._parts, self.config = fitting[0]

    def _images_under(self, name: str) -> Iterator[_ImageParts]:
        manifest = self._read(name, _OciManifest)
        if manifest.config is not None:
            yield _ImageParts(manifest.config.path, tuple(each.path for each in manifest.layers))
        for each in manifest.manifests:
            if each.platform == _Platform():
                yield from self._images_under(each.path)

    def _open(self, name: str) -> IO[bytes]:
        member = self._members.get(str(PurePosixPath(name)))
        if (stream := self._tar.extractfile(member) if member else None) is None:
            raise ValueError(f"it lacks {name} (save it again)")
        return stream

    def _read(self, name: str, kind: type[Record]) -> Record:
        return msgspec.json.decode(self._open(name).read(), type=kind)

    def pack(self, archive: Path) -> int:
        merged, digests = MergedLayers(), self.config.rootfs.get("diff_ids") or ()
        with ExitStack() as files:
            for name, digest in zip(self._parts.layers, digests, strict=True):
                plain = files.enter_context(tempfile.TemporaryFile(dir=archive.parent))
                shutil.copyfileobj(self._decompressed(name), plain)
                plain.seek(0)
                if f"sha256:{hashlib.file_digest(plain, 'sha256').hexdigest()}" != digest:
                    raise ValueError(f"its layer {name} is damaged (save it again)")
                plain.write(bytes(tarfile.RECORDSIZE))  # umoci leaves out the zeros that end a tar
                plain.seek(0)
                merged.add(files.enter_context(tarfile.open(fileobj=plain, mode="r:")))
            return merged.pack(archive)

    def _decompressed(self, name: str) -> Any:
        start, stream = self._open(name).read(2), self._open(name)
        if start == _ZSTD:
            return zstandard.ZstdDecompressor().stream_reader(stream, read_across_frames=True)
        return gzip.GzipFile(fileobj=stream) if start == _GZIP else stream


@contextmanager
def _opened(path: Path) -> Iterator[_ImageArchive]:
    if not path.is_file():
        raise BadInputError(f"there is no file {path}, and nothing is pulled ({_HOW_TO_MAKE})")
    try:
        if not tarfile.is_tarfile(path):
            raise ValueError(f"it is no tar archive ({_HOW_TO_MAKE})")
        with tarfile.open(path) as tar:
            yield _ImageArchive(tar)
    except (*_DAMAGE, OSError, ValueError, KeyError, RecursionError) as error:
        raise BadInputError(f"cannot use the image {path}: {error}") from error


def settings_of(path: Path) -> ImageSettings:
    with _opened(path) as image:
        return image.config.config or ImageSettings()


def pack_image(path: Path) -> Bundle:
    """Makes a bundle of an image's files. That is done once for each image on a machine."""
    with _opened(path) as image:
        layers = msgspec.json.encode(image.config.rootfs)
        state = hashlib.sha256(b"image with modes and no clone " + layers).hexdigest()
        return packed_once(state, image.pack)
