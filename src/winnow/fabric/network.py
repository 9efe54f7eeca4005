"""Switches, links and hosts, with no I/O: calls in, OpenFlow messages out."""

from collections import Counter, deque
from collections.abc import Iterable, Sequence
from math import inf

from winnow.fabric.checking.paths import Paths
from winnow.fabric.checking.reachability import Reachability
from winnow.fabric.checking.walk import Arrival
from winnow.fabric.frame import Frame
from winnow.fabric.storms import STORM_WARNING, Storms
from winnow.fabric.switches.datapath import Effects
from winnow.fabric.switches.switch import MakeSwitch, Switch
from winnow.fabric.wiring import LinkEnds, Place, Wiring
from winnow.trace.targets.reach import PLAIN_TRAFFIC, ReachRule
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import Topology

MAX_WARNINGS = 100
# How many copies and packet-ins one real frame may give rise to. A storm ends here at the latest.
MAX_STORM_COPIES = 50_000


class Network:
    """Every call acts in full before it returns, and leaves what the switches sent in `outbox`."""

    def __init__(
        self,
        topology: Topology,
        replicas: int,
        limits: Switches,
        make_switch: MakeSwitch = Switch,
    ) -> None:
        self.topology = topology
        self.wiring = Wiring(topology)
        self.switches = {
            switch: make_switch(switch, self.wiring.port_states(switch), limits)
            for switch in topology.switches
        }
        self.reachability = Reachability(self.wiring, topology.reach, (PLAIN_TRAFFIC,))
        self.paths = Paths(self.wiring, self.switches, self.reachability)
        # A switch, a replica and one whole message. The caller drains and clears it.
        self.outbox: list[tuple[int, int, bytes]] = []
        # Rises only when a controller's message really changes a switch.
        self.changes = 0
        # Rises whenever anything changes that an invariant could look at.
        self.revision = 0
        self.next_expiry_s = inf
        # About unsupported or malformed messages, each once, the oldest first.
        self.warnings: dict[str, None] = {}
        self.masterless = set(topology.switches)  # live ones only
        self.frames_received: Counter[str] = Counter()  # by host
        # Edge ports whose host spoke right behind the PORT_STATUS, before they had any entries.
        # No controller can be blamed for missing that, so the next settle has it speak again.
        self.new_ports: set[Place] = set()
        self._storms = Storms()
        self._masters: dict[int, int | None] = dict.fromkeys(topology.switches)
        self._mastered_counts = [0] * replicas
        self._expiries_s = dict.fromkeys(topology.switches, inf)

    def is_up(self, switch: int) -> bool:
        return self.wiring.is_up(switch)

    def master_of(self, switch: int) -> int | None:
        return self._masters.get(switch)

    def leading_replica(self) -> int | None:
        """The master of the most switches; of several, the lowest."""
        most = max(self._mastered_counts, default=0)
        return self._mastered_counts.index(most) if most else None

    def links_in_use(self) -> list[LinkEnds]:
        """The links that frames crossed at the last check, of those that must arrive."""
        return self.paths.links_in_use()

    def expect(self, rules: Sequence[ReachRule], traffic: Sequence[str]) -> None:
        """Judges by these rules from now on, and by the topology's where they are silent."""
        self.reachability = Reachability(self.wiring, (*rules, *self.topology.reach), traffic)
        self.paths = Paths(self.wiring, self.switches, self.reachability)
        self.revision += 1
        for name in {
            name for rule in rules for name in (rule.sender, rule.to)
        } - self.topology.names_for_hosts():
            self._warn(f'a rule under `reach` names "{name}", which is no host or tenant here')

    def connect(self, switch: int, replica: int) -> None:
        if self.is_up(switch):
            self._absorb(switch, self.switches[switch].connect(replica))

    def disconnect(self, switch: int, replica: int) -> None:
        self._absorb(switch, self.switches[switch].disconnect(replica))

    def receive(self, switch: int, replica: int, message: bytes, now_s: float) -> None:
        """Hand a switch one whole message. It is ignored if that replica is not connected."""
        effects = self.switches[switch].receive(replica, message, now_s)
        self._absorb(switch, effects)
        if effects.frames:
            arrivals = self._cross_links(switch, effects.frames)
            admitted = deque(filter(self._storms.admits, arrivals))
            if len(admitted) < len(arrivals):
                self._warn(STORM_WARNING)
            self._carry(admitted, now_s)

    def set_link(self, a: int, b: int, up: bool, now_s: float) -> bool:
        if not self.wiring.set_link(a, b, up):
            return False
        self.revision += 1
        self._update_port(a, towards=b)
        self._update_port(b, towards=a)
        return True

    def set_switch(self, switch: int, up: bool, now_s: float) -> bool:
        if not self.wiring.set_switch(switch, up):
            return False
        self.revision += 1
        port_states = self.wiring.port_states(switch)
        self._absorb(switch, self.switches[switch].reboot(port_states, now_s))
        if up:
            self.masterless.add(switch)
        else:
            self.masterless.discard(switch)
        self.paths.note_switch(switch)
        for host in self.wiring.hosts.values():
            if host.switch == switch:
                self.paths.note_host(host.name)
        for neighbour in self.wiring.port_towards[switch]:
            self._update_port(neighbour, towards=switch)
        return True

    def move_host(self, host: str, switch: int, port: int, now_s: float) -> bool:
        """Does nothing if the port is taken. A port that the switch lacks is added to it."""
        is_new_port = port not in self.wiring.far_ends.get(switch, ())
        old = self.wiring.move_host(host, switch, port)
        if old is None:
            return False
        if is_new_port:
            self.new_ports.add((switch, port))
        self.revision += 1
        self.paths.note_host(host)
        self.paths.note_port(old.switch, old.port)
        self.paths.note_port(switch, port)
        if self.wiring.is_attached(self.wiring.hosts[host]):
            self._absorb(switch, self.switches[switch].set_port(port, True))
            self.announce_hosts([(switch, port)], now_s)
        return True

    def set_edge_port(self, switch: int, port: int, up: bool, now_s: float) -> bool:
        """A host whose port comes back announces itself, as it does when it gets a link."""
        if not self.wiring.set_edge_port(switch, port, up):
            return False
        self.revision += 1
        self.paths.note_port(switch, port)
        if self.is_up(switch):
            self._absorb(switch, self.switches[switch].set_port(port, up))
        if host := self.wiring.host_at.get((switch, port)):
            self.paths.note_host(host.name)
        if up:
            self.new_ports.add((switch, port))
            self.announce_hosts([(switch, port)], now_s)
        return True

    def announce_hosts(self, places: Iterable[Place], now_s: float) -> None:
        for switch, port in sorted(places):
            host = self.wiring.host_at.get((switch, port))
            if host and self.wiring.is_attached(host):
                self._enter((switch, port, self.wiring.announcement_of(host.name)), now_s)

    def host_send(self, host: str, to: str, now_s: float) -> bool:
        """One frame of each kind that the invariants follow, for a controller to react to."""
        sender = self.wiring.hosts.get(host)
        if sender is None or to not in self.wiring.hosts or not self.wiring.is_attached(sender):
            return False
        for traffic in self.reachability.traffic:
            frame = self.wiring.frame_between(host, to, traffic)
            self._enter((sender.switch, sender.port, frame), now_s)
        return True

    def expire(self, now_s: float) -> None:
        """Remove the flow entries whose time is up."""
        if now_s >= self.next_expiry_s:
            due = [switch for switch, due_s in self._expiries_s.items() if due_s <= now_s]
            for switch in due:
                self._absorb(switch, self.switches[switch].expire(now_s))

    def _update_port(self, switch: int, towards: int) -> None:
        if self.is_up(switch):
            port = self.wiring.port_towards[switch][towards]
            link_up = self.wiring.carries(switch, towards)
            self.paths.note_port(switch, port)
            self._absorb(switch, self.switches[switch].set_port(port, link_up))

    def _absorb(self, switch: int, effects: Effects) -> None:
        """Take in all that a switch did, but for the frames that it sent."""
        for replica, message in effects.messages:
            self.outbox.append((switch, replica, message))
        if effects.changed:
            self.changes += 1
        if effects.edited_rules:
            self.revision += 1
            self.paths.note_rules(switch, effects.edited_rules)
        if effects.edited_otherwise:
            self.revision += 1
            self.paths.note_switch(switch)
        if effects.master != self._masters[switch]:
            self._set_master(switch, effects.master)
        if (due_s := effects.next_expiry_s) != self._expiries_s[switch]:
            self._set_expiry(switch, due_s)
        if effects.warning:
            self._warn(effects.warning)

    def _set_master(self, switch: int, master: int | None) -> None:
        self.revision += 1
        old, self._masters[switch] = self._masters[switch], master
        if old is not None:
            self._mastered_counts[old] -= 1
        if master is None:
            self.masterless.add(switch)
        else:
            self._mastered_counts[master] += 1
            self.masterless.discard(switch)

    def _set_expiry(self, switch: int, due_s: float) -> None:
        old_s, self._expiries_s[switch] = self._expiries_s[switch], due_s
        if due_s < self.next_expiry_s:
            self.next_expiry_s = due_s
        elif old_s == self.next_expiry_s:
            self.next_expiry_s = min(self._expiries_s.values())

    def _warn(self, warning: str) -> None:
        if len(self.warnings) < MAX_WARNINGS:
            self.warnings[warning] = None

    def _cross_links(self, switch: int, frames: list[tuple[int, Frame]]) -> list[Arrival]:
        arrivals = []
        for port, frame in frames:
            far_end = self.wiring.far_ends[switch][port]
            if far_end is not None:
                arrivals.append((*far_end, frame))
            elif (host := self.wiring.host_at.get((switch, port))) and self.wiring.is_attached(
                host
            ):
                self.frames_received[host.name] += 1
                if (answer := self.wiring.answer_of(host, frame)) is not None:
                    arrivals.append((switch, port, answer))
        return arrivals

    def _enter(self, arrival: Arrival, now_s: float) -> None:
        self._storms.note_sent(arrival[2])
        self._carry(deque([arrival]), now_s)

    def _carry(self, pending: deque[Arrival], now_s: float) -> None:
        """Forward real frames until none is left. A port takes the same frame only once."""
        seen: set[Arrival] = set()
        copies = 0
        while pending and copies < MAX_STORM_COPIES:
            arrival = pending.popleft()
            if arrival not in seen:
                seen.add(arrival)
                switch, in_port, frame = arrival
                effects = self.switches[switch].take_frame(in_port, frame, now_s)
                self._absorb(switch, effects)
                copies += len(effects.frames) + len(effects.messages)
                pending += self._cross_links(switch, effects.frames)
