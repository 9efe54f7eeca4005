"""Hunts a controller's bugs on all the cores that `taskset` leaves it, and prints the figures.

    python -m bench.hunting FOLDER --subject kestrel400 --seeds 1 2 3 --core-hours 30
    python -m bench.hunting FOLDER --seeds 1 2 3 --core-hours 30 --fuzzers no-feedback
    python -m bench.hunting FOLDER --seeds 1 2 3 --core-hours 30 --fuzzers old --old OLD/bin/winnow
    python -m bench.hunting FOLDER --seeds 4 --core-hours 30 --no-bugs
    python -m bench.hunting FOLDER --plot hunting.png

With no seeds it only reads what is in FOLDER, which may have been gathered from several machines.
"""

import argparse
from pathlib import Path

import msgspec

from bench.found.subjects import SUBJECTS
from bench.hunting.hunts import FUZZERS, Hunt, Outcome
from bench.hunting.tables import plot, print_tables


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--subject", choices=SUBJECTS, default="kestrel400")
    parser.add_argument("--fuzzers", nargs="+", choices=FUZZERS, default=["new"])
    parser.add_argument("--seeds", nargs="*", type=int, default=[])
    parser.add_argument("--core-hours", type=float, default=30, help="for each hunt, at most")
    parser.add_argument("--no-bugs", action="store_true", help="look for false alarms")
    parser.add_argument("--old", metavar="COMMAND", help="the `winnow` of commit 4488833")
    parser.add_argument("--plot", type=Path, help="of the subject's hunts")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    for seed in arguments.seeds:
        for fuzzer in arguments.fuzzers:
            name = f"{arguments.subject}{'-sound' * arguments.no_bugs}-{fuzzer}-{seed}"
            (folder / name).mkdir(parents=True)
            hunt = Hunt(
                arguments.subject,
                fuzzer,
                seed,
                arguments.core_hours,
                folder / name,
                not arguments.no_bugs,
            )
            outcome = (
                hunt.with_the_old_command(arguments.old) if fuzzer == "old" else hunt.as_a_night()
            )
            (folder / f"{name}.json").write_bytes(msgspec.json.encode(outcome))
    paths = sorted(folder.glob("*.json"))
    outcomes = [msgspec.json.decode(path.read_bytes(), type=Outcome) for path in paths]
    print_tables(outcomes)
    if arguments.plot:
        plot(
            [each for each in outcomes if each.subject == arguments.subject and each.bugs],
            arguments.plot,
        )


if __name__ == "__main__":
    main()
