"""Diverts a process's connections to the target's other processes through Winnow's proxy, and gives
them a source address by which the proxy knows the caller.

Every process is told the same addresses, and they are the ones that the others really listen on:
etcd derives its cluster's id from the list, and OVSDB listens on the address that it advertises. So
the connection has to be diverted inside `connect`. The *reaper* does that, which is the wrapper
that starts each process:

    etcd 1 calls      connect(fd, 127.0.0.1:21000)          the raft port of etcd 0
    its reaper does   bind(fd, 127.1.1.1:0)                 "process 1 of machine 1"
                      connect(fd, 127.0.0.1:28713)          where Winnow answers for port 21000
    and etcd 1 gets the result, as if it had made the call itself.

The kernel stops each `connect` for the reaper (seccomp_unotify(2)), and lends it the socket
(pidfd_getfd(2)). That needs no root, no namespace and no library in the process, so it reaches Go
and static programs too. journal/sitting-between-processes.md has the alternatives.

No other call is stopped, since a signal could then make it fail. A `connect` also puts a UDP socket
under the rules which channels/datagrams.py has made for a partition.

The reaper loads this file at every start, so it imports only standard modules that load quickly.
"""

import ctypes
import errno
import fcntl
import os
import struct
import sys

# The reaper is told "SOURCE_ADDRESS PORT:WINNOWS_PORT ..." in this variable.
ROUTES_VARIABLE = "WINNOW_ROUTES"
# This one names the file with the process's rules for datagrams. The first partition makes it.
RULES_VARIABLE = "WINNOW_DATAGRAM_RULES"
# If this variable is 0, no connection is diverted, as on a machine that does not allow it.
SWITCH_VARIABLE = "WINNOW_DIVERT"
COMPLAINT = "winnow: a connection may have gone past Winnow"

# For each processor: its AUDIT_ARCH, and the numbers of `connect` and `seccomp`.
_NUMBERS = {"x86_64": (0xC000003E, 42, 317), "aarch64": (0xC00000B7, 203, 277)}
_PIDFD_GETFD = 438
_PR_SET_NO_NEW_PRIVS = 38
_SET_MODE_FILTER, _GET_ACTION_AVAIL = 1, 2
_SPEC_ALLOW, _NEW_LISTENER, _WAIT_KILLABLE = 4, 8, 32
_ALLOW, _NOTIFY = 0x7FFF0000, 0x7FC00000
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_NOTICE = struct.Struct("=QI20xQQQ24x")  # its id, the thread, and connect's three arguments
_ANSWER = struct.Struct("=QqiI")  # its id, the result, the error, flags
_INET, _INET6, _SOL_SOCKET, _SO_TYPE, _STREAM = 2, 10, 1, 3, 1
_SO_PROTOCOL, _UDP, _SO_ATTACH_FILTER = 38, 17, 26
_IP_TOS, _IPV6_TCLASS = (0, 1), (41, 67)  # each with its level
_NETLINK, _RAW, _NETLINK_SOCK_DIAG, _TCP = 16, 3, 4, 6
_SOCK_DIAG_BY_FAMILY, _REQUEST, _NETLINK_ERROR = 20, 1, 2
_V4_IN_V6 = bytes(10) + b"\xff\xff"
_LOOPBACK = bytes((127, 0, 0, 1))
# The reaper is under the filter too. It passes this as a sixth argument, to be let through.
_OWN_CALL = 0x57494E4E

_libc = ctypes.CDLL(None, use_errno=True)


def _syscall(*arguments: object) -> int:
    """Makes a system call, and returns its result, or the error number negated."""
    words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
    result: int = _libc.syscall(*words)
    return -ctypes.get_errno() if result < 0 else result


def is_possible() -> bool:
    """Whether this system allows connections to be diverted. That takes Linux 5.6, and a
    container's default profile may forbid `pidfd_getfd`.
    """
    numbers = _NUMBERS.get(os.uname().machine)
    if numbers is None or os.environ.get(SWITCH_VARIABLE) == "0" or _is_ptrace_forbidden():
        return False
    if _syscall(numbers[2], _GET_ACTION_AVAIL, 0, struct.pack("=I", _NOTIFY)) < 0:
        return False
    try:
        with open(os.devnull) as any_file:  # noqa: PTH123
            os.close(borrow(os.getpid(), any_file.fileno()))
    except OSError:
        return False
    return True


def _is_ptrace_forbidden() -> bool:
    try:
        with open("/proc/sys/kernel/yama/ptrace_scope") as setting:  # noqa: PTH123
            return int(setting.read()) > 1  # at 1, a parent may still trace its children
    except OSError:
        return False


def borrow(pid: int, descriptor: int) -> int:
    process = os.pidfd_open(pid)
    copy = _syscall(_PIDFD_GETFD, process, descriptor, 0)
    os.close(process)
    if copy < 0:
        raise OSError(-copy, os.strerror(-copy))
    return copy


def confine(udp_socket: int, rules: bytes) -> bool:
    """Gives a socket its process's mark and filter, and returns whether that worked. The mark is
    the first byte of the rules, and the filter is the rest.
    """
    mark, socket_filter = rules[0], rules[1:]
    for option in (_IP_TOS, _IPV6_TCLASS):  # an IPv6 socket can send both, and any other only one
        _libc.setsockopt(udp_socket, *option, struct.pack("i", mark), 4)
    code = ctypes.create_string_buffer(socket_filter)
    program = struct.pack("HP", len(socket_filter) // 8, ctypes.addressof(code))
    return not _libc.setsockopt(udp_socket, _SOL_SOCKET, _SO_ATTACH_FILTER, program, len(program))


class Diverter:
    """Intercepts the `connect` calls of this process's children, with a seccomp filter.

    Once this object is made, each such call waits until `serve` has dealt with it.
    """

    def __init__(self, routes: str, rules_file: str) -> None:
        self._rules_file = rules_file
        source, *pairs = routes.split()
        self._source = bytes(map(int, source.split(".")))
        self._ports = {int(pair.split(":")[0]): int(pair.split(":")[1]) for pair in pairs}
        architecture, self._connect, seccomp = _NUMBERS[os.uname().machine]
        load, jump_if_equal, answer = 0x20, 0x15, 0x06
        instructions = (
            (load, 0, 0, 4),
            (jump_if_equal, 0, 5, architecture),
            (load, 0, 0, 0),
            (jump_if_equal, 0, 3, self._connect),
            (load, 0, 0, 56),  # the sixth argument
            (jump_if_equal, 1, 0, _OWN_CALL),
            (answer, 0, 0, _NOTIFY),
            (answer, 0, 0, _ALLOW),
        )
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
        program = struct.pack("HP", len(instructions), ctypes.addressof(code))
        _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_long, (1, 0, 0, 0)))
        # Since Linux 5.19, a signal need not interrupt a call that the reaper is working on.
        for more_flags in (_WAIT_KILLABLE, 0):
            flags = _NEW_LISTENER | _SPEC_ALLOW | more_flags
            self.descriptor = _syscall(seccomp, _SET_MODE_FILTER, flags, program)
            if self.descriptor >= 0:
                return
        sys.exit(
            f"cannot divert connections: {os.strerror(-self.descriptor)} "
            f"(set {SWITCH_VARIABLE}=0 to do without)"
        )

    def serve(self) -> None:
        """Deals with one intercepted call, which is either made for the caller or let through."""
        notice = bytearray(_NOTICE.size)
        try:
            fcntl.ioctl(self.descriptor, _RECEIVE, notice)
            call, thread, descriptor, address_at, _ = _NOTICE.unpack(notice)
            self._apply_rules(thread, descriptor & 0xFFFFFFFF)
            error = self._connect_for(thread, descriptor & 0xFFFFFFFF, address_at)
            answer = (0, _CONTINUE) if error is None else (error, 0)
            fcntl.ioctl(self.descriptor, _SEND, bytearray(_ANSWER.pack(call, 0, *answer)))
        except OSError:
            return  # the caller has died meanwhile

    def _read_rules(self) -> bytes:
        try:
            with open(self._rules_file, "rb") as file:  # noqa: PTH123
                return file.read()
        except OSError:
            return b""

    def _apply_rules(self, thread: int, descriptor: int) -> None:
        """Puts a socket under the rules of the partitions in force, if it is for UDP."""
        if not (rules := self._read_rules()):
            return
        try:
            copy = borrow(_process_of(thread), descriptor)
        except (OSError, OverflowError):
            return
        applied = b""
        # Winnow may change the rules meanwhile, and the old ones must not be left in force.
        while rules and rules != applied and is_udp(copy):
            confine(copy, rules)
            applied, rules = rules, self._read_rules()
        os.close(copy)

    def _connect_for(self, thread: int, descriptor: int, address_at: int) -> int | None:
        """Connects the caller's socket to Winnow's proxy, and returns 0 or an error number negated.
        Returns None if the call is not to one of the target's ports, and should go ahead as it is.
        """
        try:
            wanted = _address_in(thread, address_at)
            if wanted is None or wanted[1] not in self._ports:
                return None
            copy = borrow(_process_of(thread), descriptor)
        except PermissionError as error:
            os.write(2, f"{COMPLAINT}: {error.strerror}\n".encode())
            return None
        except (OSError, OverflowError):
            return None  # a bad argument, which the kernel will report
        family, port = wanted
        try:
            if _option(copy, _SO_TYPE) != _STREAM:
                return None
            mark = f"{self._rules_file.rpartition('/')[0]}/{closed_mark(port)}"
            # A kernel that cannot be asked says the same of Winnow's own port.
            if os.access(mark, os.F_OK) and is_closed(port) and not is_closed(self._ports[port]):
                return -errno.ECONNREFUSED
            # This fails if the caller has already bound the socket. The proxy then asks the kernel
            # which process the caller is (see channels/owners.py).
            source = _sockaddr(family, self._source, 0)
            _libc.bind(copy, source, len(source))
            front = _sockaddr(family, _LOOPBACK, self._ports[port])
            return _syscall(self._connect, copy, front, len(front), 0, 0, _OWN_CALL)
        finally:
            os.close(copy)


def closed_mark(port: int) -> str:
    """The name of a file beside the rules. If it exists, a call to this port is refused unless
    its process listens.
    """
    return f"closed-{port}"


def is_closed(port: int) -> bool:
    """Whether the kernel says that nobody listens on this port of loopback. See sock_diag(7)."""
    query = bytes((_INET, _TCP, 0, 0)) + b"\xff" * 4
    query += struct.pack(">HH16s20x", port, 0, _LOOPBACK) + b"\xff" * 8
    request = struct.pack("=IHH8x", 16 + len(query), _SOCK_DIAG_BY_FAMILY, _REQUEST) + query
    kernel = _libc.socket(_NETLINK, _RAW | os.O_NONBLOCK | os.O_CLOEXEC, _NETLINK_SOCK_DIAG)
    if kernel < 0:
        return False
    try:
        os.write(kernel, request)
        kind, error = struct.unpack_from("=4xH10xi", os.read(kernel, 1024))
    except OSError:
        return False
    finally:
        os.close(kernel)
    return bool(kind == _NETLINK_ERROR and error == -errno.ENOENT)


def _address_in(thread: int, address_at: int) -> tuple[int, int] | None:
    """Reads a `struct sockaddr` from the caller's memory. Returns its family and port if it is an
    address on this machine's loopback, and otherwise None.
    """
    memory = os.open(f"/proc/{thread}/mem", os.O_RDONLY)
    try:
        address = os.pread(memory, 24, address_at)
    finally:
        os.close(memory)
    family, port = int.from_bytes(address[:2], sys.byteorder), int.from_bytes(address[2:4])
    host = address[4:8] if family == _INET else address[8:24].removeprefix(_V4_IN_V6)
    is_local = int.from_bytes(host) <= 1 or (len(host) == 4 and host[0] == _LOOPBACK[0])
    return (family, port) if family in (_INET, _INET6) and is_local else None


def _sockaddr(family: int, host: bytes, port: int) -> bytes:
    head = family.to_bytes(2, sys.byteorder) + port.to_bytes(2)
    return head + (host + bytes(8) if family == _INET else bytes(4) + _V4_IN_V6 + host + bytes(4))


def _process_of(thread: int) -> int:
    with open(f"/proc/{thread}/status", "rb") as status:  # noqa: PTH123
        return int(status.read().partition(b"\nTgid:")[2].split()[0])


def is_udp(descriptor: int) -> bool:
    return _option(descriptor, _SO_PROTOCOL) == _UDP


def _option(descriptor: int, name: int) -> int:
    value, size = ctypes.c_int(), ctypes.c_int(4)
    _libc.getsockopt(descriptor, _SOL_SOCKET, name, ctypes.byref(value), ctypes.byref(size))
    return value.value
