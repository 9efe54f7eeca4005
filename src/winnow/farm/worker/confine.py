"""Builds a worker's sandbox inside new namespaces, and is that sandbox's first process.

This file is run as a program, with the standard library only. Its arguments are steps, each of a
kind, a source and a place (see mounts.py), then `--` and a command. It builds a new root out of
those steps alone, and lets go of the old one.

The command runs in a further user namespace, as an ordinary user with no capabilities. It can
therefore undo no mount and cannot trace this process, but it can make namespaces for a run.
"""

import ctypes
import fcntl
import os
import re
import shutil
import signal
import socket
import struct
import sys
from contextlib import suppress
from pathlib import Path

# Whoever runs the worker, this is the user inside. Root could make no namespaces for a run there,
# since the kernel lets only a process with CAP_SETFCAP map user 0.
USER_ID = 1000
# Many programs look their own host's name up as they start, and a sandbox has no DNS.
HOST_NAME = "localhost"
# The folder in a job's /tmp that takes what it writes elsewhere. The job sees it as empty.
PRIVATE_WRITES = ".winnow-writes"

_MS_RDONLY, _MS_NOSUID, _MS_NODEV, _MS_NOEXEC = 0x1, 0x2, 0x4, 0x8
_MS_REMOUNT, _MS_BIND, _MS_REC = 0x20, 0x1000, 0x4000
_HARMLESS = _MS_NOSUID | _MS_NODEV | _MS_NOEXEC
_MNT_DETACH = 2
_CLONE_NEWUSER = 0x10000000
_PR_CAPBSET_DROP, _PR_SET_NO_NEW_PRIVS = 24, 38
_SIOCSIFFLAGS, _IFF_UP = 0x8914, 1
# Where the new root is built. Every machine has this folder, and nothing is needed from it later.
_NEW_ROOT = "/dev"
# If the worker runs as root, so does its sandbox as far as these files are concerned.
_MACHINES_KNOBS = ("sys", "sysrq-trigger", "irq", "bus", "fs", "acpi", "scsi")

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int, path: str) -> None:
    if status:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)


def _mount(source: str, place: str, kind: str, flags: int, options: str = "") -> None:
    words = map(os.fsencode, (source, _NEW_ROOT + place, kind))
    _check(_libc.mount(*words, flags, options.encode()), place)


def _held(path: str) -> str:
    """Opens a file, and gives a path that leads to it even after a mount has hidden it."""
    return f"/proc/self/fd/{os.open(path, os.O_PATH)}"


def _apply(kind: str, source: str, place: str, private: Path) -> None:
    """Takes one step in the new root. An overlay keeps what is written to it in `private`."""
    path = Path(_NEW_ROOT + place)
    path.parent.mkdir(parents=True, exist_ok=True)
    if kind == "link":
        path.symlink_to(source)
        return
    if kind in ("text", "entry"):
        rest = Path(place).read_bytes() if kind == "entry" and Path(place).exists() else b""
        with path.open("xb") as file:
            file.write(os.fsencode(source) + rest)
        return
    if not path.exists():
        path.mkdir() if not source or Path(source).is_dir() else path.touch()
    if kind == "empty":
        _mount("tmpfs", place, "tmpfs", 0, "mode=755")
    elif kind == "terminals":
        _mount("devpts", place, "devpts", 0, "newinstance,ptmxmode=666,max=256")
    elif kind != "private":
        _mount(source, place, "", _MS_BIND | _MS_REC)
    elif path.is_dir():
        for name in ("upper", "work"):
            (private / name).mkdir(parents=True)
        layers = f"lowerdir={source},upperdir={private}/upper,workdir={private}/work"
        _mount("overlay", place, "overlay", 0, f"{layers},userxattr,volatile")
    else:
        private.parent.mkdir(exist_ok=True)
        _mount(str(shutil.copy(source, private)), place, "", _MS_BIND)


def _mount_proc(own_knobs: list[str]) -> None:
    """The kernel allows a new /proc only while the old one can be seen."""
    Path(f"{_NEW_ROOT}/proc").mkdir()
    _mount("proc", "/proc", "proc", _HARMLESS)
    for place in (*(f"/proc/{name}" for name in _MACHINES_KNOBS), *own_knobs):
        if Path(_NEW_ROOT + place).exists():
            _mount(_NEW_ROOT + place, place, "", _MS_BIND | _MS_REC)


def _make_read_only(is_writable: dict[Path, bool]) -> None:
    """Each mount goes by the innermost of these places that it lies in."""
    for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
        name = re.sub(rb"\\(\d{3})", lambda octal: bytes([int(octal[1], 8)]), line.split(b" ")[4])
        place = Path(os.fsdecode(name))
        if next(is_writable[each] for each in (place, *place.parents) if each in is_writable):
            continue
        try:
            flags = os.statvfs(place).f_flag
        except (FileNotFoundError, PermissionError):  # the command cannot get there either
            continue
        if not flags & _MS_RDONLY:
            wanted = flags & _HARMLESS | _MS_REMOUNT | _MS_BIND | _MS_RDONLY
            _check(_libc.mount(None, name, None, wanted, None), str(place))


def _raise_loopback() -> bool:
    """Returns False if the network is the machine's, which is not ours to touch."""
    with socket.socket() as any_socket, suppress(PermissionError):
        fcntl.ioctl(any_socket, _SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", _IFF_UP))
        return True
    return False


def _build_root(words: list[str]) -> None:
    steps = [
        (kind, _held(source) if kind in ("read-only", "shared", "private") else source, place)
        for kind, source, place in zip(words[::3], words[1::3], words[2::3], strict=True)
    ]
    scratch = next(source for _, source, place in steps if place == "/var/tmp")
    # These settings belong to the namespaces of the process that opens them.
    own_knobs = ["/proc/sys/user", *(["/proc/sys/net"] if _raise_loopback() else [])]
    _mount("tmpfs", "", "tmpfs", 0, "mode=755")
    for number, step in enumerate(steps):
        _apply(*step, Path(scratch, PRIVATE_WRITES, str(number)))
    _mount_proc(own_knobs)
    os.chdir(_NEW_ROOT)
    _check(_libc.pivot_root(b".", b"."), _NEW_ROOT)
    _check(_libc.umount2(b".", _MNT_DETACH), "the old root")
    os.chdir("/")
    _make_read_only(
        {Path("/"): False}
        | {Path(place): kind in ("shared", "private") for kind, _, place in steps}
        | {Path("/proc", name): False for name in _MACHINES_KNOBS}
        | {Path(place): True for place in ("/proc", *own_knobs)}
    )


def _become(command: list[str]) -> None:
    _check(_libc.unshare(_CLONE_NEWUSER), "a user namespace")
    Path("/proc/self/setgroups").write_text("deny")
    for name in ("uid_map", "gid_map"):
        Path("/proc/self", name).write_text(f"{USER_ID} 0 1")
    for capability in range(int(Path("/proc/sys/kernel/cap_last_cap").read_text()) + 1):
        _check(_libc.prctl(_PR_CAPBSET_DROP, capability, 0, 0, 0), "a capability")
    _check(_libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))), "no_new_privs")
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execvp(command[0], command)


def main(arguments: list[str]) -> int:
    divide = arguments.index("--")
    _build_root(arguments[:divide])
    socket.sethostname(HOST_NAME)
    if not (child := os.fork()):
        _become(arguments[divide + 1 :])
    os.closerange(0, 2**20)
    # The first process must collect every orphan. When it ends, the kernel kills all the others.
    while (ended := os.wait())[0] != child:
        continue
    status = os.waitstatus_to_exitcode(ended[1])
    return status if status >= 0 else 128 - status


if __name__ == "__main__":
    os._exit(main(sys.argv[1:]))
