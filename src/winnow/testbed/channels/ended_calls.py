"""Hears from the kernel when a connection that a listener had accepted has ended.

One that ends by a reset is in no table afterwards. But the kernel announces each socket that it
frees, as `ss --events` shows, and it takes no rights to hear that. See sock_diag(7).
"""

import select
import socket
from collections.abc import Set
from contextlib import suppress

from winnow.testbed.channels.doors import attach_filter
from winnow.testbed.system.netlink import SOCK_DIAG

_OF_TCP_BY_IPV4_AND_IPV6 = 0b0101
_DELAY_MS = 20  # a thread of the kernel's makes the announcement, a little later
# Classic BPF, as in linux/filter.h.
_LOAD_HALF, _IF_EQUAL, _KEEP_BYTES = 0x28, 0x15, 0x06
_IGNORE, _KEEP = (_KEEP_BYTES, 0, 0, 0), (_KEEP_BYTES, 0, 0, 0xFFFFFFFF)
_PORT_AT, _PEERS_PORT_AT = 20, 22


class EndedCalls:
    def __init__(self) -> None:
        self._socket: socket.socket | None = None

    def watch(self, ports: Set[int]) -> None:
        """From now on, it hears of the calls to these ports and no others."""
        if not (ports or self._socket):
            return
        has_a_peer = (_LOAD_HALF, 0, 0, _PEERS_PORT_AT), (_IF_EQUAL, 0, 1, 0), _IGNORE
        tests = (step for port in ports for step in ((_IF_EQUAL, 0, 1, port), _KEEP))
        with suppress(OSError):  # this kernel announces nothing
            self._socket = self._socket or socket.socket(
                socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, SOCK_DIAG
            )
            attach_filter(
                self._socket, [*has_a_peer, (_LOAD_HALF, 0, 0, _PORT_AT), *tests, _IGNORE]
            )
            own_number, _ = self._socket.getsockname()
            self._socket.bind((own_number, _OF_TCP_BY_IPV4_AND_IPV6 if ports else 0))

    def are_any(self, is_last_look: bool) -> bool:
        if not self._socket:
            return False
        news = select.poll()
        news.register(self._socket, select.POLLIN)
        return bool(news.poll(_DELAY_MS if is_last_look else 0))

    def close(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None
