"""A machine's disk: a plain folder, or an ext4 image that can also fill, stall and lose power."""

import contextlib
import ctypes
import fcntl
import glob
import itertools
import os
import random
import re
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

_IMAGE_BYTES = 6 * 2**30
_BLOCK_BYTES = 4096
_ACCESS_TIME_AT = 8  # within an inode
_FREEZE, _THAW, _SHUT_DOWN = 0xC0045877, 0xC0045878, 0x8004587D
_WITHOUT_FLUSHING = struct.pack("I", 2)
_WRITE_AND_WAIT = 7  # flags of sync_file_range


def only_seeing(root: Path) -> tuple[str, ...]:
    """A prefix that runs a command with the other machines' disks unmounted.

    A worker's sandbox keeps a copy of every mount, and a disk that is held cannot be power-cycled.
    """
    script = (
        'for disk in "${0%/*}"/*/; do [ "$disk" = "$0/" ] || echo "$disk"; done'
        ' | xargs -d "\\n" umount --lazy 2>/dev/null; exec "$@"'
    )
    return ("unshare", "--mount", "sh", "-c", script, str(root))


class Disk:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.folder = root / "node"  # what the node is given
        self.backup = root.with_name(f"{root.name}.backup")
        self.flipped_blob: tuple[Path, int, int] | None = None  # where, and the byte as it is now

    def prepare(self) -> None:
        self.folder.mkdir(parents=True)

    def wipe(self) -> None:
        shutil.rmtree(self.folder)
        self.folder.mkdir()

    def back_up(self) -> None:
        """Copies the node's folder, to be restored later. The node must be paused or stopped."""
        shutil.rmtree(self.backup, ignore_errors=True)
        # The kernel may still be removing a file for a process that has just been paused.
        subprocess.run(["cp", "-a", self.folder, self.backup], stderr=subprocess.DEVNULL)

    def restore(self, only: str = "") -> None:
        """Puts the earlier copy back: all of it, or only the subfolder that `only` names."""
        shutil.rmtree(self.folder / only)
        subprocess.run(["cp", "-a", self.backup / only, self.folder / only], check=True)
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def flip_a_bit(self, rng: random.Random) -> str:
        """Flips one bit in one of the node's files, and says which.

        Half the time every byte is as likely, and half the time every file.
        """
        sizes = self._sizes()
        paths = sorted(path for path, size_bytes in sizes.items() if size_bytes)
        if not paths:
            return "no file"
        weights = rng.choice(([sizes[path] for path in paths], None))
        [path] = rng.choices(paths, weights)
        offset = rng.randrange(sizes[path])
        with contextlib.suppress(OSError, IndexError), path.open("r+b", buffering=0) as file:
            byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << rng.randrange(8)
            os.pwrite(file.fileno(), bytes([byte]), offset)
            os.fsync(file.fileno())
            if path.match("blobs/??/*.0"):
                self.flipped_blob = (path, offset, byte)
        return f"{path.relative_to(self.folder)} at {offset}"

    def has_unnoticed_damage(self) -> bool:
        """Whether a blob with a flipped bit is still on the disk.

        The disk then counts as one of the two that may be bad, though its store does not know it
        yet.
        """
        if self.flipped_blob is None:
            return False
        path, offset, byte = self.flipped_blob
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            return os.pread(file.fileno(), 1, offset) == bytes([byte])
        return False

    def blob_ids(self) -> set[str]:
        """The ids of the blobs that a store has on this disk, in files that can be opened."""
        # Path.glob would stop at a folder that cannot be listed.
        paths = glob.glob("blobs/??/*", root_dir=self.folder)  # noqa: PTH207
        sound = (path for path in paths if os.access(self.folder / path, os.R_OK))
        return {Path(path).name.partition(".")[0] for path in sound}

    def used_bytes(self) -> int:
        return sum(self._sizes().values())

    def _sizes(self) -> dict[Path, int]:
        """The size of each of the node's files, except the notes that the check needs."""
        sizes = {}
        for folder, _, names in os.walk(self.folder):
            for path in (Path(folder, name) for name in names if "replays" not in name):
                with contextlib.suppress(OSError):
                    sizes[path] = path.stat().st_size if path.is_file() else 0
        return sizes

    def discard(self) -> None:
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.rmtree(self.root, ignore_errors=True)


class ImageDisk(Disk):
    def __init__(self, root: Path) -> None:
        super().__init__(root)
        self._image = root.with_name(f"{root.name}.ext4")
        self._ballast = root / "ballast"

    def prepare(self) -> None:
        self.root.mkdir(parents=True)
        with self._image.open("wb") as image:
            image.truncate(_IMAGE_BYTES)
        options = "lazy_itable_init=1,lazy_journal_init=1"
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-E", options, self._image], check=True)
        self._mount()
        super().prepare()
        subprocess.run(["sync", "--file-system", self.root], check=True)

    def lose_power(self) -> None:
        """From this moment nothing reaches the image, so all that was not synced is gone."""
        with self._opened() as descriptor:
            fcntl.ioctl(descriptor, _SHUT_DOWN, _WITHOUT_FLUSHING)

    def write_back_some(self, rng: random.Random) -> None:
        """Writes some unsynced data to the image, as the kernel may do at any time.

        Of each file it writes nothing, all, or a first part.
        """
        write_back = ctypes.CDLL(None).sync_file_range
        for path, size_bytes in sorted(self._sizes().items()):
            written_bytes = rng.choice((0, size_bytes, rng.randint(0, size_bytes)))
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                if written_bytes:
                    span = ctypes.c_int64(0), ctypes.c_int64(written_bytes)
                    write_back(file.fileno(), *span, _WRITE_AND_WAIT)
        # The files' new sizes count only once the journal has them, which any fsync sees to.
        with (self.root / "tick").open("ab", buffering=0) as tick:
            tick.write(b".")
            os.fsync(tick.fileno())

    def regain_power(self) -> None:
        self._unmount()
        self._mount()

    def stall(self, seconds: float) -> None:
        """Freezes the file system for this long, so that every write to it waits."""
        with self.frozen():
            time.sleep(seconds)

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        with self._opened() as descriptor:
            fcntl.ioctl(descriptor, _FREEZE)
            try:
                yield
            finally:
                fcntl.ioctl(descriptor, _THAW)

    def make_unreadable(self, paths: list[Path]) -> None:
        """Flips a bit in the inode of each file, and in the list of names of each folder.

        ext4 then finds a wrong checksum, and refuses to open it. The node must be stopped.
        """
        folders = [path for path in paths if path.is_dir()]
        self._unmount()
        for path in paths:
            inside = f"/{path.relative_to(self.root)}"
            if path in folders:
                offset = int(self._debug(f"blocks {inside}").split()[0]) * _BLOCK_BYTES + 4000
            else:
                place = re.search(r"block (\d+), offset (0x\w+)", self._debug(f"imap {inside}"))
                assert place is not None
                offset = int(place[1]) * _BLOCK_BYTES + int(place[2], 16) + _ACCESS_TIME_AT
            with self._image.open("r+b", buffering=0) as image:
                byte = os.pread(image.fileno(), 1, offset)[0]
                os.pwrite(image.fileno(), bytes([byte ^ 1]), offset)
        self._mount()

    def replace(self) -> None:
        """Puts a new and empty file system in this one's place. The node must be stopped."""
        self._unmount()
        self.root.rmdir()
        self.prepare()

    def _debug(self, request: str) -> str:
        command = ["debugfs", "-R", request, str(self._image)]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def fill(self, leaving_bytes: int) -> None:
        with self._ballast.open("wb", buffering=0) as ballast:
            size_bytes = 0
            for step_bytes in (2**power for power in range(32, 11, -1)):
                with contextlib.suppress(OSError):
                    while shutil.disk_usage(self.root).free - step_bytes >= leaving_bytes:
                        os.posix_fallocate(ballast.fileno(), size_bytes, step_bytes)
                        size_bytes += step_bytes

    @contextlib.contextmanager
    def without_inodes(self) -> Iterator[None]:
        """Takes every free inode, so that files can still grow but no new one can be made."""
        hoard = self.root / "inodes"
        hoard.mkdir()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                os.mknod(f"{hoard}/{number}")
        yield
        shutil.rmtree(hoard)

    def make_room(self) -> None:
        self._ballast.unlink()

    def discard(self) -> None:
        subprocess.run(["umount", "--lazy", self.root], check=False)
        self._image.unlink(missing_ok=True)
        super().discard()

    @contextlib.contextmanager
    def _opened(self) -> Iterator[int]:
        descriptor = os.open(self.root, os.O_RDONLY)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    def _mount(self) -> None:
        options = "loop,discard,noinit_itable"
        subprocess.run(["mount", "-o", options, self._image, self.root], check=True)

    def _unmount(self) -> None:
        subprocess.run(["umount", "--lazy", self.root], check=True)
        # While any process holds the old file system, a new mount would get that dead one back.
        deadline_s = time.monotonic() + 120
        while subprocess.run(["losetup", "-j", self._image], capture_output=True).stdout:
            if time.monotonic() > deadline_s:
                raise RuntimeError(f"something still holds {self._image}")
            time.sleep(0.1)
