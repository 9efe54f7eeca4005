"""Plots against a store that is alive, and gets nothing done."""

import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

from chaos.history import Stuck
from chaos.machine import send_signal
from chaos.stage import Machines, Stage, until

_RESTARTS = 12
# Longer than the watchdog takes to replace a store that is stuck.
_RESUMING_S = 60
# docs/operations.md promises 10 s. The rest is for a machine that is short of CPU.
_SIGTERM_PATIENCE_S = 20


def restart_three_beside_two_slow(stage: Stage) -> None:
    """Restarts three stores, or four of six, again and again, while the other two run slowly.

    Each restart ends the epoch, so the two slow stores are stopped in the middle of a step.
    """
    slow, restarted = stage.stores[-2:], stage.stores[:-2]
    with _slowed(stage, slow):
        for _ in range(_RESTARTS):
            with stage.killed(restarted):
                has_started = [store.watch_for(b"starting epoch") for store in slow]
                # A slow store may be left out of an epoch, and return to it later.
                has_returned = [store.watch_for(b"fetching the ledger") for store in slow]
            for signs in zip(has_started, has_returned, strict=True):
                if not until(partial(_any_of, signs), patience_s=60):
                    return
            stage.wait(1, 3)


def _any_of(checks: Iterable[Callable[[], bool]]) -> bool:
    return any(check() for check in checks)


def restart_any_three(stage: Stage) -> None:
    """Restarts three stores again and again.

    Half of the restarts come at a random moment of the one before, and half once writes succeed
    again.
    """
    for _ in range(_RESTARTS):
        with stage.killed(stage.rng.sample(stage.stores, 3)):
            stage.wait(0, 0.5)
        if stage.rng.random() < 0.5:
            stage.wait(0, 4)
        elif not _takes_a_trace(stage):
            stage.recorder.add(Stuck("all stores run, and no trace gets in", time.time()))
            return


def _takes_a_trace(stage: Stage) -> bool:
    """Whether the farm accepts traces. It waits for several, since one may have been under way."""
    wanted = len(stage.load.traces) + 3
    return until(lambda: len(stage.load.traces) >= wanted, _RESUMING_S)


def freeze_launchers_for_good(stage: Stage) -> None:
    """Freezes the launchers of two stores, and never wakes them.

    One store is sent SIGTERM, and must stop. The other must replace its launcher by itself.
    """
    stopped, forgotten = stage.rng.sample(stage.stores, 2)
    (launcher,) = stopped.pids_of("main")
    send_signal([launcher, *forgotten.pids_of("main")], signal.SIGSTOP)
    stage.note("pause-one-process", [stopped, forgotten], "main, for good")
    stopped.terminate()
    if not until(lambda: launcher not in stopped.pids_of("main"), _SIGTERM_PATIENCE_S):
        stage.recorder.add(Stuck(f"{stopped.name} does not stop at SIGTERM", time.time()))


@contextmanager
def _slowed(stage: Stage, stores: Machines) -> Iterator[None]:
    """Lets these stores' launchers run for only a millisecond at a time, until the block ends."""
    is_over = threading.Event()

    def stutter() -> None:
        while not is_over.is_set():
            launchers = [pid for store in stores for pid in store.pids_of("main")]
            send_signal(launchers, signal.SIGSTOP)
            time.sleep(0.05)
            send_signal(launchers, signal.SIGCONT)
            time.sleep(0.001)

    thread = threading.Thread(target=stutter)
    thread.start()
    stage.note("slow-process", stores, "main")
    try:
        yield
    finally:
        is_over.set()
        thread.join()
