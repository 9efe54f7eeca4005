"""Turns planned faults (sketch.py) into scenario lines, by choosing their places on one network.

The plan may ask for anything. Here it is held to three rules, by leaving a step out, by mending
something, or by adding a *settle*, which waits for a quiet network and checks the invariants:

- Every settle is judged. So by then a majority of the replicas runs, and every channel is up.
- A violation is the controller's fault. See announcements.py, and _DROPPABLE_TYPES.
- Known mistakes are made rarer. See steering.py.
"""

import math
import random
from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from winnow.fuzz.announcements import Announcements
from winnow.fuzz.drawing import DRAWERS, Setting
from winnow.fuzz.knowledge import Knowledge
from winnow.fuzz.signs import selector_for
from winnow.fuzz.situations import switches_of
from winnow.fuzz.sketch import Role, Sketch, SketchStep, SketchTrap
from winnow.fuzz.steering import Steering
from winnow.fuzz.terrain import Scene, Terrain
from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_named
from winnow.trace.scenarios.fairness import (
    BRIEF_IN_GRACES,
    fair_faults,
    may_last,
    most_to_spare,
    quorums_of,
)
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
# The share of the outages that are left in place between two sketches. Each run draws one, since
# some bugs need a healthy network to start from, and others need several lasting faults.
_LEFT_BROKEN_SHARES = (0.15, 0.5, 0.85)
_LEFT_APPLIED_SHARE = 0.8  # and of the changes to the configuration, which has to build up
_MOST_APPLIED = 32
# Some timers run only while a thing stays broken. So this share of the outages is left alone for
# up to so many times `grace`, while the other faults go on around it.
_LONG_OUTAGE_SHARE, _LONGEST_OUTAGE_IN_GRACES = 0.02, 32
# The share of the sketches that use the same places as the one before. Each run draws one.
_SAME_SCENE_SHARES = (0.1, 0.3, 0.7)
# The recoveries between two sketches get a settle of their own this often. Otherwise they open the
# next sketch's burst, which saves the wait and lets them race with its faults.
_TIDY_SETTLE_SHARE = 0.25


@dataclass(eq=False)
class _Outage:
    failure: Line
    recovery: Line
    spot: int | None  # None once its sketch is over
    kept_until_s: float = 0.0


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
        self.announcements = Announcements(
            terrain, target.check.grace_s, target.protocol.entry_write
        )
        self._target = target
        self._quorums = quorums_of(target)
        self._fair_faults = fair_faults(target)
        self._weights = weights
        self._terrain = terrain
        self._chance = terrain.chance
        self._steering = steering
        self._knowledge = knowledge
        self._most_down: dict[Action, int] = {
            "link-down": min(12, 4 + len(topology.links) // 16),
            "switch-down": min(4, 2 + len(topology.switches) // 12),
            "apply": _MOST_APPLIED,
            "clock-jump": 1,  # or two jumps of one replica would add up
        }
        self._left_broken_share = self._chance.choice(_LEFT_BROKEN_SHARES)
        self._same_scene_share = self._chance.choice(_SAME_SCENE_SHARES)
        self._scene = Scene(terrain)
        self._sketch: Sketch = []
        self._played = self._aliases = 0
        self._now_s = 0.0
        self._outages: list[_Outage] = []
        self._burst: list[Line] = []
        self._holds: list[tuple[Selector, int]] = []  # each with the step that releases it
        self._laid: Counter[Action] = Counter()

    @property
    def is_sketch_over(self) -> bool:
        return self._played >= len(self._sketch)

    def begin_burst(self, now_s: float) -> None:
        self._now_s = now_s
        self.announcements.begin_burst(now_s)
        self._steering.begin_burst()
        self._burst, self._holds = [], []
        self._laid.clear()

    def begin_sketch(self, sketch: Sketch) -> None:
        self._sketch, self._played = sketch, 0
        if self._chance.random() > self._same_scene_share:
            self._scene = Scene(self._terrain)

    def tidy_up(self) -> list[Line]:
        """Mends some of what is broken, before the fuzzer begins its next plan of faults.

        Returns those recoveries with a wait for the network to go quiet after them. Or it returns
        nothing, and they then go in together with the next plan's first faults.
        """
        self._sketch, self._played = [], 0
        for outage in self._chance.sample(self._outages, len(self._outages)):
            outage.spot = None
            share = _LEFT_APPLIED_SHARE if outage.failure.name else self._left_broken_share
            if KINDS[outage.failure.do].cuts_off:  # meanwhile no other replica could fail for long
                share = min(share, 0.5)
            if self._chance.random() > share and outage.kept_until_s <= self._now_s:
                self._add_step([outage.recovery], SETTLE)
        return self._end_burst(SETTLE) if self._chance.random() < _TIDY_SETTLE_SHARE else []

    def play(self) -> list[Line]:
        """Returns the next inputs of the current plan of faults, up to and including the wait for
        the network to go quiet. Empty if every planned step had to be left out.
        """
        timing = SETTLE  # of the next line
        while not self.is_sketch_over:
            step = self._sketch[self._played]
            if step.do == "controller-upgrade" and len(self._sketch) == 1 and self._burst:
                break  # the recoveries from the last sketch must settle first
            line = self._line_for(step)
            allowed = line and self.announcements.timing_for(line, timing, self._answer_s())
            if line and not allowed:
                break  # it must wait for the next burst
            self._played += 1
            if line and allowed and self._add_step(self._with_aim(step, line), allowed, step):
                self._release_due()
                timing = self._timing_after(step, line)
            if step.settles and self._burst:
                break
        return self._end_burst(timing)

    def _answer_s(self) -> float:
        """A generous bound on the time from a host's move to the first flow-mod, if one comes."""
        reactions = self._knowledge.reactions.get("host-move", {})
        write = self._target.protocol.entry_write
        delays_s = (each.delay_s for sign, each in reactions.items() if write in sign)
        return round(3 * min(delays_s, default=math.inf) + _LEAST_PATIENCE_S, 4)

    def _end_burst(self, timing: Line) -> list[Line]:
        """Ends a group of inputs, and returns it.

        It adds recoveries from any faults that would keep the invariants from being judged, and
        then the wait for the network to go quiet.
        """
        for outage in list(self._outages):
            if not may_last(outage.failure, self._target):
                self._add_step([outage.recovery], self._wait_before_ending(outage.failure, timing))
                timing = SETTLE
        for group in self._quorums:
            while len(cut_off := self._cut_off(group)) > most_to_spare(group):
                self._add_step([self._chance.choice(cut_off).recovery], timing)
                timing = SETTLE
        # A settle ends the holds at once, perhaps before the last input has been answered.
        if self._holds and timing == SETTLE:
            timing = replace(SETTLE, wait_s=2 * _LEAST_PATIENCE_S)
        elif not self._holds and timing.wait_s < self._target.check.grace_s / 20:
            timing = SETTLE
        if self.announcements.may_be_known_to_one_replica:
            if self._holds:  # held for that long, heartbeats could depose the one that knows
                self._add(replace(timing, do="release", selector=Selector()))
            timing = replace(SETTLE, wait_s=self._target.check.grace_s / 2)
        if self._burst:
            self._add(timing)
        return self._burst

    def _wait_before_ending(self, failure: Line, timing: Line) -> Line:
        """Chooses the wait before the recovery from this fault, and returns it as a line of a
        scenario.

        A fault such as a slow channel would do nothing if it ended at once.
        """
        if timing != SETTLE or not KINDS[failure.do].upsets:
            return timing
        timeout_s = BRIEF_IN_GRACES * self._target.check.grace_s * 0.1 ** self._chance.random()
        return replace(
            SETTLE, wait_s=round(2 * failure.delay_s if failure.delay_s else timeout_s, 4)
        )

    # Inputs

    def _line_for(self, step: SketchStep) -> Line | None:
        """Turns a planned step into an input at a real link, switch, host or replica.

        Returns None if there is no such place, or if too much is broken already.
        """
        if step.do in FAILURE_OF:
            due = (each for each in self._outages if each.kept_until_s <= self._now_s)
            outages = [each for each in due if each.recovery.do == step.do]
            here = [each for each in outages if each.spot == step.spot]
            return (here or outages)[-1].recovery if outages else None
        spot, replica = self._scene.spot(step.spot), self._replica_for(step.role)
        surroundings = (self._target, self._terrain, self._scene, self._free_ports)
        line = DRAWERS[step.do](
            Setting(step.do, spot, replica, random.Random(step.variant), *surroundings)
        )
        if line is None or self._fair_faults.spares(line) or self._is_too_much(line):
            return None
        if step.role == "master" and line.replica == replica:
            line = replace(line, replica=self._leader_for(line))
        if line.replica is not None and self._target.replicas > 1 and KINDS[line.do].undone_by:
            # By the time of its recovery, "master" may mean another replica.
            self._aliases += 1
            return replace(line, alias=f"r{self._aliases}")
        return line

    def _free_ports(self) -> list[EdgePort]:
        failures = (each.failure for each in self._outages if KINDS[each.failure.do].disturbs)
        return self.announcements.free_ports({each.switch for each in failures})

    def _replica_for(self, role: Role) -> ReplicaName:
        # A target's own switches do not show who is master, and replica 0 would get most faults.
        if role == "any" or self._target.replicas == 1 or self._target.openflow.own_switches:
            return self._chance.randrange(self._target.replicas)
        return role

    def _leader_for(self, line: Line) -> ReplicaName | None:
        """Chooses which leader a fault is to hit, if the fuzzer has aimed it at "the master".

        A fault of a data store's process hits that store's leader, if the target file says how to
        tell who that is. A fault of a whole replica hits any of the leaders, or the switches'
        master.
        """
        states = self._target.states
        roles = [it.name for it in states if it.is_role and line.process in (None, it.process)]
        return self._chance.choice(roles if roles and line.process else [line.replica, *roles])

    def _is_too_much(self, failure: Line) -> bool:
        """Whether so much is broken already that this fault should be left out."""
        alike = [each.failure for each in self._outages if each.failure.do == failure.do]
        # Until a wiped or upgraded replica has caught up, the others must carry on without it.
        cuts = (each for each in (*self._burst, failure) if KINDS[each.do].cuts_off)
        restarts = [each for each in cuts if KINDS[each.do].starts_process]
        if restarts and KINDS[failure.do].cuts_off:
            return any(map(self._cut_off, self._quorums)) or restarts != [failure]
        if group := self._quorum_hit_by(failure):  # one more than it can spare, for one burst
            return len(self._cut_off(group)) > most_to_spare(group)
        is_repeated = subject_of(failure) in (subject_of(it.failure) for it in self._outages)
        return is_repeated or len(alike) >= self._most_down.get(failure.do, _HOLDS_PER_BURST)

    def _cut_off(self, group: frozenset[int]) -> list[_Outage]:
        return [each for each in self._outages if self._quorum_hit_by(each.failure) == group]

    def _quorum_hit_by(self, failure: Line) -> frozenset[int] | None:
        """The group from which this fault takes a machine, if the controller needs a majority of
        it. That is so for the replicas and their store, but not for hypervisors.
        """
        machine = (
            failure.replica if isinstance(failure.replica, int) else 0
        )  # a role is a replica's
        groups = self._quorums if KINDS[failure.do].cuts_off else ()
        return next((group for group in groups if machine in group), None)

    def _add_step(self, lines: list[Line], timing: Line, step: SketchStep | None = None) -> bool:
        """Adds the last of `lines` to the inputs that go in next, after the holds and drops before
        it.

        Returns False if they were all left out, because they would bring about a bug that is known.
        """
        *traps, line = lines
        if not self._steering.admit(lines):
            return False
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
            self._outages.append(_Outage(line, recovery, step.spot, self._keep_until_s(line)))
        if step and line.do == "host-move" and line.host and line.switch and line.port:
            self._terrain.move(line.host, EdgePort(line.switch, line.port))
            self._scene.follow_move(step.spot, line.host, line.switch)
        return True

    def _keep_until_s(self, failure: Line) -> float:
        """Draws the time until which a new outage must be left unmended. Mostly that is 0.

        A few are kept for long, one at a time, since some timers run only while a thing stays
        broken. A replica's outage never is. The others would call it less and less often, and after
        its return a sound controller might need longer than `grace` to notice.
        """
        is_one_kept = any(each.kept_until_s > self._now_s for each in self._outages)
        if is_one_kept or failure.replica is not None or self._chance.random() > _LONG_OUTAGE_SHARE:
            return 0.0
        graces = math.pow(_LONGEST_OUTAGE_IN_GRACES, self._chance.random())
        return self._now_s + graces * self._target.check.grace_s

    def _add(self, line: Line) -> None:
        self._burst.append(line)
        if not self._target.fuzz_finds_silent_hosts:  # or else no announcement needs care
            self.announcements.take(line)

    # Traps and timing

    def _with_aim(self, step: SketchStep, line: Line) -> list[Line]:
        """Returns this input, preceded by the inputs that hold or drop messages which it will
        cause.
        """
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
            return selector.type in _DROPPABLE_TYPES & self._target.protocol.losable
        # Without framing there is no message to aim at. With HTTP, the drop resets its connection.
        channel = Layout(self._target).channels.get(selector.channel or PEER_PORT)
        return channel is not None and channel.framing != "opaque"

    def _aimed(self, trap: SketchTrap, selector: Selector, line: Line) -> list[Selector]:
        """Narrows the description of the messages to hold or drop (`selector`) to the switches and
        replicas that the input `line` concerns.
        """
        has_roles = trap.role != "any" and self._target.replicas > 1
        if selector.type is None:
            if trap.where == "all":
                return [selector] * 2
            # Most of what a master sends goes to the backups, and most of what it gets is answers.
            is_narrowed = has_roles and trap.role == "backup"
            return [replace(selector, receiver="backup") if is_narrowed else selector]
        # Every replica hears of a port, and only the master's copy may matter.
        if has_roles and class_named(selector.type) is MessageClass.PORT_REPORT:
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
        """Works out when the input after this one goes in: after a pause, or once some message is
        seen.

        The answer is a scenario line of which only the waits (`wait` and `after`) matter.
        """
        longest_s = self.announcements.longest_pause_s
        if not step.awaits:
            return replace(SETTLE, wait_s=min(step.pause_s, longest_s))
        selector = selector_for(step.awaits)
        reaction = self._knowledge.reactions.get(step.kind, {}).get(step.awaits)
        traps = [each.selector for each in self._burst if each.selector]
        caught = [each for each in traps if each.type and each.type == selector.type]
        if caught:
            selector = replace(selector, switch=caught[-1].switch)
        elif reaction and 2 * reaction.times_local > reaction.times and switches_of(line):
            selector = replace(selector, switch=self._chance.choice(sorted(switches_of(line))))
        # If the awaited message does not come, little time should be lost.
        patience_s = 3 * (reaction.delay_s if reaction else 0.01) + _LEAST_PATIENCE_S
        patience_s = min(patience_s, self._target.check.grace_s / 2, longest_s)
        return replace(SETTLE, after=selector, within_s=round(patience_s, 4))
