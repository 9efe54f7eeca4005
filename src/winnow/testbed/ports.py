"""Reserves TCP ports, so that many runs can share a machine.

A port must stay a replica's own while that replica is down, so it cannot be held by binding it.
Each port is claimed by binding an abstract Unix socket named after it instead. The kernel drops
that claim when the run ends, however it ends.
"""

import random
import socket

from winnow.testbed.errors import StartError

LOOPBACK = "127.0.0.1"

# Below the ephemeral range, from which the switches' own connections take thousands of ports.
PORT_RANGE = range(20000, 32000)
_TRIES = 2000


class Ports:
    def __init__(self) -> None:
        self._claims: list[socket.socket] = []
        self._random = random.Random()

    def reserve(self) -> int:
        for _ in range(_TRIES):
            port = self._random.choice(PORT_RANGE)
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
        raise StartError(f"no port is free from {PORT_RANGE[0]} to {PORT_RANGE[-1]}")

    def close(self) -> None:
        for claim in self._claims:
            claim.close()
        self._claims.clear()
