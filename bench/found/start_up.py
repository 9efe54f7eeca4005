"""What a search could gain from controllers that were started ahead, by the logs of real searches.

A controller reads its topology as it starts. So one that was started ahead is of use only if its
topology was foreseen, and the guess here is that a slot's next replay has the same as its last.
Given results instead of logs, this times their start-up alone, with its CPU time.
"""

import argparse
import gzip
import time
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import NamedTuple

import msgspec

from winnow.minimize.entries import Ended, Entry, Lost, Started
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.plan import stored_plan
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.names import ScenarioNames
from winnow.testbed.opening import new_header, open_run
from winnow.testbed.options import Options
from winnow.trace.file import read_trace

LATE_INPUTS = 12  # a replay with no more than these is of a search's late stage
TIMES = 3


class Timed(NamedTuple):
    is_late: bool
    is_cut_down: bool  # to fewer switches than were recorded
    is_foreseen: bool
    startup_s: float
    seconds: float
    cpu_s: float


def _replays(log: Path) -> list[Timed]:
    started: dict[int, tuple[Subsequence, bool]] = {}
    free_slots: list[object] = []  # the network that each had last
    replays = []
    for line in gzip.decompress(log.read_bytes()).splitlines()[1:]:
        entry = msgspec.json.decode(line, type=Entry)
        if isinstance(entry, Started):
            network = entry.subsequence.opening
            is_foreseen = network in free_slots
            if free_slots:
                free_slots.remove(network if is_foreseen else free_slots[0])
            started[entry.number] = entry.subsequence, is_foreseen
        elif isinstance(entry, Ended | Lost):
            subsequence, is_foreseen = started.pop(entry.number)
            free_slots.append(subsequence.opening)
            if isinstance(entry, Ended) and (phases := entry.attempt.phases):
                kind = len(subsequence.inputs) <= LATE_INPUTS, subsequence.switches is not None
                cost = phases.startup_s, entry.attempt.seconds, entry.attempt.cpu_s
                replays.append(Timed(*kind, is_foreseen, *cost))
    return replays


def _print_subject(subject: str, searches: list[list[Timed]]) -> None:
    replays = [replay for search in searches for replay in search]
    gains = [
        sum(each.startup_s for each in search if each.is_foreseen)
        / sum(each.seconds for each in search)
        for search in searches
    ]
    print(
        f"{subject}: {len(searches)} searches, {len(replays)} replays, "
        f"{sum(each.is_foreseen for each in replays) / len(replays):.0%} foreseen. Of a search's "
        f"replay time, foreseen start-ups are {median(gains):.0%} ({max(gains):.0%} at most)"
    )
    for name, is_cut_down in (("few switches", True), ("all switches", False)):
        if late := [each for each in replays if each.is_late and each.is_cut_down == is_cut_down]:
            print(
                f"  late, on {name}: {len(late)} replays. Medians: "
                f"{median(each.seconds for each in late):.1f} s, "
                f"{median(each.startup_s for each in late):.2f} s of start-up, "
                f"{median(each.cpu_s for each in late):.1f} s of CPU"
            )


def _print_result(path: Path) -> None:
    trace = read_trace(path)
    plan, header, replayer = stored_plan(trace), trace.header, Replayer(trace)
    assert plan is not None, f"{path} is not a result"
    for _ in range(TIMES):
        began_s = time.monotonic()
        fresh = new_header("replay", header.target, header.topology)
        gate = Gate(ScenarioNames().number_of, header.target.check.grace_s)
        with open_run(fresh, gate, None, Options(), plan.habits.quiet_s) as run:
            run.start()
            startup_s, cpu_s = time.monotonic() - began_s, run.stop().usage.cpu_s
        attempt = replayer.attempt()
        print(
            f"{path.name}, {len(header.topology.switches)} switches: start-up {startup_s:.2f} s, "
            f"CPU {cpu_s:.2f} s; replay {attempt.seconds:.2f} s, CPU {attempt.cpu_s:.2f} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="*.entries.jsonl.gz, or *.result")
    searches: dict[str, list[list[Timed]]] = defaultdict(list)
    for path in parser.parse_args().files:
        if path.suffix == ".result":
            _print_result(path)
        elif replays := _replays(path):
            searches[path.name.rpartition("-")[0]].append(replays)
    for subject, of_subject in searches.items():
        _print_subject(subject, of_subject)


if __name__ == "__main__":
    main()
