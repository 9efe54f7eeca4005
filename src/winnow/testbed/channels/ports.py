"""Reserves TCP ports, so that many runs can share a machine.

A port must stay a replica's own while that replica is down, so it cannot be held by binding it.
Each port is claimed by binding an abstract Unix socket named after it instead. The kernel drops
that claim when the run ends, however it ends.
"""

import secrets
import socket
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from functools import cache
from pathlib import Path

from winnow.testbed.errors import StartError

LOOPBACK = "127.0.0.1"

_PORTS = range(20000, 65536)  # a farm on this machine listens on lower ports
_EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_TRIES = 2000
_INODE_COLUMN = 9  # of /proc/net/tcp


def ephemeral_ports() -> range:
    """The range of ports that Linux gives to outgoing connections."""
    try:
        first, last = map(int, _EPHEMERAL_RANGE.read_text().split())
    except OSError:
        first, last = 32768, 60999
    return range(first, last + 1)


@cache
def _usable_ports() -> Sequence[int]:
    """The ports that a run may reserve. Ephemeral ones are left out, because the switches' outgoing
    connections take thousands of them, and could take a port while its replica is down.
    """
    ephemeral = ephemeral_ports()
    return [port for port in _PORTS if port not in ephemeral] or _PORTS


class Ports(ExitStack):
    """The ports that one run has reserved. Closing it frees them."""

    def reserve(self) -> int:
        for _ in range(_TRIES):
            port = secrets.choice(_usable_ports())
            with suppress(OSError), ExitStack() as claim, socket.socket() as probe:
                claim.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0winnow-port-{port}")
                probe.bind(("", port))
                self.push(claim.pop_all())
                return port
        raise StartError(f"no port is free from {_PORTS[0]} to {_PORTS[-1]}")


def datagram_sockets() -> dict[str, int]:
    """The port of each UDP socket on this machine, by its inode."""
    rows = _rows_of("udp", "udp6")
    return {row[_INODE_COLUMN]: int(row[1].partition(":")[2], 16) for row in rows}


def _rows_of(*tables: str) -> list[list[str]]:
    rows: list[list[str]] = []
    for table in tables:
        with suppress(OSError):
            rows += map(str.split, Path("/proc/net", table).read_text().splitlines()[1:])
    return rows


def sockets_on(port: int) -> set[str]:
    """The inodes of the open sockets that would keep a server from listening on this port."""
    with suppress(OSError), socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((LOOPBACK, port))
        return set()
    rows = _rows_of("tcp", "tcp6")
    # A socket that has been closed, as in TIME_WAIT, has the inode 0.
    return {row[_INODE_COLUMN] for row in rows if row[1].endswith(f":{port:04X}")} - {"0"}
