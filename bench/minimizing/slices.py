"""Says which of a search's first guesses holds a trace's cause, and how large it is. No replay.

    python -m bench.minimizing.slices corpus/*.winnow
    python -m bench.minimizing.slices --model --runs 20

A trace's cause is the inputs whose ids begin with "cause". The model's traces are those of
`bench.minimizing.hard` whose causes lie far apart and are tied to the harm in some way.
"""

import argparse
from collections.abc import Collection
from pathlib import Path

from bench.minimizing.hard import hard_bug
from bench.minimizing.tied import TIED
from winnow.minimize.outline import Outline, outline_of
from winnow.minimize.passes.guessing import first_guesses
from winnow.minimize.workbench import Workbench
from winnow.trace.file import read_trace

SIZES = (12, 24, 70, 200, 600)


def smallest_guess(outline: Outline, cause: Collection[int]) -> tuple[int, int]:
    """The inputs and switches of the smallest first guess with the cause, or of the whole trace."""
    bench = Workbench(outline, shrinks_topology=True)
    guesses = (*first_guesses(bench, bench.lead), bench.candidates.whole)
    sizes = (bench.candidates.size_of(it) for it in guesses if set(cause) <= set(it.inputs))
    return min((each.inputs, each.switches) for each in sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path, nargs="*")
    parser.add_argument("--model", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=20)
    options = parser.parse_args()
    for path in options.traces:
        outline = outline_of(read_trace(path))
        cause = [it.number for it in outline.inputs if (it.line.id or "").startswith("cause")]
        inputs, switches = smallest_guess(outline, cause)
        print(f"{path.stem:<40}{inputs:>5} of {len(outline.inputs)} inputs, {switches} switches")
    for case in TIED if options.model else ():
        bugs = (hard_bug(case, options.seed + run) for run in range(options.runs))
        sizes = [smallest_guess(bug.outline(), bug.cause.needed)[0] for bug in bugs]
        counts = [sum(size <= most for size in sizes) for most in SIZES]
        print(f"{case:<16}within {SIZES} inputs: {counts}")


if __name__ == "__main__":
    main()
