"""Probes each failure for the causes of other failures' results, and counts the wrong duplicates.

Run `slips` first: its results are the known causes, the smallest of each shape. Each failure is
probed twice: with its own bug among the known ones, and as a bug that is still unknown.
"""

import argparse
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from bench.diagnosis.failures import Failure, failures_in, parser_for, seeds_in, trace_of
from bench.diagnosis.grouping import diagnosis_of
from winnow.farm.jobs import group_of
from winnow.minimize.causes import Cause, cause_of
from winnow.minimize.certificate import verify_trace
from winnow.minimize.entries import Ended, Started
from winnow.minimize.outline import outline_of
from winnow.minimize.probe import Probe
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

_NOVEL = ("another-mistake", "fails-with-less", "fails-without")


class Known(NamedTuple):
    group: str
    bug: str
    cause: Cause


def _known(arguments: argparse.Namespace) -> list[Known]:
    known: dict[tuple[str, str, str], Known] = {}
    for failure in failures_in(arguments.folder, arguments.known_seeds):
        record = failure.file(arguments.label, "json")
        fields = json.loads(record.read_text()) if record.exists() else {}
        if fields.get("is_of") == failure.bug:
            result = read_trace(failure.file(arguments.label, "result"))
            diagnosis = diagnosis_of(result)
            diagnosis = replace(diagnosis, said=None) if arguments.mute else diagnosis
            outline = outline_of(read_trace(failure.path))
            if cause := cause_of(outline, verify_trace(result).subsequence, diagnosis):
                group = group_of("", outline.original.violation)
                known.setdefault(
                    (group, failure.bug, cause.identity()), Known(group, failure.bug, cause)
                )
    return list(known.values())


def _probe(known: list[Known], is_mute: bool, failure: Failure) -> list[str]:
    trace = trace_of(failure, is_mute)
    outline, replayer = outline_of(trace), Replayer(trace)
    alike = [each for each in known if each.group == group_of("", outline.original.violation)]
    attempts: dict[
        tuple[Subsequence, int], Attempt
    ] = {}  # the second probe need not run them again
    findings = []
    for offered in (alike, [each for each in alike if each.bug != failure.bug]):
        probe, tries = Probe(outline), Counter[Subsequence]()
        while isinstance(step := probe.next_step([each.cause for each in offered]), Subsequence):
            tries[step] += 1
            if (step, tries[step]) not in attempts:
                attempts[step, tries[step]] = replayer.attempt(step)
            number = probe.ledger.next_number
            probe.record(Started(number, step))
            probe.record(Ended(number, attempts[step, tries[step]]))
        if step.finding == "duplicate" and step.cause is not None:
            filed = offered[step.cause].bug
            findings.append("rightly filed" if filed == failure.bug else f"FILED AS {filed}")
        else:
            findings.append("novel" if step.finding in _NOVEL else "waits")
    print(failure.path.stem, failure.bug, findings, len(attempts), flush=True)
    return findings


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--known", dest="known_seeds", type=seeds_in, required=True, help="seeds")
    arguments = parser.parse_args()
    failures = failures_in(arguments.folder, arguments.seeds)
    rows: dict[str, list[Counter[str]]] = defaultdict(lambda: [Counter(), Counter()])
    with ProcessPoolExecutor(arguments.jobs) as pool:
        answers = pool.map(partial(_probe, _known(arguments), arguments.mute), failures)
        for failure, findings in zip(failures, answers, strict=True):
            for counts, finding in zip(rows[failure.bug], findings, strict=True):
                counts[finding] += 1
    print("| Failure | With its own bug known | With only the others known |\n|---|---|---|")
    for bug, row in sorted(rows.items()):
        cells = (", ".join(f"{count} {what}" for what, count in each.most_common()) for each in row)
        print(f"| `{bug}` | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
