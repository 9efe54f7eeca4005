"""A fuzzer that aims at nothing: the same bursts of faults, with no holds, drops or timing.

It lost to the aimed one; see journal/aiming-the-fuzzer.md. To compare them:

    python -m bench.fuzzing --fuzzer blind
"""

import random
from collections.abc import Callable, Iterator
from pathlib import Path

from winnow.fuzz.faults import Planner
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.lines import SETTLE, Line
from winnow.trace.target import Target
from winnow.trace.topology import Topology


def fuzz_blindly(
    target: Target,
    topology: Topology,
    seed: int,
    events: int,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    on_burst: Callable[[int], bool] = lambda _events: True,
) -> Summary:
    planner = Planner(random.Random(seed), topology, target)

    def bursts(testbed: Testbed) -> Iterator[Line]:
        while testbed.events < events and on_burst(testbed.events):
            yield from planner.next_plan().lines
            yield SETTLE

    return record(target, topology, bursts, out, options, made_by="fuzz", seed=seed)
