"""What each kind of candidate cost and gained, in the searches that `bench.found` has made.

    python -m bench.minimizing.credit out/found --label new
    python -m bench.minimizing.credit out/found --label new --won-by late_messages

A kind *wins* a search when one of its candidates becomes the best so far. Wins are counted by bug,
since a kind that helps only one bug is fitted to it. To leave a kind out can only harm the searches
that it won, and `--won-by` names those, for `bench.found minimize --only ... --without KIND`.
"""

import argparse
import gzip
from collections import Counter, defaultdict
from pathlib import Path

from msgspec import json

from bench.found.records import failures_in
from winnow.minimize.entries import Ended, Entry, Started
from winnow.minimize.outline import Outline, outline_of
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.file import read_trace


def credit(outline: Outline, entries: list[Entry]) -> tuple[Counter[str], set[str]]:
    """Counts the replays that each kind asked for, and gives the kinds that won."""
    bench = Workbench(outline, shrinks_topology=True)
    kind_of: dict[Subsequence, str] = {}
    replays: Counter[str] = Counter()
    winners = set()
    for entry in entries:
        if isinstance(entry, Started):
            kind_of.setdefault(entry.subsequence, entry.kind)
            replays[entry.kind or "(the certificate)"] += 1
        bench.record(entry)
        if isinstance(entry, Ended) and bench.lead.hits:
            winners.add(kind_of[bench.lead.subsequence])
    return replays, winners


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--label", default="new")
    parser.add_argument("--won-by", metavar="KIND")
    arguments = parser.parse_args()
    replays: Counter[str] = Counter()
    wins: dict[str, Counter[str]] = defaultdict(Counter)
    for failure in failures_in(arguments.folder):
        log = arguments.folder / arguments.label / f"{failure.name}.entries.jsonl.gz"
        if log.exists():
            _, _, lines = gzip.decompress(log.read_bytes()).partition(b"\n")
            outline = outline_of(read_trace(arguments.folder / f"{failure.name}.trace"))
            spent, winners = credit(outline, json.Decoder(Entry).decode_lines(lines))
            replays += spent
            for kind in winners:
                wins[kind][failure.bug] += 1
            if arguments.won_by in winners:
                print(failure.name)
    if not arguments.won_by:
        print("kind                        replays  searches in which it won, by bug")
        for kind, count in replays.most_common():
            by_bug = ", ".join(f"{bug} {times}" for bug, times in wins[kind].most_common())
            print(f"{kind:<28}{count:>7}  {by_bug}")


if __name__ == "__main__":
    main()
