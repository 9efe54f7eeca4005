"""What `winnow fixed` and `winnow regress` say of true fixes, unchanged builds and false fixes.

    python -m bench.false_fixes make out/fixes
    python -m bench.false_fixes judge out/fixes --changes true same rarer false
    python -m bench.false_fixes judge out/fixes --winnow OTHER/bin/winnow --command regress

`make` minimizes the trigger of each of Kestrel's and Heron's bugs to BUG.trace. Other results of
those builds may be put beside them, as BUG.ANYTHING.trace. Kestrel keeps all its other bugs on, so
that the check of a true fix meets them.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.corpus.catalogue import BUGS as KESTREL_BUGS
from bench.found.subjects import TARGETS
from bench.second_controller.cases import Case
from bench.second_controller.causes import CAUSES as HERON_BUGS

HERON_TOPOLOGY = "fat-tree:16"

# Changes that leave the bug in: the text that they replace, and what they put in its place.
_SLOW_ELECTION = ("_SILENCE_S = (0.25, 0.45)", "_SILENCE_S = (0.9, 1.2)")
_SLOW_ROUND = ("_BATCH_S = (0.004, 0.015)", "_BATCH_S = (0.06, 0.08)")
_QUICK_ROUND = ("_BATCH_S = (0.004, 0.015)", "_BATCH_S = (0.0, 0.001)")
FALSE_FIXES = {
    "stale-retirement": [("(1.9, 2.1)", "(4.9, 5.1)"), ("(1.9, 2.1)", "(29, 31)")],
    "damping-expiry": [("(0.9, 1.1)", "(3.9, 4.1)"), ("MEMORY_S = 3.0", "MEMORY_S = 0.5")],
    "takeover-gap": [_SLOW_ELECTION, _QUICK_ROUND],
    "rollback-order": [_SLOW_ELECTION],
    "lost-update": [_SLOW_ROUND, ("(0.001, 0.003)", "(0.0, 0.0001)")],
    "stuck-handover": [_SLOW_ROUND, _QUICK_ROUND],
    "leaked-grant": [_SLOW_ROUND, ("(0.001, 0.003)", "(0.0, 0.0001)")],
    "half-handshake": [("(0.001, 0.015)", "(0.05, 0.1)")],
    "retired-group": [("RETIRE_S = 4.0", "RETIRE_S = 10.0"), ("RETIRE_S = 4.0", "RETIRE_S = 40.0")],
    "late-sweep": [("SWEEP_S = 1.2", "SWEEP_S = 6.0"), ("SWEEP_S = 1.2", "SWEEP_S = 0.4")],
    "early-move": [("TAKEOVER_S = 0.25", "TAKEOVER_S = 0.03")],
    "cached-trees": [('"--debounce-s", "0.15"', '"--debounce-s", "0.01"')],
}
# In this change, each replica has its bugs in only three of ten of its lives.
_BY_LOT = "__import__('random').Random(__import__('os').getpid()).random() < 0.3"
_RARER = {
    "kestrel": (
        "return bug in self._switched_on",
        f"return bug in self._switched_on and {_BY_LOT}",
    ),
    "heron": (
        "return bug in self._settings.bug",
        f"return bug in self._settings.bug and {_BY_LOT}",
    ),
}


def write_build(folder: Path, bug: str, is_on: bool, edit: tuple[str, str] | None = None) -> Path:
    if bug in HERON_BUGS:
        target = Case(bug, HERON_TOPOLOGY, 0, 1).write_target(folder, [bug] if is_on else [])
    else:
        target = Path(shutil.copytree(TARGETS / "kestrel", folder)) / "buggy.toml"
        others = ",".join(each for each in KESTREL_BUGS if each != bug)
        if not is_on:
            target.write_text(target.read_text().replace('= "all"', f'= "{others}"'))
    if edit:
        files = [each for each in (target, *folder.rglob("*.py")) if edit[0] in each.read_text()]
        assert files, edit
        for file in files:
            file.write_text(file.read_text().replace(*edit))
    return target


def make(winnow: Path, folder: Path, bug: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        target, original = write_build(Path(scratch, "build"), bug, True), Path(scratch, "original")
        topology, scenario = "leaf-spine:16", TARGETS / f"kestrel/triggers/{bug}.jsonl"
        if bug in HERON_BUGS:
            topology, scenario = HERON_TOPOLOGY, Path(scratch, "scenario")
            lines = Case(bug, topology, 0, 1).scenario()
            if bug == "retired-group":  # its wait is otherwise that of the noise
                lines[-2]["wait"] = 4.5
            scenario.write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        record = [winnow, "record", target, "-t", topology, "--scenario", scenario, "-o", original]
        any(
            subprocess.run([*map(str, record)], capture_output=True).returncode == 1
            for _ in range(5)
        )
        subprocess.run([winnow, "minimize", original, "-o", folder / f"{bug}.trace"])


def judge(
    arguments: argparse.Namespace, result: Path, change: str, edit: tuple[str, str] | None
) -> tuple[str, str]:
    with tempfile.TemporaryDirectory() as scratch:
        bug = result.name.split(".")[0]
        target = write_build(Path(scratch, "build"), bug, change != "true", edit)
        words = [target, result] if arguments.command == "regress" else [result, "--target", target]
        command = [arguments.winnow, arguments.command, *words, "--json", "-j", arguments.jobs]
        command += ["--on-farm"] * arguments.on_farm
        answer = json.loads(subprocess.run(command, capture_output=True).stdout)
    found = answer["bugs"][0] if arguments.command == "regress" else answer
    what = f"{change} {edit[1]}" if change == "false" and edit else change
    told = f"{result.stem}, {what}: {found['verdict']} in {answer['seconds']:.0f} s"
    print(f"{told}: {found['reason']}", flush=True)
    return change, found["verdict"]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("step", choices=("make", "judge"))
    add("folder", type=Path)
    add("--bugs", nargs="+", default=[*KESTREL_BUGS, *HERON_BUGS])
    add("--changes", nargs="+", default=["true", "same", "rarer", "false"])
    add("--repeats", type=int, default=1)
    add("--command", choices=("fixed", "regress"), default="fixed")
    add("--winnow", type=Path, default=Path(sys.executable).with_name("winnow"))
    add("--jobs", default="2", help="replays at a time in each check")
    add("--on-farm", action="store_true", help="replay on the farm at WINNOW_URL")
    add("--at-once", type=int, default=2, help="checks at a time")
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.at_once) as threads:
        if arguments.step == "make":
            list(
                threads.map(
                    lambda bug: make(arguments.winnow, arguments.folder, bug), arguments.bugs
                )
            )
            return
        checks = [
            threads.submit(judge, arguments, result, change, edit)
            for change in arguments.changes * arguments.repeats
            for bug in arguments.bugs
            for result in sorted(arguments.folder.glob(f"{bug}.*trace"))
            for edit in _edits_of(bug, change)
        ]
        for (change, verdict), times in sorted(Counter(each.result() for each in checks).items()):
            print(f"{change:6} {verdict:13} {times}")


def _edits_of(bug: str, change: str) -> list[tuple[str, str] | None]:
    if change == "false":
        return [*FALSE_FIXES.get(bug, ())]
    return [_RARER["heron" if bug in HERON_BUGS else "kestrel"] if change == "rarer" else None]


if __name__ == "__main__":
    main()
