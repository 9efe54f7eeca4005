"""python -m chaos --seed N: breaks a farm on this machine, and checks its promises.

Exits with 1 if one was broken. The history and the nodes' logs stay in the folder.
"""

import argparse
import itertools
import os
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from chaos.edits import EARLY_RESULTS, FAMILIES, HASTE, SHORT_TURNS, edited_copy
from chaos.history import FILE_NAME, History, read_events
from chaos.lab import Lab, isolate
from chaos.load import FLOOD, FULL, HALF, LIGHT, NIGHTS
from chaos.nemesis import random_rounds, share_of_the_rounds
from chaos.plots import PLOTS
from chaos.run import run
from chaos.verdict import judge


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m chaos", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=20, help="of random rounds")
    parser.add_argument("--rounds", nargs="+", help="play these instead; see chaos/nemesis.py")
    parser.add_argument(
        "--share",
        nargs=2,
        type=int,
        metavar=("K", "N"),
        help="play the Kth of N parts of all rounds",
    )
    parser.add_argument("--no-plots", action="store_true", help="twice as many faults a minute")
    load = parser.add_mutually_exclusive_group()
    load.add_argument("--light", action="store_true", help="for two cores; judges no deadline")
    load.add_argument("--nights", action="store_true", help="as light, but nights get the workers")
    load.add_argument("--half", action="store_true", help="for six cores; judges all")
    load.add_argument(
        "--flood", action="store_true", help="more look-alikes than there is room for"
    )
    parser.add_argument(
        "--short-turns", action="store_true", help="set jobs aside after 10 replays"
    )
    parser.add_argument(
        "--early-results", action="store_true", help="so that most jobs report twice"
    )
    parser.add_argument(
        "--restore", action="store_true", help="at the end, wipe the stores and restore a backup"
    )
    parser.add_argument("--haste", action="store_true", help="make checkpoints and packs soon")
    parser.add_argument(
        "--stores",
        type=int,
        default=6,
        choices=range(6, 100),
        metavar="N",
        help="those past six hold only blobs",
    )
    parser.add_argument("--bucket", action="store_true", help="keep the blobs in an S3 server")
    parser.add_argument("--families", action="store_true", help="two processes a coordinator")
    parser.add_argument("--tls", action="store_true", help="on every connection")
    parser.add_argument("--folder", type=Path, help="by default, out/chaos/SEED-TIME")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only check an earlier run")
    return parser.parse_args()


def main() -> int:
    arguments = _arguments()
    is_light = arguments.light or arguments.nights
    if arguments.judge:
        return 0 if _judge(arguments.judge, is_light) else 1
    is_isolated = isolate()
    default = Path("out/chaos", f"{arguments.seed}-{time.strftime('%H%M%S')}")
    folder = (arguments.folder or default).resolve()
    print(f"seed {arguments.seed}, in {folder}", flush=True)
    mixes = {"light": LIGHT, "half": HALF, "flood": FLOOD, "nights": NIGHTS}
    mix = next((each for name, each in mixes.items() if getattr(arguments, name)), FULL)
    lab = Lab(folder, mix.workers, is_isolated, arguments.stores, arguments.bucket, arguments.tls)
    edits = SHORT_TURNS * arguments.short_turns + EARLY_RESULTS * arguments.early_results
    if edits := edits + HASTE * arguments.haste + FAMILIES * arguments.families:
        edited_copy(edits, folder / "src")
        os.environ["PYTHONPATH"] = str(folder / "src")
    last = ["back-up-among-faults"] if arguments.restore else []
    rounds = itertools.chain(_rounds(arguments, lab), last)
    run(lab, mix, arguments.seed, rounds, arguments.restore)
    if not _judge(folder, is_light):
        print(f"\nThe machines' disks are kept, in {folder / 'disks'}")
        return 1
    for machine in lab.machines:
        machine.disk.discard()
    return 0


def _rounds(arguments: argparse.Namespace, lab: Lab) -> Iterable[str]:
    if arguments.rounds:
        return list(arguments.rounds)
    if arguments.share:
        return share_of_the_rounds(arguments.seed, lab, *arguments.share)
    ends_s = time.monotonic() + 60 * arguments.minutes
    endless = random_rounds(arguments.seed, lab)
    if arguments.no_plots:
        endless = (name for name in endless if name not in PLOTS)
    return itertools.takewhile(lambda _: time.monotonic() < ends_s, endless)


def _judge(folder: Path, is_light: bool) -> bool:
    return judge(History(read_events(folder / FILE_NAME)), with_deadlines=not is_light)


if __name__ == "__main__":
    sys.exit(main())
