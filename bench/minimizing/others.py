"""Runs other searches over the same replayer."""

import multiprocessing
import signal
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from types import FrameType

import msgspec

from bench.alternatives.no_guesses import without_guesses
from bench.alternatives.textbook_ddmin import Units
from bench.corpus import Case
from winnow.minimize.local.driver import Driver
from winnow.minimize.local.work_folder import WorkFolder
from winnow.minimize.outline import outline_of
from winnow.minimize.search import Search
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

Minimizer = Callable[[Units, Callable[[Units], bool]], Units]


class OutOfTime(BaseException):
    """Not an Exception, so that nothing on its way takes it for a replay's failure."""


class Rival(msgspec.Struct, frozen=True):
    bug: str
    seed: int
    is_finished: bool
    inputs: int  # of the smallest candidate that hit
    cause_inputs: int
    replays: int
    seconds: float


def measure_other(case: Case, minimizer: Minimizer, cap_s: float) -> Rival:
    """It gets failures paired with their recoveries first, and then the inputs that are left.

    It has no orderings to shrink and no certificate to earn, so it has less to do than ours.
    """
    began_s = time.monotonic()
    trace = read_trace(case.path)
    replayer = Replayer(trace)
    groups: dict[int, list[int]] = {}
    for each in outline_of(trace).inputs:
        groups.setdefault(each.number if each.failure is None else each.failure, []).append(
            each.number
        )
    replays, smallest = multiprocessing.Value("i", 0), multiprocessing.Value("i", case.inputs)

    def fails(inputs: Units) -> bool:
        with replays.get_lock():
            replays.value += 1
        is_hit = replayer.attempt(Subsequence(tuple(sorted(inputs)))).outcome == "reproduced"
        if is_hit:
            smallest.value = min(smallest.value, len(inputs))
        return is_hit

    def spread(firsts: Units) -> Units:
        return tuple(sorted(number for first in firsts for number in groups[first]))

    is_finished = False
    signal.signal(signal.SIGALRM, _give_up)
    signal.setitimer(signal.ITIMER_REAL, cap_s)
    with suppress(OutOfTime):
        minimizer(spread(minimizer(tuple(groups), lambda kept: fails(spread(kept)))), fails)
        is_finished = True
    signal.setitimer(signal.ITIMER_REAL, 0)
    seconds = time.monotonic() - began_s
    for child in multiprocessing.active_children():
        child.kill()
    return Rival(
        case.bug, case.seed, is_finished, smallest.value, len(case.cause), replays.value, seconds
    )


def measure_unguided(case: Case, jobs: int, cap_s: float, folder: Path) -> Rival:
    """Our own search, with every input as suspect as any other. It does all of its usual work."""
    began_s = time.monotonic()
    trace = read_trace(case.path)
    search = Search(without_guesses(outline_of(trace)))
    out = folder / f"{case.path.stem}.trace"
    with closing(WorkFolder(out.with_suffix(".work"), trace.header.run_id)) as work:
        driver = Driver(search, work, Replayer(trace).attempt, out)
        driver.run(jobs, cap_s, watch=lambda: None)
    best, seconds = search.ledger.best, time.monotonic() - began_s
    is_finished = best is not None and driver.ran_to_its_end
    kept = best.inputs if best else case.inputs
    return Rival(
        case.bug, case.seed, is_finished, kept, len(case.cause), search.ledger.replays, seconds
    )


def _give_up(number: int, frame: FrameType | None) -> None:
    raise OutOfTime
