"""What runs where: a target's processes and ports, with what its file leaves unsaid filled in."""

from msgspec.structs import replace

from winnow.trace.targets.processes import CONTROLLER, PEER_PORT, ChannelSpec, ProcessSpec
from winnow.trace.targets.target import Target


class Layout:
    """The same for a target with one `command` as for one with a `[[process]]` for each part."""

    def __init__(self, target: Target) -> None:
        processes = list(target.processes)
        if target.command:
            processes.append(ProcessSpec(CONTROLLER, target.command))
        of_replicas = [each for each in processes if not each.on]
        self.controller = _user_of("openflow_port", of_replicas)  # it speaks OpenFlow
        if not any(PEER_PORT in each.ports for each in processes):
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

    def processes_on(self, machine: int) -> list[ProcessSpec]:
        return [each for each in self.processes.values() if each.on == self.groups[machine]]

    def machines_of(self, process: ProcessSpec) -> list[int]:
        return [number for number, group in enumerate(self.groups) if group == process.on]


def machine_count(target: Target) -> int:
    return target.replicas + sum(target.machines.values())


def _user_of(placeholder: str, processes: list[ProcessSpec]) -> str:
    """A port may reach its process through a file, and then the controller is the best guess."""
    likeliest = max(
        processes, key=lambda each: (each.mentions(placeholder), each.name == CONTROLLER)
    )
    return likeliest.name
