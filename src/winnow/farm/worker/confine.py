"""For machines without bubblewrap: furnishes the namespaces that `unshare` has made.

This file is run as a program, with the standard library only. It takes bubblewrap's `--bind`,
`--ro-bind` and `--tmpfs`, then `--` and a command.
"""

import ctypes
import fcntl
import os
import socket
import stat
import struct
import sys
from contextlib import suppress
from pathlib import Path

_MS_BIND_RECURSIVE = 0x1000 | 0x4000
_MS_NOSUID_NODEV_NOEXEC = 0x2 | 0x4 | 0x8
_SYS_MOUNT_SETATTR = 442  # on every architecture
_AT_FDCWD, _AT_RECURSIVE, _MOUNT_ATTR_RDONLY = -100, 0x8000, 1
_SIOCSIFFLAGS, _IFF_UP = 0x8914, 1
_DEVICES = ("null", "zero", "full", "random", "urandom")
_DROP_ALL = ["setpriv", "--no-new-privs", "--bounding-set=-all", "--inh-caps=-all"]

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int, path: str) -> None:
    if status:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)


def _mount(source: str, path: str, kind: str, flags: int) -> None:
    _check(_libc.mount(source.encode(), path.encode(), kind.encode(), flags, None), path)


def _set_read_only(path: str, is_read_only: bool) -> None:
    changes = (_MOUNT_ATTR_RDONLY, 0) if is_read_only else (0, _MOUNT_ATTR_RDONLY)
    attributes = struct.pack("=QQQQ", *changes, 0, 0)
    flags = _AT_RECURSIVE if is_read_only else 0
    size = ctypes.c_size_t(len(attributes))
    _check(
        _libc.syscall(_SYS_MOUNT_SETATTR, _AT_FDCWD, path.encode(), flags, attributes, size), path
    )


def _apply(option: str, source: int | None, path: str) -> None:
    place = Path(path)
    if not place.exists():
        is_folder = source is None or stat.S_ISDIR(os.fstat(source).st_mode)
        (place if is_folder else place.parent).mkdir(parents=True, exist_ok=True)
        if not is_folder:
            place.touch()
    if source is None:
        _mount("tmpfs", path, "tmpfs", 0)
    else:
        _mount(f"/proc/self/fd/{source}", path, "", _MS_BIND_RECURSIVE)
        _set_read_only(path, option == "--ro-bind")


def main(arguments: list[str]) -> None:
    # Each source is opened before any mount can hide it.
    mounts: list[tuple[str, int | None, str]] = [("--tmpfs", None, "/dev")]
    mounts += [("--ro-bind", os.open(f"/dev/{n}", os.O_PATH), f"/dev/{n}") for n in _DEVICES]
    mounts.append(("--tmpfs", None, "/dev/shm"))
    words = iter(arguments)
    while (option := next(words)) != "--":
        source = None if option == "--tmpfs" else os.open(next(words), os.O_PATH)
        mounts.append((option, source, next(words)))
    _set_read_only("/", True)
    _mount("proc", "/proc", "proc", _MS_NOSUID_NODEV_NOEXEC)
    for mount in mounts:
        _apply(*mount)
    for _, source, _ in mounts:
        if source is not None:
            os.close(source)
    for number, name in enumerate(("stdin", "stdout", "stderr")):
        Path(f"/dev/{name}").symlink_to(f"/proc/self/fd/{number}")
    Path("/dev/fd").symlink_to("/proc/self/fd")
    for kernel_knobs in ("/proc/sys", "/proc/sysrq-trigger", "/proc/irq", "/proc/bus"):
        if Path(kernel_knobs).exists():
            _mount(kernel_knobs, kernel_knobs, "", _MS_BIND_RECURSIVE)
            _set_read_only(kernel_knobs, True)
    # In the machine's own network, loopback is up already, and not ours to touch.
    with socket.socket() as any_socket, suppress(PermissionError):
        fcntl.ioctl(any_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))
    os.chdir("/")
    os.execvp(_DROP_ALL[0], [*_DROP_ALL, *words])


if __name__ == "__main__":
    main(sys.argv[1:])
