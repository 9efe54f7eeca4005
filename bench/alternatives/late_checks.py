"""Replays a long trace with no check of the invariants before its last inputs, and with all.

    taskset -c 2 python -m bench.alternatives.late_checks out/corpus/lost-update-full-1.winnow

journal/the-last-costs-of-a-replay.md says why this lost.
"""

import argparse
import time
from pathlib import Path
from unittest.mock import patch

from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.verdict.referee import Referee
from winnow.trace.file import read_trace
from winnow.trace.violation import Violation

_LAST_INPUTS = 40
_find_violation = Referee.find_violation


def measure(replayer: Replayer, unchecked_inputs: int) -> str:
    costs_s: list[float] = []

    def find_violation(referee: Referee) -> Violation | None:
        if 0 < referee._deployment.inputs <= unchecked_inputs:  # type: ignore[attr-defined]
            return None
        began_s = time.process_time()
        found = _find_violation(referee)
        costs_s.append(time.process_time() - began_s)
        return found

    with patch.object(Referee, "find_violation", find_violation):
        attempt = replayer.attempt(Subsequence(replayer.planner.numbers, overlaps=True))
    checks = f"{len(costs_s)} checks took {sum(costs_s):.2f} s"
    return f"{attempt.outcome}: {checks} of {attempt.cpu_s:.1f} s of CPU"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    replayer = Replayer(read_trace(parser.parse_args().trace))
    print("all checks:", measure(replayer, 0))
    print("late checks:", measure(replayer, len(replayer.planner.numbers) - _LAST_INPUTS))


if __name__ == "__main__":
    main()
