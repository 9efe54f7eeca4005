"""Checks how a farm has sorted the failures that the fuzzer found in the sample controller.

winnow night targets/kestrel/buggy.toml --topology leaf-spine:16 --count 48
python -m bench.morning.fuzzed

Nothing was planted in these traces, so each result is replayed, and the controller's own notes say
which of its bugs fired.
"""

import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.corpus import fired, noting
from winnow.farm.client import Client
from winnow.replay.driver import Replayer
from winnow.trace.file import parse_trace

TRIES = 6


def culprit(result: bytes) -> str:
    for _ in range(TRIES):
        with tempfile.TemporaryDirectory() as folder:
            notes = Path(folder) / "notes"
            attempt = Replayer(parse_trace(result), options=noting(notes)).attempt()
            if attempt.outcome == "reproduced":
                return "+".join(sorted(fired(notes))) or "no note"
    return "did not come back"


def main() -> None:
    client = Client.from_environment()
    found = {job.found_job for job in client.jobs(kind="campaign")}
    with ProcessPoolExecutor(3) as pool:
        for bug in client.bugs().bugs:
            jobs = [each.job for each in client.bug(bug.bug).failures if each.job in found]
            if jobs and bug.shape:
                culprits = Counter(pool.map(culprit, map(client.fetch, jobs)))
                print(f"{bug.invariant}: {bug.shape}\n    {dict(culprits)}", flush=True)
            elif jobs:
                print(f"{bug.invariant}: {len(jobs)} not sorted")


if __name__ == "__main__":
    main()
