"""Chooses the TCP ports of a run, and gives them to the target's commands, as in {openflow_port}.

Each port that a target declares has two numbers on each machine. The process listens on the *real*
port, and Winnow's proxy listens for it on the *front* port. Callers are told the real port, and
their calls are diverted to the front one (see processes/diverting.py). On a system that does not
allow that, callers are told the front port instead.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from winnow.testbed.channels.ports import LOOPBACK, Ports
from winnow.testbed.processes import diverting
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import PEER_PORT, ChannelSpec


class ProcessId(NamedTuple):
    machine: int
    name: str


class Endpoint(NamedTuple):
    owner: ProcessId
    channel: str
    real_port: int
    front_port: int
    spec: ChannelSpec


class Addresses:
    def __init__(
        self, layout: Layout, lists: Mapping[str, str], ports: Ports, folder: Path
    ) -> None:
        self._folder = folder
        self.layout = layout
        self._lists = lists
        self.is_diverted = diverting.is_possible()
        self.openflow_ports = [ports.reserve() for _ in layout.groups]
        self._api_ports = [ports.reserve() for _ in layout.groups]
        self.endpoints = [
            Endpoint(ProcessId(machine, owner.name), name, ports.reserve(), ports.reserve(), spec)
            for owner in layout.processes.values()
            for name, spec in owner.ports.items()
            for machine in layout.machines_of(owner)
        ]
        self._sources = {
            ProcessId(machine, process.name): f"127.{index}.{machine}.1"
            for index, process in enumerate(layout.processes.values(), start=1)
            for machine in layout.machines_of(process)
        }
        self.callers = {address: process for process, address in self._sources.items()}

    def placeholders(self, machine: int) -> dict[str, str]:
        values = self._own_placeholders(machine)
        for channel in self.layout.channels:
            ends = (each for each in self.endpoints if each.channel == channel)
            values[f"{channel}_addresses"] = ",".join(map(self._address_of, ends))
        values["peers"] = values[f"{PEER_PORT}_addresses"]
        return values | self.filled_lists(self._lists)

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
        for endpoint in self.endpoints:
            if endpoint.owner.machine == machine:
                values[f"{endpoint.channel}_port"] = str(endpoint.real_port)
                values[f"{endpoint.channel}_address"] = self._address_of(endpoint)
        return values

    def ports_of(self, process: ProcessId) -> list[int]:
        """The ports on which this process is to listen."""
        ports = [each.real_port for each in self.endpoints if each.owner == process]
        if process.name == self.layout.controller:
            ports += [self.openflow_ports[process.machine], self._api_ports[process.machine]]
        return ports

    def _address_of(self, endpoint: Endpoint) -> str:
        return f"{LOOPBACK}:{endpoint.real_port if self.is_diverted else endpoint.front_port}"

    def routes_for(self, caller: ProcessId) -> dict[str, str]:
        """The environment variables that say which of this process's connections must be diverted
        to Winnow's proxy. The wrapper that starts the process reads them.

        A process's calls to its own ports are not diverted, since they would cross no network.
        """
        others = [each for each in self.endpoints if each.owner != caller]
        if not (others and self.is_diverted):
            return {}
        pairs = (f"{each.real_port}:{each.front_port}" for each in others)
        return {
            diverting.ROUTES_VARIABLE: " ".join([self._sources[caller], *pairs]),
            diverting.RULES_VARIABLE: str(self.rules_file(caller)),
        }

    def closed_mark(self, endpoint: Endpoint) -> Path:
        """The file which tells that wrapper that this port may be closed on purpose."""
        return self._folder / diverting.closed_mark(endpoint.real_port)

    def rules_file(self, process: ProcessId) -> Path:
        """Where that wrapper reads which datagrams a partition stops (see datagrams.py)."""
        return self._folder / f"datagrams-{process.machine}-{process.name}.rules"
