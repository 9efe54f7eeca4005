"""Plays sketches on one network: turns their steps into the lines of bursts.

A sketch may ask for anything. Here it is held to three rules, by leaving a step out, by mending
something, or by a settle that the sketch did not have:

- Every settle is judged. So by then a majority of the replicas runs, and every channel is up.
- A violation is the controller's fault. See announcements.py, and _DROPPABLE_TYPES.
- Known bugs are left alone. See steering.py.
"""

import random
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from winnow.fuzz.announcements import Announcements
from winnow.fuzz.drawing import DRAWERS, Setting
from winnow.fuzz.knowledge import Knowledge
from winnow.fuzz.signs import selector_for
from winnow.fuzz.situations import switches_of
from winnow.fuzz.sketch import Role, Sketch, SketchStep, SketchTrap
from winnow.fuzz.steering import Steering
from winnow.fuzz.terrain import Scene, Terrain
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, subject_of, undo_of
from winnow.trace.scenarios.lines import SETTLE, Action, Line, Ordering, ReplicaName, Selector
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.processes import PEER_PORT
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import EdgePort, Topology

# A controller can notice the loss of these, or make up for it by polling. It could not with a
# packet-in, a handshake or one part of a multipart reply.
_DROPPABLE_TYPES = frozenset(
    {"FLOW_MOD", "GROUP_MOD", "PORT_STATUS", "MULTIPART_REQUEST"}
    | {"BARRIER_REQUEST", "BARRIER_REPLY", "ROLE_REQUEST", "ROLE_REPLY"}
)
_HOLDS_PER_BURST = 8
_LEAST_PATIENCE_S = 0.005
# Of the outages, so many outlast each sketch. Each run draws one: a tidy network makes a sketch
# come out the same again, and a lasting outage lets the controller's slower timers run out.
_LEFT_BROKEN_SHARES = (0.15, 0.5, 0.85)
_LEFT_APPLIED_SHARE = 0.8  # and of the changes to the configuration, which has to build up
_MOST_APPLIED = 32
_SAME_SCENE_SHARES = (0.1, 0.3, 0.7)
# The recoveries between two sketches get a settle of their own this often. Otherwise they open the
# next sketch's burst, which saves the wait and lets them race with its faults.
_TIDY_SETTLE_SHARE = 0.25


@dataclass
class Burst:
    lines: list[Line] = field(default_factory=list)
    # For each line, how many of the sketch's steps have been played by then.
    played: list[int] = field(default_factory=list)


@dataclass(eq=False)
class _Outage:
    failure: Line
    recovery: Line
    spot: int | None  # None once its sketch is over


class SketchPlayer:
    def __init__(
        self,
        target: Target,
        topology: Topology,
        weights: dict[Action, float],
        terrain: Terrain,
        steering: Steering,
        knowledge: Knowledge,
    ) -> None:
        self.announcements = Announcements(terrain, target.check.grace_s)
        self._target = target
        self._weights = weights
        self._terrain = terrain
        self._chance = terrain.chance
        self._steering = steering
        self._knowledge = knowledge
        self._most_down: dict[Action, int] = {
            "link-down": min(12, 4 + len(topology.links) // 16),
            "switch-down": min(4, 2 + len(topology.switches) // 12),
            "apply": _MOST_APPLIED,
        }
        self._left_broken_share = self._chance.choice(_LEFT_BROKEN_SHARES)
        self._same_scene_share = self._chance.choice(_SAME_SCENE_SHARES)
        self._scene = Scene(terrain)
        self._sketch: Sketch = ()
        self._played = self._aliases = 0
        self._outages: list[_Outage] = []
        self._burst = Burst()
        self._holds: list[tuple[Selector, int]] = []  # each with the step that releases it
        self._laid: Counter[Action] = Counter()

    @property
    def is_sketch_over(self) -> bool:
        return self._played >= len(self._sketch)

    def begin_burst(self, now_s: float) -> None:
        self.announcements.begin_burst(now_s)
        self._steering.end_burst()
        self._burst, self._holds = Burst(), []
        self._laid.clear()

    def begin_sketch(self, sketch: Sketch) -> None:
        self._sketch, self._played = sketch, 0
        if self._chance.random() > self._same_scene_share:
            self._scene = Scene(self._terrain)

    def tidy_up(self) -> Burst:
        """Mends some of what is broken, between two sketches. With no lines, the burst goes on."""
        self._sketch, self._played = (), 0
        for outage in self._chance.sample(self._outages, len(self._outages)):
            outage.spot = None
            share = _LEFT_APPLIED_SHARE if outage.failure.name else self._left_broken_share
            if KINDS[outage.failure.do].cuts_off:  # meanwhile no other replica could fail for long
                share = min(share, 0.5)
            if self._chance.random() > share:
                self._add_step([outage.recovery], SETTLE)
        return self._end_burst(SETTLE) if self._chance.random() < _TIDY_SETTLE_SHARE else Burst()

    def play(self) -> Burst:
        """The sketch's next burst. It has no lines if every step of it had to be left out."""
        timing = SETTLE  # of the next line
        while not self.is_sketch_over:
            step = self._sketch[self._played]
            line = self._line_for(step)
            allowed = self.announcements.timing_for(line, timing) if line else timing
            if allowed is None:
                break
            self._played += 1
            if line and self._add_step(self._with_aim(step, line), allowed, step):
                self._release_due()
                timing = self._timing_after(step, line)
            if step.settles and self._burst.lines:
                break
        return self._end_burst(timing)

    def _end_burst(self, timing: Line) -> Burst:
        for outage in list(self._outages):
            if self._must_end_in_its_burst(outage.failure):
                self._add_step([outage.recovery], self._time_to_bite(outage.failure, timing))
                timing = SETTLE
        while len(cut_off := self._cut_off()) > (self._target.replicas - 1) // 2:
            self._add_step([self._chance.choice(cut_off).recovery], timing)
            timing = SETTLE
        # A settle ends the holds at once, perhaps before the last input has been answered.
        if self._holds and timing == SETTLE:
            timing = replace(SETTLE, wait_s=2 * _LEAST_PATIENCE_S)
        elif not self._holds and timing.wait_s < self._target.check.grace_s / 20:
            timing = SETTLE
        if self._burst.lines:
            self._add(timing)
        return self._burst

    def _must_end_in_its_burst(self, failure: Line) -> bool:
        # Plain Raft may never get a working leader while a partition is one-way or leaves a
        # bridge. So the network is judged under one only if the target asks for that.
        is_partial = failure.peer is not None or failure.way is not None
        is_unfair = is_partial and not self._target.fuzz_lasting_partial_partitions
        return KINDS[failure.do].lasts == "burst" or is_unfair

    def _time_to_bite(self, failure: Line, timing: Line) -> Line:
        """A fault that only keeps messages back would do nothing if it ended at once."""
        if timing != SETTLE or not KINDS[failure.do].upsets:
            return timing
        timeout_s = self._target.check.grace_s / 3 * 0.1 ** self._chance.random()
        return replace(
            SETTLE, wait_s=round(2 * failure.delay_s if failure.delay_s else timeout_s, 4)
        )

    # Inputs

    def _line_for(self, step: SketchStep) -> Line | None:
        if step.do in FAILURE_OF:
            outages = [each for each in self._outages if each.recovery.do == step.do]
            here = [each for each in outages if each.spot == step.spot]
            return (here or outages)[-1].recovery if outages else None
        if step.do not in self._weights or step.do not in DRAWERS:
            return None  # the sketch is from a night with other weights
        spot, replica = self._scene.spot(step.spot), self._replica_for(step.role)
        surroundings = (self._target, self._terrain, self._scene, self._free_ports)
        line = DRAWERS[step.do](
            Setting(step.do, spot, replica, random.Random(step.variant), *surroundings)
        )
        if line is None or self._is_too_much(line):
            return None
        if line.replica is not None and self._target.replicas > 1 and KINDS[line.do].undone_by:
            # By the time of its recovery, "master" may mean another replica.
            self._aliases += 1
            return replace(line, alias=f"r{self._aliases}")
        return line

    def _free_ports(self) -> list[EdgePort]:
        return self.announcements.free_ports({each.failure.switch for each in self._outages})

    def _replica_for(self, role: Role) -> ReplicaName:
        # A target's own switches do not show who is master, and replica 0 would get most faults.
        if role == "any" or self._target.replicas == 1 or self._target.openflow.own_switches:
            return self._chance.randrange(self._target.replicas)
        return role

    def _is_too_much(self, failure: Line) -> bool:
        alike = [each.failure for each in self._outages if each.failure.do == failure.do]
        # Until a wiped replica has caught up, the others hold the only copies.
        wipes = [each for each in (*self._burst.lines, failure) if each.do == "controller-wipe"]
        if wipes and KINDS[failure.do].cuts_off:
            return bool(self._cut_off()) or wipes != [failure]
        if self._costs_a_replica(failure):  # one more than the majority can spare, for one burst
            return len(self._cut_off()) > (self._target.replicas - 1) // 2
        is_repeated = subject_of(failure) in map(subject_of, alike)
        return is_repeated or len(alike) >= self._most_down.get(failure.do, _HOLDS_PER_BURST)

    def _cut_off(self) -> list[_Outage]:
        return [each for each in self._outages if self._costs_a_replica(each.failure)]

    def _costs_a_replica(self, failure: Line) -> bool:
        """A machine that is no replica, such as a chassis, counts towards no majority."""
        is_other = isinstance(failure.replica, int) and failure.replica >= self._target.replicas
        return KINDS[failure.do].cuts_off and not is_other

    def _add_step(self, lines: list[Line], timing: Line, step: SketchStep | None = None) -> bool:
        """`lines` are an input's traps, and then the input. False if they had to be left out."""
        *traps, line = lines
        if not self._steering.admit(lines):
            # A recovery is never what completes a trigger, but a trap that comes with it may be.
            return bool(traps) and line.do in FAILURE_OF and self._add_step([line], timing, step)
        lines[0] = replace(
            lines[0], wait_s=timing.wait_s, after=timing.after, within_s=timing.within_s
        )
        for each in lines:
            self._add(each)
        lasts = max((trap.lasts for trap in step.traps), default=0) if step else 0
        self._holds += [
            (trap.selector, self._played + lasts if lasts else 0)
            for trap in traps
            if trap.do == "hold" and trap.selector
        ]
        mended = [each for each in self._outages if each.recovery == replace(line, orderings=())]
        if mended:
            self._outages.remove(mended[-1])
        if step and (recovery := undo_of(line)):
            self._outages.append(_Outage(line, recovery, step.spot))
        if step and line.do == "host-move" and line.host and line.switch and line.port:
            self._terrain.move(line.host, EdgePort(line.switch, line.port))
            self._scene.follow_move(step.spot, line.host, line.switch)
        return True

    def _add(self, line: Line) -> None:
        self._burst.lines.append(line)
        self._burst.played.append(self._played)
        if not self._target.fuzz_finds_silent_hosts:  # or else no announcement needs care
            self.announcements.take(line)

    # Traps and timing

    def _with_aim(self, step: SketchStep, line: Line) -> list[Line]:
        """The step's traps, and then its input."""
        traps = self._traps_for(step, line)
        # Nothing may delay the announcement of a move.
        if step.overtakes and "hold" in self._weights and line.do != "host-move":
            reaction = self._knowledge.reactions.get(step.kind, {}).get(step.overtakes[0])
            # If the second is what causes the first, it is let go after this long.
            within_s = min(
                2 * (reaction.delay_s if reaction else 0), self._target.check.grace_s / 40
            )
            first, then = map(selector_for, step.overtakes)
            order = Ordering(first, then, since=0, within_s=round(within_s + _LEAST_PATIENCE_S, 4))
            line = replace(line, orderings=(order,))
        return [*traps, line]

    def _traps_for(self, step: SketchStep, line: Line) -> list[Line]:
        most = {"drop": self._target.fuzz_drops_per_burst, "hold": _HOLDS_PER_BURST}
        lines = []
        for trap in step.traps:
            selector = selector_for(trap.sign)
            is_allowed = trap.do == "hold" or self._is_droppable(selector)
            if is_allowed and trap.do in self._weights and self._laid[trap.do] < most[trap.do]:
                self._laid[trap.do] += 1
                lines += [
                    Line(trap.do, selector=each) for each in self._aimed(trap, selector, line)
                ]
        return lines

    def _is_droppable(self, selector: Selector) -> bool:
        if selector.type is not None:
            return selector.type in _DROPPABLE_TYPES
        # Without framing there is no message to aim at. With HTTP, the drop resets its connection.
        channel = Layout(self._target).channels.get(selector.channel or PEER_PORT)
        return channel is not None and channel.framing != "opaque"

    def _aimed(self, trap: SketchTrap, selector: Selector, line: Line) -> list[Selector]:
        has_roles = trap.role != "any" and self._target.replicas > 1
        if selector.type is None:
            if trap.where == "all":
                return [selector] * 2
            # Most of what a master sends goes to the backups, and most of what it gets is answers.
            is_narrowed = has_roles and trap.role == "backup"
            return [replace(selector, receiver="backup") if is_narrowed else selector]
        # Every replica hears of a port, and only the master's copy may matter.
        if has_roles and selector.type == "PORT_STATUS":
            selector = replace(selector, replica=trap.role)
        own = sorted(switches_of(line))
        if trap.where == "anywhere" or not self._scene.switches:
            return [selector]
        if trap.where == "nearby" or not own:
            return [replace(selector, switch=self._chance.choice(self._scene.switches))]
        switches = own if trap.where == "all" else [self._chance.choice(own)]
        return [replace(selector, switch=switch) for switch in switches]

    def _release_due(self) -> None:
        for hold in [each for each in self._holds if 0 < each[1] <= self._played]:
            self._holds.remove(hold)
            # By now "master" may mean another replica, and then nothing would be released.
            anyones = replace(hold[0], replica=None, sender=None, receiver=None)
            wait_s = round(0.0005 * 60 ** self._chance.random(), 4)  # up to 30 ms
            self._add(Line("release", selector=anyones, wait_s=wait_s))

    def _timing_after(self, step: SketchStep, line: Line) -> Line:
        """When the next line goes in, as a settle that carries only `wait` or `after`."""
        longest_s = self.announcements.longest_pause_s
        if not step.awaits:
            return replace(SETTLE, wait_s=min(step.pause_s, longest_s))
        selector = selector_for(step.awaits)
        reaction = self._knowledge.reactions.get(step.kind, {}).get(step.awaits)
        traps = [each.selector for each in self._burst.lines if each.selector]
        caught = [each for each in traps if each.type and each.type == selector.type]
        if caught:
            selector = replace(selector, switch=caught[-1].switch)
        elif reaction and 2 * reaction.times_local > reaction.times and switches_of(line):
            selector = replace(selector, switch=self._chance.choice(sorted(switches_of(line))))
        # An aim that misses must cost little.
        patience_s = 3 * (reaction.delay_s if reaction else 0.01) + _LEAST_PATIENCE_S
        patience_s = min(patience_s, self._target.check.grace_s / 2, longest_s)
        return replace(SETTLE, after=selector, within_s=round(patience_s, 4))
