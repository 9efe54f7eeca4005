"""Lost: exploring with a `grace` that is learned from how long the recording's settles took.

A hit then costs about a second and a half less. But a recording need not show every way in which
its controller mends, and this prints how often that gives a false hit: on a build with no bug, both
reports of a dead link are dropped, so that only a poll finds it.
"""

import argparse
import statistics
from pathlib import Path

from msgspec.structs import replace

from bench.corpus import kestrel, make_case
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.recorder import record
from winnow.trace.events import Input, Settle, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.targets.target import Target

MARGIN = 1.25


def learned_grace_s(trace: Trace) -> float:
    settles = [each for each in trace.records if isinstance(each, Settle)][1:-1]
    return MARGIN * max(each.time_us - each.began_us for each in settles) / 1e6


def with_grace(target: Target, grace_s: float) -> Target:
    return replace(target, check=replace(target.check, grace_s=grace_s))


def unreported_failure(trace: Trace, cause: int) -> list[Line]:
    """The failure of the link that this input failed, with every report of it dropped."""
    line = next(each.line for each in trace.records if type(each) is Input and each.number == cause)
    reports = [
        Selector(switch=end, replica=replica, direction="to-controller", type="PORT_STATUS")
        for end in (line.a, line.b)
        for replica in range(trace.header.target.replicas)
    ]
    return [
        *(Line("drop", selector=each) for each in reports),
        Line("link-down", a=line.a, b=line.b),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=6001)
    parser.add_argument("--corpus", type=Path, default=Path("out/corpus"))
    parser.add_argument("--runs", type=int, default=20)
    arguments = parser.parse_args()

    case = make_case("lost-update", arguments.seed, "full", arguments.corpus)
    trace = read_trace(case.path)
    target, topology = trace.header.target, trace.header.topology
    lines = unreported_failure(trace, case.cause[-1])
    for grace_s in (target.check.grace_s, learned_grace_s(trace)):
        replayer = Replayer(trace, with_grace(target, grace_s))
        hits = [replayer.attempt(Subsequence(case.cause)) for _ in range(5)]
        sound = with_grace(kestrel([]), grace_s)
        runs = [record(sound, topology, lines, None) for _ in range(arguments.runs)]
        print(
            f"grace {grace_s:.2f} s: the cause takes "
            f"{statistics.median(each.seconds for each in hits):.2f} s; "
            f"{sum(each.violation is not None for each in runs)} of {len(runs)} false violations"
        )


if __name__ == "__main__":
    main()
