"""Chooses a run's faults, a few at a time, and learns from the controller's reactions. No I/O.

A *burst* is a few overlapping faults, after which the network is left to go quiet, and is judged. A
*sketch* is the plan of one or more bursts, with the places of the faults left open.

sketch_writer.py ── a sketch ──> sketch_player.py ── lines ──> the testbed
    ^                                                              │ records
    └─────────── knowledge.py <────── situations.py <──────────────┘
"""

import random
from collections.abc import Callable, Iterator, Sequence

from winnow.diagnosis.record import Diagnosis
from winnow.fuzz.drawing import usable_weights
from winnow.fuzz.knowledge import Knowledge
from winnow.fuzz.situations import SituationReader
from winnow.fuzz.sketch import Sketch, SketchStep
from winnow.fuzz.sketch_player import SketchPlayer
from winnow.fuzz.sketch_writer import SketchWriter
from winnow.fuzz.steering import Steering, learn_from_failure
from winnow.fuzz.terrain import RouteFinder, Terrain
from winnow.fuzz.varieties import Varieties
from winnow.trace.events import Record, Settle
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

# Every step of a sketch may have to be left out. After so many such sketches, time is let pass.
_MOST_EMPTY_SKETCHES = 50
_UPGRADE = SketchStep("controller-upgrade")


class Fuzzer:
    def __init__(
        self, seed: int, topology: Topology, target: Target, knowledge: Knowledge | None = None
    ) -> None:
        """`knowledge` is what earlier runs have learned about the controller.

        The fuzzer adds to it as it goes, and also keeps its own additions apart in `learned`.
        """
        self.learned = Knowledge()
        self.find_route: RouteFinder = lambda _sender, _addressee: ()
        self._knowledge = knowledge = Knowledge() if knowledge is None else knowledge
        chance, weights = random.Random(seed), usable_weights(target, topology)
        terrain = Terrain(chance, topology, lambda *hosts: self.find_route(*hosts))
        self._pause = Line("settle", wait_s=target.check.grace_s / 10)
        self.steering = Steering(chance, knowledge)
        self._player = SketchPlayer(target, topology, weights, terrain, self.steering, knowledge)
        self._varieties = Varieties(seed, weights)
        self._writer = SketchWriter(chance, self._varieties.plain_weights, knowledge, target)
        self._reader = SituationReader()
        self._needs_tidying = False
        self._replicas = target.replicas
        processes = Layout(target).processes_on(0) if _UPGRADE.do in weights else ()
        self._never_upgraded = {it.name for it in processes if _UPGRADE.do not in it.spared}
        self._position = 0  # in the trace
        self._now_s = 0.0

    def do_without_tracing(self) -> None:
        """Leaves out the faults that need the timekeeper, for a run that has none."""
        self._varieties.shares = {
            kind: share
            for kind, share in self._varieties.shares.items()
            if not KINDS[kind].needs_tracing
        }

    def next_burst(self) -> list[Line]:
        """Returns the next few inputs, followed by a step that waits for a quiet network and checks
        it.

        Call `learn` with what they brought about before asking for more.
        """
        return self._burst_from(lambda: self._varieties.added_to(self._writer.write(self._now_s)))

    def owed_upgrade(self) -> Iterator[Line]:
        """Yields an upgrade and the recoveries that it needs, if the new build has yet to run."""
        for _ in range(_MOST_EMPTY_SKETCHES):
            if self._never_upgraded:
                yield from self._burst_from(lambda: [_UPGRADE])

    def _burst_from(self, write: Callable[[], Sketch]) -> list[Line]:
        lines = self._play(write)
        for line in (each for each in lines if each.do == _UPGRADE.do):
            if not isinstance(line.replica, int) or line.replica < self._replicas:
                self._never_upgraded -= {line.process} if line.process else self._never_upgraded
        return lines

    def _play(self, write: Callable[[], Sketch]) -> list[Line]:
        self._player.begin_burst(self._now_s)
        for _ in range(_MOST_EMPTY_SKETCHES):
            if not self._player.is_sketch_over:
                lines = self._player.play()
            elif self._needs_tidying:
                self._needs_tidying, lines = False, self._player.tidy_up()
            else:
                self._needs_tidying, lines = True, []
                self._player.begin_sketch(write())
            if lines:
                return lines
        # Some recoveries may be waiting for a settle.
        return self._player.play() or [self._pause]

    def learn(self, seen: Sequence[Record]) -> None:
        """Learns how the controller reacts to inputs, from all that was recorded since the last
        call.
        """
        learned = self._reader.read(seen, self._position)
        self._position += len(seen)
        if seen and isinstance(settle := seen[-1], Settle):
            self._now_s, self.steering.master = settle.time_us / 1e6, settle.master
        learned.bursts_with = dict.fromkeys(self.steering.recipes_met(), 1)
        self._add(learned)

    def note_last_burst(self, seen: Sequence[Record]) -> None:
        """Counts what the burst that ended a run has covered, as far as it got."""
        self._add(self._reader.read(seen, self._position))

    def learn_of_failure(self, diagnosis: Diagnosis | None) -> None:
        """Notes how the run has failed, so that later runs make the same mistake less often."""
        self._add(learn_from_failure(self._knowledge, diagnosis))

    def _add(self, learned: Knowledge) -> None:
        self._knowledge.absorb(learned)
        self.learned.absorb(learned)
