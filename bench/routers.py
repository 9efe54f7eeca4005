"""How fast a fabric of real routers runs, with its daemons' default timers.

    python -m bench.routers fat-tree:64            # BIRD; add --daemon frr for FRR's bgpd
    python -m bench.routers fat-tree:400,hosts=4 --idle 60

It starts the fabric, fails and mends one link, and lets `--idle` seconds pass after each. For hours
of fuzzing, run `winnow fuzz` on the targets in targets/frr and targets/bird.
"""

import argparse
import re
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

TARGETS = Path(__file__).parents[1] / "targets"
_TIMERS = re.compile(r"(?m)^.*(bfd|timers|hold time|connect delay).*\n")


def with_default_timers(daemon: str) -> Target:
    target = load_target(TARGETS / daemon)
    assert target.routers
    files = {name: _TIMERS.sub("", text) for name, text in target.routers.files.items()}
    return replace(
        target,
        routers=replace(target.routers, files=files),
        processes=tuple(each for each in target.processes if each.name != "bfdd"),
        check=replace(target.check, grace_s=600.0, startup_s=1200.0),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology")
    parser.add_argument("--daemon", choices=("bird", "frr"), default="bird")
    parser.add_argument("--idle", type=float, default=300.0)
    asked, began_s = parser.parse_args(), time.monotonic()
    topology = load_topology(asked.topology)

    def lines(testbed: Testbed) -> Iterator[Line]:
        print(f"started in {time.monotonic() - began_s:.1f} s", flush=True)
        real_s, own_s, link = time.monotonic(), testbed.now_s, topology.links[-1]
        for action in ("link-down", "link-up"):
            yield Line(action, a=link.a, b=link.b)
            yield Line("settle")
            yield Line("settle", wait_s=asked.idle)
        real_s, own_s = time.monotonic() - real_s, testbed.now_s - own_s
        print(f"then {own_s:.0f} s took {real_s:.1f} s: {own_s / real_s:.1f} times real time")

    summary = record(with_default_timers(asked.daemon), topology, lines, None, Options())
    print(
        f"{summary.outcome.ending}, {summary.events:,} events, {time.monotonic() - began_s:.1f} s"
    )


if __name__ == "__main__":
    main()
