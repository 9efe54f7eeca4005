"""How often results come back under `replay --step`, against plain replays that take turns with it.

python -m bench.stepping out/fixes/*.trace --times 5
"""

import argparse
import time
from collections import Counter
from pathlib import Path

from winnow.fixes.replaying import side_by_side
from winnow.replay.driver import Replayer
from winnow.replay.stepping import SteppingReplayer, Stop, Stride
from winnow.trace.file import read_trace

_LIMIT_S = 900


class Lingering:
    """Stays at every stop for longer than the samples' election timers, and then goes on."""

    def __init__(self, pause_s: float) -> None:
        self._pause_s, self._until_s = pause_s, 0.0
        self._stop: Stop | None = None

    def __call__(self, stop: Stop) -> Stride | None:
        if stop is not self._stop:
            self._stop, self._until_s = stop, time.monotonic() + self._pause_s
        return "input" if time.monotonic() >= self._until_s or not stop.upcoming else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--times", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--pause-s", type=float, default=1.0)
    arguments = parser.parse_args()
    total = Counter[str]()
    for path in arguments.results:
        trace = read_trace(path)
        stepped = SteppingReplayer(trace, None, Lingering(arguments.pause_s), real_time=False)
        replays = [(each.attempt, _LIMIT_S) for each in (Replayer(trace), stepped)]
        ended = side_by_side(replays * arguments.times, arguments.jobs)
        hits = Counter(
            ("plain", "stepped")[at % 2] for at, it in ended if it.outcome == "reproduced"
        )
        total += hits
        print(f"{path.stem}: plain {hits['plain']}, stepped {hits['stepped']}", flush=True)
    times = arguments.times * len(arguments.results)
    print(f"Of {times} each: plain {total['plain']}, stepped {total['stepped']}")


if __name__ == "__main__":
    main()
