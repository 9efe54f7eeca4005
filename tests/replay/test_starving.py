"""Replays on a machine that does not let them run."""

import multiprocessing
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from bench.corpus import Case, make_case
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace


@pytest.fixture(scope="module")
def case(tmp_path_factory: pytest.TempPathFactory) -> Case:
    """Its crash needs a leader that is deposed with an update in hand."""
    return make_case("rollback-order", 1, "small", tmp_path_factory.mktemp("corpus"))


@pytest.fixture
def pool() -> Iterator[ProcessPoolExecutor]:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as one_process:
        yield one_process


def attempt(path: Path, inputs: tuple[int, ...]) -> Attempt:
    return Replayer(read_trace(path)).attempt(Subsequence(inputs))


def test_a_violation_that_comes_while_winnow_keeps_freezing_is_no_hit(
    case: Case, pool: ProcessPoolExecutor
) -> None:
    """Each freeze cuts the replicas off from each other, as the pruned partition would have."""
    pid = pool.submit(os.getpid).result()
    pool.submit(attempt, case.path, ()).result()  # so that the freezes are not spent on imports
    for _ in range(3):  # the freezes do not bring the violation on every time
        answer = pool.submit(attempt, case.path, case.cause[1:])
        while not answer.done():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.5)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.03)
        assert (answer.result().outcome, answer.result().violation) == ("inconclusive", None)


def test_a_replay_among_busy_programs_says_that_it_was_starved(
    case: Case, pool: ProcessPoolExecutor
) -> None:
    """It needs a session of its own, or its share of the core depends on the other tests."""
    core = {max(os.sched_getaffinity(0))}
    pool.submit(os.setsid).result()
    os.sched_setaffinity(pool.submit(os.getpid).result(), core)
    command = [sys.executable, "-c", "while True: pass"]
    rivals = [subprocess.Popen(command, start_new_session=True) for _ in range(6)]
    try:
        for rival in rivals:
            os.sched_setaffinity(rival.pid, core)
        answer = pool.submit(attempt, case.path, ()).result()
    finally:
        for rival in rivals:
            rival.kill()
            rival.wait()
    assert (answer.outcome, answer.was_starved) == ("inconclusive", True)
