"""Widens each result by experiment: swaps its news for another kind, and sees what still fails.

    python -m bench.alternatives.widening out/failures/new

"master killed, host moves" is run again as "master killed, link fails", on a build with all of the
controller's bugs on. If that fails too, the result also gets the pattern of that run, and results
that have any pattern in common are one entry. journal/a-bug-is-its-mistake.md says how it did.
"""

import argparse
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bench.diagnosis.collect import BUGS
from bench.diagnosis.failures import seeds_in
from bench.diagnosis.grouping import bug_of, diagnosis_of, results_in
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.pattern import pattern_of
from winnow.diagnosis.record import Diagnosis
from winnow.diagnosis.road import road_of
from winnow.report.scenario import scenario_of
from winnow.testbed.recorder import record
from winnow.trace.events import Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target

_TRIES = 3
_OF_THE_NEWS = {"same-thing-changing", "other-thing-changing"}


class Widened(NamedTuple):
    controller: str
    bug: str
    own: Diagnosis
    swapped: list[Diagnosis]  # of the runs with other news that failed
    runs: int


def _with_all_bugs(target: Target) -> Target:
    if target.name.startswith("heron"):
        command = [word for word in target.command if not word.startswith("--bug=")]
        return replace(target, command=(*command, *(f"--bug={bug}" for bug in BUGS["heron"])))
    return replace(target, env={**target.env, f"{target.name.upper()}_BUGS": "all"})


def _other_news(result: Trace, news: str) -> Iterator[Line]:
    """Of two links at a host's switch, one is in use."""
    topology = result.header.topology
    for host in topology.hosts[:1]:
        if news != "link-down":
            links = [link for link in topology.links if host.switch in (link.a, link.b)]
            yield from (Line("link-down", a=link.a, b=link.b) for link in links[:2])
        if news != "host-move":
            spares = [spare for spare in topology.spare_ports if spare.switch != host.switch]
            for spare in spares[-1:]:
                yield Line("host-move", host=host.name, switch=spare.switch, port=spare.port)


def _widen(path: Path) -> Widened:
    result = read_trace(path)
    own, lines = diagnosis_of(result), scenario_of(result)
    target, topology = _with_all_bugs(result.header.target), result.header.topology
    last = max((at for at, line in enumerate(lines) if line.do == own.news), default=None)
    swapped, runs = [], 0
    for news in () if own.stack or last is None else _other_news(result, own.news):
        assert last is not None
        timing = {name: getattr(lines[last], name) for name in ("wait_s", "after", "orderings")}
        scenario = [*lines[:last], replace(news, **timing), *lines[last + 1 :]]
        with tempfile.TemporaryDirectory() as folder:
            for _ in range(_TRIES):
                runs += 1
                record(target, topology, scenario, Path(folder) / "run")
                if found := diagnose(read_trace(Path(folder) / "run")):
                    swapped.append(found)
                    break
    harms = [(each.harm, each.circumstances) for each in swapped]
    print(f"{path.stem} {bug_of(path)}: {road_of(result)} -> {harms}", flush=True)
    return Widened(target.name, bug_of(path) or "", own, swapped, runs)


def _faults_of(diagnosis: Diagnosis) -> frozenset[str]:
    return frozenset(diagnosis.circumstances).difference(_OF_THE_NEWS)


RULES: dict[str, Callable[[Diagnosis, Diagnosis], bool]] = {
    "no swap": lambda own, swapped: False,
    "any swap that fails": lambda own, swapped: True,
    "one that fails in the same faults": lambda own, swapped: (
        bool(_faults_of(own)) and _faults_of(own) == _faults_of(swapped)
    ),
}


def _entries(
    results: list[Widened], rule: Callable[[Diagnosis, Diagnosis], bool]
) -> list[set[str]]:
    """The bugs in each."""
    entries: list[tuple[set[str], set[str]]] = []
    for each in results:
        joining = (other for other in each.swapped if rule(each.own, other))
        patterns, bugs = {pattern_of(found) for found in (each.own, *joining)}, {each.bug}
        for entry in [entry for entry in entries if entry[0] & patterns]:
            entries.remove(entry)
            patterns, bugs = patterns | entry[0], bugs | entry[1]
        entries.append((patterns, bugs))
    return [bugs for _, bugs in entries]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--seeds", type=seeds_in, default=range(10**6), help="FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=4, help="results at a time")
    arguments = parser.parse_args()
    by_controller = defaultdict(list)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for each in pool.map(_widen, results_in(arguments.folders, arguments.seeds)):
            by_controller[each.controller].append(each)
    for controller, results in sorted(by_controller.items()):
        print(f"\n{controller}: {len(results)} results, {sum(each.runs for each in results)} runs")
        for name, rule in RULES.items():
            entries = _entries(results, rule)
            print(f"| {name} | {len(entries)} ({sum(len(bugs) > 1 for bugs in entries)}) |")


if __name__ == "__main__":
    main()
