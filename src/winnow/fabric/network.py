"""The emulated switches, links and hosts as one network. It does no I/O: the caller hands in
OpenFlow messages and faults, and collects the messages that the switches send in return.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from math import inf

from winnow.fabric.checking.blame import DeadEnds
from winnow.fabric.checking.paths import Paths
from winnow.fabric.checking.reachability import Reachability
from winnow.fabric.checking.real_frames import HostFlow, RealFrames
from winnow.fabric.checking.walk import Arrival, Ending, Walk
from winnow.fabric.device import Device, Effects
from winnow.fabric.frame import Frame
from winnow.fabric.storms import STORM_WARNING, Storms
from winnow.fabric.switches.switch import Switch
from winnow.fabric.wiring import Place, Wiring
from winnow.trace.targets.reach import PLAIN_TRAFFIC, ReachRule
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import Host, Topology

MAX_WARNINGS = 100
# A broadcast storm is ended once one real frame has led to this many copies and packet-ins.
MAX_STORM_COPIES = 50_000


class Network:
    """The emulated switches, links and hosts.

    Each call has its full effect before it returns, and puts the OpenFlow messages that the
    switches sent in `outbox`. The methods that fail or move something return False if that changed
    nothing.
    """

    def __init__(
        self,
        topology: Topology,
        replicas: int,
        limits: Switches,
        make_switch: Callable[[int, dict[int, bool], Switches], Device] = Switch,
    ) -> None:
        self.topology = topology
        self.wiring = Wiring(topology)
        self.switches = {
            switch: make_switch(switch, self.wiring.port_states(switch), limits)
            for switch in topology.switches
        }
        # What the switches have sent: the switch, the replica and the message. The caller empties
        # it.
        self.outbox: list[tuple[int, int, bytes]] = []
        # Counts the controller's messages that left a switch different from before.
        self.changes = self.hard_expiries = 0
        # Counts all changes that an invariant could see, so that a check is repeated only after
        # one.
        self.revision = 0
        self.next_expiry_s = inf
        # Warnings about unsupported or malformed messages, as a set that keeps its order.
        self.warnings: dict[str, None] = {}
        self.why_unfaithful = ""  # why the tables may not be those that real switches would have
        # The calls that the switches could not serve, and whether the controller has been seen to
        # go on without each. Until then, a failure may be for the lack of its answer.
        self._unserved: dict[str, bool] = {}
        self.frames_received: Counter[str] = Counter()  # by host
        # Edge ports that have just come up. Their hosts sent an ARP before the controller could
        # install any entry for the port, so the next settle makes them send it again.
        self.new_ports: set[Place] = set()
        self.real_frames = RealFrames(
            self.wiring, self.switches, lambda *names: self.reachability.expected(*names)
        )
        # False for a trace that was recorded without that. Its frames then have no marks, and its
        # losses are blamed by their kinds alone, so that the recorded violation can come back.
        self.follows_real_frames = True
        self._dead_ends = DeadEnds(self.wiring)
        self._storms = Storms()
        self._shut: dict[int, frozenset[int]] = {}  # the ports that each switch has taken down
        self._masters: dict[int, int | None] = dict.fromkeys(topology.switches)
        self._replicas = range(replicas)
        self._mastered: Counter[int | None] = Counter()  # how many switches each is master of
        self._expiries_s = dict.fromkeys(topology.switches, inf)
        self.expect((), (PLAIN_TRAFFIC,))

    def is_up(self, switch: int) -> bool:
        return self.wiring.is_up(switch)

    def master_of(self, switch: int) -> int | None:
        return self._masters.get(switch)

    def leading_replica(self) -> int | None:
        """The replica that is master of the most switches. In a tie, the lowest-numbered one."""
        leader = max(self._replicas, key=self._mastered.__getitem__)
        return leader if self._mastered[leader] else None

    def masterless_switches(self) -> list[int]:
        masterless = (switch for switch, master in self._masters.items() if master is None)
        return sorted(filter(self.is_up, masterless))

    def expect(self, rules: Sequence[ReachRule], traffic: Sequence[str]) -> None:
        """Sets who must and must not reach whom, and which kinds of traffic the invariants check.
        The topology's own rules still apply wherever none of these `rules` matches.
        """
        self.reachability = Reachability(self.wiring, (*rules, *self.topology.reach), traffic)
        self.paths = Paths(self.wiring, self.switches, self.reachability)
        self.revision += 1
        named = {name for rule in rules for name in (rule.sender, rule.to)}
        for name in named - self.topology.names_for_hosts():
            self._warn(f'a rule under `reach` names "{name}", which is no host or tenant here')

    def connect(self, switch: int, replica: int) -> None:
        if self.is_up(switch):
            self._absorb(switch, self.switches[switch].connect(replica))

    def disconnect(self, switch: int, replica: int) -> None:
        self._absorb(switch, self.switches[switch].disconnect(replica))

    def receive(self, switch: int, replica: int, message: bytes, now_s: float) -> None:
        """Hands a switch one whole OpenFlow message from a replica.

        The message is ignored if that replica is not connected to the switch.
        """
        effects = self.switches[switch].receive(replica, message, now_s)
        self._absorb(switch, effects)
        if effects.frames:
            self.real_frames.note_packet_out(switch, effects.frames)
            arrivals = self._cross_links(switch, effects.frames)
            admitted = deque(filter(self._storms.admits, arrivals))
            if len(admitted) < len(arrivals):
                self._warn(STORM_WARNING)
            self._carry(admitted, now_s)

    def set_link(self, a: int, b: int, up: bool, now_s: float, a_port: int | None = None) -> bool:
        return self.note_cables(self.wiring.set_link(a, b, a_port, up))

    def note_cables(self, ports: Sequence[Place]) -> bool:
        """Takes the ports at which the wiring has changed, and returns whether there are any."""
        self.revision += bool(ports)
        for place in ports:
            self._update_port(*place)
        if any(self.wiring.far_ends[switch][port] is None for switch, port in ports):
            self._dead_ends = DeadEnds(self.wiring)  # a link has moved, so distances have changed
        return bool(ports)

    def set_switch(self, switch: int, up: bool, now_s: float) -> bool:
        if not self.wiring.set_switch(switch, up):
            return False
        self.revision += 1
        states = self.wiring.port_states(switch).items()
        port_states = {it: is_up and not self._faces_a_shut(switch, it) for it, is_up in states}
        self._absorb(switch, self.switches[switch].reboot(port_states, now_s))
        self.paths.note_switch(switch)
        for host in self.wiring.hosts.values():
            if host.switch == switch:
                self.paths.note_host(host.name)
        for far_end in filter(None, self.wiring.far_ends[switch].values()):
            self._update_port(*far_end)
        self._fail_over(now_s)
        return True

    def _fail_over(self, now_s: float) -> None:
        """Has each host that changes to another of its ports announce that, until it is heard."""
        for host in self.wiring.fail_over():
            self.paths.note_host(host.name)
            self.new_ports.add((host.switch, host.port))
            self.announce_hosts([(host.switch, host.port)], now_s)

    def move_host(self, host: str, switch: int, port: int, now_s: float) -> bool:
        """Plugs a host into another port, unless that is taken. A missing port is added first."""
        is_new_port = port not in self.wiring.far_ends.get(switch, ())
        if (old := self.wiring.move_host(host, switch, port)) is None:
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
        """Takes an edge port down or up. When it comes up, its host sends a gratuitous ARP."""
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
        self._fail_over(now_s)
        return True

    def announce_hosts(self, places: Iterable[Place], now_s: float) -> None:
        """Makes the host on each of these ports send a gratuitous ARP."""
        for switch, port in sorted(places):
            host = self._attached_host(switch, port)
            if host and host == self.wiring.hosts[host.name]:  # and not by a port that stands by
                announcement = self.wiring.announcement_of(host.name)
                self._note_arp(host, announcement)
                self._enter((switch, port, announcement), now_s)

    def _note_arp(self, sender: Host, frame: Frame) -> None:
        if self.follows_real_frames:
            self.real_frames.note_arp(sender.name, frame)

    def host_send(self, host: str, to: str, now_s: float) -> bool:
        """Makes a host send another host one real frame of each kind that the invariants check."""
        sender = self.wiring.hosts.get(host)
        if sender is None or to not in self.wiring.hosts or not self.wiring.is_attached(sender):
            return False
        for traffic in self.reachability.traffic:
            self._send(HostFlow(host, to, traffic), now_s)
        return True

    def _send(self, flow: HostFlow, now_s: float) -> None:
        sender = self.wiring.hosts[flow.sender]
        if self.follows_real_frames:
            frame = self.real_frames.send(flow)
            self.revision += 1
        else:
            frame = self.wiring.frame_between(flow.sender, flow.addressee, flow.traffic)
        self._enter((sender.switch, sender.port, frame), now_s)

    def missing_frames(self) -> list[HostFlow]:
        """The real frames that have not arrived, though they must and a live path is there."""
        return [
            each
            for each in self.real_frames.awaited
            if each.sender != each.addressee
            and self.wiring.joined_hosts(each.sender, each.addressee)
            and self.reachability.expected(each.sender, each.addressee, each.traffic) == "reach"
        ]

    def untried_frames(self) -> list[HostFlow]:
        """Frames that must arrive, and that the tables would only hand to the controller. There are
        none once the inputs have sent a frame that must arrive. Not all pairs are listed, but every
        host that is concerned is named as a sender and as an addressee.
        """
        if self.real_frames.was_any_due or not self.follows_real_frames:
            return []
        undecided = [HostFlow(*each) for each in sorted(self.paths.left_to_the_controller())]
        by_sender = {(each.sender, each.traffic): each for each in undecided}
        by_addressee = {(each.addressee, each.traffic): each for each in undecided}
        return list(dict.fromkeys((*by_sender.values(), *by_addressee.values())))

    def send_all(self, flows: Iterable[HostFlow], now_s: float) -> None:
        for flow in flows:
            self._send(flow, now_s)

    def give_up_frames(self) -> None:
        """Forgets the real frames that have not arrived, and what became of them."""
        self.revision += bool(self.real_frames.awaited)
        self.real_frames.awaited.clear()

    def blame(self, walk: Walk, addressee: str) -> Ending:
        """Says where a frame that has missed its addressee went wrong."""
        if addressee in walk.refused:
            return walk.refused[addressee]
        if walk.loss and not self.follows_real_frames:
            return walk.loss
        return self._dead_ends.blame(walk, addressee)

    def expire(self, now_s: float) -> None:
        """Removes the flow entries whose timeouts have passed, on every switch."""
        if now_s >= self.next_expiry_s:
            due = [switch for switch, due_s in self._expiries_s.items() if due_s <= now_s]
            for switch in due:
                self._absorb(switch, self.switches[switch].expire(now_s))

    def _update_port(self, switch: int, port: int) -> None:
        if self.is_up(switch):
            link_up = self.wiring.is_port_up(switch, port) and not self._faces_a_shut(switch, port)
            self.paths.note_port(switch, port)
            self._absorb(switch, self.switches[switch].set_port(port, link_up))

    def _faces_a_shut(self, switch: int, port: int) -> bool:
        far_end = self.wiring.far_ends[switch][port]
        return far_end is not None and far_end[1] in self._shut.get(far_end[0], ())

    def _note_shut(self, switch: int, ports: frozenset[int]) -> None:
        changed, self._shut[switch] = ports ^ self._shut.get(switch, frozenset()), ports
        for far_end in filter(None, map(self.wiring.far_ends[switch].get, sorted(changed))):
            self._update_port(*far_end)

    def _absorb(self, switch: int, effects: Effects) -> None:
        """Updates the network after a call to one switch: queues the messages that the switch sent,
        and notes any change to its tables, its master or its timers. The caller forwards any
        frames.
        """
        for replica, message in effects.messages:
            self.outbox.append((switch, replica, message))
        if effects.changed:
            self.changes += 1
        self.hard_expiries += effects.has_hard_expiry
        if effects.edited_rules:
            self.revision += 1
            self.paths.note_rules(switch, effects.edited_rules)
        if effects.edited_otherwise:
            self.revision += 1
            self.paths.note_switch(switch)
        if effects.master != self._masters[switch]:
            self.revision += 1
            self._mastered[self._masters[switch]] -= 1
            self._mastered[effects.master] += 1
            self._masters[switch] = effects.master
        if (due_s := effects.next_expiry_s) != self._expiries_s[switch]:
            self._set_expiry(switch, due_s)
        if effects.shut_ports is not None:
            self._note_shut(switch, effects.shut_ports)
        if effects.warning:
            self._warn(effects.warning)
            if effects.is_unserved:
                self.note_unserved(effects.warning)
        if effects.is_unfaithful and not self.why_unfaithful:
            self.why_unfaithful = f"switch {switch} could not do as it was told ({effects.warning})"

    def note_unserved(self, complaint: str) -> None:
        self._unserved.setdefault(complaint, False)

    def note_survival(self) -> None:
        """A settle has found nothing wrong, so the controller can do without those calls."""
        self._unserved = dict.fromkeys(self._unserved, True)

    @property
    def why_unserved(self) -> str:
        return next((it for it, is_survived in self._unserved.items() if not is_survived), "")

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
        """Says at which switches and ports the frames that have left this switch arrive next.

        If a frame reaches a host that answers it with an ARP reply, that reply arrives at the
        host's port.
        """
        arrivals = []
        for port, frame in frames:
            if self.wiring.silent_ends and (switch, port) in self.wiring.silent_ends:
                continue
            if self.wiring.lossy_ends and self.wiring.loses_by_chance((switch, port)):
                continue
            if (far_end := self.wiring.far_ends[switch][port]) is not None:
                arrivals.append((*far_end, frame))
            elif host := self._attached_host(switch, port):
                self.frames_received[host.name] += 1
                self.revision += self.real_frames.note_delivery(host.name, frame)
                if (answer := self.wiring.answer_of(host, frame)) is not None:
                    self._note_arp(host, answer)
                    sender = self.wiring.hosts[host.name]
                    arrivals.append((sender.switch, sender.port, answer))
        return arrivals

    def _attached_host(self, switch: int, port: int) -> Host | None:
        host = self.wiring.host_at.get((switch, port))
        return host if host and self.wiring.is_attached(host) else None

    def _enter(self, arrival: Arrival, now_s: float) -> None:
        self._storms.note_sent(arrival[2])
        self._carry(deque([arrival]), now_s)

    def _carry(self, pending: deque[Arrival], now_s: float) -> None:
        """Forwards frames that a host or a controller has sent, from switch to switch until none is
        left. A port accepts the same frame only once, so that a forwarding loop comes to an end.
        """
        seen: set[Arrival] = set()
        copies = 0
        while pending and copies < MAX_STORM_COPIES:
            arrival = pending.popleft()
            if arrival not in seen:
                seen.add(arrival)
                switch, in_port, frame = arrival
                effects = self.switches[switch].take_frame(in_port, frame, now_s)
                self._absorb(switch, effects)
                if effects.messages:
                    self.real_frames.note_packet_in(frame)
                copies += len(effects.frames) + len(effects.messages)
                pending += self._cross_links(switch, effects.frames)
