"""Groups results in several ways, and compares that with the bugs that they are known to be.

python -m bench.morning.grouping out/found/new        # a label's folder, from bench.found
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from bench.alternatives import other_groupings
from bench.alternatives.forms import form_of
from bench.found.records import Audited, load
from bench.found.subjects import UNKNOWN
from winnow.farm.jobs import group_of
from winnow.report.shape import shape_of
from winnow.trace.events import Trace
from winnow.trace.file import read_trace


def _with_violation(way: Callable[[Trace], str]) -> Callable[[Trace], str]:
    def key(result: Trace) -> str:
        assert result.summary.violation is not None
        return group_of("", result.summary.violation) + way(result)

    return key


WAYS = {
    "violation alone": _with_violation(other_groupings.by_violation),
    "kinds of input": _with_violation(other_groupings.by_kinds_of_input),
    "shape and orderings": _with_violation(other_groupings.by_shape_and_orderings),
    "shape": _with_violation(shape_of),
    "shape without holds": _with_violation(other_groupings.by_shape_without_holds),
    "form": form_of,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    results = [
        (audited.bug, read_trace(path))
        for folder in parser.parse_args().folders
        for path in sorted(folder.glob("*.result"))
        if (audited := load(path.with_suffix(".audit.json"), Audited)) and audited.bug != UNKNOWN
    ]
    print(f"{len(results)} results of {len({bug for bug, _ in results})} bugs\n")
    print("| By | Groups | That mix bugs |\n|---|---|---|")
    groups: dict[tuple[str, str], Counter[tuple[str, str]]] = {}
    for name, key_of in WAYS.items():
        groups = defaultdict(Counter)
        for bug, result in results:
            groups[result.header.target.name, key_of(result)][bug, shape_of(result)] += 1
        mixed = sum(len({bug for bug, _ in each}) > 1 for each in groups.values())
        print(f"| {name} | {len(groups)} | {mixed} |")
    for members in sorted(groups.values(), key=min):
        print("", *(f"{count} {bug}: {shape}" for (bug, shape), count in members.items()), sep="\n")


if __name__ == "__main__":
    main()
