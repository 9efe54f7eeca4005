"""Works out which of a target's processes run on which machine, and which process owns each
port.
"""

from collections.abc import Collection, Sequence
from functools import cached_property
from ipaddress import IPv4Address

from msgspec.structs import replace

from winnow.trace.targets.placeholders import placeholders_in, texts_in
from winnow.trace.targets.processes import CONTROLLER, PEER_PORT, ChannelSpec, ProcessSpec
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

SUBNET = "10.199.0"  # machine 0 has the first address in it
ADDRESS_PLACEHOLDERS = ("machine_ip", "machine_name")
MOST_ROUTERS = 249
_ANY_SWITCHES = range(1, MOST_ROUTERS + 1)
_FIRST_SWITCH_HOST = IPv4Address("127.1.0.1")
_NO_MACHINE = "(none)"  # the group of a number that no switch has


class Layout:
    """A target's processes, ports and machines. A target with a single `command` is given one
    process, called "controller", so that the testbed can treat all targets alike.
    """

    def __init__(self, target: Target, switches: Collection[int] = _ANY_SWITCHES) -> None:
        """The `switches` matter only to a target with routers (see routers.py) or gRPC."""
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
        for group, count in target.machines.items():
            self.groups += [group] * count
        if target.routers:
            numbers = range(max(switches, default=0) + 1)
            self.groups = ["" if each in switches else _NO_MACHINE for each in numbers]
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

    def ip_of(self, machine: int) -> str:
        return f"{SUBNET}.{machine + 1}"

    def name_of(self, machine: int) -> str:
        """The machine's host name, such as replica0 or chassis3."""
        return f"{(self.groups[machine] or 'replica').replace('_', '-')[:60]}{machine}"

    def processes_on(self, machine: int) -> list[ProcessSpec]:
        return [each for each in self.processes.values() if each.on == self.groups[machine]]

    def machines_of(self, process: ProcessSpec) -> list[int]:
        return [number for number, group in enumerate(self.groups) if group == process.on]


def machines_in(target: Target, topology: Topology) -> Sequence[int]:
    """The numbers of the machines of a run."""
    return sorted(topology.switches) if target.routers else range(machine_count(target))


def machine_count(target: Target) -> int:
    """One more than the highest number that a machine of this target can have."""
    return MOST_ROUTERS + 1 if target.routers else target.replicas + sum(target.machines.values())


def _user_of(placeholder: str, processes: list[ProcessSpec]) -> str:
    """Names the process whose command or environment uses a variable such as {openflow_port}.

    If none does, the value may reach it through a file, and the controller process is the best
    guess.
    """
    likeliest = max(
        processes, key=lambda each: (each.mentions(placeholder), each.name == CONTROLLER)
    )
    return likeliest.name
