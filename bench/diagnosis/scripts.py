"""Records failures that are written to make a search slip, into a folder as `collect` does.

Each holds the inputs of two of Kestrel's dead-link bugs, among a little noise, and fails by one.
"""

import json
import random
from pathlib import Path

from bench.corpus import kestrel
from bench.diagnosis.failures import parser_for
from winnow.testbed.recorder import record
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.topologies.topology_file import load_topology

DOWN, UP = Line("link-down", a=16, b=2), Line("link-up", a=16, b=2)
FLAP = [DOWN, SETTLE, UP, SETTLE]
RUSH = [UP, Line("link-down", a=16, b=2, after=Selector(sender="master", contains='"link/2-16"'))]
KILL = Line("controller-crash", replica="master", alias="old")
FAILOVER = [KILL, SETTLE, Line("controller-start", replica="old"), SETTLE]
FORGET, EXPIRE = Line("settle", wait_s=3.2), Line("settle", wait_s=1.2)
AT_ELECTION = Line("link-down", a=16, b=2, after=Selector(state="leader"))
LATE_DOWN = Line("link-down", a=16, b=2, wait_s=0.85)

SCRIPTS = {
    "timer-in-a-rush": ("damping-expiry", [*FLAP, DOWN, SETTLE, *RUSH, EXPIRE]),
    "timer-just-after": ("damping-expiry", [*FLAP, *FLAP, LATE_DOWN, EXPIRE]),
    "race-after-failover": ("lost-update", [*FLAP, *FAILOVER, DOWN, SETTLE, *RUSH, EXPIRE]),
    "gap-after-flaps": ("takeover-gap", [*FLAP, FORGET, *FLAP, KILL, AT_ELECTION, EXPIRE]),
}


def _record(folder: Path, seed: int) -> str:
    name, (bug, lines) = list(SCRIPTS.items())[seed % len(SCRIPTS)]
    chance, noise = random.Random(seed), []
    for leaf in chance.sample(range(5, 15), 6):
        spine = chance.randint(1, 2)
        noise += [Line("link-down", a=spine, b=leaf), Line("link-up", a=spine, b=leaf), SETTLE]
    trace = folder / f"{name}-{seed}.trace"
    for _ in range(6):
        summary = record(kestrel([bug]), load_topology("leaf-spine:16"), noise + lines, trace)
        if summary.violation:
            label = {"seed": seed, "bug": bug, "invariant": summary.violation.invariant}
            trace.with_suffix(".json").write_text(json.dumps(label))
            return f"{trace.stem}: {bug}"
    return f"{trace.stem}: did not fail"


def main() -> None:
    arguments = parser_for(__doc__).parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    for seed in arguments.seeds:
        print(_record(arguments.folder, seed), flush=True)


if __name__ == "__main__":
    main()
