"""Sets up the sandbox's files inside new namespaces, on machines that lack bubblewrap.

This file is run as a program, with the standard library only. It takes bubblewrap's `--bind`,
`--ro-bind`, `--symlink` and `--tmpfs`, then `--` and a command. It builds a new root out of those
alone, and lets go of the old one.
"""

import ctypes
import fcntl
import os
import socket
import stat
import struct
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_MS_BIND_RECURSIVE = 0x1000 | 0x4000
_MS_NOSUID_NODEV_NOEXEC = 0x2 | 0x4 | 0x8
_SYS_MOUNT_SETATTR = 442  # on every architecture
_AT_FDCWD, _AT_RECURSIVE, _MOUNT_ATTR_RDONLY = -100, 0x8000, 1
_MNT_DETACH = 2
# Where the new root is built. Every machine has this folder, and nothing is needed from it later.
_NEW_ROOT = "/dev"
_SIOCSIFFLAGS, _IFF_UP = 0x8914, 1
_DEVICES = ("null", "zero", "full", "random", "urandom")
_DROP_ALL = ["setpriv", "--no-new-privs", "--bounding-set=-all", "--inh-caps=-all"]

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int, path: str) -> None:
    if status:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)


def _mount(source: str, path: str, kind: str, flags: int) -> None:
    _check(_libc.mount(source.encode(), path.encode(), kind.encode(), flags, None), path)


def _make_read_only(path: str, flags: int) -> None:
    attributes = struct.pack("=QQQQ", _MOUNT_ATTR_RDONLY, 0, 0, 0)
    size = ctypes.c_size_t(len(attributes))
    _check(
        _libc.syscall(_SYS_MOUNT_SETATTR, _AT_FDCWD, path.encode(), flags, attributes, size), path
    )


def _apply(option: str, source: int | str | None, path: str) -> None:
    """Makes one mount or link in the new root.

    `source` is an open file to bind, a link's target, or None for an empty folder.
    """
    place = Path(_NEW_ROOT + path)
    place.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(source, str):
        place.symlink_to(source)
        return
    if not place.exists():
        is_folder = source is None or stat.S_ISDIR(os.fstat(source).st_mode)
        place.mkdir() if is_folder else place.touch()
    if source is None:
        _mount("tmpfs", str(place), "tmpfs", 0)
    else:
        _mount(f"/proc/self/fd/{source}", str(place), "", _MS_BIND_RECURSIVE)
        if option == "--ro-bind":
            _make_read_only(str(place), _AT_RECURSIVE)
        os.close(source)


def _read_mounts(words: Iterator[str]) -> list[tuple[str, int | str | None, str]]:
    """Parses the arguments up to `--`.

    It opens each source now, since a mount could hide it later.
    """
    mounts: list[tuple[str, int | str | None, str]] = []
    while (option := next(words)) != "--":
        source: int | str | None = None if option == "--tmpfs" else next(words)
        if option.endswith("bind"):
            source = os.open(str(source), os.O_PATH)
        mounts.append((option, source, next(words)))
    return mounts


def main(arguments: list[str]) -> None:
    devices = [word for name in _DEVICES for word in ("--ro-bind", *[f"/dev/{name}"] * 2)]
    for number, name in enumerate(("stdin", "stdout", "stderr")):
        devices += ["--symlink", f"/proc/self/fd/{number}", f"/dev/{name}"]
    devices += ["--symlink", "/proc/self/fd", "/dev/fd"]
    words = iter([*devices, *arguments])
    mounts = _read_mounts(words)
    _mount("tmpfs", _NEW_ROOT, "tmpfs", 0)
    for mount in mounts:
        _apply(*mount)
    # The kernel allows a new /proc only while the old one can be seen.
    Path(f"{_NEW_ROOT}/proc").mkdir()
    _mount("proc", f"{_NEW_ROOT}/proc", "proc", _MS_NOSUID_NODEV_NOEXEC)
    os.chdir(_NEW_ROOT)
    _check(_libc.pivot_root(b".", b"."), _NEW_ROOT)
    _check(_libc.umount2(b".", _MNT_DETACH), "the old root")
    for place in ("/", *(path for option, _, path in mounts if option == "--tmpfs")):
        _make_read_only(place, 0)
    for kernel_knobs in ("/proc/sys", "/proc/sysrq-trigger", "/proc/irq", "/proc/bus"):
        if Path(kernel_knobs).exists():
            _mount(kernel_knobs, kernel_knobs, "", _MS_BIND_RECURSIVE)
            _make_read_only(kernel_knobs, _AT_RECURSIVE)
    # In the machine's own network, loopback is up already, and not ours to touch.
    with socket.socket() as any_socket, suppress(PermissionError):
        fcntl.ioctl(any_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))
    os.chdir("/")
    os.execvp(_DROP_ALL[0], [*_DROP_ALL, *words])


if __name__ == "__main__":
    main(sys.argv[1:])
