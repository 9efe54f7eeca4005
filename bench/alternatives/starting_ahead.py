"""Replays a result again and again, with the next controller started while the last one runs.

Run it on one core (`taskset`), as a farm's worker has. Two processes take turns: each starts its
controller when it likes, keeps it idling, and puts inputs in only while it has the turn.
"""

import argparse
import multiprocessing
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

from winnow.replay.attempt import for_a_batch
from winnow.replay.driver import Replayer
from winnow.testbed import run
from winnow.testbed.settling.settle import Settled, start_up
from winnow.testbed.testbed import Testbed
from winnow.trace.file import read_trace

# How many processes, and the part of the controllers started ahead whose topology is right.
WAYS = {
    "one at a time": (1, None),
    "ahead, always right": (2, 1.0),
    "ahead, right 7 in 10": (2, 0.7),
    "two at a time": (2, None),
}
_TURN = multiprocessing.get_context("fork").Lock()


class _WrongTopologyError(Exception):
    pass


def _start_and_await_turn(is_right: bool, testbed: Testbed, quiet_s: float) -> Settled:
    settled = start_up(testbed, quiet_s)
    while not _TURN.acquire(block=False):
        testbed.run_once()
    if not is_right:
        raise _WrongTopologyError
    return settled


def _outcome(replayer: Replayer, is_right: bool | None) -> str:
    if is_right is None:
        return for_a_batch(replayer.attempt()).outcome
    try:
        with patch.object(run, "start_up", partial(_start_and_await_turn, is_right)):
            return for_a_batch(replayer.attempt()).outcome
    except _WrongTopologyError:
        return for_a_batch(replayer.attempt()).outcome
    finally:
        _TURN.release()


def _replay(result: Path, times: int, right_share: float | None, seed: int) -> list[str]:
    replayer = Replayer(read_trace(result))
    if right_share is None:
        return [_outcome(replayer, None) for _ in range(times)]
    are_right = [number < round(right_share * times) for number in range(times)]
    random.Random(seed).shuffle(are_right)
    return [_outcome(replayer, is_right) for is_right in are_right]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path)
    parser.add_argument("--times", type=int, default=20)
    arguments = parser.parse_args()
    for name, (processes, right_share) in WAYS.items():
        began_s = time.monotonic()
        replay = partial(_replay, arguments.result, arguments.times // processes, right_share)
        with ProcessPoolExecutor(processes, multiprocessing.get_context("fork")) as pool:
            outcomes = Counter(each for some in pool.map(replay, range(processes)) for each in some)
        each_s = (time.monotonic() - began_s) / outcomes.total()
        print(f"{name:22}{each_s:5.2f} s a replay  {dict(outcomes)}", flush=True)


if __name__ == "__main__":
    main()
