"""Runs replays side by side, each in a process that can be ended at any moment.

The processes are forked, so they share the trace that has been read and prepared.
"""

import ctypes
import errno
import gc
import multiprocessing
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from pathlib import Path

from msgspec.structs import replace

from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.blocks import TraceTooLargeError
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason

# It is given what to replay, where to write the log, whether it must run in real time, and
# whether a busy loop shares its core.
Replay = Callable[[Subsequence, Path, bool, bool], Attempt]

_PR_SET_PDEATHSIG = 1
_TIME_TO_TIDY_S = 3.0
_INTERRUPTS = (signal.SIGINT, signal.SIGTERM)


@contextmanager
def _interrupts_put_off() -> Iterator[None]:
    """Ctrl-C or SIGTERM takes effect only after this block, so that no process is left half made
    or half ended. A process that is forked in it starts with both signals blocked.
    """
    # Blocking them is not enough, since another thread may take one. Its handler still runs here.
    numbers = _INTERRUPTS if threading.current_thread() is threading.main_thread() else ()
    with ExitStack() as afterwards, ExitStack() as undo:
        for number in numbers:
            undo.callback(signal.signal, number, signal.getsignal(number))
            signal.signal(
                number, lambda number, _: afterwards.callback(signal.raise_signal, number)
            )
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, _INTERRUPTS)
        undo.callback(signal.pthread_sigmask, signal.SIG_SETMASK, mask)
        yield


@contextmanager
def _collections_put_off() -> Iterator[None]:
    """A process that is forked in this block collects nothing until it has frozen what it has
    inherited. Its parent's garbage may have finalizers that join threads, or remove folders.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class _Worker:
    def __init__(self, replay: Replay, processes: list[BaseProcess]) -> None:
        context = multiprocessing.get_context("fork")
        self.connection, theirs = context.Pipe()
        # Python ends a daemon as it exits, where it would wait for any other process for ever.
        arguments = (replay, theirs, os.getpid())
        self.process = context.Process(target=_serve, args=arguments, daemon=True)
        processes.append(self.process)
        self.process.start()
        theirs.close()


@dataclass(frozen=True)
class _PooledReplay:
    worker: _Worker
    subsequence: Subsequence
    deadline_s: float


class Pool:
    def __init__(self, replay: Replay) -> None:
        self._replay = replay
        self._idle: list[_Worker] = []
        self._processes: list[BaseProcess] = []  # all that may still be alive
        self._tasks: dict[int, _PooledReplay] = {}

    def start(
        self,
        number: int,
        subsequence: Subsequence,
        log: Path,
        patience_s: float,
        real_time: bool = False,
        has_rival: bool = False,
    ) -> None:
        if not self._idle:
            with _interrupts_put_off(), _collections_put_off():
                self._idle.append(_Worker(self._replay, self._processes))
        worker = self._idle.pop()
        self._tasks[number] = _PooledReplay(worker, subsequence, time.monotonic() + patience_s)
        try:
            worker.connection.send((subsequence, log, real_time, has_rival))
        except OSError:
            return  # it has died, and `collect` will find that out

    def stop(self, number: int) -> None:
        self._dismiss(self._tasks.pop(number).worker)

    def collect(self, timeout_s: float) -> dict[int, Attempt]:
        """Waits for replays to end, and returns their outcomes by their numbers.

        A replay whose process dies or hangs is inconclusive.
        """
        ready = wait([task.worker.connection for task in self._tasks.values()], timeout_s)
        ended = {}
        for number, task in list(self._tasks.items()):
            if task.worker.connection in ready:
                ended[number] = self._answer(number)
            elif time.monotonic() > task.deadline_s:
                ended[number] = self._give_up(number, Reason.OVER_LIMIT, "the replay hung")
        return ended

    @_interrupts_put_off()
    def close(self) -> None:
        for worker in [*self._idle, *(task.worker for task in self._tasks.values())]:
            self._dismiss(worker)
        deadline_s = time.monotonic() + _TIME_TO_TIDY_S
        for process in filter(BaseProcess.is_alive, self._processes):
            process.join(max(0.0, deadline_s - time.monotonic()))
            process.kill()
            process.join()

    def _answer(self, number: int) -> Attempt:
        worker = self._tasks[number].worker
        try:
            attempt: Attempt = worker.connection.recv()
        except (EOFError, OSError):
            return self._give_up(number, Reason.TESTBED_FAILED, "the replay's process died")
        del self._tasks[number]
        self._idle.append(worker)
        return attempt

    def _give_up(self, number: int, cause: Reason, reason: str) -> Attempt:
        task = self._tasks.pop(number)
        task.worker.process.kill()
        self._dismiss(task.worker)
        return Attempt("inconclusive", task.subsequence.identity(), reason=reason, cause=cause)

    def _dismiss(self, worker: _Worker) -> None:
        worker.process.terminate()
        worker.connection.close()
        self._processes = [each for each in self._processes if each.is_alive()]


def _cause_of(error: BadInputError | OSError) -> Reason:
    """A replay whose log found no room may have seen a violation, so it is not merely lost."""
    if isinstance(error, TraceTooLargeError):
        return Reason.OVER_LIMIT
    codes = {getattr(each, "errno", None) for each in (error, error.__cause__)}
    return Reason.DISK_FULL if codes & {errno.ENOSPC, errno.EDQUOT} else Reason.TESTBED_FAILED


def _serve(replay: Replay, connection: Connection, parent: int) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        return
    # Ctrl-C is for the parent alone. A replay that it cut short must not be taken for a miss.
    # And many kernels share a core out by session: in one, the replays would have a single share
    # between them, against one for each of their replicas.
    os.setsid()
    # Leaving by an exception lets the replay remove its folders.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    signal.signal(signal.SIGINT, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _INTERRUPTS)
    # The collector would write to every shared object, and so copy it.
    gc.freeze()
    gc.enable()
    while True:
        try:
            subsequence, log, real_time, has_rival = connection.recv()
        except EOFError:
            return
        try:
            attempt = replay(subsequence, log, real_time, has_rival)
        except (BadInputError, OSError) as error:
            attempt = Attempt("inconclusive", subsequence.identity(), reason=str(error))
            attempt = replace(attempt, has_run=False, cause=_cause_of(error))
        connection.send(attempt)
