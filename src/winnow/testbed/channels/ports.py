"""Reserves TCP ports, so that many runs can share a machine.

A port must stay a replica's own while that replica is down, so it cannot be held by binding it.
Each port is claimed by binding an abstract Unix socket named after it instead. The kernel drops
that claim when the run ends, however it ends.
"""

import random
import socket
from collections.abc import Sequence
from functools import cache
from pathlib import Path

from winnow.testbed.errors import StartError

LOOPBACK = "127.0.0.1"

_PORTS = range(20000, 65536)  # a farm on this machine listens below
_EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_TRIES = 2000


def ephemeral_ports() -> range:
    """Those that Linux gives to outgoing connections."""
    try:
        first, last = map(int, _EPHEMERAL_RANGE.read_text().split())
    except OSError:
        first, last = 32768, 60999
    return range(first, last + 1)


@cache
def _usable_ports() -> Sequence[int]:
    """The switches' own connections take thousands of ephemeral ports, and would take ours."""
    ephemeral = ephemeral_ports()
    return [port for port in _PORTS if port not in ephemeral] or _PORTS


class Ports:
    def __init__(self) -> None:
        self._claims: list[socket.socket] = []
        self._random = random.Random()

    def reserve(self) -> int:
        for _ in range(_TRIES):
            port = self._random.choice(_usable_ports())
            claim = socket.socket(socket.AF_UNIX)
            try:
                claim.bind(f"\0winnow-port-{port}")
                with socket.socket() as probe:
                    probe.bind(("", port))
            except OSError:
                claim.close()
                continue
            self._claims.append(claim)
            return port
        raise StartError(f"no port is free from {_PORTS[0]} to {_PORTS[-1]}")

    def close(self) -> None:
        for claim in self._claims:
            claim.close()
        self._claims.clear()
