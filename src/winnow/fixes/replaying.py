"""Runs the replays of several Replayers side by side."""

from collections.abc import Callable, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path

from winnow.minimize.pool import Pool
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer

_WHOLE = Subsequence(())


def replay_all(
    replayers: Sequence[Replayer],
    jobs: int,
    patience_s: float,
    tell: Callable[[int, Attempt], None],
) -> list[Attempt]:
    """One replay for each item, begun in their order. One that hangs or dies is inconclusive."""
    ended: dict[int, Attempt] = {}
    pools: dict[int, Pool] = {}
    try:
        while len(ended) < len(replayers):
            number = len(ended) + len(pools)
            if number < len(replayers) and len(pools) < jobs:
                pools[number] = Pool(partial(_replay, replayers[number]))
                pools[number].start(number, _WHOLE, Path(), patience_s)
                continue
            for number, pool in list(pools.items()):
                if answers := pool.collect(0.02):
                    with closing(pools.pop(number)):
                        ended |= answers
                    tell(number, answers[number])
    finally:
        for pool in pools.values():
            pool.close()
    return [ended[number] for number in range(len(replayers))]


def _replay(replayer: Replayer, subsequence: Subsequence, log: Path, *_: object) -> Attempt:
    return replayer.attempt()
