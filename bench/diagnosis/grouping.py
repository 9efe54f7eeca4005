"""Groups results in several ways, and compares that with the bugs that they are known to be.

It reads the results of `slips`, those of `bench.found` that have been audited, and those that
`bench.nightly --keep-traces` has kept.
"""

import argparse
import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from typing import NamedTuple

from bench.alternatives.other_patterns import PATTERNS
from bench.diagnosis.failures import seeds_in
from bench.found.subjects import UNKNOWN
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.pattern import pattern_of, usual_diagnosis
from winnow.diagnosis.record import Diagnosis
from winnow.diagnosis.road import road_of
from winnow.diagnosis.wording import sentence_of
from winnow.minimize.certificate import verified
from winnow.trace.events import Trace
from winnow.trace.file import read_trace


class Grouped(NamedTuple):
    controller: str
    bug: str
    shape: str
    title: str
    keys: dict[str, object]  # by the way of grouping


@cache
def _truth_of(night: Path) -> dict[str, str]:
    return dict(json.loads(night.read_text())["truth"]) if night.exists() else {}


def bug_of(result: Path) -> str | None:
    if (known := _truth_of(result.with_name("night.json")).get(result.stem, UNKNOWN)) != UNKNOWN:
        return known
    for suffix, key in ((".json", "is_of"), (".audit.json", "bug")):
        if (record := result.with_suffix(suffix)).exists():
            bug: str | None = json.loads(record.read_text()).get(key)
            return None if bug in ("unknown", "no one bug") else bug
    return None


def results_in(folders: list[Path], seeds: range) -> list[Path]:
    """Those whose bug is known."""
    paths = [path for folder in folders for path in sorted(folder.glob("*.result")) if bug_of(path)]
    seed_of = {path: path.stem.rpartition("-")[2] for path in paths if "-" in path.stem}
    return [path for path in paths if path not in seed_of or int(seed_of[path]) in seeds]


def diagnosis_of(result: Trace) -> Diagnosis:
    """It is made afresh, so that results of any build of Winnow will do."""
    checked = verified(result)
    hits = (each for each in checked.certificate.attempts if each.attempt.outcome == "reproduced")
    diagnosis = usual_diagnosis(diagnose(checked.logs[each.number]) for each in hits)
    assert diagnosis is not None
    return diagnosis


def _grouped(path: Path) -> Grouped:
    result = read_trace(path)
    diagnosis = diagnosis_of(result)
    keys: dict[str, object] = {"road": road_of(result)}
    keys |= {name: key_of(diagnosis) for name, key_of in PATTERNS.items()}
    keys["pattern"] = pattern_of(diagnosis)
    name, bug = result.header.target.name, bug_of(path) or ""
    return Grouped(name, bug, road_of(result), sentence_of(diagnosis), keys)


def _groups(results: list[Grouped], way: str) -> list[list[Grouped]]:
    groups = defaultdict(list)
    for each in results:
        groups[each.keys[way]].append(each)
    return list(groups.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--seeds", type=seeds_in, default=range(10**6), help="FIRST-LAST")
    parser.add_argument("--list", action="store_true", help="every entry, with its roads")
    arguments = parser.parse_args()
    by_controller = defaultdict(list)
    with ProcessPoolExecutor() as pool:
        for each in pool.map(_grouped, results_in(arguments.folders, arguments.seeds)):
            by_controller[each.controller].append(each)
    for controller, results in sorted(by_controller.items()):
        print(
            f"\n{controller}: {len(results)} results of {len({each.bug for each in results})} bugs"
        )
        for way in results[0].keys:
            groups = _groups(results, way)
            mixed = sum(len({each.bug for each in group}) > 1 for group in groups)
            print(f"| {way} | {len(groups)} ({mixed}) |")
        for group in sorted(_groups(results, "pattern"), key=lambda each: each[0].bug):
            roads = Counter(f"{each.bug}: {each.shape}" for each in group).items()
            if arguments.list:
                print(group[0].title, *(f"    {count} {road}" for road, count in roads), sep="\n")


if __name__ == "__main__":
    main()
