"""Works out which of a target's processes run on which machine, and which process owns each
port.
"""

from collections.abc import Collection, Sequence
from functools import cached_property
from ipaddress import IPv4Address

from msgspec.structs import replace

from winnow.trace.targets.placeholders import placeholders_in, texts_in
from winnow.trace.targets.processes import CONTROLLER, PEER_PORT, ChannelSpec, NodeSpec, ProcessSpec
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

SUBNET = "10.199.0"  # machine 0 has the first address in it
ADDRESS_PLACEHOLDERS = ("machine_ip", "machine_name")
MOST_ROUTERS = 500
FIRST_CENTRAL = 250  # the number of the first of the [machines] that run beside routers
_FIRST_SWITCH_HOST = IPv4Address("127.1.0.1")
_NO_MACHINE = "(none)"  # the group of a number that no switch has


class Layout:
    """A target's processes, ports and machines. A target with a single `command` is given one
    process, called "controller", so that the testbed can treat all targets alike.
    """

    def __init__(self, target: Target, switches: Collection[int] | None = None) -> None:
        """The `switches` matter only to a target with routers (see routers.py) or gRPC."""
        if switches is None:
            of_a_lab = [node.switch for node in target.nodes.values()]
            switches = of_a_lab or range(1, most_routers(target) + 1)
        self.target = target
        processes = list(target.processes)
        if target.command:
            processes.append(ProcessSpec(CONTROLLER, target.command, image=target.image))
        of_replicas = [each for each in processes if not each.on]
        self.controller = _user_of(target.way_to_switches, of_replicas)  # it speaks to them
        self._switches = switches
        if not (target.routers or any(PEER_PORT in each.ports for each in processes)):
            owner = _user_of("peer_port", of_replicas)
            processes = [
                replace(each, ports=each.ports | {PEER_PORT: target.peers})
                if each.name == owner
                else each
                for each in processes
            ]
        self.processes = {each.name: each for each in processes}
        self.channels: dict[str, ChannelSpec] = {
            port: channel for each in processes for port, channel in each.ports.items()
        }
        self.owners = {port: each for each in processes for port in each.ports}
        # For each machine, its name under [machines], or "" for a replica.
        self.groups = [""] * target.replicas
        self.nodes = {node.switch: node for node in target.nodes.values()}
        self._names = {node.switch: name for name, node in target.nodes.items()}
        if target.routers:
            numbers = range(FIRST_CENTRAL if target.machines else max(switches, default=0) + 1)
            self.groups = ["" if each in switches else _NO_MACHINE for each in numbers]
        for group, count in target.machines.items():
            self.groups += [group] * count
        self.openflow_port = target.openflow.port
        self.fixed_ports = {self.openflow_port, *(it.port for it in self.channels.values())} - {0}

    @cached_property
    def uses_addresses(self) -> bool:
        """Whether its machines need addresses of their own, which take longer to set up."""
        names = (name for _, text in texts_in(self.target) for name in placeholders_in(text))
        is_asked = bool(self.fixed_ports) or any(name in ADDRESS_PLACEHOLDERS for name in names)
        return is_asked and not self.target.routers

    @cached_property
    def services(self) -> list[frozenset[int]]:
        """Each group of other machines that the replicas need, such as the members of a store."""
        needed = [each for each in self.processes.values() if not each.on]
        for process in needed:
            needed += [it for name in process.needs if (it := self.processes[name]) not in needed]
        return [
            *{each.on: frozenset(self.machines_of(each)) for each in needed if each.on}.values()
        ]

    @property
    def hosts(self) -> list[str]:
        """The addresses and names of all its machines and switches, if they have any."""
        machines = range(len(self.groups)) if self.uses_addresses else ()
        own = (host for each in machines for host in (self.ip_of(each), self.name_of(each)))
        return [*own, *self.switch_hosts.values()]

    @cached_property
    def switch_hosts(self) -> dict[int, str]:
        """The address at which each switch serves gRPC, if it does."""
        switches = sorted(self._switches) if self.target.grpc else ()
        return {switch: str(_FIRST_SWITCH_HOST + at) for at, switch in enumerate(switches)}

    @property
    def has_management_network(self) -> bool:
        """Whether each router and each machine beside them has an eth0, by which all can talk."""
        return bool(self.target.routers and (self.target.machines or self.nodes))

    def management_of(self, machine: int) -> str:
        """Its address there, with the length of the prefix."""
        given = self.nodes[machine].management if machine in self.nodes else ""
        return given or "100.126.{}.{}/16".format(*divmod(machine, 256))

    def ip_of(self, machine: int) -> str:
        if self.has_management_network:
            return self.management_of(machine).partition("/")[0]
        return f"{SUBNET}.{machine + 1}"

    @property
    def machines(self) -> list[int]:
        return [number for number, group in enumerate(self.groups) if group != _NO_MACHINE]

    def name_of(self, machine: int) -> str:
        """The machine's host name, such as replica0 or chassis3."""
        group = (self.groups[machine] or "replica").replace("_", "-")
        return self._names.get(machine) or f"{group[:60]}{machine}"

    def processes_on(self, machine: int) -> list[ProcessSpec]:
        its_own = [each for each in self.processes.values() if each.on == self.groups[machine]]
        if not (node := self.nodes.get(machine)):
            return its_own
        return [_as_on(node, each) for each in its_own if each.name in node.processes]

    def are_apart(self, one: int, other: int) -> bool:
        """Whether two machines are on networks that do not meet."""
        ones, others = (
            {name for each in self.processes_on(it) for name in each.networks}
            for it in (one, other)
        )
        return bool(ones and others) and ones.isdisjoint(others)

    def machines_of(self, process: ProcessSpec) -> list[int]:
        nodes = self.nodes
        alike = (number for number, group in enumerate(self.groups) if group == process.on)
        return [it for it in alike if it not in nodes or process.name in nodes[it].processes]


def _as_on(node: NodeSpec, process: ProcessSpec) -> ProcessSpec:
    command = node.commands.get(process.name, process.command)
    return replace(process, command=command, env=process.env | node.env, image=node.image)


def most_routers(target: Target) -> int:
    return FIRST_CENTRAL - 1 if target.machines else MOST_ROUTERS


def machines_in(target: Target, topology: Topology) -> Sequence[int]:
    """The numbers of the machines of a run."""
    if not target.routers:
        return range(machine_count(target))
    beside = range(most_routers(target) + 1, machine_count(target))
    return [*sorted(topology.switches), *beside]


def machine_count(target: Target) -> int:
    """One more than the highest number that a machine of this target can have."""
    first_other = most_routers(target) + 1 if target.routers else target.replicas
    return first_other + sum(target.machines.values())


def _user_of(placeholder: str, processes: list[ProcessSpec]) -> str:
    """Names the process whose command or environment uses a variable such as {openflow_port}.

    If none does, the value may reach it through a file, and the controller process is the best
    guess.
    """
    likeliest = max(
        processes, key=lambda each: (each.mentions(placeholder), each.name == CONTROLLER)
    )
    return likeliest.name
