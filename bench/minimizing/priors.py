"""Measures how much a controller's earlier results improve the first guesses of its next search.

    python -m bench.minimizing.priors out/found --label new

Each failure in the folder is given one result of each bug of its controller, with or without its
own. The table counts
the failures whose result lies wholly within one of the search's first guesses of at most so many
inputs. No replay is run.
"""

import argparse
import gzip
from pathlib import Path
from typing import NamedTuple

from msgspec import json

from bench.found.records import failures_in
from winnow.minimize.entries import Entry, Reported
from winnow.minimize.outline import Outline, outline_of, with_priors
from winnow.minimize.passes.guessing import most_suspect
from winnow.minimize.workbench import Workbench
from winnow.trace.file import read_trace

SIZES = (6, 12, 24, 60)


class Solved(NamedTuple):
    subject: str
    bug: str
    outline: Outline
    cause: set[int]


def smallest_good_guess(outline: Outline, cause: set[int]) -> int:
    bench = Workbench(outline, shrinks_topology=False)
    guesses = most_suspect(bench.groups_of(bench.lead))
    return min((len(each) for each in guesses if cause <= set(each)), default=len(outline.inputs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--label", default="new")
    arguments, solved = parser.parse_args(), []
    for failure in failures_in(arguments.folder):
        log = arguments.folder / arguments.label / f"{failure.name}.entries.jsonl.gz"
        lines = gzip.decompress(log.read_bytes()).splitlines() if log.exists() else []
        for line in [each for each in lines if each.startswith(b'{"entry":"reported"')][-1:]:
            report = json.decode(line, type=Entry)
            assert isinstance(report, Reported)
            outline = outline_of(read_trace(arguments.folder / f"{failure.name}.trace"))
            solved.append(
                Solved(
                    failure.subject, failure.bug, outline, {*report.certificate.subsequence.inputs}
                )
            )
    print(f"{len(solved)} results; within a guess of {SIZES} inputs")
    for lesson in ("no priors", "every bug", "other bugs"):
        sizes = []
        for one in solved:
            others = (each for each in solved if each.subject == one.subject and each is not one)
            by_bug = {each.bug: each for each in others if lesson != "no priors"}
            by_bug.pop(one.bug if lesson == "other bugs" else "", None)
            kinds = [
                it.kind
                for each in by_bug.values()
                for it in each.outline.inputs
                if it.number in each.cause
            ]
            sizes.append(smallest_good_guess(with_priors(one.outline, kinds), one.cause))
        print(f"{lesson}:", [sum(size <= most for size in sizes) for most in SIZES])


if __name__ == "__main__":
    main()
