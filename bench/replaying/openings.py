"""Measures how often the search's opening bodies bring the fuzzer's failures back.

    python -m bench.replaying.openings out/found/osprey-*.trace --styles recorded written tight

For each trace and style, it plays ever larger sets of inputs until one hits, each on a start of its
own and for several rounds. It prints a line for each start, and then a table. The hits of first
rounds show what a style gains by itself, and the later ones what rounds add to that.
"""

import argparse
import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import get_args

from winnow.minimize.candidates import Candidates
from winnow.minimize.outline import outline_of
from winnow.minimize.passes.own_words import growing_sets
from winnow.replay.attempt import Attempt, Style, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace


def until_a_hit(path: Path, style: Style, sets: int, rounds: int) -> list[Attempt]:
    trace = read_trace(path)
    outline, replayer, attempts = outline_of(trace), Replayer(trace), []
    for level, inputs in enumerate(growing_sets(outline)[:sets]):
        body = Candidates(outline).tidied(Subsequence(inputs, style=style, repeat=rounds))
        attempts.append(attempt := replayer.attempt(body))
        is_odd = attempt.outcome == "inconclusive" or attempt.violation
        print(
            f"{path.stem} {style} set {level}: {len(inputs)}+{attempt.orderings} {attempt.outcome}",
            f"in round {attempt.rounds}, {attempt.cpu_s:.0f} core-s",
            attempt.reason.partition("\n")[0][:110] if is_odd else "",
            flush=True,
        )
        if attempt.outcome == "reproduced":
            break
    return attempts


def print_table(runs: dict[Style, list[list[Attempt]]]) -> None:
    print("| Style | Traces | Hit | In a first round | Orderings of a hit | Core-seconds |")
    print("|---|---|---|---|---|---|")
    for style, traces in runs.items():
        attempts = [each for of_a_trace in traces for each in of_a_trace]
        hits = [each for each in attempts if each.outcome == "reproduced"]
        at_once = sum(each.rounds == 1 for each in hits)
        orderings = sum(each.orderings for each in hits) / (len(hits) or 1)
        core_s = sum(each.cpu_s for each in attempts)
        cells = style, len(traces), len(hits), at_once, f"{orderings:.1f}", f"{core_s:.0f}"
        print(f"| {' | '.join(map(str, cells))} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", nargs="+", type=Path)
    parser.add_argument("--styles", nargs="+", choices=get_args(Style), default=["written"])
    parser.add_argument("--sets", type=int, default=3, help="how many sets of inputs, at most")
    parser.add_argument("--rounds", type=int, default=6, help="on each start, at most")
    arguments = parser.parse_args()
    runs = defaultdict(list)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        asked = [
            (style, pool.submit(until_a_hit, path, style, arguments.sets, arguments.rounds))
            for path in arguments.traces
            for style in arguments.styles
        ]
        for style, answer in asked:
            runs[style].append(answer.result())
    print_table(runs)


if __name__ == "__main__":
    main()
