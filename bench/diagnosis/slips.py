"""Minimizes each failure, and counts the results that are of another bug or that state a doubt.

Which of Kestrel's three dead-link bugs a result is, is found by replaying it on builds with one on.
To measure another build of Winnow, put its source first in PYTHONPATH and give it a --label.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import median
from typing import Any

from bench.diagnosis.failures import (
    DEAD_LINKS,
    Failure,
    failures_in,
    parser_for,
    trace_of,
    with_bugs,
)
from winnow.replay.driver import Replayer
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, read_trace

_TRIES_ON_EACH_BUILD = 4


def _minimize(arguments: argparse.Namespace, failure: Failure) -> dict[str, Any]:
    file = partial(failure.file, arguments.label)
    if not file("json").exists():
        file("trace").parent.mkdir(exist_ok=True)
        file("trace").write_bytes(encode_trace(trace_of(failure, arguments.mute)))
        words = ["minimize", file("trace"), "-o", file("result"), "-j", 2, "--json"]
        words += ["--max-seconds", arguments.max_seconds]
        command = [sys.executable, "-m", "winnow", *map(str, words)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        fields = json.loads(run.stdout or "{}") | {"bug": failure.bug}
        if fields.get("certified"):
            fields["is_of"] = _bug_of(read_trace(file("result")), failure.bug)
        file("json").write_text(json.dumps(fields))
        file("trace").unlink()
    found: dict[str, Any] = json.loads(file("json").read_text())
    return found


def _bug_of(result: Trace, recorded: str) -> str:
    if recorded not in DEAD_LINKS:
        return recorded
    for bug in sorted(DEAD_LINKS, key=lambda each: each != recorded):
        replayer = Replayer(result, with_bugs(result.header.target, bug))
        if any(replayer.attempt().outcome == "reproduced" for _ in range(_TRIES_ON_EACH_BUILD)):
            return bug
    return "no one bug"


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--max-seconds", type=float, default=240, help="for each search")
    parser.add_argument("--each", type=int, default=1000, help="failures of one bug, at most")
    parser.add_argument("--bugs", nargs="+", help="only the failures of these")
    arguments = parser.parse_args()
    counts: Counter[str] = Counter()
    failures = []
    for failure in failures_in(arguments.folder, arguments.seeds):
        counts[failure.bug] += 1
        if counts[failure.bug] <= arguments.each and failure.bug in (arguments.bugs or counts):
            failures.append(failure)
    searches: dict[str, list[dict[str, Any]]] = defaultdict(list)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for fields in pool.map(partial(_minimize, arguments), failures):
            searches[fields["bug"]].append(fields)
    print("| Recorded | Searches | Results | Slips | Slips unsaid | Doubts | Inputs | Replays |")
    print("|---" * 8 + "|")
    for bug, found in sorted(searches.items()):
        results = [each for each in found if each.get("certified")]
        slips = [each for each in results if each["is_of"] != bug]
        cells = [len(found), len(results), len(slips), sum(not each.get("doubt") for each in slips)]
        cells.append(sum(bool(each.get("doubt")) for each in results))
        cells += [median([each[key] for each in results] or [0]) for key in ("inputs", "replays")]
        print(f"| `{bug}` | {' | '.join(map(str, cells))} |")


if __name__ == "__main__":
    main()
