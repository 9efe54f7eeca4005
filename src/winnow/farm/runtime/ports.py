"""Finds free TCP ports for a farm that shares its machine with other farms."""

import fcntl
import os
import random
import socket
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

from winnow.farm.config import StoreAddress, is_loopback
from winnow.testbed.system.ports import ephemeral_ports
from winnow.trace.errors import BadInputError
from winnow.trace.removal import locked

# These lie below the ports that the testbed gives to controllers, and usually below those that the
# kernel gives to outgoing connections.
BLOCK_SIZE = 50
BLOCKS = range(10_000, 20_000, BLOCK_SIZE)


def claims_folder() -> Path:
    folder = Path(tempfile.gettempdir()) / f"winnow-ports-{os.getuid()}"
    folder.mkdir(mode=0o700, exist_ok=True)
    return folder


def claim_block(config_folder: Path, starting: ExitStack | None = None) -> int:
    """Reserves BLOCK_SIZE free ports for as long as the folder exists, and gives the first.

    A farm that is down listens on nothing, yet must come back at the same URL. So each block is
    marked as taken by a symbolic link to its farm's folder. If all are taken, the oldest claim on
    which nothing listens gives way, since a new one may be of a farm that is just starting.

    Another user, or a command with another temporary folder, sees none of those links. So the
    kernel holds the block too, until `starting` is closed. By then the farm must be listening.
    """
    claims = claims_folder()
    ephemeral = ephemeral_ports()

    def risk_of(first_port: int) -> tuple[int, bool]:
        claim = claims / str(first_port)
        # An outgoing connection may take an ephemeral port before its store listens there.
        is_ephemeral = first_port in ephemeral or first_port + BLOCK_SIZE - 1 in ephemeral
        return claim.lstat().st_mtime_ns if claim.exists() else 0, is_ephemeral

    # Not `random.sample`: tests seed that, and would then all choose the same block.
    blocks = random.SystemRandom().sample(BLOCKS, len(BLOCKS))
    with locked(claims, fcntl.LOCK_EX):
        for first_port in sorted(blocks, key=risk_of):
            if guard := _guard_if_free(first_port):
                if starting is None:
                    guard.close()
                else:
                    starting.enter_context(guard)
                (claims / str(first_port)).unlink(missing_ok=True)
                (claims / str(first_port)).symlink_to(config_folder.absolute())
                return first_port
    raise BadInputError(f"there are no free ports from {BLOCKS.start} to {BLOCKS.stop}")


def require_free(host: str, store: StoreAddress) -> None:
    """Raises BadInputError unless the store could listen on all four of its ports."""
    for port in (store.ledger_port, store.client_port, store.route_port, store.blob_port):
        try:
            _bind(host, port)
        except OSError as error:
            raise BadInputError(
                f"{store.name} cannot listen on {host} port {port}: {error.strerror}"
                " (is it running already, or is this another machine's address?)"
            ) from error


def require_to_be_reached(host: str, listen: str | None) -> None:
    """Debian gives a machine's own name a loopback address, at which nobody else would find it."""
    try:
        addresses = {str(found[4][0]) for found in socket.getaddrinfo(host, None)}
    except (OSError, UnicodeError) as error:
        raise BadInputError(f"{host} is no name that this machine knows: {error}") from error
    if listen is None and not is_loopback(host) and all(map(is_loopback, addresses)):
        raise BadInputError(
            f"on this machine {host} stands for {min(addresses)}, which no other can reach (add"
            " --listen 0.0.0.0)"
        )


def _guard_if_free(first_port: int) -> socket.socket | None:
    """Binds the block's first UDP port, which only one process can have and no node needs."""
    guard = socket.socket(type=socket.SOCK_DGRAM)
    with suppress(OSError):
        guard.bind(("127.0.0.1", first_port))
        for port in range(first_port, first_port + BLOCK_SIZE):
            _bind("127.0.0.1", port)
        return guard
    guard.close()
    return None


def _bind(host: str, port: int) -> None:
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((host, port))
