"""A store's first process. It forks the launcher, and replaces it when it dies or gets stuck.

The launcher calls `pulse` wherever it has got a step further: it has tried to commit, has looked
for a quorum to return to, or has read or written some more of a ledger. If the pulses stop, the
watchdog does not ask why. It kills the launcher, whose servers die with it, and forks a new one.
That is always safe, since it is no different from a crash. SIGTERM ends the launcher in the same
way, if it does not stop by itself.

Seconds are counted here, and not read off a clock, so a pause of the whole machine is not blamed on
the launcher.
"""

import asyncio
import contextlib
import ctypes
import faulthandler
import logging
import mmap
import multiprocessing
import os
import signal
import sys
import threading
import time
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import TypeVar

from winnow.farm.runtime.service import BAD_INPUT_STATUS, exit_on_bad_input

STUCK_S = 30
STOP_S = 10

_PR_SET_PDEATHSIG = 1
_ENDINGS = (signal.SIGTERM, signal.SIGINT)
_libc = ctypes.CDLL(None)
# One byte that the launcher sets and the watchdog clears. A fork shares it.
_has_pulsed = mmap.mmap(-1, 1)
# The threads that the launcher waits for, and that have done nothing in the last second.
_stalled: set[int] = set()

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def pulse() -> None:
    """Tells the watchdog that the store's main process has made progress, and so is not stuck."""
    if not _stalled:
        _has_pulsed[0] = 1


async def in_a_thread(
    work: Callable[[], Result], interrupt: Callable[[], None] = lambda: None, pulses: bool = True
) -> Result:
    """Does work on the disk that may take any length of time, while the store goes on answering.

    The store pulses for as long as the thread makes progress, and not at all while it makes none.
    Work in the background proves nothing about the store, and is done without `pulses`.

    A cancellation calls `interrupt`, and then waits for the thread, so that no file is changed
    behind the back of whoever uses it next.
    """
    with ThreadPoolExecutor(1) as pool:
        thread_id = pool.submit(threading.get_native_id).result()
        outcome, done = asyncio.wrap_future(pool.submit(work)), work_of(thread_id)
        cancellation = None
        while not outcome.done():
            try:
                await asyncio.wait([outcome], timeout=1)
            except asyncio.CancelledError as error:
                cancellation = error
            if cancellation:
                interrupt()
            before, done = done, work_of(thread_id)
            if pulses and (done != before or outcome.done()):
                _stalled.discard(thread_id)
                pulse()
            elif pulses:
                _stalled.add(thread_id)
    if cancellation:
        outcome.exception()  # which is of no more interest, and must not be logged
        raise cancellation
    return outcome.result()


def work_of(task_id: int) -> list[str]:
    """Counters that move for as long as a thread reads, writes, or is woken by its disk.

    A process's id stands for its first thread. One long `fsync` moves only the count of wakings.
    """
    counters = []
    for name in ("io", "status"):
        with contextlib.suppress(OSError):
            lines = Path(f"/proc/{task_id}/task/{task_id}/{name}").read_text().splitlines()
            counters += [line for line in lines if line.startswith(("rchar", "wchar", "voluntary"))]
    return counters


def die_with_parent() -> None:
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


@contextlib.asynccontextmanager
async def child(
    command: Sequence[str],
    descriptors: Sequence[int] = (),
    stop_s: float = 2.0,
    environment: Mapping[str, str] | None = None,
) -> AsyncIterator[Process]:
    """Runs a program until the block ends. It then gets SIGTERM, and SIGKILL after `stop_s`.

    It also dies with this process. A NATS server that outlived the store that started it would go
    on voting on writes, unwatched.
    """
    process = await asyncio.create_subprocess_exec(
        *command, pass_fds=descriptors, env=environment, preexec_fn=die_with_parent
    )
    try:
        yield process
    finally:
        try:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                process.terminate()
                async with asyncio.timeout(stop_s):
                    await process.wait()
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


class Watchdog:
    def __init__(self, launch: Callable[[], None]) -> None:
        self._launch = launch
        self._is_ending = False

    def run(self) -> None:
        """Keeps the store's main process running, and replaces it if it dies or gets stuck.

        Returns after SIGTERM or SIGINT.
        """
        for number in _ENDINGS:
            signal.signal(number, self._end)
        has_ever_pulsed = False
        while not self._is_ending:
            launcher = multiprocessing.get_context("fork").Process(target=self._be_the_launcher)
            launcher.start()
            has_ever_pulsed |= self._watch(launcher)
            launcher.kill()
            launcher.join(STOP_S)
            # A launcher that cannot start at all is misconfigured, and the store exits. If an
            # earlier one did run, the same status only means that its servers still hold their
            # ports.
            if launcher.exitcode == BAD_INPUT_STATUS and not has_ever_pulsed:
                sys.exit(BAD_INPUT_STATUS)
            if not self._is_ending:
                logger.warning("the launcher ended with %s, and starts again", launcher.exitcode)
                time.sleep(1)

    def _watch(self, launcher: BaseProcess) -> bool:
        """Watches the store's main process until it has ended or must be killed.

        Returns whether it ever reported progress.
        """
        assert launcher.pid is not None
        silent_s, has_ever_pulsed = 0, False
        while launcher.is_alive() and not self._is_ending and silent_s < STUCK_S:
            launcher.join(1)
            silent_s += 1
            if _has_pulsed[0]:
                _has_pulsed[0], silent_s, has_ever_pulsed = 0, 0, True
        if self._is_ending:
            launcher.terminate()
            launcher.join(STOP_S)
        if launcher.is_alive():
            logger.error("the launcher is stuck, and will be killed")
            os.kill(launcher.pid, signal.SIGUSR1)
            launcher.join(0.2)
        return has_ever_pulsed

    def _end(self, *_: object) -> None:
        self._is_ending = True

    def _be_the_launcher(self) -> None:
        die_with_parent()
        for number in _ENDINGS:
            signal.signal(number, signal.SIG_DFL)
        faulthandler.register(signal.SIGUSR1)  # so that the log shows where it was stuck
        exit_on_bad_input(self._launch)
