"""Times the search on real traces whose bugs are made harder, as if it had many workers.

    python -m bench.minimizing.hardened --further 3 --no-guesses TRACE... --cores 0,1,2 --slots 15

Every replay is real. But a hit counts only if the replay also had `--further` faults, which are
picked at random from all over the trace. The other options are those of `bench.searching.wide`.
"""

import argparse
import random
import sys
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from bench.alternatives.no_guesses import without_guesses
from bench.searching import wide
from winnow.minimize.clues.history import read_steps
from winnow.minimize.outline import Outline, outline_of
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.events import Trace


class HarderReplayer:
    def __init__(self, trace: Trace, count: int, seed: int) -> None:
        kinds = ("link-down", "switch-down", "channel-down", "host-move")
        faults = [it.number for it in read_steps(trace) if it.had_effect and it.line.do in kinds]
        self._replayer, self._further = Replayer(trace), random.Random(seed).sample(faults, count)
        print(f"It also needs {sorted(self._further)}.", flush=True)

    def attempt(self, candidate: Subsequence, *others: Any) -> Attempt:
        attempt = self._replayer.attempt(candidate, *others)
        if attempt.outcome != "reproduced" or set(self._further) <= set(candidate.inputs):
            return attempt
        return replace(attempt, outcome="missed", violation=None, diagnosis=None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--further", type=int, default=0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-guesses", action="store_true")
    options, sys.argv[1:] = parser.parse_known_args()

    def outline(trace: Trace) -> Outline:
        return without_guesses(outline_of(trace)) if options.no_guesses else outline_of(trace)

    def replayer(trace: Trace) -> HarderReplayer:
        return HarderReplayer(trace, options.further, options.seed)

    with patch.multiple(wide, outline_of=outline, Replayer=replayer):
        wide.main()


if __name__ == "__main__":
    main()
