"""What each kind of candidate cost and gained, in the searches that `bench.found` has made.

    python -m bench.minimizing.credit out/found --label new

A kind *wins* when one of its candidates becomes the lead. Its wins on the way to a result are
counted by bug, since a kind that helps only one bug is fitted to it. The searches must have been
made by this build.
"""

import argparse
import gzip
from collections import Counter, defaultdict
from itertools import islice
from pathlib import Path

from msgspec import json

from bench.found.records import failures_in
from winnow.minimize.entries import Ended, Entry, Started
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.outline import Outline, outline_of
from winnow.minimize.passes import BEFORE_ANY_HIT, ON_A_LEAD
from winnow.minimize.passes.steadying import REMEDIES
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.trace.file import read_trace


def _kinds_on_offer(bench: Workbench) -> dict[Subsequence, str]:
    lead = bench.lead
    kinds: dict[Subsequence, str] = {}
    if lead.hits and DEPENDABLE.rules_out(lead):
        for first in (each for each in bench.evidence.kin(lead) if each.hits):
            for remedy in REMEDIES:
                kinds |= dict.fromkeys(remedy(bench, first), remedy.__name__)
    for _, propose in ON_A_LEAD if lead.hits else BEFORE_ANY_HIT:
        for proposal in islice(propose(bench, lead), 100):
            kinds.setdefault(proposal.candidate, propose.__name__)
    return kinds


def credit(outline: Outline, entries: list[Entry]) -> tuple[Counter[str], set[str]]:
    """The replays of each kind's candidates until they led, and the kinds that won."""
    bench = Workbench(outline, shrinks_topology=True)
    kind_of: dict[Subsequence, str] = {}
    replays: Counter[str] = Counter()
    winners, offered = set(), None
    for entry in entries:
        if isinstance(entry, Started):
            if entry.subsequence not in kind_of:
                offered = offered or _kinds_on_offer(bench)
                kind_of[entry.subsequence] = offered.get(entry.subsequence, "(for its log)")
            is_lead = bench.lead.hits and entry.subsequence == bench.lead.subsequence
            replays["(the lead again)" if is_lead else kind_of[entry.subsequence]] += 1
        bench.record(entry)
        if isinstance(entry, Ended):
            offered = None
            if bench.lead.hits:
                winners.add(kind_of[bench.lead.subsequence])
    return replays, winners


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--label", default="new")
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
    print("kind                        replays  searches in which it won, by bug")
    for kind, count in replays.most_common():
        by_bug = ", ".join(f"{bug} {times}" for bug, times in wins[kind].most_common())
        print(f"{kind:<28}{count:>7}  {by_bug}")


if __name__ == "__main__":
    main()
