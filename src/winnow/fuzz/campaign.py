"""Drives the testbed with the fuzzer."""

from collections.abc import Callable, Iterator
from pathlib import Path

from winnow.fuzz.fuzzer import Fuzzer
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.lines import Line
from winnow.trace.target import Target
from winnow.trace.topology import Topology


def fuzz(
    target: Target,
    topology: Topology,
    seed: int,
    events: int,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    on_burst: Callable[[int], bool] = lambda _events: True,
) -> Summary:
    """Runs until the first violation, or the end of the burst that brings it to `events` events.

    `on_burst` is told the count of events before each burst, and ends the run by returning False.
    """
    fuzzer = Fuzzer(seed, topology, target)

    def bursts(testbed: Testbed) -> Iterator[Line]:
        while testbed.events < events and on_burst(testbed.events):
            yield from fuzzer.burst(testbed.recording.take_news())

    return record(target, topology, bursts, out, options, made_by="fuzz", seed=seed)
