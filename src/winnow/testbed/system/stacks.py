"""A *stack* is one network namespace, as Winnow uses it: a place to make sockets in.

A socket stays in the namespace in which it was made, whoever holds it. So Winnow can listen and
call inside a process's network without ever entering it.
"""

import socket
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from winnow.testbed.system import netlink
from winnow.testbed.system.namespaces import DENIALS, Namespaces, testbed_failure
from winnow.testbed.system.netlink import Address, SocketDetails

ANY_HOST = "0.0.0.0"
# Winnow's own packets have this mark inside a private stack, so that it can tell them from others.
OWN_MARK = 0x57494E4E

_FIRST_BATCHES = {socket.SOCK_STREAM: 32, socket.SOCK_DGRAM: 4}
_Answer = TypeVar("_Answer")


class StackSocket(socket.socket):
    """A non-blocking socket that knows which stack it belongs to."""

    stack: "Stack"


class Stack:
    """The network that Winnow itself is in, and that other programs on the machine share."""

    def __init__(self) -> None:
        self.far_stack = self  # which holds the other ends of Winnow's connections in this one

    def make_socket(self, kind: int = socket.SOCK_STREAM) -> StackSocket:
        return self.adopt(socket.socket(type=kind).detach(), kind)

    def make_caller(self) -> StackSocket:
        """A socket with which Winnow is to call a process."""
        return self.make_socket()

    def adopt(self, descriptor: int, kind: int = socket.SOCK_STREAM) -> StackSocket:
        adopted = StackSocket(socket.AF_INET, kind, 0, descriptor)
        adopted.setblocking(False)
        adopted.stack = self
        return adopted

    def find_socket(self, own: Address, peer: Address) -> SocketDetails | None:
        try:
            return self._ask(lambda kernel: netlink.find_socket(kernel, own, peer))
        except OSError:
            return None

    def has_listener(self, address: Address) -> bool:
        return self.find_socket(address, (ANY_HOST, 0)) is not None

    def waiting_ports(self, protocol: int, *families: int) -> set[int]:
        try:
            return self._ask(lambda kernel: netlink.waiting_ports(kernel, protocol, *families))
        except OSError:
            return set()

    def tcp_sockets(self) -> list[netlink.TcpSocket]:
        with suppress(OSError):
            return self._ask(netlink.tcp_sockets)
        return []

    def has_udp_port(self, port: int) -> bool:
        with suppress(OSError):
            return port in self._ask(lambda kernel: netlink.bound_ports(kernel, socket.IPPROTO_UDP))
        return True

    def _ask(self, question: Callable[[socket.socket], _Answer]) -> _Answer:
        kind = socket.SOCK_RAW | socket.SOCK_NONBLOCK
        with socket.socket(socket.AF_NETLINK, kind, netlink.SOCK_DIAG) as kernel:
            return question(kernel)


MACHINES_STACK = Stack()


class PrivateStack(Stack):
    """A new network namespace of the run, with only a loopback interface at first."""

    has_worked = False  # in this process

    def __init__(self, namespaces: Namespaces, is_handed_over: bool = False) -> None:
        super().__init__()
        self._namespaces = namespaces
        self.number = namespaces.make_network(is_handed_over)
        self.file = Path(f"/proc/{namespaces.pid}/fd/{self.number}")
        self._open()

    def renew(self) -> None:
        """Makes a stack that was handed over as new. Its earlier sockets stay in the old one."""
        self.close()
        self._namespaces.renew_network(self.number)
        self._open()

    def _open(self) -> None:
        # To wake the keeper costs ten times as much as a socket, so it makes ever larger batches.
        self._spares: dict[int, list[int]] = defaultdict(list)
        self._batches: dict[int, int] = {int(kind): size for kind, size in _FIRST_BATCHES.items()}
        with self.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE) as kernel:
            netlink.bring_up(kernel, netlink.LOOPBACK_INDEX)
        self._kernel = self.make_special(socket.AF_NETLINK, netlink.SOCK_DIAG)

    def make_socket(self, kind: int = socket.SOCK_STREAM) -> StackSocket:
        if not (spares := self._spares[kind]):
            make = self._namespaces.make_sockets
            spares += make(self.number, socket.AF_INET, kind, 0, self._batches[kind])
            self._batches[kind] = 2 * len(spares)
        return self.adopt(spares.pop(), kind)

    def make_caller(self) -> StackSocket:
        caller = self.make_socket()
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, OWN_MARK)
        return caller

    def make_special(
        self, family: int, protocol: int, kind: int = socket.SOCK_RAW
    ) -> socket.socket:
        """Makes a raw socket, for netlink or for whole IP packets."""
        (made,) = self._namespaces.make_sockets(self.number, family, kind, protocol, 1)
        special = socket.socket(family, kind, protocol, made)
        special.setblocking(False)
        return special

    def table(self, name: str) -> str:
        return self._namespaces.read_table(self.number, name)

    def _ask(self, question: Callable[[socket.socket], _Answer]) -> _Answer:
        return question(self._kernel)

    def close(self) -> None:
        self._kernel.close()
        for spares in self._spares.values():
            while spares:
                socket.close(spares.pop())


def why_no_stacks(namespaces: Namespaces) -> str:
    """Why private stacks do not work here though user namespaces do, or "" if they work."""
    if PrivateStack.has_worked:
        return ""
    try:
        with closing(PrivateStack(namespaces)) as stack, stack.make_caller() as listener:
            stack.make_special(socket.AF_INET, socket.IPPROTO_TCP).close()
            listener.listen()
            if not stack.has_listener(listener.getsockname()):
                return "this kernel does not say which ports are open (load its module tcp_diag)"
    except OSError as error:
        if error.errno not in DENIALS:
            raise testbed_failure(f"a network cannot be made: {error}") from error
        return (
            f"this system denies network namespaces ({error.strerror}). "
            "See `sysctl user.max_net_namespaces`"
        )
    PrivateStack.has_worked = True
    return ""
