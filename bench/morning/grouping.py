"""Sorts a night's failures into bugs, and compares that with the bugs that they are known to be.

python -m bench.morning.grouping night        # folders from bench.morning.night or .found

The farm's own Sorter does the sorting. What it makes of variants depends on the order in which the
results come, so they come in many. Failures with no certified result are counted, and left out.
"""

import argparse
import json
import random
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from bench.alternatives import other_groupings
from bench.morning.night import result_path
from winnow.farm.jobs import Job, group_of
from winnow.farm.triage.records import Bug
from winnow.farm.triage.sorting import Sorter
from winnow.minimize.certificate import read_certificate
from winnow.report.gist import Gist, gist_of
from winnow.report.shape import shape_of
from winnow.trace.events import Trace
from winnow.trace.file import read_trace

ORDERS = 100

Way = tuple[Callable[[Trace], str], Callable[[Trace], Gist | None] | None]
Group = tuple[Bug, Counter[str]]  # with the true bugs of its failures

WAYS: dict[str, Way] = {
    "violation alone": (other_groupings.by_violation, None),
    "kinds of input": (other_groupings.by_kinds_of_input, None),
    "shape and orderings": (other_groupings.by_shape_and_orderings, None),
    "shape": (shape_of, None),
    "shape without holds": (other_groupings.by_shape_without_holds, None),
    "shape, under any that it contains": (shape_of, other_groupings.gist_with_no_harm),
    "shape, and variants": (shape_of, gist_of),
}


def _job_of(trace_path: Path, result: Trace, way: Way) -> Job:
    certificate = read_certificate(result.attachments)
    assert certificate is not None
    violation, target = certificate.original.violation, result.header.target.name
    shape, gist = way
    return Job(
        job=str(trace_path),
        kind="minimize",
        state="done",
        target=target,
        group=group_of(target, violation),
        invariant=violation.invariant,
        inputs=result.summary.inputs,
        shape=shape(result) or "-",
        gist=gist(result) if gist else None,
        submitted_by="bench",
        submitted_unix_s=0.0,
    )


def _groups(jobs: list[Job], truth: dict[str, str], order: int) -> list[Group]:
    sorter = Sorter()
    for job in random.Random(order).sample(jobs, len(jobs)):
        sorter.take_job(job)
    return [
        (bug, Counter(truth[each.job] for each in sorter.failures(bug.bug)))
        for bug in sorter.bugs(0)
    ]


def _spread(counts: list[int]) -> str:
    least, most = min(counts), max(counts)
    return f"{statistics.median_high(counts)}" + (f" ({least} to {most})" if least < most else "")


def _report(sortings: dict[str, list[list[Group]]], truth: dict[str, str]) -> None:
    print(f"| By | Groups, in {ORDERS} orders | That mix bugs |\n|---|---|---|")
    for name, orders in sortings.items():
        mixed = [sum(len(bugs) > 1 for _, bugs in groups) for groups in orders]
        print(f"| {name} | {_spread(list(map(len, orders)))} | {_spread(mixed)} |")
    print("\n| Bug | Results | Groups by shape | With variants |\n|---|---|---|---|")
    for bug, results in Counter(truth.values()).most_common():
        cells = (
            _spread([sum(bug in bugs for _, bugs in groups) for groups in sortings[name]])
            for name in ("shape", "shape, and variants")
        )
        print(f"| {bug} | {results} | {' | '.join(cells)} |")
    print()
    for group, bugs in sortings["shape, and variants"][0]:
        print(f"{group.invariant}: {(group.shape or '')[:200]}\n    {dict(bugs)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    told = sorted(path for folder in parser.parse_args().folders for path in folder.glob("*.told"))
    traces = [path.with_suffix(".winnow") for path in told]
    certified = [path for path in traces if result_path(path).exists()]
    print(f"{len(traces)} failing traces, {len(certified)} with a result\n")
    truth, jobs = {}, defaultdict(list)
    for path in certified:
        truth[str(path)] = json.loads(path.with_suffix(".json").read_text())["bug"]
        result = read_trace(result_path(path))
        for name, way in WAYS.items():
            jobs[name].append(_job_of(path, result, way))
    orders = range(ORDERS)
    _report({name: [_groups(jobs[name], truth, each) for each in orders] for name in WAYS}, truth)


if __name__ == "__main__":
    main()
