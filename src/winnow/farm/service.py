"""What the programs of the farm's nodes have in common."""

import argparse
import asyncio
import logging
import os
import signal
import sys
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

import uvloop

from winnow.trace.errors import BadInputError

Serve = Callable[[Path, str, Path], Coroutine[Any, Any, None]]


class _Loop(uvloop.Loop):
    def time(self) -> float:
        # uvloop reads the clock once an iteration, so a node could miss that it had been frozen.
        return time.monotonic()


def run_node(serve: Serve, config: Path, name: str, folder: Path) -> None:
    """Serves until SIGTERM or SIGINT."""

    async def until_signalled() -> None:
        serving = asyncio.create_task(serve(config, name, folder))
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(
                number, lambda: serving.cancelling() or serving.cancel()
            )
        with suppress(asyncio.CancelledError):
            await serving

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # It would log the webhook's URL at each post, and that may be a secret.
    logging.getLogger("httpx").setLevel(logging.WARNING)
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with asyncio.Runner(loop_factory=_Loop) as runner:
        runner.run(until_signalled())


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def main(serve: Serve) -> None:
    """For `python -m`, which spares a thousand workers the memory of the whole command line."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--name", required=True)
    parser.add_argument("--dir", type=Path, required=True)
    arguments = parser.parse_args()
    try:
        run_node(serve, arguments.config, arguments.name, arguments.dir)
    except BadInputError as error:
        print(error, file=sys.stderr)
        sys.exit(2)
