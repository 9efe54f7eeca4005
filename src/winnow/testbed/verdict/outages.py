"""Times the outages of hosts whose path no input has touched. The invariant `hitless` limits them.

A settle shows only that the network works in the end. Say that a reload does this:

    0.0 s   the controller empties switch 3     h1 no longer reaches h2, and an outage begins
    1.0 s   it writes the same entries again    the outage has lasted 1 s

Had a link on the path from h1 to h2 failed first, their outage would not count. They are *excused*
from then until a settle has found the network sound. A fault of the control plane excuses nobody,
since a switch can forward without its controller. But a dropped message touches its switch.

An outage is never taken for longer than it surely was. It runs from the last write before it was
seen, and only while the controller is idle or on a core, and no message is delayed.
"""

import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from winnow.fabric.checking.invariants import witnesses_of
from winnow.fabric.checking.paths import Misdelivery
from winnow.fabric.checking.reachability import Reachability
from winnow.fabric.checking.real_frames import HostFlow
from winnow.fabric.checking.walk import Trail, Walk
from winnow.fabric.wiring import link_between
from winnow.testbed.deployment import Deployment
from winnow.testbed.policy import Channel
from winnow.testbed.system.idleness import used_cpu_s, waits_for_the_disk
from winnow.trace.scenarios.kinds import KINDS, touched_by
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.reach import ReachRule
from winnow.trace.violation import Witness

# The tables are looked at this long after they began to change, so a shorter outage may go unseen.
_RESOLUTION_S = 0.1
_LOOKS_WITHIN_THE_LIMIT = 8
_MOST_PROBED = 8  # pairs of hosts at a time, since each frame may be flooded
_TALKED_THROUGH_AN_OUTAGE = (
    "hosts were cut off for longer than `outage` while the controller's processes talked to each "
    "other or waited for the disk, which may be faster without Winnow"
)


@dataclass
class _OpenOutage:
    began_s: float  # on the watch's own clock
    walk: Walk
    is_probed: bool = False  # a real frame has been sent, to see if the controller passes it on


class OutageWatch:
    def __init__(self, deployment: Deployment) -> None:
        self.longest_s: float | None = None  # None until the watch has begun
        self._deployment = deployment
        self._network = deployment.network
        check = deployment.target.check
        self.limit_s = check.outage_s or inf
        self._look_every_s = min(_RESOLUTION_S, self.limit_s / _LOOKS_WITHIN_THE_LIMIT)
        # The path of each frame that got through when it was last followed. It is None if the
        # tables hand the frame to the controller.
        self._paths: dict[HostFlow, Trail | None] = {}
        self.has_seen_a_path = False  # until then, there is nothing to cut off
        self._outages: dict[HostFlow, _OpenOutage] = {}
        self._excused: set[HostFlow] = set()
        self._touched: set[str] = set()  # each as in "link 7-9"
        self._broken: set[str] = set()  # those of them that the controller may think still work
        self.doubt = ""  # says so if an outage may have been over the limit
        # The time that an outage has lasted beyond the watch's clock, for relaying or for the disk.
        self._relayed_s = self._own_cpu_s = 0.0
        self._revision_at_count = -1
        self._changed_rules: list[ReachRule] = []
        self._revision = self._seen_changes = self._seen_writes = -1
        self._look_at_s, self._probe_at_s = inf, 0.0
        # The watch's own clock, which runs only while there is an outage or may be one.
        self._clock_s = self._first_change_s = self._last_change_s = 0.0
        self._ticked_s = self._ticked_idle_s = 0.0
        self._busy_s = 0.0
        self._cpu_s: list[float] = []

    @property
    def is_judging(self) -> bool:
        """Whether `hitless` applies now, as it does even while no replica runs."""
        return self.is_timing and not self._is_delayed()

    @property
    def is_timing(self) -> bool:
        return self.limit_s < inf and self.longest_s is not None

    def may_break_the_limit(self) -> bool:
        """Whether hosts are cut off now, so that a settle must wait to see for how long."""
        if not self.is_judging:
            return False
        if self._look_at_s < inf:
            self._look()
        return bool(self._outages)

    def _is_delayed(self) -> bool:
        deployment, exchange = self._deployment, self._deployment.exchange
        is_held = exchange.holds_any and not deployment.wiring.holds_only_greetings
        is_losing = deployment.cut_channels or self._network.wiring.lossy_ends
        return bool(is_losing) or is_held or exchange.conditions.is_slow

    def note_sound(self) -> None:
        """Call it when a settle has found no violation. The first call begins the watch."""
        if self._deployment.target.routers and self.limit_s == inf:
            return  # each look sends real packets, which is too much work for a mere figure
        self.longest_s = self.longest_s or 0.0
        self._look()
        self._excused.clear()
        self._touched.clear()
        self._broken.clear()
        self._changed_rules.clear()

    def across_input(self, line: Line, act: Callable[[], bool]) -> bool:
        """Calls `act`, which applies the input and says whether that has changed anything."""
        declared = (each for each in self._deployment.target.inputs if each.name == line.name)
        rules = [rule for each in declared for rule in each.rules_for(line)]
        if self.longest_s is None or not (rules or KINDS[line.do].rewires):
            return act()
        if self.limit_s < inf:  # the path may have changed since it was last followed
            self._look()
        before = self._places_of(line)
        if not act():
            return False
        places = before | self._places_of(line)
        self._touched |= places
        if line.do != "switch-up":
            self._broken |= places
        self._changed_rules += rules
        for flow in [each for each in self._outages if self._is_touched(each)]:
            self._end(flow, self._clock_s)
            del self._paths[flow]
        return True

    def _places_of(self, line: Line) -> set[str]:
        """What an input acts on, by where the cables and hosts are plugged in now."""
        wiring = self._network.wiring
        if line.name is None and line.a is not None and line.b is not None:
            cables = wiring.plugs(line.a, line.b, line.a_port)
            links = (link_between(near[0], far[0]) for near, far in cables)
            ports = {f"port {switch}:{port}" for cable in cables for switch, port in cable}
            return ports | {f"link {one}-{other}" for one, other in links}
        host = wiring.host_at.get((line.switch or 0, line.port or 0))
        return {*touched_by(line), *([f"host {host.name}"] if host else [])}

    def note_drops(self, dropped: Iterable[tuple[Channel, bytes]]) -> None:
        ends = (max(channel.source, channel.dest) for channel, _ in dropped)
        places = {f"switch {switch}" for switch in ends if switch >= 0}
        self._touched |= places
        self._broken |= places

    def tick(self) -> tuple[Witness, ...]:
        """Call it whenever time has passed or the tables have changed, and never after both.
        Returns the evidence if an outage has now lasted for longer than the limit.
        """
        if self.longest_s is None:
            return ()
        now_s = self._deployment.now_s
        self._advance_clock()
        is_due = self._look_at_s < inf and self._overdue()
        if now_s >= self._look_at_s or is_due:
            self._look()
        if self._look_at_s < inf or not self._outages:
            return ()
        oldest = next(iter(self._outages.values()))
        self.longest_s = max(self.longest_s, self._clock_s - oldest.began_s)
        if overdue := self._overdue():
            return self._witnesses(overdue)
        if self._clock_s - oldest.began_s + self._relayed_s > self.limit_s:
            self.doubt = _TALKED_THROUGH_AN_OUTAGE
        if self.limit_s < inf and now_s >= self._probe_at_s:
            self._probe()
        return ()

    def _advance_clock(self) -> None:
        deployment = self._deployment
        now_s, idle_s = deployment.now_s, deployment.quiet.idle_clock_s
        passed_s, idled_s = now_s - self._ticked_s, idle_s - self._ticked_idle_s
        self._ticked_s, self._ticked_idle_s = now_s, idle_s
        if self._is_delayed() or not (self._outages or self._look_at_s < inf):
            self._busy_s, self._cpu_s, self._relayed_s = 0.0, [], 0.0
        else:
            self._clock_s += idled_s + self._worked_s(max(passed_s - idled_s, 0.0))
        if self._revision != self._network.revision:
            self._revision, self._last_change_s = self._network.revision, self._clock_s
            if self._look_at_s == inf:
                self._look_at_s, self._first_change_s = now_s + self._look_every_s, self._clock_s

    def _worked_s(self, busy_s: float) -> float:
        """How much of the time in which the controller was not idle it has really had a core."""
        self._busy_s += busy_s
        if self._busy_s < self._look_every_s:
            return 0.0
        before, busy_s = self._cpu_s, self._busy_s
        pids = [machine.pids() for machine in self._deployment.machines]
        pids.append(self._deployment.command.pids() if self._deployment.command else [])
        self._cpu_s = list(map(used_cpu_s, pids))
        self._busy_s = 0.0
        used_s = [max(now - then, 0.0) for now, then in zip(self._cpu_s, before, strict=False)]
        worked_s = min(max((0.0, *used_s)), busy_s)
        own_before_s = self._own_cpu_s
        self._own_cpu_s = time.process_time() + used_cpu_s(self._deployment.clock.pids)
        if used_s and self._revision_at_count == self._network.revision:
            all_s = sum(used_s) + self._own_cpu_s - own_before_s
            if all_s < busy_s and any(map(waits_for_the_disk, pids)):
                all_s = busy_s
            self._relayed_s += max(min(all_s, busy_s) - worked_s, 0.0)
        self._revision_at_count = self._network.revision if self._look_at_s == inf else -1
        return worked_s

    def _look(self) -> None:
        """Follows the frames again whose paths may have changed, and begins or ends outages."""
        self._advance_clock()
        with self._deployment.stand_in.on_duty():
            renewed = self._network.paths.take_renewed()
        for names, walk in renewed:
            self._note_walk(HostFlow(*names), walk)
        awaited = self._network.real_frames.awaited
        for flow, outage in list(self._outages.items()):
            if outage.is_probed and outage.walk.to_controller and flow not in awaited:
                self._end(flow, self._first_change_s)
                self._paths[flow] = None
        self._look_at_s, self._seen_changes = inf, self._changes
        self._seen_writes = self._network.changes

    def _has_waited_too_long(self) -> bool:
        """A varied replay may keep the controller down for longer than any entry need last."""
        deployment, network = self._deployment, self._network
        has_only_expired = (
            self._seen_writes == network.changes and self._changes != self._seen_changes
        )
        return deployment.options.is_varied and has_only_expired and not deployment.has_majority()

    @property
    def _changes(self) -> int:
        return self._network.changes + self._network.hard_expiries

    def _note_walk(self, flow: HostFlow, walk: Walk) -> None:
        if flow in self._paths and flow not in self._excused and self._is_touched(flow):
            self._excused.add(flow)
        way = walk.reached.get(flow.addressee)
        if way or (walk.to_controller and not self._needs_a_probe(flow)):
            self._paths[flow], self.has_seen_a_path = way[0] if way else None, True
            self._end(flow, self._first_change_s)
        elif flow not in self._paths:
            return
        elif flow in self._excused or self._ends_where_touched(walk) or self._has_waited_too_long():
            del self._paths[flow]
            self._end(flow, self._first_change_s)
        else:
            self._outages.setdefault(flow, _OpenOutage(self._last_change_s, walk)).walk = walk

    def _needs_a_probe(self, flow: HostFlow) -> bool:
        """Whether a frame that now goes to the controller counts as lost until a real one arrives.

        It does if the controller has taken its path away. An entry that has only been idle would
        have been kept by real traffic. Real frames teach a controller, so only `hitless` sends any.
        """
        is_its_doing = self._changes != self._seen_changes or flow in self._outages
        return self.limit_s < inf and self._paths.get(flow) is not None and is_its_doing

    def _probe(self) -> None:
        deployment = self._deployment
        self._probe_at_s = deployment.now_s + self.limit_s / _LOOKS_WITHIN_THE_LIMIT
        undecided = [flow for flow, each in self._outages.items() if each.walk.to_controller]
        for flow in undecided[:_MOST_PROBED]:
            self._outages[flow].is_probed = True
        for flow in undecided[_MOST_PROBED:]:  # their time begins once they are tried
            self._outages[flow] = _OpenOutage(self._clock_s, self._outages.pop(flow).walk)
        frames = self._network.real_frames
        was_any_due = frames.was_any_due  # these must not stand in for the frames at a run's end
        self._network.send_all(undecided[:_MOST_PROBED], deployment.now_s)
        frames.was_any_due = was_any_due
        deployment.exchange.send_from_switches(deployment.recording.next_position - 1)

    def _end(self, flow: HostFlow, ended_s: float) -> None:
        if outage := self._outages.pop(flow, None):
            self.longest_s = max(self.longest_s or 0.0, ended_s - outage.began_s)

    def _is_touched(self, flow: HostFlow) -> bool:
        """Whether an input has touched the hosts, or the path on which their frames last went."""
        wiring, touched = self._network.wiring, self._touched
        if self._changed_rules:
            rules = Reachability(wiring, self._changed_rules, ())
            if rules.has_rule_for(flow.sender, flow.addressee, flow.traffic):
                return True
        if not touched or (trail := self._paths[flow]) is None:
            return bool(touched)
        hops = trail.hops()
        places = [f"host {flow.sender}", f"host {flow.addressee}"]
        places += (f"switch {hop.switch}" for hop in hops)
        places += (f"port {hop.switch}:{hop.in_port}" for hop in hops)
        return not touched.isdisjoint(places)

    def _ends_where_touched(self, walk: Walk) -> bool:
        """The controller may have moved the frame to a link whose failure it has yet to hear of."""
        return not walk.dead_ends or any(each.place in self._broken for each in walk.dead_ends)

    def _overdue(self) -> list[HostFlow]:
        began_by_s = self._clock_s - self.limit_s
        if not self._outages or next(iter(self._outages.values())).began_s >= began_by_s:
            return []
        return [flow for flow, each in self._outages.items() if each.began_s < began_by_s]

    def _witnesses(self, overdue: list[HostFlow]) -> tuple[Witness, ...]:
        network, lost = self._network, []
        for flow in overdue:
            names, outage = (flow.sender, flow.addressee, flow.traffic), self._outages.pop(flow)
            del self._paths[flow]
            if network.reachability.expected(*names) == "reach":
                ending = network.blame(outage.walk, flow.addressee)
                lost.append(Misdelivery(*names, ending, is_real=outage.walk.to_controller))
        how_long = f" That has lasted over {self.limit_s:g} s, and no input had touched its path."
        return tuple(replace(each, text=each.text + how_long) for each in witnesses_of(lost))
