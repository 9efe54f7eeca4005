"""Runs one command, and makes sure that nothing which it started outlives it, or outlives Winnow.

The run's keeper forks a reaper, or else this file is run as a program, with only the standard
library. Its standard input is a socket to Winnow.
It writes one byte there once the command has been started, and the command's exit status at
the end. When the socket closes, because Winnow closed it or was killed, it kills every descendant.
It adopts orphans, so a process cannot escape by leaving its group or its parent.

It is also the one place where a command enters the run's namespaces and gives up its rights.
"""

import ctypes
import os
import select
import sys
import warnings  # noqa: F401 (`execvp` imports it, by which time the root may be an image's)

TYPE_CHECKING = False  # importing `typing` would slow every start down
if TYPE_CHECKING:
    import signal
else:
    import _signal as signal  # the same without the enums, which take a fifth of a start

# It holds the `words` of an `Entrance`. Without it the command stays in Winnow's namespaces.
ENTRANCE_VARIABLE = "WINNOW_ENTRANCE"
# It holds `SkippingClock.tracing`. Without it the command is on the machine's clock.
TRACING_VARIABLE = "WINNOW_TRACING"
# It holds the paths of an `ImageRoot`, in hex. Without it the command sees the machine's files.
ROOT_VARIABLE = "WINNOW_ROOT"
# It holds the id of a process in the same image, whose IPC the command is to share.
FELLOW_VARIABLE = "WINNOW_FELLOW"
# In an image, the run's folders from /tmp lie below this. clock/native/hand_over.c has the same.
MOVED_TO = "/.winnow"

_PR_SET_PDEATHSIG, _PR_CAPBSET_DROP, _PR_SET_CHILD_SUBREAPER, _PR_SET_NO_NEW_PRIVS = 1, 24, 36, 38
_PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE = 47, 2
_PR_SET_PTRACER = 0x59616D61
# The timekeeper exists only for x86-64. Without the flag, some kernels slow a filtered process down
# to guard against Spectre.
_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW, _INSTRUCTION_BYTES = 317, 1, 4, 8
_X86_64 = 0xC000003E
# Which arguments are ids, for setgroups, the four kinds of chown, and the six of setuid and setgid.
_CALLS_WITH_USERS: dict[int, tuple[int, ...]] = {116: ()}
_CALLS_WITH_USERS |= {92: (1, 2), 93: (1, 2), 94: (1, 2), 260: (2, 3)}
_CALLS_WITH_USERS |= {
    105: (0,),
    106: (0,),
    113: (0, 1),
    114: (0, 1),
    117: (0, 1, 2),
    119: (0, 1, 2),
}
_CAPABILITY_VERSION = 0x20080522
_NEW_HOST_NAME, _NEW_MOUNTS, _BIND_WITH_ALL_BELOW = 0x4000000, 0x20000, 0x5000
_NEW_IPC, _QUEUES = 0x8000000, b"/dev/mqueue"
_F_SETFL, _F_SETOWN, _F_SETSIG = 4, 8, 10
_CAP_NET_ADMIN, _NS_GET_USERNS = 1 << 12, 0xB701
_MODES_FILE = "/.winnow-modes"
_LIFELINE = 0
_CANNOT_RUN = 127


def descendants(pid: int) -> list[int]:
    """The ids of all the descendants of a process, with parents before their children."""
    found = _children(pid)
    for child in found:
        found.extend(_children(child))
    return found


def _children(pid: int) -> list[int]:
    children: list[int] = []
    try:
        threads = os.listdir(f"/proc/{pid}/task")  # noqa: PTH208
    except OSError:
        return children
    for thread in threads:
        try:
            with open(f"/proc/{pid}/task/{thread}/children", "rb") as listing:  # noqa: PTH123
                children.extend(map(int, listing.read().split()))
        except OSError:
            continue
    return children


def send_signal(pids: list[int], number: int) -> None:
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            continue


def _check(status: int) -> None:
    if status:
        why = os.strerror(ctypes.get_errno())
        raise OSError(ctypes.get_errno(), f"it cannot be confined ({why})")


def _prctl(libc: ctypes.CDLL, option: int, first: int, second: int = 0) -> int:
    status: int = libc.prctl(option, *map(ctypes.c_ulong, (first, second, 0, 0)))
    return status


def _submit_to(tracing: str, libc: ctypes.CDLL) -> None:
    """Each side sends one byte: this one that the timekeeper may now attach, and Winnow whether it
    has. With no tracer, a call that the filter stops would fail.
    """
    timekeeper, _, instructions = tracing.partition(":")
    _prctl(libc, _PR_SET_PTRACER, int(timekeeper))  # some systems let only an ancestor attach
    _tell(b" ")
    if os.read(_LIFELINE, 1) == b"\1":
        _add_filter(bytes.fromhex(instructions), libc)


def _add_filter(instructions: bytes, libc: ctypes.CDLL) -> None:
    code = ctypes.create_string_buffer(instructions)
    program = (ctypes.c_ulong * 2)(len(code) // _INSTRUCTION_BYTES, ctypes.addressof(code))
    _check(_prctl(libc, _PR_SET_NO_NEW_PRIVS, 1))
    _check(libc.syscall(_SECCOMP, _SET_MODE_FILTER, _SPEC_ALLOW, program))


def _enter(entrance: str, libc: ctypes.CDLL) -> None:
    """Moves into the run's namespaces. That gives every right there, so most are given up again."""
    keeper, network, kept_rights, host_name, folder = entrance.split(":", 4)
    is_inside = os.path.samefile("/proc/self/ns/user", f"/proc/{keeper}/ns/user")  # noqa: PTH121
    paths = ["ns/user", "ns/mnt"] * (not is_inside) + [f"fd/{network}"] * bool(network)
    namespaces = [os.open(f"/proc/{keeper}/{path}", os.O_RDONLY) for path in paths]
    for namespace in namespaces:
        _check(libc.setns(namespace, 0))
    if host_name:
        _check(libc.unshare(_NEW_HOST_NAME))
        _check(libc.sethostname(host_name.encode(), len(host_name)))
    if root := os.environ.pop(ROOT_VARIABLE, ""):
        _enter_image(libc, *bytes.fromhex(root).split(b"\0"))
    else:
        os.chdir(folder)
    if int(kept_rights) & _CAP_NET_ADMIN:
        # Such rights are kept only in a user namespace that owns nothing but this network.
        _check(libc.setns(libc.ioctl(namespaces[-1], _NS_GET_USERNS), 0))
    _keep_only(int(kept_rights), libc)
    # A router stays root even where it need not, since another user cannot read the run's clock.
    if root and (int(kept_rights) & _CAP_NET_ADMIN or _is_the_only_user()):
        _pretend_to_change_users(libc)


def _enter_image(libc: ctypes.CDLL, root: bytes, folder: bytes, *mounts: bytes) -> None:
    """The root changes first, so that no link in the image can lead a mount out of it. The working
    folder stays outside until the end, and the mounts' sources are reached through that.
    """
    sources = [os.path.realpath(each)[1:] for each in mounts[1::2]]
    _check(libc.unshare(_NEW_MOUNTS | _NEW_IPC))
    if fellow := os.environ.pop(FELLOW_VARIABLE, ""):
        # This fails if that one has yet to enter its image, or has ended. A later try may do.
        libc.setns(libc.open(f"/proc/{fellow}/ns/ipc".encode(), os.O_CLOEXEC), 0)
    os.chdir("/")
    os.chroot(root)
    _set_images_modes()
    for place, source in zip(mounts[::2], sources, strict=True):
        if not os.path.exists(source):  # noqa: PTH110
            os.makedirs(source, 0o700, exist_ok=True)  # noqa: PTH103
        is_folder = os.path.isdir(source)  # noqa: PTH112
        place = os.path.realpath(place)
        parent = os.path.dirname(place)  # noqa: PTH120
        os.makedirs(place if is_folder else parent, exist_ok=True)  # noqa: PTH103
        if not is_folder:
            os.close(os.open(place, os.O_CREAT))
        _check(libc.mount(source, place, None, ctypes.c_ulong(_BIND_WITH_ALL_BELOW), None))
    if os.path.isdir(_QUEUES):  # noqa: PTH112
        _check(libc.mount(b"mqueue", _QUEUES, b"mqueue", ctypes.c_ulong(0), None))
    for place in mounts[::2]:
        _leave_a_link_to(place)
    for each in (b"/tmp", folder):
        os.makedirs(each, exist_ok=True)  # noqa: PTH103
    os.chdir(folder)


def _leave_a_link_to(place: bytes) -> None:
    """A command outside the image may have written the usual path of a folder into a file."""
    usual = place.removeprefix(MOVED_TO.encode())
    if usual != place and usual.startswith(b"/"):
        try:
            os.makedirs(os.path.dirname(usual), exist_ok=True)  # noqa: PTH103, PTH120
            os.symlink(place, usual)  # noqa: PTH211
        except FileExistsError:
            return


def _set_images_modes() -> None:
    """Gives files the permissions that builds/image_layers.py has listed, once for each root."""
    try:
        with open(_MODES_FILE, "rb") as listing:  # noqa: PTH123
            for entry in listing.read().split(b"\0")[:-1]:
                mode, _, path = entry.partition(b" /")
                if os.path.exists(b"/" + path):  # noqa: PTH110
                    os.chmod(b"/" + path, int(mode, 8) & 0o1777)  # noqa: PTH101
        os.unlink(_MODES_FILE)  # noqa: PTH108
    except (FileNotFoundError, PermissionError):  # in a sandbox, the files may be another user's
        return


def _keep_only(rights: int, libc: ctypes.CDLL) -> None:
    """Gives up all capabilities but these, for this process and all that it may start."""

    _check(_prctl(libc, _PR_SET_NO_NEW_PRIVS, 1))
    for right in range(64):
        if not rights >> right & 1 and _prctl(libc, _PR_CAPBSET_DROP, right):
            break  # this kernel knows no more
    header = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION)
    _check(libc.capset(header, (ctypes.c_uint32 * 6)(rights, rights, rights)))
    for right in range(rights.bit_length()):
        if rights >> right & 1:  # only ambient ones outlast an exec
            _check(_prctl(libc, _PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE, right))


def _is_the_only_user() -> bool:
    with open("/proc/self/uid_map", "rb") as users:  # noqa: PTH123
        return users.read().split()[2:] == [b"1"]


def _pretend_to_change_users(libc: ctypes.CDLL) -> None:
    """Only root can give a namespace more than one user. Without others, an entry point that hands
    a folder to its daemon's user and becomes that would fail. So a seccomp filter lets each call
    that names another user or group succeed, and do nothing.
    """
    if os.uname().machine != "x86_64":
        return
    load, jump_if_equal, finish, allowed, pretended = 0x20, 0x15, 0x06, 0x7FFF0000, 0x50000
    own = 0xFFFFFFFF, os.geteuid(), os.getegid()  # the first leaves an id as it is
    # An instruction is its kind, how many to skip if it holds and if it does not, and a value.
    steps = [(load, 0, 0, 4), (jump_if_equal, 1, 0, _X86_64), (finish, 0, 0, allowed)]
    for call, arguments in _CALLS_WITH_USERS.items():
        rule = []
        for argument in arguments:
            rule.append((load, 0, 0, 16 + 8 * argument))
            rule += [(jump_if_equal, len(own) - at, 0, each) for at, each in enumerate(own)]
            rule.append((finish, 0, 0, pretended))
        rule.append((finish, 0, 0, allowed if arguments else pretended))
        steps += [(load, 0, 0, 0), (jump_if_equal, 0, len(rule), call), *rule]
    steps.append((finish, 0, 0, allowed))
    words = (kind | yes << 16 | no << 24 | value << 32 for kind, yes, no, value in steps)
    _add_filter(b"".join(each.to_bytes(_INSTRUCTION_BYTES, "little") for each in words), libc)


def _become(command: list[str], libc: ctypes.CDLL) -> None:
    os.setsid()
    os.dup2(os.open(os.devnull, os.O_RDONLY), _LIFELINE)
    # Python, `nohup` and a shell's `&` ignore some signals, which the command must not inherit.
    for number in signal.valid_signals():
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    try:
        if entrance := os.environ.pop(ENTRANCE_VARIABLE, ""):
            _enter(entrance, libc)
        libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        os.execvp(command[0], command)
    except Exception as error:
        why = error.strerror if isinstance(error, OSError) else error
        os.write(2, os.fsencode(f"cannot run {command[0]}: {why}\n"))
    finally:
        os._exit(_CANNOT_RUN)


def _wait_for(child: int, wakeups: int) -> int | None:
    """Waits for the command to end, and returns its exit status, or None if Winnow closed the
    socket first.
    """
    while True:
        readable, _, _ = select.select([_LIFELINE, wakeups], [], [])
        if _LIFELINE in readable or signal.SIGTERM in os.read(wakeups, 512):
            return None
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == child:
                return os.waitstatus_to_exitcode(ended[1])


def _take_along(group: int, libc: ctypes.CDLL) -> None:
    """Has the kernel kill a process group when this process ends, even by SIGKILL. Whichever end of
    the pipe closes first, the other sends its signal.
    """
    for end in os.pipe():
        libc.fcntl(end, _F_SETOWN, -group)
        libc.fcntl(end, _F_SETSIG, signal.SIGKILL)
        libc.fcntl(end, _F_SETFL, os.O_ASYNC)


def _kill_everything() -> None:
    try:
        while True:
            send_signal(descendants(os.getpid()), signal.SIGKILL)
            os.wait()
    except ChildProcessError:
        return


def _tell(news: bytes) -> None:
    try:
        os.write(_LIFELINE, news)
    except OSError:
        return


def main(command: list[str]) -> None:
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(_PR_SET_CHILD_SUBREAPER, 1)
    if tracing := os.environ.pop(TRACING_VARIABLE, ""):
        _submit_to(tracing, libc)
    wakeups, waker = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    signal.set_wakeup_fd(waker)
    for number in (signal.SIGCHLD, signal.SIGTERM):
        signal.signal(number, lambda *_: None)
    child = os.fork()
    if child == 0:
        _become(command, libc)
    _take_along(child, libc)
    _tell(b" ")
    status = _wait_for(child, wakeups)
    if status is None:
        # Kill the whole process group too, in case this kernel does not list children in /proc.
        send_signal([-child, child], signal.SIGKILL)
    _kill_everything()
    _tell(b"" if status is None else str(status).encode())


if __name__ == "__main__":
    main(sys.argv[1:])
    os._exit(0)  # skips Python's slow clean-up, since Winnow is waiting for this exit
