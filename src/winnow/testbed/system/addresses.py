"""Chooses the ports of a run, and gives them to the target's commands, as in {openflow_port}.

A port that Winnow chooses is called at 127.0.0.1, and has another number on each machine. A fixed
port has the same number everywhere, and is called at its machine's address.

Where processes cannot have networks of their own, Winnow's proxy cannot listen on the same number
as the process. Callers are then told another one, the *front* port.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from winnow.testbed.system.ports import LOOPBACK, Ports
from winnow.trace.targets.devices import DEVICE_ADDRESSES
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import PEER_PORT, ChannelSpec

# The name under which a machine's other commands, such as those of its inputs, have their network.
COMMANDS = "(commands)"


class ProcessId(NamedTuple):
    machine: int
    name: str


@dataclass(frozen=True, eq=False)
class Endpoint:
    """One port of one process."""

    owner: ProcessId
    channel: str  # its name in the target, or "" if the target does not declare it
    host: str  # which callers are told
    real_port: int
    front_port: int
    spec: ChannelSpec
    is_unique: bool  # no other machine uses this number, so all can call it at 127.0.0.1

    def is_recorded_for(self, caller: ProcessId | None) -> bool:
        """Whether this caller's messages are recorded and may be faulted, or are only passed on."""
        return bool(self.channel) and not (caller and caller.name == COMMANDS)


class Addresses:
    def __init__(self, layout: Layout, ports: Ports, has_fronts: bool) -> None:
        self.layout = layout
        self.unique_ports = ports.reserved
        self.openflow_ports = {
            it: layout.openflow_port or ports.reserve() for it in layout.machines
        }
        self._api_ports = {each: ports.reserve() for each in layout.machines}
        self.endpoints: list[Endpoint] = []
        for name, spec in layout.channels.items():
            for machine in layout.machines_of(layout.owners[name]):
                owner = ProcessId(machine, layout.owners[name].name)
                host = layout.ip_of(machine) if spec.port else LOOPBACK
                real = spec.port or ports.reserve()
                front = ports.reserve() if has_fronts else real
                self.endpoints.append(Endpoint(owner, name, host, real, front, spec, not spec.port))

    def placeholders(self, machine: int) -> dict[str, str]:
        values = self._own_placeholders(machine)
        for channel in self.layout.channels:
            ends = (each for each in self.endpoints if each.channel == channel)
            values[f"{channel}_addresses"] = ",".join(map(_address_of, ends))
        values["peers"] = values.get(f"{PEER_PORT}_addresses", "")
        if self.layout.target.grpc:
            listed = (
                f"{it}={host}:{port}" for it, (host, port) in self.of_switches(machine).items()
            )
            values[DEVICE_ADDRESSES] = ",".join(listed)
        return values | self.filled_lists(self.layout.target.lists)

    def of_switches(self, machine: int) -> dict[int, tuple[str, int]]:
        """Where this machine calls each switch with gRPC. It has no other use for that port."""
        hosts = self.layout.switch_hosts.items()
        return {switch: (host, self.openflow_ports[machine]) for switch, host in hosts}

    def filled_lists(self, lists: Mapping[str, str]) -> dict[str, str]:
        replicas = [number for number, group in enumerate(self.layout.groups) if not group]
        return {
            name: ",".join(expand(text, self._own_placeholders(n)) for n in replicas)
            for name, text in lists.items()
        }

    def _own_placeholders(self, machine: int) -> dict[str, str]:
        values = {
            "replica": str(machine),
            "openflow_port": str(self.openflow_ports[machine]),
            "api_port": str(self._api_ports[machine]),
        }
        if self.layout.uses_addresses or self.layout.has_management_network:
            values["machine_ip"] = self.layout.ip_of(machine)
            values["machine_name"] = self.layout.name_of(machine)
        for endpoint in self.endpoints:
            if endpoint.owner.machine == machine:
                values[f"{endpoint.channel}_port"] = str(endpoint.real_port)
                values[f"{endpoint.channel}_address"] = _address_of(endpoint)
        return values

    def hosts_of(self, machine: int) -> list[str]:
        """The addresses at which a process of this machine may be expected to listen."""
        return [LOOPBACK, self.layout.ip_of(machine)] if self.layout.uses_addresses else [LOOPBACK]

    def ports_of(self, process: ProcessId) -> list[int]:
        """The ports on which this process is to listen."""
        ports = [each.real_port for each in self.endpoints if each.owner == process]
        if process.name == self.layout.controller:
            ports += [self.openflow_ports[process.machine], self._api_ports[process.machine]]
        return ports


def _address_of(endpoint: Endpoint) -> str:
    return f"{endpoint.host}:{endpoint.front_port}"
