"""Probes failures that the fuzzer found for the causes of the other bugs that look like them.

python -m bench.morning.probes found --known night    # folders from bench.morning.found or .night

Each bug's cause is that of its smallest result in the known folders. The replays are real.
"""

import argparse
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bench.morning.night import result_path
from winnow.farm.jobs import group_of
from winnow.minimize.causes import Cause, cause_of
from winnow.minimize.certificate import verify
from winnow.minimize.entries import Ended, Started
from winnow.minimize.outline import outline_of
from winnow.minimize.probe import Probe
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

Causes = dict[tuple[str, str], Cause]  # by group and bug


def _bug_of(path: Path) -> str:
    return str(json.loads(path.with_suffix(".json").read_text())["bug"])


def _known(folders: list[Path]) -> Causes:
    searched = (path for folder in folders for path in folder.glob("*.told"))
    results = filter(Path.exists, map(result_path, searched))
    certificates = {path: verify(path.read_bytes()) for path in results}
    causes = {}
    for path in sorted(certificates, key=lambda each: -certificates[each].inputs):
        trace = read_trace(path.with_suffix(".winnow"))
        outline = outline_of(trace)
        if cause := cause_of(outline, certificates[path].subsequence):
            group = group_of(trace.header.target.name, outline.original.violation)
            causes[group, _bug_of(path)] = cause
    return causes


def _probe(causes: Causes, path: Path) -> dict[str, str]:
    """What a probe for each known bug of its group concludes."""
    trace = read_trace(path)
    outline, replayer = outline_of(trace), Replayer(trace)
    findings = {}
    for (group, bug), cause in causes.items():
        if group == group_of(trace.header.target.name, outline.original.violation):
            probe = Probe(outline)
            while isinstance(step := probe.next_step([cause]), Subsequence):
                number = probe.ledger.next_number
                probe.record(Started(number, step))
                probe.record(Ended(number, replayer.attempt(step)))
            findings[bug] = str(step.finding)
    return findings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--known", type=Path, nargs="+", required=True)
    parser.add_argument("--jobs", type=int, default=3)
    arguments = parser.parse_args()
    traces = sorted(path for folder in arguments.folders for path in folder.glob("*.winnow"))
    rows: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        answers = pool.map(partial(_probe, _known(arguments.known)), traces)
        for path, findings in zip(traces, answers, strict=True):
            for known, finding in findings.items():
                rows[known, _bug_of(path)][finding] += 1
    print("| Known | Probed | Findings |\n|---|---|---|")
    for (known, bug), counts in sorted(rows.items()):
        print(f"| {known} | {bug} | {dict(counts.most_common())} |")


if __name__ == "__main__":
    main()
