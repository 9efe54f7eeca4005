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

LONGEST_MESSAGE_BYTES = 1 << 16
_NEW_MOUNTS, _NEW_USERS, _NEW_NETWORK = 0x20000, 0x10000000, 0x40000000

_CLONE3, _CLONE_PARENT = 435, 0x8000  # on every processor

_libc = ctypes.CDLL(None, use_errno=True)


def _check(status: int) -> None:
    if status:
        raise OSError(ctypes.get_errno(), "")


def _leave_the_machine() -> None:
    _check(_libc.unshare(_NEW_USERS | _NEW_MOUNTS))


def _forbid_user_namespaces() -> None:
    """A user namespace is the only kind that takes no right to make, and it would give a controller
    the rights for all other kinds.
    """
    with open("/proc/sys/user/max_user_namespaces", "wb", buffering=0) as limit:  # noqa: PTH123
        limit.write(b"0")


def _mount(source: bytes, target: bytes, kind: bytes, flags: int, options: bytes) -> None:
    _check(_libc.mount(source, target, kind, ctypes.c_ulong(flags), options or None))


def _make_network() -> int:
    _check(_libc.unshare(_NEW_NETWORK))
    return os.open("/proc/self/ns/net", os.O_RDONLY)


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
    sys.path.append(__file__.rsplit("/", 2)[0] + "/processes")
    __import__("reaper")
    try:
        _serve(_socket.socket(fileno=0))
    finally:
        os._exit(0)  # quietly, if Winnow has died, and without Python's slow clean-up
