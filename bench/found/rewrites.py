"""Measures each stronger fault alone, on the failures in a folder of `bench.found`.

    python -m bench.found.rewrites out/found --times 3 --subjects gannet

Each is replayed from a cold start, with nothing but the inputs that it is built on. The notes of
the controller say which bug it set off. A second table says how often a replay counted that was of
another bug, and how often one of the recorded bug did not.
"""

import argparse
import tempfile
from collections import defaultdict
from functools import partial
from operator import attrgetter
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from bench.found.records import Fuzzed, failures_in, load, save
from bench.found.running import run_all
from bench.found.subjects import SUBJECTS, UNKNOWN
from bench.found.tables import print_table
from winnow.minimize.candidates import Candidates
from winnow.minimize.outline import outline_of
from winnow.replay.attempt import ANOTHER_BUG, Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.trace.file import read_trace


class Tried(Struct, frozen=True):
    failure: Fuzzed
    rewrite: str
    outcome: str
    harm: str  # the invariant, kind and place of its violation, if it had one
    bug: str
    events: int
    core_s: float
    difference: str = ""  # why the search would take this hit for one of another bug
    is_elsewhere: bool = False  # it is a hit only by its mistake

    @property
    def counts(self) -> bool:
        return self.outcome == "reproduced"

    @property
    def counts_by_place(self) -> bool:
        return (self.counts or bool(self.difference)) and not self.is_elsewhere


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--subjects", nargs="+", choices=SUBJECTS, default=list(SUBJECTS))
    parser.add_argument("--only", nargs="+", metavar="NAME", help="only these failures")
    parser.add_argument("--rules", nargs="+", metavar="NAME", help="only these stronger faults")
    parser.add_argument("--times", type=int, default=3, help="each with the replicas moved on")
    parser.add_argument("--first", type=int, help="only so many of each failure's faults")
    parser.add_argument("--label", default="rewrites", help="the subfolder for the records")
    arguments = parser.parse_args()
    records, work = arguments.folder / arguments.label, []
    records.mkdir(exist_ok=True)
    for failure in failures_in(arguments.folder):
        is_chosen = not arguments.only or failure.name in arguments.only
        if is_chosen and failure.subject in arguments.subjects:
            path = arguments.folder / f"{failure.name}.trace"
            trace = read_trace(path)
            outline = outline_of(trace)
            candidates = Candidates(outline)
            for place, rewrite in enumerate(outline.rewrites[: arguments.first]):
                is_wanted = not arguments.rules or rewrite.name in arguments.rules
                for turn in range(arguments.times if is_wanted else 0):
                    body = candidates.tidied(replace(rewrite.alone, variant=turn % 3))
                    log = records / f"{failure.name}-{place}-{rewrite.name}-{turn}.trace"
                    work.append(
                        (log.stem, partial(_replay, failure, path, rewrite.name, body, log))
                    )
    run_all(work, cores_each=1)
    replays = [each for path in records.glob("*.json") if (each := load(path, Tried))]
    _print_faults(replays)
    _print_sameness(replays)


def _replay(failure: Fuzzed, trace: Path, name: str, body: Subsequence, log: Path) -> str:
    subject, tried = SUBJECTS[failure.subject], load(log.with_suffix(".json"), Tried)
    if tried is None:
        with tempfile.TemporaryDirectory() as scratch:
            notes = Path(scratch, "notes")
            replayer = Replayer(
                read_trace(trace), options=Options(env=subject.replaying() | subject.noting(notes))
            )
            attempt = replayer.attempt(body, log)
            seen = attempt.violation or attempt.doubted_violation
            harm, bug = "", UNKNOWN
            if seen:
                harm = f"{seen.invariant} {seen.witnesses[0].kind} {seen.witnesses[0].place}"
                bug = subject.culprit(failure.seed, seen.invariant, notes)
        events, core_s = len(body.inputs) + attempt.orderings, round(attempt.cpu_s, 1)
        differs = attempt.reason if attempt.reason.startswith(ANOTHER_BUG) else ""
        tried = Tried(
            failure,
            name,
            attempt.outcome,
            harm,
            bug,
            events,
            core_s,
            differs,
            bool(seen and seen.witnesses[0].stands_for),
        )
        save(log.with_suffix(".json"), tried)
    harm = f"{tried.harm[:50]} ({tried.bug}) {tried.difference}" if tried.harm else ""
    return f"({failure.bug}) {tried.events} events, {tried.outcome} {harm}"


def _print_faults(replays: list[Tried]) -> None:
    groups = defaultdict(list)
    for each in replays:
        for name in (each.rewrite, "(any)"):
            groups[each.failure.subject, name].append(each)
    lines = []
    for names, group in sorted(groups.items()):
        hits = [each for each in group if each.counts and each.bug == each.failure.bug]
        figures = (
            f"{len({each.failure for each in hits})}/{len({each.failure for each in group})}",
            f"{len(hits)}/{len(group)}",
            max((each.events for each in hits), default="-"),
        )
        lines.append([*names, *map(str, figures)])
    print_table(["Controller", "Fault", "Failures brought back", "Hits", "Most events"], lines)


def _print_sameness(replays: list[Tried]) -> None:
    noted = [each for each in replays if UNKNOWN not in (each.bug, each.failure.bug)]
    alike = [each for each in noted if each.harm.split()[0] == each.failure.invariant]
    true = [each for each in alike if each.bug == each.failure.bug]
    other = [each for each in alike if each.bug != each.failure.bug]
    lines = [
        [
            name,
            f"{sum(map(counts, other))}/{len(other)}",
            f"{len(true) - sum(map(counts, true))}/{len(true)}",
        ]
        for name, counts in (
            ("the place", attrgetter("counts_by_place")),
            ("the mistake", attrgetter("counts")),
        )
    ]
    print_table(["Judged by", "Another bug counted", "The recorded bug refused"], lines)


if __name__ == "__main__":
    main()
