"""Runs searches on buggy builds, and replays every candidate that hit on the correct build.

    python -m bench.fair_hits --seeds 1-3
    python -m bench.fair_hits --found out/found

The first form searches for each bug of a toy (warden.py) under each kind of invariant. A result is
good if no hit fails the correct build, and its export fails the buggy build and passes the correct
one. The second form reads the searches of the samples that `bench.found minimize` has made.
It exits with 1 if any correct build was blamed.
"""

import argparse
import os
import sys
from functools import partial
from pathlib import Path

from bench.fair_hits.audit import of_a_sample, of_a_toy
from bench.fair_hits.cases import BUGS, CHECKS, Case
from bench.found.records import failures_in
from bench.found.subjects import SUBJECTS
from bench.replaying.seats import in_processes


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seeds", default="1", help="FIRST-LAST")
    parser.add_argument("--bugs", nargs="+", choices=BUGS, default=BUGS)
    parser.add_argument("--alarms", nargs="+", choices=CHECKS, default=[*CHECKS])
    parser.add_argument("--max-seconds", type=float, default=120, help="for each search")
    parser.add_argument("--found", type=Path, help="a folder of bench.found")
    parser.add_argument("--label", default="new", help="its subfolder with the searches")
    arguments = parser.parse_args()
    if folder := arguments.found:
        failures = (each for each in failures_in(folder) if SUBJECTS[each.subject].bugs)
        logs = {it: folder / arguments.label / f"{it.name}.entries.jsonl.gz" for it in failures}
        work = [partial(of_a_sample, it, folder, log) for it, log in logs.items() if log.exists()]
    else:
        first, _, last = arguments.seeds.partition("-")
        seeds = range(int(first), int(last or first) + 1)
        cases = (
            Case(bug, it, at) for at in seeds for it in arguments.alarms for bug in arguments.bugs
        )
        work = [partial(of_a_toy, it, arguments.max_seconds) for it in cases if it.is_possible]
    audits = []
    for name, audit in in_processes(work, len(os.sched_getaffinity(0)), True, True):
        print(name, audit, flush=True)
        audits.append(audit)
    blamed = sum(len(each.blamed) for each in audits)
    print(f"{blamed} of {sum(each.hits for each in audits)} hits fail the correct build")
    if not folder:
        print(f"{sum(each.is_good for each in audits)} of {len(audits)} results are good")
    sys.exit(bool(blamed))


if __name__ == "__main__":
    main()
