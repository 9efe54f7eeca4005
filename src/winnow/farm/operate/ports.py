"""Finds free TCP ports for a farm that shares its machine with other farms."""

import contextlib
import os
import random
import socket
import tempfile
from pathlib import Path

from winnow.farm.config import StoreAddress
from winnow.testbed.channels.ports import ephemeral_ports
from winnow.trace.errors import BadInputError

# These lie below the ports that the testbed gives to controllers, and usually below those that the
# kernel gives to outgoing connections.
BLOCK_SIZE = 50
BLOCKS = range(10_000, 20_000, BLOCK_SIZE)


def claim_block(config_folder: Path) -> int:
    """Reserves BLOCK_SIZE free ports for as long as the folder exists, and gives the first.

    A farm that is down listens on nothing, yet must come back at the same URL. So each block is
    marked as taken by a symbolic link to its farm's folder.
    """
    claims = Path(tempfile.gettempdir()) / f"winnow-ports-{os.getuid()}"
    claims.mkdir(mode=0o700, exist_ok=True)
    # Not `random.sample`: tests seed that, and would then all choose the same block.
    blocks = random.SystemRandom().sample(BLOCKS, len(BLOCKS))
    # An outgoing connection may take an ephemeral port before its store has begun to listen there.
    ephemeral = ephemeral_ports()
    blocks.sort(key=lambda first: first in ephemeral or first + BLOCK_SIZE - 1 in ephemeral)
    for first_port in blocks:
        claim = claims / str(first_port)
        if claim.is_symlink() and not claim.exists():
            claim.unlink(missing_ok=True)
        if _block_is_free(first_port):
            with contextlib.suppress(FileExistsError):
                claim.symlink_to(config_folder.absolute())
                return first_port
    # Every block belongs to some farm, so share with one of those that are down.
    for first_port in filter(_block_is_free, blocks):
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


def _block_is_free(first_port: int) -> bool:
    try:
        for port in range(first_port, first_port + BLOCK_SIZE):
            _bind("127.0.0.1", port)
    except OSError:
        return False
    return True


def _bind(host: str, port: int) -> None:
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((host, port))
