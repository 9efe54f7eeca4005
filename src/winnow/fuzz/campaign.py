"""Makes one fuzzing run: starts the controller, and feeds it the fuzzer's inputs."""

import os
import random
from collections.abc import Callable, Iterator
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from winnow.fabric.view import NetworkView
from winnow.fuzz.fuzzer import Fuzzer
from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE
from winnow.testbed.options import Options
from winnow.testbed.recorder import can_be_replaced, record
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import STEERING, Seed, with_the_rest_drawn
from winnow.trace.targets.target import HITLESS, Target
from winnow.trace.topologies.topology import Topology

_SHARE_OF_RUNS_WITH_ONE_SEED = 0.75
_SHARE_OF_STEERED_RUNS = 0.75


def fuzz(
    target: Target,
    topology: Topology,
    seed: int,
    events: int,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    on_burst: Callable[[int], bool] = lambda _events: True,
    fuzzer: Fuzzer | None = None,
    on_verdict: Callable[[Summary], None] = lambda _summary: None,
) -> Summary:
    """Fuzzes a controller until the first violation, or until the run has had `events` events.
    It also ends before its trace would be too large. A run with no input shows nothing, so it
    makes one group of faults even if the start-up has taken all its events, unless those are 0.

    Faults go in as small groups, and the count is checked only between groups. `on_burst` is told
    that count before each group, and ends the run by returning False. Without a `fuzzer`, the run
    starts from no knowledge of the controller.
    """
    fuzzer = fuzzer or Fuzzer(seed, topology, target)

    def bursts(testbed: Testbed) -> Iterator[Line]:
        view = NetworkView(testbed.network)
        fuzzer.find_route = lambda sender, addressee: view.follow(sender, addressee).switches
        if not testbed.clock.reaches_all_programs():
            fuzzer.do_without_tracing()
        for bursts_so_far in count():
            fuzzer.learn(testbed.recording.take_news())
            is_done = testbed.events >= events and (bursts_so_far > 0 or events == 0)
            if is_done or not on_burst(testbed.events):
                yield from fuzzer.owed_upgrade() if bursts_so_far else ()
                return
            if not testbed.recording.has_room:
                testbed.recording.warn("the run was ended early, since its trace has no more room")
                return
            try:
                yield from fuzzer.next_burst()
            except GeneratorExit:  # this burst has ended the run
                fuzzer.note_last_burst(testbed.recording.take_news())
                raise

    seeds = _seeds_for(target, seed)
    options = replace(options, stands_alone=options.stands_alone and events > 0)
    is_untraced = options.real_time or os.environ.get(REAL_TIME_VARIABLE) == "1"
    # A failure in a pipe could not be cleared of doubt, and a start alone has nothing to shrink.
    may_steer = events > 0 and can_be_replaced(out) and not is_untraced
    if may_steer and (steering := _steering_for(target, seed)):
        seeds += (steering,)
    return record(target, topology, bursts, out, options, "fuzz", seed, seeds, on_verdict)


def _seeds_for(target: Target, seed: int) -> tuple[Seed, ...]:
    """Draws the random seeds of the controller itself, such as PYTHONHASHSEED.

    In most runs all replicas get the same, so that a failure comes back whichever of them leads.
    In the others each has its own, as in production, since a bug may need two to disagree.
    """
    chance = random.Random(f"seeds {seed}")
    count = 1 if chance.random() < _SHARE_OF_RUNS_WITH_ONE_SEED else target.replicas
    return with_the_rest_drawn((), target.drawn_seeds, count, chance)


def _steering_for(target: Target, seed: int) -> Seed | None:
    """Steers most runs of a controller that has a store or other processes beside it, whose races
    no ordering decides. Turns hide a race that needs two messages at once, so some runs take none.
    """
    chance = random.Random(f"steering {seed}")
    is_timed = HITLESS in target.check.invariants  # the waits for turns would count as outages
    is_steerable = target.processes and target.controls_switches and not is_timed
    if not (is_steerable and chance.random() < _SHARE_OF_STEERED_RUNS):
        return None
    return with_the_rest_drawn((), [STEERING], 1, chance)[0]
