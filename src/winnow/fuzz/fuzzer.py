"""Chooses a run's inputs, a burst at a time, and learns from what each burst brought about. No I/O.

sketch_writer.py ── a sketch ──> sketch_player.py ── lines ──> the testbed
    ^                                                              │ records
    └─────────── knowledge.py <────── situations.py <──────────────┘
"""

import random
from collections.abc import Sequence

from winnow.fuzz.drawing import usable_weights
from winnow.fuzz.knowledge import Knowledge, Pay, Reached
from winnow.fuzz.situations import SituationReader
from winnow.fuzz.sketch import Sketch
from winnow.fuzz.sketch_player import Burst, SketchPlayer
from winnow.fuzz.sketch_writer import SketchWriter
from winnow.fuzz.steering import Steering, Trigger
from winnow.fuzz.terrain import RouteFinder, Terrain
from winnow.trace.events import Record, Settle
from winnow.trace.output import OutputLine
from winnow.trace.scenarios.kinds import FAILURE_OF
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

# Known bugs may rule out nearly everything. After so many sketches in vain, time is let pass.
_MOST_EMPTY_SKETCHES = 50
# A move has to wait for calm after an election. Other sketches can use that time.
_MOST_PUT_OFF = 3
# A shorter way to a situation always replaces the known one, and a longer way this often. The
# shortest of all is mostly one that was lucky in what the sketch before it had left behind.
_LONGER_SHARE = 0.25


class Fuzzer:
    def __init__(
        self,
        seed: int,
        topology: Topology,
        target: Target,
        knowledge: Knowledge | None = None,
        triggers: Sequence[Trigger] = (),
        uses_feedback: bool = True,
    ) -> None:
        """It adds to `knowledge` as it goes, and keeps the same additions apart in `lesson`."""
        self.lesson = Knowledge()
        self.pay = Pay()  # of the whole run
        self.find_route: RouteFinder = lambda _sender, _addressee: ()
        self._knowledge = Knowledge() if knowledge is None else knowledge
        chance, weights = random.Random(seed), usable_weights(target, topology)
        self._chance = chance
        terrain = Terrain(chance, topology, lambda *hosts: self.find_route(*hosts))
        self._grace_s = target.check.grace_s
        self.steering = Steering(chance, triggers)
        self._player = SketchPlayer(
            target, topology, weights, terrain, self.steering, self._knowledge
        )
        self._writer = SketchWriter(chance, weights, self._knowledge, self._grace_s, uses_feedback)
        self._reader = SituationReader(self._grace_s)
        self._sketch: Sketch = ()
        self._put_off: list[Sketch] = []
        self._burst = Burst()
        self._position = 0  # in the trace
        self._now_s = self._sketch_began_s = 0.0

    def next_burst(self) -> list[Line]:
        """It ends with a settle. Call `learn` before asking for another."""
        self._player.begin_burst(self._now_s)
        for _ in range(_MOST_EMPTY_SKETCHES):
            if not self._player.is_sketch_over:
                self._burst = self._player.play()
            elif self._sketch:
                self._sketch, self._burst = (), self._player.tidy_up()
            else:
                self._begin_sketch()
                continue
            if self._burst.lines:
                return self._burst.lines
        self._burst = self._player.play()  # some recoveries may be waiting for a settle
        return self._burst.lines or [Line("settle", wait_s=self._grace_s / 10)]

    def _begin_sketch(self) -> None:
        is_calm = not self._player.announcements.calm_in_s
        if self._put_off and (is_calm or len(self._put_off) > _MOST_PUT_OFF):
            sketch = self._put_off.pop(0)
        else:
            sketch, situation = self._writer.write()
            if situation is not None:
                self._add(Knowledge({situation: Reached(tries=1)}))
            if not is_calm and any(step.do == "host-move" for step in sketch):
                self._put_off.append(sketch)
                return
        self._sketch, self._sketch_began_s = sketch, self._now_s
        self._player.begin_sketch(sketch)

    def learn(self, seen: Sequence[Record], output: Sequence[OutputLine] = ()) -> None:
        """From all that was recorded since the last call, and what the replicas printed."""
        reading = self._reader.read(seen, output, self._position)
        self._position += len(seen)
        began_s, burst, self._burst = self._now_s, self._burst, Burst()
        self._now_s = seen[-1].time_us / 1e6 if seen else began_s
        if seen and isinstance(seen[-1], Settle):
            self.steering.master = seen[-1].master
        if not burst.lines:
            return
        learned, pay = reading.reactions, Pay(0.0, self._now_s - began_s)
        for situation, (place, delay_s) in reading.situations.items():
            # The rarest, and not the sum, which would favour whatever makes the controller talk.
            pay.gain = max(pay.gain, 1 / (self._knowledge.times(situation) + 1))
            sketch = self._sketch[: burst.played[place]]
            known = self._knowledge.situations.get(situation)
            is_longer = known and known.sketch and len(sketch) > len(known.sketch)
            if is_longer and self._chance.random() > _LONGER_SHARE:
                sketch = ()
            cost_s = self._now_s - self._sketch_began_s
            learned.situations[situation] = Reached(1, 0, sketch, cost_s, delay_s)
        for line in burst.lines[:-1]:
            learned.pay[FAILURE_OF.get(line.do, line.do)] = pay
        self.pay.gain += pay.gain
        self.pay.seconds += pay.seconds
        self._add(learned)

    def _add(self, learned: Knowledge) -> None:
        self._knowledge.absorb(learned)
        self.lesson.absorb(learned)
