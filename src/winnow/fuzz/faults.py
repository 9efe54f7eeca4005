"""Plans the failures, recoveries and host inputs of each burst, from the seed alone.

Two rules keep a run useful:

- Most settles are judged. A lost majority and a downed channel are mended within their burst.
- A violation is the controller's fault. A host announces a move only once, so it moves only when
  the announcement is sure to be heard, and nothing that could lose it follows until the controller
  has acted on it.
"""

import random
from dataclasses import dataclass, field

from msgspec.structs import replace

from winnow.fuzz.mix import REPLICA_FAULTS, Phase, draw_phase, usable_weights
from winnow.fuzz.terrain import Terrain
from winnow.trace.kinds import RECOVERY_OF
from winnow.trace.lines import Action, Line, ReplicaName, Selector
from winnow.trace.target import Target
from winnow.trace.topology import EdgePort, Topology

REPLICA_INPUTS = (*REPLICA_FAULTS, *(RECOVERY_OF[kind] for kind in REPLICA_FAULTS))

_MOST_LINES = 16
_MOST_FLAPS = 8
_TRIES = 6
LOSSY_SHARE = 0.7
_LONG_WAIT_SHARE = 0.02
_MAJORITY_LOSS_SHARE = 0.2
_FOLLOWED_MOVE_SHARE = 0.5
_NEVER_FOLLOW_A_MOVE = ("link-down", "host-send", "run")

# In bursts: how long after some trouble an announcement might still go unheard.
_UNSTEADY_AFTER_ELECTION = 2
_UNSTEADY_AFTER_RECONNECT = 2
_UNSTEADY_AFTER_LOSSY_RECONNECT = 20


@dataclass
class Plan:
    """One burst, before anything is aimed."""

    phase: Phase
    is_lossy: bool  # whether messages may be dropped in it
    has_long_wait: bool
    lines: list[Line] = field(default_factory=list)
    # For each line, the switches at which it happens.
    sites: list[tuple[int, ...]] = field(default_factory=list)

    def has(self, *actions: Action) -> bool:
        return any(line.do in actions for line in self.lines)


@dataclass(eq=False)
class _Outage:
    failure: Line
    recovery: Line
    due_burst: int


class Planner:
    def __init__(self, chance: random.Random, topology: Topology, target: Target) -> None:
        self._chance = chance
        self._weights = usable_weights(target, topology)
        self._terrain = Terrain(chance, topology)
        self._replicas = target.replicas
        self._commands = target.fuzz_commands
        # A controller that sets up routes only on demand never shows that it heard of a move.
        self._time_to_hear_s = target.check.grace_s / 5
        self._most_down: dict[Action, int] = {
            "link-down": min(12, 2 + len(topology.links) // 16),
            "switch-down": min(4, 1 + len(topology.switches) // 12),
        }
        self._outages: list[_Outage] = []
        self._burst = 0
        self._aliases = 0
        self._replicas_steady_from = 0
        self._switch_steady_from: dict[int, int] = {}
        self._vacated: list[EdgePort] = []
        self._begin_phase()
        self._plan = Plan(self._phase, is_lossy=False, has_long_wait=False)

    def next_plan(self) -> Plan:
        self._burst += 1
        if self._burst > self._phase_end:
            self._begin_phase()
        has_long_wait = self._chance.random() < _LONG_WAIT_SHARE
        self._plan = Plan(self._phase, self._chance.random() < LOSSY_SHARE, has_long_wait)
        self._vacated = []
        if has_long_wait:
            # With a message held for that long, a controller may well call an election.
            self._replicas_steady_from = self._burst + _UNSTEADY_AFTER_ELECTION
        extra_faults = self._chance.expovariate(1 / (self._phase.mean_faults - 0.5))
        for _ in range(1 + int(extra_faults)):
            self._recover_due(share=0.4)
            if len(self._plan.lines) < _MOST_LINES:
                self._add_fault()
        self._recover_due(share=1)
        return self._plan

    def _begin_phase(self) -> None:
        self._phase = draw_phase(self._chance, self._weights)
        self._phase_end = self._burst + self._phase.bursts
        self._terrain.survey()

    def _add_fault(self) -> None:
        weights = self._phase.weights
        for kind in self._chance.choices(list(weights), list(weights.values()), k=_TRIES):
            if kind == "host-send":
                return self._send()
            if kind == "run":
                return self._run_command()
            if self._move() if kind == "host-move" else self._fail(kind):
                return None
        return None

    def _add(self, line: Line, *sites: int) -> None:
        if line.after:
            line = replace(line, within_s=self._time_to_hear_s)
        self._plan.lines.append(line)
        own_sites = [switch for switch in (line.a, line.b, line.switch) if switch is not None]
        self._plan.sites.append((*own_sites, *sites))
        if line.do in REPLICA_INPUTS:
            self._replicas_steady_from = self._burst + _UNSTEADY_AFTER_ELECTION
        elif line.do in ("switch-up", "channel-up") and line.switch is not None:
            # If its table-miss entry was dropped, the switch is deaf until the next audit.
            is_lossy = self._plan.is_lossy and self._phase.mean_drops > 0
            bursts = _UNSTEADY_AFTER_LOSSY_RECONNECT if is_lossy else _UNSTEADY_AFTER_RECONNECT
            earlier = self._switch_steady_from.get(line.switch, 0)
            self._switch_steady_from[line.switch] = max(earlier, self._burst + bursts)

    def _near(self) -> int | None:
        touched = [switch for sites in self._plan.sites for switch in sites]
        return self._chance.choice(touched) if touched else None

    # Failures and recoveries

    def _fail(self, kind: Action, after: Selector | None = None) -> bool:
        failure = self._draw_failure(kind)
        if after is None and self._could_lose_announcement(failure):
            return False
        same_kind = [outage for outage in self._outages if outage.failure.do == kind]
        repeated = [outage for outage in same_kind if outage.failure == failure]
        if repeated or len(same_kind) >= self._most_down.get(kind, _MOST_LINES):
            return after is None and self._recover((repeated or same_kind)[0])
        lasts_bursts = self._draw_duration(kind)
        if lasts_bursts is None:
            return after is None and self._recover(self._replica_outages()[0])
        recovery = _recovery_of(failure)
        self._add(replace(failure, after=after))
        if kind not in REPLICA_FAULTS and self._chance.random() < self._phase.flap_share:
            for _ in range(self._chance.randint(1, _MOST_FLAPS if kind == "link-down" else 2)):
                self._add(recovery)
                self._add(replace(failure, replica=recovery.replica))
        self._outages.append(_Outage(failure, recovery, self._burst + lasts_bursts))
        return True

    def _draw_failure(self, kind: Action) -> Line:
        if kind == "link-down":
            a, b = self._terrain.pick_link(self._near())
            return Line(kind, a=a, b=b)
        if kind == "switch-down":
            return Line(kind, switch=self._terrain.pick_switch(self._near()))
        switch = self._terrain.pick_switch(self._near()) if kind == "channel-down" else None
        if self._replicas == 1:
            return Line(kind, switch=switch, replica=0)
        anyone = self._chance.randrange(self._replicas)
        choices: tuple[ReplicaName, ...] = ("master", "backup", anyone)
        self._aliases += 1
        replica = self._chance.choices(choices, weights=(6, 2, 2))[0]
        return Line(kind, switch=switch, replica=replica, alias=f"r{self._aliases}")

    def _draw_duration(self, kind: Action) -> int | None:
        """In bursts; 0 is within this one. None if too many replicas are down already."""
        if kind == "channel-down":
            return 0
        if kind not in REPLICA_FAULTS:
            return self._chance.choices((0, 1, 2, 4, 10, 100), weights=(22, 35, 20, 14, 8, 1))[0]
        down = len(self._replica_outages())
        spare = (self._replicas - 1) // 2
        if down < spare:
            return self._chance.choices((0, 1, 2, 4, 10), weights=(25, 35, 20, 14, 6))[0]
        if down == 0:
            return 0
        if down > spare or self._chance.random() > _MAJORITY_LOSS_SHARE:
            return None
        # Either of the two may be the one to come back first.
        earlier = self._replica_outages()[0]
        if earlier.due_burst > self._burst and self._chance.random() < 0.5:
            earlier.due_burst = self._burst
            return 1
        return 0

    def _replica_outages(self) -> list[_Outage]:
        return [outage for outage in self._outages if outage.failure.do in REPLICA_FAULTS]

    def _recover_due(self, share: float) -> None:
        due = [outage for outage in self._outages if outage.due_burst <= self._burst]
        self._chance.shuffle(due)
        for outage in due:
            if self._chance.random() < share:
                self._recover(outage)

    def _recover(self, outage: _Outage) -> bool:
        # A replica that was failed before the move must wait; its return may depose the master.
        if self._could_lose_announcement(outage.recovery):
            return False
        self._outages.remove(outage)
        self._add(outage.recovery)
        return True

    def _run_command(self) -> None:
        replica = self._chance.randrange(self._replicas)
        self._add(Line("run", replica=replica, command=self._chance.choice(self._commands)))

    # Hosts

    def _send(self) -> None:
        sender = self._terrain.pick_host(self._near())
        line = Line("host-send", host=sender, to=self._terrain.pick_addressee(sender))
        self._add(line, self._terrain.places[sender].switch)

    def _move(self) -> bool:
        if self._burst < self._replicas_steady_from:
            return False
        host = self._terrain.pick_host(self._near())
        if any(line.do == "host-move" and line.host == host for line in self._plan.lines):
            # Announcements from two switches may be read in either order.
            return False
        is_first = not self._plan.lines
        if not self._move_host(host, after=None):
            return False
        if is_first and self._chance.random() < _FOLLOWED_MOVE_SHARE:
            self._follow_move(host)
        return True

    def _follow_move(self, host: str) -> None:
        """Nothing else is under way, so a flow-mod at the new switch shows that it was heard."""
        acted = Selector(self._terrain.places[host].switch, "to-switch", "FLOW_MOD")
        kinds = [kind for kind in self._phase.weights if kind not in _NEVER_FOLLOW_A_MOVE]
        kind = self._chance.choices(kinds, [self._phase.weights[kind] for kind in kinds])[0]
        if kind == "host-move":
            self._move_host(host, after=acted)
        else:
            self._fail(kind, after=acted)

    def _move_host(self, host: str, after: Selector | None) -> bool:
        taken = {*self._terrain.places.values(), *self._vacated}
        unsteady = {outage.failure.switch for outage in self._outages}
        free = [
            port
            for port in self._terrain.edge_ports
            if port not in taken
            and port.switch not in unsteady
            and self._switch_steady_from.get(port.switch, 0) <= self._burst
        ]
        if not free:
            return False
        old, new = self._terrain.places[host], self._chance.choice(free)
        self._terrain.places[host] = new
        self._vacated.append(old)
        line = Line("host-move", host=host, switch=new.switch, port=new.port, after=after)
        self._add(line, old.switch)
        return True

    def _could_lose_announcement(self, line: Line) -> bool:
        pending: list[int | None] = []
        for earlier in self._plan.lines:
            if earlier.after:
                pending.clear()
            if earlier.do == "host-move":
                pending.append(earlier.switch)
        if line.do in REPLICA_INPUTS:
            return bool(pending)
        return line.do in ("switch-down", "channel-down") and line.switch in pending


def _recovery_of(failure: Line) -> Line:
    replica = failure.alias or failure.replica
    return replace(failure, do=RECOVERY_OF[failure.do], replica=replica, alias=None)
