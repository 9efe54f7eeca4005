"""Drives the testbed with the fuzzer, for one run."""

from collections.abc import Callable, Iterator
from itertools import takewhile
from pathlib import Path

from winnow.fabric.view import NetworkView
from winnow.fuzz.fuzzer import Fuzzer
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.recording import Recording
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.output import OutputLine
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology


def fuzz(
    target: Target,
    topology: Topology,
    seed: int,
    events: int,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    on_burst: Callable[[int], bool] = lambda _events: True,
    fuzzer: Fuzzer | None = None,
) -> Summary:
    """Runs until the first violation, or the end of the burst that brings it to `events` events.

    `on_burst` is told the count of events before each burst, and ends the run by returning False.
    Without a `fuzzer`, the run starts from no knowledge of the controller.
    """
    fuzzer = fuzzer or Fuzzer(seed, topology, target)

    def bursts(testbed: Testbed) -> Iterator[Line]:
        view, recording = NetworkView(testbed.network), testbed.recording
        fuzzer.find_route = lambda sender, addressee: view.follow(sender, addressee).switches
        while True:
            seen = recording.take_news()
            fuzzer.learn(seen, _output_since(recording, recording.next_position - len(seen)))
            if testbed.events >= events or not on_burst(testbed.events):
                return
            yield from fuzzer.next_burst()

    return record(target, topology, bursts, out, options, made_by="fuzz", seed=seed)


def _output_since(recording: Recording, position: int) -> list[OutputLine]:
    """The latest first."""
    return list(takewhile(lambda line: line.before >= position, reversed(recording.output)))
