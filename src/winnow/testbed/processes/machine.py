"""A *machine* is a group of processes that share a state folder and can fail together. Each replica
is one, and a target may have others, such as OVN's chassis.
"""

import sys
from functools import cached_property, partial

from msgspec.structs import replace

from winnow.testbed.processes.member import Member, Surroundings
from winnow.testbed.processes.node_root import Roots
from winnow.testbed.processes.workspace import Workspace
from winnow.testbed.system.addresses import Addresses, ProcessId
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.processes import ProcessSpec


def _specs_on(machine: int, layout: Layout) -> dict[str, ProcessSpec]:
    """The processes of one machine by name, with the target's own `logs` as the controller's."""
    specs = {spec.name: spec for spec in layout.processes_on(machine)}
    if controller := specs.get(layout.controller):
        specs[controller.name] = replace(controller, logs=controller.logs + layout.target.logs)
    return specs


class Machine:
    def __init__(
        self, number: int, workspace: Workspace, addresses: Addresses, around: Surroundings
    ) -> None:
        self.number, layout = number, addresses.layout
        self.members: dict[str, Member] = {}
        self._specs = _specs_on(number, layout)
        self._controller, self._workspace = layout.controller, workspace
        if not self._specs:  # no switch has this number
            return
        shared = {"python": sys.executable} | workspace.placeholders(number)
        shared |= addresses.placeholders(number)
        is_parted = around.options.parts_temporary_files
        env = {"TMPDIR": str(workspace.temporary_dir(number))} if is_parted else {}
        roots = Roots(workspace, layout, env)
        for spec in self._specs.values():
            own = {"data_dir": str(workspace.data_dir(number, spec.name))}
            process = ProcessId(number, spec.name)
            new_root = partial(roots.of, process)
            self.members[spec.name] = Member(
                process, spec, shared | own, around, workspace.view.place_of, new_root, env
            )
        if old := around.target.old_build:
            its_own = workspace.places_of_old_build(old) | addresses.filled_lists(old.lists)
            for name, spec in _specs_on(number, Layout(old)).items():
                self.members[name].run_as(old, spec, {**self.members[name].placeholders, **its_own})

    def upgrade(self, process: str | None) -> None:
        """Makes these processes start as the target's own build from now on."""
        self._workspace.folders.note_upgrade()
        self.main.around.clock.note_upgrade()
        for member in self.named(process):
            member.run_as(member.around.target, self._specs[member.id.name], member.placeholders)

    @cached_property
    def main(self) -> Member:
        """On a replica, the process that speaks OpenFlow. Commands get its placeholders."""
        return self.members.get(self._controller) or next(iter(self.members.values()))

    def named(self, process: str | None) -> list[Member]:
        """The process with this name, or all of the machine's processes if the name is None."""
        return [each for name, each in self.members.items() if process in (None, name)]

    @property
    def is_alive(self) -> bool:
        """Whether the process that the switches connect to is alive."""
        return self.main.is_alive

    @property
    def is_running(self) -> bool:
        """Whether none of the machine's processes is down, going down or paused."""
        members = self.members.values()
        return all(each.is_wanted and not (each.is_paused or each.is_stopping) for each in members)

    @property
    def is_ready(self) -> bool:
        return all(each.is_ready for each in self.members.values())

    @property
    def log_tail(self) -> str:
        if len(self.members) == 1:
            return self.main.log_tail
        # The log of a process that failed goes last, since a reader looks there for the error.
        in_order = sorted(
            self.members.values(),
            key=lambda each: (bool(each.process and each.process.exit_status), each is self.main),
        )
        return "\n".join(f"--- {each.id.name} ---\n{each.log_tail}" for each in in_order)

    def pids(self) -> list[int]:
        return [pid for each in self.members.values() for pid in each.pids()]

    def is_idle(self, heard: int) -> bool:
        return all(each.is_idle(heard) for each in self.members.values())

    def may_start(self, member: Member) -> bool:
        needs_here = self.members.keys() & member.spec.needs
        has_its_needs = all(self.members[name].is_ready for name in needs_here)
        return member.is_due and not member.is_paused and has_its_needs

    def close(self) -> None:
        for member in self.members.values():
            member.close()
