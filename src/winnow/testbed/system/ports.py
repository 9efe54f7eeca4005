"""Reserves TCP ports, so that many runs can share a machine.

A port must stay a replica's own while that replica is down, so it cannot be held by binding it.
Each port is claimed by binding an abstract Unix socket named after it instead. The kernel drops
that claim when the run ends, however it ends.
"""

import secrets
import socket
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import cache
from itertools import islice, takewhile
from pathlib import Path
from typing import NamedTuple

from winnow.testbed.errors import StartError

LOOPBACK = "127.0.0.1"
# A new network namespace gives these ports to outgoing connections, however the machine is tuned.
DEFAULT_EPHEMERAL_PORTS = range(32768, 61000)

_PORTS = range(20000, 65536)  # a farm on this machine listens on lower ports
_EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_TRIES = 2000
_INODE_COLUMN, _ESTABLISHED = 9, "01"  # in /proc/net/tcp
_LISTENING = "0A"


@cache
def ephemeral_ports() -> range:
    """The range of ports that Linux gives to outgoing connections in the machine's own network."""
    try:
        first, last = map(int, _EPHEMERAL_RANGE.read_text().split())
    except OSError:
        return DEFAULT_EPHEMERAL_PORTS
    return range(first, last + 1)


@cache
def _usable_ports(ephemeral: range) -> Sequence[int]:
    """The ports that a run may reserve. Ephemeral ones are left out, because the switches' outgoing
    connections take thousands of them, and could take a port while its replica is down.

    `ephemeral` is the machine's own range, which only a run without private networks uses.
    """
    private = [port for port in _PORTS if port not in DEFAULT_EPHEMERAL_PORTS]
    return [port for port in private if port not in ephemeral] or private


class Ports(ExitStack):
    """The ports that one run has reserved. Closing it frees them."""

    def __init__(self, fixed: Collection[int] = ()) -> None:
        """It keeps clear of the `fixed` ports, which the target has chosen itself."""
        super().__init__()
        self._fixed = fixed
        self.reserved: set[int] = set()

    def reserve(self) -> int:
        for _ in range(_TRIES):
            port = secrets.choice(_usable_ports(ephemeral_ports()))
            if port in self._fixed:
                continue
            with suppress(OSError), ExitStack() as claim, socket.socket() as probe:
                claim.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0winnow-port-{port}")
                probe.bind(("", port))
                self.push(claim.pop_all())
                self.reserved.add(port)
                return port
        raise StartError(f"no port is free from {_PORTS[0]} to {_PORTS[-1]}")


class ListedSocket(NamedTuple):
    port: int
    peer: int  # the remote port, or 0 if it has none
    inode: str


def sockets_in(*tables: str) -> list[ListedSocket]:
    """The sockets of the machine's own network that tables such as "udp6" list."""
    rows = _rows_of(*tables)
    return [ListedSocket(_port_in(it[1]), _port_in(it[2]), it[_INODE_COLUMN]) for it in rows]


def tcp_listeners() -> Iterator[ListedSocket]:
    """The kernel lists these first, and the rest of its table may take long to read."""
    for table in ("tcp", "tcp6"):
        with suppress(OSError), Path("/proc/net", table).open() as lines:
            rows = map(str.split, islice(lines, 1, None))
            for row in takewhile(lambda row: row[3] == _LISTENING, rows):
                yield ListedSocket(_port_in(row[1]), 0, row[_INODE_COLUMN])


def tcp_connections() -> Iterator[tuple[tuple[int, int], str]]:
    """Yields the local and remote port, and the inode, of each established TCP connection in the
    machine's own network. See proc_net(5).
    """
    for row in _rows_of("tcp", "tcp6"):
        if row[3] == _ESTABLISHED:
            yield (_port_in(row[1]), _port_in(row[2])), row[_INODE_COLUMN]


def counters_in(text: str) -> Counter[str]:
    """Reads the kernel's tables `snmp`, `netstat` and `snmp6`, and names all as the last does."""
    rows = [line.split() for line in text.splitlines() if line]
    counters = Counter({row[0]: int(row[1]) for row in rows if not row[0].endswith(":")})
    paired = [row for row in rows if row[0].endswith(":")]
    for (group, *names), (_, *values) in zip(paired[::2], paired[1::2], strict=False):
        for name, value in zip(names, values, strict=False):
            counters[group[:-1] + name] = int(value)
    return counters


def _port_in(address: str) -> int:
    return int(address.partition(":")[2], 16)


def _rows_of(*tables: str) -> list[list[str]]:
    return [line.split() for table in tables for line in _text_of(table).splitlines()[1:]]


def _text_of(table: str) -> str:
    with suppress(OSError):
        return Path("/proc/net", table).read_text()
    return ""


def sockets_on(port: int) -> set[str]:
    """The inodes of the open sockets that would keep a server from listening on this port."""
    with suppress(OSError), socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((LOOPBACK, port))
        return set()
    rows = _rows_of("tcp", "tcp6")
    # A socket that has been closed, as in TIME_WAIT, has the inode 0.
    return {row[_INODE_COLUMN] for row in rows if row[1].endswith(f":{port:04X}")} - {"0"}
