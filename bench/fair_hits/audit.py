"""Replays every candidate that has hit in a search, and the result's export, on a correct build."""

import gzip
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from bench.fair_hits.cases import Case
from bench.found.records import Fuzzed
from bench.found.subjects import EVERY_BUG, SUBJECTS
from winnow import api
from winnow.minimize.entries import Ended, Entry, Started
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.report.scenario import scenario_of
from winnow.testbed.recorder import record
from winnow.trace.events import Trace
from winnow.trace.file import read_trace
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.words import describe_violation

_TRIES_TO_RECORD = 20


class Audit(NamedTuple):
    hits: int  # the candidates that hit
    blamed: list[str]  # how the correct build failed under each that it did not pass
    inputs: int | None = None  # of the result, if there is one
    export_fails_the_buggy: bool = False
    export_passes_the_correct: bool = False

    @property
    def is_good(self) -> bool:
        return not self.blamed and self.export_fails_the_buggy and self.export_passes_the_correct


def hits_in(log: bytes) -> list[Subsequence]:
    """The candidates in a search's log with a hit that could have certified them."""
    entries = [msgspec.json.decode(line, type=Entry) for line in log.splitlines()[1:]]
    started = {each.number: each.subsequence for each in entries if isinstance(each, Started)}
    hits = (it for it in entries if isinstance(it, Ended) and it.attempt.outcome == "reproduced")
    return [*dict.fromkeys(started[it.number] for it in hits if not it.attempt.is_tainted)]


def blamed_by(hits: Iterable[Subsequence], trace: Trace, correct: Path, log: Path) -> Iterator[str]:
    """It goes by each replay's log, which has the violation even if a search would excuse it."""
    replayer = Replayer(trace, api.load_target(correct))
    for candidate in hits:
        attempt = replayer.attempt(candidate, log)
        if attempt.has_run and (violation := read_trace(log).summary.violation):
            yield f"inputs {list(candidate.inputs)}: {describe_violation(violation)}"


def audit_of(case: Case, folder: Path, max_seconds: float) -> Audit:
    buggy = case.write_target(folder / "buggy", is_correct=False)
    correct = case.write_target(folder / "correct", is_correct=True)
    topology, path, result = case.write_topology(folder), folder / "failure", folder / "result"
    assert not api.record(correct, topology, case.scenario()).summary.violation, "it is unfair"
    recordings = (
        api.record(buggy, topology, case.scenario(), path) for _ in range(_TRIES_TO_RECORD)
    )
    trace = next(each for each in recordings if each.summary.violation)
    words = "minimize", path, "-o", result, "--work", folder / "work", "--max-seconds", max_seconds
    subprocess.run(
        [sys.executable, "-m", "winnow", *map(str, words)], capture_output=True, check=False
    )
    hits = hits_in((folder / "work" / "entries.jsonl").read_bytes())
    audit = Audit(len(hits), [*blamed_by(hits, trace, correct, folder / "log")])
    if not result.exists():
        return audit
    lines, network = scenario_of(read_trace(result)), load_topology(topology)
    failures = (record(api.load_target(buggy), network, lines, None).violation for _ in range(3))
    on_the_correct = record(api.load_target(correct), network, lines, None)
    return audit._replace(
        inputs=sum(line.do != "settle" for line in lines),
        export_fails_the_buggy=any(failures),
        export_passes_the_correct=not (on_the_correct.violation or on_the_correct.obstacle),
    )


def of_a_toy(case: Case, max_seconds: float) -> tuple[str, Audit]:
    with tempfile.TemporaryDirectory() as scratch:
        return str(case), audit_of(case, Path(scratch), max_seconds)


def of_a_sample(failure: Fuzzed, folder: Path, log: Path) -> tuple[str, Audit]:
    hits = hits_in(gzip.decompress(log.read_bytes()))
    trace = read_trace(folder / f"{failure.name}.trace")
    with tempfile.TemporaryDirectory() as scratch:
        subject = SUBJECTS[failure.subject]
        correct = subject.write_target(Path(scratch, "correct"), failure.seed, without=EVERY_BUG)
        blamed = [*blamed_by(hits, trace, correct, Path(scratch, "log"))]
    return failure.name, Audit(len(hits), blamed)
