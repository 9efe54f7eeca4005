"""The *keeper*: a small program that makes and holds the namespaces of one run.

Anybody may make a user namespace, and has every right inside it. But a process with threads, such
as Winnow, cannot enter one, and no process can leave one. So the keeper lives there, and does for
Winnow the few things that must be done from inside:

    Winnow asks                          and gets
    ("make_network",)                    5, the keeper's descriptor for a new network namespace
    ("make_sockets", 5, 2, 1, 0, 8)      eight TCP sockets that belong to that network
    ("fork_reaper", command, env)        the id of a new child of Winnow's, which runs the command

Its standard input is a socket to Winnow, and it ends when that closes. It is started for every run,
so it imports only standard modules that load quickly. namespaces.py is Winnow's side.
"""

import _socket
import ctypes
import marshal
import os
import sys

TYPE_CHECKING = False  # importing `typing` would slow every start down
if TYPE_CHECKING:
    from collections.abc import Callable

LONGEST_MESSAGE_BYTES = 1 << 16
_NEW_MOUNTS, _NEW_USERS, _NEW_NETWORK = 0x20000, 0x10000000, 0x40000000
_LIMITS = "/proc/sys/user"  # of the user namespace of whoever opens them
_FORWARDING = "/proc/sys/net/ipv4/ip_forward"
_NO_LIMIT = b"%d" % (2**31 - 1)
_NS_GET_USERNS = 0xB701

_CLONE3, _CLONE_PARENT = 435, 0x8000  # on every processor
_PR_SET_PDEATHSIG, _KILL, _STOP, _INTERRUPTED = 1, 9, 19, 4

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int) -> None:
    if status:
        raise OSError(ctypes.get_errno(), "")


def _leave_the_machine() -> None:
    _check(_libc.unshare(_NEW_USERS | _NEW_MOUNTS))


def _write(path: str, text: bytes) -> None:
    with open(path, "wb", buffering=0) as file:  # noqa: PTH123
        file.write(text)


def _forbid_user_namespaces() -> None:
    """A user namespace is the only kind that takes no right to make, and it would give a controller
    the rights for all other kinds.
    """
    _write(f"{_LIMITS}/max_user_namespaces", b"0")


def _mount(source: bytes, target: bytes, kind: bytes, flags: int, options: bytes) -> None:
    _check(_libc.mount(source, target, kind, ctypes.c_ulong(flags), options or None))


def _make_network() -> int:
    _check(_libc.unshare(_NEW_NETWORK))
    return os.open("/proc/self/ns/net", os.O_RDONLY)


def _make_network_to_hand_over() -> int:
    """Makes a network that belongs to a further user namespace. A command can be given rights in
    that one, and they then reach nothing but this network.
    """
    _write(f"{_LIMITS}/max_user_namespaces", _NO_LIMIT)
    try:
        child = _child_stopped_after(_enter_a_new_users_network)
    finally:
        _forbid_user_namespaces()
    try:
        for table in ("uid_map", "gid_map"):
            with open(f"/proc/self/{table}", "rb") as known:  # noqa: PTH123
                same = [b"%s %s %s\n" % (at, at, count) for at, _, count in map(bytes.split, known)]
            # Some daemons start only as root. So a user who is alone here is root in there.
            alone = b"0 %s 1\n" % same[0].split()[0]
            is_alone = len(same) == 1 and same[0].endswith(b" 1\n")
            _write(f"/proc/{child}/{table}", alone if is_alone else b"".join(same))
    finally:
        network = _take_network_of(child)
    return network


def _enter_a_new_users_network() -> None:
    """Those rights would let a command make namespaces, so every kind is forbidden there."""
    _check(_libc.unshare(_NEW_USERS | _NEW_NETWORK))
    _write(_FORWARDING, b"1")
    for name in os.listdir(_LIMITS):  # noqa: PTH208
        if name.endswith("_namespaces"):
            _write(f"{_LIMITS}/{name}", b"0")


def _renew_network(network: int) -> None:
    """Puts an empty network in the place of one that was handed over, under the same number."""
    new = _take_network_of(_child_stopped_after(lambda: _enter_a_network_beside(network)))
    os.dup2(new, network, inheritable=False)
    os.close(new)


def _enter_a_network_beside(network: int) -> None:
    _check(_libc.setns(_libc.ioctl(network, _NS_GET_USERNS), _NEW_USERS))
    _write(f"{_LIMITS}/max_net_namespaces", _NO_LIMIT)
    try:
        _check(_libc.unshare(_NEW_NETWORK))
        _write(_FORWARDING, b"1")
    finally:
        _write(f"{_LIMITS}/max_net_namespaces", b"0")


def _child_stopped_after(work: "Callable[[], None]") -> int:
    """The keeper itself could not leave a user namespace again."""
    if not (child := os.fork()):
        error_number = 0
        try:
            work()
            _check(_libc.prctl(_PR_SET_PDEATHSIG, _KILL))
            os.kill(os.getpid(), _STOP)
        except OSError as error:
            error_number = error.errno or 0
        finally:
            os._exit(error_number)
    status = os.waitpid(child, os.WUNTRACED)[1]
    if not os.WIFSTOPPED(status):
        raise OSError(os.WEXITSTATUS(status) or _INTERRUPTED, "")
    return child


def _take_network_of(child: int) -> int:
    try:
        return os.open(f"/proc/{child}/ns/net", os.O_RDONLY)
    finally:
        os.kill(child, _KILL)
        os.waitpid(child, 0)


def _reserve_ports(network: int, ports: bytes) -> None:
    _check(_libc.setns(network, _NEW_NETWORK))
    _write("/proc/sys/net/ipv4/ip_local_reserved_ports", ports)


def _change_settings(network: int, settings: dict[str, str]) -> None:
    """Leaves out those that this kernel lacks, as one without IPv6 does."""
    _check(_libc.setns(network, _NEW_NETWORK))
    for name, value in settings.items():
        if os.path.exists(path := f"/proc/sys/net/{name}"):  # noqa: PTH110
            _write(path, value.encode())


def _open_in(network: int, path: str) -> list[int]:
    _check(_libc.setns(network, _NEW_NETWORK))
    return [os.open(path, os.O_RDONLY)]


def _make_sockets(network: int, family: int, kind: int, protocol: int, count: int) -> list[int]:
    _check(_libc.setns(network, _NEW_NETWORK))
    return [_socket.socket(family, kind, protocol).detach() for _ in range(count)]


def _fork_reaper(command: list[str], env: dict[str, str], *streams: int) -> int:
    """To fork costs a tenth of what a new Python does. The child is given to Winnow, which then
    waits for it and counts its CPU time as if it had started it.
    """
    settings = (ctypes.c_uint64 * 8)(_CLONE_PARENT)
    child: int = _libc.syscall(_CLONE3, settings, ctypes.c_size_t(ctypes.sizeof(settings)))
    if child:
        _check(child < 0)
        return child
    try:
        os.setsid()
        for number, descriptor in enumerate(streams):
            os.dup2(descriptor, number)
        for name in os.listdir("/proc/self/fd"):  # noqa: PTH208
            os.closerange(max(int(name), 3), int(name) + 1)
        os.environ.clear()
        os.environ.update(env)
        sys.modules["reaper"].main(command)
    except BaseException as error:
        os.write(2, f"cannot run {command[0]}: {error}\n".encode())
    finally:
        os._exit(0)


def _serve(winnow: _socket.socket) -> None:
    services = (
        _leave_the_machine,
        _forbid_user_namespaces,
        _mount,
        _make_network,
        _make_network_to_hand_over,
        _renew_network,
        _reserve_ports,
        _change_settings,
        _open_in,
        _make_sockets,
        _fork_reaper,
    )
    by_name = {each.__name__[1:]: each for each in services}
    while True:
        request, sent, _, _ = winnow.recvmsg(LONGEST_MESSAGE_BYTES, _socket.CMSG_SPACE(12))
        if not request:
            return
        given = [each for _, _, rights in sent for each in memoryview(rights).cast("i")]
        name, *arguments = marshal.loads(request)
        try:
            error_number, result = 0, by_name[name](*arguments, *given)
        except OSError as error:
            error_number, result = error.errno or 0, None
        sockets = result if isinstance(result, list) else []
        rights = b"".join(each.to_bytes(4, sys.byteorder) for each in sockets)
        attached = [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, rights)] if sockets else []
        winnow.sendmsg([marshal.dumps((error_number, 0 if sockets else result or 0))], attached)
        for each in (*sockets, *given):
            os.close(each)


if __name__ == "__main__":
    # A Python that is started with -S sees no installed package. Later, a mount may hide the file.
    sys.path.append(__file__.rsplit("/", 1)[0])
    __import__("reaper")
    try:
        _serve(_socket.socket(fileno=0))
    finally:
        os._exit(0)  # quietly, if Winnow has died, and without Python's slow clean-up
