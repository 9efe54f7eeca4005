"""Sorts a night's failures into bugs, and compares that with the bugs that were planted.

python -m bench.morning.grouping night        # a folder from bench.morning.night

The farm's own Sorter does the sorting. A failure with no certified result stays in the group of
its violation, which counts as a group here.
"""

import argparse
import json
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from bench.alternatives import other_groupings
from bench.morning.night import result_path
from winnow.farm.jobs import Job, group_of
from winnow.farm.triage.records import Bug
from winnow.farm.triage.sorting import Sorter
from winnow.report.shape import shape_of
from winnow.trace.events import Trace
from winnow.trace.file import read_trace

WAYS: dict[str, Callable[[Trace], str]] = {
    "violation alone": other_groupings.by_violation,
    "kinds of input": other_groupings.by_kinds_of_input,
    "shape and orderings": other_groupings.by_shape_and_orderings,
    "shape": shape_of,
}


def _job_of(trace_path: Path, way: Callable[[Trace], str]) -> Job:
    trace, result = read_trace(trace_path), result_path(trace_path)
    violation, target = trace.summary.violation, trace.header.target.name
    assert violation is not None
    return Job(
        job=trace_path.stem,
        kind="minimize",
        state="done" if result.exists() else "not-certified",
        target=target,
        group=group_of(target, violation),
        invariant=violation.invariant,
        shape=(way(read_trace(result)) or "-") if result.exists() else None,
        submitted_by="bench",
        submitted_unix_s=0.0,
    )


def _groups(traces: list[Path], way: Callable[[Trace], str]) -> list[tuple[Bug, Counter[str]]]:
    planted = {
        path.stem: json.loads(path.with_suffix(".json").read_text())["bug"] for path in traces
    }
    sorter = Sorter()
    for path in traces:
        sorter.take_job(_job_of(path, way))
    return [
        (bug, Counter(planted[each.job] for each in sorter.failures(bug.bug)))
        for bug in sorter.bugs(0)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    traces = [
        told.with_suffix(".winnow") for told in sorted(parser.parse_args().folder.glob("*.told"))
    ]
    print(f"{len(traces)} failing traces\n\n{'by':22}groups  that mix bugs")
    for name, way in WAYS.items():
        groups = _groups(traces, way)
        print(f"{name:22}{len(groups):>6}  {sum(len(bugs) > 1 for _, bugs in groups):>13}")
    print()
    for bug, bugs in groups:
        print(f"{bug.invariant}: {bug.shape or 'not sorted'}\n    {dict(bugs)}")


if __name__ == "__main__":
    main()
