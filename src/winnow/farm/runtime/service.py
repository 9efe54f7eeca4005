"""What the programs of the farm's nodes have in common: their options, signals and ways to end."""

import argparse
import asyncio
import logging
import os
import resource
import signal
import ssl
import sys
import time
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import uvloop

from winnow.farm.config import Identity
from winnow.farm.runtime.tasks import TASK_FAILED
from winnow.testbed.system import syscalls
from winnow.trace.errors import BadInputError

# The exit status of a node that cannot run as it is configured, and would fail in that way again.
BAD_INPUT_STATUS = 2

Serve = Callable[[Path, str, Path], Coroutine[Any, Any, None]]

logger = logging.getLogger(__name__)


class _Loop(uvloop.Loop):
    def time(self) -> float:
        # uvloop reads the clock once an iteration, so a node could miss that it had been frozen.
        return time.monotonic()


def run_node(serve: Serve, config: Path, name: str, folder: Path) -> None:
    """Runs a coordinator, a worker or a blob server until SIGTERM or SIGINT."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # It would log the webhook's URL at each post, and that may be a secret.
    logging.getLogger("httpx").setLevel(logging.WARNING)
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with asyncio.Runner(loop_factory=_Loop) as runner:
        runner.run(until_signalled(serve(config, name, folder)))


async def until_signalled(node: Coroutine[Any, Any, None]) -> None:
    """Runs a node's main coroutine, and cancels it at SIGTERM or SIGINT."""
    # Each connection, sandbox and transfer takes descriptors, and a shell allows only 1,024.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    loop, serving = asyncio.get_running_loop(), asyncio.create_task(node)
    loop.set_exception_handler(_exit_if_a_task_failed)
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, lambda: serving.cancelling() or serving.cancel())
    with suppress(asyncio.CancelledError):
        await serving


def _exit_if_a_task_failed(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """The event loop's error handler, which ends the process if an essential background task
    failed.

    It logs every other error. It exits at once, since a clean-up could hang.
    """
    # This is how uvloop tells of a TLS peer that has hung up before it got its answer.
    if "transport" in context and str(context.get("exception")).endswith("the handler is closed"):
        return
    loop.default_exception_handler(context)
    if context["message"] == TASK_FAILED:
        os._exit(1)


def main(serve: Serve) -> None:
    """Runs a node from `python -m`, which takes less memory than the whole `winnow` command."""
    exit_on_bad_input(lambda: run_node(serve, *command_line()))


def command_line() -> tuple[Path, str, Path]:
    """A node's configuration file, its name and its folder."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--name", required=True)
    parser.add_argument("--dir", type=Path, required=True)
    arguments = parser.parse_args()
    return arguments.config, arguments.name, arguments.dir


def exit_on_bad_input(program: Callable[[], None]) -> None:
    """Runs the program. A mistake in its configuration is printed without a traceback."""
    try:
        program()
    except BadInputError as error:
        print(error, file=sys.stderr)
        sys.exit(BAD_INPUT_STATUS)


def sync_folder(folder: Path) -> None:
    """Makes the names in a folder survive a power cut. Syncing a file does not do that."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_private(path: Path, data: bytes) -> None:
    """Replaces a file in one step, syncs it to disk, and lets only its owner read it."""
    draft = path.with_name(f".{path.name}.draft")
    try:
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync_folder(path.parent)


class MemoryFiles(ExitStack):
    """Files in memory, for libraries and programs that read keys only from a path.

    That way a store's disk holds no secret. The files are gone when the block ends.
    """

    def __init__(self) -> None:
        super().__init__()
        self.descriptors: list[int] = []

    def path_of(self, text: str) -> str:
        descriptor = syscalls.memfd_create("settings")
        self.callback(os.close, descriptor)
        self.descriptors.append(descriptor)
        os.write(descriptor, text.encode())
        return f"/proc/self/fd/{descriptor}"


def tls_context(identity: Identity | None) -> ssl.SSLContext | None:
    """The TLS settings of a server that shows this certificate, or None if it has none."""
    if identity is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    with MemoryFiles() as files:
        context.load_cert_chain(files.path_of(identity.certificate), files.path_of(identity.key))
    return context
