"""Hunts a controller's bugs on all the cores that `taskset` leaves it, and prints the figures.

    python -m bench.hunting FOLDER --subject kestrel400 --seeds 1001 1002 1003 --core-hours 0.75
    python -m bench.hunting FOLDER --subject heron --seeds 1004 --core-hours 4 --no-bugs
    python -m bench.hunting FOLDER --seeds 1 2 3 4 --core-hours 0.1 --alone --fuzzers new unsteered
    python -m bench.hunting FOLDER --plot hunting.png

Each seed is one night, with its searches. With --alone it is one core that only fuzzes, which is
the cheap way to compare fuzzers. With no seeds it only reads what is in FOLDER, which may have been
gathered from several machines. The nights of commit efcab87, in efcab87.json, are shown beside it.
"""

import argparse
from itertools import product
from pathlib import Path

import msgspec

from bench.alternatives.other_fuzzers import FUZZERS
from bench.found.subjects import SUBJECTS
from bench.hunting.hunts import Hunt, Outcome, each_on_a_core
from bench.hunting.tables import plot, print_tables


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--subject", choices=SUBJECTS, default="kestrel400")
    parser.add_argument("--fuzzers", nargs="+", choices=FUZZERS, default=["new"])
    parser.add_argument("--seeds", nargs="*", type=int, default=[])
    parser.add_argument("--core-hours", type=float, default=0.75, help="for each hunt, at most")
    parser.add_argument("--no-bugs", action="store_true", help="look for false alarms")
    parser.add_argument("--alone", action="store_true", help="fuzz, and search nothing")
    parser.add_argument("--plot", type=Path)
    wanted = parser.parse_args()
    folder, hunts = wanted.folder.resolve(), []
    for seed, fuzzer in product(wanted.seeds, wanted.fuzzers):
        own = folder / f"{wanted.subject}{'-sound' * wanted.no_bugs}-{fuzzer}-{seed}"
        own.mkdir(parents=True)
        hunts.append(Hunt(wanted.subject, fuzzer, seed, wanted.core_hours, own, not wanted.no_bugs))
    made = each_on_a_core(hunts) if wanted.alone else map(Hunt.as_a_night, hunts)
    for hunt, outcome in zip(hunts, made, strict=True):
        hunt.folder.with_suffix(".json").write_bytes(msgspec.json.encode(outcome))
    paths = sorted(folder.glob("*.json"))
    outcomes = [msgspec.json.decode(path.read_bytes(), type=Outcome) for path in paths]
    earlier = Path(__file__).with_name("efcab87.json").read_bytes()
    subjects = {each.subject for each in outcomes if each.bugs}
    outcomes += [
        it for it in msgspec.json.decode(earlier, type=list[Outcome]) if it.subject in subjects
    ]
    print_tables(outcomes)
    if wanted.plot:
        plot([each for each in outcomes if each.bugs], wanted.plot)


if __name__ == "__main__":
    main()
