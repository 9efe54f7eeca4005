"""Checks that a scenario names only switches, hosts and replicas that exist.

It also refuses a pattern that no message could match, and a rule about the order of events that
could not be kept.
"""

from collections.abc import Collection

from winnow.protocols.southbound import SOUTHBOUND
from winnow.trace.flaws import FlawError, check_choice, listing, suggestion
from winnow.trace.scenarios.lines import (
    ALL_PROCESSES,
    OPENING_FIELDS,
    Line,
    Ordering,
    Part,
    ReplicaName,
    Selector,
    role_names,
)
from winnow.trace.scenarios.selecting import names_openflow, replica_of
from winnow.trace.targets.declaration_checks import declaration_of
from winnow.trace.targets.layout import Layout, machines_in
from winnow.trace.targets.placeholders import check_placeholders
from winnow.trace.targets.process_tables import own_placeholders
from winnow.trace.targets.routers import LINK_STATE_CHANNELS, suits_routers
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology


def flaw(what: str, remedy: str) -> FlawError:
    return FlawError((), f"{what} ({remedy})")


class LineChecker:
    """Checks a scenario file one line at a time, in order, and raises FlawError at the first
    mistake.
    """

    def __init__(
        self,
        topology: Topology,
        replicas: int,
        states: Collection[str] | None,
        target: Target | None,
    ) -> None:
        self.is_at_the_start = True
        self._topology = topology
        self._replicas = replicas
        self._machines = machines_in(target, topology) if target else range(replicas)
        self._target = target
        self._layout = Layout(target) if target else None
        self._states = [state.name for state in target.states] if target and not states else states
        roles = (None, *(target.roles if target else ()))
        self._roles = [name for role in roles for name in role_names(role)]
        self._has_routers = bool(target and target.routers)
        self._aliases: list[str] = []
        self._lines = self._lines_in_burst = 0  # before the line that is being checked
        self._neighbours: dict[int, set[int]] = {switch: set() for switch in topology.switches}
        for link in topology.links:
            self._neighbours[link.a].add(link.b)
            self._neighbours[link.b].add(link.a)

    def check(self, line: Line) -> None:
        if self._has_routers and not suits_routers(line):
            raise flaw(f'routers cannot have this "{line.do}"', "see docs/routers.md")
        self._check_places(line)
        self._check_replica(line.replica, line.process)
        self._check_replica(line.peer)
        self._check_channel(line.channel)
        if line.switch is not None and line.name is None:
            if line.replica in self._machines[self._replicas :]:
                raise flaw(f"no switch connects to machine {line.replica}", "name a replica")
            if (line.peer, line.process, line.channel) != (None, None, None):
                what = "this line names both a switch and the traffic between processes"
                raise flaw(what, 'remove "switch", or else "peer", "process" and "channel"')
        if line.do == "run" and not line.command:
            raise flaw("the command is empty", "list the program and its arguments")
        if line.name is not None and self._target:
            declaration_of(line, self._target)
        for word in (*line.command, *dict(line.arguments or ()).values()):
            check_placeholders(word, (), own_placeholders(self._target) if self._target else ())
        self._check_selectors(line.selector, line.after)
        if line.alias is not None:
            if replica_of(line) is None:
                raise flaw('this line has no replica for "as" to name', 'remove "as"')
            if line.alias in self._roles:
                raise flaw(f'"{line.alias}" already has a meaning', 'choose another name for "as"')
            self._aliases.append(line.alias)
        for ordering in line.orderings:
            self._check_ordering(ordering)
        if line.is_opening:
            self._check_opening(line)
        self.is_at_the_start = False
        self._lines += 1
        self._lines_in_burst = 0 if line.do == "settle" else self._lines_in_burst + 1

    def _check_opening(self, line: Line) -> None:
        fields = {name: getattr(line, name) for name in OPENING_FIELDS}
        if not self.is_at_the_start or line != Line("settle", **fields):
            key = next(name for name, value in fields.items() if value not in ((), None))
            raise flaw(f'"{key}" is out of place', "give it a settle of its own, as the first line")
        if line.part:
            self._check_part(line.part)
        hosts = self._topology.with_hosts_at(line.starts).host_rows
        for each in line.starts:
            is_left_out = line.only and each.switch not in line.only
            if is_left_out and each.switch not in self._topology.switches:
                continue  # this is already the smaller network, and the host went with its switch
            self._check_places(
                Line("host-move", host=each.host, switch=each.switch, port=each.port)
            )
            if sum((host.switch, host.port) == (each.switch, each.port) for host in hosts) > 1:
                what = f"two hosts would start at port {each.port} of switch {each.switch}"
                raise flaw(what, "give one of them another")

    def _check_part(self, part: Part) -> None:
        if (part.master_of is None) == (part.logged is None):
            raise flaw("this does not say which part is meant", 'give "master_of" or "logged"')
        if part.replica not in range(self._replicas):
            remedy = f"the target has {listing(range(self._replicas))}"
            raise flaw(f"there is no replica {part.replica}", remedy)
        self._check_selectors(Selector(switch=part.master_of, state=part.logged))

    def _check_places(self, line: Line) -> None:
        topology = self._topology
        self._check_switches(line.a, line.switch, *line.only)
        for host in (line.host, line.to):
            check_choice(host, [each.name for each in topology.hosts], "there is no host {}")
        if line.a is not None and line.b not in self._neighbours[line.a]:
            remedy = f"switch {line.a} is linked to {listing(sorted(self._neighbours[line.a]))}"
            raise flaw(f"there is no link between switches {line.a} and {line.b}", remedy)
        if line.a_port is not None:
            near = {it.a_port for it in topology.links if (it.a, it.b) == (line.a, line.b)}
            near |= {it.b_port for it in topology.links if (it.b, it.a) == (line.a, line.b)}
            if line.a_port not in near:
                what = f"port {line.a_port} of switch {line.a} does not lead to switch {line.b}"
                raise flaw(what, f"use {listing(sorted(near), 'or')}")
        ports = {each.port for each in topology.host_rows if each.switch == line.switch}
        ports |= {each.port for each in topology.spare_ports if each.switch == line.switch}
        if line.port is not None and line.port not in ports:
            remedy = f'it has {listing(sorted(ports))}; add others to the topology\'s "spare_ports"'
            raise flaw(f"port {line.port} of switch {line.switch} is no edge port", remedy)

    def _check_ordering(self, ordering: Ordering) -> None:
        first, then = ordering.first, ordering.then
        if then and then.timers:
            self._check_timers(ordering, then)
            return
        if bool(first or then) == bool(ordering.wait_s):
            what = 'an entry of "order" must name events or a time, and not both'
            raise flaw(what, 'give it "first", "then" or both of them, or else "wait"')
        if then and then.state:
            raise flaw('"then" names a state change, which cannot be held', "name a message")
        # A wait may be counted from any earlier line. Events are counted from the last settle at
        # the earliest, and a message can be held only from the first input after that settle.
        most = self._lines + 1 if ordering.wait_s else self._lines_in_burst + (not then)
        least = 0 if first and then else 1
        if not least <= ordering.since <= most:
            raise flaw(
                f'"since" is {ordering.since}, which is no line that this ordering can count from',
                f"give {least} to {most}" if least <= most else "no input comes before it",
            )
        self._check_selectors(first, then)

    def _check_timers(self, ordering: Ordering, timers: Selector) -> None:
        first = ordering.first
        if timers != Selector(timers=timers.timers, replica=timers.replica):
            raise flaw('"timers" goes with no other key but "replica"', "remove the others")
        self._check_replica(
            timers.replica, None if timers.timers == ALL_PROCESSES else timers.timers
        )
        if (first.replica, first.sender) == (None, None) if first else not ordering.wait_s:
            remedy = 'give it a "first" that names a replica, or a "wait" to delay them all'
            raise flaw("this ordering does not say whose timer fires first", remedy)
        if ordering.since > (not self._lines) or ordering.since < 0:
            what = f'"since" is {ordering.since}, but timers are ordered from their own line on'
            raise flaw(what, "give 0; on the first line, 1 means from the controller's start")
        self._check_selectors(first)

    def _check_switches(self, *switches: int | None) -> None:
        for switch in switches:
            if switch is not None and switch not in self._neighbours:
                remedy = f"the topology has {listing(sorted(self._neighbours))}"
                raise flaw(f"there is no switch {switch}", remedy)

    def _check_replica(self, replica: ReplicaName | None, process: str | None = None) -> None:
        """Raises FlawError unless there is a replica of this number or name, and it has this
        process.
        """
        if isinstance(replica, int) and replica not in self._machines:
            raise flaw(
                f"there is no replica {replica}", f"the target has {listing(self._machines)}"
            )
        if self._has_routers and replica in self._roles:
            raise flaw(f'no router is "{replica}"', "give the number of its switch")
        if isinstance(replica, str) and replica not in (names := self._roles + self._aliases):
            what = f'no replica is called "{replica}" ({suggestion(replica, names)})'
            hint = 'a number has no quotes, and a name comes from an earlier line\'s "as"'
            raise FlawError((), f"{what}; {hint}")
        if layout := self._layout:
            anywhere = layout.processes.values()
            there = layout.processes_on(replica) if isinstance(replica, int) else anywhere
            check_choice(process, [each.name for each in there], "it has no process {}")

    def _check_channel(self, channel: str | None) -> None:
        if self._layout:
            portless = LINK_STATE_CHANNELS if self._has_routers else ()
            check_choice(channel, [*self._layout.channels, *portless], "the target has no port {}")

    def _check_selectors(self, *selectors: Selector | None) -> None:
        for selector in filter(None, selectors):
            if selector.timers is not None:
                raise flaw('"timers" names no event', 'use it only as the "then" of an ordering')
            if self._has_routers and names_openflow(selector) and not selector.state:
                raise flaw("routers send no OpenFlow", 'use "from", "to" and "contains"')
            self._check_channel(selector.channel)
            self._check_switches(selector.switch)
            self._check_replica(selector.replica)
            self._check_replica(selector.sender, selector.sender_process)
            self._check_replica(selector.receiver, selector.receiver_process)
            protocol = self._target.protocol if self._target else SOUTHBOUND
            check_choice(selector.type, tuple(protocol.classes), "there is no message type {}")
            no_subtype = f"{selector.type or 'a message with no type'} has no subtype {{}}"
            check_choice(
                selector.subtype, protocol.subtypes.get(selector.type or "", ()), no_subtype
            )
            if self._states is not None:
                check_choice(selector.state, self._states, "the target has no [[state]] {}")
            _check_one_sort(selector)


def _check_one_sort(selector: Selector) -> None:
    """Refuses a pattern of events that could match nothing, because it mixes the keys for OpenFlow
    messages, for messages between replicas and for logged state changes.
    """
    processes = selector.sender_process, selector.receiver_process
    groups = [
        (selector.switch, selector.direction, selector.type),
        (selector.sender, selector.receiver, selector.contains, selector.channel, *processes),
        (selector.state,),
    ]
    if sum(any(value is not None for value in group) for group in groups) > 1:
        raise flaw(
            "this selector can match nothing",
            'use "switch", "direction" and "type" for OpenFlow, or "from", "to", '
            '"channel" and "contains" between replicas, or "state"',
        )
