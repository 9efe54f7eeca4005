"""Who spends the CPU time of a replay of any trace: the controller, or which part of Winnow.

    taskset -c 2 python -m bench.replay_cost out/found/gannet-501.trace --last 4 --times 3

It replays the last few inputs, or all of them, and prints a line of seconds for each replay.
`helpers` are the reapers and the keeper of the namespaces. `share` is Winnow's part of the whole.
"""

import argparse
import json
import os
import time
from collections import Counter
from pathlib import Path

from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.deployment import Deployment
from winnow.testbed.system.idleness import own_cpu_s
from winnow.trace.file import read_trace

_spent_s: Counter[str] = Counter()
_stop = Deployment.stop


def _count_and_stop(deployment: Deployment) -> None:
    if not _spent_s:
        children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
        for pid, used_s in own_cpu_s(list(map(int, children))).items():
            _spent_s.update({"timekeeper" if pid in deployment.clock.pids else "helpers": used_s})
    _stop(deployment)


def measure(replayer: Replayer, kept: Subsequence | None, real_time: bool) -> str:
    _spent_s.clear()
    began_s = time.process_time()
    attempt = replayer.attempt(kept, real_time=real_time)
    own_s = {"python": time.process_time() - began_s, **_spent_s}
    row = {"cpu": attempt.cpu_s, "controller": attempt.cpu_s - sum(own_s.values()), **own_s}
    row |= {"share": sum(own_s.values()) / attempt.cpu_s}
    row |= {"real": attempt.seconds, "skipped": attempt.skipped_s}
    rounded = {name: round(value, 3) for name, value in row.items()}
    return json.dumps({**rounded, "outcome": attempt.outcome, "reason": attempt.reason})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--last", type=int, help="how many inputs to keep")
    parser.add_argument("--times", type=int, default=1)
    parser.add_argument("--real-time", action="store_true")
    args = parser.parse_args()
    trace = read_trace(args.trace)
    kept = Subsequence(tuple(range(trace.summary.inputs))[-args.last :]) if args.last else None
    replayer = Replayer(trace)
    Deployment.stop = _count_and_stop  # type: ignore[assignment]
    for _ in range(args.times):
        print(args.trace.stem, measure(replayer, kept, args.real_time), flush=True)


if __name__ == "__main__":
    main()
